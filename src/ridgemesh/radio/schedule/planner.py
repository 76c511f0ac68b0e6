"""A gateway's choice of what to serve next, one batch for each branch of its tree."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple, Protocol

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.queue import EntryState, QueueEntry
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.schedule.base import AccessContext, measure_item_bytes
from ridgemesh.radio.schedule.batch import Batch
from ridgemesh.radio.schedule.calendar import Booking, Calendar
from ridgemesh.radio.schedule.cycle import Cycle
from ridgemesh.radio.schedule.demands import PendingDemand, estimate_reply_bytes
from ridgemesh.radio.schedule.exchange import ScheduleExchange
from ridgemesh.radio.schedule.executor import HELD_GRANT_COUNT, RelayTables
from ridgemesh.radio.schedule.footprint import Footprint, RelayDirectory
from ridgemesh.radio.schedule.items import DIRECT_DEPTH, Grant, SlotKind
from ridgemesh.radio.schedule.report_slots import ReportSlots
from ridgemesh.radio.schedule.survey import TREE_RELAY_COUNT
from ridgemesh.radio.tables import AddressTable

PLAN_LEAD_S = 0.03

_BATCH_BYTES_MAX = 330  # A longer frame waits too long for a gap.
_GRANT_RESERVE_BYTES = 40  # Room in a frame for the grants of its last item.
# A batch that could only start later than its horizon is left to grow. The horizon widens with its age.
_HORIZON_CYCLES = 0.15
_FULL_HORIZON_CYCLES = 0.5
_HORIZON_PER_AGE = 0.3
_LOOKAHEAD_CYCLES = 0.5  # How long before the end of a batch the next may be planned.
_BACKLOG_LOOKAHEAD_CYCLES = 0.3  # How much earlier than that, if work was left over.
_EDGE_RELAY_COUNT = 2  # A handheld that this many relays can disturb would widen a shared frame's footprint.
_EDGE_BRANCH = 0
_REPAIR_PRIORITY_S = 25.0
_PROOF_PRIORITY_S = 5.0
_REPLY_WAIT_MAX_S = 40.0
_REQUEST_AGE_WEIGHT = 0.8
_FREE_GRANT_COUNT_MIN = 14
_MERGE_WAIT_S = 0.8
_SURVEY_WAIT_CYCLES = 4
_POLL_BYTES = 18
# A proof's acknowledgement adds a third to its airtime, and is booked where that is free or pays off.
_ACKNOWLEDGED_DELAY_MAX_S = 2.5
_ACKNOWLEDGED_MARGIN_MAX_DB = 5
_RELAY_ACK_DELAY_MAX_S = 1.5
_CONGESTED_DELAY_S = 4.0
_DELAY_GAIN = 0.1
_DELAY_TIME_CONSTANT_S = 120.0


class GatewayTables(RelayTables):
    def __init__(
        self, own_address: int, roster: Roster, arena: Arena, cycle: Cycle, clock: MeshClock
    ) -> None:
        super().__init__(own_address, arena)
        self.calendar = Calendar(arena, cycle)
        self.relays = RelayDirectory(arena, roster)
        self.schedule_exchange = ScheduleExchange(own_address, arena, clock, self.calendar, self.relays)
        self.report_slots = ReportSlots(own_address, arena, cycle, self.calendar)
        # When each branch may be planned again. A branch is a child relay's subtree, or some own handhelds.
        self.branches = AddressTable(arena, "radio_branches", TREE_RELAY_COUNT + 2, "d")


class Tree(Protocol):
    """What the planner uses of its gateway's scheduler."""

    def get_route(self, address: int) -> list[int]: ...

    def repair_route(self, address: int) -> list[int]: ...

    def get_footprint(self, sender: int, receivers: Sequence[int]) -> Footprint: ...

    def accept_batch(self, grants: Sequence[Grant], entries: list[QueueEntry], now_s: float) -> None: ...


class _Work(NamedTuple):
    """Without an `item`, a frame to the end of `path` that carries an acknowledgement or a lease."""

    path: list[int]
    item: QueueEntry | PendingDemand | None


