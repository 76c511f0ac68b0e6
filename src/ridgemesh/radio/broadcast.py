"""Distribution of a group message down a gateway's tree.

Each copy is an ordinary acknowledged packet for one neighbor, and every handheld in range reads it. A
broadcast therefore uses the link layer's slots, retransmission and duty-cycle limit.

The requests for the members' proofs would saturate a scheduled cell's random-access slots, so the relay
polls its members instead.
"""

import math
from collections.abc import Callable, Iterable
from random import Random

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.roster import Roster
from ridgemesh.radio.link.queue import compute_digest
from ridgemesh.radio.packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.tables import RecentKeys

# A payload starts with its group: the short address of any member of the team, or GROUP_EVERYONE.
GROUP_BYTES = 2
GROUP_EVERYONE = 0
BROADCAST_HEADER_BYTES = GROUP_BYTES + 1  # With the poll window, which is 0 if members are not polled.
BROADCAST_BYTES_MAX = 246  # Two fragments.
CELL_COPY_COUNT_MAX = 3

_COPY_INTERVAL_S = 20.0
_RELAY_REPEAT_DELAY_S = 50.0  # A copy that is lost between two relays would cost a whole subtree.
_POLL_WINDOW_STEP_S = 8
_POLL_DELAY_S = 25.0  # By then most members have a copy.
_PROMPT_WINDOW_S = 400.0  # A longer poll window shows a busy tree, and stretches the delays above.
_STRETCH_MAX = 2.5
_POLL_BATCH_COUNT = 2  # Their proofs share the relay's frame.
_POLL_RETRY_S = 5.0
_POLL_OVERRUN_FACTOR = 1.4  # Members that are not polled by then have sent their own requests.
_RECENT_COUNT = 6
_RECENT_LIFETIME_S = 400.0  # Less than the interval at which a sender repeats its broadcast.


def is_broadcast_part(packet: Packet) -> bool:
    kind = packet.payload[0] if packet.kind is PacketKind.FRAGMENT and packet.payload else packet.kind
    return kind == PacketKind.GROUP


def encode_broadcast_header(group: int, poll_window_s: float) -> bytes:
    return group.to_bytes(GROUP_BYTES) + min(math.ceil(poll_window_s / _POLL_WINDOW_STEP_S), 255).to_bytes()


def parse_poll_window_s(payload: bytes) -> int:
    return payload[GROUP_BYTES] * _POLL_WINDOW_STEP_S


def is_in_group(roster: Roster, short_address: int, payload: bytes) -> bool:
    """Return whether the broadcast `payload` addresses the member at `short_address`."""
    group = int.from_bytes(payload[:GROUP_BYTES])
    member, teammate = roster.get_member(short_address), roster.get_member(group or short_address)
    return member is not None and teammate is not None and member.team == teammate.team


