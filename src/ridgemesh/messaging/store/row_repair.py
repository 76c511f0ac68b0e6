"""Turns the records of a damaged file into rows of the current schema, and repairs or marks altered ones."""

import math
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, suppress
from functools import cache
from itertools import chain
from typing import Any, NamedTuple
from zlib import crc32

from ridgemesh.core.errors import InputError
from ridgemesh.messaging.model import COMMAND_RECIPIENT, UNIX_TIME_S_MAX, Location
from ridgemesh.messaging.store.checksums import (
    AUXILIARY_CHECKSUM_COLUMNS,
    CHECKSUM_COLUMNS_BY_TABLE,
    ROW_CHECKSUM_COLUMNS,
    compute_message_checksum,
    compute_row_checksum,
    has_payload_mismatch,
)
from ridgemesh.messaging.store.damage import list_tables
from ridgemesh.messaging.store.database import SCHEMA_VERSION, open_database, upgrade_schema
from ridgemesh.messaging.store.message_rows import LOCATION_COLUMNS
from ridgemesh.messaging.store.messages import DAMAGED_DETAILS_PREFIX, DAMAGED_TEXT_PREFIX
from ridgemesh.messaging.store.pages import PageReader, RawRecord, RecordChecks

Row = dict[str, Any]

_STORAGE_CLASSES = {"TEXT": "t", "BLOB": "b", "INTEGER": "ir", "REAL": "ir", "NUMERIC": "ir"}
_DISTINCTIVE_COLUMN_COUNT_MIN = 3  # A shorter record outside its tree could be that of an index.
_UNALTERED_COLUMNS = "row_id", "message_id", "sender", "recipient", "text", "is_emergency", "is_lxmf"
_ENUMERATED_BYTES_MAX = 8192  # The time to try each bit of a value grows with the square of its size.


class _Column(NamedTuple):
    name: str
    kind: str
    is_required: bool
    default: object


class _Table(NamedTuple):
    columns: list[_Column]  # In stored order.
    has_row_ids: bool
    column_counts: set[int]  # In each schema version. Migrations append columns, and leave the rows alone.


@cache
def _get_tables() -> dict[str, _Table]:
    tables: dict[str, _Table] = {}
    with closing(open_database(":memory:", 0)) as model:
        for version in range(1, SCHEMA_VERSION + 1):
            upgrade_schema(model, version)
            for table in list_tables(model):
                columns = [
                    _Column(
                        name, kind, is_required, model.execute(f"SELECT {default or 'NULL'}").fetchone()[0]
                    )
                    for _, name, kind, is_required, default, _ in model.execute(
                        "SELECT * FROM pragma_table_info(?) ORDER BY pk = 0, pk, cid", [table]
                    )
                ]
                (sql,) = model.execute("SELECT sql FROM sqlite_master WHERE name = ?", [table]).fetchone()
                previous = tables.get(table, _Table([], False, set()))
                is_extended = columns[: len(previous.columns)] == previous.columns
                counts = previous.column_counts if is_extended else set()
                tables[table] = _Table(columns, "WITHOUT ROWID" not in sql, counts | {len(columns)})
    return tables


@cache
def _matches_table(table: str, classes: str) -> bool:
    """A message has so many columns that it is still recognizable with one value of a wrong class."""
    columns, _, column_counts = _get_tables()[table]
    mismatch_count = sum(
        letter not in ("n" if name == "row_id" else _STORAGE_CLASSES[kind] + "n" * (not is_required))
        for letter, (name, kind, is_required, _) in zip(classes, columns, strict=False)
    )
    return len(classes) in column_counts and mismatch_count <= (table in ROW_CHECKSUM_COLUMNS)