class Planner:
    def __init__(
        self, context: AccessContext, router: RelayRouter, tables: GatewayTables, tree: Tree
    ) -> None:
        self._context = context
        self._cycle = context.cycle
        self._router = router
        self._tables = tables
        self._tree = tree
        self._delay_s = 0.0  # The mean time for which a batch's frames wait for their slots.
        self._delay_sampled_s = -math.inf

    def plan_branches(self, now_s: float) -> list[Booking]:
        """Book one batch for each branch that has work and whose previous batch is under way."""
        bookings = []
        for branch, works in self._group_work(now_s).items():
            record = self._tables.branches.get_record(branch)
            is_emergency = any(isinstance(item, QueueEntry) and item.is_emergency for _, item in works)
            is_free = record is None or record[1] <= now_s
            if is_emergency or (is_free and not self._is_demand_imminent(branch, now_s)):
                if HELD_GRANT_COUNT - self._tables.grants.count < _FREE_GRANT_COUNT_MIN:
                    break  # Otherwise short branches, which need fewer grants, would starve long ones.
                bookings += self._plan_branch(branch, works, now_s)
        return bookings

    def is_congested(self, now_s: float) -> bool:
        """Return whether batches have lately waited long for their slots."""
        return self._get_delay_s(now_s) > _CONGESTED_DELAY_S

    def _get_delay_s(self, now_s: float) -> float:
        return self._delay_s * math.exp((self._delay_sampled_s - now_s) / _DELAY_TIME_CONSTANT_S)

    def _group_work(self, now_s: float) -> dict[int, list[_Work]]:
        """Return each branch's work. The branches and their lists are in order of urgency."""
        link, demands = self._router.link, self._tables.demands
        entries = [entry for entry in link.list_entries(EntryState.WAITING) if not entry.is_upward]
        renewals = [relay for relay, is_required in self._tables.report_slots.list_renewals() if is_required]
        ranked: list[tuple[float, int, QueueEntry | PendingDemand | None]] = [
            *((self._get_rank(entry, now_s), entry.destination, entry) for entry in entries),
            *((self._get_rank(demand, now_s), demand.address, demand) for demand in demands.list_waiting()),
            *((now_s, address, None) for address in link.acks.list_overdue_neighbors(now_s) + renewals),
        ]
        branches = defaultdict(list)
        for _, address, item in sorted(ranked, key=lambda unit: unit[0]):
            path = self._tree.get_route(address)
            if not path and item is not None and now_s - item.due_s > self._cycle.period_s / 4:
                path = self._tree.repair_route(address)
            if (
                path
                and isinstance(item, PendingDemand)
                and item.is_downward
                and item.holder_depth >= len(path) - 1
            ):
                demands.remove_records([item])  # The holder is not on the path.
            elif path:
                branches[self._get_branch(path)].append(_Work(path, item))
            elif isinstance(item, PendingDemand) and (
                now_s - item.due_s > _SURVEY_WAIT_CYCLES * self._cycle.period_s
            ):
                demands.remove_records([item])
                self._router.detach_handhelds([address], now_s)  # It attaches again, with its survey.
        return branches

    def _get_branch(self, path: list[int]) -> int:
        if not self._is_handheld(path[1]):
            return path[1]
        is_edge = self._tree.get_footprint(path[0], path[1:]).harmful_relays.bit_count() > _EDGE_RELAY_COUNT
        return _EDGE_BRANCH if is_edge else path[0]

    def _is_handheld(self, address: int) -> bool:
        return self._context.roster.get_role(address) is Role.HANDHELD

    def _is_request(self, item: QueueEntry | PendingDemand | None) -> bool:
        """Return whether `item` starts new work, as opposed to moving packets that are under way."""
        return (
            isinstance(item, PendingDemand)
            and self._is_handheld(item.address)
            and not (item.is_downward or item.attempt_count)
        )

    def _get_rank(self, item: QueueEntry | PendingDemand, now_s: float) -> float:
        """Return the time by which work is ordered. A backlog of requests must not hold up replies."""
        if isinstance(item, QueueEntry):
            priority_s = (
                math.inf if item.is_emergency else _PROOF_PRIORITY_S * (item.kind == PacketKind.PROOF)
            )
            return item.due_s - priority_s
        if self._is_request(item):
            return now_s - (now_s - item.due_s) * _REQUEST_AGE_WEIGHT
        return item.due_s - _REPAIR_PRIORITY_S

    def _is_demand_imminent(self, branch: int, now_s: float) -> bool:
        """Return whether a batch would start no sooner than one that also serves this cycle's requests."""
        cycle = self._cycle
        slots = (slot for slot in self._tables.report_slots.list_own_slots() if slot.relay == branch)
        end_s = max(
            [cycle.request_window_s, *(slot.offset_s + cycle.get_slot_s(slot.size_bytes) for slot in slots)]
        )
        offset_s = (self._context.clock.get_mesh_time_s(now_s) + _MERGE_WAIT_S) % cycle.period_s
        return offset_s - _MERGE_WAIT_S < end_s + cycle.parameters.latency_s

    def _plan_branch(self, branch: int, works: list[_Work], now_s: float) -> list[Booking]:
        # Each request leads to a reply, so none is served while the branch is far behind with its replies.
        if any(isinstance(item, QueueEntry) and now_s - item.due_s > _REPLY_WAIT_MAX_S for _, item in works):
            works = [work for work in works if not self._is_request(work.item)]
        self._delay_s, self._delay_sampled_s = self._get_delay_s(now_s), now_s
        batch = Batch(self._is_handheld)
        free_count = HELD_GRANT_COUNT - self._tables.grants.count
        served = self._fill_batch(batch, works, min(free_count, 2 * _FREE_GRANT_COUNT_MIN))
        if not served:
            return []
        is_full = len(served) < len(works)
        mesh_time_s = self._context.clock.get_mesh_time_s(now_s)
        wait_s = (
            batch.find_start_s(self._tables.calendar, self._tree.get_footprint, mesh_time_s) - mesh_time_s
        )
        age_s = now_s - min(
            self._get_rank(item, now_s) if item else now_s - self._cycle.period_s for _, item in served
        )
        horizon_s = (_FULL_HORIZON_CYCLES if is_full else _HORIZON_CYCLES) * self._cycle.period_s
        excess_s = wait_s - horizon_s - _HORIZON_PER_AGE * age_s
        if excess_s > 0:
            self._tables.branches.put_record((branch, now_s + excess_s / (1 + _HORIZON_PER_AGE)))
            return []
        for relay, _ in self._tables.report_slots.list_renewals():
            path = self._tree.get_route(relay)
            if path and path[1] == branch and 0 < batch.grant_count < free_count - len(path):
                batch.add_report_grant(path, self._tables.report_slots.take_grant(relay))
        return self._book_batch(branch, batch, served, is_full, now_s)

    def _fill_batch(self, batch: Batch, works: list[_Work], grant_count_max: int) -> list[_Work]:
        """Add as many of `works` as fit, and return those."""
        limit_bytes = min(_BATCH_BYTES_MAX, self._cycle.parameters.mtu_bytes - _GRANT_RESERVE_BYTES)
        served: list[_Work] = []
        for work in works:
            if served and batch.grant_count + 2 * len(work.path) > grant_count_max:
                break
            downward_bytes, upward_bytes = self._measure_work(work)
            # A request adds only its grants to the downward frames.
            downward_bytes = downward_bytes or -_GRANT_RESERVE_BYTES // 2
            if not served or (
                batch.get_frame_bytes_max(is_upward=False) + downward_bytes <= limit_bytes
                and not (
                    upward_bytes and batch.upward_bytes and batch.upward_bytes + upward_bytes > limit_bytes
                )
            ):
                self._add_work(batch, work)
                served.append(work)
        return served

    def _measure_work(self, work: _Work) -> tuple[int, int]:
        """Return the bytes that `work` sends down and up."""
        path, item = work
        if isinstance(item, QueueEntry):
            reply_bytes = estimate_reply_bytes(self._router.link.queue.read_packet(item))
            return measure_item_bytes(item), reply_bytes * self._is_handheld(path[-1])
        if item is None or item.holder_depth == DIRECT_DEPTH:
            return 0, 0
        return (item.size_bytes, 0) if item.holder_depth else (0, item.size_bytes or _POLL_BYTES)

    def _add_work(self, batch: Batch, work: _Work) -> None:
        path, item = work
        downward_bytes, upward_bytes = self._measure_work(work)
        if isinstance(item, PendingDemand) and item.holder_depth == DIRECT_DEPTH:
            batch.add_direct_slot(path, item.size_bytes)
            return
        if isinstance(item, PendingDemand) and not item.holder_depth:
            batch.add_upward(path, upward_bytes, is_repetition=item.attempt_count > 0)
            return
        batch.add_downward(path, item.holder_depth if isinstance(item, PendingDemand) else 0, downward_bytes)
        if item is None or not self._is_handheld(path[-1]):
            return
        if upward_bytes:
            batch.add_upward(path, upward_bytes)
        if self._needs_ack_slot(item):
            if len(path) > 2 and self._needs_relay_ack(path[1], item):
                batch.add_upward(path[:-1], 0)
            batch.add_ack_slot(path, not (isinstance(item, QueueEntry) and item.kind == PacketKind.PROOF))

    def _needs_ack_slot(self, item: QueueEntry | PendingDemand) -> bool:
        if (
            isinstance(item, PendingDemand)
            or item.kind != PacketKind.PROOF
            or item.is_emergency
            or item.attempt_count
        ):
            return True
        survey = self._tables.surveys.get_survey(item.destination)
        is_weak = survey is None or survey.parent_margin_db <= _ACKNOWLEDGED_MARGIN_MAX_DB
        return is_weak or self._delay_s < _ACKNOWLEDGED_DELAY_MAX_S

    def _needs_relay_ack(self, relay: int, item: QueueEntry | PendingDemand) -> bool:
        """Return whether a loss should show at once, and not only in the next report."""
        survey = self._tables.surveys.get_survey(relay)
        is_weak = survey is None or survey.parent_margin_db <= _ACKNOWLEDGED_MARGIN_MAX_DB
        is_emergency = isinstance(item, QueueEntry) and item.is_emergency
        return is_weak or is_emergency or self._delay_s < _RELAY_ACK_DELAY_MAX_S

    def _book_batch(
        self, branch: int, batch: Batch, works: list[_Work], is_full: bool, now_s: float
    ) -> list[Booking]:
        cycle, tables = self._cycle, self._tables
        mesh_time_s = self._context.clock.get_mesh_time_s(now_s)
        grants, bookings = batch.book_frames(
            tables.calendar, cycle, self._tree.get_footprint, mesh_time_s + PLAN_LEAD_S
        )
        slots = [
            (now_s + grant.start_s - mesh_time_s, cycle.get_slot_s(grant.size_bytes))
            for grant in grants
            if grant.kind != SlotKind.REPORT
        ]
        last_start_s, last_slot_s = max(slots)
        end_s = last_start_s + last_slot_s
        free_s = max(slots[0][0], end_s - _LOOKAHEAD_CYCLES * cycle.period_s)
        tables.branches.put_record((branch, free_s - is_full * _BACKLOG_LOOKAHEAD_CYCLES * cycle.period_s))
        delay_s = max(0, end_s - now_s - sum(slot_s for _, slot_s in slots))
        self._delay_s += _DELAY_GAIN * (delay_s - self._delay_s)
        self._tree.accept_batch(grants, [item for _, item in works if isinstance(item, QueueEntry)], now_s)
        for path, item in works:
            # The last frame may already report what failed. The gateway's own handhelds have their grants.
            if isinstance(item, PendingDemand) and not self._is_handheld(path[1]):
                tables.demands.mark_served(item.demand, last_start_s + cycle.turnaround_s)
        return bookings
