"""A handheld's part in the schedule: it requests slots and sends in those that it is granted."""

import math

from ridgemesh.radio.frame import ControlType, Frame, encode_control
from ridgemesh.radio.link import LINK_STATE_KINDS, needs_ack_in_slot
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.queue import EntryState, QueueEntry
from ridgemesh.radio.router import Router
from ridgemesh.radio.schedule.base import (
    LATENESS_MAX_S,
    AccessContext,
    Scheduler,
    measure_item_bytes,
    split_entries,
)
from ridgemesh.radio.schedule.direct import find_direct_entry, may_use_direct_slot, measure_exchange_bytes
from ridgemesh.radio.schedule.executor import ACK_SLOT_BYTES, HANDHELD_SLOT_BYTES
from ridgemesh.radio.schedule.items import (
    ALL_PROOF_FRAMES,
    DIRECT_DEPTH,
    PROOF_FRAME_MODULUS,
    Grant,
    SlotKind,
    parse_demands,
    parse_grants,
    parse_proof_frame_count,
)
from ridgemesh.radio.schedule.survey import SignalLog, encode_survey

_REQUEST_BYTES_MAX = 380
_GRANT_COUNT_MAX = 8
_PROMPT_REQUEST_COUNT = 4  # Later requests back off, because the gateway is overloaded.
_BACKOFF_CYCLES_MAX = 16
_BACKOFF_STEP_CYCLES = 2
_JOIN_WAIT_CYCLES = 4
_DIRECT_WAIT_S = 50.0  # The link layer keeps a pending message's age under 75 s, on any radio.
_PROOF_QUERY_COUNT = 4
_PROOF_REPAIR_CYCLES = 2.5
_PROOF_WAIT_CYCLES = 2.6
# A weak request loses every collision, so some attempts use several slots of their cycle.
_COPY_COUNTS = {2: 2, 3: 3, 4: 2}
_EMERGENCY_COPY_COUNT = 3
_REPORTED_WAIT_CYCLES = 3.0
_CLOCK_LAG_S = 0.012  # Timestamps give only lower bounds, so a clock is typically this far behind.
_NO_GRANT = Grant(0, SlotKind.DIRECT, math.inf, 0)


