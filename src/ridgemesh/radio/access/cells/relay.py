"""Channel access at a relay that can use cells: when it follows its plan, and how it finds another parent."""

import math
from typing import Any

from ridgemesh.radio.access.cells.congestion import CellCongestionControl
from ridgemesh.radio.access.cells.fixed_frequency import is_frequency_request
from ridgemesh.radio.access.cells.load import Activity
from ridgemesh.radio.access.cells.plan import (
    PLAN_BYTES_MAX,
    Appointment,
    RelayPlan,
    encode_relay_plan,
    parse_relay_plan,
)
from ridgemesh.radio.access.cells.schedule import RelaySchedule
from ridgemesh.radio.access.cells.station import Station
from ridgemesh.radio.access.cells.switch import (
    SEARCH_INTERVAL_MAX_S,
    SEARCH_INTERVAL_MIN_S,
    AccessMode,
    SwitchingAccess,
)
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.wire.cell_headers import CellAnnouncement, CellHeader
from ridgemesh.radio.wire.frame import Frame

_ANNOUNCEMENT_LEAD_S = 110.0
# The interval between announcements is a random share of the remaining time, plus a minimum.
_ANNOUNCEMENT_INTERVAL_SHARE, _ANNOUNCEMENT_INTERVAL_MIN_S = (0.02, 0.25), 1.5
_ANNOUNCEMENT_DELAY_MIN_S = 1.0
_FIRST_ANNOUNCEMENT_DELAY_MAX_S = 1.5  # All neighbors of a relay hear its announcement at the same time.
_LATE_START_MAX_S = 20.0  # Later, the parent has stopped its polls, so a relay must join.
_RETUNE_NOTICE_S = 20.0  # For the handhelds, even if the share comes late.
_PLAN_CHECK_INTERVAL_S = 5.0  # The mesh time jumps when a relay that has just started learns it.
_REJOIN_INTERVAL_S = 200.0  # While the relay has a plan, but an uplink only in contention.
_RESTART_DELAY_S = 60.0  # A root whose uplink has returned announces its cell for this long.
_UPLINK_TIMEOUT_S = 40.0
_UPLINK_MEMORY_S = 240.0  # After a cell's frame with an uplink, the searches do not back off for this long.
_ROUTE_TIMEOUT_S = 120.0  # From a change of the parent until its route must be usable.
# Until the search has lasted `_SELECTIVE_SEARCH_S`. A tree near its limit has a higher price.
_JOIN_MARGIN_DB, _JOIN_PRICE_MAX = 5.0, 2.5
_SELECTIVE_SEARCH_S = 40.0
_SILENCE_S, _TEST_SCAN_INTERVAL_S, _DEAF_SCAN_INTERVAL_S = 60.0, 6.0, 40.0
_DEAF_PRICE = 30.0
_UNPLANNED_PERIOD_S = 15.0  # Until the first poll states the period.
_UNPLANNED_PATH_COST = 1.0
# A modem is too slow for slots if none of its first frames has ended within this time of the expected end.
_TIMED_FRAME_COUNT, _FRAME_DELAY_MAX_S = 48, 0.05
_PROBE_FRAME_INTERVAL = 8  # These frames skip carrier sense, which can delay all others on a busy channel.


