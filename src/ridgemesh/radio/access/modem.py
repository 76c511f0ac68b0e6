"""The frames that are in the modem, and when they have left.

Without READY, the node estimates that time from the frames that it receives. Collided frames also keep the
modem from transmitting, but never reach the host, so under congestion the estimate can be a minute early.
There the acknowledgements clock the node: the modem's queue is FIFO, so each one confirms its frame and all
earlier ones, and the wait doubles with each unconfirmed frame. journal/modem-backlog.md has the measurements.
"""

import math
from collections.abc import Sequence

from ridgemesh.core.ports import CSMA_AIRTIME_WINDOW_S, ModemPort
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.duty_cycle import DutyCycleLimiter
from ridgemesh.radio.wire.frame import get_frame_id

_SENSE_SLOT_MARGIN_S = 0.01
_READY_TIMEOUT_S = 15.0
_ACCESS_DELAY_ESTIMATE_S = 0.2  # Of a clear channel, for a modem that sends no READY.
_UNCONFIRMED_COUNT_MAX = 7  # A TNC drops what exceeds its queue of 8 frames.
_UNCONFIRMED_FREE_COUNT = 2  # Acknowledgements are delayed, and some frames get none.
_CONFIRMATION_TIMEOUT_MAX_S = 40.0
# A cell that only gets proofs confirms nothing. Each unconfirmed frame that expects an ack doubles this.
_UNCONFIRMABLE_DELAY_MAX_S = 4.0
_UNCONGESTED_LEVEL = 1.0
_CONGESTED_LEVEL = 4.0


class Modem:
    """Keeps one frame in the modem at a time, so that later items can still be aggregated or withdrawn."""

    def __init__(self, context: RadioContext, port: ModemPort, limiter: DutyCycleLimiter | None) -> None:
        self._context = context
        self._port = port
        self.limiter = limiter
        self._persistence: int | None = None
        self._reports_ready = False
        self._airtime_share, self._sent_s = 0.0, -math.inf
        self._unconfirmed_ids: tuple[bytes, ...] = ()  # The newest first.
        self._estimated_end_s = math.inf
        self._expects_acks: tuple[bool, ...] = ()  # For the last frames, the newest first.
        self._congestion_share = 0.0
        self.timeout_s = math.inf  # Finite while a frame is in the modem.
        self.airtime_s = 0.0

    def request_frame_bytes(self, now_s: float) -> int:
        """Return the size that a frame may have now, which is 0 if the duty cycle forbids one."""
        return self.limiter.request_frame_bytes(now_s) if self.limiter else self._context.parameters.mtu_bytes

    def transmit_frame(
        self, frame: bytes, persistence: int, congestion_level: float, expects_ack: bool, now_s: float
    ) -> None:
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
        self._estimated_end_s = min(now_s + delay_s, self._estimated_end_s) + airtime_s
        if not self._reports_ready:
            self._unconfirmed_ids = (get_frame_id(frame), *self._unconfirmed_ids)[:_UNCONFIRMED_COUNT_MAX]
        share = (congestion_level - _UNCONGESTED_LEVEL) / (_CONGESTED_LEVEL - _UNCONGESTED_LEVEL)
        self._congestion_share = min(max(share, 0.0), 1.0) ** 2
        self._expects_acks = (expects_ack, *self._expects_acks)[:_UNCONFIRMED_COUNT_MAX]
        self._update_timeout()
        self._port.transmit_frame(frame)

    def record_reception(self, airtime_s: float) -> None:
        """Without READY, allow for the time in which a received frame kept the modem from transmitting."""
        if not self._reports_ready:
            self._estimated_end_s += airtime_s
            self.timeout_s += airtime_s

    def confirm_frames(self, acks: Sequence[bytes], now_s: float) -> None:
        """Note that this node's frames with ids in `acks`, and all earlier ones, have left the modem."""
        for index, frame_id in enumerate(self._unconfirmed_ids):
            if frame_id in acks:
                self._unconfirmed_ids = self._unconfirmed_ids[:index]
                if index == 0 and self.timeout_s < math.inf:
                    self._estimated_end_s = now_s
                self._update_timeout()
                return

    def _update_timeout(self) -> None:
        self.timeout_s = self._estimated_end_s
        if (frame_count := len(self._unconfirmed_ids)) > _UNCONFIRMED_FREE_COUNT:
            delay_s = _CONFIRMATION_TIMEOUT_MAX_S * math.exp2(frame_count - _UNCONFIRMED_COUNT_MAX)
            delay_s = min(delay_s, _UNCONFIRMABLE_DELAY_MAX_S * 2 ** sum(self._expects_acks[:frame_count]))
            self.timeout_s += delay_s * self._congestion_share * self._context.time_scale

    def finish_frame(self, is_reported: bool) -> None:
        """Handle READY, or the end of the wait for it."""
        self.timeout_s = self._estimated_end_s = math.inf
        if is_reported:
            self._reports_ready, self._unconfirmed_ids = True, ()
