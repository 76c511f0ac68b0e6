"""Disk space in which a relay or gateway holds a roster that it cannot save, and has no memory for."""

import mmap
import os
from contextlib import suppress
from functools import partial
from pathlib import Path

_GROWTH_BYTES = 128 * 1024  # About 300 added members.


class SpareRosterFiles:
    """Two preallocated files. They are overwritten in turn, because the roster in use maps one of them.

    No start reads them, so they are never synced.
    """

    def __init__(self, directory: Path) -> None:
        self._paths = [directory / f"roster.spare-{index}" for index in range(2)]  # The unused one first.

    def reserve_space(self, roster_bytes: int) -> None:
        """Extend both files for the successors of a roster of `roster_bytes`, if one can still be saved."""
        target_bytes = roster_bytes + _GROWTH_BYTES
        reserved_bytes = sum(path.stat().st_size for path in self._paths if path.exists())
        usage = os.statvfs(self._paths[0].parent)
        if usage.f_bavail * usage.f_frsize + reserved_bytes < (len(self._paths) + 1) * target_bytes:
            return
        for path in self._paths:
            with suppress(OSError), open(path, "ab", opener=partial(os.open, mode=0o600)) as file:
                size_bytes = file.tell()
                try:
                    os.posix_fallocate(file.fileno(), 0, target_bytes)
                except OSError:
                    file.truncate(size_bytes)
                    raise

    def map_data(self, data: bytes) -> mmap.mmap:
        """Return a view of `data` on disk. After an `OSError`, the previous view is still valid."""
        with self._paths[0].open("r+b") as file:
            file.write(data)
            file.flush()
            mapping = mmap.mmap(file.fileno(), len(data), access=mmap.ACCESS_READ)
        self._paths.reverse()
        return mapping
