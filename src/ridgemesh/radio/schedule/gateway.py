"""A gateway's part in the schedule: it turns the demand of its tree into slots."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.identity import PUBLIC_KEY_BYTES
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.frame import Frame
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.queue import EntryState, QueueEntry
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.schedule.base import AccessContext, measure_item_bytes
from ridgemesh.radio.schedule.batch import Batch
from ridgemesh.radio.schedule.calendar import Booking, Calendar, create_booking
from ridgemesh.radio.schedule.cycle import Cycle
from ridgemesh.radio.schedule.exchange import ScheduleExchange
from ridgemesh.radio.schedule.executor import EMPTY_SLOT_BYTES, HELD_GRANT_COUNT, RelayTables
from ridgemesh.radio.schedule.footprint import Footprint, compute_footprint, compute_tree_footprint
from ridgemesh.radio.schedule.items import MISSING_PROOF_DEPTH, Demand, Grant, SlotKind
from ridgemesh.radio.schedule.polling import POLL_BYTES
from ridgemesh.radio.schedule.relay import RelayScheduler
from ridgemesh.radio.schedule.report_slots import ReportSlots
from ridgemesh.radio.schedule.survey import TREE_RELAY_COUNT, SignalLog, Survey
from ridgemesh.radio.tables import AddressTable, RecordList

_JOB_COUNT = 32
_JOB_ATTEMPT_COUNT = 4
_BATCH_BYTES_MAX = 330
_LOOKAHEAD_S = 8.0
_REPAIR_PRIORITY_S = 40.0
_PROOF_PRIORITY_S = 10.0
_REPLY_WAIT_MAX_S = 40.0
_REQUEST_AGE_WEIGHT = 0.2
_FREE_GRANT_COUNT_MIN = 14
_MERGE_WAIT_S = 2.5
# Neighbors plan in turns, so that each usually knows the others' latest bookings.
_PLAN_INTERVAL_S = 0.8
_PLAN_TURN_COUNT = 4
_PLAN_LEAD_S = 0.03
_ACK_DELAY_S = 8.0
_STATE_CYCLES = 3
_SURVEY_WAIT_CYCLES = 4
_PROOF_ITEM_BYTES = 74
_RESUMPTION_CYCLES = 12
_DOWNWARD_PROOF_BYTES = 69
_OUTSIDER_PROOF_ITEM_BYTES = 88
_OUTSIDER_MESSAGE_BYTES = 250
_RATE_TIME_CONSTANT_S = 120.0
# Shares of the tree's time that exchanges of one hop would fill: about 390 and 270 messages an hour.
_BUSY_SHARE = 0.11
_IDLE_SHARE = 0.075
_EXCHANGE_BYTES = 106
_BUSY_HANDHELD_COUNT = 12  # Fewer cannot cause enough collisions to be worth the latency of a schedule.
_COMPLETED = 255


class _Job(NamedTuple):
    """A demand. After an attempt, `due_s` is the time by which its packet should have arrived."""

    address: int
    holder_depth: int
    size_bytes: int
    due_s: float
    attempt_count: int


def _estimate_reply_bytes(entry: QueueEntry) -> int:
    """Return the size of what a handheld answers at once to `entry`, besides an acknowledgement."""
    match entry.kind:
        case PacketKind.MESSAGE:
            return _PROOF_ITEM_BYTES
        case PacketKind.OUTSIDER_DATA:
            return _OUTSIDER_PROOF_ITEM_BYTES
        case PacketKind.FRAGMENT:
            return _OUTSIDER_PROOF_ITEM_BYTES // 2
        case PacketKind.GATEWAY_CONTROL if entry.payload_bytes > PUBLIC_KEY_BYTES:
            return _OUTSIDER_MESSAGE_BYTES  # A message waits for this key.
    return 0


class GatewayTables(RelayTables):
    def __init__(self, own_address: int, arena: Arena, cycle: Cycle, clock: MeshClock) -> None:
        super().__init__(own_address, arena)
        self.calendar = Calendar(arena, cycle)
        self.schedule_exchange = ScheduleExchange(arena, clock, self.calendar)
        self.report_slots = ReportSlots(own_address, arena, cycle, self.calendar)
        self.jobs = RecordList(arena, "radio_jobs", _JOB_COUNT, "HBHdB", _Job._make)
        # When each branch may be planned again. A branch is a child relay's subtree, or the own handhelds.
        self.branches = AddressTable(arena, "radio_branches", TREE_RELAY_COUNT + 1, "d")


class GatewayScheduler(RelayScheduler):
    """Plans while it has an uplink and its tree or one nearby is busy. Without an uplink it is a relay."""

    _tables: GatewayTables

    def __init__(
        self, context: AccessContext, router: RelayRouter, signals: SignalLog, tables: GatewayTables
    ) -> None:
        super().__init__(context, router, signals, tables)
        self.schedule_exchange = tables.schedule_exchange
        self._load_share = 0.0
        self._latest_source = 0
        self._arrived_s = -math.inf
        self._is_busy = False
        self._resumed_until_s = -math.inf
        self._pressure = 0
        self._cycle_count = 0
        self._cycle_due_s = -math.inf
        self._plan_due_s = -math.inf
        self._beacon_booked_until_s = -math.inf
        gateway_index = context.roster.get_gateway_index(context.own_address)
        self._plan_offset_s = gateway_index % _PLAN_TURN_COUNT * _PLAN_INTERVAL_S / _PLAN_TURN_COUNT

    @property
    def _is_root(self) -> bool:
        return self._router.has_own_uplink

    def _has_schedule(self, now_s: float) -> bool:
        return self._pressure > 0 if self._is_root else super()._has_schedule(now_s)

    def _get_slot_wait_s(self, entry: QueueEntry) -> float:
        if not self._is_root:
            return super()._get_slot_wait_s(entry)
        if entry.is_upward:
            return 0.0  # Left from a time without an uplink. Contention finds no route for it and drops it.
        return math.inf if self._get_route(entry.destination) else self._get_unsurveyed_wait_s(entry)

    def _get_route(self, address: int) -> list[int]:
        """Return the surveyed path to `address`, or an empty list if routing would not follow it."""
        path = self._surveys.get_path(address)
        if len(path) < 2 or (
            self._is_handheld(address) and path[1] != self._router.get_next_hop(address, False)
        ):
            return []
        return path

    def _assume_route(self, address: int) -> list[int]:
        """Replace a lost survey if routing leaves only one possible parent, and return the path."""
        parent = self._router.routes.get_next_hop(address)
        relays = (survey for survey in self._surveys.list_surveys() if not self._is_handheld(survey.address))
        if (
            self._router.routes.is_attached(address)
            and parent != address
            and all(relay.parent != parent for relay in relays)
        ):
            self._surveys.put_survey(Survey(address, parent, 0, ()), is_handheld=True, needs_report=False)
        return self._get_route(address)

    def _read_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        if self._is_root:
            for packet, next_hop, _ in frame.hops:
                if next_hop == self._context.own_address:
                    self._record_load(packet.source, packet.kind, now_s)
                    self._record_arrival(packet.source, frame, now_s)
                elif self._neighbors.is_full and self._context.roster.get_role(frame.sender) is Role.GATEWAY:
                    self._record_load(packet.destination, packet.kind, now_s)  # It shares this channel.
        if self._cycle_count < _STATE_CYCLES and not self._is_busy:
            self._resume_schedule(frame.sender, now_s)
        super()._read_frame(frame, size_bytes, now_s)

    def _resume_schedule(self, sender: int, now_s: float) -> None:
        """After a restart among scheduled relays, schedule until the load has been measured again."""
        neighbor = self._neighbors.get_neighbor(sender)
        if neighbor and neighbor.is_scheduled:
            self._resumed_until_s = now_s + _RESUMPTION_CYCLES * self._cycle.period_s
            self._timer_s = self._cycle_due_s = now_s

    def _record_load(self, handheld: int, kind: PacketKind, now_s: float) -> None:
        if kind in (PacketKind.MESSAGE, PacketKind.PROOF) and handheld != self._latest_source:
            self._latest_source = handheld  # One sender alone collides with nobody.
            # Congested contention delivers only a part of the load.
            weight = 1 if self.is_scheduled else 1 + self._context.transceiver.congestion.get_level(now_s)
            airtime_s = self._cycle.parameters.get_airtime_s(_EXCHANGE_BYTES)
            self._load_share += weight * airtime_s / _RATE_TIME_CONSTANT_S

    def _record_arrival(self, source: int, frame: Frame, now_s: float) -> None:
        if not frame.is_in_slot and not frame.hops[0].packet.is_emergency:
            self._tables.report_slots.request_renewal(frame.sender)
        self._arrived_s = now_s
        jobs = self._tables.jobs
        jobs.store_records(
            job._replace(due_s=self._get_holdoff_end_s(now_s), attempt_count=_COMPLETED)
            if job[:2] == (source, 0) and job.attempt_count and self._is_handheld(source)
            else job
            for job in jobs.read_records()
        )

    def _add_demands(self, added: Iterable[Demand], now_s: float) -> None:
        if not self._is_root:
            super()._add_demands(added, now_s)
            return
        jobs = self._read_jobs(now_s)
        for demand in added:
            if demand.holder_depth == MISSING_PROOF_DEPTH:
                self._resend_proofs(demand.address, now_s)
                continue
            if demand[1:] == (0, POLL_BYTES):
                self._tables.report_slots.request_renewal(demand.address)
                if demand[:2] in jobs and not self._is_handheld(demand.address):
                    continue  # A poll must not shrink a known backlog.
            job = jobs.setdefault(demand[:2], _Job(*demand, now_s, 0))
            if job.attempt_count == _COMPLETED and demand.size_bytes and now_s == self._arrived_s:
                jobs[demand[:2]] = _Job(*demand, now_s, 0)  # It came with the data, so it asks for the rest.
            elif demand.size_bytes:
                jobs[demand[:2]] = job._replace(size_bytes=demand.size_bytes)
            else:
                jobs[demand[:2]] = job._replace(
                    due_s=self._get_holdoff_end_s(now_s), attempt_count=_COMPLETED
                )
        self._tables.jobs.store_records(sorted(jobs.values(), key=self._is_request))

    def _get_holdoff_end_s(self, now_s: float) -> float:
        """Until the next request slots, any request is a late copy of the one that has been served."""
        start_s = self._cycle.get_next_time_s(0, self._clock.get_mesh_time_s(now_s))
        return self._get_local_time_s(start_s, now_s)

    def _is_request(self, job: _Job) -> bool:
        """Return whether `job` starts new work, as opposed to moving packets that a relay already holds."""
        return self._is_handheld(job.address) and not job.holder_depth

    def _read_jobs(self, now_s: float) -> dict[tuple[int, int], _Job]:
        jobs = self._tables.jobs.read_records()
        return {job[:2]: job for job in jobs if job.due_s > now_s or job.attempt_count < _JOB_ATTEMPT_COUNT}

    def _run_schedule(self, now_s: float) -> None:
        if self._is_root and now_s >= self._cycle_due_s:
            self._cycle_due_s = now_s + self._cycle.period_s
            self._run_cycle(now_s)
        is_planning = self._is_root and self.is_scheduled
        if is_planning and now_s >= self._plan_due_s:
            phase_s = (self._clock.get_mesh_time_s(now_s) - self._plan_offset_s + 0.1) % _PLAN_INTERVAL_S
            self._plan_due_s = now_s + _PLAN_INTERVAL_S - phase_s + 0.1
            self.schedule_exchange.send_bookings(self._plan_beacon(now_s) + self._plan_branches(now_s), now_s)
        super()._run_schedule(now_s)
        if self._is_root:
            self._timer_s = min(self._timer_s, self._cycle_due_s)
            if self.is_scheduled:
                self._timer_s = min(self._timer_s, self._plan_due_s)

    def _run_cycle(self, now_s: float) -> None:
        """Decide whether to schedule, assign report slots, and tell the neighboring gateways."""
        self._cycle_count += 1
        self._load_share *= math.exp(-self._cycle.period_s / _RATE_TIME_CONSTANT_S)
        parents = self._subtree.list_attached_parents()
        threshold = _IDLE_SHARE if self._is_busy else _BUSY_SHARE
        self._is_busy = now_s < self._resumed_until_s or (
            self._load_share > threshold and len(parents) >= _BUSY_HANDHELD_COUNT
        )
        previous_pressure, self._pressure = (
            self._pressure,
            self.schedule_exchange.get_pressure(
                self._is_busy * max(2, int(3 * self._load_share / _BUSY_SHARE))
            ),
        )
        paths = {parent: self._surveys.get_path(parent) for parent in set(parents)}
        parent_paths = [paths[parent] for parent in parents if self._pressure]
        has_changed = self._tables.report_slots.assign_slots(parent_paths, self._get_footprint)
        self._tables.calendar.add_bookings((), self._clock.get_mesh_time_s(now_s))
        if has_changed or self._pressure != previous_pressure or self._cycle_count % _STATE_CYCLES == 1:
            surveys = [self._get_survey(self._context.own_address), *self._surveys.list_surveys()]
            self.schedule_exchange.tree_footprint = compute_tree_footprint(surveys, self._context.roster)
            self.schedule_exchange.send_state(
                self._pressure, self._tables.report_slots.list_own_slots(), now_s
            )

    def _get_survey(self, address: int) -> Survey:
        if address == self._context.own_address:
            survey = self._signals.take_survey(address, 0, self._cycle_due_s)
        else:
            survey = self._surveys.get_survey(address)
        assert survey is not None
        return survey

    def _get_footprint(self, sender: int, receivers: Sequence[int]) -> Footprint:
        surveys = list(map(self._get_survey, receivers))
        return compute_footprint(
            self._get_survey(sender), surveys, self._context.roster, self._cycle.parameters.capture_db
        )

    def _plan_beacon(self, now_s: float) -> list[Booking]:
        due_s = min(self._router.beacon_due_s, self._get_keepalive_due_s())
        if now_s < max(due_s, self._beacon_booked_until_s):
            return []
        own_address, calendar = self._context.own_address, self._tables.calendar
        relays = (slot.relay for slot in self._tables.report_slots.list_own_slots())
        footprint = self._get_footprint(
            own_address, [relay for relay in relays if len(self._get_route(relay)) == 2]
        )
        size_bytes = EMPTY_SLOT_BYTES + self._router.measure_beacon_bytes() * (
            self._router.beacon_due_s < now_s + self._cycle.period_s
        )
        mesh_time_s = self._clock.get_mesh_time_s(now_s)
        start_s = calendar.find_start_s(footprint, size_bytes, mesh_time_s + _PLAN_LEAD_S)
        self._beacon_booked_until_s = self._get_local_time_s(start_s, now_s) + 1
        self._accept_batch([Grant(own_address, SlotKind.BEACON, start_s, size_bytes)], [], now_s)
        bookings = [create_booking(start_s, size_bytes, footprint)]
        calendar.add_bookings(bookings, mesh_time_s)
        return bookings

    def _plan_branches(self, now_s: float) -> list[Booking]:
        """Book one batch for each branch that has work and whose previous batch is under way."""
        if self._link.queue.used_bytes:
            self._link.expire_entries(now_s)
        jobs = self._read_jobs(now_s)
        entries = [entry for entry in self._link.list_entries(EntryState.WAITING) if not entry.is_upward]
        work: list[tuple[float, int, QueueEntry | _Job | None]] = [
            *((self._get_rank(entry, now_s), entry.destination, entry) for entry in entries),
            *((self._get_rank(job, now_s), job.address, job) for job in jobs.values() if job.due_s <= now_s),
        ]
        acks = self._link.acks
        unacknowledged = [
            address for address in acks.list_neighbors(now_s - _ACK_DELAY_S) if not self._is_handheld(address)
        ]
        renewals = self._tables.report_slots.list_renewals()
        for address in (*unacknowledged, *acks.list_neighbors(now_s - _ACK_DELAY_S, 0)):
            work.append((now_s, address, None))
        work += [(now_s, relay, None) for relay, is_required in renewals if is_required]

        branches = defaultdict(list)
        for _, address, item in sorted(work, key=lambda unit: unit[0]):
            path = self._get_route(address)
            if not path and item is not None and now_s - item.due_s > self._cycle.period_s:
                path = self._assume_route(address)
            if path and isinstance(item, _Job) and item.holder_depth >= len(path) - 1:
                del jobs[item[:2]]  # The holder is not on the path.
            elif path:
                branches[self._get_branch(path)].append((path, item))
            elif isinstance(item, _Job) and now_s - item.due_s > _SURVEY_WAIT_CYCLES * self._cycle.period_s:
                del jobs[item[:2]]
                self._router.detach_handhelds([address], now_s)  # It attaches again, with its survey.
        bookings = []
        for branch, units in branches.items():
            record = self._tables.branches.get_record(branch)
            is_emergency = any(isinstance(item, QueueEntry) and item.is_emergency for _, item in units)
            is_free = record is None or record[1] <= now_s
            if is_emergency or (is_free and not self._is_demand_imminent(branch, now_s)):
                if HELD_GRANT_COUNT - self._tables.grants.count < _FREE_GRANT_COUNT_MIN:
                    break  # Otherwise short branches, which need fewer grants, would starve long ones.
                bookings += self._plan_branch(branch, units, jobs, [relay for relay, _ in renewals], now_s)
        self._tables.jobs.store_records(jobs.values())
        return bookings

    def _get_rank(self, item: QueueEntry | _Job, now_s: float) -> float:
        """Return the time by which work is ordered. A backlog of requests must not hold up replies."""
        if isinstance(item, QueueEntry):
            return (
                -math.inf
                if item.is_emergency
                else item.due_s - _PROOF_PRIORITY_S * (item.kind == PacketKind.PROOF)
            )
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
        offset_s = (self._clock.get_mesh_time_s(now_s) + _MERGE_WAIT_S) % cycle.period_s - _MERGE_WAIT_S
        return offset_s < end_s + cycle.parameters.latency_s

    def _get_branch(self, path: Sequence[int]) -> int:
        return path[0] if self._is_handheld(path[1]) else path[1]

    def _plan_branch(
        self,
        branch: int,
        units: list[tuple[list[int], QueueEntry | _Job | None]],
        jobs: dict[tuple[int, int], _Job],
        renewals: list[int],
        now_s: float,
    ) -> list[Booking]:
        batch = Batch(self._is_handheld)
        entries, served = [], []
        frame_bytes_max = self._cycle.parameters.mtu_bytes - 40  # Leaves room for the last item's grants.
        limit_bytes = min(_BATCH_BYTES_MAX, frame_bytes_max)
        free_count = HELD_GRANT_COUNT - self._tables.grants.count
        # Each request leads to a reply, so none is served while the branch is far behind with its replies.
        if any(isinstance(item, QueueEntry) and now_s - item.due_s > _REPLY_WAIT_MAX_S for _, item in units):
            units = [unit for unit in units if not (isinstance(unit[1], _Job) and self._is_request(unit[1]))]
        for path, item in units:
            if batch.grant_count + 2 * len(path) > free_count:
                break
            if item is None:
                batch.add_downward(path, 0, 0)
                continue
            is_upward = isinstance(item, _Job) and not item.holder_depth
            size_bytes = item.size_bytes if isinstance(item, _Job) else measure_item_bytes(item)
            used_bytes = batch.get_frame_bytes_max(is_upward)
            is_overdue = isinstance(item, QueueEntry) and now_s - item.due_s > _REPLY_WAIT_MAX_S
            if used_bytes and used_bytes + size_bytes > (frame_bytes_max if is_overdue else limit_bytes):
                continue
            if isinstance(item, QueueEntry):
                entries.append(item)
                batch.add_downward(path, 0, size_bytes)
                if item.kind != PacketKind.PROOF and self._is_handheld(item.destination):
                    batch.add_upward(path, _estimate_reply_bytes(item))
            else:
                served.append(item)
                if is_upward:
                    batch.add_upward(path, size_bytes)
                else:
                    batch.add_downward(path, item.holder_depth, size_bytes)
                    if self._is_handheld(item.address) and size_bytes % _DOWNWARD_PROOF_BYTES > 1:
                        batch.add_upward(path, _PROOF_ITEM_BYTES)  # The demand is not for proofs alone.
        for relay in renewals:
            path = self._get_route(relay)
            if path and path[1] == branch and 0 < batch.grant_count < free_count - len(path):
                batch.add_report_grant(path, self._tables.report_slots.take_grant(relay))
        if not batch.grant_count:
            return []
        earliest_s = self._clock.get_mesh_time_s(now_s) + _PLAN_LEAD_S
        grants, bookings = batch.book_frames(
            self._tables.calendar, self._cycle, self._get_footprint, earliest_s
        )
        self._accept_batch(grants, entries, now_s)
        slots = [grant for grant in grants if grant.kind != SlotKind.REPORT]
        start_s = self._get_local_time_s(slots[0].start_s, now_s)
        end_s = self._get_local_time_s(
            max(slot.start_s + self._cycle.get_slot_s(slot.size_bytes) for slot in slots), now_s
        )
        self._tables.branches.put_record((branch, max(start_s + 0.01, end_s - _LOOKAHEAD_S)))
        for job in served:
            # A relay repeats its own demand in the next report; only a handheld's is repeated from here.
            if self._is_request(job):
                jobs[job[:2]] = job._replace(
                    due_s=end_s + self._cycle.turnaround_s, attempt_count=job.attempt_count + 1
                )
            else:
                jobs[job[:2]] = job._replace(due_s=end_s, attempt_count=_COMPLETED)
        return bookings
