"""The start-up check of the message database, and the replacement of a damaged file."""

import os
import shutil
from collections.abc import Sequence
from contextlib import closing, suppress
from itertools import count
from pathlib import Path

from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.roster import Roster
from ridgemesh.incident.log import IncidentLog
from ridgemesh.messaging.store.damage import (
    can_defer_check,
    has_invalid_rows,
    has_structural_damage,
    is_damage,
)
from ridgemesh.messaging.store.database import (
    DatabaseError,
    checkpoint_log,
    connect_database,
    open_database,
    open_unjournaled_database,
)
from ridgemesh.messaging.store.free_list import are_free_pages_zeroed
from ridgemesh.messaging.store.pages import has_file_damage
from ridgemesh.messaging.store.salvage import Salvager
from ridgemesh.messaging.store.snapshot import get_replacement_path
from ridgemesh.node.files import sync_directory

_FILE_SUFFIXES = ("-shm", "-wal", "")


def can_start_unchecked(path: Path) -> bool:
    """Return whether a background check of the database at `path` may replace `prepare_database`."""
    with suppress(DatabaseError, OSError):
        if not path.exists() or get_replacement_path(path).exists() or has_file_damage(path):
            return False
        with closing(connect_database(path)) as database:
            can_defer = can_defer_check(database) and checkpoint_log(database)
        return can_defer and are_free_pages_zeroed(path)
    return False


def prepare_database(path: Path, own_address: bytes = b"", roster: Roster | None = None) -> Path | None:
    """Check every page and row of the database at `path`, which no node may have open, and upgrade it.

    A damaged file is replaced by one with its readable rows. The result is then the damaged file's new path.
    A coordinator passes `own_address` and `roster`, with which its incident log is replayed.
    """
    try:
        damaged_path = _complete_replacement(path)
        if not _is_damaged(path):
            if not path.exists():  # It appears with its schema, so that an empty file is always damage.
                _write_replacement(path, [], False, own_address, roster)
                _complete_replacement(path)
            return damaged_path
    except StorageError:
        raise
    except (DatabaseError, OSError) as error:
        raise StorageError(f"cannot check message database {path}: {error}") from error
    try:
        _write_replacement(path, [path], True, own_address, roster)
        return _complete_replacement(path)
    except (DatabaseError, OSError) as error:
        size_bytes = sum(file.stat().st_size for file in _list_files(path))
        raise StorageError(
            f"message database {path} is damaged and cannot be recovered: {error}."
            f" Recovery needs about {size_bytes // 2**20 + 1} MiB of free space"
        ) from error


def merge_backup(
    path: Path, backup_path: Path, old_path: Path, own_address: bytes, roster: Roster | None
) -> None:
    """Add the rows at `backup_path` to the readable ones at `path`, whose files move to `old_path`."""
    _complete_replacement(path)
    try:
        _write_replacement(path, [backup_path, path], _is_damaged(path), own_address, roster)
    except DatabaseError as error:
        raise StorageError(f"cannot merge the backup with {path}: {error}") from error
    _complete_replacement(path, old_path)


def _is_damaged(path: Path) -> bool:
    if (is_damaged := has_file_damage(path)) or not path.exists():
        return is_damaged
    with closing(connect_database(path)) as database:
        if has_structural_damage(database):
            return True
    try:
        with closing(open_database(path)) as database:
            return has_invalid_rows(database)
    except StorageError as error:  # A migration cannot compute the checksum of a text that is not UTF-8.
        if isinstance(error.__cause__, DatabaseError) and is_damage(error):
            return True
        raise


def _list_files(path: Path) -> list[Path]:
    return [file for suffix in _FILE_SUFFIXES if (file := Path(f"{path}{suffix}")).exists()]


def _write_replacement(
    path: Path, source_paths: Sequence[Path], is_damaged: bool, own_address: bytes, roster: Roster | None
) -> None:
    recovered_path = Path(f"{path}.recovered")
    recovered_path.unlink(missing_ok=True)
    try:
        recovered_path.touch(0o600)
        with open_unjournaled_database(recovered_path) as target:
            saved_at_s = recovered_path.stat().st_mtime
            salvager = Salvager(target, lambda store: IncidentLog(store, own_address, roster), saved_at_s)
            salvager.merge_files(source_paths, is_damaged)
        os.replace(recovered_path, get_replacement_path(path))
        sync_directory(path.parent)
    finally:
        recovered_path.unlink(missing_ok=True)


def _complete_replacement(path: Path, old_path: Path | None = None) -> Path | None:
    """Install a waiting replacement, and return the new path of the previous file, if there was one.

    A database and its log cannot be swapped atomically, so a start after a crash repeats this.
    """
    if not (replacement_path := get_replacement_path(path)).exists():
        return None
    candidates = (Path(f"{path}.damaged-{number}") for number in count(1))
    old_path = old_path or next(candidate for candidate in candidates if not candidate.exists())
    for file in (old_files := _list_files(path)):
        old_path.parent.mkdir(mode=0o700, exist_ok=True)
        shutil.move(file, f"{old_path}{file.name.removeprefix(path.name)}")
    sync_directory(path.parent)
    os.replace(replacement_path, path)
    sync_directory(path.parent)
    return old_path if old_files else None
