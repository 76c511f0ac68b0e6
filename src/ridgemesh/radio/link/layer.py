"""Every state transition of a queued packet.

    waiting -> in modem -> sent -> removed, when it is acknowledged or has had its last attempt
       ^          |         | |
       |          v         | +-> accepted, if it is a handheld's message that awaits a proof
       +----- retained      |        |
       +--------------------+--------+

A sent packet waits again when a frame of its next hop lacks the acknowledgement, and otherwise at a timeout.

An acknowledgement would cost half as much as a proof, so a proof's last hop gets none. The relay
retains the proof and names the handheld in its next frames. A handheld that is named, or that has waited
long, sends its message again, and the relay answers that duplicate with the proof.
"""

import math
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Protocol

from ridgemesh.core.arena import Region
from ridgemesh.core.radio_packet import NEARBY_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.broadcast import is_broadcast_part
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.fragments import get_whole_kind
from ridgemesh.radio.link.bulk import BULK_COUNT_MAX, compute_bulk_due_s
from ridgemesh.radio.link.feedback import ACK_LIFETIME_S, INDICATION_COPY_COUNT, Feedback, create_indication
from ridgemesh.radio.link.queue import (
    AWAITS_PROOF_FLAG,
    BULK_FLAG,
    FRAME_IDS_BYTES,
    REPEATED_FLAG,
    SECONDARY_FLAG,
    EntryState,
    PacketQueue,
    QueueEntry,
    compute_age_s,
    compute_digest,
    create_stamp,
)
from ridgemesh.radio.traffic import find_order_key, is_lookup_part
from ridgemesh.radio.wire.frame import ACK_BYTES, SEQUENCE_MODULUS, Frame, Hop
from ridgemesh.radio.wire.proofs import list_recipients

_QUEUE_BYTES = {Role.HANDHELD: 5000, Role.RELAY: 6000, Role.GATEWAY: 3000}  # A gateway borrows more.
# A full queue refuses new work first, and so pushes the backlog toward the senders' outboxes.
_UPWARD_SHARE = 0.5
_DOWNWARD_SHARE = 0.8
_PROOF_SHARE = 0.93
_FORWARDED_LIFETIME_S = 300.0
_OWN_LIFETIME_S = 900.0
_RETENTION_S = 150.0
_NEW_MESSAGE_KINDS = PacketKind.MESSAGE, PacketKind.FRAGMENT, PacketKind.OUTSIDER_DATA, PacketKind.BUNDLE
_CONTROL_KINDS = PacketKind.ATTACH, PacketKind.GATEWAY_CONTROL, PacketKind.HEALTH
_PROOF_COPY_COUNT_MAX = 4
_RESENT_PROOF_COUNT = 2
_PROOF_LEAD_S = 20.0  # A proof precedes its message at a relay if a gateway overheard an earlier attempt.
_RANKS: dict[int, int] = {
    PacketKind.PROOF: 1,
    PacketKind.OUTSIDER_PROOF: 1,
    PacketKind.LINK: 1,  # The handshake of a reply link must not wait behind the flood that it escapes.
    PacketKind.ATTACH: 3,
    PacketKind.HEALTH: 3,
}
_EMERGENCY_RANK_OFFSET = max(_RANKS.values())
_SECONDARY_DELAY_COUNT = 3  # Acknowledgement timeouts. The sender's own retry must come later.
_ATTEMPT_COUNT_MAX = 20
_LAST_HOP_ATTEMPT_COUNT_MAX = 8