def generate_rows(pages: PageReader, table: str) -> Iterator[Row]:
    """Yield the rows of `table`. An altered bit is corrected where a checksum permits that.

    In the tables of `AUXILIARY_CHECKSUM_COLUMNS`, a row that still fails its checksum is omitted.
    """
    columns, has_row_ids, _ = _get_tables()[table]
    defaults = {column.name: column.default for column in columns}
    text_names = [column.name for column in columns if column.kind == "TEXT"]
    definition = pages.definitions.get(table.encode(), b"")

    def decode_texts(row: Row) -> Row:
        return row | {
            name: row[name].decode(errors="replace") for name in text_names if type(row[name]) is bytes
        }

    def is_recognized(record: RawRecord) -> bool:
        return _matches_table(table, record.classes)

    def count_checksums(record: RawRecord) -> int:
        row = decode_texts(defaults | dict(zip(defaults, record.values, strict=False)))
        if row.get("row_id") is not None or has_altered_content(row) or has_altered_details(table, row):
            return 0
        return sum(row.get(name) is not None for name in ("checksum", "row_checksum"))

    def compute_checksum(row: Row) -> int:
        return _compute_details_checksum(table, decode_texts(row))

    checks = RecordChecks(is_recognized, count_checksums) if table in CHECKSUM_COLUMNS_BY_TABLE else None
    includes_orphans = len(defaults.keys() - {"row_checksum"}) >= _DISTINCTIVE_COLUMN_COUNT_MIN
    for record in pages.generate_records(table, has_row_ids, includes_orphans, checks):
        if not is_recognized(record):
            continue
        stored = dict(zip(defaults, record.values, strict=False))
        row = defaults | stored
        if "row_id" in row:
            row["row_id"] = record.row_id
        if table == "outbox" and "members" not in stored:  # As the migration to schema 4 does.
            row["is_shared"] = row["is_shared"] or int(row["recipient"] == COMMAND_RECIPIENT)
            row["key_generation"] = 0 if row["author"] else row["key_generation"]
        if table in AUXILIARY_CHECKSUM_COLUMNS:
            _correct_bit(row, "row_checksum", AUXILIARY_CHECKSUM_COLUMNS[table], compute_checksum)
            has_checksum = "row_checksum" in stored or b"row_checksum" in definition
            if has_checksum and row["row_checksum"] != compute_checksum(row):
                continue
        if table in ROW_CHECKSUM_COLUMNS:
            # An altered record is never sent, and a position report is soon superseded.
            names = (name for name in ROW_CHECKSUM_COLUMNS[table] if name != "plaintext")
            _correct_bit(row, "row_checksum", names, compute_checksum)
            _correct_payload_bit(row)
            if row["text"] is not None or row["is_point"] or row["is_emergency"]:
                # A notice is repeated and recognized by its stored text.
                content_names = [*LOCATION_COLUMNS, *["text"] * bool(row["notice_kind"])]
                _correct_bit(
                    row, "checksum", content_names, lambda r: _compute_content_checksum(decode_texts(r))
                )
            for name in (
                "altitude_m",
                "accuracy_m",
            ):  # The checksum does not distinguish 0 from an empty value.
                row[name] = row[name] or (None if row["lat"] is None else 0)
        yield decode_texts(row)


def count_omitted_rows(pages: PageReader, table: str) -> int:
    """Return how many readable records of `table`, which has row ids, `generate_rows` does not yield."""
    records = pages.generate_records(table, has_row_ids=True, includes_orphans=False)
    return max(0, len(list(records)) - len(list(generate_rows(pages, table))))


def has_altered_details(table: str, row: Row) -> bool:
    return row["row_checksum"] not in (None, _compute_details_checksum(table, row))


def has_altered_content(row: Row) -> bool:
    is_altered = row.get("checksum") is not None and row["checksum"] != _compute_content_checksum(row)
    return is_altered or has_payload_mismatch(row.get("payload_type"), row.get("payload"))


def mark_content(row: Row, prefix: str = DAMAGED_TEXT_PREFIX) -> Row:
    """Keep a text that fails a checksum, with a warning: a sender with a proof will not repeat it.

    The map and the next SOS would use a member's position without that warning, so it moves into the text.
    """
    location = None
    with suppress(InputError):
        location = Location(*(row[name] for name in LOCATION_COLUMNS))
    if not (location and row["is_point"]):
        row = row | {name: None for name in (*LOCATION_COLUMNS, "fix_order_key") if name in row}
        if location:
            row["text"] += f" ({location.format_text()})"
        elif row["is_point"]:  # Without its point, a marker is a text.
            row |= {"is_point": 0, "notice_kind": None}
    return _add_warning(row, prefix)


def generate_marked_versions(table: str, row: Row, saved_at_s: float) -> Iterator[Row]:
    """Yield replacements for an invalid `row` with a text, each of which keeps less of it.

    A time that cannot be right becomes the Unix time `saved_at_s`.
    """
    row = mark_content(row, DAMAGED_TEXT_PREFIX if has_altered_content(row) else DAMAGED_DETAILS_PREFIX)
    for name, kind, _, default in _get_tables()[table].columns:
        value = row[name]
        is_plausible = value is None or (type(value) in (int, float) and math.fabs(value) < UNIX_TIME_S_MAX)
        if kind != "BLOB" and name.endswith("_s") and not is_plausible:
            row[name] = saved_at_s if name.endswith("_at_s") else default
    if table == "outbox" and row["status"] not in ("delivered", "received"):
        row |= {"status": "failed", "plaintext": None}
    yield row
    row = {
        name: row[name] if name in (*_UNALTERED_COLUMNS, "status") or name.endswith("_s") else default
        for name, _, _, default in _get_tables()[table].columns
    }
    yield _add_warning(row, "")


