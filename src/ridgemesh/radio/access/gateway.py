"""A gateway decides whether its tree is scheduled, and plans the tree's rounds."""

import math
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.base import AccessParts
from ridgemesh.radio.access.calendar import Calendar
from ridgemesh.radio.access.cycle import CONTROL_ALLOWANCE_BYTES, count_ticks
from ridgemesh.radio.access.exchange import PeerPort, ScheduleExchange
from ridgemesh.radio.access.interference import InterferenceModel, create_mask
from ridgemesh.radio.access.relay import RelayAccess
from ridgemesh.radio.access.round import Job, Round
from ridgemesh.radio.access.slots import Slot
from ridgemesh.radio.duty_cycle import has_low_duty_cycle
from ridgemesh.radio.frame import ControlType, Frame
from ridgemesh.radio.link.queue import EntryState, QueueEntry, compute_age_s
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.access_items import START_MODULUS, TICKS_PER_S
from ridgemesh.radio.wire.routing_items import RelayReport

_LOAD_MEMORY_S = 120.0
_PACKET_OVERHEAD_BYTES = 15
_ENGAGE_LOAD = 0.12
_DISENGAGE_LOAD = 0.06
_FULL_LOAD = 0.45
_SCHEDULED_HANDHELD_COUNT_MIN = 8
_STATE_INTERVAL_S = 10.0
_TURN_S = 0.2
_TURN_COUNT_MAX = 12
_ROUND_INTERVAL_S = 2.0
_POLL_INTERVAL_S = 35.0
_POLL_BYTES = 60
_POLL_EARLY_S = 5.0
_POLL_LEAD_S = 4.0
_POLL_PRIORITY_S = 0.0
_BRANCH_WAIT_S = 0.0
_POLL_WEIGHT = 1
_MERGE = 0
_PENDING_COUNT = 3
_PENDING_HOLD_S = 0
_SOLO = 0
_REGRANT = 1
_KEY_REPLY_BYTES = 250
_OUTSIDER_AGE_S = 0
_EAGER = 0
_HORIZON_S = 99
_HORIZON_SHARE = 0.3
_SPARE_BYTES = 30
_FULL_DELAY_S = 4.0
_USE_DELAY = 1
_ADJACENT_SHARE = 0.7
_RETRY_NOW = 1
_EARLY_DOWN = 1
_JOIN_DELAY_S = 1.5
_JOB_COUNT_MAX = 24
_DEMAND_AGE_S = 15.0
_EMERGENCY_AGE_S = 100.0
_POLL_INTERVAL_PER_RELAY_S = 1.0
_SLACK_SHARE = 1.0
_SLACK_BYTES = 18
_LOAD_PRICE = 3.0
_REPLY_BYTES: dict[int, int] = {PacketKind.MESSAGE: 70, PacketKind.FRAGMENT: 42}
_BRANCH_COUNT = 32


class _Branch(NamedTuple):
    address: int
    busy_until_s: float
    down_until_s: float


class _Poll(NamedTuple):
    address: int
    polled_s: float
    byte_rate: float
    miss_count: int
    size_bytes: int = 0


