"""A fixed-capacity map from 16-byte hashes to small integers, with no unused slots."""

from bisect import bisect_right
from collections.abc import Iterator

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.identity import ADDRESS_BYTES

BUCKET_COUNT = 256
CAPACITY_MAX = 0xFFFF
SUFFIX_BYTES = ADDRESS_BYTES - 1


def compute_table_bytes(capacity: int, value_bytes: int) -> int:
    return capacity * (SUFFIX_BYTES + value_bytes) + _compute_index_bytes(capacity)


def _compute_index_bytes(capacity: int) -> int:
    return (BUCKET_COUNT + 1) * (2 if capacity > 0xFF else 1)


class HashTable:
    """Rows are contiguous and grouped by the key's first byte, which is therefore not stored.

    Bucket `b` holds rows `index[b]` to `index[b + 1]`. A row is the other 15 key bytes, then the value.
    The boundary filter reads `index`, `rows` and `row_bytes` directly.
    """

    def __init__(self, arena: Arena, name: str, capacity: int, value_bytes: int) -> None:
        assert capacity <= CAPACITY_MAX
        self.capacity = capacity
        self.row_bytes = SUFFIX_BYTES + value_bytes
        self.rows = arena.allocate_buffer(name, capacity * self.row_bytes)
        index = memoryview(arena.allocate_buffer(f"{name}_index", _compute_index_bytes(capacity)))
        self.index = index.cast("H") if capacity > 0xFF else index

    def __len__(self) -> int:
        return self.index[BUCKET_COUNT]

    def get_value(self, key: bytes) -> int | None:
        offset = self._find_offset(key)
        return None if offset < 0 else self._read_value(offset)

    def set_value(self, key: bytes, value: int) -> None:
        """Insert or update `key`. The caller has checked that a new key fits."""
        row = key[1:] + value.to_bytes(self.row_bytes - SUFFIX_BYTES)
        offset = self._find_offset(key)
        if offset < 0:
            assert len(self) < self.capacity, f"table is full at {self.capacity} rows"
            offset = self.index[key[0] + 1] * self.row_bytes
            self._shift_rows(key[0], offset, 1)
        self.rows[offset : offset + self.row_bytes] = row

    def remove_key(self, key: bytes) -> None:
        offset = self._find_offset(key)
        if offset >= 0:
            self._shift_rows(key[0], offset + self.row_bytes, -1)

    def list_bucket(self, bucket: int) -> list[tuple[bytes, int]]:
        """Return the (key, value) pairs whose key starts with the byte `bucket`."""
        start, end = self.index[bucket] * self.row_bytes, self.index[bucket + 1] * self.row_bytes
        return [
            (bytes([bucket]) + self.rows[offset : offset + SUFFIX_BYTES], self._read_value(offset))
            for offset in range(start, end, self.row_bytes)
        ]

    def iterate_items(self, mask: int | None = None) -> Iterator[tuple[bytes, int]]:
        """Yield every (key, value), or those with a bit of `mask` set in the value.

        The caller may update or remove the current key.
        """
        index, rows, row_bytes = self.index, self.rows, self.row_bytes
        row = 0
        while row < index[BUCKET_COUNT]:
            offset = row * row_bytes
            if mask is None or int.from_bytes(rows[offset + SUFFIX_BYTES : offset + row_bytes]) & mask:
                bucket = bisect_right(index, row) - 1
                yield from [item for item in self.list_bucket(bucket) if mask is None or item[1] & mask]
                row = index[bucket + 1]
            else:
                row += 1

    def _read_value(self, offset: int) -> int:
        return int.from_bytes(self.rows[offset + SUFFIX_BYTES : offset + self.row_bytes])

    def _find_offset(self, key: bytes) -> int:
        assert len(key) == ADDRESS_BYTES
        end = self.index[key[0] + 1] * self.row_bytes
        offset = self.rows.find(key[1:], self.index[key[0]] * self.row_bytes, end)
        while offset > 0 and offset % self.row_bytes:  # The match is not aligned to a row.
            offset = self.rows.find(key[1:], offset + 1, end)
        return offset

    def _shift_rows(self, bucket: int, offset: int, row_delta: int) -> None:
        end, distance = len(self) * self.row_bytes, row_delta * self.row_bytes
        view = memoryview(self.rows)
        view[offset + distance : end + distance] = view[offset:end]
        for later_bucket in range(bucket + 1, BUCKET_COUNT + 1):
            self.index[later_bucket] += row_delta
