"""Estimates the round trip to a peer or a gateway, and derives the request timeout and window size."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from ridgemesh.gateway.log_store.messages import LogMessage

SendMessage = Callable[[int, LogMessage, float], None]  # The recipient's short address comes first.

ROUND_TRIP_S_MAX = 45.0

_ID_COUNT = 2**31
_TIMEOUT_MARGIN_S = 1.0
_WINDOW_RANGE_BYTES = (1024, 32_768)
# The maximum queueing delay that a response may add for a proof or an order on the slowest link.
_QUEUE_DELAY_S = 0.25
_QUEUE_DELAY_SHARE = 0.1  # The same limit as a fraction of a long round trip, which has more jitter.


def create_request_id(now_s: float) -> int:
    return int(1000 * now_s) % _ID_COUNT + 1


def measure_request_age_s(request_id: int, now_s: float) -> float:
    return (create_request_id(now_s) - request_id) % _ID_COUNT / 1000


@dataclass(slots=True)
class RequestLink:
    round_trip_s: float = 0.0  # Smoothed, or 0 until it is measured.
    window_bytes: int = 4096
    timeout_count: int = 0  # Since the last response.
    _round_trip_s_min: float = math.inf

    def get_timeout_s(self, initial_timeout_s: float) -> float:
        timeout_s = 2 * self.round_trip_s + _TIMEOUT_MARGIN_S if self.round_trip_s else initial_timeout_s
        return min(timeout_s * 2.0 ** min(self.timeout_count, 5), ROUND_TRIP_S_MAX)

    def record_response(self, request_id: int, size_bytes: int, now_s: float) -> None:
        """Update the estimates.

        A late response is also sampled, so that a timeout that is too short grows.
        """
        self.timeout_count = 0
        sample_s = max(measure_request_age_s(request_id, now_s), 1e-3)
        if sample_s > ROUND_TRIP_S_MAX:  # The request preceded a pause or a restart.
            return
        self.round_trip_s = max(sample_s, (3 * self.round_trip_s + sample_s) / 4)
        # Age the minimum upward, in case the route has become longer.
        self._round_trip_s_min = min(sample_s, self._round_trip_s_min + _QUEUE_DELAY_S / 16)
        delay_s_max = max(_QUEUE_DELAY_S, _QUEUE_DELAY_SHARE * self._round_trip_s_min)
        delay_share = (sample_s - self._round_trip_s_min) / delay_s_max
        if delay_share > 1:
            self._scale_window(0.5 if size_bytes else 1)
        elif delay_share < 0.5 and 2 * size_bytes > self.window_bytes:
            self._scale_window(4 if delay_share < 0.2 and delay_s_max > _QUEUE_DELAY_S else 2)

    def record_timeout(self) -> None:
        self.timeout_count += 1
        self._scale_window(0.5)

    def _scale_window(self, factor: float) -> None:
        size_bytes_min, size_bytes_max = _WINDOW_RANGE_BYTES
        self.window_bytes = min(max(int(self.window_bytes * factor), size_bytes_min), size_bytes_max)
