"""Opens the message database and upgrades its schema."""

import errno
import os
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from os import PathLike
from pathlib import Path

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.messaging.store.checksums import register_checksum_functions
from ridgemesh.messaging.store.incidents import convert_incident_rows
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.schema import MIGRATIONS

SCHEMA_VERSION = len(MIGRATIONS)
DatabaseError = sqlite3.Error  # Raised by the functions that take a connection and not a `MessageStore`.

_NO_SPACE_ERRORS = (sqlite3.SQLITE_IOERR_SHMOPEN, sqlite3.SQLITE_IOERR_SHMSIZE, sqlite3.SQLITE_CANTOPEN)
_RESERVED_BYTES = {".reserved-wal": 0, ".reserved-shm": 32 * 1024}


class _ReservingConnection(sqlite3.Connection):
    """SQLite deletes its log and shared index when it closes. Two files keep their inodes and their space."""

    path: str | PathLike[str]
    is_restricted = False  # It is read-only, or locks out other connections, because the disk was full.

    def close(self) -> None:
        super().close()
        if os.path.exists(self.path):
            reserve_log_files(self.path)


def _extend_file(path: str, size_bytes: int) -> None:
    with open(path, "ab", opener=partial(os.open, mode=0o600)) as file:
        file.write(bytes(max(0, size_bytes - file.tell())))


def reserve_log_files(path: str | PathLike[str]) -> bool:
    """Return whether the next connection to `path` will have the inodes and the space that it needs."""
    with suppress(OSError):
        for suffix, size_bytes in _RESERVED_BYTES.items():
            _extend_file(f"{path}{suffix}", size_bytes)
        return True
    return False


def is_connection_restricted(database: sqlite3.Connection) -> bool:
    return isinstance(database, _ReservingConnection) and database.is_restricted


def _lacks_log_inode(path: str | PathLike[str]) -> bool:
    try:
        _extend_file(f"{path}-wal", 0)
    except OSError as error:
        return error.errno in (errno.ENOSPC, errno.EDQUOT)
    return False


def _sync_log(path: str | PathLike[str]) -> None:
    """A killed process can leave a commit that is readable but unsynced. Its duplicate would get a proof."""
    with suppress(FileNotFoundError), open(f"{path}-wal", "rb") as log_file:
        os.fsync(log_file.fileno())


def can_open_log(database: sqlite3.Connection) -> bool:
    """Return False, and close `database`, if SQLite cannot create its write-ahead log or shared index."""
    try:
        database.execute("PRAGMA user_version")
    except sqlite3.Error as error:  # Any other error recurs with the caller's first statement.
        if error.sqlite_errorcode in _NO_SPACE_ERRORS:
            database.close()
            return False
    return True


def connect_database(path: str | PathLike[str]) -> sqlite3.Connection:
    """Connect without an upgrade. If even the reserved space is too small, the connection is restricted."""

    def create_connection(uri: str = "") -> _ReservingConnection:
        database = sqlite3.connect(
            uri or path, isolation_level=None, factory=_ReservingConnection, uri=bool(uri)
        )
        database.path = path
        return database

    _sync_log(path)
    if can_open_log(database := create_connection()):
        return database
    for suffix in _RESERVED_BYTES:
        with suppress(OSError):
            os.unlink(f"{path}{suffix}")
    if not can_open_log(database := create_connection()):
        read_only_uri = f"{Path(path).resolve().as_uri()}?immutable=1"
        database = create_connection(read_only_uri if _lacks_log_inode(path) else "")
        database.execute("PRAGMA locking_mode=EXCLUSIVE")  # It needs no shared index.
        database.is_restricted = True
    return database


@contextmanager
def open_unjournaled_database(path: str | PathLike[str]) -> Iterator[sqlite3.Connection]:
    """Write with no journal, so that a full disk fails a statement and not a checkpoint, which is silent."""
    with closing(sqlite3.connect(path, isolation_level=None)) as database:
        database.executescript("PRAGMA journal_mode=MEMORY; PRAGMA synchronous=FULL;")
        yield database


def open_database(path: str | PathLike[str], schema_version: int = SCHEMA_VERSION) -> sqlite3.Connection:
    """Open or create the message database at `path` (or ":memory:") and upgrade it to `schema_version`."""
    try:
        database = connect_database(path)
        try:
            check_schema_version(database, path)
            database.executescript(
                "PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; PRAGMA cache_size=-512;"
                " PRAGMA cell_size_check=ON;"  # A malformed page then fails before it is written to.
            )
            upgrade_schema(database, schema_version)
        except BaseException:
            database.close()
            raise
    except (sqlite3.Error, OSError) as error:
        raise StorageError(f"cannot open message database {path}: {error}") from error
    return database


def checkpoint_log(database: sqlite3.Connection) -> bool:
    """Copy the write-ahead log to the main file, and return whether that now has every commit."""
    is_busy, frame_count, copied_count = database.execute("PRAGMA wal_checkpoint").fetchone()
    return bool(not is_busy and frame_count == copied_count)


def truncate_log(database: sqlite3.Connection) -> None:
    """Move every commit to the main file if that has space, where a locked-out reader can find it."""
    with suppress(sqlite3.Error):
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")


def read_schema_version(database: sqlite3.Connection) -> int:
    return int(database.execute("PRAGMA user_version").fetchone()[0])


def check_schema_version(database: sqlite3.Connection, path: str | PathLike[str]) -> None:
    if (version := read_schema_version(database)) > SCHEMA_VERSION:
        raise InputError(f"{path} has schema version {version}; this release reads up to {SCHEMA_VERSION}")


def has_baseline_inbox(database: sqlite3.Connection) -> bool:
    """Return whether commit 9cc69d4 created `database`. Its schema 1 lacks a computed column."""
    query = "SELECT 1 FROM pragma_table_xinfo('inbox') WHERE name IN ('sent_at_s', 'fixed_at_s')"
    return read_schema_version(database) == 1 and len(database.execute(query).fetchall()) == 1


def _format_baseline_migration() -> str:
    with closing(open_database(":memory:", 1)) as model:
        query = "SELECT sql FROM sqlite_master WHERE tbl_name = 'inbox' AND sql IS NOT NULL ORDER BY rowid"
        table, *indexes_and_triggers = (sql for (sql,) in model.execute(query))
        columns = ", ".join(name for (name,) in model.execute("SELECT name FROM pragma_table_info('inbox')"))
    return (
        f"CREATE TABLE baseline_inbox AS SELECT {columns} FROM inbox; DROP TABLE inbox;"
        f" {table}; INSERT INTO inbox SELECT * FROM baseline_inbox; DROP TABLE baseline_inbox;"
        f" {'; '.join(indexes_and_triggers)};"
    )


def upgrade_schema(database: sqlite3.Connection, schema_version: int = SCHEMA_VERSION) -> None:
    """Migrate in one transaction, so that the earlier release can still open `database` after a failure."""
    register_checksum_functions(database)
    database.execute("PRAGMA secure_delete=ON")  # For `are_free_pages_zeroed`. The default varies by build.
    script = _format_baseline_migration() if has_baseline_inbox(database) else ""
    if script := script + "".join(MIGRATIONS[read_schema_version(database) : schema_version]):
        with database:
            database.executescript(f"BEGIN IMMEDIATE; {script} PRAGMA user_version={schema_version};")
            if schema_version == SCHEMA_VERSION:
                store = MessageStore(database)
                store.merge_saved_records()
                convert_incident_rows(store)
