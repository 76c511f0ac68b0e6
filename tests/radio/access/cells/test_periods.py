"""The length of a tree's period, and the spacing of its appointments."""

from itertools import pairwise

import pytest

from ridgemesh.radio.access.cells.periods import compute_interval_s, find_free_start_s

PERIOD_S = 18.0


def list_settled_gaps_s(durations_s):
    """Return the gaps after 60 periods, between the parent's own visit and children that start behind it."""
    starts_s, intervals_s = [float(index) for index in range(len(durations_s))], [PERIOD_S] * len(durations_s)
    for _ in range(60):
        starts_s[0] += PERIOD_S
        for child in range(1, len(starts_s)):
            spans = [
                (start_s - starts_s[child], durations_s[index])
                for index, start_s in enumerate(starts_s)
                if index != child
            ]
            intervals_s[child] = compute_interval_s(durations_s[child], spans, PERIOD_S, intervals_s[child])
            starts_s[child] += intervals_s[child]
    spans = sorted(zip((start_s % PERIOD_S for start_s in starts_s), durations_s, strict=True))
    return [b[0] - sum(a) for a, b in pairwise([*spans, (spans[0][0] + PERIOD_S, 0)])]


def test_visits_move_apart_until_their_gaps_are_equal():
    assert list_settled_gaps_s([2.0, 4.0]) == pytest.approx([6.0] * 2, abs=0.1)


def test_visits_leave_one_useful_gap_instead_of_many_short_ones():
    gaps_s = list_settled_gaps_s([2.5] * 5)
    assert min(gaps_s) >= 0 and max(gaps_s) > 4


def test_interval_changes_no_faster_than_a_child_that_misses_it_can_follow():
    assert compute_interval_s(1.0, [], PERIOD_S, previous_s=10.0) == 12.0


def test_joining_child_gets_the_middle_of_the_longest_gap():
    assert find_free_start_s([(-2.0, 4.0), (5.0, 1.0)], PERIOD_S) == 11.0
