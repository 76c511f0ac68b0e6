"""The periodic structure of mesh time: request slots, then report slots, then slots booked on demand."""

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.clock import compute_time_scale
from ridgemesh.radio.frame import FRAME_OVERHEAD_BYTES, SHORT_CONTROL_HEADER_BYTES
from ridgemesh.radio.schedule.items import REQUEST_BYTES, TICK_S

OVERRUN_BYTES = 3  # An unforeseen request, demand or acknowledgement may extend into the guard time.

_PERIOD_S = 20.0
_REQUEST_SLOT_COUNT = 7
_GUARD_BYTES = 5
_GUARD_S = 0.045  # Covers the difference between two mesh clocks, and a late timer.


class Cycle:
    def __init__(self, parameters: RadioParameters) -> None:
        self.parameters = parameters
        self.period_s = _PERIOD_S * compute_time_scale(parameters)
        self.turnaround_s = parameters.latency_s + parameters.jitter_s
        self._guard_s = max(_GUARD_S, 0.4 * parameters.jitter_s, 8 * _GUARD_BYTES / parameters.bitrate_bps)
        self.request_slot_count = _REQUEST_SLOT_COUNT
        self.request_slot_s = self.get_slot_s(
            FRAME_OVERHEAD_BYTES + SHORT_CONTROL_HEADER_BYTES + REQUEST_BYTES
        )
        self.request_window_s = self.request_slot_count * self.request_slot_s

    def get_slot_s(self, size_bytes: int) -> float:
        return round((self.parameters.get_airtime_s(size_bytes) + self._guard_s) / TICK_S) * TICK_S

    def get_next_time_s(self, offset_s: float, mesh_time_s: float) -> float:
        """Return the first time after `mesh_time_s` that lies `offset_s` into a cycle."""
        return ((mesh_time_s - offset_s) // self.period_s + 1) * self.period_s + offset_s
