"""Simulated flash memory that loses or tears unsynced writes at a power loss."""

from mmap import ACCESS_COPY, mmap
from random import Random

from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import FLASH_SIZE_BYTES


class SimulatedFlash:
    """Implements `Flash`. While `is_failing` is set, writes and syncs raise `StorageError`."""

    def __init__(self, data: bytes | None = None, size_bytes: int = FLASH_SIZE_BYTES) -> None:
        self.size_bytes = len(data) if data else size_bytes
        # The pages of a mapping take memory only once they are written.
        is_sparse = not data and size_bytes != FLASH_SIZE_BYTES
        self.data = mmap(-1, size_bytes, access=ACCESS_COPY) if is_sparse else bytearray(data or size_bytes)
        self.is_failing = False
        self.written_bytes = 0
        self._unsynced_writes: list[tuple[int, bytes, bytes]] = []  # offset, old bytes, new bytes

    def read(self, offset: int, size_bytes: int) -> bytes:
        if not 0 <= offset <= offset + size_bytes <= self.size_bytes:
            raise StorageError(f"{size_bytes=} at {offset=} is outside the {self.size_bytes}-byte flash")
        return bytes(self.data[offset : offset + size_bytes])

    def write(self, offset: int, data: bytes) -> None:
        self._check_writable()
        self._unsynced_writes.append((offset, self.read(offset, len(data)), bytes(data)))
        self._store_bytes(offset, data)
        self.written_bytes += len(data)

    def sync(self) -> None:
        self._check_writable()
        self._unsynced_writes.clear()

    def lose_power(self, random: Random) -> None:
        """Discard every unsynced write. With probability 1/2, a proper prefix or suffix of it survives."""
        for offset, old_bytes, _ in reversed(self._unsynced_writes):
            self._store_bytes(offset, old_bytes)
        for offset, _, new_bytes in self._unsynced_writes:
            if len(new_bytes) > 1 and random.random() < 0.5:
                boundary = random.randrange(1, len(new_bytes))
                start, end = random.choice([(0, boundary), (boundary, len(new_bytes))])
                self._store_bytes(offset + start, new_bytes[start:end])
        self._unsynced_writes.clear()

    def _store_bytes(self, offset: int, data: bytes) -> None:
        self.data[offset : offset + len(data)] = data

    def _check_writable(self) -> None:
        if self.is_failing:
            raise StorageError("simulated flash failure")