class Routes(Protocol):
    """What the link layer asks of routing, and reports to it."""

    @property
    def busy_share(self) -> float: ...

    def get_next_hop(self, entry: QueueEntry) -> int:
        """Return 0 if there is no route now."""

    def is_further_along(self, node: int, entry: QueueEntry) -> bool:
        """Return whether a packet that `node` has taken needs no further attempt from this node."""

    def get_secondary_hop(self, entry: QueueEntry) -> int:
        """Return the next hop if that leads to another hub than the parent does, and otherwise 0."""

    def needs_second_copy(self, entry: QueueEntry) -> bool:
        """Return whether a packet for an outsider, which its next hop has taken, goes to the parent too."""

    def needs_secondary_copy(self, entry: QueueEntry) -> bool:
        """Return whether a packet for a handheld, which the parent has taken, goes to the other hub too."""

    def is_silent_relay(self, next_hop: int) -> bool: ...

    def is_unreachable(self, handheld: int) -> bool: ...

    def record_ack(
        self, next_hop: int, acknowledger: int, now_s: float, is_handheld_traffic: bool = False
    ) -> None:
        """With `is_handheld_traffic`, all acknowledged packets are for handhelds, and need no gateway."""

    def record_failure(self, next_hop: int, now_s: float) -> None: ...

    def record_unreachable(self, handheld: int, now_s: float) -> None: ...


class Timing(Protocol):
    """What the link layer asks of channel access."""

    feedback_delay_s: float  # A frame that starts this long after another has ended can acknowledge it.

    def is_expedited(self, is_emergency: bool, now_s: float) -> bool:
        """Return whether a packet may use more airtime than a routine one, to arrive sooner."""

    def draw_first_delay_s(self, packet: Packet, now_s: float) -> float: ...

    def draw_backoff_s(self, entry: QueueEntry, now_s: float) -> float: ...

    def get_ack_delay_s(self, is_emergency: bool, sender: int, now_s: float) -> float: ...

    def get_ack_timeout_s(self, is_emergency: bool, next_hop: int, now_s: float) -> float: ...

    def draw_proof_timeout_s(self, is_emergency: bool, now_s: float) -> float: ...


def _has_frame_id(own_ids: bytes, frame_ids: Sequence[bytes]) -> bool:
    return any(own_ids[index : index + ACK_BYTES] in frame_ids for index in range(0, len(own_ids), ACK_BYTES))


def _get_fragment_group(entry: QueueEntry) -> tuple[int, bool, bool]:
    """The fragments of one group have the same route, and none waits for packets of a higher class."""
    return entry.kind, entry.prefers_secondary_route, entry.is_bulk


def is_new_message(packet: Packet) -> bool:
    """Return whether an upward packet is routine new work, which a node with a long backlog refuses."""
    return packet.kind in _NEW_MESSAGE_KINDS and not (
        packet.is_emergency or get_whole_kind(packet) in (PacketKind.LINK, PacketKind.PLAN)
    )


def rank_entry(entry: QueueEntry) -> int:
    """Emergencies go first. At each priority, answers go first, because they finish work and end retries."""
    return _RANKS.get(entry.kind, 2) - _EMERGENCY_RANK_OFFSET * entry.is_emergency


def needs_ack(entry: QueueEntry) -> bool:
    """Return False for a proof on its last hop, and for a packet to all handhelds in range."""
    is_unanswered = entry.kind == PacketKind.PROOF or entry.next_hop == NEARBY_ADDRESS
    return entry.next_hop != entry.destination or not is_unanswered


