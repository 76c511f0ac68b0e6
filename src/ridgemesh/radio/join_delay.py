"""The time at which an idle handheld first solicits a beacon."""

from random import Random

from ridgemesh.radio.beacon import Beacon
from ridgemesh.radio.frame import ControlType, Frame

# Delays are in units of the window over which the handhelds of a district spread their reactions.
_CROWD_DELAY_MIN = 1.5
_CROWD_DELAY_MAX = 8.0
_SOLITARY_DELAY_SHARE = 1 / 8
_GROWTH_PER_NONCE = 3
_POWER_ON_DURATION = 20
_STRETCH_FACTOR_MAX = 4.0
# Dense relays share their channel with joins that the handheld cannot hear, so the rate is fixed. A relay's
# handhelds join in a few batches, each of which shares its beacon and its forwarding frame.
_DENSE_DELAY_MIN = 4.0
_DENSE_DELAY_MAX = 34.0
_DENSE_BATCH_COUNT = 10
_GOLDEN_RATIO = 0.618034  # Its multiples modulo 1 are evenly spread.
_BUSY_S = 1.2
_CONGESTED_BUSY_S = 4.0


class JoinDelay:
    """A countdown that is longer while other handhelds join, and then stops while the channel is busy.

    Joins thus adapt to the rate that each neighborhood carries. No frame can be authenticated before the
    join, so frames stretch the delay by at most `_STRETCH_FACTOR_MAX`.
    """

    def __init__(
        self, own_address: int, window_s: float, time_scale: float, random: Random, now_s: float
    ) -> None:
        self._time_scale = time_scale
        self._power_on_duration_s = _POWER_ON_DURATION * window_s
        self._window_s = window_s * time_scale
        self._batch_index = own_address % _DENSE_BATCH_COUNT
        self._crowd_delay_s = random.uniform(_CROWD_DELAY_MIN, _CROWD_DELAY_MAX) * window_s * time_scale
        self._delay_s = _SOLITARY_DELAY_SHARE * self._crowd_delay_s
        self._booted_at_s = self._busy_until_s = now_s
        self._busy_total_s = 0.0
        self._dense_delay_s = 0.0

    @property
    def due_s(self) -> float:
        if self._dense_delay_s:
            return self._booted_at_s + self._dense_delay_s * self._delay_s / self._crowd_delay_s
        return self._booted_at_s + min(
            self._delay_s + self._busy_total_s, _STRETCH_FACTOR_MAX * self._delay_s
        )

    def observe_beacon(self, beacon: Beacon, best_relay: int) -> None:
        if beacon.is_dense:
            share = (self._batch_index + best_relay * _GOLDEN_RATIO % 1) / _DENSE_BATCH_COUNT
            delay = _DENSE_DELAY_MIN + share * (_DENSE_DELAY_MAX - _DENSE_DELAY_MIN)
            self._dense_delay_s = delay * self._window_s
        if beacon.mesh_time_s < self._power_on_duration_s:
            self._delay_s = self._crowd_delay_s
        else:
            self._delay_s = min(self._delay_s * _GROWTH_PER_NONCE ** len(beacon.nonces), self._crowd_delay_s)

    def observe_frame(self, frame: Frame, now_s: float) -> None:
        if self._delay_s < self._crowd_delay_s:
            return
        busy_s = _CONGESTED_BUSY_S if ControlType.CONGESTION in frame.controls else _BUSY_S
        until_s = max(self._busy_until_s, now_s + busy_s * self._time_scale)
        self._busy_total_s += until_s - max(self._busy_until_s, now_s)
        self._busy_until_s = until_s
