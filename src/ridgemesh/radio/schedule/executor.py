"""Execution of grants at a relay or gateway: sending in its own slots, and passing the others on."""

import math
from abc import abstractmethod
from collections.abc import Sequence
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.frame import (
    ACK_ITEM_BYTES,
    FRAME_OVERHEAD_BYTES,
    SHORT_CONTROL_HEADER_BYTES,
    ControlType,
)
from ridgemesh.radio.queue import EntryState, QueueEntry
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.schedule import items
from ridgemesh.radio.schedule.base import (
    LATENESS_MAX_S,
    AccessContext,
    Scheduler,
    split_entries,
)
from ridgemesh.radio.schedule.cycle import OVERRUN_BYTES
from ridgemesh.radio.schedule.demands import DemandTable
from ridgemesh.radio.schedule.items import Demand, Grant, SlotKind
from ridgemesh.radio.schedule.survey import SurveyTable
from ridgemesh.radio.tables import RecordList

NEXT_HOP_BYTES = 2
# What a frame needs besides its packets, which are measured as between two relays.
HANDHELD_SLOT_BYTES = FRAME_OVERHEAD_BYTES + SHORT_CONTROL_HEADER_BYTES
ACK_SLOT_BYTES = HANDHELD_SLOT_BYTES + ACK_ITEM_BYTES
EMPTY_SLOT_BYTES = HANDHELD_SLOT_BYTES + items.TIMESTAMP_BYTES
RELAY_SLOT_BYTES = EMPTY_SLOT_BYTES + ACK_ITEM_BYTES + NEXT_HOP_BYTES
LEASE_CYCLES = 60
HELD_GRANT_COUNT = 50

_HANDHELD_ATTEMPT_COUNT = 5
_RELAY_ATTEMPT_COUNT = 4
_POLL_BYTES_MAX = 64  # A slot this short is repeated as it is.
_RETENTION_CYCLES = 4.5
_KEEPALIVE_CYCLES = 1.3  # An idle gateway still sends, so that its handhelds' clocks stay accurate.
_PROOF_FOLLOW_UP_CYCLES = 0.9


class _HeldGrant(NamedTuple):
    """A grant to use, or to pass on in this relay's slot of the same batch."""

    address: int
    kind: int
    start_ticks: int
    size_bytes: int
    batch_number: int
    next_hop: int  # 0 for this relay's own slot.

    def decode_grant(self, mesh_time_s: float) -> Grant:
        reference_s = 0 if self.kind == SlotKind.REPORT else mesh_time_s
        return Grant(
            self.address, self.kind, items.decode_time_s(self.start_ticks, reference_s), self.size_bytes
        )


class RelayTables:
    """Allocated apart from the scheduler, before the transmit queue takes the rest of the arena."""

    def __init__(self, own_address: int, arena: Arena) -> None:
        self.surveys = SurveyTable(own_address, arena)
        self.grants = RecordList(arena, "radio_grants", HELD_GRANT_COUNT, "HBHHBH", _HeldGrant._make)
        self.demands = DemandTable(arena)


