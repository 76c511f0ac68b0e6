"""The testbed's time source, and its virtual-time implementation."""

import gc
from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from typing import Any, Protocol

from ridgemesh.core.result_cache import enable_result_caches

# A district is millions of long-lived objects and few cycles; the default threshold of 700 rescans them.
_GC_ALLOCATION_THRESHOLD = 100_000


class Scheduler(Protocol):
    """Runs callbacks in scenario time: seconds since all nodes were powered on."""

    @property
    def now_s(self) -> float: ...

    def call_at(self, time_s: float, callback: Callable[..., object], *args: Any) -> None:
        """Call `callback(*args)` at `time_s` or, if that has passed, soon; never from inside this call."""


class VirtualScheduler:
    """A discrete-event queue. Callbacks with equal times run in the order in which they were added."""

    def __init__(self) -> None:
        self.now_s = 0.0
        self._queue: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._sequence = count()

    def call_at(self, time_s: float, callback: Callable[..., object], *args: Any) -> None:
        if time_s < self.now_s:
            time_s = self.now_s
        heappush(self._queue, (time_s, next(self._sequence), callback, args))

    def run_until(self, end_s: float) -> None:
        """Run every callback that is due up to and including `end_s`."""
        queue = self._queue
        gc_thresholds = gc.get_threshold()
        gc.set_threshold(_GC_ALLOCATION_THRESHOLD)
        try:
            with enable_result_caches():
                while queue and queue[0][0] <= end_s:
                    self.now_s, _, callback, args = heappop(queue)
                    callback(*args)
        finally:
            gc.set_threshold(*gc_thresholds)
        self.now_s = max(self.now_s, end_s)
