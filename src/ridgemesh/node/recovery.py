"""The start-up check of the message database, and the replacement of a damaged file."""

import os
from contextlib import closing, suppress
from itertools import count
from pathlib import Path

from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.roster import Roster
from ridgemesh.incident.log import IncidentLog
from ridgemesh.messaging.store.damage import (
    can_defer_check,
    generate_invalid_messages,
    has_invalid_rows,
    has_structural_damage,
)
from ridgemesh.messaging.store.database import (
    DatabaseError,
    checkpoint_log,
    connect_database,
    open_database,
    open_unjournaled_database,
)
from ridgemesh.messaging.store.free_list import are_free_pages_zeroed
from ridgemesh.messaging.store.salvage import Salvager
from ridgemesh.node.files import sync_directory

_FILE_SUFFIXES = ("-shm", "-wal")


def can_start_unchecked(path: Path) -> bool:
    """Return whether a background check of the database at `path` may replace `prepare_database`."""
    with suppress(DatabaseError, OSError):
        with closing(connect_database(path)) as database:
            can_defer = can_defer_check(database) and checkpoint_log(database)
        return can_defer and are_free_pages_zeroed(path)
    return False


def prepare_database(path: Path, own_address: bytes = b"", roster: Roster | None = None) -> Path | None:
    """Check every page and row of the database at `path`, which no node may have open, and upgrade it.

    A damaged file is replaced by one with its readable rows. The result is then the damaged file's new path.
    A coordinator passes `own_address` and `roster`, with which its incident log is replayed.
    """
    recovered_path = Path(f"{path}.recovered")
    try:
        if not _is_damaged(path):
            return None
    except StorageError:
        raise
    except (DatabaseError, OSError) as error:
        raise StorageError(f"cannot check message database {path}: {error}") from error
    try:
        with closing(connect_database(path)) as source:
            salvager = Salvager(source, lambda store: IncidentLog(store, own_address, roster))
            _write_recovered_file(salvager, recovered_path)
        return _replace_file(path, recovered_path)
    except (DatabaseError, OSError) as error:
        recovered_path.unlink(missing_ok=True)
        raise StorageError(
            f"message database {path} is damaged and cannot be recovered: {error}."
            f" Recovery needs about {path.stat().st_size // 2**20 + 1} MiB of free space"
        ) from error


def _is_damaged(path: Path) -> bool:
    with closing(connect_database(path)) as database:
        if has_structural_damage(database):
            return True
    with closing(open_database(path)) as database:
        return has_invalid_rows(database)


def _write_recovered_file(salvager: Salvager, path: Path) -> None:
    invalid_rows: set[tuple[str, int]] = set()
    while True:
        for suffix in (*_FILE_SUFFIXES, ""):
            Path(f"{path}{suffix}").unlink(missing_ok=True)
        with open_unjournaled_database(path) as target:
            salvager.copy_tables(target, invalid_rows)
            # Only the current schema can be parsed, so invalid rows are found after the copy.
            new_invalid_rows = set(generate_invalid_messages(target)) - invalid_rows
            if not new_invalid_rows:
                salvager.restore_derived_state(target, path.stat().st_mtime)
                return
        invalid_rows |= new_invalid_rows


def _replace_file(path: Path, recovered_path: Path) -> Path:
    """Swap atomically, so that a start after a crash repeats the recovery."""
    candidates = (Path(f"{path}.damaged-{number}") for number in count(1))
    damaged_path = next(candidate for candidate in candidates if not candidate.exists())
    os.link(path, damaged_path)
    for suffix in _FILE_SUFFIXES:
        with suppress(FileNotFoundError):
            os.rename(f"{path}{suffix}", f"{damaged_path}{suffix}")
    os.replace(recovered_path, path)
    sync_directory(path.parent)
    return damaged_path