class GrantExecutor(Scheduler):
    def __init__(self, context: AccessContext, router: RelayRouter, tables: RelayTables) -> None:
        super().__init__(context, router)
        self._tables = tables
        self._surveys = tables.surveys
        self._router = router
        self._demands = tables.demands
        self._demands.get_branch = self._get_branch
        self._batch_number = 0
        self._proof_frame_count = 0
        self._is_proof_frame_latest = False
        self._report_grant = Grant(0, SlotKind.REPORT, 0.0, 0)
        self._report_start_s = math.inf  # In mesh time.
        self._lease_end_s = -math.inf
        self._has_lease = False
        self._granted_s = self._passed_s = -math.inf
        self._transmitted_s = -math.inf

    @abstractmethod
    def _send_upward(self, size_bytes: int, is_report: bool, now_s: float) -> None: ...

    def _get_branch(self, address: int) -> int:
        """Return the child relay that leads to the handheld at `address`, or 0."""
        next_hop = self._router.routes.get_next_hop(address)
        return next_hop * (next_hop != address) if self._is_handheld(address) else address

    def accept_batch(self, grants: Sequence[Grant], entries: list[QueueEntry], now_s: float) -> None:
        """Hold `grants`, and reserve for each own slot among them those of `entries` that fit it."""
        own_address = self._context.own_address
        self._granted_s = now_s
        self._batch_number = (self._batch_number + 1) % 256
        self._timer_s = now_s
        for grant in grants:
            address, kind, start_s, size_bytes = grant
            if (address, kind) == (own_address, SlotKind.REPORT):
                self._report_grant, self._report_start_s = grant, math.inf
                self._lease_end_s = now_s + LEASE_CYCLES * self._cycle.period_s
                continue
            path = self._surveys.get_path(address) or [own_address, address]
            if len(path) == 1 and kind == SlotKind.DOWN:
                continue  # The parent and the gateway disagree about the tree.
            is_own = len(path) == 1 + (kind == SlotKind.DOWN)
            next_hop = 0 if is_own else path[1]
            self._tables.grants.append_record(
                _HeldGrant(
                    address, kind, items.encode_time(start_s), size_bytes, self._batch_number, next_hop
                )
            )
            if kind == SlotKind.UP and next_hop == address:
                self._expect_frame(grant, now_s)
            elif kind == SlotKind.DIRECT:
                demand = Demand(address, items.DIRECT_DEPTH, 0)
                self._demands.mark_served(demand, self._get_local_time_s(start_s, now_s))
            elif is_own and kind != SlotKind.UP:
                expiry_s = self._get_local_time_s(start_s, now_s) + 2 * LATENESS_MAX_S
                waiting = [
                    e
                    for e in entries
                    if e.state == EntryState.WAITING and self._is_for_slot(e, kind, address)
                ]
                for entry in split_entries(waiting, size_bytes - EMPTY_SLOT_BYTES)[0]:
                    self._link.queue.set_state(entry, EntryState.PLANNED, expiry_s)
        self._link.update_due_time()

    def _expect_frame(self, grant: Grant, now_s: float) -> None:
        arrival_s = grant.start_s + self._cycle.get_slot_s(grant.size_bytes) + self._cycle.turnaround_s
        demand = Demand(grant.address, 0, max(0, grant.size_bytes - self._get_overhead_bytes(grant.address)))
        # Start times are rounded, so this relay's own slot may begin just before `arrival_s`.
        self._demands.add_grant(demand, self._get_local_time_s(arrival_s, now_s) - 0.02)
        # A handheld's frame asks for whatever does not fit.
        if self._is_handheld(grant.address) and grant.size_bytes > ACK_SLOT_BYTES:
            self._demands.remove_records([r for r in self._demands.list_waiting() if r.key == demand[:2]])

    def _get_overhead_bytes(self, child: int) -> int:
        return HANDHELD_SLOT_BYTES if self._is_handheld(child) else RELAY_SLOT_BYTES

    def _record_child_frame(self, child: int, now_s: float) -> None:
        for grant in self._demands.list_grants(child):
            slot_s = self._cycle.get_slot_s(grant.size_bytes + self._get_overhead_bytes(child))
            if grant.due_s - slot_s < now_s < grant.due_s + LATENESS_MAX_S:
                self._demands.remove_records([grant])
                self._link.remove_entries(self._list_proofs(child, EntryState.SENT_WITH_GRANT))
        if self._is_handheld(child):
            # Until the next request slots, its request is a copy that another relay overheard.
            start_s = self._cycle.get_next_time_s(0, self._clock.get_mesh_time_s(now_s))
            self._demands.mark_served(Demand(child, 0, 0), self._get_local_time_s(start_s, now_s))

    def _repair_unused_slots(self, now_s: float) -> None:
        """Demand again the slots in which no frame arrived, or the proofs that they were to confirm."""
        for record in self._demands.pop_unused_grants(now_s):
            if not self._is_handheld(record.address):
                child = self._neighbors.get_neighbor(record.address)
                sent = self._link.list_entries(EntryState.SENT_IN_SLOT)
                # Unless the child is known to have had the grant, a poll finds out what it needs.
                has_grant = (
                    child
                    and child.heard_s > self._passed_s
                    and all(e.next_hop != record.address for e in sent)
                )
                is_polled = not has_grant and self._demands.list_grants(record.address)
                if record.attempt_count < _RELAY_ATTEMPT_COUNT and not is_polled:
                    self._demands.repeat_demand(
                        record
                        if has_grant or record.size_bytes <= _POLL_BYTES_MAX
                        else record._replace(size_bytes=0)
                    )
                continue
            proofs = self._list_proofs(record.address, EntryState.SENT_WITH_GRANT)
            self._link.reset_entries([e for e in proofs if e.attempt_count < _HANDHELD_ATTEMPT_COUNT], now_s)
            if record.size_bytes > ACK_ITEM_BYTES and record.attempt_count < _HANDHELD_ATTEMPT_COUNT:
                self._demands.repeat_demand(record)

    def _list_proofs(self, handheld: int, state: EntryState) -> list[QueueEntry]:
        return [entry for entry in self._link.list_entries(state) if entry.destination == handheld]

    def _resend_proofs(self, handheld: int, frame_mask: int, now_s: float) -> None:
        entries = [
            entry
            for entry in self._list_proofs(handheld, EntryState.RETAINED)
            if frame_mask >> entry.frame_number & 1
        ]
        self._link.reset_entries(entries, now_s)

    def _use_grants(self, mesh_time_s: float, now_s: float) -> float:
        """Send in the slot that has begun, if any, and return the start of the next."""
        if not self._tables.grants.count:
            return math.inf
        held = self._tables.grants.read_records()
        starts_s = {
            grant: items.decode_time_s(grant.start_ticks, mesh_time_s) for grant in held if not grant.next_hop
        }
        begun = [slot for slot, start_s in starts_s.items() if start_s <= mesh_time_s]
        for slot in begun:
            if mesh_time_s - starts_s.pop(slot) <= LATENESS_MAX_S:
                self._use_slot(slot, held, now_s)
        if begun or not starts_s:
            batch_numbers = {slot.batch_number for slot in starts_s}
            self._tables.grants.store_records(
                grant for grant in held if grant.batch_number in batch_numbers and grant not in begun
            )
        return min(starts_s.values(), default=math.inf)

    def _use_slot(self, slot: _HeldGrant, held: list[_HeldGrant], now_s: float) -> None:
        if slot.kind == SlotKind.UP:
            self._send_upward(slot.size_bytes, False, now_s)
            return
        passed = [
            grant.decode_grant(self._clock.get_mesh_time_s(now_s))
            for grant in held
            if grant.batch_number == slot.batch_number
            and self._is_receiver(grant.next_hop, slot.kind, slot.address)
        ]
        entries = self._list_sendable(slot.kind, slot.address, now_s)
        # A handheld takes a grant without its acknowledgement for the sign of a loss.
        receivers = {
            slot.address,
            *(grant.address for grant in passed if grant.size_bytes > ACK_SLOT_BYTES),
        }
        if slot.kind == SlotKind.LOCAL:
            receivers.update(filter(self._is_handheld, self._link.acks.list_overdue_neighbors(now_s)))
        elif slot.kind == SlotKind.DOWN:
            self._passed_s = now_s
        body = self._create_timestamp(now_s) + items.encode_grants(passed)
        excess_ack_bytes = self._link.acks.measure_item_bytes(receivers) - ACK_ITEM_BYTES
        size_bytes = slot.size_bytes + min(max(0, excess_ack_bytes), OVERRUN_BYTES)
        has_beacon = slot.kind == SlotKind.BEACON and slot.size_bytes > EMPTY_SLOT_BYTES
        timeout_s = None
        if slot.kind == SlotKind.LOCAL and passed:
            # The handhelds answer in the slots that this frame grants. One that is off costs ever less.
            end_s = max(grant.start_s + self._cycle.get_slot_s(grant.size_bytes) for grant in passed)
            backoff_cycles = max([0, *(entry.attempt_count - 2 for entry in entries)])
            timeout_s = (
                self._get_local_time_s(end_s, now_s)
                + self._cycle.turnaround_s
                - 0.02
                + backoff_cycles * self._cycle.period_s
            )
        retained = {entry.digest for entry in self._link.list_entries(EntryState.RETAINED)}
        self._transmit_in_slot(
            ControlType.DOWN_SLOT, body, receivers, entries, size_bytes, now_s, has_beacon, timeout_s
        )
        sent = [e for e in self._link.list_entries(EntryState.RETAINED) if e.digest not in retained]
        for entry in sent:
            has_grant = any(grant.address == entry.destination for grant in passed)
            state = EntryState.SENT_WITH_GRANT if has_grant else EntryState.RETAINED
            numbered = entry.replace_frame_number(self._proof_frame_count)
            self._link.queue.set_state(numbered, state, now_s + _RETENTION_CYCLES * self._cycle.period_s)
        self._is_proof_frame_latest = bool(sent)
        self._proof_frame_count = (self._proof_frame_count + bool(sent)) % items.PROOF_FRAME_MODULUS

    def _list_sendable(self, kind: int, address: int, now_s: float) -> list[QueueEntry]:
        self._link.expire_entries(now_s)
        return [
            entry
            for entry in self._link.queue.list_entries()
            if entry.needs_slot
            or (entry.state == EntryState.PLANNED and entry.due_s < now_s + 3 * LATENESS_MAX_S)
            if self._is_for_slot(entry, kind, address)
        ]

    def _is_for_slot(self, entry: QueueEntry, kind: int, address: int) -> bool:
        if kind in (SlotKind.UP, SlotKind.REPORT):
            return entry.is_upward
        return not entry.is_upward and self._is_receiver(self._link.get_next_hop(entry), kind, address)

    def _is_receiver(self, next_hop: int, kind: int, address: int) -> bool:
        return self._is_handheld(next_hop) if kind == SlotKind.LOCAL else next_hop == address

    def _create_timestamp(self, now_s: float) -> bytes:
        self._transmitted_s = now_s
        self._is_proof_frame_latest = False
        return items.encode_timestamp(self._clock.get_mesh_time_s(now_s), self._proof_frame_count)

    def _get_keepalive_due_s(self) -> float:
        """A handheld notices a missed proof only from a later frame, so one follows soon."""
        cycle_count = _PROOF_FOLLOW_UP_CYCLES if self._is_proof_frame_latest else _KEEPALIVE_CYCLES
        return self._transmitted_s + cycle_count * self._cycle.period_s
