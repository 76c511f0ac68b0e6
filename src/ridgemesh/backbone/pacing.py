"""One announce schedule for a whole district.

A hub rebroadcasts the announces of all its connections together, and each downstream hub or client applies
ingress control to that stream. A node therefore reserves a time slot for each announce of a destination that
may be new there. The arbiter is the first of the roster's gateways that answers, or else the node itself.
"""

import math
import struct

from ridgemesh.backbone.member_channel import MemberChannel, MessageType
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.crypto.roster import Role

# A stock hub rebroadcasts in ticks of 1 s after a delay of up to 0.5 s, and repeats each announce, so three
# in two ticks can trip a client. Two intervals must exceed 3.5 s to prevent that behind a second hub.
# 600 handhelds and 32 other nodes take 19 minutes. See journal/bugs/16-1-announce-pacing.md.
SLOT_INTERVAL_S = 1.8

# Two announces in one tick of a hub trip a limiter that has no earlier sample.
_FIRST_SLOT_INTERVAL_S = 4.0
_ARBITER_COUNT = 3
_REQUESTS_PER_ARBITER = 2
_REQUEST_TIMEOUT_S = 1.5
_ARBITER_RESET_INTERVAL_S = 60.0
_ASSIGNMENT = struct.Struct(">I")  # The delay until the slot. A request has no payload.
_DELAY_UNIT_S = 0.005


class AnnouncePacer:
    """Uses each slot for the due announce of `session`, or else for the owner after `request_slot`."""

    def __init__(self, session: UplinkSession, channel: MemberChannel, now_s: float) -> None:
        self._session = session
        self._channel = channel
        self._roster = channel.roster
        self._own_short_address = channel.own_short_address
        self._is_requested = self._is_assigned = False
        self._request_count = 0  # Selects the arbiter.
        self._deadline_s = now_s  # The assigned slot, or the timeout of a request.
        self._arbiter_reset_s = now_s
        self._free_slot_s: float | None = None  # As arbiter.

    @property
    def _arbiters(self) -> list[int]:
        """The padding keeps `_request_count` in range when a gateway is revoked."""
        gateways = self._roster.list_short_addresses(Role.GATEWAY)[:_ARBITER_COUNT]
        return gateways + [self._own_short_address] * (_ARBITER_COUNT + 1 - len(gateways))

    def request_slot(self) -> None:
        self._is_requested = True

    def receive_message(self, sender: int, content: bytes, now_s: float) -> None:
        """Handle a request or assignment."""
        if not content:
            delay_units = math.ceil((self._allocate_slot(now_s) - now_s) / _DELAY_UNIT_S)
            self._channel.send_message(
                sender, MessageType.ANNOUNCE_SLOT, _ASSIGNMENT.pack(delay_units), now_s
            )
        elif len(content) == _ASSIGNMENT.size and sender in self._arbiters and not self._is_assigned:
            self._accept_slot(sender, now_s + _ASSIGNMENT.unpack(content)[0] * _DELAY_UNIT_S)

    def get_timer(self) -> float:
        if not (self._is_requested or self._session.is_announce_due):
            return math.inf
        return max(self._deadline_s, self._session.next_announce_s)

    def handle_timer(self, now_s: float) -> bool:
        """Return whether the owner may send one announce now, in the slot that it requested."""
        if now_s < self.get_timer():
            return False
        has_slot = self._is_assigned and now_s < self._deadline_s + SLOT_INTERVAL_S
        self._is_assigned = False
        if not has_slot:
            self._send_request(now_s)
        elif self._session.is_announce_due:
            self._session.announce_self(now_s)
        else:
            self._is_requested = False
            return True
        return False

    def _send_request(self, now_s: float) -> None:
        if now_s >= self._arbiter_reset_s:
            self._request_count, self._arbiter_reset_s = 0, now_s + _ARBITER_RESET_INTERVAL_S
        arbiter = self._arbiters[self._request_count // _REQUESTS_PER_ARBITER]
        if arbiter == self._own_short_address:
            self._accept_slot(arbiter, self._allocate_slot(now_s))
            return
        self._request_count += 1
        self._deadline_s = now_s + _REQUEST_TIMEOUT_S
        self._channel.send_message(arbiter, MessageType.ANNOUNCE_SLOT, b"", now_s)

    def _accept_slot(self, arbiter: int, slot_s: float) -> None:
        self._request_count = self._arbiters.index(arbiter) * _REQUESTS_PER_ARBITER
        self._is_assigned, self._deadline_s = True, slot_s

    def _allocate_slot(self, now_s: float) -> float:
        if self._free_slot_s is None:
            # The delay separates this slot from that of a node that found no arbiter just before.
            slot_s, interval_s = now_s + _FIRST_SLOT_INTERVAL_S, _FIRST_SLOT_INTERVAL_S
        else:
            slot_s, interval_s = max(now_s, self._free_slot_s), SLOT_INTERVAL_S
        self._free_slot_s = slot_s + interval_s
        return slot_s
