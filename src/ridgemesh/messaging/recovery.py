"""The start-up check of the message database, and the recovery of a damaged one."""

import math
import os
import sqlite3
from collections.abc import Iterator
from contextlib import closing, suppress
from itertools import count
from pathlib import Path
from typing import Any

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.crypto.roster import Roster
from ridgemesh.messaging.conversations import mark_read
from ridgemesh.messaging.database import SCHEMA_VERSION, open_database, sync_log
from ridgemesh.messaging.incident_log import IncidentLog
from ridgemesh.messaging.store import RECOVERY_COUNTER, MessageStore, is_corruption

_SUMMARY_TABLES = ("contacts", "sent_notices", "urgent_messages")  # Triggers rebuild them.
_UNREADABLE_ROW_COUNT_MAX = 50_000  # In a row. More than one interior page above the leaves can hide.
_FILE_SUFFIXES = ("-shm", "-wal")


def prepare_database(path: Path, own_address: bytes = b"", roster: Roster | None = None) -> Path | None:
    """Check every page of the database at `path`, which no node may have open, and upgrade its schema.

    A damaged file is replaced by one with its readable rows. The result is then the damaged file's new path.
    A coordinator passes `own_address` and `roster`, with which its incident log is replayed.
    """
    damaged_path = None
    try:
        sync_log(path)
        if path.exists() and _is_damaged(path):
            damaged_path = _replace_database(path, own_address, roster)
    except (sqlite3.Error, OSError) as error:
        remedy = "; restore a backup, or move the file away to start with no messages"
        raise StorageError(
            f"cannot check message database {path}: {error}{remedy if is_corruption(error) else ''}"
        ) from error
    open_database(path).close()
    return damaged_path


def _is_damaged(path: Path) -> bool:
    with closing(sqlite3.connect(path)) as database:
        if _read_schema_version(database) > SCHEMA_VERSION:
            return False  # `open_database` refuses it.
        try:
            return bool(database.execute("PRAGMA quick_check(1)").fetchall() != [("ok",)])
        except sqlite3.Error as error:
            if not is_corruption(error):
                raise
            return True


def _read_schema_version(database: sqlite3.Connection) -> int:
    return int(database.execute("PRAGMA user_version").fetchone()[0])


def _replace_database(path: Path, own_address: bytes, roster: Roster | None) -> Path:
    """Swap in the recovered file atomically, so that a start after a crash repeats the recovery."""
    recovered_path = Path(f"{path}.recovered")
    for suffix in (*_FILE_SUFFIXES, ""):
        Path(f"{recovered_path}{suffix}").unlink(missing_ok=True)
    with closing(sqlite3.connect(path)) as source:
        tables = [name for (name,) in source.execute("SELECT name FROM sqlite_master WHERE type = 'table'")]
        with closing(open_database(recovered_path, _read_schema_version(source))) as target:
            _copy_tables(source, MessageStore(target), tables, own_address, roster)
    candidates = (Path(f"{path}.damaged-{number}") for number in count(1))
    damaged_path = next(candidate for candidate in candidates if not candidate.exists())
    os.link(path, damaged_path)
    for suffix in _FILE_SUFFIXES:
        with suppress(FileNotFoundError):
            os.rename(f"{path}{suffix}", f"{damaged_path}{suffix}")
    os.replace(recovered_path, path)
    directory = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)
    return damaged_path


def _copy_tables(
    source: sqlite3.Connection,
    target: MessageStore,
    tables: list[str],
    own_address: bytes,
    roster: Roster | None,
) -> None:
    with target.open_transaction():
        for table in (table for table in tables if table not in (*_SUMMARY_TABLES, "incident_log")):
            names = [row["name"] for row in target.execute_statement(f"PRAGMA table_info({table})")]
            columns = ", ".join(names)
            statement = f"INSERT OR IGNORE INTO {table} ({columns}) VALUES ({', '.join('?' * len(names))})"
            read_rows = _read_rows_by_id if "row_id" in names else _read_rows_from_both_ends
            for row in read_rows(source, f"SELECT {columns} FROM {table} NOT INDEXED"):
                target.execute_statement(statement, *row)
        for peer, row_id in _read_rows_from_both_ends(source, "SELECT address, read_row_id FROM contacts"):
            mark_read(target, peer, row_id)
        with suppress(sqlite3.Error):  # Without the whole list, every urgent message is shown again.
            undismissed = set(source.execute("SELECT row_id FROM urgent_messages"))
            for (row_id,) in target.execute_statement("SELECT row_id FROM urgent_messages"):
                if (row_id,) not in undismissed:
                    target.execute_statement("DELETE FROM urgent_messages WHERE row_id = ?", row_id)
        if "incident_log" in tables:
            _replay_incident_log(source, target, own_address, roster)
        target.advance_counter(RECOVERY_COUNTER, 1)


def _replay_incident_log(
    source: sqlite3.Connection, target: MessageStore, own_address: bytes, roster: Roster | None
) -> None:
    """Restore the messages of the readable entries. The digests are new, so peers supply the rest."""
    log = IncidentLog(target, own_address, roster)
    offset_s = next((message.clock_offset_s for message in target.list_inbox(limit=1)), 0.0)
    for _, body in _read_rows_by_id(source, "SELECT row_id, body FROM incident_log NOT INDEXED"):
        with suppress(MalformedPacketError):
            log.merge_entries([body], math.inf, offset_s)


def _read_rows_by_id(source: sqlite3.Connection, query: str) -> Iterator[tuple[Any, ...]]:
    """Yield every readable row. A scan would end at the first damaged page, so each id is looked up."""
    row_id = last_found_id = -1
    while (row_id := row_id + 1) - last_found_id <= _UNREADABLE_ROW_COUNT_MAX:
        with suppress(sqlite3.DatabaseError):
            if row := source.execute(f"{query} WHERE row_id >= ? LIMIT 1", (row_id,)).fetchone():
                row_id = last_found_id = row[0]
                yield row
            else:
                return


def _read_rows_from_both_ends(source: sqlite3.Connection, query: str) -> Iterator[tuple[Any, ...]]:
    """Yield the rows before and after the damage. The first column must be the table's key."""
    for direction in "ASC", "DESC":
        with suppress(sqlite3.DatabaseError):
            yield from source.execute(f"{query} ORDER BY 1 {direction}")
            return
