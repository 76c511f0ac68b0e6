"""Caches of fixed-size records in preallocated buffers."""

from collections.abc import Callable

KEY_BYTES = 2


class RecordCache:
    """Maps nonzero 16-bit keys to `value_bytes` bytes, and evicts the least recently stored record.

    The newest record ends at `end_offset` of `buffer`. Another owner may use the bytes before
    `get_start_offset()`, if it never splits a key and zeroes the bytes on release.
    """

    def __init__(
        self,
        buffer: bytearray,
        value_bytes: int,
        get_start_offset: Callable[[], int] = lambda: 0,
        end_offset: int | None = None,
    ) -> None:
        self._buffer = buffer
        self._record_bytes = KEY_BYTES + value_bytes
        self._get_start_offset = get_start_offset
        self._end = len(buffer) if end_offset is None else end_offset

    def get_value(self, key: int) -> bytes | None:
        offset = self._find_record(key)
        return None if offset < 0 else bytes(self._buffer[offset + KEY_BYTES : offset + self._record_bytes])

    def set_value(self, key: int, value: bytes) -> tuple[int, bytes]:
        """Return the key and value that this has replaced or evicted. The key is 0 if there was none."""
        offset = max(self._find_record(key), self._get_first_offset())
        records = self._buffer[offset : self._end] + key.to_bytes(KEY_BYTES) + value
        self._buffer[offset : self._end] = records[self._record_bytes :]
        return int.from_bytes(records[:KEY_BYTES]), bytes(records[KEY_BYTES : self._record_bytes])

    def remove_key(self, key: int) -> None:
        start, offset = self._get_first_offset(), self._find_record(key)
        if offset >= 0:
            older_records = self._buffer[start:offset]
            self._buffer[start : offset + self._record_bytes] = bytes(self._record_bytes) + older_records

    def clear(self) -> None:
        start = self._get_first_offset()
        self._buffer[start : self._end] = bytes(self._end - start)

    def list_keys(self) -> list[int]:
        offsets = range(self._get_first_offset(), self._end, self._record_bytes)
        return [
            key for offset in offsets if (key := int.from_bytes(self._buffer[offset : offset + KEY_BYTES]))
        ]

    def _get_first_offset(self) -> int:
        size_bytes = max(0, self._end - self._get_start_offset())
        return self._end - size_bytes + size_bytes % self._record_bytes

    def _find_record(self, key: int) -> int:
        """Return the offset of the record with `key`, or -1."""
        pattern, start = key.to_bytes(KEY_BYTES), self._get_start_offset()
        offset = self._buffer.rfind(pattern, start, self._end) if key else -1
        while offset >= 0 and (self._end - offset) % self._record_bytes:  # The match is inside a record.
            offset = self._buffer.rfind(pattern, start, offset + 1)
        return offset


class TieredRecordCache:
    """Moves the records that `primary` evicts to `overflow`. A key is never in both."""

    def __init__(self, primary: RecordCache, overflow: RecordCache) -> None:
        self._primary, self._overflow = primary, overflow

    def get_value(self, key: int) -> bytes | None:
        return self._primary.get_value(key) or self._overflow.get_value(key)

    def set_value(self, key: int, value: bytes) -> None:
        evicted_key, evicted_value = self._primary.set_value(key, value)
        if evicted_key != key:
            self._overflow.remove_key(key)
        if evicted_key not in (0, key):
            self._overflow.set_value(evicted_key, evicted_value)


class UnboundedRecordCache(dict[int, bytes]):
    """Replaces `RecordCache`, whose search is linear, in a node that has no state budget."""

    get_value = dict[int, bytes].get
    set_value = dict[int, bytes].__setitem__
