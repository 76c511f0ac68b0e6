"""Reads rows from the leaf pages of a database and its write-ahead log, without SQLite and without writing.

SQL reaches a row only through the header, the schema and every page above it, and Python's `sqlite3` does
not include SQLite's recovery extension. The file format is in the SQLite manual.
"""

import os
import struct
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, suppress
from functools import lru_cache
from pathlib import Path
from statistics import median_low
from typing import Any, BinaryIO, NamedTuple

from ridgemesh.messaging.store.free_list import generate_free_page_numbers
from ridgemesh.messaging.store.wal import PAGE_BYTES_DEFAULT, get_wal_size_bytes, read_sectors, read_wal

_MAGIC = b"SQLite format 3\0"
_FILE_HEADER = struct.Struct(">16sH2sB11xI24xi36x")
_PAGE_HEADER = struct.Struct(">BHHHB")  # kind, first free block, cell count, first cell, fragmented bytes
_INDEX_INTERIOR, _TABLE_INTERIOR, _INDEX_LEAF, _TABLE_LEAF = 2, 5, 10, 13
_FLOAT_TYPE, _ZERO_TYPE, _BLOB_TYPE_MIN = 7, 8, 12
_VALUE_BYTES = (0, 1, 2, 3, 4, 6, 8, 8, 0, 0)  # By serial type. 10 and 11 are invalid.
_PARSE_ERRORS = (IndexError, ValueError, struct.error)
_RECORD_HEADER_BYTES_MAX = 127
_CELL_BYTES_MIN = 4


class _FileHeader(NamedTuple):
    magic: bytes
    page_bytes: int
    journal_versions: bytes
    reserved_bytes: int
    first_trunk_number: int
    schema_version: int


class RawRecord(NamedTuple):
    """`classes` has a letter for each value: null, integer, real, text or blob. A text is not decoded."""

    row_id: int
    classes: str
    values: list[Any]


class RecordChecks(NamedTuple):
    is_recognized: Callable[[RawRecord], bool]
    count_checksums: Callable[[RawRecord], int]  # Those that match, or 0 if one does not.


class _Cell(NamedTuple):
    row_id: int
    payload: bytes
    size_bytes: int


def has_file_damage(path: Path) -> bool:
    """Find the damage at `path` that SQLite would conceal, or take for a fault of the host."""
    return has_header_damage(path) or bool(read_wal(path).damage)


def has_header_damage(path: Path) -> bool:
    """An empty file counts, and so does a missing one that has a write-ahead log."""
    try:
        with path.open("rb") as file:
            page, is_readable = read_sectors(file, 0, PAGE_BYTES_DEFAULT)
    except FileNotFoundError:
        return get_wal_size_bytes(path) > 0
    versions = _FileHeader._make(_FILE_HEADER.unpack_from(page)).journal_versions
    return not is_readable or versions not in (b"\1\1", b"\2\2")


