"""Per-hop delivery: the transmit queue, acknowledgements, retransmission and duplicate suppression."""

import math
from collections.abc import Callable, Collection
from typing import Protocol

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.proof import count_proven_messages
from ridgemesh.radio.acks import PendingAcks
from ridgemesh.radio.frame import Frame, Hop, encode_hop
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.queue import EntryState, PacketQueue, QueueEntry, compute_digest
from ridgemesh.radio.tables import RecentKeys

_QUEUE_BYTES_MIN = 1850
_QUEUE_BYTES_MAX = 6000  # More would hold packets for longer than their senders wait.
_DUPLICATE_COUNT = 64
_DUPLICATE_LIFETIME_S = 25.0
_ATTEMPT_COUNT_MAX = 10
_NOTICE_ATTEMPT_COUNT = 4  # A detach notice often follows a link that no longer exists.
_WAIT_MAX_S = 150.0  # By then the sender has tried again.
_RENEWED_AGE_S = _WAIT_MAX_S / 2
_NO_ROUTE_DELAY_S = 2.0
_ACK_DELAY_S = 4.0  # Under a schedule, the wait for a slot that is booked anyway.
_KEPT_STATES = (EntryState.RETAINED, EntryState.SENT_WITH_GRANT)
LINK_STATE_KINDS = (PacketKind.ATTACH, PacketKind.SURVEY)
PROOF_KINDS = (PacketKind.PROOF, PacketKind.OUTSIDER_PROOF)


class Forwarder(Protocol):
    """The routing decisions on which the link layer depends."""

    def get_next_hop(self, destination: int, is_upward: bool) -> int:
        """Return the neighbor that leads to `destination`, or 0."""

    def accept_hop(self, hop: Hop, sender: int, now_s: float) -> bool:
        """Take responsibility for a packet, or return False to leave it with `sender`."""

    def handle_ack(self, neighbor: int, now_s: float) -> None: ...

    def handle_ack_timeout(self, neighbor: int, attempt_count: int, now_s: float) -> None: ...


def get_priority(entry: QueueEntry) -> tuple[bool, ...]:
    return (
        entry.state != EntryState.PLANNED,
        not entry.is_emergency,
        entry.kind not in PROOF_KINDS + LINK_STATE_KINDS,
    )


def _get_slot_order(entry: QueueEntry) -> tuple[int, ...]:
    """A frame's acknowledgement names its first packet, so of those with room, a new one leads."""
    has_room = entry.is_upward or entry.state == EntryState.PLANNED
    return (not has_room, entry.attempt_count * has_room, *get_priority(entry))


def _get_capacity_share(packet: Packet, is_upward: bool) -> float:
    """Reserve room for the packets that finish work, so that new work cannot deadlock two full queues."""
    if packet.is_emergency:
        return 1.0
    if packet.kind in PROOF_KINDS + LINK_STATE_KINDS:
        return 0.93
    return 0.5 if is_upward else 0.75


def needs_ack_in_slot(packet: Packet, next_hop: int) -> bool:
    """A proof's last hop has no acknowledgement: the handheld uses a slot, or asks for the proof."""
    return packet.kind is not PacketKind.PROOF or next_hop != packet.destination


