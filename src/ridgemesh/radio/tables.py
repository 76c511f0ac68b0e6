"""Fixed-capacity containers over arena buffers."""

import math
import struct
from collections.abc import Iterable, Iterator
from functools import cache
from itertools import repeat
from typing import Any, Generic, TypeVar

from ridgemesh.core.arena import Arena

RecordT = TypeVar("RecordT", bound=tuple[Any, ...])

_compile_format = cache(struct.Struct)  # Simulated nodes share each format in the CPU cache.
_create_record: Any = tuple.__new__  # Skips the argument checks of a named tuple.


def _find_aligned(buffer: bytearray, key: bytes, record_bytes: int, end: int) -> int:
    """Return the offset of the record before `end` that starts with `key`, or -1."""
    offset = buffer.find(key, 0, end)
    while offset > 0 and offset % record_bytes:
        offset = buffer.find(key, offset + 1, end)
    return offset


class AddressTable(Generic[RecordT]):
    """Named tuples that start with a unique short address, in order of insertion."""

    def __init__(
        self, arena: Arena, name: str, capacity: int, value_format: str, record_type: type[RecordT]
    ) -> None:
        self._record_type = record_type
        self._record = _compile_format(">H" + value_format)
        self._record_bytes = self._record.size
        self._buffer = arena.allocate_buffer(name, capacity * self._record_bytes)
        self._end = 0

    def __len__(self) -> int:
        return self._end // self._record_bytes

    def __iter__(self) -> Iterator[RecordT]:
        """Iterate over a snapshot of the records."""
        return map(
            _create_record, repeat(self._record_type), self._record.iter_unpack(self._buffer[: self._end])
        )

    @property
    def is_full(self) -> bool:
        return self._end == len(self._buffer)

    def get_record(self, address: int) -> RecordT | None:
        offset = _find_aligned(self._buffer, address.to_bytes(2), self._record_bytes, self._end)
        if offset < 0:
            return None
        record: RecordT = _create_record(self._record_type, self._record.unpack_from(self._buffer, offset))
        return record

    def put_record(self, record: RecordT) -> None:
        """Replace or append `record`. Appending to a full table evicts the first record."""
        offset = _find_aligned(self._buffer, record[0].to_bytes(2), self._record_bytes, self._end)
        if offset < 0:
            if self.is_full:
                self._remove_at(0)
            offset = self._end
            self._end += self._record_bytes
        self._record.pack_into(self._buffer, offset, *record)

    def remove_record(self, address: int) -> None:
        offset = _find_aligned(self._buffer, address.to_bytes(2), self._record_bytes, self._end)
        if offset >= 0:
            self._remove_at(offset)

    def clear(self) -> None:
        self._end = 0

    def _remove_at(self, offset: int) -> None:
        tail = self._buffer[offset + self._record_bytes : self._end]
        self._end -= self._record_bytes
        self._buffer[offset : self._end] = tail


class RecentKeys:
    """The 4-byte keys added in the last `lifetime_s` seconds, limited to the newest `capacity`."""

    _RECORD = struct.Struct(">4sH")  # key, time in seconds modulo 2**16

    def __init__(self, arena: Arena, name: str, capacity: int, lifetime_s: float) -> None:
        self._buffer = arena.allocate_buffer(name, capacity * self._RECORD.size)
        self._lifetime_s = lifetime_s
        self._next_offset = 0

    def get_age_s(self, key: bytes, now_s: float, lifetime_s: float = math.inf) -> float:
        """Return the whole seconds since `key` was added, or infinity. `lifetime_s` can end it sooner."""
        offset = _find_aligned(self._buffer, key, self._RECORD.size, len(self._buffer))
        if offset < 0:
            return math.inf
        age_s: int = (int(now_s) - self._RECORD.unpack_from(self._buffer, offset)[1]) & 0xFFFF
        if age_s <= min(lifetime_s, self._lifetime_s):
            return age_s
        # Erase the expired record, so that it cannot hide a later record of the same key.
        self._RECORD.pack_into(self._buffer, offset, b"", 0)
        return math.inf

    def contains_key(self, key: bytes, now_s: float) -> bool:
        return self.get_age_s(key, now_s) < math.inf

    def add_key(self, key: bytes, now_s: float) -> None:
        """Add a key for which `contains_key` has just returned False."""
        self._RECORD.pack_into(self._buffer, self._next_offset, key, int(now_s) & 0xFFFF)
        self._next_offset = (self._next_offset + self._RECORD.size) % len(self._buffer)


class RecordList(Generic[RecordT]):
    """Up to `capacity` named tuples. Callers read them all, change the list, and store it again."""

    def __init__(
        self,
        arena: Arena,
        name: str,
        capacity: int,
        record_format: str,
        record_type: type[RecordT],
    ) -> None:
        self._record = _compile_format(">" + record_format)
        self._buffer = arena.allocate_buffer(name, capacity * self._record.size)
        self._record_type = record_type
        self._capacity = capacity
        self.count = 0

    def read_records(self) -> list[RecordT]:
        data = self._buffer[: self.count * self._record.size]
        return list(map(_create_record, repeat(self._record_type), self._record.iter_unpack(data)))

    def store_records(self, records: Iterable[RecordT]) -> None:
        """Replace the contents. Records past the capacity are dropped."""
        self.count = 0
        for record in records:
            self.append_record(record)

    def append_record(self, record: RecordT) -> None:
        if self.count < self._capacity:
            self._record.pack_into(self._buffer, self.count * self._record.size, *record)
            self.count += 1
