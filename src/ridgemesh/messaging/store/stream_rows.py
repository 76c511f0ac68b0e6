"""Maps each stream's sequence numbers to rows of the incident log.

The two tables are derived data. A recovery or a restore omits them, and the streams are then fetched again.
"""

import struct
from collections.abc import Iterable, Sequence
from zlib import crc32

from ridgemesh.messaging.store.log_rows import LogRow, parse_row
from ridgemesh.messaging.store.messages import MessageStore

_BOUND = struct.Struct(">Q")


def list_streams(store: MessageStore) -> list[tuple[int, bytes, list[int]]]:
    """Return the number, id and `RangeSet.bounds` of each stream. A damaged row has no id and no bounds."""
    return [
        (number, stream_id, [bound for (bound,) in _BOUND.iter_unpack(bounds)])
        if checksum == crc32(stream_id + bounds, number)
        else (number, b"", [])
        for number, stream_id, bounds, checksum in store.execute_statement("SELECT * FROM log_streams")
    ]


def save_stream(store: MessageStore, number: int, stream_id: bytes, bounds: Iterable[int]) -> None:
    data = b"".join(map(_BOUND.pack, bounds))
    statement = "REPLACE INTO log_streams VALUES (?, ?, ?, ?)"
    store.execute_statement(statement, number, stream_id, data, crc32(stream_id + data, number))


def add_entry(store: MessageStore, number: int, sequence: int, row: LogRow, body: bytes) -> None:
    version = body if row.body and body != row.body else None
    statement = "REPLACE INTO stream_entries VALUES (?, ?, ?, ?, ?)"
    checksum = _compute_checksum(sequence, row.key, version)
    store.execute_statement(statement, number, sequence, row.row_id, version, checksum)


def list_entries(store: MessageStore, number: int, first: int, end: int) -> Sequence[tuple[int, LogRow]]:
    """Return the sequence and the row of each intact entry from `first` up to `end`, as its author has it."""
    rows = store.execute_statement(
        "SELECT incident_log.*, sequence, entries.body, entries.checksum"
        " FROM stream_entries AS entries JOIN incident_log USING (row_id)"
        " WHERE stream_number = ? AND sequence >= ? AND sequence < ? ORDER BY sequence",
        number,
        first,
        end,
    )
    entries = []
    for *values, sequence, version, checksum in rows:
        row = parse_row(values)
        if checksum == _compute_checksum(sequence, row.key, version):
            entries.append((sequence, row._replace(body=version) if version and row.body else row))
    return entries


def _compute_checksum(sequence: int, key: bytes, version: bytes | None) -> int:
    return crc32(key + (version or b""), sequence)
