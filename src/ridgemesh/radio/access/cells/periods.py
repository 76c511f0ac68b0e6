"""The length of a tree's period, and the offset of each appointment in it.

Each visit and window has a fixed cost, so a long period has more capacity, and a short one less latency.
journal/cell-scheduler.md has the measurements.
"""

from collections.abc import Iterable
from itertools import pairwise

Span = tuple[float, float]  # The start and the duration of a visit.

# The period rises linearly between these utilizations, and further with a backlog.
_PERIOD_MIN_S, _PERIOD_MAX_S = 12.0, 18.0
_LOW_UTILIZATION, _HIGH_UTILIZATION = 0.6, 0.95
_PERIOD_PER_WAIT = 0.25
_RISE_RATE, _FALL_RATE = 0.06, 0.03  # In seconds of period per second.
_SPREAD = 0.07  # Unequal periods keep two trees from colliding in every period.
_GOLDEN_RATIO = 1.618

_GAP_MIN_S = 3.5  # A shorter gap between two visits cannot fit a useful window.
_PACKED_GAP_S = 0.2
_SHIFT_GAIN = 0.6
_SHIFT_MAX_S = 0.7
_CHANGE_MAX_S = 2.0  # A child that misses this change still overlaps with its poll.

_FIRST_DEADLINE_S, _FIRST_DEADLINE_SHARE = 3.5, 0.2
_LAST_DEADLINE_SHARE = 0.65


def compute_needed_period_s(utilization: float, wait_s: float) -> float:
    """`wait_s` is the current queueing delay."""
    share = max(utilization - _LOW_UTILIZATION, 0) / (_HIGH_UTILIZATION - _LOW_UTILIZATION)
    period_s = _PERIOD_MIN_S + share * (_PERIOD_MAX_S - _PERIOD_MIN_S) + _PERIOD_PER_WAIT * wait_s
    return min(period_s, _PERIOD_MAX_S)


def approach_period_s(period_s: float, needed_s: float, root: int, elapsed_s: float) -> float:
    """Return the period of the tree of `root`, which was `period_s` at `elapsed_s` before now."""
    target_s = needed_s * (1 + _SPREAD * (2 * (root * _GOLDEN_RATIO % 1) - 1))
    return min(max(target_s, period_s - _FALL_RATE * elapsed_s), period_s + _RISE_RATE * elapsed_s)


def compute_deadline_s(period_s: float, has_contact: bool) -> float:
    """Return the time from an appointment until the child leaves. `has_contact` means after a poll."""
    first_s = _FIRST_DEADLINE_S + _FIRST_DEADLINE_SHARE * period_s
    return max(first_s, _LAST_DEADLINE_SHARE * period_s * has_contact)


def find_free_start_s(spans: Iterable[Span], period_s: float) -> float:
    """Return the middle of the longest gap between `spans`, modulo `period_s`."""
    if not (spans := sorted((start_s % period_s, duration_s) for start_s, duration_s in spans)):
        return 0.0
    gaps = [(start_s + duration_s, end_s) for (start_s, duration_s), (end_s, _) in pairwise(spans)]
    gaps.append((sum(spans[-1]), spans[0][0] + period_s))
    return sum(max(gaps, key=lambda gap: gap[1] - gap[0])) / 2 % period_s


def compute_interval_s(
    duration_s: float, others: Iterable[Span], period_s: float, previous_s: float
) -> float:
    """Return the time until a child's next appointment, which moves toward the middle of its gap.

    `duration_s` is that of its visits. `others` has the start, from this appointment, and the duration of
    each other visit of the parent's, its own included. `previous_s` is the last result.
    """
    shift_s = 0.0
    if spans := [(start_s % period_s, other_s) for start_s, other_s in others]:
        before_s = period_s - max(start_s + other_s for start_s, other_s in spans)
        free_s = before_s + min(spans)[0] - duration_s
        target_s = free_s / 2 if free_s >= 2 * _GAP_MIN_S else min(_PACKED_GAP_S, free_s / 2)
        shift_s = min(max(_SHIFT_GAIN * (target_s - before_s), -_SHIFT_MAX_S), _SHIFT_MAX_S)
    return round(min(max(period_s + shift_s, previous_s - _CHANGE_MAX_S), previous_s + _CHANGE_MAX_S), 2)