class PageReader:
    """`names` are those of the tables and indexes that the database may have."""

    def __init__(self, path: Path, names: Collection[str], resources: ExitStack) -> None:
        self._file: BinaryIO = resources.enter_context(
            (path if path.exists() else Path(os.devnull)).open("rb")
        )
        page = read_sectors(self._file, 0, 2**15)[0]
        header = _FileHeader._make(_FILE_HEADER.unpack_from(page))
        is_size_valid = header.magic == _MAGIC and header.page_bytes in (2**power for power in range(9, 16))
        self._page_bytes = self._usable_bytes = header.page_bytes if is_size_valid else PAGE_BYTES_DEFAULT
        if not any(page[self._page_bytes - header.reserved_bytes : self._page_bytes]):
            self._usable_bytes -= header.reserved_bytes
        page_count = -(-os.fstat(self._file.fileno()).st_size // self._page_bytes)
        self._images: dict[int, tuple[BinaryIO, int]] = {}  # The file and offset of each page in the log.
        if frames := read_wal(path).frames:
            log_file = resources.enter_context(path.with_name(f"{path.name}-wal").open("rb"))
        for frame in frames:
            # A damaged frame may name the wrong page. It and what it replaces also get negative numbers.
            image, number = (log_file, frame.page_offset), frame.page_number
            if frame.is_valid:
                self._images.pop(-number, None)
            else:
                self._images[-(2**32) - frame.page_offset] = image
            if number:
                if not frame.is_valid:
                    self._images.setdefault(-number, self._locate_page(number))
                self._images[number] = image
        numbers = {*range(1, page_count + 1), *self._images}
        if frames and frames[-1].is_valid and frames[-1].page_count:
            numbers = {number for number in numbers if number <= frames[-1].page_count}

        header = _FileHeader._make(_FILE_HEADER.unpack_from(self._read_page(1)))
        self.schema_version = header.schema_version if header.magic == _MAGIC else 0
        self._kinds = {number: self._read_page(number)[_get_header_offset(number)] for number in numbers}
        self._trees = {"sqlite_master": self._walk_tree(1)}
        self.definitions: dict[bytes, bytes] = {}
        for name, root_number, sql in self._generate_definitions():
            if sql:
                self.definitions[name] = sql
            if (tree_name := name.decode(errors="replace")) in names:
                self._trees[tree_name] = self._walk_tree(root_number)
        free_numbers = generate_free_page_numbers(self._read_page, header.first_trunk_number)
        self._orphans = numbers.difference(*self._trees.values(), free_numbers)

    def generate_records(
        self, name: str, has_row_ids: bool, includes_orphans: bool, checks: RecordChecks | None = None
    ) -> Iterator[RawRecord]:
        """Yield the records of a table or index, a table's in order of row id. Some may be of another one.

        With `includes_orphans`, those of the pages that no root leads to are among them. An outdated
        version of a row may precede the current one. With `checks`, a bit of a row's header is corrected.
        """
        numbers = sorted(self._trees.get(name, set()) | (self._orphans if includes_orphans else set()))
        if has_row_ids:
            tree = self._trees.get(name, ())
            numbers = [n for n in numbers if n < 0 or n in tree or self._kinds[n] == _TABLE_LEAF]
            numbers.sort(key=lambda n: median_low([cell.row_id for cell in self._list_rows(n)] or [0]))
        for number in numbers:
            records = list(map(_parse_record, (self._list_rows if has_row_ids else self._list_keys)(number)))
            if checks and number in self._trees.get(name, ()) and self._kinds.get(number) == _TABLE_LEAF:
                page = self._read_page(number)
                offsets = _list_cell_offsets(page, 0)
                if sum(map(checks.is_recognized, records)) == len(offsets) - 1:
                    records += filter(
                        None, (self._correct_header(page, offset, checks) for offset in offsets)
                    )
                    records.sort(key=lambda record: record.row_id)
            yield from records

    def _correct_header(self, page: bytes, start: int, checks: RecordChecks) -> RawRecord | None:
        """Return the unreadable row at `start`, if exactly one flip of a bit in its header verifies it."""

        def parse_row(data: bytes) -> RawRecord | None:
            with suppress(*_PARSE_ERRORS):
                if checks.is_recognized(record := _parse_record(self._parse_cell(data, start, True))):
                    return record
            return None

        if parse_row(page):
            return None
        candidates = (
            parse_row(page[:offset] + bytes([page[offset] ^ 1 << bit]) + page[offset + 1 :])
            for offset in range(start, min(start + _RECORD_HEADER_BYTES_MAX, len(page)))
            for bit in range(8)
        )
        counts = [(checks.count_checksums(record), record) for record in candidates if record]
        count_max = max([1, *(count for count, _ in counts)])
        verified = [record for count, record in counts if count == count_max]
        return verified[0] if len(verified) == 1 else None

    def is_tree_complete(self, table: str) -> bool:
        """Return whether every page of `table`, which has row ids, is well formed."""
        return table in self._trees and all(
            self._kinds.get(number) == _TABLE_INTERIOR or self._parse_table_leaf(number) is not None
            for number in self._trees[table]
        )

    def _generate_definitions(self) -> Iterator[tuple[bytes, int, bytes | None]]:
        for number, kind in sorted(self._kinds.items()):
            if number in self._trees["sqlite_master"] or (
                kind == _TABLE_LEAF and b"CREATE " in self._read_page(number)
            ):
                for _, classes, values in map(_parse_record, self._list_rows(number)):
                    if classes in ("tttit", "tttin"):
                        yield values[1], values[3], values[4]

    def _locate_page(self, number: int) -> tuple[BinaryIO, int]:
        return self._images.get(number) or (self._file, (number - 1) * self._page_bytes)

    def _read_page(self, number: int) -> bytes:
        return read_sectors(*self._locate_page(number), self._usable_bytes)[0]

    def _walk_tree(self, root_number: int) -> set[int]:
        numbers: set[int] = set()
        unvisited = [root_number]
        while unvisited:
            if (number := unvisited.pop()) <= 0 or number in numbers:
                continue
            numbers.add(number)
            if self._kinds.get(number) in (_INDEX_INTERIOR, _TABLE_INTERIOR):
                page, start = self._read_page(number), _get_header_offset(number)
                offsets = start + _PAGE_HEADER.size, *_list_cell_offsets(page, start)
                unvisited += (int.from_bytes(page[offset : offset + 4]) for offset in offsets)
        return numbers

    def _list_keys(self, number: int) -> list[_Cell]:
        cells = []
        if (kind := self._kinds.get(number)) in (_INDEX_INTERIOR, _INDEX_LEAF):
            page = self._read_page(number)
            for offset in _list_cell_offsets(page, 0):
                with suppress(*_PARSE_ERRORS):
                    cells.append(self._parse_cell(page, offset + 4 * (kind == _INDEX_INTERIOR), False))
        return cells

    def _list_rows(self, number: int) -> list[_Cell]:
        """Without a valid list of its cells, a page is searched for them at every offset."""
        if (cells := self._parse_table_leaf(number)) is not None:
            return cells
        page, cells, offset = self._read_page(number), [], 0
        while offset < len(page):
            if page[offset]:
                with suppress(*_PARSE_ERRORS):
                    cells.append(self._parse_cell(page, offset, True))
                    offset += cells[-1].size_bytes - 1
            offset += 1
        return sorted(cells)

    def _parse_table_leaf(self, number: int) -> list[_Cell] | None:
        """Return None unless the cells and the free space account for every byte of the page."""
        page, start = self._read_page(number), _get_header_offset(number)
        kind, block_offset, _, free_bytes, fragment_bytes = _PAGE_HEADER.unpack_from(page, start)
        with suppress(*_PARSE_ERRORS):
            while block_offset and free_bytes <= len(page):
                block_offset, block_bytes = struct.unpack_from(">HH", page, block_offset)
                free_bytes += max(block_bytes, 1)
            cells = [self._parse_cell(page, offset, True) for offset in _list_cell_offsets(page, start)]
            if kind == _TABLE_LEAF and free_bytes + fragment_bytes + sum(c.size_bytes for c in cells) == len(
                page
            ):
                return cells
        return None

    def _parse_cell(self, page: bytes, start: int, has_row_id: bool) -> _Cell:
        payload_bytes, offset = _parse_varint(page, start)
        row_id, offset = _parse_varint(page, offset) if has_row_id else (0, offset)
        if _parse_record_header(page[offset : offset + page[offset]])[2] != payload_bytes:
            raise ValueError(f"the record's header contradicts {payload_bytes=}")
        local_bytes, overflow_bytes = payload_bytes, len(page) - 4
        local_bytes_max = len(page) - 35 if has_row_id else (len(page) - 12) * 64 // 255 - 23
        if payload_bytes > local_bytes_max:
            local_bytes_min = (len(page) - 12) * 32 // 255 - 23
            local_bytes = local_bytes_min + (payload_bytes - local_bytes_min) % overflow_bytes
            local_bytes = local_bytes if local_bytes <= local_bytes_max else local_bytes_min
        end = offset + local_bytes
        payload, next_number = bytearray(page[offset:end]), int.from_bytes(page[end : end + 4])
        if end > len(page) or payload_bytes > len(self._kinds) * len(page):
            raise ValueError(f"{payload_bytes=} exceeds the page or the file")
        while len(payload) < payload_bytes and next_number in self._kinds:
            overflow_page = self._read_page(next_number)
            payload += overflow_page[4:]
            next_number = int.from_bytes(overflow_page[:4])
        size_bytes = max(end + 4 * (local_bytes < payload_bytes) - start, _CELL_BYTES_MIN)
        return _Cell(row_id, bytes(payload[:payload_bytes]).ljust(payload_bytes, b"\0"), size_bytes)


def _get_header_offset(page_number: int) -> int:
    return _FILE_HEADER.size if abs(page_number) == 1 else 0


def _list_cell_offsets(page: bytes, start: int) -> list[int]:
    kind, _, cell_count, _, _ = _PAGE_HEADER.unpack_from(page, start)
    start += _PAGE_HEADER.size + 4 * (kind in (_INDEX_INTERIOR, _TABLE_INTERIOR))
    cell_count = min(cell_count, (len(page) - start) // 2)
    return list(dict.fromkeys(struct.unpack_from(f">{cell_count}H", page, start)))


def _parse_varint(data: bytes, start: int) -> tuple[int, int]:
    """Return the value and its end. No size or row id in this database needs the ninth byte."""
    value = 0
    for offset in range(start, start + 8):
        value = value << 7 | data[offset] & 0x7F
        if data[offset] < 0x80:
            return value, offset + 1
    raise ValueError(f"the integer at {start=} is too long")


@lru_cache(1024)
def _parse_record_header(header: bytes) -> tuple[str, list[tuple[int, slice]], int]:
    """Return the storage classes, the serial type and range of each value, and the size of the record."""
    if not 1 < len(header) <= _RECORD_HEADER_BYTES_MAX:
        raise ValueError(f"no table has a record header of {len(header)} bytes")
    classes, fields, offset, end = "", [], 1, len(header)
    while offset < len(header):
        serial_type, offset = _parse_varint(header, offset)
        is_string = serial_type >= _BLOB_TYPE_MIN
        size_bytes = (serial_type - _BLOB_TYPE_MIN) // 2 if is_string else _VALUE_BYTES[serial_type]
        classes += "bt"[serial_type % 2] if is_string else "niiiiiirii"[serial_type]
        fields.append((serial_type, slice(end, end := end + size_bytes)))
    return classes, fields, end


def _parse_record(cell: _Cell) -> RawRecord:
    payload = cell.payload
    classes, fields, _ = _parse_record_header(payload[: payload[0]])
    return RawRecord(
        cell.row_id, classes, [_parse_value(kind, payload[span]) if kind else None for kind, span in fields]
    )


def _parse_value(serial_type: int, data: bytes) -> object:
    if serial_type >= _BLOB_TYPE_MIN:
        return data
    if serial_type == _FLOAT_TYPE:
        return struct.unpack(">d", data)[0]
    return int.from_bytes(data, signed=True) if data else serial_type - _ZERO_TYPE
