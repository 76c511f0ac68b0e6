"""Read access to the message database of a running or stopped node, or of a backup."""

import os
import sqlite3
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.messaging.store.checksums import register_checksum_functions
from ridgemesh.messaging.store.damage import has_invalid_rows, has_structural_damage
from ridgemesh.messaging.store.database import (
    SCHEMA_VERSION,
    can_open_log,
    check_schema_version,
    read_schema_version,
    upgrade_schema,
)
from ridgemesh.messaging.store.pages import has_header_damage
from ridgemesh.messaging.store.wal import get_wal_size_bytes, read_wal

_LOCK_TIMEOUT_S = 0.5
_LOCK_ATTEMPT_COUNT = 10


def get_replacement_path(path: Path) -> Path:
    """Return where a complete new file waits while it replaces the database at `path` and its log."""
    return Path(f"{path}.replacement")


def has_database_files(path: Path) -> bool:
    return path.exists() or get_wal_size_bytes(path) > 0 or get_replacement_path(path).exists()


def _is_locked(database: sqlite3.Connection) -> bool:
    try:
        read_schema_version(database)
    except sqlite3.Error as error:
        return error.sqlite_errorcode == sqlite3.SQLITE_BUSY
    return False


def _check_unchanged(path: Path, modified_at_ns: int) -> None:
    if path.stat().st_mtime_ns != modified_at_ns:
        raise StorageError(f"{path} changed while it was read without a lock; try again")


def _connect_reader(path: Path, resources: ExitStack) -> sqlite3.Connection:
    """SQLite cannot create its shared index on a full or read-only disk.

    A node that started without that index locks the file. Its log is then empty, unless it has just written.
    """

    def create_connection(option: str, timeout_s: float = 5) -> sqlite3.Connection:
        return sqlite3.connect(
            f"{path.resolve().as_uri()}?{option}", timeout_s, isolation_level=None, uri=True
        )

    if os.access(path.parent, os.W_OK) or get_wal_size_bytes(path):
        database = resources.enter_context(closing(create_connection("mode=rw", _LOCK_TIMEOUT_S)))
        for _ in range(_LOCK_ATTEMPT_COUNT):
            if not _is_locked(database):
                break
            modified_at_ns = path.stat().st_mtime_ns
            if not get_wal_size_bytes(path):
                resources.callback(_check_unchanged, path, modified_at_ns)
                return create_connection("immutable=1")
        database.close()
        if can_open_log(database := create_connection("mode=rw")):
            return database
        database = create_connection("mode=rw")
        database.execute("PRAGMA locking_mode=EXCLUSIVE")
        if get_wal_size_bytes(path) or can_open_log(database):
            return database
    return create_connection("immutable=1")


def _create_damage_error(path: Path) -> InputError:
    return InputError(f"{path} is damaged; starting a node on it recovers what is readable")


def _check_log(path: Path) -> None:
    """Refuse a log that a connection would cut short and delete. A node's write can spoil one reading."""
    try:
        damage = read_wal(path).damage
        is_damaged = has_header_damage(path) or (damage and damage == read_wal(path).damage)
    except OSError as error:
        raise StorageError(f"cannot read {path}: {error}") from error
    if is_damaged or get_replacement_path(path).exists():
        raise _create_damage_error(path)


@contextmanager
def open_snapshot(path: Path) -> Iterator[sqlite3.Connection]:
    """Yield the database as of one commit, in its own schema version. Its content is not changed."""
    try:
        with ExitStack() as resources, closing(_connect_reader(path, resources)) as database:
            database.executescript("PRAGMA query_only=ON; BEGIN;")
            check_schema_version(database, path)
            register_checksum_functions(database)
            yield database
    except sqlite3.Error as error:
        raise StorageError(f"cannot read {path}: {error}") from error


@contextmanager
def open_current_snapshot(path: Path) -> Iterator[sqlite3.Connection]:
    """Do the same in the current schema. An older one is upgraded in a temporary copy.

    The node's own process may not call this: see `read_wal`.
    """
    _check_log(path)
    with open_snapshot(path) as database, ExitStack() as resources:
        if read_schema_version(database) == SCHEMA_VERSION:
            yield database
            return
        copy = resources.enter_context(closing(sqlite3.connect("", isolation_level=None)))
        database.backup(copy)
        upgrade_schema(copy)
        yield copy


def has_damaged_snapshot(path: Path) -> bool:
    """Check every page and row of the database at `path`, whose schema is current."""
    with open_snapshot(path) as database:
        return has_structural_damage(database) or has_invalid_rows(database)


def copy_database(source_path: Path, target_path: Path, checks_rows: bool) -> None:
    """Write a snapshot to `target_path`. Raises `InputError` if it is damaged."""
    _check_log(source_path)
    with open_snapshot(source_path) as source, closing(sqlite3.connect(target_path)) as target:
        try:
            source.backup(target)
        except sqlite3.Error as error:
            raise StorageError(f"cannot copy {source_path}: {error}") from error
        register_checksum_functions(target)
        if has_structural_damage(target) or (
            checks_rows and read_schema_version(target) == SCHEMA_VERSION and has_invalid_rows(target)
        ):
            raise _create_damage_error(source_path)
