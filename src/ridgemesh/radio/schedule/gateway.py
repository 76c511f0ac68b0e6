"""A gateway's part in the schedule: it turns the demand of its tree into slots."""

import math
from collections.abc import Sequence

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.duty_cycle import has_low_duty_cycle
from ridgemesh.radio.frame import Frame
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.queue import QueueEntry
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.schedule.base import AccessContext
from ridgemesh.radio.schedule.calendar import Booking, create_booking
from ridgemesh.radio.schedule.exchange import TURN_COUNT
from ridgemesh.radio.schedule.executor import EMPTY_SLOT_BYTES
from ridgemesh.radio.schedule.footprint import Footprint, compute_footprint
from ridgemesh.radio.schedule.items import MISSING_PROOF_DEPTH, Demand, Grant, SlotKind
from ridgemesh.radio.schedule.load import LoadMonitor
from ridgemesh.radio.schedule.planner import PLAN_LEAD_S, GatewayTables, Planner
from ridgemesh.radio.schedule.relay import RelayScheduler
from ridgemesh.radio.schedule.survey import SignalLog, Survey

_TURN_S = 0.2  # Longer than the backbone takes from one gateway to another.
_PLAN_INTERVAL_S = TURN_COUNT * _TURN_S
_STATE_CYCLES = 3
_RESTART_BEACON_CYCLES = 6
_BEACON_HARMFUL_DB = 6
_HOLD_CYCLES = 5  # Each change between schedule and contention delays some messages.
_LOAD_PER_CONGESTION_LEVEL = 0.8


