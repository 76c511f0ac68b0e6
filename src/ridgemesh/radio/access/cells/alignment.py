"""The grid of mesh time on which the relays of a dense district share a frequency.

Where all relays hear each other, a cell frame destroys the handhelds' frames in every other cell on its
frequency. *Aligned* relays therefore transmit together, at the start of each step of the grid, and then all
listen. Their mesh times differ by up to 0.6 s, which costs little (journal/aligned-cells.md).
"""

import math

from ridgemesh.radio.access.cells.budget import FrameBudget
from ridgemesh.radio.access.cells.timing import GUARD_S, SLOT_HEADER_BYTES, SlotTiming
from ridgemesh.radio.wire.cell_headers import GRANT_BYTES

GAP_ADDRESS = 0  # A grant to this address reserves idle time.

_FRAME_BYTES = 155  # No slot starts before a frame of this size has ended. Only a first packet may exceed it.
_STEP_FRAME_COUNT = 3.2  # The step length in such frames: 4.5 s at 1 kbit/s.
_LATENESS_MAX_S = 0.3


def find_step(timing: SlotTiming, mesh_time_s: float) -> tuple[float, float]:
    """Return the delays until the next cell frame may start, and until its window must end."""
    step_s = _STEP_FRAME_COUNT * timing.get_airtime_s(_FRAME_BYTES)
    start_s = step_s * math.ceil((mesh_time_s - _LATENESS_MAX_S) / step_s) - mesh_time_s
    return max(start_s, 0.0), start_s + step_s - GUARD_S


class AlignedBudget(FrameBudget):
    """Keeps a cell frame within the start of a step, and all slots after it."""

    GRANT_BYTES_MAX = 136  # The longest packet. A longer grant might never fit a step.

    _has_packet = False

    def add_item(self, size_bytes: int, handhelds: list[int], grant_bytes: int) -> bool:
        if size_bytes and self._has_packet and self.size_bytes + size_bytes > _FRAME_BYTES:
            return False
        is_added = super().add_item(size_bytes, handhelds, grant_bytes)
        self._has_packet |= is_added and size_bytes > 0
        return is_added

    def _measure_frame_s(self, size_bytes: int) -> float:
        timing = self._timing
        return max(timing.get_airtime_s(size_bytes), timing.get_airtime_s(_FRAME_BYTES) - timing.turnaround_s)

    def finish_grants(self, size_bytes: int) -> int:
        timing, padded_bytes = self._timing, size_bytes + GRANT_BYTES
        gap_s = self._measure_frame_s(padded_bytes) - timing.get_airtime_s(padded_bytes)
        if (gap_bytes := timing.find_frame_bytes(gap_s - GUARD_S) - SLOT_HEADER_BYTES) < 0:
            return size_bytes
        self.grants = {GAP_ADDRESS: gap_bytes} | self.grants
        self.granted_s += timing.compute_slot_s(gap_bytes)
        return padded_bytes
