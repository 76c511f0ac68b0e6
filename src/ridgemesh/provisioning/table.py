"""A table as a spreadsheet program saves it: .xlsx, or any common separator and encoding, below any title."""

import csv
import io
import math
import re
import unicodedata
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from itertools import compress, count
from pathlib import Path
from typing import NamedTuple, TypeVar

from charset_normalizer import from_bytes

from ridgemesh.core.errors import InputError
from ridgemesh.node.files import read_binary_file
from ridgemesh.node.names import normalize_name
from ridgemesh.provisioning.workbook import UnreadableCell, read_sheets

FILE_BYTES_MAX = 16 * 2**20

_HEADER_LINE_MAX = 1000
_HEADER_LENGTH_MAX = 2**15
_COLUMN_COUNT_MAX = 1000
_DELIMITERS = ",;\t|"
_ENCODINGS = ["utf_8", "utf_16", "cp1252"]  # In order of priority.
_ZIP_SIGNATURE = b"PK\x03\x04"
_XLS_SIGNATURE = b"\xd0\xcf\x11\xe0"  # An encrypted .xlsx file has it too.
_ERROR_COUNT_MAX = 50
_INVISIBLE_PATTERN = re.compile("[\u00ad\u200b\u200e\u200f\u202a-\u202e\u2060\ufeff]")

_Row = TypeVar("_Row")


class TableFormat(NamedTuple):
    """`parse_heading` maps a normalized heading to one of `columns`. Other columns are ignored."""

    columns: Collection[str]
    parse_heading: Callable[[str], str]
    is_header: Callable[[set[str]], bool]
    missing_header_error: str
    empty_table_error: str
    repeatable_columns: Collection[str] = ()  # Each has the value of its last cell that is not blank.


class UniqueNames:
    """The names of one column so far. `label` is that column's name in an error."""

    def __init__(self, label: str) -> None:
        self._label = label
        self._line_numbers: dict[str, int] = {}

    def __len__(self) -> int:
        return len(self._line_numbers)

    def add_name(self, name: str, line_number: int) -> None:
        first_line_number = self._line_numbers.setdefault(normalize_name(name), line_number)
        if first_line_number != line_number:
            raise InputError(f"{self._label} {name!r} repeats that of line {first_line_number}")


def read_table(
    path: Path, table_format: TableFormat, parse_row: Callable[[dict[str, str], int], _Row]
) -> list[_Row]:
    """Call `parse_row` with each row's cells by column and its line number. One error lists all bad lines."""
    data = read_binary_file(path, FILE_BYTES_MAX)
    find_records = _find_sheet_records if data.startswith(_ZIP_SIGNATURE) else _find_csv_records
    try:
        return _parse_table(find_records(data, table_format), table_format, parse_row)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


def clean_cell(cell: str) -> str:
    visible_text = _INVISIBLE_PATTERN.sub("", cell)
    return " ".join(unicodedata.normalize("NFC", visible_text).split())


def normalize_keyword(cell: str) -> str:
    return re.sub(r"[\W_]", "", normalize_name(cell))


def _parse_header(cells: list[str], table_format: TableFormat) -> list[str]:
    return [table_format.parse_heading(normalize_keyword(cell)) for cell in cells]


def _is_header(cells: list[str], table_format: TableFormat) -> bool:
    return table_format.is_header(set(_parse_header(cells[:_COLUMN_COUNT_MAX], table_format)))


def _find_sheet_records(data: bytes, table_format: TableFormat) -> Iterator[tuple[int, list[str]]]:
    """Return the records from the header on, of the only sheet that has one."""
    tables = {}
    for title, records in read_sheets(data).items():
        is_header = (_is_header(cells, table_format) for _, cells in records[:_HEADER_LINE_MAX])
        if (header_index := next(compress(count(), is_header), None)) is not None:
            tables[title] = records[header_index:]
    if not tables:
        raise InputError(table_format.missing_header_error)
    if len(tables) > 1:
        raise InputError(f"the sheets {', '.join(map(repr, tables))} each have the table; hide all but one")
    (records,) = tables.values()
    # A note beside the table cannot be a misplaced separator, as it can in a CSV file.
    return ((number, cells[: len(records[0][1])]) for number, cells in records)


