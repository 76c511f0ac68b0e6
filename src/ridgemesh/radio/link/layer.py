"""Every state transition of a queued packet.

waiting -> (reserved) -> in modem -> sent -> removed, when its frame is acknowledged
   ^                         |        |
   |                         v        | timeout, or a later frame without the acknowledgement
   +------- inquiry ----- retained    |
   +----------------------------------+
"""

import math
from collections.abc import Callable, Collection, Iterable
from typing import Protocol

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.broadcast import is_broadcast_part
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import Frame, Hop, encode_hop
from ridgemesh.radio.link.acks import AckList
from ridgemesh.radio.link.inquiry import NOTICE_COUNT, RETENTION_S, ProofInquiry, create_notice
from ridgemesh.radio.link.queue import (
    NO_FRAME_ID,
    EntryState,
    PacketQueue,
    QueueEntry,
    compute_age_s,
    compute_digest,
    create_stamp,
)
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.wire.location import Location
from ridgemesh.radio.wire.proofs import list_recipients, readdress_proof

_QUEUE_BYTES = {
    Role.HANDHELD: 5000,
    Role.RELAY: 5000,
    Role.GATEWAY: 2900,
}  # More would outlast the packets' lifetime.
# A full queue refuses new work first, and so pushes the backlog toward the senders' outboxes.
_UPWARD_SHARE = 0.5
_DOWNWARD_SHARE = 0.75
_PROOF_SHARE = 0.93
_FORWARDED_LIFETIME_S = 150.0
_OWN_LIFETIME_S = 600.0
_ATTEMPT_COUNT_MAX = 10
_EARLY_ATTEMPT_COUNT = 5
_RESEND_COUNT = 2
_LAST_HOP_ATTEMPT_COUNT_MAX = 5


class Routes(Protocol):
    """What the link layer asks of routing, and reports to it."""

    @property
    def root(self) -> int: ...

    def get_next_hop(self, entry: QueueEntry) -> int:
        """Return 0 if there is no route now."""

    def get_location(self, entry: QueueEntry) -> Location | None: ...

    def is_unreachable(self, handheld: int) -> bool: ...

    def record_outcome(self, neighbor: int, is_acknowledged: bool, now_s: float) -> None: ...

    def record_unreachable(self, handheld: int, now_s: float) -> None: ...