class LinkLayer:
    """`due_s` is the time from which a packet may be sent; likewise for emergencies alone."""

    def __init__(
        self, context: RadioContext, routes: Routes, timing: Timing, region: Region | None = None
    ) -> None:
        self._context = context
        self._routes = routes
        self._timing = timing
        self.is_expedited = timing.is_expedited
        self._is_handheld = context.role is Role.HANDHELD
        lifetime_s = _OWN_LIFETIME_S if self._is_handheld else _FORWARDED_LIFETIME_S
        self._lifetime_s = lifetime_s * context.time_scale
        self.feedback = Feedback(context)
        self.queue = PacketQueue(
            region or context.arena.allocate_region("radio_queue", _QUEUE_BYTES[context.role])
        )
        self.due_s = self.emergency_due_s = self.timer_s = math.inf
        # The sender, sequence and time of the last proof or indication.
        self._answered_frame = 0, 0, -math.inf
        self._message_pause_end_s = -math.inf  # No new message goes to a relay before this time.
        self._control_pause_end_s = -math.inf  # Likewise for updates, announces and health reports.
        self._bulk_sent_s = self._bulk_due_s = -math.inf
        self._updated_s = 0.0
        self.acknowledged_s = -math.inf
        self.retransmission_count = self.drop_count = 0

    def enqueue_hops(self, hops: list[Hop], now_s: float, frame_id: bytes = b"") -> bool:
        """Queue the packets of all `hops` or of none. One that is still unacknowledged is not added twice."""
        new_hops = []
        for hop in hops:
            entry = self.queue.find_entry(compute_digest(hop.packet, hop.is_upward))
            if entry and entry.state < EntryState.RETAINED:
                frame_ids = (entry.frame_ids + frame_id)[-FRAME_IDS_BYTES:]
                # The new attempt must not end with the old one. A handheld keeps its backoff.
                attempt_count = min(entry.attempt_count, _ATTEMPT_COUNT_MAX - 1 if self._is_handheld else 0)
                queued_stamp = entry.queued_stamp if entry.is_unsent_downward else create_stamp(now_s)
                entry = entry._replace(queued_stamp=queued_stamp, attempt_count=attempt_count)
                entry = entry._replace(relay=hop.relay or entry.relay, frame_ids=frame_ids)
                if not (frame_id or hop.is_upward or self._is_handheld):
                    # A root transmits each admitted retry, whatever becomes of the earlier frames.
                    due_s = min(entry.due_s, now_s + self._timing.feedback_delay_s)
                    entry = entry._replace(state=EntryState.WAITING, due_s=due_s, frame_ids=b"")
                self.queue.store_entry(entry)
            else:
                self.queue.remove_entries([entry] if entry else [])
                new_hops.append(hop)
        if has_capacity := not new_hops or self._free_queue_space(new_hops):
            for hop in new_hops:
                self.queue.append_hop(
                    hop, now_s, self._timing.draw_first_delay_s(hop.packet, now_s), frame_id
                )
        self.update_timers(now_s)
        return has_capacity

    def _free_queue_space(self, hops: list[Hop]) -> bool:
        share = _UPWARD_SHARE if hops[0].is_upward else _DOWNWARD_SHARE
        if hops[0].packet.is_emergency:
            share = 1.0
        elif hops[0].packet.kind in (PacketKind.PROOF, PacketKind.OUTSIDER_PROOF, PacketKind.ROUTING):
            share = _PROOF_SHARE
        packets = [hop.packet for hop in hops]
        if packets[0].is_bulk:
            share = _UPWARD_SHARE
            if sum(entry.is_bulk for entry in self.queue.list_entries()) + len(packets) > BULK_COUNT_MAX:
                return False
        while not self.queue.has_capacity(packets, share):
            evicted_entries = self.list_entries(EntryState.RETAINED)[:1]
            if not (evicted_entries or packets[0].is_bulk):
                entries = self.queue.list_entries()
                evicted_entries = [e for e in entries if e.is_bulk and not e.is_unsent_downward][-1:]
            if not evicted_entries:
                return False
            self.queue.remove_entries(evicted_entries)
        return True

    def list_entries(self, state: EntryState) -> list[QueueEntry]:
        return [entry for entry in self.queue.list_entries() if entry.state == state]

    def awaits_route(self, entry: QueueEntry) -> bool:
        return bool(entry.attempt_count) and not (entry.is_upward or self._routes.get_next_hop(entry))

    def is_stalled(self, entry: QueueEntry) -> bool:
        """Return whether a downward packet lacks a working route. It must then hold no other back."""
        return not entry.is_upward and self.is_silent(self._routes.get_next_hop(entry))

    def is_silent(self, next_hop: int) -> bool:
        return not next_hop or self._routes.is_silent_relay(next_hop) or self._routes.is_unreachable(next_hop)

    def list_sendable_entries(self, now_s: float) -> list[QueueEntry]:
        """Return the waiting entries that have a route, with their next hops. At most one is bulk."""
        entries = [
            entry._replace(next_hop=next_hop)
            for entry in self._list_unblocked_entries()
            if entry.state == EntryState.WAITING
            and (next_hop := self._routes.get_next_hop(entry))
            and self._get_pause_end_s(entry, next_hop) <= now_s
        ]
        later_bulk_entries = [entry for entry in entries if entry.flags & BULK_FLAG][1:]
        return [entry for entry in entries if entry not in later_bulk_entries]

    def _list_unblocked_entries(self) -> list[QueueEntry]:
        """Omit waiting upward packets whose prerequisite is queued. Second copies have their own order."""
        entries, read_packet = self.queue.list_entries(), self.queue.read_packet
        blocked_keys = [
            (key._replace(is_prerequisite=False), entry.is_first_outsider_copy)
            for entry in entries
            if entry.kind == PacketKind.LINK
            and entry.is_upward
            and (key := find_order_key(read_packet(entry)))
            and key.is_prerequisite
        ]
        if not blocked_keys:
            return entries
        return [
            entry
            for entry in entries
            if entry.state != EntryState.WAITING
            or not entry.is_upward
            or (find_order_key(read_packet(entry)), entry.is_first_outsider_copy) not in blocked_keys
        ]

    def pause_packets(self, message_end_s: float, control_end_s: float, now_s: float) -> None:
        """Pause upward routine messages and control packets until these times, which replace earlier ones."""
        self._message_pause_end_s, self._control_pause_end_s = message_end_s, control_end_s
        self.update_timers(now_s)

    def _get_pause_end_s(self, entry: QueueEntry, next_hop: int) -> float:
        if entry.flags & BULK_FLAG:
            return max(self._bulk_due_s, self._message_pause_end_s if entry.is_upward else -math.inf)
        if entry.kind in _CONTROL_KINDS and entry.is_upward and self._control_pause_end_s > -math.inf:
            is_urgent = entry.is_emergency or is_lookup_part(self.queue.read_packet(entry))
            return -math.inf if is_urgent else self._control_pause_end_s
        if self._message_pause_end_s == -math.inf:  # Spares every timer update a copy of each payload.
            return -math.inf
        is_paused = entry.is_upward and is_new_message(self.queue.read_packet(entry))
        return self._message_pause_end_s if is_paused and self._context.is_relay(next_hop) else -math.inf

    def is_frame_id_in_use(self, frame_id: bytes, hops: Sequence[Hop]) -> bool:
        """Return whether an acknowledgement of `frame_id` would count for a packet that is not in `hops`."""
        return self.queue.contains_bytes(frame_id) and any(
            _has_frame_id(entry.frame_ids, [frame_id])
            and self.queue.read_packet(entry) not in (hop.packet for hop in hops)
            for entry in self.queue.list_entries()
        )

    def record_transmission(self, entries: Iterable[QueueEntry], frame_id: bytes, now_s: float) -> None:
        self.feedback.record_frame()
        for entry in entries:
            self._count_attempt(entry, now_s)
            if entry.kind == PacketKind.PROOF and not (needs_ack(entry) or self._is_handheld):
                for handheld in list_recipients(self.queue.read_packet(entry)):
                    self.feedback.add_indication(handheld)
            self.queue.store_entry(
                entry._replace(
                    state=EntryState.IN_MODEM,
                    due_s=math.inf,
                    attempt_count=min(entry.attempt_count + 1, _ATTEMPT_COUNT_MAX),
                    frame_ids=(self._get_recent_frame_ids(entry, now_s) + frame_id)[-FRAME_IDS_BYTES:],
                )
            )
        self.update_timers(now_s)

    def _count_attempt(self, entry: QueueEntry, now_s: float) -> None:
        self.retransmission_count += entry.attempt_count > 0
        if entry.is_bulk:
            self._bulk_sent_s = now_s

    def record_attempts(
        self,
        entries: Collection[QueueEntry],
        frame_id: bytes,
        get_due_s: Callable[[QueueEntry], float],
        now_s: float,
    ) -> None:
        """Record a frame that leaves at a known time. Each entry fails at `get_due_s`, unless settled."""
        for entry in entries:
            self._count_attempt(entry, now_s)
            state, due_s = EntryState.SENT, get_due_s(entry)
            if not needs_ack(entry):
                state, due_s = EntryState.RETAINED, due_s + _RETENTION_S * self._context.time_scale
            attempt_count = min(entry.attempt_count + 1, _ATTEMPT_COUNT_MAX)
            entry = entry._replace(
                state=state, due_s=due_s, sent_stamp=create_stamp(now_s), frame_ids=frame_id
            )
            self.queue.store_entry(entry._replace(attempt_count=attempt_count))
        if entries:
            self.update_timers(now_s)

    def settle_entries(
        self, taken_entries: list[QueueEntry], lost_entries: list[QueueEntry], neighbor: int, now_s: float
    ) -> None:
        """Apply the report that `neighbor` has accepted `taken_entries`, and lacks `lost_entries`."""
        if taken_entries or lost_entries:
            finished_entries = self._accept_entries(taken_entries, neighbor, now_s)
            self.remove_entries(finished_entries + self._fail_entries(lost_entries, True, now_s), now_s)

    def _get_recent_frame_ids(self, entry: QueueEntry, now_s: float) -> bytes:
        """An id has 16 bits, so during a long backoff, the acknowledgement of another frame could match."""
        stamps = entry.queued_stamp, entry.sent_stamp if entry.attempt_count else entry.queued_stamp
        age_s = min(compute_age_s(stamp, now_s) for stamp in stamps) / self._context.time_scale
        return b"" if entry.state == EntryState.WAITING and age_s > ACK_LIFETIME_S else entry.frame_ids

    def handle_frame_end(self, now_s: float) -> None:
        """Start the timeouts of the packets that were in the modem."""
        entries = self.list_entries(EntryState.IN_MODEM)
        is_emergency = any(entry.is_emergency for entry in entries)
        for entry in entries:
            state, due_s = (
                EntryState.SENT,
                now_s + self._timing.get_ack_timeout_s(is_emergency, entry.next_hop, now_s),
            )
            if not needs_ack(entry):
                state, due_s = EntryState.RETAINED, now_s + _RETENTION_S * self._context.time_scale
                is_first_proof = entry.kind == PacketKind.PROOF and entry.attempt_count == 1
                if is_first_proof and self.is_expedited(entry.is_emergency, now_s):  # It is sent twice.
                    state, due_s = EntryState.WAITING, now_s
            self.queue.store_entry(entry._replace(state=state, due_s=due_s, sent_stamp=create_stamp(now_s)))
        self.update_timers(now_s)

    def acknowledge_frame(self, frame: Frame, now_s: float) -> None:
        """Only the next hop must acknowledge. A node that overheard `frame` piggybacks on its next frame."""
        hops = [hop for hop in frame.hops if hop.next_hop == self._context.own_address]
        is_emergency = any(hop.packet.is_emergency for hop in hops)
        due_s = now_s + self._timing.get_ack_delay_s(is_emergency, frame.sender, now_s) if hops else math.inf
        self.feedback.add_ack(frame.sender, frame.frame_id, due_s, now_s)

    def receive_feedback(self, frame: Frame, start_s: float, now_s: float) -> None:
        """Apply what `frame`, which began at `start_s`, shows about the queued packets."""
        queue, sender = self.queue, frame.sender
        forwarded = [(compute_digest(hop.packet, hop.is_upward), hop.attempt_id) for hop in frame.hops]
        taken_entries, lost_entries = [], []
        for entry in queue.list_entries():
            # A packet that starts its way down here is sent even if a relay still has an earlier attempt.
            if entry.state >= EntryState.RETAINED or not (entry.frame_ids or entry.is_upward):
                continue
            is_taken = (entry.digest, entry.attempt_id) in forwarded or (
                frame.acks and _has_frame_id(self._get_recent_frame_ids(entry, now_s), frame.acks)
            )
            if is_taken and (entry.flags & REPEATED_FLAG or self._routes.get_secondary_hop(entry)):
                is_taken = sender == entry.next_hop
            if is_taken and self._routes.is_further_along(sender, entry):
                taken_entries.append(entry)
            elif entry.state == EntryState.SENT and entry.next_hop == sender:
                sent_s = now_s - compute_age_s(entry.sent_stamp, now_s)
                lost_entries += [entry] * (start_s - sent_s >= self._timing.feedback_delay_s)
        if self._is_handheld and frame.advertisement:
            self._receive_indications(frame, now_s)
        if taken_entries or lost_entries:
            finished_entries = self._accept_entries(taken_entries, sender, now_s)
            is_addressed = any(hop.next_hop == self._context.own_address for hop in frame.hops)
            self.remove_entries(
                finished_entries + self._fail_entries(lost_entries, is_addressed, now_s), now_s
            )

    def _accept_entries(self, entries: list[QueueEntry], acknowledger: int, now_s: float) -> list[QueueEntry]:
        """Return those of the acknowledged `entries` that are finished."""
        for next_hop in {entry.next_hop for entry in entries if entry.next_hop}:
            self.acknowledged_s = now_s
            destinations = (entry.destination for entry in entries if entry.next_hop == next_hop)
            is_handheld_traffic = all(map(self._context.is_handheld, destinations))
            self._routes.record_ack(next_hop, acknowledger, now_s, is_handheld_traffic)
        for entry in entries:
            if entry.flags & AWAITS_PROOF_FLAG:
                due_s = now_s + self._timing.draw_proof_timeout_s(entry.is_emergency, now_s)
                flags = entry.flags & ~SECONDARY_FLAG
                if self._routes.needs_secondary_copy(entry):  # A prompt proof saves that copy.
                    timeout_s = self._timing.get_ack_timeout_s(entry.is_emergency, acknowledger, now_s)
                    due_s, flags = now_s + _SECONDARY_DELAY_COUNT * timeout_s, flags | SECONDARY_FLAG
                elif acknowledger == entry.destination and not flags & REPEATED_FLAG:
                    # A proof leaves with the first acknowledgement, so a missing one is lost.
                    due_s = now_s + self._timing.get_ack_timeout_s(entry.is_emergency, acknowledger, now_s)
                    flags |= REPEATED_FLAG
                self.queue.store_entry(
                    entry._replace(
                        state=EntryState.ACCEPTED, due_s=due_s, attempt_count=0, frame_ids=b"", flags=flags
                    )
                )
        fragments = [entry for entry in entries if self._is_handheld and entry.kind == PacketKind.FRAGMENT]
        finished_entries = [e for e in entries if not e.flags & AWAITS_PROOF_FLAG and e not in fragments]
        for key in sorted(set(map(_get_fragment_group, fragments))):
            group = [entry for entry in fragments if _get_fragment_group(entry) == key]
            finished_entries += self._accept_fragments(group, now_s)
        return [entry for entry in finished_entries if not self._start_second_copy(entry, now_s)]

    def _start_second_copy(self, entry: QueueEntry, now_s: float) -> bool:
        """Return whether the acknowledged `entry` stays queued for its other route."""
        if entry.is_first_outsider_copy and self._routes.needs_second_copy(entry):
            flags = entry.flags | REPEATED_FLAG
        elif self._routes.needs_secondary_copy(entry):
            flags = entry.flags | SECONDARY_FLAG
        else:
            return False
        self._release_entry(entry._replace(flags=flags, next_hop=0, attempt_count=0, frame_ids=b""), now_s)
        return True

    def _accept_fragments(self, entries: list[QueueEntry], now_s: float) -> list[QueueEntry]:
        """Keep a handheld's fragments until one relay has had them all, since two trees cannot join them."""
        for entry in entries:
            self.queue.store_entry(entry._replace(state=EntryState.ACCEPTED, due_s=now_s + self._lifetime_s))
        group = _get_fragment_group(entries[0])
        fragments = [entry for entry in self.queue.list_entries() if _get_fragment_group(entry) == group]
        misrouted = [
            e for e in fragments if e.state == EntryState.ACCEPTED and e.next_hop != entries[0].next_hop
        ]
        for entry in misrouted:
            self._release_entry(entry._replace(attempt_count=1, frame_ids=b""), now_s)
        return (
            [] if misrouted or any(entry.state != EntryState.ACCEPTED for entry in fragments) else fragments
        )

    def record_proof(self, frame: Frame, now_s: float) -> None:
        """Note that `frame` had a proof for this handheld, so that its indications are no sign of a loss."""
        self._answered_frame = frame.sender, frame.sequence, now_s

    def _receive_indications(self, frame: Frame, now_s: float) -> None:
        if create_indication(self._context.own_address) not in frame.indications:
            return
        sender, sequence, answered_s = self._answered_frame
        is_recent = sender == frame.sender and now_s - answered_s < _RETENTION_S * self._context.time_scale
        if is_recent and (frame.sequence - sequence) % SEQUENCE_MODULUS <= INDICATION_COPY_COUNT:
            return
        if entries := [e for e in self.list_entries(EntryState.ACCEPTED) if e.flags & AWAITS_PROOF_FLAG]:
            self.record_proof(frame, now_s)
            delay_s = self._timing.draw_backoff_s(entries[0], now_s)
            flags = entries[0].flags & ~SECONDARY_FLAG | REPEATED_FLAG
            self._release_entry(entries[0]._replace(flags=flags), now_s + delay_s)
            self.update_timers(now_s)

    def expect_proof(self, digest: bytes) -> None:
        if entry := self.queue.find_entry(digest):
            self.queue.store_entry(entry._replace(flags=entry.flags | AWAITS_PROOF_FLAG))

    def resend_proofs(self, handheld: int, age_s: float, now_s: float) -> None:
        """Send again the retained proofs for `handheld`, whose message first came here `age_s` ago."""
        entries = [
            entry
            for entry in self.list_entries(EntryState.RETAINED)
            if compute_age_s(entry.queued_stamp, now_s) <= age_s + _PROOF_LEAD_S * self._context.time_scale
            and entry.attempt_count < _PROOF_COPY_COUNT_MAX
            and not entry.is_retained_message
            and handheld in list_recipients(self.queue.read_packet(entry))
        ]
        for entry in entries[-_RESENT_PROOF_COUNT:]:
            self._release_entry(entry, now_s)
            self.update_timers(now_s)

    def repeat_proofs(self, handheld: int, age_s: float, now_s: float) -> None:
        """Send again the retained proofs for `handheld` that were last sent in the past `age_s`."""
        for entry in self.list_entries(EntryState.RETAINED):
            if (
                compute_age_s(entry.sent_stamp, now_s) <= age_s
                and entry.attempt_count < _LAST_HOP_ATTEMPT_COUNT_MAX
                and not entry.is_retained_message
                and handheld in list_recipients(self.queue.read_packet(entry))
            ):
                self._release_entry(entry, now_s)
                self.update_timers(now_s)

    def redirect_packets(self, handheld: int, relay: int, now_s: float) -> None:
        """Send the downward packets for `handheld` alone toward `relay`, where it has just been heard."""
        if not self.queue.contains_bytes(handheld.to_bytes(2)):
            return
        for entry in self.queue.list_entries():
            is_stale = entry.destination == handheld and entry.relay != relay and not entry.is_upward
            if is_stale and set(list_recipients(self.queue.read_packet(entry))) == {handheld}:
                entry = entry._replace(relay=relay, attempt_count=min(entry.attempt_count, 1))
                self.queue.store_entry(entry)
                if entry.state == EntryState.SENT or entry.is_retained_message:
                    self._release_entry(entry, now_s)
        self.update_timers(now_s)

    def redirect_entries(self, previous_parent: int, now_s: float) -> None:
        """Stop waiting for the acknowledgements of `previous_parent`."""
        for entry in self.list_entries(EntryState.SENT):
            if entry.next_hop == previous_parent:
                self._release_entry(entry._replace(attempt_count=1), now_s)
        self.update_timers(now_s)

    def handle_timer(self, now_s: float) -> None:
        lost_entries, expired_entries = [], []
        for entry in self.queue.list_entries():
            if entry.state == EntryState.RETAINED:
                expired_entries += [entry] * (entry.due_s <= now_s)
            elif self._get_expiry_s(entry, now_s) <= now_s:
                expired_entries.append(entry)
                self.drop_count += entry.state != EntryState.ACCEPTED
            elif entry.due_s <= now_s and entry.state == EntryState.SENT:
                lost_entries.append(entry)
            elif entry.due_s <= now_s and entry.state == EntryState.ACCEPTED:
                self._release_entry(entry, now_s)
        self.remove_entries(expired_entries + self._fail_entries(lost_entries, False, now_s), now_s)

    def _get_expiry_s(self, entry: QueueEntry, now_s: float) -> float:
        """A packet that was admitted for the way down is transmitted at least once."""
        if entry.is_unsent_downward:
            return math.inf
        return now_s + self._lifetime_s - compute_age_s(entry.queued_stamp, now_s)

    def _fail_entries(
        self, entries: Collection[QueueEntry], is_addressed: bool, now_s: float
    ) -> list[QueueEntry]:
        """Make `entries` wait for another attempt, and return those that get none.

        A node that `is_addressed` by a frame needs no backoff, because the others keep silent for it.
        """
        if not entries:
            return []
        # A message must not inherit the long backoff of an announce in its frame.
        first = min(entries, key=lambda entry: (rank_entry(entry), entry.kind == PacketKind.GATEWAY_CONTROL))
        backoff_s = self._timing.draw_backoff_s(first, now_s)
        due_s = now_s if is_addressed else now_s + backoff_s
        exhausted_entries = []
        for entry in entries:
            self._release_entry(entry, due_s)
            if self.awaits_route(entry):
                continue
            # The route may have changed since this attempt.
            is_current = not entry.is_upward and entry.next_hop == self._routes.get_next_hop(entry)
            is_last_hop = is_current and self._context.is_handheld(entry.next_hop)
            is_broadcast = is_last_hop and is_broadcast_part(self.queue.read_packet(entry))
            if entry.attempt_count >= self._get_attempt_limit(entry, is_last_hop, is_broadcast):
                exhausted_entries.append(entry)
                if is_last_hop and not is_broadcast:
                    self._routes.record_unreachable(entry.next_hop, now_s)
        for next_hop in {entry.next_hop for entry in entries}:
            self._routes.record_failure(next_hop, now_s)
        self.drop_count += len(exhausted_entries)
        return exhausted_entries

    def _get_attempt_limit(self, entry: QueueEntry, is_last_hop: bool, is_broadcast: bool) -> int:
        if not is_last_hop:
            return _ATTEMPT_COUNT_MAX
        if is_broadcast:  # Others in the cell have heard it.
            return 1
        is_unreachable = self._routes.is_unreachable(entry.next_hop) and not entry.is_emergency
        return 2 if is_unreachable else _LAST_HOP_ATTEMPT_COUNT_MAX

    def _release_entry(self, entry: QueueEntry, due_s: float) -> None:
        self.queue.store_entry(entry._replace(state=EntryState.WAITING, due_s=due_s))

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
        entries = self._list_unblocked_entries()
        if bulk_entries := [entry for entry in entries if entry.flags & BULK_FLAG]:
            has_others = any(entry.is_backlog and not self.is_stalled(entry) for entry in entries)
            self._bulk_due_s = compute_bulk_due_s(
                self._context, bulk_entries, has_others, self._routes.busy_share, self._bulk_sent_s, now_s
            )
        for entry in entries:
            if entry.state != EntryState.WAITING:
                self.timer_s = min(self.timer_s, entry.due_s)
                continue
            self.timer_s = min(self.timer_s, self._get_expiry_s(entry, now_s) + 1)
            if next_hop := self._routes.get_next_hop(entry):
                due_s = max(entry.due_s, self._get_pause_end_s(entry, next_hop))
                self.due_s = min(self.due_s, due_s)
                if entry.is_emergency:
                    self.emergency_due_s = min(self.emergency_due_s, due_s)
