"""The cells of an .xlsx workbook, as text."""

import io
import re
import warnings
from contextlib import closing
from datetime import date, time, timedelta
from typing import Any
from zipfile import ZipFile

from ridgemesh.core.errors import InputError

EXPANDED_BYTES_MAX = 64 * 2**20
CELL_COUNT_MAX = 2_000_000  # Includes the empty cells before the last cell of each row.

Records = list[tuple[int, list[str]]]  # Each row's number and cells.


class UnreadableCell(str):
    """A date or a formula's error. The text that the user typed is lost."""


def read_sheets(data: bytes) -> dict[str, Records]:
    """Return the rows of each visible sheet. A formula gives the value that was saved with it."""
    from openpyxl import load_workbook

    try:
        expanded_bytes = sum(member.file_size for member in ZipFile(io.BytesIO(data)).infolist())
        if expanded_bytes > EXPANDED_BYTES_MAX:
            raise InputError(f"it expands to {expanded_bytes} bytes, exceeding {EXPANDED_BYTES_MAX}")
        with (
            warnings.catch_warnings(action="ignore"),  # The warnings concern styles and other unused parts.
            closing(load_workbook(io.BytesIO(data), read_only=True, data_only=True)) as workbook,
        ):
            return _read_visible_sheets(workbook.worksheets)
    except InputError:
        raise
    except Exception as error:  # openpyxl propagates any exception of its ZIP, XML and number parsers.
        raise InputError(
            f'it is no readable .xlsx workbook ({error}); save the sheet as "CSV UTF-8"'
        ) from error


def _read_visible_sheets(sheets: list[Any]) -> dict[str, Records]:
    records: dict[str, Records] = {sheet.title: [] for sheet in sheets if sheet.sheet_state == "visible"}
    cell_count = 0
    for sheet in (sheet for sheet in sheets if sheet.title in records):
        sheet.reset_dimensions()  # Some programs save wrong dimensions, which would hide rows.
        for row_number, row in enumerate(sheet.iter_rows(), 1):
            if (cell_count := cell_count + 1 + len(row)) > CELL_COUNT_MAX:
                raise InputError(f"it has more than {CELL_COUNT_MAX} cells")
            if any(cell.value is not None for cell in row):
                records[sheet.title].append((row_number, list(map(_format_cell, row))))
    return records


def _format_cell(cell: Any) -> str:
    value = cell.value
    if cell.data_type == "e" or isinstance(value, date | time | timedelta):
        return UnreadableCell(value)
    if cell.data_type == "n" and value is not None and value == int(value):
        return str(int(value)).zfill(len(cell.number_format) if re.fullmatch("0+", cell.number_format) else 0)
    return "" if value is None else str(value)
