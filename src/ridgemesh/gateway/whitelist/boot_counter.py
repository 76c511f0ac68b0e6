"""Detects a boot loop from a count on flash. A lost or torn count reads as 0."""

import math
from contextlib import suppress

from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import Flash
from ridgemesh.gateway.whitelist.journal import CHECKSUM_BYTES, append_checksum, has_valid_checksum

_OFFSET = 2048  # Between the journal's headers.
_STABLE_UPTIME_S = 60.0
_LOOP_BOOT_COUNT = 3


class BootCounter:
    """Counts consecutive boots that ended before `_STABLE_UPTIME_S`, this one included."""

    def __init__(self, flash: Flash, now_s: float) -> None:
        self._flash = flash
        boot_count = 1
        with suppress(StorageError):
            data = flash.read(_OFFSET, 1 + CHECKSUM_BYTES)
            boot_count += data[0] if has_valid_checksum(data) else 0
        self.is_looping = boot_count >= _LOOP_BOOT_COUNT
        self.timer_s = now_s + _STABLE_UPTIME_S
        self._write_count(min(boot_count, _LOOP_BOOT_COUNT))

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self.timer_s:
            self.timer_s = math.inf
            self._write_count(0)

    def _write_count(self, boot_count: int) -> None:
        with suppress(StorageError):
            self._flash.write(_OFFSET, append_checksum(bytes([boot_count])))
            self._flash.sync()
