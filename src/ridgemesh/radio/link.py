"""Per-hop delivery: the transmit queue, acknowledgements, retransmission and duplicate suppression."""

import math
from collections.abc import Callable
from typing import Protocol

from ridgemesh.core.arena import Arena
from ridgemesh.radio.frame import ACK_BYTES, ACK_COUNT_MAX, Frame, Hop, encode_acks, encode_hop
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.queue import PacketQueue, QueueEntry, compute_digest
from ridgemesh.radio.tables import RecentKeys

_QUEUE_BYTES_MIN = 2000
_QUEUE_BYTES_MAX = 6000  # More would hold packets for longer than their senders wait.
_DUPLICATE_COUNT = 64
_DUPLICATE_LIFETIME_S = 25.0
_ATTEMPT_COUNT_MAX = 10
_NOTICE_ATTEMPT_COUNT = 4  # A detach notice often follows a link that no longer exists.
_NO_ROUTE_DELAY_S = 2.0
_PROOF_KINDS = (PacketKind.PROOF, PacketKind.OUTSIDER_PROOF)


class Forwarder(Protocol):
    """The routing decisions on which the link layer depends."""

    def get_next_hop(self, destination: int, is_upward: bool) -> int:
        """Return the neighbor that leads to `destination`, or 0."""

    def accept_hop(self, hop: Hop, sender: int, now_s: float) -> bool:
        """Take responsibility for a packet, or return False to leave it with `sender`."""

    def handle_ack(self, neighbor: int, now_s: float) -> None: ...

    def handle_ack_timeout(self, neighbor: int, attempt_count: int, now_s: float) -> None: ...


def _get_priority(entry: QueueEntry) -> tuple[bool, bool]:
    return not entry.is_emergency, entry.kind not in _PROOF_KINDS


def _get_capacity_share(packet: Packet, is_upward: bool) -> float:
    """Reserve room for the packets that finish work, so that new work cannot deadlock two full queues."""
    if packet.is_emergency:
        return 1.0
    if packet.kind in _PROOF_KINDS:
        return 0.93
    return 0.5 if is_upward else 0.75


