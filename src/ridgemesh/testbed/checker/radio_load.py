"""What the medium and the statuses show of one gateway's radio queue."""

import math
from bisect import bisect_left, bisect_right
from dataclasses import dataclass
from typing import Any

from ridgemesh.core.ports import RadioParameters

STATUS_AGE_MAX_S = 10  # A process's status may describe a time this long before it is recorded.
FULL_QUEUE_BYTES = 1500
FULL_QUEUE_DRAIN_TIME_S = 120  # If the duty cycle forbids sending a queue sooner, the next packet is late.
_MODEM_FRAME_COUNT = 8
_MODEM_IDLE_TIME_S = 15  # No modem holds a frame for this long while the channel is clear.


@dataclass(slots=True)
class _Overflow:
    """Refusals at a full queue that the gateway's log had overwritten before a status listed them."""

    start_s: float
    end_s: float
    refusal_count: int


class RadioLoad:
    def __init__(self, radio: RadioParameters) -> None:
        self._full_queue_bytes = min(FULL_QUEUE_BYTES, FULL_QUEUE_DRAIN_TIME_S / radio.get_drain_time_s(1))
        self.transmitted_at_s = -math.inf  # The gateway's latest frame with a packet.
        self._frame_times_s: list[float] = []  # Of the gateway and its neighbors.
        self._total_airtimes_s = [0.0]
        self._own_frame_times_s: list[float] = []
        self._refused_checksums: set[int] = set()
        self._overflows: list[_Overflow] = []
        self._refusal_count = 0
        self._status_at_s = -math.inf

    def record_frame(self, airtime_s: float, is_own: bool, now_s: float) -> None:
        self._frame_times_s.append(now_s)
        self._total_airtimes_s.append(self._total_airtimes_s[-1] + airtime_s)
        self._own_frame_times_s += [now_s] * is_own

    def record_backlog(self, backlog: dict[str, Any], booted_at_s: float, now_s: float) -> None:
        if self._status_at_s <= booted_at_s <= now_s:
            self._refusal_count = 0
        refusals, refusal_count = backlog["latest_refusals"], backlog["refusal_count"]
        checksums = [
            item["body_crc32"] for item in refusals if item["queued_bytes"] >= self._full_queue_bytes
        ]
        self._refused_checksums.update(checksums)
        if checksums and (overwritten_count := refusal_count - self._refusal_count - len(refusals)) > 0:
            self._overflows.append(_Overflow(self._status_at_s - STATUS_AGE_MAX_S, now_s, overwritten_count))
        self._refusal_count, self._status_at_s = refusal_count, now_s

    def consume_refusal(self, body_checksum: int, arrival_s: float) -> bool:
        """Return whether the gateway refused this very packet at a full queue.

        If its log overflowed around `arrival_s`, each overwritten entry explains one packet.
        """
        if body_checksum in self._refused_checksums:
            return True
        for overflow in self._overflows:
            if overflow.refusal_count and overflow.start_s <= arrival_s <= overflow.end_s:
                overflow.refusal_count -= 1
                return True
        return False

    def is_modem_flushed(self, start_s: float, end_s: float) -> bool:
        """Return whether every frame that was in the gateway's modem at `start_s` has started by `end_s`."""
        own_times_s, times_s, totals_s = self._own_frame_times_s, self._frame_times_s, self._total_airtimes_s
        frame_count = bisect_right(own_times_s, end_s) - bisect_left(own_times_s, start_s)
        airtime_s = totals_s[bisect_right(times_s, end_s)] - totals_s[bisect_left(times_s, start_s)]
        return frame_count >= _MODEM_FRAME_COUNT or end_s - start_s - airtime_s >= _MODEM_IDLE_TIME_S
