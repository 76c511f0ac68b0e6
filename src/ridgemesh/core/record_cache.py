"""A cache of fixed-size records in a preallocated buffer."""

from collections.abc import Callable

KEY_BYTES = 2


class RecordCache:
    """Maps nonzero 16-bit keys to `value_bytes` bytes, and evicts the record that was stored longest ago.

    The newest record is at the end of `buffer`. Another owner may take the bytes before
    `get_start_offset()` in whole records, if it zeroes them when it gives them back.
    """

    def __init__(
        self, buffer: bytearray, value_bytes: int, get_start_offset: Callable[[], int] = lambda: 0
    ) -> None:
        self._buffer = buffer
        self._record_bytes = KEY_BYTES + value_bytes
        self._get_start_offset = get_start_offset
        assert len(buffer) % self._record_bytes == 0, f"{len(buffer)} bytes are no whole number of records"

    def get_value(self, key: int) -> bytes | None:
        offset = self._find_record(key)
        return None if offset < 0 else bytes(self._buffer[offset + KEY_BYTES : offset + self._record_bytes])

    def set_value(self, key: int, value: bytes) -> None:
        offset = max(self._find_record(key), self._get_start_offset())
        self._buffer[offset:] = self._buffer[offset + self._record_bytes :] + key.to_bytes(KEY_BYTES) + value

    def remove_key(self, key: int) -> None:
        start, offset = self._get_start_offset(), self._find_record(key)
        if offset >= 0:
            older_records = self._buffer[start:offset]
            self._buffer[start : offset + self._record_bytes] = bytes(self._record_bytes) + older_records

    def clear(self) -> None:
        start = self._get_start_offset()
        self._buffer[start:] = bytes(len(self._buffer) - start)

    def list_keys(self) -> list[int]:
        offsets = range(self._get_start_offset(), len(self._buffer), self._record_bytes)
        return [
            key for offset in offsets if (key := int.from_bytes(self._buffer[offset : offset + KEY_BYTES]))
        ]

    def _find_record(self, key: int) -> int:
        """Return the offset of the record with `key`, or -1."""
        pattern, start = key.to_bytes(KEY_BYTES), self._get_start_offset()
        offset = self._buffer.rfind(pattern, start) if key else -1
        while offset > 0 and offset % self._record_bytes:  # The match is not aligned to a record.
            offset = self._buffer.rfind(pattern, start, offset + 1)
        return offset


class UnboundedRecordCache(dict[int, bytes]):
    """Replaces `RecordCache`, whose search is linear, in a node that has no state budget."""

    get_value = dict[int, bytes].get
    set_value = dict[int, bytes].__setitem__
