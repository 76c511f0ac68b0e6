"""What the medium and the statuses show of one gateway's radio queue."""

import math
from bisect import bisect_left, bisect_right
from dataclasses import dataclass
from typing import Any

from ridgemesh.core.ports import RadioParameters
from ridgemesh.testbed.checker.outsider_airtime import OutsiderAirtime

STATUS_AGE_MAX_S = 10  # A process's status may describe a time this long before it is recorded.
FULL_QUEUE_BYTES = 4500  # Of outsiders' packets, unless the queue is full.
FULL_QUEUE_DRAIN_TIME_S = 160
_QUEUED_BYTES_PER_AIR_BYTE = 0.95  # A short packet's queue entry is smaller than its frame.
_REPLY_CAPACITY_SHARE = 0.8  # The rest of the queue is kept for proofs and emergencies.
_REPLY_QUEUE_BYTES_MAX = 700  # The longest reply, with the queue entries of its fragments.
_MODEM_FRAME_COUNT = 8
_MODEM_IDLE_TIME_S = 15  # No modem holds a frame for this long while the channel is clear.


@dataclass(slots=True)
class _Overflow:
    """Refusals that the gateway's log had overwritten before a status listed them."""

    start_s: float
    end_s: float
    refusal_count: int
    is_at_limit: bool  # Whether the queue was, at any refusal that the status did list.


class RadioLoad:
    def __init__(self, radio: RadioParameters) -> None:
        drained_bytes = FULL_QUEUE_DRAIN_TIME_S / radio.get_drain_time_s(1)
        self._drainable_bytes = _QUEUED_BYTES_PER_AIR_BYTE * drained_bytes
        self.outsider_airtime = OutsiderAirtime(radio)
        self.transmitted_at_s = -math.inf  # The gateway's latest frame with a packet.
        self._frame_times_s: list[float] = []  # Of the gateway and its neighbors.
        self._total_airtimes_s = [0.0]
        self._own_frame_times_s: list[float] = []
        self._refusals: dict[int, bool] = {}  # By body checksum: whether the queue was at a limit.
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
        limit_states = {item["body_crc32"]: self._is_queue_at_limit(item) for item in refusals}
        self._refusals |= limit_states
        if refusals and (overwritten_count := refusal_count - self._refusal_count - len(refusals)) > 0:
            start_s = self._status_at_s - STATUS_AGE_MAX_S
            self._overflows.append(_Overflow(start_s, now_s, overwritten_count, any(limit_states.values())))
        self._refusal_count, self._status_at_s = refusal_count, now_s

    def _is_queue_at_limit(self, refusal: dict[str, int]) -> bool:
        """Members' packets count only toward the duty cycle and the capacity."""
        reply_capacity_bytes = _REPLY_CAPACITY_SHARE * refusal["capacity_bytes"]
        full_bytes = max(FULL_QUEUE_BYTES, reply_capacity_bytes - _REPLY_QUEUE_BYTES_MAX)
        is_full = refusal["queued_bytes"] > min(full_bytes, self._drainable_bytes)
        return is_full or refusal["outsider_bytes"] > FULL_QUEUE_BYTES

    def consume_refusal(self, body_checksum: int, arrival_s: float) -> bool:
        """Return whether the gateway refused this very packet at a full queue or beyond an airtime limit.

        If its log overflowed around `arrival_s`, each overwritten entry explains one packet.
        """
        is_limited = self.outsider_airtime.is_limit_exceeded(body_checksum, self._refusals)
        if body_checksum in self._refusals:
            return is_limited or self._refusals[body_checksum]
        for overflow in self._overflows:
            is_applicable = overflow.refusal_count and (is_limited or overflow.is_at_limit)
            if is_applicable and overflow.start_s <= arrival_s <= overflow.end_s:
                overflow.refusal_count -= 1
                return True
        return False

    def is_modem_flushed(self, start_s: float, end_s: float) -> bool:
        """Return whether every frame that was in the gateway's modem at `start_s` has started by `end_s`."""
        own_times_s, times_s, totals_s = self._own_frame_times_s, self._frame_times_s, self._total_airtimes_s
        frame_count = bisect_right(own_times_s, end_s) - bisect_left(own_times_s, start_s)
        airtime_s = totals_s[bisect_right(times_s, end_s)] - totals_s[bisect_left(times_s, start_s)]
        return frame_count >= _MODEM_FRAME_COUNT or end_s - start_s - airtime_s >= _MODEM_IDLE_TIME_S
