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
    check_schema_version,
    read_schema_version,
    upgrade_schema,
)


@contextmanager
def open_snapshot(path: Path) -> Iterator[sqlite3.Connection]:
    """Yield the database as of one commit, in its own schema version. Its content is not changed."""
    # SQLite cannot create its shared index on read-only media, where no node can be running.
    is_immutable = not os.access(path.parent, os.W_OK) and not Path(f"{path}-wal").exists()
    uri = f"{path.resolve().as_uri()}?{'immutable=1' if is_immutable else 'mode=rw'}"
    try:
        with closing(sqlite3.connect(uri, isolation_level=None, uri=True)) as database:
            database.executescript("PRAGMA query_only=ON; BEGIN;")
            check_schema_version(database, path)
            yield database
    except sqlite3.Error as error:
        raise StorageError(f"cannot read {path}: {error}") from error


@contextmanager
def open_current_snapshot(path: Path) -> Iterator[sqlite3.Connection]:
    """Do the same in the current schema. An older one is upgraded in a temporary copy."""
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
        register_checksum_functions(database)
        return has_structural_damage(database) or has_invalid_rows(database)


def copy_database(source_path: Path, target_path: Path) -> None:
    """Write a snapshot to `target_path`. Raises `InputError` if its pages or its schema are damaged."""
    with open_snapshot(source_path) as source, closing(sqlite3.connect(target_path)) as target:
        try:
            source.backup(target)
        except sqlite3.Error as error:
            raise StorageError(f"cannot copy {source_path}: {error}") from error
        if has_structural_damage(target):
            raise InputError(f"{source_path} is damaged; starting a node on it recovers what is readable")