def _find_csv_records(data: bytes, table_format: TableFormat) -> Iterator[tuple[int, list[str]]]:
    """Return the records from the header on."""
    # The library's scores penalize symbols such as ° and ✓, so they neither reject nor rank a decoding.
    decodings = from_bytes(data, cp_isolation=_ENCODINGS, threshold=math.inf)
    decoding = min(decodings, key=lambda other: _ENCODINGS.index(other.encoding), default=None)
    if decoding is None or data.startswith(_XLS_SIGNATURE):
        raise InputError('it is not a CSV or .xlsx file; save the sheet as "CSV UTF-8"')
    lines = io.StringIO(str(decoding), newline=None).readlines()
    text, offset = "".join(lines), 0
    for line_index, line in enumerate(lines[:_HEADER_LINE_MAX]):
        header_text = text[offset : offset + _HEADER_LENGTH_MAX]  # A quoted heading can span several lines.
        offset += len(line)
        for delimiter in _DELIMITERS:
            with suppress(csv.Error):
                cells = next(csv.reader(io.StringIO(header_text), delimiter=delimiter, skipinitialspace=True))
                if _is_header(cells, table_format):
                    return _read_records(lines, line_index, delimiter)
    raise InputError(table_format.missing_header_error)


def _read_records(lines: list[str], start_index: int, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Yield each record with the number of its first line."""
    # Strict parsing reports an unclosed quote, which would otherwise consume every later row.
    padding = re.compile(f'(?<=") +(?=[{delimiter}]|$)')
    trimmed_lines = (padding.sub("", line) for line in lines[start_index:])
    reader = csv.reader(trimmed_lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    line_number = start_index + 1
    try:
        for cells in reader:
            yield line_number, cells
            line_number = start_index + reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"line {line_number}: invalid quoting: {error}") from error


def _parse_table(
    records: Iterator[tuple[int, list[str]]],
    table_format: TableFormat,
    parse_row: Callable[[dict[str, str], int], _Row],
) -> list[_Row]:
    line_number, header_cells = next(records)
    header = _parse_header(header_cells, table_format)
    for column in table_format.columns:
        if header.count(column) > 1 and column not in table_format.repeatable_columns:
            raise InputError(f"line {line_number}: column {column!r} appears {header.count(column)} times")
    rows, errors = [], []
    try:
        for line_number, cells in records:
            try:
                if cells != header_cells and any(map(clean_cell, cells)):
                    rows.append(parse_row(_map_cells(cells, header, table_format.columns), line_number))
            except InputError as error:
                errors.append(f"line {line_number}: {error}")
            if len(errors) == _ERROR_COUNT_MAX:
                raise InputError(f"the lines after {line_number} were not checked")
    except InputError as error:
        errors.append(str(error))
    if errors:
        raise InputError(errors[0] if len(errors) == 1 else "\n  ".join(["it has these errors:", *errors]))
    if not rows:
        raise InputError(table_format.empty_table_error)
    return rows


def _map_cells(cells: list[str], header: list[str], columns: Collection[str]) -> dict[str, str]:
    if any(map(clean_cell, cells[len(header) :])):
        raise InputError(f"row has {len(cells)} cells, but the header has {len(header)}")
    values = dict.fromkeys(columns, "")
    for column, cell in zip(header, cells, strict=False):
        if column in values:
            if isinstance(cell, UnreadableCell):
                raise InputError(
                    f"{column} is the date or error {cell}; format the cell as text, and retype it"
                )
            values[column] = clean_cell(cell) or values[column]
    return values
