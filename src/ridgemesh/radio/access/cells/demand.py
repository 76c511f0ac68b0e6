"""What a handheld requests beyond the packets that it has, because more will arrive before the grant."""

import math
from bisect import bisect_left

from ridgemesh.radio.access.cells.timing import STANDING_DELAY_S
from ridgemesh.radio.wire.cell_headers import STANDING_SIZES_BYTES

_MEMORY_S = 400.0
_MESSAGE_BYTES = 22  # The mean, with its header.
_GRANT_DELAY_S = 6.0  # Without a backlog.
_EXPECTED_BYTES_MIN, _PADDING_BYTES_MAX = 12, 100
# From this rate on, the unused grants of standing requests cost less than random access.
_STANDING_RATE_PER_S = 60 / 3600
_STANDING_GAIN = 1.3


class DemandEstimator:
    """`wait_s` is the delay of a grant by the cell's backlog."""

    def __init__(self) -> None:
        self._rate_per_s = self._updated_s = 0.0

    def record_messages(self, count: int, now_s: float) -> None:
        self._rate_per_s *= math.exp((self._updated_s - now_s) / _MEMORY_S)
        self._rate_per_s, self._updated_s = self._rate_per_s + count / _MEMORY_S, now_s

    def compute_padding_bytes(self, wait_s: float) -> int:
        expected_bytes = round(self._rate_per_s * _MESSAGE_BYTES * (_GRANT_DELAY_S + wait_s))
        if expected_bytes < _EXPECTED_BYTES_MIN:
            return 0
        return min(max(expected_bytes, STANDING_SIZES_BYTES[0]), _PADDING_BYTES_MAX)

    def compute_standing_bytes(self, wait_s: float) -> int:
        """Return 0 if the handheld sends too little for a standing request."""
        if self._rate_per_s < _STANDING_RATE_PER_S:
            return 0
        size_bytes = _STANDING_GAIN * self._rate_per_s * _MESSAGE_BYTES * (STANDING_DELAY_S + wait_s)
        return STANDING_SIZES_BYTES[bisect_left(STANDING_SIZES_BYTES[:-1], size_bytes)]
