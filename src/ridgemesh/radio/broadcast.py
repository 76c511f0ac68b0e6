"""Distribution of a group message down a gateway's tree.

Each copy is an ordinary acknowledged packet for one neighbor, and every handheld in range reads it. A
broadcast therefore uses the link layer's backoff, retransmission and duty-cycle limit.
"""

import math
from collections.abc import Callable, Iterable
from random import Random

from ridgemesh.core.arena import Arena
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.roster import Roster
from ridgemesh.radio.fragments import get_whole_kind
from ridgemesh.radio.link.queue import compute_digest
from ridgemesh.radio.tables import RecentKeys

# A payload starts with its group: the short address of any member of the team, or GROUP_EVERYONE.
GROUP_EVERYONE = 0
BROADCAST_HEADER_BYTES = 2
BROADCAST_BYTES_MAX = 246  # Two fragments.
CELL_COPY_COUNT_MAX = 3

_COPY_INTERVAL_S = 20.0
_RELAY_REPEAT_DELAY_S = 50.0  # A copy that is lost between two relays would cost a whole subtree.
_RECENT_COUNT = 6
_RECENT_LIFETIME_S = 400.0  # Less than the interval at which a sender repeats its broadcast.


def is_broadcast_part(packet: Packet) -> bool:
    return get_whole_kind(packet) == PacketKind.GROUP


def encode_broadcast_header(group: int) -> bytes:
    return group.to_bytes(BROADCAST_HEADER_BYTES)


def is_in_group(roster: Roster, short_address: int, payload: bytes) -> bool:
    """Return whether the broadcast `payload` addresses the member at `short_address`."""
    group = int.from_bytes(payload[:BROADCAST_HEADER_BYTES])
    return roster.may_share_team(short_address, group or short_address)


class CellBroadcaster:
    """Sends two copies to each child relay that leads to a member, and a few to members in its own cell."""

    def __init__(
        self,
        arena: Arena,
        roster: Roster,
        random: Random,
        send_packet: Callable[[Packet, float], bool],
        list_routes: Callable[[], Iterable[tuple[int, int]]],
    ) -> None:
        """`list_routes` returns each handheld that may get a broadcast, with its next hop."""
        self.timer_s = self._copy_due_s = self._repeat_due_s = math.inf
        self._roster = roster
        self._random = random
        self._send_packet = send_packet
        self._list_routes = list_routes
        self._recent = RecentKeys(arena, "broadcast_duplicates", _RECENT_COUNT, _RECENT_LIFETIME_S)
        self._payload = arena.allocate_buffer("broadcast_payload", BROADCAST_BYTES_MAX)
        self._targets = memoryview(arena.allocate_buffer("broadcast_targets", 2 * CELL_COPY_COUNT_MAX)).cast(
            "H"
        )
        self._payload_bytes = self._target_count = 0

    def start_broadcast(self, payload: bytes, now_s: float) -> bool:
        """Return False unless a route leads to a group member.

        A new broadcast cancels the copies of the previous one that are not queued yet.
        """
        routes = self._list_member_routes(payload)
        if not routes or not BROADCAST_HEADER_BYTES < len(payload) <= BROADCAST_BYTES_MAX:
            return False
        envelope = payload[BROADCAST_HEADER_BYTES:]
        digest = compute_digest(Packet(PacketKind.GROUP, UPLINK_ADDRESS, UPLINK_ADDRESS, envelope), False)
        if self._recent.contains_key(digest, now_s):
            return True
        self._recent.add_key(digest, now_s)
        self._payload[: len(payload)], self._payload_bytes = payload, len(payload)
        self._send_relay_copies(routes, now_s)
        self._repeat_due_s = now_s + _RELAY_REPEAT_DELAY_S
        members = [handheld for handheld, next_hop in routes if next_hop == handheld]
        self._target_count = min(len(members), CELL_COPY_COUNT_MAX)
        for index, member in enumerate(self._random.sample(members, self._target_count)):
            self._targets[index] = member
        self._copy_due_s = now_s if members else math.inf
        self.timer_s = now_s
        self.handle_timer(now_s)
        return True

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        if now_s >= self._copy_due_s:
            self._target_count -= 1
            self._send_copy(self._targets[self._target_count], now_s)
            delay_s = _COPY_INTERVAL_S * self._random.uniform(0.5, 1.5)
            self._copy_due_s = now_s + delay_s if self._target_count else math.inf
        if now_s >= self._repeat_due_s:
            self._repeat_due_s = math.inf
            routes = self._list_member_routes(bytes(self._payload[: self._payload_bytes]))
            self._send_relay_copies(routes, now_s)
        self.timer_s = min(self._copy_due_s, self._repeat_due_s)

    def _list_member_routes(self, payload: bytes) -> list[tuple[int, int]]:
        return [route for route in self._list_routes() if is_in_group(self._roster, route[0], payload)]

    def _send_relay_copies(self, routes: list[tuple[int, int]], now_s: float) -> None:
        for relay in sorted({next_hop for handheld, next_hop in routes if next_hop != handheld}):
            self._send_copy(relay, now_s)

    def _send_copy(self, neighbor: int, now_s: float) -> None:
        payload = bytes(self._payload[: self._payload_bytes])
        self._send_packet(Packet(PacketKind.GROUP, UPLINK_ADDRESS, neighbor, payload), now_s)
