"""Tells a single emergency from a burst, by the emergency packets that a node hears."""

import math

_SINGLE_COUNT_MAX = 1.8
_SINGLE_MEMORY_S = 180.0
# The alerts of an avalanche arrive within a minute, which is sooner than retries can raise a relay's level.
_BURST_MEMORY_S = 30.0
_BURST_COUNT_MIN = 11.0
_BURST_GAIN = 4.0
_MANY_COUNT_MIN = 3.5


class EmergencyMonitor:
    """Counts the changes between the handhelds whose emergencies are heard, with two time constants."""

    def __init__(self, now_s: float) -> None:
        self._slow_count = self._fast_count = 0.0
        self._handheld, self._heard_s = 0, now_s

    def _get_counts(self, now_s: float) -> tuple[float, float]:
        age_s = now_s - self._heard_s
        return (
            self._slow_count * math.exp(-age_s / _SINGLE_MEMORY_S),
            self._fast_count * math.exp(-age_s / _BURST_MEMORY_S),
        )

    def record_emergency(self, handheld: int, now_s: float) -> None:
        """Count an emergency packet from or to `handheld`."""
        slow_count, fast_count = self._get_counts(now_s)
        is_change = handheld != self._handheld
        self._slow_count = min(slow_count + is_change, 2 * _SINGLE_COUNT_MAX)
        self._fast_count, self._handheld, self._heard_s = fast_count + is_change, handheld, now_s

    def is_single(self, now_s: float) -> bool:
        """Return whether at most one handheld in range has lately had an emergency."""
        return self._get_counts(now_s)[0] < _SINGLE_COUNT_MAX

    def has_many_senders(self, now_s: float) -> bool:
        """Return whether the emergencies of about four or more handhelds have just been heard."""
        return self._get_counts(now_s)[1] >= _MANY_COUNT_MIN

    def estimate_level(self, now_s: float) -> float:
        """Return the congestion level that the burst needs, which is 0 for a few emergencies."""
        return math.log2(1 + _BURST_GAIN * max(self._get_counts(now_s)[1] - _BURST_COUNT_MIN, 0))