class HandheldScheduler(Scheduler):
    def __init__(self, context: AccessContext, router: Router, signals: SignalLog) -> None:
        super().__init__(context, router)
        self._signals = signals
        self._attachment = self._surveyed_attachment = (0, 0)
        self._grants: list[Grant] = []
        self._direct_grant = _NO_GRANT
        self._request_start_s = math.inf  # In mesh time.
        self._request_allowed_s = -math.inf
        self._request_count = 0
        self._repeated_request = b""
        self._repetition_offsets_s: list[float] = []
        self._awaited_proof_count = 0
        self._proof_frame_count = 0
        self._missed_frame_mask = 0
        self._proof_expiry_s = -math.inf
        self._proof_query_count = 0
        self._proof_query_due_s = math.inf

    def has_grant(self, item_bytes: int) -> bool:
        """Return whether a coming slot has room for `item_bytes`."""
        return any(grant.size_bytes - HANDHELD_SLOT_BYTES >= item_bytes for grant in self._grants)

    def _get_slot_wait_s(self, entry: QueueEntry) -> float:
        # Until its ATTACH and survey arrive, the gateway may have no path along which to grant a slot.
        if entry.kind in LINK_STATE_KINDS:
            is_joining = any(other.kind == PacketKind.ATTACH for other in self._link.queue.list_entries())
            cycle_count = _JOIN_WAIT_CYCLES * (not self._has_unsent_attach())
            return cycle_count * self._cycle.period_s if is_joining else math.inf
        if self._link.get_next_hop(entry) == self._neighbors.parent:
            return math.inf
        return _DIRECT_WAIT_S * may_use_direct_slot(entry)

    def _has_unsent_attach(self) -> bool:
        entries = self._link.queue.list_entries()
        return any(entry.kind == PacketKind.ATTACH and not entry.attempt_count for entry in entries)

    def _get_contention_delay_s(self, entry: QueueEntry) -> float:
        """A frame that contends would occupy the modem during a granted slot."""
        has_slot = self._grants and self._link.get_next_hop(entry) == self._neighbors.parent
        return math.inf if has_slot else super()._get_contention_delay_s(entry)

    def _read_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        if frame.sender != self._neighbors.parent:
            if frame.hops and frame.hops[0].next_hop == self._context.own_address:
                self._answer_peer(frame, now_s)
            return
        self._observe_parent(frame)
        if not self.is_scheduled or ControlType.BEACON in frame.controls:
            self._set_scheduled(self._is_parent_scheduled(), now_s)
        own_address = self._context.own_address
        is_addressed = False
        for packet, next_hop, _ in frame.hops:
            if next_hop == own_address:
                is_addressed = True
                if packet.kind is PacketKind.ATTACH:
                    self._surveyed_attachment = (0, 0)
        if self._link.new_proof_count:
            self._count_proofs(-self._link.new_proof_count, self._proof_query_due_s)
            self._link.new_proof_count = 0
        self._check_proof_frames(frame, now_s)
        may_be_granted = (own_address << 3).to_bytes(2) in frame.controls.get(ControlType.DOWN_SLOT, b"")
        if not (is_addressed or may_be_granted or self._link.queue.used_bytes):
            return
        if body := frame.controls.get(ControlType.DOWN_SLOT):
            for grant in parse_grants(body, self._clock.get_mesh_time_s(now_s)):
                if (grant.address, grant.kind) == (own_address, SlotKind.UP):
                    self._grants = sorted([*self._grants, grant])[:_GRANT_COUNT_MAX]
                    self._request_count, self._request_allowed_s = 0, now_s
                    if grant.size_bytes > ACK_SLOT_BYTES:
                        self._remove_old_proofs(now_s)
                        self._reset_unacknowledged(frame.sender, size_bytes, now_s)
                elif (grant.address, grant.kind) == (own_address, SlotKind.DIRECT):
                    self._direct_grant = grant
                    self._request_count, self._request_allowed_s = 0, now_s
        elif any(
            demand[:2] in ((own_address, 0), (own_address, DIRECT_DEPTH))
            for demand in parse_demands(frame.controls.get(ControlType.UP_SLOT, b""))
        ):
            self._await_grant(now_s)
        self._timer_s = now_s

    def _answer_peer(self, frame: Frame, now_s: float) -> None:
        """Send the proof for a frame in a direct slot. If the peer then contends, that proof was lost."""
        if not self._is_handheld(frame.sender) or frame.hops[0].packet.kind is not PacketKind.MESSAGE:
            return
        proofs = [
            entry
            for entry in self._link.list_entries(
                EntryState.WAITING if frame.is_in_slot else EntryState.RETAINED
            )
            if entry.kind == PacketKind.PROOF and self._link.get_next_hop(entry) == frame.sender
        ]
        if frame.is_in_slot:
            self._transmit_to_peer(frame.sender, proofs[-1:], now_s + self._cycle.period_s, now_s)
        else:
            self._link.reset_entries(proofs, now_s)
        self._timer_s = now_s

    def _use_direct_grant(self, mesh_time_s: float, now_s: float) -> None:
        grant, self._direct_grant = self._direct_grant, _NO_GRANT
        entry = find_direct_entry(self._link)
        if entry and mesh_time_s - grant.start_s <= LATENESS_MAX_S:
            timeout_s = now_s + self._cycle.get_slot_s(grant.size_bytes) + 2 * self._cycle.turnaround_s
            self._transmit_to_peer(entry.destination, [entry], timeout_s, now_s)

    def _transmit_to_peer(self, peer: int, entries: list[QueueEntry], timeout_s: float, now_s: float) -> None:
        size_bytes = ACK_SLOT_BYTES + sum(map(measure_item_bytes, entries))
        self._transmit_in_slot(
            ControlType.DOWN_SLOT, b"", [peer], entries, size_bytes, now_s, timeout_s=timeout_s
        )

    def _measure_direct_bytes(self) -> int:
        entry = find_direct_entry(self._link) if self._direct_grant is _NO_GRANT else None
        return min(measure_exchange_bytes(entry, self._cycle), _REQUEST_BYTES_MAX) if entry else 0

    def _await_grant(self, now_s: float) -> None:
        """Stop asking, because the parent holds the demand until it is served."""
        self._request_allowed_s = now_s + _REPORTED_WAIT_CYCLES * self._cycle.period_s
        self._request_count = 0

    def _check_proof_frames(self, frame: Frame, now_s: float) -> None:
        """Ask for an awaited proof if the parent has sent a frame of proofs that this handheld missed."""
        body = frame.controls.get(ControlType.DOWN_SLOT) or frame.controls.get(ControlType.UP_SLOT)
        if not body:
            return
        count = parse_proof_frame_count(body[0])
        if count != self._proof_frame_count and self._awaited_proof_count and now_s < self._proof_expiry_s:
            for step in range((count - self._proof_frame_count) % PROOF_FRAME_MODULUS):
                self._missed_frame_mask |= 1 << (self._proof_frame_count + step) % PROOF_FRAME_MODULUS
            self._proof_query_count = 0
            self._timer_s = self._proof_query_due_s = now_s
        has_proofs = any(not needs_ack_in_slot(hop.packet, hop.next_hop) for hop in frame.hops)
        self._proof_frame_count = (count + has_proofs) % PROOF_FRAME_MODULUS

    def _run_schedule(self, now_s: float) -> None:
        self._set_scheduled(self._is_parent_scheduled(), now_s)
        if not self._neighbors.uses_turns:
            self._queue_own_survey(now_s)
        self._timer_s = math.inf
        if not self.is_scheduled:
            self._grants.clear()
            self._direct_grant = _NO_GRANT
            self._request_start_s = math.inf
            self._count_proofs(-self._awaited_proof_count, math.inf)
            return
        self._remove_old_proofs(now_s)
        self._link.expire_entries(now_s)
        mesh_time_s = self._clock.get_mesh_time_s(now_s) + _CLOCK_LAG_S
        while self._grants and self._grants[0].start_s <= mesh_time_s:
            grant = self._grants.pop(0)
            if mesh_time_s - grant.start_s <= LATENESS_MAX_S:
                self._use_grant(grant, now_s)
            self._link.update_due_time()
        if self._direct_grant.start_s <= mesh_time_s:
            self._use_direct_grant(mesh_time_s, now_s)
        if self._request_start_s <= mesh_time_s:
            is_on_time = mesh_time_s - self._request_start_s <= LATENESS_MAX_S
            if is_on_time:
                self._repeated_request = self._repeated_request or self._take_request(now_s)
                if self._repeated_request:
                    self._transmit_request(self._repeated_request, now_s)
            self._request_start_s = math.inf
            if self._repetition_offsets_s:
                self._request_start_s = self._cycle.get_next_time_s(
                    self._repetition_offsets_s.pop(0), mesh_time_s
                )
        self._plan_request(mesh_time_s, now_s)

    def _remove_old_proofs(self, now_s: float) -> None:
        """A lost proof's slot is soon granted again, so a much later grant must not repeat the proof."""
        sent = self._link.list_entries(EntryState.SENT_IN_SLOT)
        latest_s = now_s - _PROOF_REPAIR_CYCLES * self._cycle.period_s
        self._link.queue.remove_entries(
            [entry for entry in sent if entry.kind == PacketKind.PROOF and self._get_sent_s(entry) < latest_s]
        )

    def _queue_own_survey(self, now_s: float) -> None:
        """Add a changed survey to other traffic for the parent. It never causes a frame by itself."""
        attachment = self._get_attachment()
        if attachment != self._attachment:  # A restarted parent repairs nothing that was sent before.
            self._attachment = attachment
            self._request_count, self._request_allowed_s, self._unanswered_count = 0, now_s, 0
            self._link.reset_entries(self._link.list_entries(EntryState.SENT_IN_SLOT), now_s)
        if (self._signals.has_changed or attachment != self._surveyed_attachment) and self._list_waiting():
            survey = self._signals.take_survey(self._context.own_address, attachment[0], now_s)
            if (
                attachment[0]
                and survey
                and self._link.enqueue_packets(
                    [self._create_survey_packet(encode_survey(survey))], True, now_s
                )
            ):
                self._surveyed_attachment = attachment

    def _list_waiting(self) -> list[QueueEntry]:
        waiting = (entry for entry in self._link.queue.list_entries() if entry.needs_slot)
        return [entry for entry in waiting if self._link.get_next_hop(entry) == self._neighbors.parent]

    def _measure_ungranted_bytes(self) -> int:
        if self._has_unsent_attach():
            return 0
        waiting_bytes = sum(map(measure_item_bytes, self._list_waiting()))
        is_covered = waiting_bytes <= sum(
            grant.size_bytes for grant in self._grants
        ) - HANDHELD_SLOT_BYTES * len(self._grants)
        if is_covered or not self._grants:
            return 0 if is_covered else min(waiting_bytes, _REQUEST_BYTES_MAX)
        return measure_item_bytes(self._list_waiting()[-1])

    def _plan_request(self, mesh_time_s: float, now_s: float) -> None:
        cycle = self._cycle
        due_s = self._proof_query_due_s
        if self._measure_ungranted_bytes() or self._measure_direct_bytes():
            due_s = min(due_s, self._request_allowed_s)
        if due_s <= now_s and self._request_start_s == math.inf:
            offset_s, *self._repetition_offsets_s = self._draw_request_offsets_s()
            self._request_start_s, self._repeated_request = (
                cycle.get_next_time_s(offset_s, mesh_time_s),
                b"",
            )
        start_s = min(
            [self._request_start_s, self._direct_grant.start_s, *(grant.start_s for grant in self._grants)]
        )
        times_s = [due_s, *(entry.due_s for entry in self._link.queue.list_entries())]
        self._timer_s = min(
            [
                self._get_local_time_s(start_s - _CLOCK_LAG_S, now_s),
                *(time_s for time_s in times_s if time_s > now_s),
            ]
        )
        if self._contention.is_modem_occupied:
            self._timer_s = min(self._timer_s, now_s + cycle.period_s / 4)

    def _take_request(self, now_s: float) -> bytes:
        """Return the body of a request, if there is anything to ask for, and count the attempt."""
        size_bytes = direct_bytes = 0
        if now_s >= self._request_allowed_s:
            size_bytes, direct_bytes = self._measure_ungranted_bytes(), self._measure_direct_bytes()
        missed_frame_mask = self._take_proof_query(now_s)
        period_s = self._cycle.period_s
        if size_bytes or direct_bytes:
            self._count_unanswered_cycle(now_s)
            self._request_count += 1
            step_count = max(0, self._request_count - _PROMPT_REQUEST_COUNT)
            cycle_count = min(step_count * _BACKOFF_STEP_CYCLES, _BACKOFF_CYCLES_MAX)
            self._request_allowed_s = now_s + (0.5 + self._context.random.uniform(0, cycle_count)) * period_s
        fields = size_bytes, missed_frame_mask, direct_bytes
        return self._encode_request(*fields) if any(fields) else b""

    def _take_proof_query(self, now_s: float) -> int:
        """Return the frames whose proofs to ask for now, as a mask."""
        if now_s < self._proof_query_due_s:
            return 0
        mask = self._missed_frame_mask or ALL_PROOF_FRAMES
        self._proof_query_count += 1
        self._proof_query_due_s = now_s + 0.7 * self._cycle.period_s
        if self._proof_query_count >= _PROOF_QUERY_COUNT:
            self._missed_frame_mask, self._proof_query_due_s = 0, math.inf
        return mask

    def _draw_request_offsets_s(self) -> list[float]:
        has_packets = self._measure_ungranted_bytes() or self._measure_direct_bytes()
        attempt_count = self._request_count if has_packets else self._proof_query_count
        copy_count = _COPY_COUNTS.get(attempt_count + 1, 1)
        if any(entry.is_emergency for entry in self._list_waiting()):
            copy_count = _EMERGENCY_COPY_COUNT
        slots = self._context.random.sample(range(self._cycle.request_slot_count), copy_count)
        return [slot * self._cycle.request_slot_s for slot in sorted(slots)]

    def _use_grant(self, grant: Grant, now_s: float) -> None:
        """Send in the slot even with nothing to send, because an empty frame ends the gateway's attempts."""
        entries = self._list_waiting()
        parent = self._neighbors.get_parent()
        if parent is None:
            return
        room_bytes = grant.size_bytes - HANDHELD_SLOT_BYTES
        has_ack = self._link.acks.has_unsent_ack(parent.address)
        entries, excess = split_entries(entries, room_bytes)
        held_bytes = sum(held.size_bytes - HANDHELD_SLOT_BYTES for held in self._grants)
        excess_bytes = min(max(0, sum(map(measure_item_bytes, excess)) - held_bytes), _REQUEST_BYTES_MAX)
        missed_frame_mask = self._take_proof_query(now_s)
        request_item = b""
        if excess_bytes or missed_frame_mask:  # The item fits the slot's guard time.
            request_item = encode_control(
                ControlType.REQUEST, self._encode_request(excess_bytes, missed_frame_mask, is_in_slot=True)
            )
            self._request_allowed_s = now_s + self._cycle.period_s * bool(excess_bytes)
        self._transmit_in_slot(
            ControlType.UP_SLOT,
            b"",
            [parent.address] * has_ack,
            entries,
            max(grant.size_bytes, (ACK_SLOT_BYTES + sum(map(measure_item_bytes, entries))) * has_ack),
            now_s,
            extra_item=request_item,
        )
        unsent = {entry.digest for entry in self._list_waiting()}
        sent = [entry for entry in entries if entry.digest not in unsent and entry.kind == PacketKind.MESSAGE]
        if sent:
            if now_s >= self._proof_expiry_s:
                self._awaited_proof_count = 0
            self._proof_expiry_s = now_s + self.repair_time_s
            if not self._missed_frame_mask:
                self._proof_query_count = _PROOF_QUERY_COUNT - 1  # One query, in case the gap is missed too.
            query_due_s = now_s + (_PROOF_WAIT_CYCLES + parent.depth / 2) * self._cycle.period_s
            self._count_proofs(
                sum(not entry.attempt_count for entry in sent), min(query_due_s, self._proof_query_due_s)
            )

    def _count_proofs(self, change: int, query_due_s: float) -> None:
        self._awaited_proof_count = max(0, self._awaited_proof_count + change)
        self._proof_query_due_s = query_due_s if self._awaited_proof_count else math.inf
        self._missed_frame_mask *= self._awaited_proof_count > 0
