"""The limit on the airtime of a node's own beacons, solicitations, updates and reports."""

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.estimator import LinkEstimator

CONTROL_AIRTIME_SHARE = 0.025
CONTROL_BURST_S = 6.0

_FULL_SHARE_DENSITY_MAX = 12  # More relays in range divide this many shares.


class ControlBudget:
    """A token bucket. No control item is created before `ready_s`, whatever frames the node receives."""

    def __init__(self, context: RadioContext, neighbors: LinkEstimator, now_s: float) -> None:
        self._parameters = context.parameters
        self._neighbors = neighbors
        self._refill_duration_s = CONTROL_BURST_S * context.time_scale / CONTROL_AIRTIME_SHARE
        self.ready_s = now_s - self._refill_duration_s

    def charge_item(self, size_bytes: int, now_s: float) -> None:
        """Charge the airtime of a frame of `size_bytes`."""
        debt_s = self._parameters.get_airtime_s(size_bytes) / CONTROL_AIRTIME_SHARE
        debt_s *= max(self._neighbors.density / _FULL_SHARE_DENSITY_MAX, 1)
        self.ready_s = max(self.ready_s, now_s - self._refill_duration_s) + debt_s
