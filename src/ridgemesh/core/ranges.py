"""Sets of integers that consist of few intervals, such as the sequence numbers that a node holds."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator


class RangeSet:
    """Every range is half-open. `bounds` has the start and the end of each, in ascending order."""

    __slots__ = ("bounds",)

    def __init__(self, bounds: Iterable[int] = ()) -> None:
        self.bounds = list(bounds)

    def __iter__(self) -> Iterator[tuple[int, int]]:
        return zip(self.bounds[::2], self.bounds[1::2], strict=True)

    def __contains__(self, value: int) -> bool:
        return bisect_right(self.bounds, value) % 2 == 1

    def add_range(self, start: int, end: int) -> None:
        if start < end:
            low, high = bisect_left(self.bounds, start), bisect_right(self.bounds, end)
            self.bounds[low:high] = [start] * (1 - low % 2) + [end] * (1 - high % 2)

    def list_gaps(self, start: int, end: int) -> list[tuple[int, int]]:
        """Return the ranges from `start` to `end` that this set lacks, in ascending order."""
        if start >= end:
            return []
        low, high = bisect_right(self.bounds, start), bisect_left(self.bounds, end)
        return list(RangeSet([start] * (1 - low % 2) + self.bounds[low:high] + [end] * (1 - high % 2)))

    def find_first_gap(self, start: int) -> int:
        """Return the least value from `start` on that this set lacks."""
        index = bisect_right(self.bounds, start)
        return self.bounds[index] if index % 2 else start
