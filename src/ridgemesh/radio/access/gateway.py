"""A gateway decides whether its tree is scheduled, and plans its rounds in turn with its peers."""

import math

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.base import AccessParts
from ridgemesh.radio.access.calendar import Calendar
from ridgemesh.radio.access.cycle import count_ticks, unwrap_tick
from ridgemesh.radio.access.exchange import PeerPort, ScheduleExchange
from ridgemesh.radio.access.interference import InterferenceModel, create_mask
from ridgemesh.radio.access.load import LoadMonitor
from ridgemesh.radio.access.planner import Planner
from ridgemesh.radio.access.relay import RelayAccess
from ridgemesh.radio.access.round import RoundContext
from ridgemesh.radio.access.slots import SLOT_COUNT_MAX, Slot
from ridgemesh.radio.duty_cycle import has_low_duty_cycle
from ridgemesh.radio.frame import ACK_BYTES, Frame
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.wire.routing_items import RelayReport

_COST_PER_LOAD = 2.0
_COST_MEMORY_S = 300.0
_REVIEW_INTERVAL_S = 10.0
_TURN_S = 0.2  # Exceeds the backbone's delay, so that a gateway knows the bookings of the turn before.
_TURN_COUNT_MAX = 12
_LATE_ACK_COUNT = 2  # Room for frames that arrive between the planning of a frame and its start.


class GatewayAccess(RelayAccess):
    """Without an uplink, a gateway is a relay in another tree."""

    def __init__(self, parts: AccessParts, router: RelayRouter, port: PeerPort, now_s: float) -> None:
        super().__init__(parts, router)
        context = self._context
        self._calendar = Calendar(context.arena, self._cycle)
        self._model = InterferenceModel(context, router.locations)
        self._exchange = ScheduleExchange(context, port)
        self._planner = Planner(context, self._cycle, router, self._link, self._demands)
        self.is_engaged = self._has_signal_reports = False
        self._load = LoadMonitor(context)
        self.expect_proofs = self._load.expect_proofs
        self._review_due_s = self.planning_timer_s = now_s
        self._turn_s = -math.inf

    def measure_frame(self, frame: Frame, margin_db: float | None) -> None:
        self._has_signal_reports |= margin_db is not None
        self._load.measure_frame(frame)
        self._planner.measure_frame(frame)

    def receive_report(self, relay: int, report: RelayReport, now_s: float) -> None:
        self._model.store_report(relay, report)
        self._exchange.add_peers(report.other_roots, 1, now_s)
        if report.lost_handhelds:
            self._exchange.send_message(self._load.report, report.lost_handhelds, (), now_s)

    def receive_message(self, peer: int, content: bytes, now_s: float) -> None:
        message = self._exchange.receive_message(peer, content, now_s)
        self._router.receive_peer_time(message.timebase_id, message.mesh_time_s, now_s)
        self._load.record_peer(peer, message.report, message.is_adjacent, now_s)
        self._router.page_handhelds(message.pages)
        if message.bookings and message.timebase_id == self._context.clock.timebase_id:
            self._calendar.add_bookings(message.bookings, self._get_tick(now_s))

    def handle_planning_timer(self, now_s: float) -> None:
        """Do the work that was due at `planning_timer_s`, which does not wait for the modem."""
        if now_s >= self._review_due_s:
            self._review_due_s = now_s + _REVIEW_INTERVAL_S
            self._review_load(now_s)
        self.planning_timer_s = self._review_due_s
        if self.is_engaged and self._router.has_own_uplink:
            if now_s >= self._turn_s:
                if now_s - self._turn_s < _TURN_S / 2:
                    self._plan_rounds(now_s)
                self._turn_s = self._get_local_time_s(self._find_next_turn(self._get_tick(now_s)), now_s)
            self.planning_timer_s = min(self._review_due_s, self._turn_s)

    def _review_load(self, now_s: float) -> None:
        context, router, exchange = self._context, self._router, self._exchange
        self._load.review_load(_REVIEW_INTERVAL_S, len(router.locations), now_s)
        self._planner.decay_rates(_REVIEW_INTERVAL_S)
        cost = _COST_PER_LOAD * self._load.report.load
        router.root_cost += (cost - router.root_cost) * _REVIEW_INTERVAL_S / _COST_MEMORY_S
        self._model.store_report(context.own_address, router.create_report())
        relays = [context.own_address, *router.tree.list_relays()]
        exchange.own_mask = create_mask(map(context.get_relay_id, relays))
        exchange.heard_mask = self._model.compute_heard_mask(relays)
        self.is_engaged = (
            self._load.is_schedule_needed
            and self._has_signal_reports
            and bool(self._modem.reports_ready)
            and not has_low_duty_cycle(context.parameters)
        )
        if router.has_own_uplink:
            exchange.send_message(self._load.report, (), (), now_s)

    def _find_next_turn(self, tick: int) -> int:
        """In a roster of many gateways, those that share a turn differ from one period to the next."""
        roster, length = self._context.roster, count_ticks(_TURN_S)
        turn_count = min(
            max(len(roster.list_short_addresses(Role.GATEWAY)), _TURN_COUNT_MAX // 2), _TURN_COUNT_MAX
        )
        step, first_turn = divmod(roster.get_gateway_index(self._context.own_address), turn_count)
        first_period = tick // (length * turn_count)
        starts = (
            (period * turn_count + (first_turn + step * period) % turn_count) * length
            for period in (first_period, first_period + 1)
        )
        return next(start for start in starts if start > tick)

    def _plan_rounds(self, now_s: float) -> None:
        tick, pressure = self._get_tick(now_s), self._load.pressure
        if now_s >= self._transceiver.standalone_due_s:
            self._select_random_slot(0, 1, now_s)
        while self._slots.count < SLOT_COUNT_MAX:
            control_bytes = self._transceiver.start_frame(0, None, now_s).feedback_bytes
            control_bytes += self._transceiver.measure_beacon_bytes(now_s) + _LATE_ACK_COUNT * ACK_BYTES
            round_context = RoundContext(
                self._context,
                self._cycle,
                self._calendar,
                self._model,
                self._modem.extra_delay_s,
                tick + 1,
                control_bytes,
            )
            due_s = min(self._link.acks.urgent_since_s, self._router.beacon_due_s)
            own_age_s = -math.inf if self._slots.count else now_s - due_s
            round_ = self._planner.plan_round(
                round_context, pressure, own_age_s, self._count_free_grants(), now_s
            )
            if round_ is None:
                return
            self._calendar.add_bookings(round_.bookings, tick)
            self._exchange.send_message(self._load.report, (), round_.bookings, now_s)
            _, direction, start_tick, size_bytes = round_.grants[0]
            slot = Slot(unwrap_tick(start_tick, tick), direction, size_bytes)
            self._store_slots([*self._slots.read_records(), slot], now_s)
            self._hold_round(
                round_.grants, [job.entry for job in round_.jobs if job.entry], slot.start, now_s
            )

    def _get_access_due_s(self) -> float:
        return math.inf if self._router.has_own_uplink else super()._get_access_due_s()

    def _get_answer_deadline_s(self, child: int, now_s: float) -> float:
        if self._router.has_own_uplink:
            return self._get_local_time_s(self._planner.get_branch_end(child, self._get_tick(now_s)), now_s)
        return super()._get_answer_deadline_s(child, now_s)
