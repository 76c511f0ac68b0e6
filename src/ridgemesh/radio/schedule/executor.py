"""Execution of grants at a relay or gateway: sending in its own slots, and passing the others on."""

import math
from abc import abstractmethod
from collections.abc import Iterable
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.frame import CONTROL_HEADER_BYTES, FRAME_OVERHEAD_BYTES, ControlType
from ridgemesh.radio.queue import EntryState, QueueEntry
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.schedule import items
from ridgemesh.radio.schedule.base import (
    LATENESS_MAX_S,
    AccessContext,
    Scheduler,
)
from ridgemesh.radio.schedule.items import Demand, Grant, SlotKind
from ridgemesh.radio.schedule.survey import SurveyTable
from ridgemesh.radio.tables import RecordList

EMPTY_SLOT_BYTES = FRAME_OVERHEAD_BYTES + CONTROL_HEADER_BYTES + items.TIMESTAMP_BYTES
LEASE_CYCLES = 60
HELD_GRANT_COUNT = 32

_DEMAND_COUNT = 16
_KEEPALIVE_CYCLES = 1.3  # An idle relay still reports, so that its handhelds' clocks stay accurate.
_PROOF_FOLLOW_UP_CYCLES = 0.9


class _HeldGrant(NamedTuple):
    """A grant to use, or to pass on in this relay's slot of the same batch."""

    address: int
    kind: int
    start_s: float
    size_bytes: int
    batch_number: int
    next_hop: int  # 0 for this relay's own slot.


class RelayTables:
    """Allocated apart from the scheduler, before the transmit queue takes the rest of the arena."""

    def __init__(self, own_address: int, arena: Arena) -> None:
        self.surveys = SurveyTable(own_address, arena)
        self.grants = RecordList(arena, "radio_grants", HELD_GRANT_COUNT, "HBdHBH", _HeldGrant._make)
        self.demands = RecordList(arena, "radio_demands", _DEMAND_COUNT, "HBH", Demand._make)


class GrantExecutor(Scheduler):
    def __init__(self, context: AccessContext, router: RelayRouter, tables: RelayTables) -> None:
        super().__init__(context, router)
        self._tables = tables
        self._surveys = tables.surveys
        self._batch_number = 0
        self._proof_frame_count = 0
        self._is_proof_frame_latest = False
        self._report_grant = Grant(0, SlotKind.REPORT, 0.0, 0)
        self._report_start_s = math.inf  # In mesh time.
        self._lease_end_s = -math.inf
        self._has_lease = False
        self._granted_s = -math.inf
        self._transmitted_s = -math.inf

    @abstractmethod
    def _send_upward(self, size_bytes: int, is_report: bool, now_s: float) -> None: ...

    def _accept_batch(self, grants: Iterable[Grant], entries: list[QueueEntry], now_s: float) -> None:
        """Hold `grants`, and reserve each of `entries` for its slot among them."""
        own_address = self._context.own_address
        self._granted_s = now_s
        self._batch_number = (self._batch_number + 1) % 256
        self._timer_s = now_s
        for grant in grants:
            if grant[:2] == (own_address, SlotKind.REPORT):
                self._report_grant, self._report_start_s = grant, math.inf
                self._lease_end_s = now_s + LEASE_CYCLES * self._cycle.period_s
                continue
            path = self._surveys.get_path(grant.address) or [own_address, grant.address]
            if len(path) == 1 and grant.kind == SlotKind.DOWN:
                continue  # The parent and the gateway disagree about the tree.
            is_own = len(path) == 1 + (grant.kind == SlotKind.DOWN)
            self._tables.grants.append_record(
                _HeldGrant(*grant, self._batch_number, 0 if is_own else path[1])
            )
            if is_own and grant.kind != SlotKind.UP:
                expiry_s = self._get_local_time_s(grant.start_s, now_s) + 2 * LATENESS_MAX_S
                for entry in entries:
                    if entry.state == EntryState.WAITING and self._is_for_slot(
                        entry, grant.kind, grant.address
                    ):
                        self._link.queue.set_state(entry, EntryState.PLANNED, expiry_s)
        self._link.update_due_time()

    def _use_grants(self, mesh_time_s: float, now_s: float) -> float:
        """Send in the slot that has begun, if any, and return the start of the next."""
        if not self._tables.grants.count:
            return math.inf
        held = self._tables.grants.read_records()
        slots = [grant for grant in held if not grant.next_hop]
        begun = [slot for slot in slots if slot.start_s <= mesh_time_s]
        for slot in begun:
            if mesh_time_s - slot.start_s <= LATENESS_MAX_S:
                self._use_slot(slot, held, now_s)
            slots.remove(slot)
        if begun or not slots:
            batch_numbers = {slot.batch_number for slot in slots}
            self._tables.grants.store_records(
                grant for grant in held if grant.batch_number in batch_numbers and grant not in begun
            )
        return min((slot.start_s for slot in slots), default=math.inf)

    def _use_slot(self, slot: _HeldGrant, held: list[_HeldGrant], now_s: float) -> None:
        if slot.kind == SlotKind.UP:
            self._send_upward(slot.size_bytes, False, now_s)
            return
        passed = [
            grant
            for grant in held
            if grant.batch_number == slot.batch_number
            and self._is_receiver(grant.next_hop, slot.kind, slot.address)
        ]
        entries = self._list_sendable(slot.kind, slot.address, now_s)
        receivers = {
            slot.address,
            *(grant.next_hop for grant in passed),
            *map(self._link.get_next_hop, entries),
        }
        body = self._create_timestamp(now_s) + items.encode_grants(Grant(*grant[:4]) for grant in passed)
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
        retained = self._link.list_entries(EntryState.RETAINED)
        self._transmit_in_slot(
            ControlType.DOWN_SLOT, body, receivers, entries, slot.size_bytes, now_s, has_beacon, timeout_s
        )
        self._is_proof_frame_latest = len(self._link.list_entries(EntryState.RETAINED)) > len(retained)
        self._proof_frame_count = (
            self._proof_frame_count + self._is_proof_frame_latest
        ) % items.PROOF_FRAME_MODULUS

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
        if not self._is_proof_frame_latest:
            return self._transmitted_s + _KEEPALIVE_CYCLES * self._cycle.period_s
        return self._transmitted_s + (
            0 if self._has_lease else _PROOF_FOLLOW_UP_CYCLES * self._cycle.period_s
        )