class CellBroadcaster:
    """Sends two copies to each child relay that leads to a member, and a few to members in its own cell."""

    def __init__(
        self,
        arena: Arena,
        roster: Roster,
        random: Random,
        send_packet: Callable[[Packet, float], bool],
        list_routes: Callable[[], Iterable[tuple[int, int]]],
        demand_proof_slot: Callable[[int, float], bool],
    ) -> None:
        """`list_routes` returns each handheld that may get a broadcast, with its next hop."""
        self.timer_s = self._copy_due_s = self._repeat_due_s = self._poll_due_s = math.inf
        self._poll_interval_s = self._poll_end_s = 0.0
        self._polled_address = self._polled_count = 0
        self._demand_proof_slot = demand_proof_slot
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

    def start_broadcast(
        self, payload: bytes, now_s: float, expect_proofs: Callable[[int], float] | None = None
    ) -> bool:
        """Return False unless a route leads to a group member.

        A new broadcast cancels the polls and copies of the previous one that are not queued yet.
        If it is polled, `expect_proofs` turns the count of members into the least poll window for this tree.
        """
        routes = self._list_member_routes(payload)
        if not routes or not BROADCAST_HEADER_BYTES < len(payload) <= BROADCAST_BYTES_MAX:
            return False
        envelope = payload[BROADCAST_HEADER_BYTES:]
        digest = compute_digest(Packet(PacketKind.GROUP, UPLINK_ADDRESS, UPLINK_ADDRESS, envelope), False)
        if self._recent.contains_key(digest, now_s):
            return True
        self._recent.add_key(digest, now_s)
        if expect_proofs and parse_poll_window_s(payload):
            tree_window_s = max(parse_poll_window_s(payload), expect_proofs(len(routes)))
            payload = encode_broadcast_header(int.from_bytes(payload[:GROUP_BYTES]), tree_window_s) + envelope
        self._payload[: len(payload)], self._payload_bytes = payload, len(payload)
        self._send_relay_copies(routes, now_s)
        self._repeat_due_s = now_s + self._stretch_delay_s(_RELAY_REPEAT_DELAY_S)
        members = [handheld for handheld, next_hop in routes if next_hop == handheld]
        self._target_count = min(len(members), CELL_COPY_COUNT_MAX)
        for index, member in enumerate(self._random.sample(members, self._target_count)):
            self._targets[index] = member
        self._copy_due_s = now_s if members else math.inf
        self._poll_due_s = math.inf
        if members and (window_s := parse_poll_window_s(payload)):
            self._poll_interval_s = window_s / math.ceil(len(members) / _POLL_BATCH_COUNT)
            start_s = now_s + self._stretch_delay_s(_POLL_DELAY_S)
            self._poll_due_s = start_s + self._random.uniform(0, self._poll_interval_s)
            self._poll_end_s = start_s + _POLL_OVERRUN_FACTOR * window_s
            self._polled_address = self._polled_count = 0
        self.timer_s = now_s
        self.handle_timer(now_s)
        return True

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        if now_s >= self._copy_due_s:
            self._target_count -= 1
            self._send_copy(self._targets[self._target_count], now_s)
            delay_s = self._stretch_delay_s(_COPY_INTERVAL_S) * self._random.uniform(0.5, 1.5)
            self._copy_due_s = now_s + delay_s if self._target_count else math.inf
        if now_s >= self._repeat_due_s:
            self._repeat_due_s = math.inf
            routes = self._list_member_routes(bytes(self._payload[: self._payload_bytes]))
            self._send_relay_copies(routes, now_s)
        if now_s >= self._poll_due_s:
            self._poll_members(now_s)
        poll_timer_s = self._poll_due_s if now_s < self._poll_due_s else now_s + _POLL_RETRY_S
        self.timer_s = min(self._copy_due_s, self._repeat_due_s, poll_timer_s)

    def _stretch_delay_s(self, delay_s: float) -> float:
        window_s = parse_poll_window_s(bytes(self._payload[:BROADCAST_HEADER_BYTES]))
        return delay_s * min(max(window_s / _PROMPT_WINDOW_S, 1), _STRETCH_MAX)

    def _poll_members(self, now_s: float) -> None:
        routes = (
            self._list_member_routes(bytes(self._payload[:GROUP_BYTES])) if now_s < self._poll_end_s else []
        )
        for handheld, next_hop in sorted(routes):
            if handheld == next_hop > self._polled_address:
                if now_s < self._poll_due_s or not self._demand_proof_slot(handheld, now_s):
                    return
                self._polled_address, self._polled_count = handheld, self._polled_count + 1
                if self._polled_count % _POLL_BATCH_COUNT == 0:
                    self._poll_due_s += self._poll_interval_s
        self._poll_due_s = math.inf

    def _list_member_routes(self, payload: bytes) -> list[tuple[int, int]]:
        return [route for route in self._list_routes() if is_in_group(self._roster, route[0], payload)]

    def _send_relay_copies(self, routes: list[tuple[int, int]], now_s: float) -> None:
        for relay in sorted({next_hop for handheld, next_hop in routes if next_hop != handheld}):
            self._send_copy(relay, now_s)

    def _send_copy(self, neighbor: int, now_s: float) -> None:
        payload = bytes(self._payload[: self._payload_bytes])
        self._send_packet(Packet(PacketKind.GROUP, UPLINK_ADDRESS, neighbor, payload), now_s)
