"""How busy the channel around one gateway was, and which losses the gateway's own statuses admit."""

import math
from bisect import bisect_left
from collections import Counter
from typing import Any, NamedTuple

# In a chain, a relay, its predecessor and its successor cannot transmit at once, so traffic that
# occupies this share of the time at the gateway can saturate the channel further out.
BUSY_CHANNEL_SHARE = 1 / 3
LOAD_WINDOW_S = 30  # The load before and after an arrival by this much may have filled the queue.
STATUS_AGE_MAX_S = 10  # A process's status may describe a time this long before it is recorded.


class _StatusInterval(NamedTuple):
    start_s: float
    end_s: float
    loss_counts: Counter[str]  # Those that have not yet explained a missing reply.


class RadioLoad:
    """A status never excuses a missing reply by itself. It only limits how many a busy channel excuses."""

    def __init__(self) -> None:
        self.queue_empty_at_s = -math.inf  # The radio queue was empty at this time or later.
        self._frame_times_s: list[float] = []
        self._total_airtimes_s = [0.0]
        self._transmitted_contents: set[bytes] = set()
        self._repeated_at_s = self._queued_at_s = -math.inf
        self._loss_counts: Counter[str] = Counter()
        self._intervals = [_StatusInterval(-math.inf, -math.inf, Counter())]

    def record_frame(self, airtime_s: float, now_s: float) -> None:
        """Record a frame of the gateway or of a neighbor."""
        self._frame_times_s.append(now_s)
        self._total_airtimes_s.append(self._total_airtimes_s[-1] + airtime_s)

    def record_content(self, content: bytes, now_s: float) -> None:
        """Record the content of a packet that the gateway transmitted."""
        if content and content in self._transmitted_contents:
            self._repeated_at_s = now_s
        self._transmitted_contents.add(content)

    def record_status(self, status: dict[str, Any], booted_at_s: float, now_s: float) -> None:
        if not status["radio"]["queued_bytes"]:
            self.queue_empty_at_s = now_s - STATUS_AGE_MAX_S
        else:
            self._queued_at_s = now_s
        start_s = self._intervals[-1].end_s
        if start_s <= booted_at_s <= now_s:
            self._loss_counts.clear()
        counts = Counter[str](status["backbone"]["drops"] | {"discarded": status["radio"]["packets_dropped"]})
        self._intervals.append(_StatusInterval(start_s, now_s, counts - self._loss_counts))
        self._loss_counts = counts

    def was_congested(self, arrival_s: float, now_s: float) -> bool:
        """Return whether the channel was busy around or since `arrival_s`, or a link needed repetitions."""
        return self._repeated_at_s >= arrival_s - LOAD_WINDOW_S or self._was_busy(arrival_s, now_s)

    def had_room(self, arrival_s: float, now_s: float) -> bool:
        """Return whether the channel was not busy, and no status around `arrival_s` shows a queued byte."""
        return self._queued_at_s < arrival_s - LOAD_WINDOW_S and not self._was_busy(arrival_s, now_s)

    def _was_busy(self, arrival_s: float, now_s: float) -> bool:
        start_s = arrival_s - LOAD_WINDOW_S
        return any(
            self._compute_share(start_s, end_s) >= BUSY_CHANNEL_SHARE
            for end_s in (arrival_s, min(arrival_s + LOAD_WINDOW_S, now_s), now_s)
        )

    def consume_loss(self, refusal_names: list[str], arrival_s: float, deadline_s: float) -> bool:
        """Attribute one counted loss to a packet that arrived at `arrival_s`, or return False.

        A refusal must be counted at the arrival, and a discard no earlier than `deadline_s`.
        """
        first = bisect_left(self._intervals, arrival_s, key=lambda interval: interval.end_s)
        for start_s, end_s, loss_counts in self._intervals[first:]:
            names = refusal_names if start_s <= arrival_s + STATUS_AGE_MAX_S else []
            for name in names + (["discarded"] if end_s >= deadline_s else []):
                if loss_counts[name]:
                    loss_counts[name] -= 1
                    return True
        return False

    def _compute_share(self, start_s: float, end_s: float) -> float:
        first, last = (bisect_left(self._frame_times_s, time_s) for time_s in (start_s, end_s))
        return (self._total_airtimes_s[last] - self._total_airtimes_s[first]) / (end_s - start_s)