class RelayCellAccess(SwitchingAccess):
    """A relay without a working parent joins any cell that has an uplink, even if it has no plan."""

    def __init__(self, parts: RadioParts, congestion: CellCongestionControl, now_s: float) -> None:
        super().__init__(parts, congestion, now_s)
        self._station = Station(parts, self._modem)
        self._schedule = RelaySchedule(self._station, now_s)
        self._plan_buffer = parts.context.arena.allocate_buffer("cell_plan", PLAN_BYTES_MAX)
        self._plan_bytes = self._failed_parent = 0
        self._is_plan_due = False  # Whether the plan's `effective_s` has passed.
        self._rejoin_s = now_s
        self._restart_s = self._uplink_timeout_s = math.inf
        self._frame_end_s = self._earliest_change_s = self._uplink_heard_s = -math.inf
        self._received_s = math.inf  # The time of the last scheduled frame.
        self.is_deaf = False
        self._heard_frequency_mask = 0  # Bit i is set if another relay has stated home frequency i.
        self._untimely_frame_count = 0  # -1 once a frame has ended on time.

    @property
    def is_in_cell(self) -> bool:
        return self._mode is AccessMode.CELL

    @property
    def is_displaced(self) -> bool:
        """Whether the relay has a different parent than its plan specifies."""
        plan = self._get_due_plan()
        return self.is_in_cell and plan is not None and self._schedule.visitor.parent not in (0, plan.parent)

    def can_hear(self, relay: int) -> bool:
        """In cells, a relay hears only its parent and children. A planned child counts even if absent."""
        plan = self._get_due_plan()
        is_planned = plan is not None and any(visit.child == relay for visit in plan.children)
        return not self.is_in_cell or is_planned or self._schedule.is_linked(relay)

    @property
    def utilization(self) -> float:
        return self._station.load.utilization

    @property
    def is_modem_slow(self) -> bool:
        """Whether the modem sends no READY, or takes longer for each frame than its settings state."""
        return self._untimely_frame_count >= _TIMED_FRAME_COUNT

    def send_due_frame(self, now_s: float) -> bytes | None:
        count = self._untimely_frame_count
        self._modem.skips_access_delay = 0 < count < _TIMED_FRAME_COUNT and count % _PROBE_FRAME_INTERVAL == 0
        data = super().send_due_frame(now_s)
        if data and self._untimely_frame_count >= 0:
            self._frame_end_s = now_s + self._parts.context.parameters.get_airtime_s(len(data))
            self._untimely_frame_count += 1
        return data

    def needs_first_frequency(self, now_s: float) -> bool:
        """Return whether a handheld that cannot leave frequency 0 has recently requested this relay."""
        return self._schedule.discovery.needs_first_frequency(now_s)

    def receive_bytes(self, data: bytes, margin_db: float | None, now_s: float) -> Frame | None:
        router, solicited_s = self._station.router, self._station.router.solicited_s
        frame = super().receive_bytes(data, margin_db, now_s)
        if router.solicited_s != solicited_s and is_frequency_request(data):
            self._schedule.discovery.record_frequency_request(now_s)
        return frame

    def handle_modem_ready(self, now_s: float) -> None:
        if now_s <= self._frame_end_s + _FRAME_DELAY_MAX_S:
            self._untimely_frame_count = -1
        super().handle_modem_ready(now_s)

    @property
    def plan(self) -> RelayPlan | None:
        return parse_relay_plan(bytes(self._plan_buffer[: self._plan_bytes])) if self._plan_bytes else None

    def _get_due_plan(self) -> RelayPlan | None:
        plan = self.plan if self._is_plan_due else None
        return None if plan is None or plan.is_withdrawal else plan

    def install_plan(self, plan: RelayPlan, now_s: float) -> None:
        for frequency in plan.frequency, plan.parent_frequency, plan.backup_frequency:
            self._parts.context.parameters.check_frequency(frequency)
        if encode_relay_plan(plan) == self._plan_buffer[: self._plan_bytes]:
            return
        self._store_plan(plan)
        self._is_plan_due = plan.is_standby and not self.is_in_cell
        self._station.router.set_move_planned(self._is_move(plan))
        is_retuning = self.is_in_cell and plan.frequency != self._schedule.frequency
        self._earliest_change_s = now_s + _RETUNE_NOTICE_S if is_retuning else -math.inf
        if not self._is_plan_due:
            self._restart_s = math.inf
            self._change_due_s = now_s + self._parts.context.draw_delay_s(0, _PLAN_CHECK_INTERVAL_S)
        elif self._restart_s == math.inf:
            self._change_due_s = math.inf

    def _is_move(self, plan: RelayPlan) -> bool:
        """Return whether `plan` replaces a working parent."""
        router = self._station.router
        return self.is_in_cell and router.has_uplink and 0 != router.parent != plan.parent != 0

    def _store_plan(self, plan: RelayPlan) -> None:
        data = encode_relay_plan(plan)
        self._plan_buffer[: len(data)], self._plan_bytes = data, len(data)

    @property
    def awaits_start(self) -> bool:
        """Whether `schedule_start` would have an effect."""
        return not self.is_in_cell and self._restart_s == math.inf and self._get_due_plan() is not None

    def schedule_start(self, delay_s: float, now_s: float) -> None:
        """Announce the cell of the current plan, and open it after `delay_s`."""
        if self.awaits_start:
            first_delay_s = self._parts.context.draw_delay_s(0, _FIRST_ANNOUNCEMENT_DELAY_MAX_S)
            self._restart_s, self._change_due_s = now_s + delay_s, now_s + min(first_delay_s, delay_s)

    def _handle_change_timer(self, now_s: float) -> bytes | None:
        plan, context = self.plan, self._parts.context
        assert plan is not None
        effective_s = now_s + plan.effective_s - context.clock.get_mesh_time_s(now_s)
        start_s = self._restart_s if self._is_plan_due else max(effective_s, self._earliest_change_s)
        if start_s - now_s > _ANNOUNCEMENT_LEAD_S:
            self._change_due_s = now_s + context.draw_delay_s(0, _PLAN_CHECK_INTERVAL_S)
        elif start_s > now_s:
            interval_s = (start_s - now_s) * context.random.uniform(*_ANNOUNCEMENT_INTERVAL_SHARE)
            self._change_due_s = min(now_s + _ANNOUNCEMENT_INTERVAL_MIN_S + interval_s, start_s + 1e-3)
            return self._announce_plan(plan, start_s - now_s, now_s)
        else:
            self._is_plan_due, self._restart_s = True, math.inf
            if plan.is_withdrawal:
                self._enter_contention(now_s)
            elif self._needs_join(plan, now_s - start_s):
                self._start_plan(plan, effective_s, now_s)
                self._schedule.visitor.join_parent(plan.parent, plan.parent_frequency, now_s)
            else:
                self._start_plan(plan, effective_s, now_s)
        return None

    def _needs_join(self, plan: RelayPlan, lateness_s: float) -> bool:
        """Return whether the parent may hold no appointment for this relay."""
        if not plan.parent or self._station.router.has_own_uplink:
            return False
        if self.is_in_cell:
            return plan.parent != self._schedule.visitor.parent
        return lateness_s > _LATE_START_MAX_S or not plan.version

    def _announce_plan(self, plan: RelayPlan, delay_s: float, now_s: float) -> bytes | None:
        station, is_in_cell = self._station, self._mode is AccessMode.CELL
        if delay_s < _ANNOUNCEMENT_DELAY_MIN_S:
            return None
        if not (is_in_cell or plan.is_withdrawal):
            station.load.apply_plan(plan, self._schedule.cell_overhead_s, now_s)
        header = CellAnnouncement(
            station.load.compute_cell_price(now_s), plan.frequency, int(delay_s), plan.is_withdrawal
        )
        if is_in_cell and (plan.is_withdrawal or plan.frequency != self._schedule.frequency):
            self._schedule.announce_change(header, now_s + delay_s)
        if self._mode is not AccessMode.CONTENTION or plan.is_withdrawal:
            return None
        data = station.seal_frame(header, (), None, now_s)
        self._modem.send_frame(data, now_s, senses_carrier=True)
        return data

    def _start_plan(self, plan: RelayPlan, origin_s: float, now_s: float) -> None:
        if plan.parent and self._station.router.has_own_uplink:
            plan = plan._replace(parent=0, appointment=None, path_cost=0)
        if self._mode is not AccessMode.CELL:
            self._station.load.apply_plan(plan, self._schedule.cell_overhead_s, now_s)
        if self._mode is not AccessMode.CELL or plan.frequency != self._schedule.frequency:
            self._schedule.discovery.start_announcements(now_s)
            self._received_s, self.is_deaf = now_s, False
        if plan.is_standby and not self.is_in_cell:
            self._schedule.discovery.start_survey(self._mode is AccessMode.CONTENTION, now_s)
        if (held := self.plan) and held.is_standby:
            self._store_plan(held._replace(is_standby=False))
        if self._restart_s < math.inf:  # It has found its parent's cell first.
            self._restart_s = self._change_due_s = math.inf
        self._station.load.set_path(plan)
        is_move = self._is_move(plan)
        self._enter_cell()
        self._uplink_timeout_s = now_s + (_ROUTE_TIMEOUT_S if plan.parent else _UPLINK_TIMEOUT_S)
        if not is_move:  # Otherwise the first poll changes the route, so the branch never lacks an uplink.
            self._set_parent(plan.parent, now_s)
        self._schedule.apply_plan(plan, origin_s, now_s)

    def _set_parent(self, parent: int, now_s: float) -> None:
        """A `parent` of 0 pins the relay's own address, which matches no neighbor and selects no parent."""
        self._parts.router.set_preferred_parent(parent or self._parts.context.own_address, now_s)
        self._station.router.set_move_planned(False)
        self._parts.link.update_timers(now_s)

    def _get_search_interval_limit_s(self, now_s: float) -> float:
        router, parent = self._parts.router, self._get_live_parent(now_s)
        if not (parent and router.has_uplink) and now_s < self._uplink_heard_s + _UPLINK_MEMORY_S:
            return SEARCH_INTERVAL_MIN_S
        if router.parent and not parent:
            return _REJOIN_INTERVAL_S
        if not router.has_uplink:
            self._rejoin_s = now_s + _REJOIN_INTERVAL_S  # A returning root announces its cell meanwhile.
            return SEARCH_INTERVAL_MAX_S
        plan = self._get_due_plan()
        is_due = plan and plan.parent and not plan.is_standby and self.awaits_start
        return _REJOIN_INTERVAL_S if is_due and now_s >= self._rejoin_s else math.inf

    def _handle_search_timer(self, now_s: float) -> None:
        if not self._station.router.has_own_uplink:
            super()._handle_search_timer(now_s)
            return
        if was_in_contention := self._mode is AccessMode.CONTENTION:
            self._schedule_search(now_s)
        else:
            self._enter_contention(now_s)
        if (plan := self.plan) and not plan.is_standby:
            self.schedule_start(_RESTART_DELAY_S * was_in_contention, now_s)

    def _can_answer(self, neighbor: int) -> bool:
        """A relay heard on the home frequency can be answered, but one overheard during a visit cannot."""
        return self._schedule.is_linked(neighbor) or not self._schedule.visitor.is_visiting

    def _list_likely_frequencies(self, now_s: float) -> list[int]:
        """The current and the planned parent come first, and then the backup."""
        plan, visitor = self._get_due_plan(), self._schedule.visitor
        frequencies = [visitor.frequency] if visitor.parent else []
        if plan:
            frequencies += [plan.parent_frequency] * bool(plan.parent)
            frequencies += [plan.backup_frequency] * bool(plan.backup_parent)
        return frequencies

    def _list_search_frequencies(self, now_s: float) -> list[int]:
        """On standby, congestion explains a silent parent more often than a missed start does."""
        plan = self._get_due_plan()
        if plan and plan.is_standby and plan.parent and self._station.router.has_uplink:
            return [plan.parent_frequency]
        return super()._list_search_frequencies(now_s)

    def _start_search(self, now_s: float) -> None:
        self._failed_parent = 0
        if self._mode is AccessMode.CELL:
            self._set_parent(0, now_s)
        super()._start_search(now_s)

    def _create_fallback_plan(self, parent: int, header: CellHeader | CellAnnouncement) -> RelayPlan:
        """Return a plan of version 0, on a frequency that neither contention nor a known neighbor uses."""
        context, mask = self._parts.context, self._heard_frequency_mask
        frequencies = [
            index for index in range(1, context.parameters.frequency_count) if index != header.frequency
        ]
        frequency = context.random.choice(
            [index for index in frequencies if not mask >> index & 1] or frequencies
        )
        return RelayPlan(
            version=0,
            effective_s=0,
            frequency=self._schedule.frequency if self._schedule.has_started else frequency,
            period_s=_UNPLANNED_PERIOD_S,
            parent=parent,
            parent_frequency=header.frequency,
            appointment=Appointment(context.own_address, 0, 0),
            path_cost=header.price + _UNPLANNED_PATH_COST,
            is_standby=True,
        )

    def _join_parent(self, parent: int, header: CellHeader, now_s: float) -> None:
        plan = self._get_due_plan() or self._create_fallback_plan(parent, header)
        if parent != plan.parent:
            children = tuple(visit for visit in plan.children if visit.child != parent)
            plan = plan._replace(
                parent=parent, children=children, path_cost=header.price + _UNPLANNED_PATH_COST
            )
        self._start_plan(plan, now_s, now_s)
        self._schedule.visitor.join_parent(parent, header.frequency, now_s)

    def _enter_contention(self, now_s: float) -> None:
        self._station.router.set_move_planned(False)
        if self._schedule.has_started:
            self._station.router.beacons.restart_beacons(now_s)
        super()._enter_contention(now_s)

    def _get_cell_timer(self) -> float:
        return self._schedule.get_timer()

    def _handle_cell_timer(self, now_s: float) -> bytes | None:
        router, visitor = self._station.router, self._schedule.visitor
        if router.has_uplink:
            self._uplink_timeout_s = now_s + _UPLINK_TIMEOUT_S
        if not visitor.parent:
            self._check_receiver(now_s)
        if visitor.parent and router.has_own_uplink:  # It becomes a root, with its cell and its children.
            plan = self._get_due_plan() or RelayPlan(0, 0, self._schedule.frequency, _UNPLANNED_PERIOD_S)
            self._start_plan(plan, now_s, now_s)
        elif visitor.has_lost_parent and not visitor.has_been_polled and self._search_frequencies:
            self._failed_parent, self._search_start_s = visitor.parent, now_s
            self._set_parent(0, now_s)
            self._continue_search(now_s)
        elif visitor.has_lost_parent or now_s >= self._uplink_timeout_s:
            self._start_search(now_s)
        else:
            return self._schedule.handle_timer(now_s)
        return None

    def _check_receiver(self, now_s: float) -> None:
        """Detect a failed receiver, which would otherwise leave a root unloaded, and so the cheapest cell.

        Scans distinguish it from an idle root, which hears other cells.
        """
        is_silent = now_s > self._received_s + _SILENCE_S
        self.is_deaf = is_silent and self._station.router.neighbors.receives_nothing(now_s)
        self._station.load.parent_price = _DEAF_PRICE * self.is_deaf
        if is_silent:
            interval_s = (
                _DEAF_SCAN_INTERVAL_S if now_s > self._received_s + 3 * _SILENCE_S else _TEST_SCAN_INTERVAL_S
            )
            mask = self._heard_frequency_mask | (plan.neighbor_frequency_mask if (plan := self.plan) else 0)
            self._schedule.discovery.request_scan(mask, interval_s, now_s)

    def _handle_frame_end(self, now_s: float) -> None:
        self._schedule.handle_frame_end(now_s)

    def _receive_scheduled_frame(
        self, frame: Frame, data: bytes, margin_db: float | None, now_s: float
    ) -> None:
        header, self._received_s, self.is_deaf = frame.header, now_s, False
        if isinstance(header, CellHeader | CellAnnouncement):
            if header.frequency >= self._parts.context.parameters.frequency_count:
                return
            self._heard_frequency_mask |= 1 << header.frequency
        if isinstance(header, CellHeader) and self._is_parent_candidate(frame, header, margin_db, now_s):
            self._join_parent(frame.sender, header, now_s)
        if frame.advertisement and frame.advertisement.has_uplink:
            self._uplink_heard_s = now_s
        if self._mode is AccessMode.CELL:
            visitor = self._schedule.visitor
            if frame.sender == visitor.parent:
                visitor.record_parent_frame(margin_db)
            self._schedule.receive_frame(frame, len(data), margin_db, now_s)
            if visitor.has_been_polled and 0 != visitor.parent != self._station.router.preferred_parent:
                self._set_parent(visitor.parent, now_s)
        elif isinstance(header, CellAnnouncement) and not header.is_withdrawal:
            self._follow_announcement(frame.sender, header, now_s)

    def _follow_announcement(self, sender: int, header: CellAnnouncement, now_s: float) -> None:
        """The district starts together, even without shares. Later, each tree restarts with its root."""
        plan = self.plan
        if sender == self._parts.router.parent and (
            plan is None or (plan.is_withdrawal and self._is_plan_due)
        ):
            self.install_plan(plan := self._create_fallback_plan(sender, header), now_s)
        if plan and plan.parent == sender:  # This relay may have missed the share with its parent's move.
            self._store_plan(plan._replace(parent_frequency=header.frequency))
        if plan and (plan.is_standby or plan.parent == sender):
            self.schedule_start(header.delay_s, now_s)

    def _is_parent_candidate(
        self, frame: Frame, header: CellHeader, margin_db: float | None, now_s: float
    ) -> bool:
        assert frame.advertisement is not None
        router, plan = self._station.router, self._get_due_plan()
        is_usable = frame.advertisement.has_uplink and frame.sender != self._failed_parent
        if self._mode is AccessMode.CELL or not is_usable or router.has_own_uplink:
            return False
        if plan and frame.sender == plan.parent:
            return True
        if self._mode is AccessMode.CONTENTION:
            return frame.sender == router.parent and self._change_due_s == math.inf
        if router.tree.find_path(frame.sender):  # A descendant that has not detected the loss yet.
            return False
        is_selective = now_s < self._search_start_s + _SELECTIVE_SEARCH_S
        is_good = (margin_db is None or margin_db >= _JOIN_MARGIN_DB) and header.price <= _JOIN_PRICE_MAX
        return is_good or not is_selective

    def get_status(self, now_s: float) -> dict[str, Any]:
        status, load = super().get_status(now_s), self._station.load
        status["cell"] |= {
            "utilization": round(load.utilization, 2),
            "price": round(load.compute_cell_price(now_s), 2),
            "activity_s": {item.name.lower(): round(load.activity_s[item], 1) for item in Activity},
        }
        if self._mode is AccessMode.CELL:
            status["cell"]["frequency"] = self._schedule.frequency
        return status
