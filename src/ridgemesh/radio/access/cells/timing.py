"""The durations derived from the modem's timing, and the estimate of a neighbor's clock."""

import math
from collections.abc import Iterable

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.wire.cell_headers import Grant

# With the tag, for one-byte relay addresses.
CELL_HEADER_BYTES = 14
POLL_HEADER_BYTES = 16
RESPONSE_HEADER_BYTES = 12
SLOT_HEADER_BYTES = 8

TRANSMIT_JITTER_S = 0.02  # The longest delay from a write to an idle modem until its frame starts.
GUARD_S = 0.035  # After each slot, for that delay and for the error of the handheld's clock.
BACKOFF_SLOT_COUNT = 3.0  # Attempts spread over this many slots. Each congestion level doubles that.

_PROCESSING_S = 0.02
_RESERVED_BYTES = 4  # For two-byte relay addresses, a request, and padding.
_OUTLIER_S = 0.15


class SlotTiming:
    def __init__(self, parameters: RadioParameters) -> None:
        self._parameters = parameters
        self.get_airtime_s = parameters.get_airtime_s
        self.frame_bytes_max = parameters.mtu_bytes - _RESERVED_BYTES
        self.retune_s = parameters.retune_s or 0.0
        self.latency_max_s = parameters.latency_s + parameters.jitter_s + _PROCESSING_S
        # From the end of a frame, had it started when it was written, until any receiver can answer.
        self.turnaround_s = self.latency_max_s + TRANSMIT_JITTER_S
        self.exchange_s = (  # A poll and a response without packets.
            self.get_airtime_s(POLL_HEADER_BYTES)
            + self.get_airtime_s(RESPONSE_HEADER_BYTES)
            + parameters.latency_s
            + self.turnaround_s
        )

    def find_frame_bytes(self, duration_s: float) -> int:
        return min(self._parameters.find_frame_bytes(duration_s), self.frame_bytes_max)

    def compute_slot_s(self, payload_bytes: int) -> float:
        return self.get_airtime_s(SLOT_HEADER_BYTES + payload_bytes) + GUARD_S

    def compute_grants_s(self, grants: Iterable[Grant]) -> float:
        return sum(self.compute_slot_s(grant.payload_bytes) for grant in grants)

    def compute_write_time_s(self, frame_bytes: int, received_s: float) -> float:
        """Return the latest time at which the sender can have written a frame to its modem."""
        return received_s - self._parameters.latency_s - self.get_airtime_s(frame_bytes)


class OffsetFilter:
    """Estimates a clock offset, modulo `modulus_s`, from samples that each have a random, positive delay.

    The estimate is the minimum of the last `block_count` to 2 * `block_count` samples, minus its expected
    delay.
    """

    def __init__(self, modulus_s: float, block_count: int, jitter_s: float) -> None:
        self._modulus_s, self._block_count, self._jitter_s = modulus_s, block_count, jitter_s
        self._previous_s = self._current_s = math.inf  # The minimum of each block.
        self.sample_count = 0

    def add_sample(self, offset_s: float, may_precede: bool = True) -> float:
        """Return the delay of the sample `offset_s`, by the new estimate.

        Without `may_precede`, a much earlier sample counts as one that is late by almost `modulus_s`.
        """
        least_s = min(self._previous_s, self._current_s)
        if least_s < math.inf:
            lead_s = self._modulus_s / 2 if may_precede else self._jitter_s + _OUTLIER_S
            offset_s = least_s - lead_s + (offset_s - least_s + lead_s) % self._modulus_s
        if self.sample_count % self._block_count == 0:
            self._previous_s, self._current_s = self._current_s, math.inf
        self.sample_count += 1
        self._current_s = min(self._current_s, offset_s)
        count = min(self.sample_count, self._block_count + 1 + (self.sample_count - 1) % self._block_count)
        least_delay_s = self._jitter_s / (count + 1) + TRANSMIT_JITTER_S / 2
        return offset_s - min(self._previous_s, self._current_s) + least_delay_s
