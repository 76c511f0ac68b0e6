"""The capacity of a cell frame, and of the granted slots that follow it."""

from collections.abc import Iterable

from ridgemesh.radio.access.cells.requests import GrantRequest
from ridgemesh.radio.access.cells.timing import SLOT_HEADER_BYTES, SlotTiming
from ridgemesh.radio.wire.cell_headers import GRANT_BYTES, GRANT_BYTES_MAX, GRANT_COUNT_MAX, REQUEST_BYTES


class FrameBudget:
    """Collects the packets and grants of a cell frame while the frame and their slots fit `available_s`."""

    GRANT_BYTES_MAX = GRANT_BYTES_MAX

    def __init__(self, timing: SlotTiming, size_bytes: int, available_s: float) -> None:
        self._timing, self.available_s = timing, available_s
        self.size_bytes, self.granted_s = size_bytes, 0.0
        self.grants: dict[int, int] = {}
        self.requesters: set[int] = set()

    def add_requests(self, requests: Iterable[GrantRequest]) -> None:
        for request in requests:
            address = request.address
            if address not in self.requesters and self.add_item(0, [address], request.payload_bytes):
                self.requesters.add(address)

    def add_item(self, size_bytes: int, handhelds: list[int], grant_bytes: int) -> bool:
        """Add `size_bytes`, and `grant_bytes` to the one slot of each of `handhelds`, or return False."""
        grants, granted_s, compute_slot_s = {}, self.granted_s, self._timing.compute_slot_s
        grant_bytes_max = min(self.GRANT_BYTES_MAX, self._timing.frame_bytes_max - SLOT_HEADER_BYTES)
        for handheld in handhelds:
            previous_bytes = self.grants.get(handheld)
            grants[handheld] = min(max((previous_bytes or 0) + grant_bytes, REQUEST_BYTES), grant_bytes_max)
            granted_s += compute_slot_s(grants[handheld])
            if previous_bytes is None:
                size_bytes += GRANT_BYTES
            else:
                granted_s -= compute_slot_s(previous_bytes)
        size_bytes += self.size_bytes
        if (
            size_bytes > self._timing.frame_bytes_max
            or len(self.grants | grants) > GRANT_COUNT_MAX
            or self._measure_frame_s(size_bytes) + granted_s > self.available_s
        ):
            return False
        self.size_bytes, self.granted_s = size_bytes, granted_s
        self.grants |= grants
        return True

    def _measure_frame_s(self, size_bytes: int) -> float:
        return self._timing.get_airtime_s(size_bytes)

    def finish_grants(self, size_bytes: int) -> int:
        """Complete `grants` for a frame that has `size_bytes` with them, and return its final size."""
        return size_bytes
