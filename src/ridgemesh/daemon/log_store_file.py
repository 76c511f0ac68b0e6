"""A gateway's store of the incident log as a file. Its name has its size, on which every offset depends."""

import logging
import re
from contextlib import closing, suppress
from pathlib import Path

from ridgemesh.core.errors import StorageError
from ridgemesh.daemon.flash import FileFlash
from ridgemesh.gateway.log_store.store import copy_store
from ridgemesh.node.files import sync_directory

_MIB = 2**20

_logger = logging.getLogger(__name__)


def open_log_store(directory: Path, size_mib: int) -> FileFlash:
    """Open the store in `directory`. One of another size is copied first, and kept in use if that fails."""
    matches = (re.fullmatch(r"log-(\d+)\.bin", path.name) for path in directory.iterdir())
    sizes_mib = sorted((int(match[1]) for match in matches if match), key=lambda size: size == size_mib)
    for obsolete_size_mib in sizes_mib[:-1]:  # A crash has left both the original and its complete copy.
        _get_path(directory, obsolete_size_mib).unlink()
    if sizes_mib and sizes_mib[-1] != size_mib:
        try:
            _resize_store(directory, sizes_mib[-1], size_mib)
        except (OSError, StorageError) as error:
            _logger.error("limits.log_store_mib=%d is not applied until a later start: %s", size_mib, error)
            size_mib = sizes_mib[-1]
    return FileFlash(_get_path(directory, size_mib), size_mib * _MIB)


def _get_path(directory: Path, size_mib: int) -> Path:
    return directory / f"log-{size_mib}.bin"


def _resize_store(directory: Path, old_size_mib: int, size_mib: int) -> None:
    old_path, temporary_path = _get_path(directory, old_size_mib), directory / "log.new"
    temporary_path.unlink(missing_ok=True)
    try:
        with (
            closing(FileFlash(old_path, old_size_mib * _MIB)) as source,
            closing(FileFlash(temporary_path, size_mib * _MIB)) as target,
        ):
            copy_store(source, target)
        temporary_path.rename(_get_path(directory, size_mib))
    finally:
        temporary_path.unlink(missing_ok=True)
    with suppress(OSError):  # The next start deletes it.
        sync_directory(directory)
        old_path.unlink()
