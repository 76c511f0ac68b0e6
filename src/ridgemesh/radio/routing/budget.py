"""The limit on the airtime of a node's own beacons, solicitations, updates and reports."""

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.estimator import LinkEstimator

CONTROL_AIRTIME_SHARE = 0.025
CONTROL_BURST_S = 6.0

_FULL_SHARE_DENSITY_MAX = 12  # More relays in range divide this many shares.
_PROMPT_START_DENSITY_MAX = 3
_YIELD_MAX_S = 6.0  # For each further relay.
_GOLDEN_RATIO = 1.618034  # The fractions of its multiples are evenly spread.


class ControlBudget:
    """A token bucket. No control item is created before `ready_s`, whatever frames the node receives."""

    def __init__(self, context: RadioContext, neighbors: LinkEstimator, now_s: float) -> None:
        self._parameters = context.parameters
        self._neighbors = neighbors
        self._yield_s = context.own_address * _GOLDEN_RATIO % 1 * _YIELD_MAX_S * context.time_scale
        self._refill_duration_s = CONTROL_BURST_S * context.time_scale / CONTROL_AIRTIME_SHARE
        self.ready_s = now_s - self._refill_duration_s

    def yield_to_new_relay(self, now_s: float) -> None:
        """Spread the first frames of many relays that have started together."""
        if self._neighbors.density > _PROMPT_START_DENSITY_MAX:
            self.ready_s = max(self.ready_s, now_s) + self._yield_s

    def charge_item(self, size_bytes: int, now_s: float) -> None:
        """Charge the airtime of a frame of `size_bytes`."""
        debt_s = self._parameters.get_airtime_s(size_bytes) / CONTROL_AIRTIME_SHARE
        debt_s *= max(self._neighbors.density / _FULL_SHARE_DENSITY_MAX, 1)
        self.ready_s = max(self.ready_s, now_s - self._refill_duration_s) + debt_s
