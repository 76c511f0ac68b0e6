"""The operating system's boot clock and free disk space."""

import math
import os
import resource
import time
from contextlib import suppress
from pathlib import Path

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_UPTIME_CLOCK = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def get_uptime_s() -> float:
    """Return a monotonic time that, unlike `time.monotonic`, includes the host's suspensions."""
    return time.clock_gettime(_UPTIME_CLOCK)


class SystemHost:
    """A `HostPort`. On a system with no boot id, every start of the node counts as a boot."""

    def __init__(self, database_path: Path) -> None:
        self._database_path = database_path
        self._boot_id = os.urandom(16).hex()
        with suppress(OSError):
            self._boot_id = _BOOT_ID_PATH.read_text().strip()

    def get_boot_id(self) -> str:
        return self._boot_id

    def get_uptime_s(self) -> float:
        return get_uptime_s()

    def get_free_bytes(self) -> float:
        try:
            file_system, size_bytes = os.statvfs(self._database_path), self._database_path.stat().st_size
        except OSError:
            return 0
        size_bytes_max, _ = resource.getrlimit(resource.RLIMIT_FSIZE)
        growth_bytes = math.inf if size_bytes_max == resource.RLIM_INFINITY else size_bytes_max - size_bytes
        return min(file_system.f_bavail * file_system.f_frsize, growth_bytes)
