"""A relay's measurements of its own load, and the prices derived from them."""

import math
from array import array
from enum import IntEnum

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.access.cells.periods import compute_needed_period_s
from ridgemesh.radio.access.cells.plan import RelayPlan
from ridgemesh.radio.planning.costs import PlannerSettings, create_planner_settings
from ridgemesh.radio.wire.cell_headers import SlotAccess

_MEMORY_S = 400.0
_WAIT_MEMORY_S = 40.0
# Utilization cannot exceed 1, so prices add a sustained backlog to it. Smoothing prevents oscillation.
_PRICED_WAIT_MEMORY_S = 150.0
_UTILIZATION_PER_WAIT_S = 0.0035
_REFERENCE_PERIOD_S = 15.0  # The utilization counts the overheads as if the tree had this period.
_ACCESS_MEMORY_S = 150.0
# The demand for random access slots, per second and per decoded slot.
_SLOTS_PER_S = 0.15
_SLOTS_PER_ACCESS = 2.4
_SLOTS_PER_S_PER_LEVEL = 0.12
# The longer requests wait, the more of the time goes to grants instead.
_SLOT_FACTOR_MAX, _SLOT_FACTOR_MIN, _SLOT_FACTOR_PER_WAIT_S = 1.2, 0.7, 0.009
# A collision is indistinguishable from an empty slot, so the level is inferred from the retries received.
_LEVEL_CHANGES = {SlotAccess.FIRST_ATTEMPT: -0.12, SlotAccess.RETRY: 0.14, SlotAccess.LATE_RETRY: 0.5}
_PRICE_PER_LEVEL = 0.5
_CONGESTION_DECAY_PER_S = 0.007
_CONGESTION_LEVEL_MAX = 5.0


class Activity(IntEnum):
    POLL_PAYLOAD = 0
    RESPONSE_PAYLOAD = 1
    LINK_HEADERS = 2
    TURNAROUND = 3
    POLL_TIMEOUT = 4
    VISIT = 5
    CELL_PAYLOAD = 6
    CELL_HEADERS = 7
    GRANTED_SLOTS = 8
    ACCESS_SLOTS = 9


def get_planner_settings(parameters: RadioParameters) -> PlannerSettings:
    return create_planner_settings(parameters, parameters.frequency_count)


class CellLoad:
    """`activity_s` sums the time of each `Activity`. `parent_price` is the price in the last poll.

    `wait_s` is the recent mean queueing delay of the cell's handhelds.
    """

    def __init__(self, parameters: RadioParameters) -> None:
        self._parameters = parameters
        self.activity_s = array("d", bytes(8 * len(Activity)))
        self.parent_price = self._path_cost = self._link_s = self._overhead_share = 0.0
        self._work_share = self._work_updated_s = self._level = self._level_updated_s = 0.0
        self._access_rate_per_s = 0.0  # Of decoded random access slots, at `_level_updated_s`.
        self.wait_s = self._priced_wait_s = self._wait_updated_s = 0.0

    def apply_plan(self, plan: RelayPlan, cell_overhead_s: float, now_s: float) -> None:
        self._work_share, self._work_updated_s = plan.utilization, now_s
        self.wait_s, self._priced_wait_s, self._wait_updated_s = 0.0, 0.0, now_s
        self._overhead_share = cell_overhead_s / _REFERENCE_PERIOD_S
        self.set_path(plan)

    def set_path(self, plan: RelayPlan) -> None:
        self.parent_price *= bool(plan.parent)
        self._path_cost, self._link_s = plan.path_cost, self._settings.link_message_s * bool(plan.parent)

    @property
    def _settings(self) -> PlannerSettings:
        return get_planner_settings(self._parameters)

    @property
    def utilization(self) -> float:
        """The share of time that visits, polls and the cell's packets need."""
        return self._work_share + self._overhead_share

    @property
    def needed_period_s(self) -> float:
        return compute_needed_period_s(self.utilization, self.wait_s)

    def compute_cell_price(self, now_s: float) -> float:
        """Collisions do not count toward the utilization, so the congestion level is priced separately."""
        level_price = _PRICE_PER_LEVEL * max(self.get_congestion_level(now_s) - 1, 0)
        return self._path_cost + self._compute_price(is_from_cell=True) + level_price

    @property
    def link_price(self) -> float:
        return self._compute_price(is_from_cell=False)

    def _compute_price(self, is_from_cell: bool) -> float:
        settings = self._settings
        message_s = (settings.cell_message_s if is_from_cell else settings.link_message_s) + self._link_s
        utilization = self.utilization + _UTILIZATION_PER_WAIT_S * self._priced_wait_s
        return self.parent_price + settings.compute_price(utilization) * message_s

    def record_work(self, duration_s: float, now_s: float) -> None:
        self._work_share *= math.exp((self._work_updated_s - now_s) / _MEMORY_S)
        self._work_share, self._work_updated_s = self._work_share + duration_s / _MEMORY_S, now_s

    def record_visit(self, duration_s: float, payload_s: float, period_s: float, now_s: float) -> None:
        """Record either end of a visit. Its overhead recurs once in `period_s`."""
        self.record_work(payload_s + (duration_s - payload_s) * period_s / _REFERENCE_PERIOD_S, now_s)

    def record_wait(self, wait_s: float, now_s: float) -> None:
        """`wait_s` is the age of the oldest request or packet that did not fit the last window."""
        elapsed_s, self._wait_updated_s = now_s - self._wait_updated_s, now_s
        self.wait_s -= math.expm1(-elapsed_s / _WAIT_MEMORY_S) * (wait_s - self.wait_s)
        self._priced_wait_s -= math.expm1(-elapsed_s / _PRICED_WAIT_MEMORY_S) * (wait_s - self._priced_wait_s)

    def get_congestion_level(self, now_s: float) -> float:
        return max(self._level - _CONGESTION_DECAY_PER_S * (now_s - self._level_updated_s), 0.0)

    def _get_access_rate_per_s(self, now_s: float) -> float:
        return self._access_rate_per_s * math.exp((self._level_updated_s - now_s) / _ACCESS_MEMORY_S)

    def compute_slot_rate_per_s(self, now_s: float) -> float:
        """Return how many random access slots the cell needs."""
        rate_per_s = _SLOTS_PER_S + _SLOTS_PER_S_PER_LEVEL * self.get_congestion_level(now_s)
        rate_per_s += _SLOTS_PER_ACCESS * self._get_access_rate_per_s(now_s)
        return rate_per_s * max(_SLOT_FACTOR_MAX - _SLOT_FACTOR_PER_WAIT_S * self.wait_s, _SLOT_FACTOR_MIN)

    def record_access(self, access: SlotAccess, now_s: float) -> None:
        self._access_rate_per_s = self._get_access_rate_per_s(now_s) + 1 / _ACCESS_MEMORY_S
        level = self.get_congestion_level(now_s) + _LEVEL_CHANGES[access]
        self._level, self._level_updated_s = min(max(level, 0.0), _CONGESTION_LEVEL_MAX), now_s
