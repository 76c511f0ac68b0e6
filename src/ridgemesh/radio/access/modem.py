"""The one frame that is in the modem, and what the modem's READY reports show about its timing."""

import math
from collections.abc import Callable

from ridgemesh.core.ports import ModemPort
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.duty_cycle import DutyCycleLimiter

IMMEDIATE_PERSISTENCE = 255  # Also skips carrier sense.

_SENSE_SLOT_S = 0.05
_READY_TIMEOUT_S = 15.0
_ACCESS_DELAY_ESTIMATE_S = 0.8  # Replaces READY on a modem that sends none.
# The extra delay is a minimum that rises slowly, so that a stalled host does not count as a slow modem.
_DELAY_RISE_S = 0.02
_DELAY_STEP_S = 0.1


class Modem:
    """Keeps one frame in the modem at a time, so that later items can still be aggregated or withdrawn."""

    def __init__(
        self,
        context: RadioContext,
        port: ModemPort,
        limiter: DutyCycleLimiter | None,
        observe_frame: Callable[[bytes, float], None],
    ) -> None:
        self._context = context
        self._port = port
        self._observe_frame = observe_frame
        self.limiter = limiter
        self._persistence: int | None = None
        self._expected_end_s = self._least_delay_s = 0.0
        self.timeout_s = math.inf  # Finite while a frame is in the modem.
        self.reports_ready: bool | None = None  # None until the first frame has ended.
        self.airtime_s = 0.0

    @property
    def extra_delay_s(self) -> float:
        """How much later than configured every frame ends."""
        return self._least_delay_s // _DELAY_STEP_S * _DELAY_STEP_S

    def request_frame_bytes(self, size_bytes: int, now_s: float) -> int:
        """Return how much of `size_bytes` a frame may have now, which is 0 if the duty cycle forbids it."""
        size_bytes = min(size_bytes, self._context.parameters.mtu_bytes)
        return min(size_bytes, self.limiter.request_frame_bytes(now_s)) if self.limiter else size_bytes

    def transmit_frame(self, frame: bytes, persistence: int, now_s: float) -> None:
        parameters = self._context.parameters
        if persistence != self._persistence:
            self._persistence = persistence
            slot_s = max(_SENSE_SLOT_S, parameters.sense_delay_s + 0.01)
            self._port.configure_access(persistence, slot_s, persistence == IMMEDIATE_PERSISTENCE)
        if self.limiter:
            self.limiter.charge_frame(len(frame), now_s)
        airtime_s = parameters.get_airtime_s(len(frame))
        self.airtime_s += airtime_s
        self._expected_end_s = now_s + airtime_s
        delay_s = _READY_TIMEOUT_S if self.reports_ready else _ACCESS_DELAY_ESTIMATE_S
        self.timeout_s = self._expected_end_s + delay_s * self._context.time_scale
        self._observe_frame(frame, now_s)
        self._port.transmit_frame(frame)

    def record_reception(self, size_bytes: int) -> None:
        """Without READY, allow for the time in which a received frame kept the modem from transmitting."""
        if not self.reports_ready:
            self.timeout_s += self._context.parameters.get_airtime_s(size_bytes)

    def finish_frame(self, is_reported: bool, now_s: float) -> None:
        """Handle READY, or the end of the wait for it."""
        self.timeout_s = math.inf
        self.reports_ready = self.reports_ready or is_reported
        if is_reported:
            rise_s = _DELAY_RISE_S * (self._persistence == IMMEDIATE_PERSISTENCE)
            self._least_delay_s = min(
                max(now_s - self._expected_end_s + 1e-3, 0), self._least_delay_s + rise_s
            )
