"""A fixed-capacity map from 16-byte hashes to small integers, with no unused slots."""

import math
from bisect import bisect_right
from collections.abc import Iterator

from ridgemesh.core.arena import Arena, Region
from ridgemesh.core.sizes import ADDRESS_BYTES

BUCKET_COUNT = 256
CAPACITY_MAX = 0xFFFF
SUFFIX_BYTES = ADDRESS_BYTES - 1
BLOCK_ROW_COUNT = 50
LENT_BLOCK_COUNT_MAX = 16  # 12,000 bytes, which take the radio about five minutes.


def compute_table_bytes(capacity: int, value_bits: int, spare_row_count: int = 0) -> int:
    row_count = capacity + spare_row_count
    return row_count * SUFFIX_BYTES + _round_to_bytes(capacity * value_bits) + _compute_index_bytes(row_count)


def _round_to_bytes(bit_count: int) -> int:
    return bit_count + 7 >> 3


def _compute_index_bytes(capacity: int) -> int:
    return (BUCKET_COUNT + 1) * (2 if capacity > 0xFF else 1)


class HashTable:
    """Rows are contiguous and grouped by the key's first byte, which is therefore not stored.

    Bucket `b` holds rows `index[b]` to `index[b + 1]`. A row is the other 15 key bytes. Values are
    bit-packed in row order in a separate buffer.
    The boundary filter reads `index`, `rows` and `row_bytes` directly. A cache may borrow the unused rows,
    of which there are always `spare_row_count`. A row that becomes unused is zeroed.
    """

    def __init__(
        self, arena: Arena, name: str, capacity: int, value_bits: int, spare_row_count: int = 0
    ) -> None:
        assert capacity <= CAPACITY_MAX
        self.capacity = capacity
        self.row_bytes = SUFFIX_BYTES
        self.rows = arena.allocate_buffer(name, (capacity + spare_row_count) * self.row_bytes)
        index_bytes = _compute_index_bytes(capacity + spare_row_count)
        index = memoryview(arena.allocate_buffer(f"{name}_index", index_bytes))
        self.index = index.cast("H") if index_bytes > BUCKET_COUNT + 1 else index
        self._value_bits = value_bits
        self._value_mask = (1 << value_bits) - 1
        self._values = arena.allocate_buffer(f"{name}_values", _round_to_bytes(capacity * value_bits))

    def __len__(self) -> int:
        return self.index[BUCKET_COUNT] - self.index[0]

    @property
    def end_offset(self) -> int:
        """The offset in `rows` after the last row that is in use."""
        return self.index[BUCKET_COUNT] * self.row_bytes

    def has_free_rows(self, row_count: int) -> bool:
        return len(self) + row_count <= self.capacity

    def get_value(self, key: bytes) -> int | None:
        row = self._find_row(key)
        return None if row < 0 else self._read_value(row)

    def set_value(self, key: bytes, value: int) -> None:
        """Insert or update `key`. The caller has checked that a new key fits."""
        assert 0 <= value <= self._value_mask, f"{value=} does not fit {self._value_bits} bits"
        row = self._find_row(key)
        if row < 0:
            assert self.has_free_rows(1), f"table is full at {len(self)} rows"
            row = self.index[key[0] + 1]
            self._shift_rows(key[0], row, 1)
            self.rows[row * SUFFIX_BYTES : (row + 1) * SUFFIX_BYTES] = key[1:]
        self._write_bits((row - self.index[0]) * self._value_bits, self._value_bits, value)

    def remove_key(self, key: bytes) -> None:
        row = self._find_row(key)
        if row >= 0:
            self._shift_rows(key[0], row + 1, -1)

    def list_bucket(self, bucket: int) -> list[tuple[bytes, int]]:
        """Return the (key, value) pairs whose key starts with the byte `bucket`."""
        return [
            (
                bytes([bucket]) + self.rows[row * SUFFIX_BYTES : (row + 1) * SUFFIX_BYTES],
                self._read_value(row),
            )
            for row in range(self.index[bucket], self.index[bucket + 1])
        ]

    def iterate_items(self, mask: int | None = None) -> Iterator[tuple[bytes, int]]:
        """Yield every (key, value), or those with a bit of `mask` set in the value.

        The caller may update or remove the current key.
        """
        index = self.index
        row = index[0]
        while row < index[BUCKET_COUNT]:
            if mask is None or self._read_value(row) & mask:
                bucket = bisect_right(index, row) - 1
                yield from [item for item in self.list_bucket(bucket) if mask is None or item[1] & mask]
                row = index[bucket + 1]
            else:
                row += 1

    def _read_value(self, row: int) -> int:
        return self._read_bits((row - self.index[0]) * self._value_bits, self._value_bits)

    def _read_bits(self, start_bit: int, bit_count: int) -> int:
        data = self._values[start_bit >> 3 : start_bit + bit_count + 7 >> 3]
        return int.from_bytes(data, "little") >> (start_bit & 7) & (1 << bit_count) - 1

    def _write_bits(self, start_bit: int, bit_count: int, value: int) -> None:
        start, end = start_bit >> 3, _round_to_bytes(start_bit + bit_count)
        difference = (self._read_bits(start_bit, bit_count) ^ value) << (start_bit & 7)
        updated = int.from_bytes(self._values[start:end], "little") ^ difference
        self._values[start:end] = updated.to_bytes(end - start, "little")

    def _find_row(self, key: bytes) -> int:
        """Return the row of `key`, or -1."""
        assert len(key) == ADDRESS_BYTES
        end = self.index[key[0] + 1] * self.row_bytes
        offset = self.rows.find(key[1:], self.index[key[0]] * self.row_bytes, end)
        while offset > 0 and offset % self.row_bytes:  # The match is not aligned to a row.
            offset = self.rows.find(key[1:], offset + 1, end)
        return offset // self.row_bytes

    def _shift_rows(self, bucket: int, first_row: int, row_delta: int) -> None:
        start_bit = (first_row - self.index[0]) * self._value_bits
        bit_count = len(self) * self._value_bits - start_bit
        self._write_bits(
            start_bit + row_delta * self._value_bits, bit_count, self._read_bits(start_bit, bit_count)
        )
        offset, end, distance = first_row * self.row_bytes, self.end_offset, row_delta * self.row_bytes
        view = memoryview(self.rows)
        view[offset + distance : end + distance] = view[offset:end]
        if distance < 0:
            view[end + distance : end] = bytes(-distance)
        for later_bucket in range(bucket + 1, BUCKET_COUNT + 1):
            self.index[later_bucket] += row_delta