class GatewayScheduler(RelayScheduler):
    """Plans while it has an uplink and its tree or one nearby is busy. Without an uplink it is a relay."""

    _tables: GatewayTables

    def __init__(
        self, context: AccessContext, router: RelayRouter, signals: SignalLog, tables: GatewayTables
    ) -> None:
        super().__init__(context, router, signals, tables)
        self.schedule_exchange = tables.schedule_exchange
        self.schedule_exchange.receive_peer_time = router.receive_peer_time
        self._load = LoadMonitor(self._cycle)
        self._planner = Planner(context, router, tables, self)
        self._pressure = 0
        self._scheduled_until_s = -math.inf
        self._cycle_count = 0
        self._cycle_due_s = -math.inf
        self._plan_due_s = -math.inf
        self._beacon_booked_until_s = -math.inf

    @property
    def _is_root(self) -> bool:
        return self._router.has_own_uplink

    def _has_schedule(self, now_s: float) -> bool:
        if not self._is_root:
            return super()._has_schedule(now_s)
        # Under a low duty cycle, grants would use the airtime that proofs need.
        return now_s < self._scheduled_until_s and not has_low_duty_cycle(self._cycle.parameters)

    def _get_slot_wait_s(self, entry: QueueEntry) -> float:
        if not self._is_root:
            return super()._get_slot_wait_s(entry)
        if entry.is_upward:
            return 0.0  # Left from a time without an uplink. Contention finds no route for it and drops it.
        return math.inf if self.get_route(entry.destination) else self._get_unsurveyed_wait_s(entry)

    def get_route(self, address: int) -> list[int]:
        """Return the surveyed path to `address`, or an empty list if routing would not follow it."""
        path = self._surveys.get_path(address)
        if len(path) < 2 or (
            self._is_handheld(address) and path[1] != self._router.get_next_hop(address, False)
        ):
            return []
        return path

    def repair_route(self, address: int) -> list[int]:
        """Assume a lost survey, and return the path."""
        if self._router.routes.is_attached(address):
            self._surveys.remove_survey(address)  # Routing does not follow it.
        self._subtree.find_path(address)
        return self.get_route(address)

    def _read_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        if self._is_root:
            for packet, next_hop, _ in frame.hops:
                if next_hop == self._context.own_address:
                    self._record_load(packet.source, packet.kind, now_s)
                    if not (frame.is_in_slot or frame.hops[0].packet.is_emergency):
                        self._tables.report_slots.request_renewal(frame.sender)
                elif self._neighbors.is_full and self._context.roster.get_role(frame.sender) is Role.GATEWAY:
                    self._record_load(packet.destination, packet.kind, now_s)  # It shares this channel.
        super()._read_frame(frame, size_bytes, now_s)
        if frame.is_in_slot:
            self._resume_schedule(now_s)

    def _resume_schedule(self, now_s: float) -> None:
        """After a restart among scheduled relays, schedule until the load has been measured again."""
        if self._cycle_count < _STATE_CYCLES and not self._load.is_busy:
            self._load.resume_schedule(now_s)
            self._timer_s = self._cycle_due_s = now_s

    def engage_schedule(self, now_s: float) -> None:
        """Schedule ahead of a load that is known to come, until it has been measured."""
        self._load.resume_schedule(now_s)
        if not self.is_scheduled:
            self._timer_s = self._cycle_due_s = now_s

    def _record_load(self, handheld: int, kind: PacketKind, now_s: float) -> None:
        if kind in (PacketKind.MESSAGE, PacketKind.PROOF, PacketKind.FRAGMENT):
            hop_count = max(1, len(self._surveys.get_path(handheld)) - 1)
            # Congested contention delivers only a part of the load.
            level = 0 if self.is_scheduled else self._context.transceiver.congestion.get_level(now_s)
            self._load.record_exchange(handheld, hop_count * (1 + _LOAD_PER_CONGESTION_LEVEL * level))

    def _add_demand(self, demand: Demand, now_s: float, is_remainder: bool = False) -> None:
        if (
            self._is_root
            and demand.holder_depth == MISSING_PROOF_DEPTH
            and not self._is_child(demand.address)
        ):
            return
        if self._is_root and not demand.size_bytes:
            self._tables.report_slots.request_renewal(demand.address)
        super()._add_demand(demand, now_s, is_remainder)

    def _run_schedule(self, now_s: float) -> None:
        if self._cycle_count < _STATE_CYCLES and any(
            n.is_scheduled for n in self._neighbors.list_neighbors()
        ):
            self._resume_schedule(now_s)
        if self._is_root and now_s >= self._cycle_due_s:
            self._cycle_due_s = now_s + self._cycle.period_s
            self._run_cycle(now_s)
        is_planning = self._is_root and self.is_scheduled
        if is_planning and now_s >= self._plan_due_s:
            phase_s = (
                self._clock.get_mesh_time_s(now_s) - self.schedule_exchange.turn * _TURN_S + 0.1
            ) % _PLAN_INTERVAL_S
            self._plan_due_s = now_s + _PLAN_INTERVAL_S - phase_s + 0.1
            self._repair_unused_slots(now_s)
            if self._link.queue.used_bytes:
                self._link.expire_entries(now_s)
            bookings = self._plan_beacon(now_s) + self._planner.plan_branches(now_s)
            self.schedule_exchange.send_bookings(bookings, now_s)
        super()._run_schedule(now_s)
        if self._is_root:
            self._timer_s = min(self._timer_s, self._cycle_due_s)
            if self.is_scheduled:
                self._timer_s = min(self._timer_s, self._plan_due_s)

    def _run_cycle(self, now_s: float) -> None:
        """Decide whether to schedule, assign report slots, and tell the neighboring gateways."""
        self._cycle_count += 1
        exchange, report_slots = self.schedule_exchange, self._tables.report_slots
        parents = self._subtree.list_attached_parents()
        congestion = self._context.transceiver.congestion
        is_congested = (
            not self.is_scheduled and max(congestion.get_level(now_s), congestion.queue_level - 1) > 1
        )
        own_pressure = self._load.update_pressure(exchange.neighbor_load, len(parents), is_congested, now_s)
        previous_pressure, self._pressure = self._pressure, exchange.get_pressure(own_pressure)
        # A backlog lowers the measured load, but contention would not clear it.
        if self._pressure or (self.is_scheduled and self._planner.is_congested(now_s)):
            self._scheduled_until_s = now_s + _HOLD_CYCLES * self._cycle.period_s
        if self.is_scheduled and self._cycle_count <= _RESTART_BEACON_CYCLES:
            self._router.request_beacon(now_s)  # Children attach again only when they see the new boot id.
        paths = {parent: self._surveys.get_path(parent) for parent in set(parents)}
        parent_paths = [paths[parent] for parent in parents if now_s < self._scheduled_until_s]
        has_changed = report_slots.assign_slots(parent_paths, self.get_footprint)
        self._tables.calendar.add_bookings((), self._clock.get_mesh_time_s(now_s))
        if has_changed or self._pressure != previous_pressure or self._cycle_count % _STATE_CYCLES == 1:
            surveys = [self._get_survey(self._context.own_address), *self._surveys.list_surveys()]
            self._tables.relays.update_tree(surveys)
            roots = {
                neighbor.path[-1] for neighbor in self._neighbors.list_neighbors() if neighbor.has_uplink
            }
            exchange.send_state(
                self._pressure, self._load.advertised_load, report_slots.list_own_slots(), roots, now_s
            )

    def _get_survey(self, address: int) -> Survey:
        if address == self._context.own_address:
            survey = self._signals.take_survey(address, 0, self._cycle_due_s)
        else:
            survey = self._surveys.get_survey(address)
        assert survey is not None
        return survey

    def get_footprint(self, sender: int, receivers: Sequence[int]) -> Footprint:
        surveys = list(map(self._get_survey, receivers))
        return compute_footprint(
            self._get_survey(sender), surveys, self._tables.relays, self._cycle.parameters.capture_db
        )

    def _plan_beacon(self, now_s: float) -> list[Booking]:
        keepalive_due_s = math.inf if self._tables.grants.count else self._get_keepalive_due_s()
        due_s = min(self._router.beacon_due_s, keepalive_due_s)
        if now_s < max(due_s, self._beacon_booked_until_s):
            return []
        own_address, calendar = self._context.own_address, self._tables.calendar
        relays = (slot.relay for slot in self._tables.report_slots.list_own_slots())
        footprint = self.get_footprint(
            own_address, [relay for relay in relays if len(self.get_route(relay)) == 2]
        )
        has_beacon = self._router.beacon_due_s < now_s + self._cycle.period_s
        if has_beacon:  # A child without a survey probably hears the relays that its parent hears well.
            harmful_relays = self._tables.relays.compute_heard_mask(
                self._get_survey(own_address), _BEACON_HARMFUL_DB
            )
            footprint = footprint._replace(harmful_relays=footprint.harmful_relays | harmful_relays)
        size_bytes = EMPTY_SLOT_BYTES + self._router.measure_beacon_bytes(now_s) * has_beacon
        mesh_time_s = self._clock.get_mesh_time_s(now_s)
        start_s = calendar.find_start_s(footprint, size_bytes, mesh_time_s + PLAN_LEAD_S)
        self._beacon_booked_until_s = self._get_local_time_s(start_s, now_s) + 1
        self.accept_batch([Grant(own_address, SlotKind.BEACON, start_s, size_bytes)], [], now_s)
        bookings = [create_booking(start_s, size_bytes, footprint)]
        calendar.add_bookings(bookings, mesh_time_s)
        return bookings
