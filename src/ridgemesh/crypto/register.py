"""Fixed tables on a disk, in which a node stores the statement and the certificates that it has verified.

They use no memory while the disk works. A change takes effect immediately and stays in memory until it is
saved, so that a revocation also applies on a failed disk. Without a disk, all tables stay in memory.
"""

import struct
from collections.abc import Iterator
from typing import NamedTuple
from zlib import crc32

from ridgemesh.core.ports import Flash
from ridgemesh.crypto.certificate import CERTIFICATE_BYTES_MAX
from ridgemesh.crypto.statement import PAGE_BYTES_MAX, PAGE_COUNT_MAX

ADDRESS_COUNT = 8192
ARCHIVE_COUNT = 24_576  # Certificates whose short address was reissued. Their slots follow the others.

_BLOCK_BYTES = 4096
_EMPTY_BLOCK = bytes(_BLOCK_BYTES)
_SLOT_HEADER = struct.Struct(">HI")  # size, CRC-32


class Table(NamedTuple):
    offset: int
    item_bytes: int
    item_count: int

    @property
    def end(self) -> int:
        return self.offset + self.item_bytes * self.item_count


_SLOT_BYTES = _SLOT_HEADER.size + CERTIFICATE_BYTES_MAX
REVOCATION_EPOCHS = Table(0, 2, ADDRESS_COUNT)
# Columns that are derived from `CERTIFICATES`.
ROLES = Table(REVOCATION_EPOCHS.end, 1, ADDRESS_COUNT)
FINGERPRINTS = Table(ROLES.end, 1, ADDRESS_COUNT)
ADDRESS_PREFIXES = Table(FINGERPRINTS.end, 2, ADDRESS_COUNT + ARCHIVE_COUNT)
# Tables of slots, each with a checksum.
SINGLETONS = Table(ADDRESS_PREFIXES.end, _SLOT_BYTES, 5)
PARTIAL_CERTIFICATES = Table(SINGLETONS.end, _SLOT_BYTES + 4, 8)
PAGES = Table(PARTIAL_CERTIFICATES.end, _SLOT_HEADER.size + PAGE_BYTES_MAX, PAGE_COUNT_MAX)
CERTIFICATES = Table(PAGES.end, _SLOT_BYTES, ADDRESS_COUNT + ARCHIVE_COUNT)

HEAD_SLOTS = 0, 1  # A new head never overwrites that of the newest complete statement.
COMMAND_KEY_SLOT, ARCHIVE_COUNT_SLOT, SNAPSHOT_HASH_SLOT = 2, 3, 4


class Register:
    def __init__(self, flash: Flash | None = None) -> None:
        self._flash = flash
        self._unsaved_blocks: dict[int, bytes] = {}  # By index.

    def __copy__(self) -> "Register":
        duplicate = Register(self._flash)
        duplicate._unsaved_blocks = dict(self._unsaved_blocks)
        return duplicate

    @property
    def is_saved(self) -> bool:
        return self._flash is None or not self._unsaved_blocks

    def save_changes(self, is_durable: bool) -> None:
        """May raise `StorageError`. Unless `is_durable`, a power loss can discard any part of the changes."""
        if self._flash is None or not self._unsaved_blocks:
            return
        for index, block in sorted(self._unsaved_blocks.items()):
            self._flash.write(index * _BLOCK_BYTES, block)
        if is_durable:
            self._flash.sync()
        self._unsaved_blocks.clear()

    def read_items(self, table: Table, index: int, count: int = 1) -> bytes:
        offset, size_bytes = table.offset + index * table.item_bytes, count * table.item_bytes
        if self._flash and not self._unsaved_blocks:
            return self._flash.read(offset, size_bytes)
        first_index, start = divmod(offset, _BLOCK_BYTES)
        if start + size_bytes <= _BLOCK_BYTES:
            return self._read_block(first_index)[start : start + size_bytes]
        indexes = range(first_index, (offset + size_bytes - 1) // _BLOCK_BYTES + 1)
        return b"".join(map(self._read_block, indexes))[start : start + size_bytes]

    def write_items(self, table: Table, index: int, data: bytes) -> None:
        assert 0 <= index <= table.item_count - len(data) / table.item_bytes
        block_index, start = divmod(table.offset + index * table.item_bytes, _BLOCK_BYTES)
        while data:
            block, part = self._read_block(block_index), data[: _BLOCK_BYTES - start]
            if block[start : start + len(part)] != part:
                self._unsaved_blocks[block_index] = block[:start] + part + block[start + len(part) :]
            block_index, start, data = block_index + 1, 0, data[len(part) :]

    def find_items(self, table: Table, item: bytes, count: int) -> Iterator[int]:
        """Yield the indexes of `item` among the first `count` of `table`."""
        column, offset = self.read_items(table, 0, count), -1
        while (offset := column.find(item, offset + 1)) >= 0:
            if offset % table.item_bytes == 0:
                yield offset // table.item_bytes

    def read_slot(self, table: Table, index: int) -> bytes:
        """Return no bytes if the slot is empty or damaged."""
        slot = self.read_items(table, index)
        size_bytes, checksum = _SLOT_HEADER.unpack_from(slot)
        data = slot[_SLOT_HEADER.size : _SLOT_HEADER.size + size_bytes]
        return data if crc32(data) == checksum else b""

    def write_slot(self, table: Table, index: int, data: bytes) -> None:
        assert _SLOT_HEADER.size + len(data) <= table.item_bytes
        self.write_items(table, index, _SLOT_HEADER.pack(len(data), crc32(data)) + data)

    def _read_block(self, index: int) -> bytes:
        if block := self._unsaved_blocks.get(index):
            return block
        return self._flash.read(index * _BLOCK_BYTES, _BLOCK_BYTES) if self._flash else _EMPTY_BLOCK
