from random import Random

import pytest

from ridgemesh.core.ranges import RangeSet


@pytest.mark.parametrize("seed", range(20))
def test_range_set_agrees_with_a_set(seed):
    random, ranges, expected = Random(seed), RangeSet(), set()
    for _ in range(15):
        start = random.randrange(60)
        end = start + random.randrange(6)
        ranges.add_range(start, end)
        expected.update(range(start, end))
        assert ranges.bounds == sorted(set(ranges.bounds))
        assert {value for bounds in ranges for value in range(*bounds)} == expected
        assert {value for value in range(70) if value in ranges} == expected
        start, end = random.randrange(70), random.randrange(70)
        gaps = ranges.list_gaps(start, end)
        assert all(gap_start < gap_end for gap_start, gap_end in gaps)
        assert [value for gap in gaps for value in range(*gap)] == sorted(set(range(start, end)) - expected)
        assert ranges.find_first_gap(start) == min(set(range(start, 71)) - expected)
