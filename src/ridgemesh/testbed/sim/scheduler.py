"""The testbed's time source, and its virtual-time implementation."""

import gc
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from heapq import heapify, heappop, heappush
from itertools import count
from typing import Any, Protocol

from ridgemesh.core.result_cache import enable_result_caches

SIMULATED_UTC_ORIGIN_S = 1_800_000_000.0  # The UTC of virtual time 0.

# A district is millions of long-lived objects and few cycles; the default threshold of 700 rescans them.
_GC_ALLOCATION_THRESHOLD = 100_000
_BUCKET_S = 0.25  # A power of two, so that bucket limits are exact.
_PREPENDED_SEQUENCE_START = -(2**29)


_Entry = tuple[float, int, Callable[..., object], tuple[Any, ...]]


@contextmanager
def configure_fast_execution() -> Iterator[None]:
    """Enable the result caches, and collect garbage less often."""
    gc_thresholds = gc.get_threshold()
    gc.set_threshold(_GC_ALLOCATION_THRESHOLD)
    try:
        with enable_result_caches():
            yield
    finally:
        gc.set_threshold(*gc_thresholds)


class Scheduler(Protocol):
    """Runs callbacks in scenario time: seconds since all nodes were powered on."""

    @property
    def now_s(self) -> float: ...

    def call_at(self, time_s: float, callback: Callable[..., object], *args: Any) -> None:
        """Call `callback(*args)` at `time_s` or, if that has passed, soon; never from inside this call."""


class VirtualScheduler:
    """A discrete-event queue. Callbacks with equal times run in the order in which they were added.

    Only the earliest bucket of time is a heap, so that an event's cost does not grow with the node count.
    """

    def __init__(self) -> None:
        self.now_s = 0.0
        self._queue: list[_Entry] = []  # A heap of all entries before `_horizon_s`.
        self._horizon_s = 0.0
        self._buckets: dict[float, list[_Entry]] = {}  # Later entries, by the end of their bucket.
        self._bucket_ends_s: list[float] = []  # A heap.
        self._sequence = count()

    def call_at(self, time_s: float, callback: Callable[..., object], *args: Any) -> None:
        if time_s < self.now_s:
            time_s = self.now_s
        entry = time_s, next(self._sequence), callback, args
        if time_s < self._horizon_s:
            heappush(self._queue, entry)
        elif time_s < math.inf:
            end_s = (time_s // _BUCKET_S + 1) * _BUCKET_S
            if bucket := self._buckets.get(end_s):
                bucket.append(entry)
            else:
                self._buckets[end_s] = [entry]
                heappush(self._bucket_ends_s, end_s)

    @contextmanager
    def prepend_callbacks(self) -> Iterator[None]:
        """Among callbacks with equal times, run those that this context adds before all others."""
        sequence, self._sequence = self._sequence, count(_PREPENDED_SEQUENCE_START)
        try:
            yield
        finally:
            self._sequence = sequence

    def find_next_time_s(self) -> float:
        """Return when the next callback is due, or infinity."""
        if not self._queue:
            if not self._buckets:
                return math.inf
            self._horizon_s = heappop(self._bucket_ends_s)
            self._queue += self._buckets.pop(self._horizon_s)
            heapify(self._queue)
        return self._queue[0][0]

    def run_until(self, end_s: float) -> None:
        with configure_fast_execution():
            self.run_callbacks(end_s)

    def run_callbacks(self, end_s: float) -> None:
        """Run every callback that is due up to and including `end_s`."""
        queue = self._queue
        while (queue[0][0] if queue else self.find_next_time_s()) <= end_s:
            self.now_s, _, callback, args = heappop(queue)
            callback(*args)
        self.now_s = max(self.now_s, end_s)
