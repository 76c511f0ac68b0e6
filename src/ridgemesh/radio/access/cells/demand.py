"""Estimates the bytes that a handheld requests in advance, for packets that will arrive before the grant."""

import math

from ridgemesh.radio.access.cells.deadlines import STANDING_LEAD_S

_MEMORY_S = 900.0
_START_S = 250.0  # The rate of the first messages is averaged over at least this time.
_MESSAGE_BYTES = 22  # The mean, with its header.
_GRANT_DELAY_S = 6.0  # Without a backlog.
_EXPECTED_BYTES_MIN, _PADDING_BYTES_MIN, _PADDING_BYTES_MAX = 12, 18, 100
# From this many expected messages on, the unused grants of standing requests cost less than random access.
_STANDING_COUNT_MIN = 0.65
_STANDING_COUNT = 1.3  # The grant is due when this many messages are expected.
_STANDING_MARGIN_S = 40.0  # It is due at least this long before the first can be overdue.


class DemandEstimator:
    """`wait_s` is the delay of a grant by the cell's backlog."""

    def __init__(self) -> None:
        self._count, self._duration_s, self._updated_s = 0.0, _START_S, math.inf

    @property
    def _rate_per_s(self) -> float:
        return self._count / self._duration_s

    def record_messages(self, count: int, now_s: float) -> None:
        weight, self._updated_s = math.exp(min(self._updated_s - now_s, 0) / _MEMORY_S), now_s
        self._count = weight * self._count + count
        self._duration_s = weight * self._duration_s + (1 - weight) * _MEMORY_S

    def compute_padding_bytes(self, wait_s: float) -> int:
        expected_bytes = round(self._rate_per_s * _MESSAGE_BYTES * (_GRANT_DELAY_S + wait_s))
        if expected_bytes < _EXPECTED_BYTES_MIN:
            return 0
        return min(max(expected_bytes, _PADDING_BYTES_MIN), _PADDING_BYTES_MAX)

    def compute_standing_slack_s(self, wait_max_s: float) -> float:
        """Return the slack of a standing request, which is shorter at a higher message rate."""
        return STANDING_LEAD_S + min(
            max(wait_max_s - _STANDING_MARGIN_S, 0), _STANDING_COUNT / max(self._rate_per_s, 1e-3)
        )

    def compute_standing_bytes(self, wait_s: float, wait_max_s: float) -> int:
        """Return 0 if the handheld sends too little for a standing request."""
        delay_s = self.compute_standing_slack_s(wait_max_s) - STANDING_LEAD_S + _GRANT_DELAY_S + wait_s
        count = self._rate_per_s * min(delay_s, wait_max_s)
        if count < _STANDING_COUNT_MIN:
            return 0
        return min(round(max(count, 1) * _MESSAGE_BYTES), _PADDING_BYTES_MAX)