class GatewayAccess(RelayAccess):
    """Without an uplink, a gateway is a relay in another tree."""

    def __init__(self, parts: AccessParts, router: RelayRouter, port: PeerPort, now_s: float) -> None:
        super().__init__(parts, router)
        context = self._context
        self._calendar = Calendar(context.arena, self._cycle)
        self._model = InterferenceModel(context, router.locations)
        self._exchange = ScheduleExchange(context, port)
        self._branches = AddressTable(context.arena, "radio_branches", _BRANCH_COUNT, "dd", _Branch)
        self._polls = AddressTable(context.arena, "radio_polls", 40, "deBH", _Poll)
        self._turn = context.roster.get_gateway_index(context.own_address)
        self.is_engaged = False
        self._load = self._area_load = 0.0
        self.review_due_s = self._plan_due_s = self._planned_s = now_s

    def measure_frame(self, frame: Frame) -> None:
        """Count the packets that this gateway sends or hears as the airtime that contention would need."""
        get_airtime_s = self._context.parameters.get_airtime_s
        for hop in frame.hops:
            self._load += get_airtime_s(_PACKET_OVERHEAD_BYTES + len(hop.packet.payload)) / _LOAD_MEMORY_S / self._context.time_scale

    def review_load(self, now_s: float) -> None:
        context, router, exchange = self._context, self._router, self._exchange
        self.review_due_s = now_s + _STATE_INTERVAL_S
        decay = math.exp(-_STATE_INTERVAL_S / _LOAD_MEMORY_S / context.time_scale)
        self._load *= decay
        router.root_cost += (_LOAD_PRICE * self._load - router.root_cost) / 30
        for poll in self._polls:
            self._polls.put_record(poll._replace(byte_rate=poll.byte_rate * decay))
        report = router.create_report()
        self._model.store_report(context.own_address, report)
        relays = [context.own_address, *router.tree.list_relays()]
        exchange.own_mask = create_mask(map(context.get_relay_id, relays))
        exchange.heard_mask = self._model.compute_heard_mask(relays)
        self._area_load = max(self._get_own_load(), exchange.get_adjacent_load(now_s))
        is_able = self._modem.reports_ready and self.has_signal_reports and not has_low_duty_cycle(context.parameters)
        self.is_engaged = bool(is_able) and self._area_load > (_DISENGAGE_LOAD if self.is_engaged else _ENGAGE_LOAD)
        if router.has_own_uplink:
            exchange.send_message(self._get_own_load(), (), (), now_s)

    has_signal_reports = False

    def _get_own_load(self) -> float:
        """A few handhelds cannot congest a tree, because each waits for its acknowledgements."""
        return self._load * (len(self._router.locations) >= _SCHEDULED_HANDHELD_COUNT_MIN)

    def receive_report(self, relay: int, report: RelayReport, now_s: float) -> None:
        self._model.store_report(relay, report)
        self._exchange.add_peers(report.other_roots, 1, now_s)
        if report.lost_handhelds:
            self._exchange.send_message(self._get_own_load(), report.lost_handhelds, (), now_s)

    def receive_message(self, peer: int, content: bytes, now_s: float) -> None:
        message = self._exchange.receive_message(peer, content, now_s)
        self._router.receive_peer_time(message.timebase_id, message.mesh_time_s, now_s)
        self._router.page_handhelds(message.pages)
        if message.bookings and message.timebase_id == self._context.clock.timebase_id:
            self._calendar.add_bookings(message.bookings, self._get_tick(now_s))

    def observe_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        super().observe_frame(frame, size_bytes, now_s)
        if ControlType.DEMANDS in frame.controls and (poll := self._polls.get_record(frame.sender)):
            self._polls.put_record(poll._replace(miss_count=0))
        for hop in frame.hops:
            if hop.next_hop == self._context.own_address and hop.location and hop.packet.kind is PacketKind.MESSAGE:
                if poll := self._polls.get_record(hop.location.relay):
                    self._polls.put_record(poll._replace(byte_rate=poll.byte_rate + (len(hop.packet.payload) + 8) / _LOAD_MEMORY_S))

    def get_timer(self) -> float:
        return min(self._slot_start_s, self._plan_due_s) if self._router.has_own_uplink else super().get_timer()

    def handle_timer(self, now_s: float) -> None:
        if now_s < self._slot_start_s:
            self._obtain_slot(now_s)
        else:
            super().handle_timer(now_s)

    def _get_access_due_s(self) -> float:
        return self._plan_due_s if self._router.has_own_uplink else super()._get_access_due_s()

    def _obtain_slot(self, now_s: float) -> None:
        if not self._router.has_own_uplink:
            super()._obtain_slot(now_s)
            return
        # Gateways plan in turns, so that each knows the others' latest bookings.
        tick, turn_length = self._get_tick(now_s), count_ticks(_TURN_S)
        turn_count = min(len(self._context.roster.list_short_addresses(Role.GATEWAY)), _TURN_COUNT_MAX) or 1
        period_index = tick // (turn_length * turn_count) + 1
        turn = (self._turn + self._turn // turn_count * period_index) % turn_count
        is_own_turn = now_s - self._plan_due_s < _TURN_S / 2
        if not is_own_turn and (start := ((period_index - 1) * turn_count + turn) * turn_length) >= tick:
            self._plan_due_s = self._get_local_time_s(start, now_s)
            return
        self._plan_due_s = self._get_local_time_s((period_index * turn_count + turn) * turn_length, now_s)
        if not self._slots.count and now_s >= self._transceiver.standalone_due_s and tick % self._cycle.period > self._cycle.period - turn_length * turn_count:
            super()._obtain_slot(now_s)
        elif is_own_turn:
            for _ in range(_PENDING_COUNT - self._slots.count):
                count = self._slots.count
                self._plan_round(now_s)
                if count == self._slots.count:
                    break

    def _list_jobs(self, pressure: float, now_s: float) -> Iterator[Job]:
        router, link = self._router, self._link
        for entry in link.list_sendable_entries():
            path = router.find_path(entry.destination)
            last_hop = entry._replace(next_hop=entry.destination, attempt_count=entry.attempt_count * (len(path) == 2))
            reply_bytes = _REPLY_BYTES.get(entry.kind, 0) if link.needs_ack(last_hop) else None
            age_s = compute_age_s(entry.queued_stamp, now_s) + _EMERGENCY_AGE_S * entry.is_emergency
            if entry.kind not in (PacketKind.MESSAGE, PacketKind.PROOF):
                age_s += _OUTSIDER_AGE_S
            if entry.kind == PacketKind.GATEWAY_CONTROL and entry.payload_bytes > 60:
                reply_bytes = _KEY_REPLY_BYTES
            yield Job(age_s, path, link.measure_entries([entry]), 0, reply_bytes, entry, link.list_recipients(entry)[1:])
        for demand, age_s in zip(self._demands.list_demands(), self._demands.list_ages_s(now_s), strict=True):
            is_child = self._context.is_handheld(demand.address) or router.tree.get_parent(demand.address) == demand.location.relay
            if is_child and (path := router.tree.find_path(demand.location.relay)):
                if demand.is_downward:
                    yield Job(age_s + _DEMAND_AGE_S, [*path, demand.address], demand.size_bytes, len(path) - 1, 0)
                else:
                    yield Job(age_s + _DEMAND_AGE_S, [*path, demand.address], upward_bytes=demand.size_bytes)

    def _is_free(self, job: Job, now_s: float) -> bool:
        branch = self._branches.get_record(job.path[1]) if len(job.path) > 1 else None
        if branch is None:
            return len(job.path) > 1
        return (branch.down_until_s if job.upward_bytes is None and _EARLY_DOWN else branch.busy_until_s) <= now_s

    def _plan_round(self, now_s: float) -> None:
        context, router, link = self._context, self._router, self._link
        pressure = min(self._area_load / _FULL_LOAD, 1) * context.time_scale
        if _USE_DELAY:
            pressure = min(max(self._exchange.delay_s, self._exchange.get_adjacent_delay_s() * _ADJACENT_SHARE) / _FULL_DELAY_S, 1)
        tick = self._get_tick(now_s)
        jobs = list(self._list_jobs(pressure, now_s))
        hold_s = _ROUND_INTERVAL_S * pressure + _PENDING_HOLD_S * self._slots.count
        # A poll finds something new only after a window, so its slot follows the next one.
        window_end = (tick - self._cycle.window) // self._cycle.period * self._cycle.period + self._cycle.period + self._cycle.window
        lead_s = (window_end - tick) / TICKS_PER_S
        interval_s = max(_POLL_INTERVAL_S * pressure, _POLL_INTERVAL_PER_RELAY_S * len(router.neighbors))
        polls = {relay: self._polls.get_record(relay) or _Poll(relay, now_s - 60, 0.0, 0) for relay in router.tree.list_relays()}
        jobs = [job for job in jobs if self._is_free(job, now_s)]
        spare_s = lead_s - self._cycle.window / TICKS_PER_S - _POLL_LEAD_S
        for relay, poll in polls.items():
            elapsed_s = now_s + lead_s - poll.polled_s
            overdue_s = elapsed_s - 1 / (1 / (interval_s + 1) + poll.byte_rate / _POLL_BYTES)
            is_retry = 0 < poll.miss_count < 3
            has_job = any(relay in job.path and (_MERGE or job.upward_bytes is not None) for job in jobs)
            if (overdue_s >= 0 or is_retry or has_job) and spare_s < _POLL_EARLY_S * pressure:
                slack_bytes = int(poll.byte_rate * min(max(elapsed_s, 0) + is_retry * 15, 60) * _SLACK_SHARE) + _SLACK_BYTES + 20 * is_retry + int(_SPARE_BYTES * (1 - pressure))
                if is_retry and _REGRANT:
                    slack_bytes = max(slack_bytes, min(poll.size_bytes, 200))
                job = Job(hold_s - spare_s * (not (is_retry and _RETRY_NOW)) + max(overdue_s - 15, 0) * _POLL_WEIGHT, router.tree.find_path(relay), upward_bytes=slack_bytes, earliest_upward=(window_end + self._cycle.turnaround) * (not (is_retry and _RETRY_NOW and spare_s > 0)))
                jobs += [job] * self._is_free(job, now_s)
        is_needed = not self._slots.count and min(link.acks.urgent_since_s + hold_s, router.beacon_due_s) <= now_s
        if not (is_needed or any(job.age_s >= hold_s for job in jobs)):
            return
        if link.emergency_due_s > now_s and any(-0.5 < branch.busy_until_s - now_s < _BRANCH_WAIT_S * pressure for branch in self._branches if branch.address in polls):
            return
        jobs.sort(key=lambda job: -job.age_s - _POLL_PRIORITY_S * bool(job.earliest_upward))
        builder = self._transceiver.start_frame(0, None, now_s)
        control_bytes = builder.feedback_bytes + self._transceiver.measure_beacon_bytes(now_s + 2) + 4
        create_round = partial(Round, context, self._cycle, self._calendar, self._model, self._modem.extra_delay_s)
        if _SOLO:
            key = lambda job: job.path[1] * (job.path[1] in polls)
            jobs = [job for job in jobs if key(job) == key(jobs[0]) or (_SOLO == 2 and not job.downward_bytes)]
        round_ = create_round(jobs[:1])
        deadline = round_.find_own_start(tick + 1, control_bytes) + count_ticks(_JOIN_DELAY_S)
        for job in jobs[len(round_.jobs) : _JOB_COUNT_MAX]:
            larger_round = create_round([*round_.jobs, job])
            if not larger_round.is_oversized and larger_round.find_own_start(tick + 1, control_bytes) <= deadline:
                round_ = larger_round
        entries = [job.entry for job in round_.jobs if job.entry]
        own_grant, *grants = round_.book_frames(tick + 1, control_bytes)
        self._calendar.add_bookings(round_.bookings, tick)
        self._exchange.send_message(self._get_own_load(), (), round_.bookings, now_s)
        start = tick + (own_grant.start_tick - tick) % START_MODULUS
        self._store_slots([*self._slots.read_records(), Slot(start, own_grant.direction, own_grant.size_bytes)], now_s)
        self._hold_grants([own_grant, *grants])
        self._exchange.delay_s += ((start - self._cycle.skip_window(tick, 0)) / TICKS_PER_S - self._exchange.delay_s) / 8
        link.reserve_entries(entries, self._get_local_time_s(start, now_s) + 0.5, now_s)
        for branch in self._branches:
            if branch.busy_until_s <= now_s:
                self._branches.remove_record(branch.address)
        for child in round_.children[context.own_address]:
            end_s, previous = self._get_local_time_s(round_.branch_ends[child], now_s), self._branches.get_record(child)
            first_tick = next((grant.start_tick for grant in grants if grant.address == child), tick)
            down_until_s = self._get_local_time_s(tick + (first_tick - tick) % START_MODULUS, now_s)
            self._branches.put_record(_Branch(child, max(end_s, previous.busy_until_s if previous else 0), down_until_s))
        for grant in grants:
            if grant.direction & 1 and (poll := polls.get(grant.address)):
                polled_s = self._get_local_time_s(tick + (grant.start_tick - tick) % START_MODULUS, now_s)
                is_child = grant.address in round_.children[context.own_address]
                self._polls.put_record(poll._replace(polled_s=polled_s, size_bytes=round_.upward_bytes[grant.address], miss_count=min(poll.miss_count + 1, 9) * is_child))

    def get_ack_timeout_s(self, entry: QueueEntry, now_s: float) -> float:
        branch = self._branches.get_record(entry.next_hop)
        if branch and self._router.has_own_uplink and (self._context.is_handheld(entry.next_hop) or (self._exchange.delay_s < _EAGER and (poll := self._polls.get_record(entry.next_hop)) and poll.polled_s > now_s)):
            return branch.busy_until_s - now_s
        return super().get_ack_timeout_s(entry, now_s)

    def get_debug(self):
        return round(self._load, 2), round(self._exchange.delay_s, 1)