class LinkLayer:
    """`due_s` is the time since which a packet has waited to be sent; likewise for emergencies alone."""

    def __init__(self, context: RadioContext, routes: Routes) -> None:
        self._context = context
        self._routes = routes
        is_handheld = context.role is Role.HANDHELD
        self._lifetime_s = (_OWN_LIFETIME_S if is_handheld else _FORWARDED_LIFETIME_S) * context.time_scale
        self.acks = AckList(context)
        self.inquiry = ProofInquiry(context.own_address, context.time_scale)
        self.queue = PacketQueue(context.arena, "radio_queue", _QUEUE_BYTES[context.role])
        self.due_s = self.emergency_due_s = self.timer_s = math.inf
        self._updated_s = 0.0
        self.retransmission_count = self.drop_count = 0

    def enqueue_packets(
        self,
        packets: list[Packet],
        is_upward: bool,
        now_s: float,
        frame_id: bytes = NO_FRAME_ID,
        attempt_count: int = 0,
    ) -> bool:
        """Queue all of `packets` or none. One that is already queued gets a new lifetime and new attempts."""
        new_packets = []
        for packet in packets:
            entries = self.queue.find_entries(compute_digest(packet, is_upward))
            new_packets += [] if entries else [packet]
            for entry in entries:
                entry = entry._replace(queued_stamp=create_stamp(now_s), attempt_count=0)
                self.queue.store_entry(entry)
                if entry.state >= EntryState.RETAINED:
                    self._release_entry(entry._replace(attempt_count=1), now_s)
        has_room = not new_packets or self._make_room(new_packets, is_upward)
        for packet in new_packets if has_room else ():
            self.queue.append_packet(packet, is_upward, now_s, frame_id, attempt_count)
        self.update_timers(now_s)
        return has_room

    def _make_room(self, packets: list[Packet], is_upward: bool) -> bool:
        share = _UPWARD_SHARE if is_upward else _DOWNWARD_SHARE
        if packets[0].is_emergency:
            share = 1.0
        elif packets[0].kind in (PacketKind.PROOF, PacketKind.OUTSIDER_PROOF, PacketKind.ROUTING):
            share = _PROOF_SHARE
        while not self.queue.has_room(packets, share):
            if not (retained_entries := self.list_entries(EntryState.RETAINED)):
                return False
            self.queue.remove_entries(retained_entries[:1])
        return True

    def list_entries(self, state: EntryState) -> list[QueueEntry]:
        return [entry for entry in self.queue.list_entries() if entry.state == state]

    def list_sendable_entries(self, state: EntryState = EntryState.WAITING) -> list[QueueEntry]:
        """Return the entries in `state` that have a route, with their next hops. Emergencies are first."""
        entries = [
            entry._replace(next_hop=next_hop)
            for entry in self.list_entries(state)
            if (next_hop := self._routes.get_next_hop(entry))
        ]
        return sorted(
            entries,
            key=lambda entry: (not entry.is_emergency, entry.kind in (PacketKind.ATTACH, PacketKind.HEALTH)),
        )

    def encode_entry(self, entry: QueueEntry, previous_next_hop: int | None) -> bytes:
        hop = Hop(
            self.queue.read_packet(entry), entry.next_hop, entry.is_upward, self._routes.get_location(entry)
        )
        return encode_hop(hop, self._context.own_address, previous_next_hop)

    def measure_entries(self, entries: Iterable[QueueEntry]) -> int:
        """Return the bytes that `entries` take in a frame, without their next hops."""
        return sum(len(self.encode_entry(entry, entry.next_hop)) for entry in entries)

    def list_recipients(self, entry: QueueEntry) -> list[int]:
        return list_recipients(self.queue.read_packet(entry))

    def _list_noticed_entries(self) -> list[QueueEntry]:
        """A retained proof's attempt count continues with each frame that names its handhelds."""
        entries = self.list_entries(EntryState.RETAINED)
        return [entry for entry in entries if not entry.is_upward and entry.attempt_count <= NOTICE_COUNT]

    def list_proof_notices(self) -> bytes:
        handhelds = (
            handheld for entry in self._list_noticed_entries() for handheld in self.list_recipients(entry)
        )
        return bytes(set(map(create_notice, handhelds)))[:255]

    def record_proof_notices(self) -> None:
        for entry in self._list_noticed_entries():
            self.queue.store_entry(entry._replace(attempt_count=entry.attempt_count + 1))

    def reserve_entries(self, entries: Iterable[QueueEntry], until_s: float, now_s: float) -> None:
        for entry in entries:
            self.queue.store_entry(entry._replace(state=EntryState.RESERVED, due_s=until_s))
        self.update_timers(now_s)

    def record_transmission(self, entries: Iterable[QueueEntry], frame_id: bytes, now_s: float) -> None:
        for entry in entries:
            self.retransmission_count += entry.attempt_count > 0
            if not self.needs_ack(entry):
                self.acks.remove_sent_acks(entry.next_hop)
            entry = entry._replace(attempt_count=entry.attempt_count + 1, frame_id=frame_id)
            self.queue.store_entry(entry._replace(state=EntryState.IN_MODEM, due_s=math.inf))
        self.update_timers(now_s)

    def start_ack_timers(self, get_timeout_s: Callable[[QueueEntry, float], float], now_s: float) -> None:
        """Handle the end of the frame that was in the modem. A neighbor's packets time out together."""
        timeouts_s: dict[int, float] = {}
        for entry in self.list_entries(EntryState.IN_MODEM):
            if self.needs_ack(entry._replace(attempt_count=max(entry.attempt_count - 1, 0))):
                state, timeout_s = (
                    EntryState.SENT,
                    timeouts_s.setdefault(entry.next_hop, get_timeout_s(entry, now_s)),
                )
            else:
                state, timeout_s = EntryState.RETAINED, RETENTION_S * self._context.time_scale
            self.queue.store_entry(
                entry._replace(state=state, due_s=now_s + timeout_s, sent_stamp=create_stamp(now_s))
            )
        self.update_timers(now_s)

    @staticmethod
    def needs_ack(entry: QueueEntry) -> bool:
        """Return False for the first attempt of a routine proof on its last hop."""
        is_routine_proof = entry.kind == PacketKind.PROOF and not entry.is_emergency
        return not is_routine_proof or entry.next_hop != entry.destination or entry.attempt_count > 0

    def receive_acks(self, frame: Frame, now_s: float) -> None:
        """Remove what `frame` acknowledges. An ancestor that overheard a packet spares this node its hop."""
        entries = [
            entry
            for entry in self.queue.list_entries()
            if entry.frame_id in frame.acks
            and entry.state != EntryState.ACCEPTED
            and (entry.frame_id != NO_FRAME_ID or entry.attempt_count)
            and (
                self._context.role is Role.HANDHELD
                or frame.sender
                in (entry.next_hop or self._routes.get_next_hop(entry), entry.is_upward and self._routes.root)
            )
        ]
        if not entries:
            return
        is_handheld = self._context.role is Role.HANDHELD
        messages = [entry for entry in entries if is_handheld and entry.kind == PacketKind.MESSAGE]
        for entry in messages:
            self.inquiry.expect_proof(entry.next_hop, now_s)
            self.queue.store_entry(
                entry._replace(
                    state=EntryState.ACCEPTED, due_s=now_s + 2 * RETENTION_S * self._context.time_scale
                )
            )
        self.remove_entries([entry for entry in entries if entry not in messages], now_s)
        if entries[0].next_hop:
            self._routes.record_outcome(entries[0].next_hop, True, now_s)

    def resend_messages(self, relay: int, now_s: float) -> None:
        """Send a handheld's unproven messages again if it can no longer use the relay that accepted them."""
        for entry in self.list_entries(EntryState.ACCEPTED)[::-1][: self.inquiry.expected_count]:
            if entry.next_hop not in (relay, entry.destination):
                self._release_entry(entry, now_s)

    def detect_losses(self, neighbor: int, age_min_s: float, now_s: float) -> None:
        """Fail the frames older than `age_min_s`, since `neighbor` has sent all its acknowledgements."""
        entries = [
            entry
            for entry in self.list_entries(EntryState.SENT)
            if entry.next_hop == neighbor and compute_age_s(entry.sent_stamp, now_s) > age_min_s
        ]
        if entries:
            self._fail_entries(entries, now_s)

    def resend_proofs(self, handheld: int, age_min_s: float, now_s: float) -> bool:
        """Return whether any proof was retained for `handheld`."""
        packets = [
            self.queue.read_packet(entry)
            for entry in self.list_entries(EntryState.RETAINED)
            if compute_age_s(entry.sent_stamp, now_s) >= age_min_s
        ]
        packets = [
            readdress_proof(packet, handheld) for packet in packets if handheld in list_recipients(packet)
        ][-_RESEND_COUNT:]
        if packets:
            self.enqueue_packets(packets, self._context.role is Role.HANDHELD, now_s, attempt_count=1)
        return bool(packets)

    def handle_timer(self, now_s: float) -> None:
        self._fail_entries(
            [entry for entry in self.list_entries(EntryState.SENT) if entry.due_s <= now_s], now_s
        )
        expired_entries = []
        for entry in self.queue.list_entries():
            if entry.state >= EntryState.RETAINED:
                expired_entries += [entry] * (entry.due_s <= now_s)
            elif self._is_unsent_reply(entry):
                self.queue.store_entry(entry._replace(queued_stamp=create_stamp(now_s)))
            elif compute_age_s(entry.queued_stamp, now_s) >= self._lifetime_s:
                expired_entries.append(entry)
                self.drop_count += 1
            elif entry.state == EntryState.RESERVED and entry.due_s <= now_s:
                self._release_entry(entry, now_s)
        self.remove_entries(expired_entries, now_s)

    def _is_unsent_reply(self, entry: QueueEntry) -> bool:
        """P5: a gateway discards no packet with a route before its first transmission."""
        is_unsent = entry.state == EntryState.WAITING and not (entry.attempt_count or entry.is_upward)
        return is_unsent and self._context.role is Role.GATEWAY and bool(self._routes.get_next_hop(entry))

    def _fail_entries(self, entries: Collection[QueueEntry], now_s: float) -> None:
        exhausted_entries = []
        for entry in entries:
            self._release_entry(entry, now_s)
            # The route may have changed since this attempt.
            is_current = not entry.is_upward and entry.next_hop == self._routes.get_next_hop(entry)
            is_last_hop = is_current and self._context.is_handheld(entry.next_hop)
            is_broadcast = is_last_hop and is_broadcast_part(self.queue.read_packet(entry))
            if entry.attempt_count >= self._get_attempt_limit(entry, is_last_hop, is_broadcast):
                exhausted_entries.append(entry)
                if is_last_hop and not is_broadcast:
                    self._routes.record_unreachable(entry.next_hop, now_s)
        # An emergency's first attempts go outside the schedule, where a loss says little about the link.
        for neighbor in {entry.next_hop for entry in entries if not _is_early_emergency(entry)}:
            self._routes.record_outcome(neighbor, False, now_s)
        self.drop_count += len(exhausted_entries)
        self.remove_entries(exhausted_entries, now_s)

    def _get_attempt_limit(self, entry: QueueEntry, is_last_hop: bool, is_broadcast: bool) -> int:
        if entry.is_emergency or not is_last_hop:
            return _ATTEMPT_COUNT_MAX
        if is_broadcast:  # Others in the cell have heard it.
            return 1
        if self._context.role is Role.GATEWAY and self._routes.get_location(entry) is None:
            return _ATTEMPT_COUNT_MAX  # After a restart, the route can take a minute.
        return 1 if self._routes.is_unreachable(entry.next_hop) else _LAST_HOP_ATTEMPT_COUNT_MAX

    def _release_entry(self, entry: QueueEntry, now_s: float) -> None:
        self.queue.store_entry(entry._replace(state=EntryState.WAITING, due_s=now_s))

    def redirect_entries(self, previous_parent: int, now_s: float) -> None:
        """Stop waiting for the acknowledgements of `previous_parent`."""
        for entry in self.list_entries(EntryState.SENT):
            if entry.next_hop == previous_parent:
                self._release_entry(entry._replace(attempt_count=1), now_s)

    def repeat_emergencies(self, now_s: float) -> None:
        """Stop waiting for the acknowledgements of upward emergency packets."""
        for entry in self.list_entries(EntryState.SENT):
            if entry.is_emergency and entry.is_upward:
                self._release_entry(entry, now_s)

    def stop_retries(self, entries: Iterable[QueueEntry]) -> None:
        for entry in entries:
            self.queue.store_entry(entry._replace(attempt_count=_ATTEMPT_COUNT_MAX))

    def cancel_entries(self, entries: Iterable[QueueEntry]) -> None:
        self.remove_entries(entries, self._updated_s)

    def remove_entries(self, entries: Iterable[QueueEntry], now_s: float) -> None:
        self.queue.remove_entries(entries)
        self.update_timers(now_s)

    def update_timers(self, now_s: float) -> None:
        """Recompute the three times after a change to the queue or the routes."""
        self.due_s = self.emergency_due_s = self.timer_s = math.inf
        self._updated_s = now_s
        for entry in self.queue.list_entries():
            if entry.state != EntryState.WAITING:
                self.timer_s = min(self.timer_s, entry.due_s)
                continue
            remaining_s = self._lifetime_s - compute_age_s(entry.queued_stamp, now_s)
            self.timer_s = min(self.timer_s, now_s + remaining_s + 1)
            if self._routes.get_next_hop(entry):
                self.due_s = min(self.due_s, entry.due_s)
                if entry.is_emergency:
                    self.emergency_due_s = min(self.emergency_due_s, entry.due_s)


def _is_early_emergency(entry: QueueEntry) -> bool:
    return entry.is_emergency and entry.attempt_count <= _EARLY_ATTEMPT_COUNT
