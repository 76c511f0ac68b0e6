"""A gateway's decision between contention and the schedule, from the load of its tree and those nearby."""

import math

from ridgemesh.radio.schedule.cycle import Cycle

_TIME_CONSTANT_S = 200.0
_EXCHANGE_BYTES = 106  # A location and its proof.
# Loads are shares of the time that the hops of all exchanges would fill. 0.1 is about 360 hops an hour.
_BUSY_LOAD = 0.14
_IDLE_LOAD = 0.085
_SURGE_LOAD = 0.36  # Over the latest cycles alone. Contention collapses within a minute at this load.
_SURGE_TIME_CONSTANT_S = 40.0
_LOAD_PER_PRESSURE = 0.1
_NEIGHBOR_WEIGHT = 0.15
_BUSY_HANDHELD_COUNT = 12  # Fewer cannot cause enough collisions to be worth the latency of a schedule.
_RESUMPTION_CYCLES = 12
# Collapsed contention delivers little, so queues that stay long for this many cycles engage the schedule too.
_COLLAPSE_CYCLES = 3
_COLLAPSE_LOAD_MIN = 0.01  # Queues of joins alone do not: the schedule is no faster for those.
_COLLAPSE_HANDHELD_COUNT = 8
_COLLAPSE_HOLD_CYCLES = 30


class LoadMonitor:
    def __init__(self, cycle: Cycle) -> None:
        self._cycle = cycle
        self._recent_load = 0.0
        self._latest_handheld = 0
        self._congested_cycle_count = 0.0
        self._busy_until_s = -math.inf
        self._load = 0.0
        self.is_busy = False

    @property
    def advertised_load(self) -> float:
        return (self._load + max(self._load, self._recent_load)) / 2

    def record_exchange(self, handheld: int, hop_count: float) -> None:
        if handheld != self._latest_handheld:
            self._latest_handheld = handheld  # One sender alone collides with nobody.
            airtime_s = hop_count * self._cycle.parameters.get_airtime_s(_EXCHANGE_BYTES)
            self._load += airtime_s / _TIME_CONSTANT_S
            self._recent_load += airtime_s / _SURGE_TIME_CONSTANT_S

    def resume_schedule(self, now_s: float) -> None:
        """Count as busy until the load has been measured again."""
        self._busy_until_s = now_s + _RESUMPTION_CYCLES * self._cycle.period_s

    def update_pressure(
        self, neighbor_load: float, handheld_count: int, is_congested: bool, now_s: float
    ) -> int:
        """End a cycle. Return over how many trees in a row, from this one, the schedule should extend."""
        load = self._load + _NEIGHBOR_WEIGHT * neighbor_load
        if (recent_load := self._recent_load + 2 * _NEIGHBOR_WEIGHT * neighbor_load) > _SURGE_LOAD:
            load = max(load, recent_load)
        self._congested_cycle_count = min(
            max(self._congested_cycle_count + (1 if is_congested else -0.5), 0), _COLLAPSE_CYCLES
        )
        if (
            self._congested_cycle_count >= _COLLAPSE_CYCLES
            and load > _COLLAPSE_LOAD_MIN
            and handheld_count >= _COLLAPSE_HANDHELD_COUNT
        ):
            self._busy_until_s = now_s + _COLLAPSE_HOLD_CYCLES * self._cycle.period_s
        is_loaded = load > (_IDLE_LOAD if self.is_busy else _BUSY_LOAD)
        self.is_busy = now_s < self._busy_until_s or (is_loaded and handheld_count >= _BUSY_HANDHELD_COUNT)
        self._load *= math.exp(-self._cycle.period_s / _TIME_CONSTANT_S)
        self._recent_load *= math.exp(-self._cycle.period_s / _SURGE_TIME_CONSTANT_S)
        return self.is_busy * max(2, 1 + int(load / _LOAD_PER_PRESSURE))