class LinkLayer:
    """A packet's next hop is chosen at each attempt, so queued packets follow route changes."""

    def __init__(self, own_address: int, forwarder: Forwarder, arena: Arena) -> None:
        self._own_address = own_address
        self._forwarder = forwarder
        self._received = RecentKeys(arena, "radio_duplicates", _DUPLICATE_COUNT, _DUPLICATE_LIFETIME_S)
        self._acks = arena.allocate_buffer("radio_acks", 2 * ACK_COUNT_MAX * ACK_BYTES)
        self._ack_count = 0
        queue_bytes = max(_QUEUE_BYTES_MIN, min(arena.remaining_bytes, _QUEUE_BYTES_MAX))
        self.queue = PacketQueue(arena, "radio_queue", queue_bytes)
        self.ack_pending_since_s = math.inf
        self.packet_due_s = math.inf
        self.retransmission_count = 0
        self.drop_count = 0

    def enqueue_packets(self, packets: list[Packet], is_upward: bool, now_s: float) -> bool:
        """Queue all of `packets` or none. One that is already queued is not added again."""
        missing = [packet for packet in packets if not self.find_packet(packet, is_upward)]
        if missing and not self.queue.has_room(missing, _get_capacity_share(missing[0], is_upward)):
            return False
        for packet in missing:
            self.queue.append_packet(packet, is_upward, now_s)
            self.packet_due_s = min(self.packet_due_s, now_s)
        return True

    def find_packet(self, packet: Packet, is_upward: bool) -> list[QueueEntry]:
        return self.queue.find_entries(compute_digest(packet, is_upward))

    def remove_entries(self, entries: list[QueueEntry]) -> None:
        self.queue.remove_entries(entries)
        self.packet_due_s = min((entry.due_s for entry in self.queue.list_entries()), default=math.inf)

    def receive_frame(self, frame: Frame, now_s: float) -> None:
        if self.queue.used_bytes:
            for ack in frame.acks:
                entries = [entry for entry in self.queue.find_entries(ack) if entry.next_hop == frame.sender]
                if entries:
                    self.remove_entries(entries[:1])
                    self.release_waiting_packets(now_s)
                    self._forwarder.handle_ack(frame.sender, now_s)
        for hop in frame.hops:
            if hop.next_hop == self._own_address:
                self._receive_hop(hop, frame.sender, now_s)

    def release_waiting_packets(self, now_s: float, abandoned_next_hop: int = 0) -> None:
        """Make due the packets that wait behind others, and those last sent to `abandoned_next_hop`."""
        for entry in self.queue.list_entries():
            if entry.next_hop in (0, abandoned_next_hop) and now_s < entry.due_s < math.inf:
                self.queue.set_schedule(entry, now_s, 0, 0 if entry.next_hop else entry.attempt_count)
                self.packet_due_s = min(self.packet_due_s, now_s)

    def _receive_hop(self, hop: Hop, sender: int, now_s: float) -> None:
        digest = compute_digest(hop.packet, hop.is_upward)
        if not self._received.contains_key(digest, now_s):
            if not self._forwarder.accept_hop(hop, sender, now_s):
                return
            # A repeated ATTACH may mean that the handheld left and came back, so it is always processed.
            if hop.packet.kind is not PacketKind.ATTACH:
                self._received.add_key(digest, now_s)
        acks = self._list_acks()
        if digest[:ACK_BYTES] not in acks:
            self._store_acks([*acks, digest[:ACK_BYTES]][-2 * ACK_COUNT_MAX :])
        self.ack_pending_since_s = min(self.ack_pending_since_s, now_s)

    def _list_acks(self) -> list[bytes]:
        offsets = range(0, self._ack_count * ACK_BYTES, ACK_BYTES)
        return [bytes(self._acks[offset : offset + ACK_BYTES]) for offset in offsets]

    def _store_acks(self, acks: list[bytes]) -> None:
        self._ack_count = len(acks)
        self._acks[: len(acks) * ACK_BYTES] = b"".join(acks)
        if not acks:
            self.ack_pending_since_s = math.inf

    def take_ack_item(self, limit_bytes: int) -> bytes:
        """Encode and forget as many pending acknowledgements as fit `limit_bytes`."""
        ack_count = min(self._ack_count, ACK_COUNT_MAX, (limit_bytes - 1) // ACK_BYTES)
        if ack_count <= 0:
            return b""
        acks = self._list_acks()
        self._store_acks(acks[ack_count:])
        return encode_acks(acks[:ack_count])

    def take_packet_items(self, limit_bytes: int, now_s: float) -> bytes:
        """Encode the due packets that fit `limit_bytes`. They are not due again until `start_ack_timers`."""
        if self.packet_due_s > now_s:
            return b""
        self._report_timeouts(now_s)
        items = b""
        previous_next_hop = None
        exhausted = []
        entries = self.queue.list_entries()
        # Stop and wait for each neighbor: otherwise a longer queue would cancel the backoff.
        backoff_end_s: dict[int, float] = {}
        for entry in entries:
            if entry.next_hop and now_s < entry.due_s < math.inf:
                backoff_end_s[entry.next_hop] = max(entry.due_s, backoff_end_s.get(entry.next_hop, now_s))
        for entry in sorted(entries, key=_get_priority):
            if entry.due_s > now_s:
                continue
            # No layer above repeats an ATTACH, and a handheld is unreachable without it.
            is_persistent = entry.kind == PacketKind.ATTACH and entry.is_upward
            attempt_count_max = (
                _NOTICE_ATTEMPT_COUNT if entry.kind == PacketKind.ATTACH else _ATTEMPT_COUNT_MAX
            )
            if entry.attempt_count >= attempt_count_max and not is_persistent:
                exhausted.append(entry)
                continue
            next_hop = self._forwarder.get_next_hop(entry.destination, entry.is_upward)
            if entry.kind == PacketKind.ATTACH and not entry.is_upward:
                next_hop = entry.destination  # A detach notice is for the old next hop, not the new route.
            if not next_hop:
                self.queue.set_schedule(entry, now_s + _NO_ROUTE_DELAY_S, 0, entry.attempt_count + 1)
                continue
            if next_hop in backoff_end_s and not entry.is_emergency:
                self.queue.set_schedule(entry, backoff_end_s[next_hop], 0, entry.attempt_count)
                continue
            if previous_next_hop not in (None, next_hop):
                continue  # Two neighbors would answer at the same moment, and may be hidden from each other.
            hop = Hop(self.queue.read_packet(entry), next_hop, entry.is_upward)
            item = encode_hop(hop, self._own_address, previous_next_hop)
            if len(items) + len(item) <= limit_bytes:
                items += item
                previous_next_hop = next_hop
                self.queue.set_schedule(entry, math.inf, next_hop, entry.attempt_count + 1)
                self.retransmission_count += entry.attempt_count > 0
        self.drop_count += len(exhausted)
        self.remove_entries(exhausted)
        return items

    def _report_timeouts(self, now_s: float) -> None:
        """Report each neighbor whose acknowledgement is overdue, once for each attempt."""
        attempt_counts: dict[int, int] = {}
        for entry in self.queue.list_entries():
            if entry.next_hop and -math.inf < entry.due_s <= now_s:
                attempt_counts.setdefault(entry.next_hop, entry.attempt_count)
                self.queue.set_schedule(entry, -math.inf, entry.next_hop, entry.attempt_count)
        for neighbor, attempt_count in attempt_counts.items():
            self._forwarder.handle_ack_timeout(neighbor, attempt_count, now_s)

    def start_ack_timers(self, get_due_s: Callable[[QueueEntry], float]) -> None:
        """Schedule the next attempt of each packet in the frame that has just left the modem."""
        for entry in self.queue.list_entries():
            if entry.due_s == math.inf:
                due_s = get_due_s(entry)
                self.queue.set_schedule(entry, due_s, entry.next_hop, entry.attempt_count)
                self.packet_due_s = min(self.packet_due_s, due_s)
