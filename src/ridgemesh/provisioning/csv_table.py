"""A table as a spreadsheet program saves it: any common separator and encoding, below any title rows."""

import csv
import io
import math
import re
import unicodedata
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, TypeVar

from charset_normalizer import from_bytes

from ridgemesh.core.errors import InputError
from ridgemesh.node.files import read_binary_file
from ridgemesh.node.names import normalize_name

FILE_BYTES_MAX = 16 * 2**20

_HEADER_LINE_MAX = 1000
_HEADER_LENGTH_MAX = 2**15
_COLUMN_COUNT_MAX = 1000
_DELIMITERS = ",;\t|"
_ENCODINGS = ["utf_8", "utf_16", "cp1252"]  # In order of priority.
_WORKBOOK_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")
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
    """Call `parse_row` with each row's cells by column and its line number. Errors name the file and line."""
    data = read_binary_file(path, FILE_BYTES_MAX)
    # The library's scores penalize symbols such as ° and ✓, so they neither reject nor rank a decoding.
    decodings = from_bytes(data, cp_isolation=_ENCODINGS, threshold=math.inf)
    text = min(decodings, key=lambda decoding: _ENCODINGS.index(decoding.encoding), default=None)
    if text is None or data.startswith(_WORKBOOK_SIGNATURES):
        raise InputError(f'{path} is not a CSV file; save the sheet as "CSV UTF-8"')
    try:
        return _parse_table(_find_records(str(text), table_format), table_format, parse_row)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


def clean_cell(cell: str) -> str:
    visible_text = _INVISIBLE_PATTERN.sub("", cell)
    return " ".join(unicodedata.normalize("NFC", visible_text).split())


def normalize_keyword(cell: str) -> str:
    return re.sub(r"[\W_]", "", normalize_name(cell))


def _parse_header(cells: list[str], table_format: TableFormat) -> list[str]:
    return [table_format.parse_heading(normalize_keyword(cell)) for cell in cells]


def _find_records(text: str, table_format: TableFormat) -> Iterator[tuple[int, list[str]]]:
    """Return the records from the header on."""
    lines = io.StringIO(text, newline=None).readlines()
    text, offset = "".join(lines), 0
    for line_index, line in enumerate(lines[:_HEADER_LINE_MAX]):
        header_text = text[offset : offset + _HEADER_LENGTH_MAX]  # A quoted heading can span several lines.
        offset += len(line)
        for delimiter in _DELIMITERS:
            with suppress(csv.Error):
                cells = next(csv.reader(io.StringIO(header_text), delimiter=delimiter, skipinitialspace=True))
                if table_format.is_header(set(_parse_header(cells[:_COLUMN_COUNT_MAX], table_format))):
                    return _read_records(lines, line_index, delimiter)
    raise InputError(table_format.missing_header_error)


def _read_records(lines: list[str], start_index: int, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Yield each record that is not blank, with the number of its first line."""
    # Strict parsing reports an unclosed quote, which would otherwise consume every later row.
    padding = re.compile(f'(?<=") +(?=[{delimiter}]|$)')
    trimmed_lines = (padding.sub("", line) for line in lines[start_index:])
    reader = csv.reader(trimmed_lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    line_number = start_index + 1
    try:
        for cells in reader:
            if any(map(clean_cell, cells)):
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
    rows = []
    for line_number, cells in records:
        if cells == header_cells:
            continue
        try:
            if any(map(clean_cell, cells[len(header) :])):
                raise InputError(f"row has {len(cells)} cells, but the header has {len(header)}")
            values = {key: text for key, text in zip(header, map(clean_cell, cells), strict=False) if text}
            rows.append(
                parse_row({column: values.get(column, "") for column in table_format.columns}, line_number)
            )
        except InputError as error:
            raise InputError(f"line {line_number}: {error}") from error
    if not rows:
        raise InputError(table_format.empty_table_error)
    return rows