def _add_warning(row: Row, prefix: str) -> Row:
    row = row | {"text": prefix + row["text"]}
    return row | {"checksum": _compute_content_checksum(row)}


def _compute_details_checksum(table: str, row: Row) -> int:
    return compute_row_checksum(*map(row.get, CHECKSUM_COLUMNS_BY_TABLE[table]))


def _compute_content_checksum(row: Row) -> int:
    """Return -1 if a value has a wrong type."""
    with suppress(AttributeError, struct.error):
        return compute_message_checksum((row["text"] or "").encode(), *map(row.get, LOCATION_COLUMNS))
    return -1


def _correct_bit(
    row: Row, checksum_name: str, names: Iterable[str], compute_checksum: Callable[[Row], int]
) -> None:
    """Undo one flipped bit in the columns `names` or in their checksum, if that makes the two agree."""
    expected = row[checksum_name]
    if expected is None or (actual := compute_checksum(row)) == expected:
        return
    if actual in _generate_neighbors(expected):
        row[checksum_name] = actual
        return
    for name in names:
        values: Iterable[object] = _generate_neighbors(row[name])
        if isinstance(row[name], bytes) and len(row[name]) > _ENUMERATED_BYTES_MAX:
            values = _locate_flipped_bits(row, name, expected, compute_checksum)
        for value in values:
            if compute_checksum(row | {name: value}) == expected:
                row[name] = value
                return


def _correct_payload_bit(row: Row) -> None:
    """A payload ends with its own checksum."""
    payload_type, payload = row["payload_type"], row["payload"]
    candidates = chain(
        [(payload_type, payload)],
        ((value, payload) for value in _generate_neighbors(payload_type)),
        ((payload_type, value) for value in _generate_neighbors(payload)),
    )
    intact = (pair for pair in candidates if not has_payload_mismatch(*pair))
    row["payload_type"], row["payload"] = next(intact, (payload_type, payload))


def _locate_flipped_bits(
    row: Row, name: str, expected: int, compute_checksum: Callable[[Row], int]
) -> Iterator[bytes]:
    """Yield the neighbors of the bytes `row[name]` that can have the CRC `expected`, in linear time.

    A bit's effect on a CRC is that of the same bit in the next byte, advanced by one zero byte.
    """
    value, actual, zero_crc = row[name], compute_checksum(row), crc32(b"\0")

    def flip_bit(index: int, bit: int) -> bytes:
        return bytes(value[:index] + bytes([value[index] ^ 1 << bit]) + value[index + 1 :])

    for bit in range(8):
        effect = actual ^ compute_checksum(row | {name: flip_bit(len(value) - 1, bit)})
        for index in reversed(range(len(value))):
            if effect == actual ^ expected:
                yield flip_bit(index, bit)
            effect = crc32(b"\0", effect) ^ zero_crc


def _generate_neighbors(value: object) -> Iterator[object]:
    """Yield the values whose stored form may differ from that of `value` in one bit."""
    if isinstance(value, bytes):
        number = int.from_bytes(value)
        yield from ((number ^ 1 << bit).to_bytes(len(value)) for bit in range(8 * len(value)))
    elif isinstance(value, float):
        number = int.from_bytes(struct.pack(">d", value))
        yield from (struct.unpack(">d", (number ^ 1 << bit).to_bytes(8))[0] for bit in range(64))
    elif isinstance(value, int):
        yield from (value ^ 1 << bit for bit in range(63))
        yield from (value ^ -1 << sign_bit for sign_bit in range(7, 64, 8))
        yield struct.unpack(">d", value.to_bytes(8, signed=True))[0]  # Their serial types differ in one bit.
    for size_bytes in 3, 4:  # So do those of an integer and a string of these sizes.
        if isinstance(value, bytes) and len(value) == size_bytes:
            yield int.from_bytes(value, signed=True)
        elif isinstance(value, int):
            yield (value % 256**size_bytes).to_bytes(size_bytes)
    if value in (None, 0, 1, b""):  # These are stored in the record's header alone.
        yield from (None, 0, 1, b"")
