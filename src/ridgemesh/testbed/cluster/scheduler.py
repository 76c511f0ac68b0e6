"""Scenario time, paced by the event loop's clock."""

import asyncio
import math
from collections.abc import Callable
from typing import Any

from ridgemesh.testbed.sim.scheduler import VirtualScheduler

LAG_TOLERANCE_S = 0.1  # The default modem's own jitter.
RETUNING_LAG_TOLERANCE_S = 0.035  # The guard interval of a slot in a cell.


class RealTimeScheduler(VirtualScheduler):
    """A callback sees its exact scheduled `now_s`, so loop latency does not distort the radio model.

    Call `advance_clock` before passing an input from a socket or a thread to the testbed.
    """

    def __init__(self, end_s: float, warmup_s: float = 0, lag_tolerance_s: float = LAG_TOLERANCE_S) -> None:
        super().__init__()
        self.lag_tolerance_s = lag_tolerance_s
        self.lag_max_s = 0.0  # The longest that a callback ran after its scheduled time.
        self.finished = asyncio.Event()
        self._end_s = end_s
        self._warmup_s = warmup_s
        self._late_s = 0.0
        self._loop = asyncio.get_running_loop()
        self._origin_s: float | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._deadline_s = -math.inf  # No timer is set before the start or while callbacks run.
        self.call_at(end_s, self.finished.set)

    @property
    def is_measuring(self) -> bool:
        return self._origin_s is not None and self._warmup_s <= self.now_s < self._end_s

    @property
    def late_share(self) -> float:
        """The share of the time after the warm-up in which a callback was over `lag_tolerance_s` late."""
        return self._late_s and self._late_s / max(self._late_s, self.now_s - self._warmup_s)

    def start_clock(self) -> None:
        self._origin_s = self._loop.time()
        self._set_timer(0)

    def call_at(self, time_s: float, callback: Callable[..., object], *args: Any) -> None:
        super().call_at(time_s, callback, *args)
        if time_s < self._deadline_s:
            self._set_timer(time_s)

    def advance_clock(self) -> None:
        if self._origin_s is None or self.finished.is_set():
            return
        elapsed_s = self._loop.time() - self._origin_s
        due_s = self.find_next_time_s()
        self.lag_max_s = max(self.lag_max_s, elapsed_s - due_s)
        self._late_s += max(0, elapsed_s - max(due_s + self.lag_tolerance_s, self._warmup_s))
        if elapsed_s < due_s and self._timer is not None:
            self.now_s = elapsed_s
            return
        self._deadline_s = -math.inf
        self.run_callbacks(min(elapsed_s, self._end_s))
        if not self.finished.is_set():
            self._set_timer(self.find_next_time_s())

    def _set_timer(self, deadline_s: float) -> None:
        assert self._origin_s is not None
        if self._timer is not None:
            self._timer.cancel()
        self._deadline_s = deadline_s
        self._timer = self._loop.call_at(self._origin_s + deadline_s, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer = None
        self.advance_clock()
