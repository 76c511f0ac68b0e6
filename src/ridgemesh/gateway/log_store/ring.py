"""An append-only ring of record parts on flash, in constant memory.

A part's *position* is its offset in the sequence of all pages ever written. Its checksum covers that
position, so neither a torn write nor a part from before a wraparound is ever read.
"""

import struct
from collections.abc import Iterator
from zlib import crc32

from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import Flash
from ridgemesh.gateway.whitelist.journal import CHECKSUM_BYTES, append_checksum, has_valid_checksum

PAGE_BYTES = 16_384

_PAGE_HEADER = struct.Struct(">QQ")  # page number, released position
_PAGE_HEADER_BYTES = _PAGE_HEADER.size + CHECKSUM_BYTES
_PART_HEADER = struct.Struct(">HI")  # size, checksum


class PartRing:
    """Uses `page_count` pages from `base_offset` on. Every method may raise `StorageError`.

    A page is overwritten only if it ends at or before `released_position`, which the owner advances.
    """

    __slots__ = ("_base_offset", "_flash", "_page_count", "end_position", "released_position")

    def __init__(self, flash: Flash, base_offset: int, page_count: int) -> None:
        self._flash, self._base_offset, self._page_count = flash, base_offset, page_count
        headers = (
            flash.read(self._get_offset(i * PAGE_BYTES), _PAGE_HEADER_BYTES) for i in range(page_count)
        )
        valid_headers = (_PAGE_HEADER.unpack_from(header) for header in headers if has_valid_checksum(header))
        page_number, released_position = max(valid_headers, default=(0, 0))
        self.released_position: int = released_position
        while self._read_page(page_number + 1):  # Its header is damaged.
            page_number += 1
        self.end_position: int = page_number * PAGE_BYTES
        for position, part in self._read_page(page_number):
            self.end_position = position + _PART_HEADER.size + len(part)

    @property
    def start_position(self) -> int:
        """The start of the oldest page that has not been overwritten."""
        return max(-(-self.end_position // PAGE_BYTES) - self._page_count, 0) * PAGE_BYTES

    def get_retained_percent(self) -> int:
        retained_bytes = max(self.end_position - self.released_position, 0)
        return 100 * retained_bytes // (max(self._page_count - 1, 1) * PAGE_BYTES)

    def has_capacity(self, size_bytes: int) -> bool:
        page_number = self._get_next_position(size_bytes) // PAGE_BYTES
        return (page_number + 1 - self._page_count) * PAGE_BYTES <= self.released_position

    def append_part(self, part: bytes) -> int:
        """Store `part` durably, and return the number of bytes written. Check `has_capacity` first."""
        start = position = self._get_next_position(len(part))
        data = b""
        if start % PAGE_BYTES == 0:
            data = append_checksum(_PAGE_HEADER.pack(start // PAGE_BYTES, self.released_position))
            position += len(data)
        data += _PART_HEADER.pack(len(part), _compute_checksum(position, part)) + part
        self._flash.write(self._get_offset(start), data)
        self._flash.sync()
        self.end_position = start + len(data)
        return len(data)

    def iterate_parts(self, start_position: int, end_position: int) -> Iterator[tuple[int, bytes]]:
        """Yield the position and the bytes of each intact part that starts in that range, newest first."""
        start, end = max(start_position, self.start_position), min(end_position, self.end_position)
        for page_number in reversed(range(start // PAGE_BYTES, -(-end // PAGE_BYTES)) if start < end else ()):
            yield from (item for item in reversed(self._read_page(page_number)) if start <= item[0] < end)

    def copy_pages(self, target: "PartRing") -> None:
        """Copy into the empty `target`. If that has fewer pages, only released pages may be omitted."""
        target.end_position, target.released_position = self.end_position, self.released_position
        if target.start_position > max(self.released_position, self.start_position):
            unreleased_bytes = self.end_position - self.released_position
            raise StorageError(
                f"no two coordinators have {unreleased_bytes} bytes, which exceed the new size"
            )
        for position in range(max(self.start_position, target.start_position), self.end_position, PAGE_BYTES):
            target._flash.write(
                target._get_offset(position), self._flash.read(self._get_offset(position), PAGE_BYTES)
            )
        target._flash.sync()

    def _get_next_position(self, size_bytes: int) -> int:
        free_bytes = -self.end_position % PAGE_BYTES
        return self.end_position + (0 if _PART_HEADER.size + size_bytes <= free_bytes else free_bytes)

    def _get_offset(self, position: int) -> int:
        return self._base_offset + position % (self._page_count * PAGE_BYTES)

    def _read_page(self, page_number: int) -> list[tuple[int, bytes]]:
        """A damaged part is skipped. If its size is damaged, so is the rest of the page."""
        start = page_number * PAGE_BYTES
        page, offset, parts = self._flash.read(self._get_offset(start), PAGE_BYTES), _PAGE_HEADER_BYTES, []
        while offset + _PART_HEADER.size < PAGE_BYTES:
            size_bytes, checksum = _PART_HEADER.unpack_from(page, offset)
            if not size_bytes:
                break
            part = page[offset + _PART_HEADER.size : offset + _PART_HEADER.size + size_bytes]
            if checksum == _compute_checksum(start + offset, part):
                parts.append((start + offset, part))
            offset += _PART_HEADER.size + size_bytes
        return parts


def _compute_checksum(position: int, part: bytes) -> int:
    return crc32(position.to_bytes(8) + part)
