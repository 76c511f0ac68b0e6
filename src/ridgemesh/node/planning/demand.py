"""Decides whether the load needs cells. Contention has a third of their latency, and no idle traffic."""

import math

from ridgemesh.node.planning.table import SurveyTable

# The thresholds for one tree, and for the mean of all trees. Below them, contention has enough capacity.
START_LOAD_PER_HOUR, START_MEAN_LOAD_PER_HOUR = 700, 200
# The threshold for all trees combined if they share one channel, whose capacity is only slightly higher.
DENSE_START_LOAD_PER_HOUR = 400
IDLE_TIMEOUT_S = 900.0  # The plan is withdrawn after this long below `_IDLE_LOAD_SHARE` of the thresholds.

_IDLE_LOAD_SHARE = 0.7
# The messages in `SurveyTable.get_surge_count` that start cells at once. A tree near its limit drains the
# backlog of an overload slowly, so the averaged loads are too late. The count of 1,000 an hour is 4 ± 1.5.
_SURGE_COUNT_MIN, _SURGE_COUNT_PER_GATEWAY = 12, 1.25
_DENSE_SURGE_COUNT = 5
_BROADCAST_S = 22.0  # The announcements of cells would collide with the first copies of a broadcast.


class DemandMonitor:
    def __init__(self, now_s: float) -> None:
        self.is_needed = False
        self.load_per_hour = 0
        self._expected_load_per_hour, self._expected_s = 0, math.inf
        self.idle_s = self._busy_s = now_s  # When cells were last unnecessary, and the load last high.

    def expect_load(self, load_per_hour: int, now_s: float) -> None:
        """Add the rate of a broadcast's proofs to one later observation."""
        self._expected_load_per_hour += load_per_hour
        self._expected_s = min(self._expected_s, now_s + _BROADCAST_S)

    def observe_loads(self, table: SurveyTable, has_cells: bool, now_s: float) -> None:
        loads = table.list_loads_per_hour(now_s)
        self.load_per_hour = sum(loads)
        total_limit = max(START_MEAN_LOAD_PER_HOUR * len(loads), START_LOAD_PER_HOUR)
        total_limit = DENSE_START_LOAD_PER_HOUR if table.is_dense else total_limit
        surge_limit = max(_SURGE_COUNT_PER_GATEWAY * len(loads), _SURGE_COUNT_MIN)
        surge_limit = _DENSE_SURGE_COUNT if table.is_dense else surge_limit
        total_load = self.load_per_hour
        if now_s >= self._expected_s:
            total_load += self._expected_load_per_hour
            self._expected_load_per_hour, self._expected_s = 0, math.inf
        load_share = max(max(loads) / START_LOAD_PER_HOUR, total_load / total_limit)
        is_overloaded = load_share >= 1 or table.get_surge_count(now_s) >= surge_limit
        if is_overloaded or load_share >= _IDLE_LOAD_SHARE:
            self._busy_s = now_s
        self.is_needed = is_overloaded or (
            (has_cells or self.is_needed) and now_s < self._busy_s + IDLE_TIMEOUT_S
        )
        if not self.is_needed:
            self.idle_s = now_s