class LendingHashTable(HashTable):
    """Keeps its rows behind a `region` of `own_row_count` spare rows, to which it lends unused blocks.

    It lends only the blocks that neither its entries nor `cache_bytes` at its end need. A growing table
    therefore takes them back long before it has to have them, which gives the borrower time to drain.
    """

    def __init__(
        self,
        arena: Arena,
        name: str,
        capacity: int,
        value_bits: int,
        spare_row_count: int,
        *,
        own_row_count: int,
        cache_bytes: int,
    ) -> None:
        self._own_row_count, self._cache_row_count = own_row_count, _count_rows(cache_bytes)
        super().__init__(arena, name, capacity, value_bits, spare_row_count)
        self.region = Region(self.rows, 0)
        self._resize_region()

    def has_free_rows(self, row_count: int) -> bool:
        borrowed_row_count = max(0, _count_rows(self.region.used_bytes) - self._own_row_count)
        return super().has_free_rows(row_count + borrowed_row_count)

    def set_value(self, key: bytes, value: int) -> None:
        if self._find_row(key) < 0:
            self._resize_region()
        super().set_value(key, value)

    def remove_key(self, key: bytes) -> None:
        super().remove_key(key)
        self._resize_region()

    def _resize_region(self) -> None:
        unused_row_count = max(0, self.capacity - len(self) - 1 - self._cache_row_count)
        block_count = min(unused_row_count // BLOCK_ROW_COUNT, LENT_BLOCK_COUNT_MAX)
        row_count = self._own_row_count + block_count * BLOCK_ROW_COUNT
        self.region.limit_bytes = row_count * self.row_bytes
        if row_delta := max(row_count, _count_rows(self.region.used_bytes)) - self.index[0]:
            start, distance = self.index[0] * self.row_bytes, row_delta * self.row_bytes
            data, padding = self.rows[start : self.end_offset], bytes(abs(distance))
            start += min(distance, 0)
            self.rows[start : start + len(data) + len(padding)] = (
                padding + data if distance > 0 else data + padding
            )
            for bucket in range(BUCKET_COUNT + 1):
                self.index[bucket] += row_delta


def _count_rows(size_bytes: int) -> int:
    return math.ceil(size_bytes / SUFFIX_BYTES)
