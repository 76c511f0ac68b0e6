"""The one frame that is in the modem, and when it has left."""

import math

from ridgemesh.core.ports import CSMA_AIRTIME_WINDOW_S, ModemPort
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.duty_cycle import DutyCycleLimiter

_SENSE_SLOT_MARGIN_S = 0.01
_READY_TIMEOUT_S = 15.0
_ACCESS_DELAY_ESTIMATE_S = 0.2  # Of a clear channel, for a modem that sends no READY.


class Modem:
    """Keeps one frame in the modem at a time, so that later items can still be aggregated or withdrawn."""

    def __init__(self, context: RadioContext, port: ModemPort, limiter: DutyCycleLimiter | None) -> None:
        self._context = context
        self._port = port
        self.limiter = limiter
        self._persistence: int | None = None
        self._reports_ready = False
        self._airtime_share, self._sent_s = 0.0, -math.inf
        self.timeout_s = math.inf  # Finite while a frame is in the modem.
        self.airtime_s = 0.0

    def request_frame_bytes(self, now_s: float) -> int:
        """Return the size that a frame may have now, which is 0 if the duty cycle forbids one."""
        return self.limiter.request_frame_bytes(now_s) if self.limiter else self._context.parameters.mtu_bytes

    def transmit_frame(self, frame: bytes, persistence: int, now_s: float) -> None:
        parameters = self._context.parameters
        if persistence != self._persistence:
            self._persistence = persistence
            self._port.configure_access(persistence, parameters.sense_delay_s + _SENSE_SLOT_MARGIN_S, False)
        if self.limiter:
            self.limiter.charge_frame(len(frame), now_s)
        airtime_s = parameters.get_airtime_s(len(frame))
        self.airtime_s += airtime_s
        self._airtime_share *= math.exp((self._sent_s - now_s) / CSMA_AIRTIME_WINDOW_S)
        delay_s = _READY_TIMEOUT_S if self._reports_ready else _ACCESS_DELAY_ESTIMATE_S
        delay_s = (
            delay_s * self._context.time_scale
            + sum(parameters.get_access_delay_range_s(self._airtime_share)) / 2
        )
        self._airtime_share, self._sent_s = self._airtime_share + airtime_s / CSMA_AIRTIME_WINDOW_S, now_s
        self.timeout_s = now_s + airtime_s + delay_s
        self._port.transmit_frame(frame)

    def record_reception(self, airtime_s: float) -> None:
        """Without READY, allow for the time in which a received frame kept the modem from transmitting."""
        if not self._reports_ready:
            self.timeout_s += airtime_s

    def finish_frame(self, is_reported: bool) -> None:
        """Handle READY, or the end of the wait for it."""
        self.timeout_s = math.inf
        self._reports_ready |= is_reported
