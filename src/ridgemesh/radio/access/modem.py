"""The frames that are in the modem, and when they have left.

Without READY, the node estimates that time from the frames that it receives. Collided frames also keep the
modem from transmitting, but never reach the host, so the estimate can be a minute early.
So a frame counts as queued until a neighbor acknowledges it or a later one, or until it is old, and a sliding
window limits such frames. journal/modem-backlog.md has the measurements.

A timeout is no evidence that a frame has left, because hidden senders can keep the carrier busy without end.
So before any timeout permits a write that could overflow the modem, the node flushes it: it turns carrier
sense off for as long as the queued frames need. journal/bugs/modem-overflow.md has the measurements.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from ridgemesh.core.ports import CSMA_AIRTIME_WINDOW_S, ModemPort
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.deferral import Deferral
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.duty_cycle import DutyCycleLimiter
from ridgemesh.radio.wire.frame import Frame, get_frame_id, is_update_frame

_SENSE_SLOT_MARGIN_S = 0.01
_READY_TIMEOUT_S = 15.0
# The age at which a frame is flushed, with READY and without. A gateway's frames end its senders' retries.
_GATEWAY_FLUSH_DELAYS_S = 4.0, 30.0
_FLUSH_DELAYS_S = 10.0, 80.0  # Below `_READY_TIMEOUT_S` and `_CONFIRMATION_TIMEOUT_S`.
_FLUSH_MARGIN_S = 0.5  # For the serial line, and the modem's current slot.
_PERSISTENCE_MAX = 255
# Each READY lets the node wait for one more that does not come, so line noise costs a single timeout.
_READY_CREDIT_MAX = 20
_ACCESS_DELAY_ESTIMATE_S = 0.2  # Of a clear channel, for a modem that sends no READY.
_UNCONFIRMED_COUNT_MAX = 8  # A TNC drops what exceeds its queue of 8 frames.
_UNCONFIRMED_FREE_COUNT = 2  # Acknowledgements are delayed, and some frames get none.
# The queue cannot overflow unless a frame waits longer. Without answers, a node sends 8 frames in this time.
_CONFIRMATION_TIMEOUT_S = 90.0
# Under congestion, relays and handhelds yield for longer, so that their gateway finds the channel clear.
_CONGESTED_TIMEOUT_S = 300.0
_UNCONGESTED_LEVEL = 1.0
_CONGESTED_LEVEL = 4.0
_UPDATE_FRAME_ID = b""  # No acknowledgement names an UPDATE frame.
_REQUEST_LEAD_COUNT = 1  # A node asks for confirmation this many frames before the window would delay it.


class _SentFrame(NamedTuple):
    frame_id: bytes
    sent_s: float
    airtime_s: float


class Modem:
    """Keeps one frame in the modem at a time, so that later items can still be aggregated or withdrawn."""

    def __init__(
        self,
        context: RadioContext,
        port: ModemPort,
        limiter: DutyCycleLimiter | None,
        get_emergency_due_s: Callable[[], float],
    ) -> None:
        self._context = context
        self._port = port
        self.limiter = limiter
        self._persistence: int | None = None
        # A LoRa modem whose access the host controls reports READY, and holds only one frame.
        self._ready_credit = _READY_CREDIT_MAX * (
            context.parameters.lora is not None and context.parameters.is_persistence_honored
        )
        self._airtime_share, self._sent_s = 0.0, -math.inf
        self._unconfirmed_frames: tuple[_SentFrame, ...] = ()  # The newest first.
        self.flush_due_s = math.inf
        self.flush_end_s = -math.inf  # No frame may be written before this time.
        self._estimated_end_s = math.inf
        self._congested_timeout_s = 0.0
        self._timeout_s = math.inf  # Finite while a frame is in the modem.
        self.airtime_s = self._frame_airtime_s = 0.0
        self._deferral = None if context.parameters.is_persistence_honored else Deferral(context)
        self._congested_end_s = self._deferral_end_s = -math.inf  # Neither delays an emergency.
        self._get_emergency_due_s = get_emergency_due_s

    @property
    def reports_ready(self) -> bool:
        return self._ready_credit > 0

    @property
    def timeout_s(self) -> float:
        """When the next frame may be written, or infinity if no frame is in the modem."""
        if self._timeout_s == math.inf:
            return math.inf
        routine_end_s = max(self._congested_end_s, self._deferral_end_s)
        return max(self._timeout_s, min(routine_end_s, self._get_emergency_due_s()))

    def request_frame_bytes(self, now_s: float) -> int:
        """Return the size that a frame may have now, which is 0 if the duty cycle forbids one."""
        return self.limiter.request_frame_bytes(now_s) if self.limiter else self._context.parameters.mtu_bytes

    def measure_access_delay_s(self, now_s: float) -> float | None:
        """Return how long the frame that READY reports at `now_s` waited for the channel, if there is one."""
        return now_s - self._sent_s - self._frame_airtime_s if self._timeout_s < math.inf else None

    def needs_confirmation(self, now_s: float) -> bool:
        """Return whether the next frame should ask the handhelds in range to acknowledge it."""
        return now_s < self._compute_window_end_s(_REQUEST_LEAD_COUNT, self._congested_timeout_s)

    def transmit_frame(
        self,
        frame: bytes,
        persistence: int,
        congestion_level: float,
        now_s: float,
        has_emergency: bool = False,
    ) -> None:
        parameters = self._context.parameters
        if persistence != self._persistence:
            self._persistence = persistence
            self._port.configure_access(persistence, parameters.sense_delay_s + _SENSE_SLOT_MARGIN_S, False)
        if self.limiter:
            self.limiter.charge_frame(len(frame), now_s)
        airtime_s = parameters.get_airtime_s(len(frame))
        self.airtime_s += airtime_s
        self._frame_airtime_s = airtime_s
        self._airtime_share *= math.exp((self._sent_s - now_s) / CSMA_AIRTIME_WINDOW_S)
        delay_s = _READY_TIMEOUT_S if self.reports_ready else _ACCESS_DELAY_ESTIMATE_S
        delay_s = (
            delay_s * self._context.time_scale
            + sum(parameters.get_access_delay_range_s(self._airtime_share)) / 2
        )
        self._airtime_share, self._sent_s = self._airtime_share + airtime_s / CSMA_AIRTIME_WINDOW_S, now_s
        self._estimated_end_s = min(now_s + delay_s, self._estimated_end_s) + airtime_s
        if not self.reports_ready:
            frame_id = _UPDATE_FRAME_ID if is_update_frame(frame) else get_frame_id(frame)
            frames = _SentFrame(frame_id, now_s, airtime_s), *self._unconfirmed_frames
            self._unconfirmed_frames = frames[:_UNCONFIRMED_COUNT_MAX]
        self.flush_due_s = min(self.flush_due_s, now_s + self._get_flush_delay_s())
        share = (congestion_level - _UNCONGESTED_LEVEL) / (_CONGESTED_LEVEL - _UNCONGESTED_LEVEL)
        timeout_s = _CONFIRMATION_TIMEOUT_S if self._context.role is Role.GATEWAY else _CONGESTED_TIMEOUT_S
        self._congested_timeout_s = 0.0 if has_emergency else timeout_s * min(max(share, 0.0), 1.0) ** 2
        self._update_timeout()
        if self._deferral:
            end_s = self._deferral.compute_end_s(self._list_sent_times_s(), congestion_level, now_s)
            self._deferral_end_s = -math.inf if has_emergency else end_s
        self._port.transmit_frame(frame)

    def _get_flush_delay_s(self) -> float:
        context = self._context
        if not context.parameters.is_persistence_honored:
            return math.inf
        delays_s = _GATEWAY_FLUSH_DELAYS_S if context.role is Role.GATEWAY else _FLUSH_DELAYS_S
        return delays_s[not self.reports_ready] * context.time_scale

    def flush_frames(self, now_s: float) -> None:
        """At `flush_due_s`, turn carrier sense off until the next frame. An empty modem is unaffected."""
        airtime_s = sum(frame.airtime_s for frame in self._list_unflushed_frames())
        self.flush_due_s, self.flush_end_s = math.inf, now_s + _FLUSH_MARGIN_S + airtime_s
        self._persistence = None
        self._port.configure_access(_PERSISTENCE_MAX, 0, True)

    def _list_unflushed_frames(self) -> list[_SentFrame]:
        return [frame for frame in self._unconfirmed_frames if frame.sent_s >= self.flush_end_s]

    def observe_frame(self, frame: Frame, get_level: Callable[[float], float], now_s: float) -> None:
        """Apply a neighbor's `frame`. A confirmation or a lower congestion level shortens the deferral."""
        self.confirm_frames(frame.acks, now_s)
        if self._deferral:
            self._deferral.observe_frame(frame, now_s)
            if now_s < self._deferral_end_s:
                end_s = self._deferral.compute_end_s(self._list_sent_times_s(), get_level(now_s), now_s)
                self._deferral_end_s = min(self._deferral_end_s, end_s)

    def is_starved(self, level: float, interference: float, now_s: float) -> bool:
        deferral = self._deferral
        return bool(deferral and deferral.is_starved(self._list_sent_times_s(), level, interference, now_s))

    def _list_sent_times_s(self) -> list[float]:
        return [frame.sent_s for frame in self._unconfirmed_frames]

    def record_reception(self, airtime_s: float) -> None:
        """Without READY, allow for the time in which a received frame kept the modem from transmitting."""
        if not self.reports_ready:
            self._estimated_end_s += airtime_s
            self._timeout_s = max(self._timeout_s, self._estimated_end_s)

    def confirm_frames(self, acks: Sequence[bytes], now_s: float) -> None:
        """Note that this node's frames with ids in `acks`, and all earlier ones, have left the modem."""
        for index, frame in enumerate(self._unconfirmed_frames):
            if frame.frame_id in acks:
                self._remove_frames(index, now_s)
                return

    def confirm_update_frame(self, now_s: float) -> None:
        """Note that a neighbor has answered an UPDATE frame. It names none, so assume the oldest."""
        frames = self._unconfirmed_frames
        if indexes := [index for index, frame in enumerate(frames) if frame.frame_id == _UPDATE_FRAME_ID]:
            self._remove_frames(indexes[-1], now_s)

    def _remove_frames(self, newest_index: int, now_s: float) -> None:
        self._unconfirmed_frames = self._unconfirmed_frames[:newest_index]
        sent_s = min((frame.sent_s for frame in self._list_unflushed_frames()), default=math.inf)
        self.flush_due_s = sent_s + self._get_flush_delay_s()
        if newest_index == 0 and self._timeout_s < math.inf:
            self._estimated_end_s = now_s
        self._update_timeout()

    def _update_timeout(self) -> None:
        self._timeout_s = max(self._estimated_end_s, self._compute_window_end_s(0, 0.0))
        self._congested_end_s = self._compute_window_end_s(0, self._congested_timeout_s)

    def _compute_window_end_s(self, extra_count: int, congested_timeout_s: float) -> float:
        """Return when the window admits another frame, if `extra_count` more were unconfirmed.

        The time that the newest frames must span grows with a power of their count. A short burst
        therefore passes, and the wait for a full window is spread over its frames.
        """
        end_s = -math.inf
        for count, (_, sent_s, _) in enumerate(self._unconfirmed_frames, 1 + extra_count):
            share = (count - _UNCONFIRMED_FREE_COUNT) / (_UNCONFIRMED_COUNT_MAX - _UNCONFIRMED_FREE_COUNT)
            share = min(max(share, 0), 1)
            span_s = max(_CONFIRMATION_TIMEOUT_S * share**4, congested_timeout_s * share**2)
            end_s = max(end_s, sent_s + span_s * self._context.time_scale)
        return end_s

    def finish_frame(self, is_reported: bool) -> None:
        """Handle READY, or the end of the wait for it."""
        self._timeout_s = self._estimated_end_s = math.inf
        if is_reported:
            self._ready_credit = min(self._ready_credit + 1, _READY_CREDIT_MAX)
            self._unconfirmed_frames, self.flush_due_s = (), math.inf
        elif self._ready_credit:
            self._ready_credit -= 1
