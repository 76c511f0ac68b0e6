"""Deferred publication of handhelds' announces, for a roster too large to wait for the `AnnouncePacer`.

Slots for 6,000 handhelds take over two hours. A gateway then installs each path at once as a path response,
which the hub does not rebroadcast. The hub accepts only a newer announce after that, so publication to other
hubs costs a second announce on the radio. journal/region.md compares the options.
"""

import math

from ridgemesh.core.payloads import AnnounceRequest, create_inbound_packet
from ridgemesh.crypto.roster import Member, Roster
from ridgemesh.gateway.paths.announce_store import AnnounceStore
from ridgemesh.gateway.peers.attachments import Attachments
from ridgemesh.gateway.whitelist.entries import PathState
from ridgemesh.gateway.whitelist.tables import Whitelist

# Slots for this many members take 17 minutes, about as long as the radio needs to deliver their announces.
IMMEDIATE_MEMBER_COUNT_MAX = 750
REQUEST_INTERVAL_S = 150.0
BUSY_SHARE_MIN = 0.15
BUSY_TURN_COUNT = 14  # An exchange takes about five frames, like a message with its proof.


class DeferredPublication:
    """Obtains a newer announce from one handheld at a time. Its path stays in use meanwhile."""

    def __init__(
        self, whitelist: Whitelist, roster: Roster, attachments: Attachments, store: AnnounceStore
    ) -> None:
        self.timer_s = math.inf
        self._whitelist = whitelist
        self._roster = roster
        self._attachments = attachments
        self._store = store
        self._turn_count = 0
        self._short_address = 0  # The handheld that was asked last.
        self._has_announce = False  # It has answered, and no hub has seen that announce.

    @property
    def is_enabled(self) -> bool:
        return self._roster.estimate_member_count() > IMMEDIATE_MEMBER_COUNT_MAX

    def start_timer(self, own_short_address: int, now_s: float) -> None:
        """The address sets the phase, because the requests of gateways that start together would collide."""
        if self.is_enabled and self.timer_s == math.inf:
            self.timer_s = now_s + REQUEST_INTERVAL_S - own_short_address % REQUEST_INTERVAL_S

    def stop_timer(self) -> None:
        self.timer_s = math.inf

    def handle_timer(self, is_suspended: bool, now_s: float) -> None:
        """Ask the next handheld for an announce, unless `is_suspended` or the radio is busy."""
        self.timer_s = now_s + REQUEST_INTERVAL_S
        if self._has_announce or is_suspended or self._attachments.is_radio_congested():
            return
        candidates = self._list_candidates()
        self._turn_count += 1  # Rotation keeps a handheld that is off from blocking the others.
        if candidates:
            self._short_address = candidates[self._turn_count // 2 % len(candidates)]
            request = create_inbound_packet(self._short_address, AnnounceRequest(0))
            self._attachments.radio.send_packet(request, now_s)

    def claim_announce(self, handheld: Member) -> bool:
        """Return whether the announce that `handheld` has just sent is to be kept for a slot."""
        is_requested = handheld.short_address == self._short_address
        self._has_announce |= is_requested
        return is_requested

    def record_sent_announce(self, handheld: Member) -> None:
        if handheld.short_address == self._short_address:
            self._short_address, self._has_announce = 0, False

    def pop_handheld(self) -> Member | None:
        """Return the handheld whose stored announce awaits a slot, if it is still attached."""
        if not self._has_announce:
            return None
        handheld = self._roster.get_member(self._short_address)
        self._short_address, self._has_announce = 0, False
        entry = handheld and self._whitelist.get_local(handheld.address)
        return handheld if entry and entry.is_attached else None

    def _list_candidates(self) -> list[int]:
        """Return unpublished handhelds.

        Every other turn is for those whose key an outsider needs. A busy channel gives the rest few turns.
        """
        has_outsider_contact = {
            handheld.short_address: entry.has_outsider_contact
            for address, entry in self._whitelist.iterate_locals()
            if entry.is_attached
            and entry.path_state == PathState.CONFIRMED
            and (handheld := self._roster.find_member(address))
            and not ((announce := self._store.load_announce(handheld)) and announce.is_published)
            and (announce or entry.peer)
        }
        writers = [handheld for handheld, has_contact in has_outsider_contact.items() if has_contact]
        if writers and self._turn_count % 2 == 0:
            return writers
        is_quiet = self._attachments.radio.busy_share < BUSY_SHARE_MIN
        return list(has_outsider_contact) if is_quiet or self._turn_count % BUSY_TURN_COUNT == 1 else []
