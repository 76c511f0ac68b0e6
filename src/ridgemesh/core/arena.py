"""Start-up allocation of all long-lived relay and gateway state from one budget."""

from dataclasses import dataclass
from pickle import PickleBuffer

from ridgemesh.core.errors import InputError

DEFAULT_STATE_BUDGET_BYTES = 65_536


@dataclass(slots=True)
class Region:
    """The start of a `buffer` whose owner lends its unused bytes to a queue.

    The queue keeps its end in `used_bytes`, and appends only up to `limit_bytes`. The owner may lower
    `limit_bytes` below `used_bytes`, but leaves the used bytes alone.
    """

    buffer: bytearray
    limit_bytes: int
    used_bytes: int = 0


class Arena:
    """Hands out named, fixed-size buffers whose total never exceeds `budget_bytes`."""

    def __init__(self, budget_bytes: int) -> None:
        self.budget_bytes = budget_bytes
        # An export makes any attempt to resize the bytearray raise BufferError. A `PickleBuffer` holds one in
        # 120 bytes, and a `memoryview` in 312. A gateway has about 60 buffers.
        self._exports: dict[str, PickleBuffer] = {}

    @property
    def allocated_bytes(self) -> int:
        return sum(self.get_buffer_sizes().values())

    @property
    def remaining_bytes(self) -> int:
        return self.budget_bytes - self.allocated_bytes

    def allocate_buffer(self, name: str, size_bytes: int) -> bytearray:
        """Return `size_bytes` zeroed bytes that cannot be resized."""
        assert name not in self._exports, f"buffer {name!r} is already allocated"
        if not 0 <= size_bytes <= self.remaining_bytes:
            raise InputError(
                f"state_budget_bytes={self.budget_bytes} is too small: table {name!r} requires "
                f"{size_bytes} bytes and {self.remaining_bytes} remain"
            )
        buffer = bytearray(size_bytes)
        self._exports[name] = PickleBuffer(buffer)
        return buffer

    def allocate_region(self, name: str, size_bytes: int) -> Region:
        """Return a region that borrows nothing."""
        return Region(self.allocate_buffer(name, size_bytes), size_bytes)

    def get_buffer_sizes(self) -> dict[str, int]:
        return {name: len(export.raw()) for name, export in self._exports.items()}

    def copy_buffer(self, name: str) -> bytes:
        return bytes(self._exports[name])
