"""A roster as a spreadsheet program saves it."""

import csv
import io
import re
import unicodedata
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from charset_normalizer import from_bytes

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX, Role, check_name_size
from ridgemesh.node.files import read_binary_file
from ridgemesh.node.names import normalize_name

FILE_BYTES_MAX = 16 * 2**20
MEMBER_ROLES = {role.name.lower(): role for role in Role if role is not Role.OUTSIDER}

_DELIMITERS = ",;\t|"
_ENCODINGS = ["utf_8", "utf_16", "cp1252"]
_WORKBOOK_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")
_INVISIBLE_PATTERN = re.compile("[\u00ad\u200b\u200e\u200f\u202a-\u202e\u2060\ufeff]")
_INVALID_PATTERN = re.compile("[\x00-\x1f\x7f-\x9f\ud800-\udfff\ufffd]")
_COLUMNS = ("callsign", "role", "team")


class RosterRow(NamedTuple):
    call_sign: str
    role: Role
    team: str


def create_row(call_sign: str, role_name: str, team: str) -> RosterRow:
    """Normalize and validate one member's fields."""
    call_sign, team = _clean_cell(call_sign), _clean_cell(team)
    for field, value in ("call sign", call_sign), ("team", team):
        check_name_size(field, value)
        if _INVALID_PATTERN.search(value):
            raise InputError(f"{field} {value!r} has a control or replacement character")
    if not any(map(str.isalnum, call_sign)):
        raise InputError(f"call sign {call_sign!r} has no letter or digit")
    role = MEMBER_ROLES.get(_normalize_keyword(role_name))
    if role is None:
        raise InputError(f"role of {call_sign!r} is {role_name!r:.80}, expected {', '.join(MEMBER_ROLES)}")
    return RosterRow(call_sign, role, team)


def read_spreadsheet(path: Path) -> list[RosterRow]:
    data = read_binary_file(path, FILE_BYTES_MAX)
    text = from_bytes(data, cp_isolation=_ENCODINGS).best()
    if text is None or data.startswith(_WORKBOOK_SIGNATURES):
        raise InputError(f'{path} is not a CSV file; save the sheet as "CSV UTF-8"')
    try:
        return _parse_text(str(text))
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


def _clean_cell(cell: str) -> str:
    visible_text = _INVISIBLE_PATTERN.sub("", cell)
    return " ".join(unicodedata.normalize("NFC", visible_text).split())


def _normalize_keyword(cell: str) -> str:
    return re.sub(r"[\W_]", "", normalize_name(cell))


def _parse_header(cells: list[str]) -> list[str]:
    return [re.sub("(s|name)$", "", _normalize_keyword(cell)) for cell in cells]


def _parse_text(text: str) -> list[RosterRow]:
    lines = io.StringIO(text, newline=None).readlines()
    for line_index, line in enumerate(lines):
        if "role" in _normalize_keyword(line):
            for delimiter in _DELIMITERS:
                if {"callsign", "role"} <= set(_parse_header(line.split(delimiter))):
                    return _parse_table(_read_records(lines, line_index, delimiter))
    raise InputError(
        'no row names the columns "call sign" and "role"; expected a header: call sign,role,team'
    )


def _read_records(lines: list[str], start_index: int, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Yield each record that is not blank, with the number of its first line."""
    # Strict parsing reports an unclosed quote, which would otherwise consume every later row.
    padding = re.compile(f'(?<=") +(?=[{delimiter}]|$)')
    trimmed_lines = (padding.sub("", line) for line in lines[start_index:])
    reader = csv.reader(trimmed_lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    line_number = start_index + 1
    try:
        for cells in reader:
            if any(map(_clean_cell, cells)):
                yield line_number, cells
            line_number = start_index + reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"line {line_number}: invalid quoting: {error}") from error


def _parse_table(records: Iterator[tuple[int, list[str]]]) -> list[RosterRow]:
    line_number, header_cells = next(records)
    header = _parse_header(header_cells)
    for column in _COLUMNS:
        if header.count(column) > 1:
            raise InputError(f"line {line_number}: column {column!r} appears {header.count(column)} times")
    rows: list[RosterRow] = []
    line_numbers: dict[str, int] = {}
    for line_number, cells in records:
        if cells == header_cells:
            continue
        try:
            if any(map(_clean_cell, cells[len(header) :])):
                raise InputError(f"row has {len(cells)} cells, but the header has {len(header)}")
            values = dict(zip(header, cells, strict=False))
            row = create_row(*(values.get(column, "") for column in _COLUMNS))
            first_line_number = line_numbers.setdefault(normalize_name(row.call_sign), line_number)
            if first_line_number != line_number:
                raise InputError(f"call sign {row.call_sign!r} repeats that of line {first_line_number}")
            if len(rows) == MEMBER_COUNT_MAX:
                raise InputError(f"a district is limited to {MEMBER_COUNT_MAX} members")
        except InputError as error:
            raise InputError(f"line {line_number}: {error}") from error
        rows.append(row)
    if not rows:
        raise InputError("no member is listed below the header")
    return rows
