"""The cycle of a scheduled district: a window of random-access slots, then time that gateways book."""

import math

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.frame import FRAME_OVERHEAD_BYTES, SHORT_CONTROL_HEADER_BYTES
from ridgemesh.radio.wire.access_items import START_MODULUS, TICKS_PER_S
from ridgemesh.radio.wire.routing_items import ADVERTISEMENT_BYTES_MIN

CYCLE_S = 13.5
GUARD_S = 0.035
SHORT_SLOT_COUNT = 4  # One long slot follows them.
SHORT_SLOT_BYTES = 40  # A location report with the longest request and an acknowledgement.
LONG_SLOT_BYTES = 66  # Two locations, or a text of about 90 characters.
DOUBLE_SLOT_BYTES = 104  # Fills two short slots.
FEEDBACK_TIMEOUT_S = 40.0  # Every scheduled relay sends a frame within this time.
CONTROL_ALLOWANCE_BYTES = 14  # The room in a relay's slot for acknowledgements, notices and demands.
RELAY_OVERHEAD_BYTES = FRAME_OVERHEAD_BYTES + SHORT_CONTROL_HEADER_BYTES + ADVERTISEMENT_BYTES_MIN

_PROCESSING_S = 0.05


def count_ticks(duration_s: float) -> int:
    return math.ceil(duration_s * TICKS_PER_S - 1e-6)


def unwrap_tick(tick: int, nearby_tick: int) -> int:
    """Return the time nearest to `nearby_tick` that equals `tick` modulo START_MODULUS."""
    return nearby_tick + (tick - nearby_tick + START_MODULUS // 2) % START_MODULUS - START_MODULUS // 2


def round_access_bytes(size_bytes: int) -> int:
    """Return the size of the smallest random-access slot for a frame of `size_bytes`."""
    return next(
        (size for size in (SHORT_SLOT_BYTES, LONG_SLOT_BYTES) if size_bytes <= size), DOUBLE_SLOT_BYTES
    )


class Cycle:
    """Times are in ticks of mesh time. The windows are the same everywhere, so that no booking meets one."""

    def __init__(self, parameters: RadioParameters, time_scale: float) -> None:
        self._parameters = parameters
        self.period = count_ticks(CYCLE_S * time_scale)
        self.window = SHORT_SLOT_COUNT * self.measure_slot(SHORT_SLOT_BYTES) + self.measure_slot(
            LONG_SLOT_BYTES
        )
        # From the end of a frame until its receiver can start an answer.
        self.turnaround = count_ticks(parameters.latency_s + parameters.jitter_s + _PROCESSING_S)

    def measure_slot(self, size_bytes: int, extra_delay_s: float = 0.0) -> int:
        return count_ticks(self._parameters.get_airtime_s(size_bytes) + extra_delay_s + GUARD_S)

    def list_access_starts(self, earliest: int, size_bytes: int, cycle_count: float) -> list[int]:
        """Return the starts of the random-access slots for `size_bytes` in the next `cycle_count` cycles."""
        length = self.measure_slot(SHORT_SLOT_BYTES)
        offsets = [index * length for index in range(SHORT_SLOT_COUNT)]
        if size_bytes > LONG_SLOT_BYTES:
            offsets.pop()
        elif size_bytes > SHORT_SLOT_BYTES:
            offsets = [SHORT_SLOT_COUNT * length]
        cycles = range(earliest // self.period, earliest // self.period + math.ceil(cycle_count) + 1)
        starts = [cycle * self.period + offset for cycle in cycles for offset in offsets]
        return [start for start in starts if start >= earliest][: math.ceil(cycle_count * len(offsets))]

    def skip_window(self, start: int, duration: int) -> int:
        """Return the first time from `start` on at which a frame of `duration` meets no window."""
        offset = start % self.period
        if offset < self.window:
            return start - offset + self.window
        is_possible = offset + duration <= self.period or offset == self.window
        return start if is_possible else start - offset + self.period + self.window
