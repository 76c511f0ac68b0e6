"""Channel access at a relay that can use cells: its plan, and when it follows that plan."""

from typing import Any

from ridgemesh.radio.access.cells.congestion import CellCongestionControl
from ridgemesh.radio.access.cells.load import Activity
from ridgemesh.radio.access.cells.plan import PLAN_BYTES_MAX, RelayPlan, encode_relay_plan, parse_relay_plan
from ridgemesh.radio.access.cells.schedule import RelaySchedule
from ridgemesh.radio.access.cells.station import Station
from ridgemesh.radio.access.cells.switch import SwitchingAccess
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.wire.cell_headers import DELAY_MAX_S, CellAnnouncement
from ridgemesh.radio.wire.frame import Frame

_ANNOUNCEMENT_LEAD_S = 110.0
_ANNOUNCEMENT_INTERVAL_S = 5.0, 30.0


class RelayCellAccess(SwitchingAccess):
    def __init__(self, parts: RadioParts, congestion: CellCongestionControl, now_s: float) -> None:
        super().__init__(parts, congestion, now_s)
        self._station = Station(parts, self._modem)
        self._schedule = RelaySchedule(self._station)
        self._plan_buffer = parts.context.arena.allocate_buffer("cell_plan", PLAN_BYTES_MAX)
        self._plan_bytes = 0

    @property
    def plan(self) -> RelayPlan | None:
        return parse_relay_plan(bytes(self._plan_buffer[: self._plan_bytes])) if self._plan_bytes else None

    def install_plan(self, plan: RelayPlan, now_s: float) -> None:
        for frequency in plan.frequency, plan.parent_frequency, plan.backup_frequency:
            self._parts.context.parameters.check_frequency(frequency)
        data = encode_relay_plan(plan)
        self._plan_buffer[: len(data)], self._plan_bytes = data, len(data)
        self._switch_due_s = now_s + self._parts.context.draw_delay_s(0, _ANNOUNCEMENT_INTERVAL_S[1])

    def _switch_mode(self, now_s: float) -> bytes | None:
        plan, station = self.plan, self._station
        assert plan is not None
        delay_s = plan.effective_s - station.context.clock.get_mesh_time_s(now_s)
        if not self.is_in_cell:
            station.load.apply_plan(plan, self._schedule.cell_overhead_s, now_s)
        if delay_s <= 0:
            self._enter_cells(now_s)
            station.router.set_preferred_parent(plan.parent, now_s)
            self._schedule.apply_plan(plan, now_s + delay_s, now_s)
            return None
        interval_s = station.context.draw_delay_s(*_ANNOUNCEMENT_INTERVAL_S)
        self._switch_due_s = now_s + min(interval_s, delay_s + 1e-3)
        if self.is_in_cell or not 2 < delay_s < _ANNOUNCEMENT_LEAD_S:
            return None
        header = CellAnnouncement(station.load.cell_price, plan.frequency, min(int(delay_s), DELAY_MAX_S))
        data = station.seal_frame(header, (), None, now_s)
        self._modem.send_frame(data, now_s, senses_carrier=True)
        return data

    def _get_cell_timer(self) -> float:
        return self._schedule.get_timer()

    def _handle_cell_timer(self, now_s: float) -> bytes | None:
        return self._schedule.handle_timer(now_s)

    def _handle_frame_end(self, now_s: float) -> None:
        self._schedule.handle_frame_end(now_s)

    def _receive_scheduled_frame(
        self, frame: Frame, data: bytes, margin_db: float | None, now_s: float
    ) -> None:
        if self.is_in_cell:
            self._schedule.receive_frame(frame, len(data), margin_db, now_s)

    def get_status(self, now_s: float) -> dict[str, Any]:
        status, load = super().get_status(now_s), self._station.load
        status["cell"] |= {
            "utilization": round(load.utilization, 2),
            "price": round(load.cell_price, 2),
            "activity_s": {item.name.lower(): round(load.activity_s[item], 1) for item in Activity},
        }
        return status