class LinkLayer:
    """A packet's next hop is chosen at each attempt, so queued packets follow route changes.

    `get_contention_delay_s` tells how long a due packet waits for a slot before it may contend for the
    channel, and `packet_due_s` is the first time at which any may.
    """

    def __init__(self, own_address: int, forwarder: Forwarder, arena: Arena) -> None:
        self._own_address = own_address
        self._forwarder = forwarder
        self._received = RecentKeys(arena, "radio_duplicates", _DUPLICATE_COUNT, _DUPLICATE_LIFETIME_S)
        self.acks = PendingAcks(arena)
        queue_bytes = max(_QUEUE_BYTES_MIN, min(arena.remaining_bytes, _QUEUE_BYTES_MAX))
        self.queue = PacketQueue(arena, "radio_queue", queue_bytes)
        self.get_contention_delay_s: Callable[[QueueEntry], float] = lambda entry: 0.0
        self.handle_new_packets: Callable[[float], None] = lambda now_s: None
        self.handle_lost_notice: Callable[[Packet], None] = lambda notice: None
        self.has_slots_for_acks = False
        self.slot_ack_delay_s = 0.0
        self.packet_due_s = math.inf
        self.retransmission_count = 0
        self.drop_count = 0
        self.new_proof_count = 0  # Proofs from the tree that channel access has not yet counted.

    def enqueue_packets(self, packets: list[Packet], is_upward: bool, now_s: float) -> bool:
        """Queue all of `packets` or none. One that is already queued is not added again."""
        missing = []
        for packet in packets:
            entries = self.find_packet(packet, is_upward)
            for entry in entries:
                self.renew_entry(entry, now_s)
            if not entries:
                missing.append(packet)
        if not missing:
            return True
        capacity_share = _get_capacity_share(missing[0], is_upward)
        if not self.queue.has_room(missing, capacity_share):
            self.queue.remove_entries(self.list_entries(EntryState.RETAINED))
            if not self.queue.has_room(missing, capacity_share):
                return False
        for packet in missing:
            self.queue.append_packet(packet, is_upward, now_s)
        self.update_due_time()
        self.handle_new_packets(now_s)
        return True

    def renew_entry(self, entry: QueueEntry, now_s: float) -> None:
        """Leave `entry` an attempt and time for it, so that a retry merged into it is not dropped unsent."""
        state, due_s = EntryState(entry.state), entry.due_s
        if state in _KEPT_STATES:
            state, due_s = EntryState.WAITING, now_s
        elif state is EntryState.WAITING:
            due_s = max(due_s, now_s - _RENEWED_AGE_S)
        renewed = entry._replace(attempt_count=max(0, min(entry.attempt_count, _ATTEMPT_COUNT_MAX) - 1))
        get_delay_s = self.get_contention_delay_s
        has_stopped_contending = not entry.is_upward and get_delay_s(renewed) < get_delay_s(entry) == math.inf
        if entry.attempt_count >= _ATTEMPT_COUNT_MAX or has_stopped_contending:
            entry = renewed
        self.queue.set_state(entry, state, due_s)
        self.update_due_time()

    def find_packet(self, packet: Packet, is_upward: bool) -> list[QueueEntry]:
        return self.queue.find_entries(compute_digest(packet, is_upward))

    def list_entries(self, state: EntryState) -> list[QueueEntry]:
        return [entry for entry in self.queue.list_entries() if entry.state == state]

    def get_next_hop(self, entry: QueueEntry) -> int:
        if entry.kind == PacketKind.ATTACH and not entry.is_upward:
            return entry.destination  # A detach notice is for the old next hop, not the new route.
        return self._forwarder.get_next_hop(entry.destination, entry.is_upward)

    def remove_entries(self, entries: list[QueueEntry]) -> None:
        self.queue.remove_entries(entries)
        self.update_due_time()

    def stop_retries(self, entries: list[QueueEntry]) -> None:
        """Make the current attempt the last. Removal would send the next packet into its acknowledgement."""
        for entry in entries:
            final = entry._replace(attempt_count=_ATTEMPT_COUNT_MAX)
            self.queue.set_state(final, EntryState(entry.state), entry.due_s)

    def reset_entries(self, entries: list[QueueEntry], now_s: float) -> None:
        """Make `entries` due, because their latest attempt is known to have failed."""
        for entry in entries:
            self.queue.set_state(entry, EntryState.WAITING, now_s)
        if entries:
            self.update_due_time()

    def update_due_time(self) -> None:
        due_s = math.inf
        for entry in self.queue.list_entries():
            if entry.due_s < due_s and entry.state not in _KEPT_STATES:
                due_s = min(due_s, entry.due_s + self.get_contention_delay_s(entry))
        self.packet_due_s = due_s

    def release_waiting_packets(self, now_s: float, abandoned_next_hop: int = 0) -> None:
        """Make due the packets that wait behind others, and those last sent to `abandoned_next_hop`."""
        for entry in self.queue.list_entries():
            if entry.state == EntryState.WAITING:
                self.queue.set_state(entry, EntryState.WAITING, min(entry.due_s, now_s))
            elif entry.next_hop == abandoned_next_hop != 0 and entry.state != EntryState.IN_MODEM:
                self.queue.set_state(entry._replace(attempt_count=0), EntryState.WAITING, now_s)
        self.update_due_time()

    def receive_frame(self, frame: Frame, now_s: float) -> None:
        if self.queue.used_bytes:
            for ack in frame.acks:
                self._receive_ack(ack, frame.sender, now_s)
        for hop in frame.hops:
            if hop.next_hop == self._own_address:
                self._receive_hops(frame, now_s)
                break
            if hop.packet.destination == self._own_address and hop.packet.kind is PacketKind.PROOF:
                self._accept_hop(hop, frame.sender, now_s)  # Overheard before its last hop, which may fail.

    def _receive_ack(self, ack: bytes, sender: int, now_s: float) -> None:
        entries = [entry for entry in self.queue.find_entries(ack) if entry.next_hop == sender][:1]
        if not entries:
            return
        if entries[0].state == EntryState.SENT_IN_SLOT:
            slot = (sender, entries[0].due_s)
            sent = self.list_entries(EntryState.SENT_IN_SLOT)
            # A late copy may answer an earlier frame. Packets with fewer attempts are probably newer.
            attempt_count = entries[0].attempt_count
            entries = [e for e in sent if (e.next_hop, e.due_s) == slot and e.attempt_count >= attempt_count]
        self.queue.remove_entries(entries)
        self.release_waiting_packets(now_s)
        self._forwarder.handle_ack(sender, now_s)

    def _receive_hops(self, frame: Frame, now_s: float) -> None:
        hops = [hop for hop in frame.hops if hop.next_hop == self._own_address]
        accepted = [hop for hop in hops if self._accept_hop(hop, frame.sender, now_s)]
        if frame.is_in_slot:  # One acknowledgement stands for the whole frame.
            is_whole = len(accepted) == len(hops)
            accepted = [hop for hop in hops if is_whole and needs_ack_in_slot(hop.packet, hop.next_hop)][:1]
        # An emergency is repeated until it is acknowledged, and each attempt breaks a slot.
        is_urgent = not frame.is_in_slot and (hops[0].packet.is_emergency or not self.has_slots_for_acks)
        due_s = now_s + (self.slot_ack_delay_s if frame.is_in_slot else _ACK_DELAY_S * (not is_urgent))
        for packet, _, is_upward in accepted:
            is_repeatable = packet.kind is not PacketKind.ATTACH  # A late copy would match the next ATTACH.
            self.acks.add_ack(
                frame.sender, compute_digest(packet, is_upward), is_urgent, due_s, is_repeatable
            )
        # A handheld repeats its proof only in a slot that is granted again, so it needs no timely answer.
        if frame.is_in_slot and all(hop.packet[:2] == (PacketKind.PROOF, frame.sender) for hop in hops):
            self.acks.mark_sent(frame.sender)

    def _accept_hop(self, hop: Hop, sender: int, now_s: float) -> bool:
        if hop.packet.kind is PacketKind.SURVEY:
            return True  # Channel access reads it from the frame.
        digest = compute_digest(hop.packet, hop.is_upward)
        if self._received.contains_key(digest, now_s):
            return True
        if not self._forwarder.accept_hop(hop, sender, now_s):
            return False
        if (
            hop.packet.kind is PacketKind.PROOF
            and hop.packet.destination == self._own_address
            and not hop.is_upward
        ):
            self.new_proof_count += count_proven_messages(hop.packet.payload)
        # A repeated ATTACH may mean that the handheld left and came back, so it is always processed.
        if hop.packet.kind is not PacketKind.ATTACH:
            self._received.add_key(digest, now_s)
        return True

    def expire_entries(self, now_s: float) -> None:
        """End each wait for an acknowledgement or a slot whose time is up."""
        attempt_counts: dict[int, int] = {}
        finished = []
        for entry in self.queue.list_entries():
            if entry.due_s > now_s:
                continue
            # A handheld is unreachable without these, and repair by a layer above costs far more.
            is_persistent = entry.kind in (*LINK_STATE_KINDS, PacketKind.GATEWAY_CONTROL) and entry.is_upward
            attempt_count_max = (
                _NOTICE_ATTEMPT_COUNT if entry.kind == PacketKind.ATTACH else _ATTEMPT_COUNT_MAX
            )
            if entry.state == EntryState.SENT:
                attempt_counts.setdefault(entry.next_hop, entry.attempt_count)
            if entry.state in _KEPT_STATES:
                finished.append(entry)
            elif not is_persistent and (
                entry.attempt_count >= attempt_count_max or now_s - entry.due_s > _WAIT_MAX_S
            ):
                finished.append(entry)
                self.drop_count += 1
                if entry.kind == PacketKind.ATTACH and not entry.is_upward:
                    self.handle_lost_notice(self.queue.read_packet(entry))
            elif entry.state != EntryState.WAITING:
                self.queue.set_state(entry, EntryState.WAITING, entry.due_s)
        self.remove_entries(finished)
        for neighbor, attempt_count in attempt_counts.items():
            self._forwarder.handle_ack_timeout(neighbor, attempt_count, now_s)

    def take_contention_items(self, limit_bytes: int, now_s: float, uses_turns: bool = False) -> bytes:
        """Encode the due packets that fit `limit_bytes`. They are not due again until `start_ack_timers`."""
        if self.packet_due_s > now_s:
            return b""
        self.expire_entries(now_s)
        # Stop and wait for each neighbor: otherwise a longer queue would cancel the backoff.
        sent = sorted(self.list_entries(EntryState.SENT), key=lambda entry: entry.due_s)
        backoff_end_s = {entry.next_hop: entry.due_s for entry in sent}
        emergency_backoff_end_s = {entry.next_hop: entry.due_s for entry in sent if entry.is_emergency}
        entries, unsent = [], []
        for entry in self.list_entries(EntryState.WAITING):
            if entry.due_s + self.get_contention_delay_s(entry) > now_s:
                continue
            next_hop = self.get_next_hop(entry)
            if not next_hop:
                entry = entry._replace(attempt_count=entry.attempt_count + 1)
                self.queue.set_state(entry, EntryState.WAITING, now_s + _NO_ROUTE_DELAY_S)
            elif uses_turns and not (entry.attempt_count or entry.is_upward):
                unsent.append(entry)  # Behind retransmissions, a reply could wait for many cycles.
            elif next_hop in backoff_end_s and not entry.is_emergency:
                self.queue.set_state(entry, EntryState.WAITING, backoff_end_s[next_hop])
            elif next_hop in emergency_backoff_end_s and entry.attempt_count:
                # Emergency retries share a frame. With a timer each, hidden senders would always collide.
                self.queue.set_state(entry, EntryState.WAITING, emergency_backoff_end_s[next_hop])
            else:
                entries.append(entry)
        if uses_turns:
            emergencies = [entry for entry in entries if entry.is_emergency]
            items = self.take_items(emergencies + unsent, limit_bytes, math.inf)
            others = [entry for entry in entries if not entry.is_emergency]
            return items + self.take_items(others, limit_bytes - len(items), math.inf)
        if entries:
            # Two neighbors would answer at the same moment, and may be hidden from each other.
            next_hop = self.get_next_hop(min(entries, key=get_priority))
            entries = [entry for entry in entries if self.get_next_hop(entry) == next_hop]
        return self.take_items(entries, limit_bytes, math.inf)

    def take_items(self, entries: Collection[QueueEntry], limit_bytes: int, timeout_s: float) -> bytes:
        """Encode those of `entries` that fit `limit_bytes`, and keep them until `timeout_s`."""
        items = b""
        previous_next_hop = None
        for entry in sorted(entries, key=get_priority if timeout_s == math.inf else _get_slot_order):
            hop = Hop(self.queue.read_packet(entry), self.get_next_hop(entry), entry.is_upward)
            item = encode_hop(hop, self._own_address, previous_next_hop)
            if len(items) + len(item) > limit_bytes:
                continue
            items += item
            previous_next_hop = hop.next_hop
            self.retransmission_count += entry.attempt_count > 0
            if timeout_s == math.inf:
                state = EntryState.IN_MODEM
            elif needs_ack_in_slot(hop.packet, hop.next_hop):
                state = EntryState.SENT_IN_SLOT
            else:
                state = EntryState.RETAINED
                if not hop.is_upward:
                    self.acks.mark_sent(hop.next_hop)
            entry = entry._replace(next_hop=hop.next_hop, attempt_count=entry.attempt_count + 1)
            self.queue.set_state(entry, state, timeout_s)
        self.update_due_time()
        return items

    def start_ack_timers(self, get_due_s: Callable[[QueueEntry], float]) -> None:
        """Schedule the next attempt of each packet in the frame that has just left the modem."""
        for entry in self.list_entries(EntryState.IN_MODEM):
            self.queue.set_state(entry, EntryState.SENT, get_due_s(entry))
        self.update_due_time()
