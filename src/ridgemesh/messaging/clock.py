"""The steady clock, which measures lifetimes and silences across restarts without the wall clock.

It starts at the UTC of the database's first use and then follows the host's uptime. The time between a
shutdown and the next boot does not count. Only the mesh clock, which other hosts keep, can measure that time.
A stored Unix time is converted to steady time by subtracting the `clock_offset_s` that is stored beside it.
See journal/order-and-clocks.md.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol

from ridgemesh.core.errors import StorageError
from ridgemesh.messaging.store.checkpoints import (
    ClockCheckpoint,
    read_checkpoint,
    read_last_steady_time_s,
    write_checkpoint,
)
from ridgemesh.messaging.store.mesh_offsets import MeshOffsets, read_mesh_offsets, write_mesh_offsets
from ridgemesh.messaging.store.messages import MessageStore

CHECKPOINT_INTERVAL_S = 60.0  # A power loss discards at most this much steady time.

CLOCK_STEP_MIN_S = 2.0
# A host with no battery-backed clock resumes at the time of its shutdown, up to this long after a checkpoint.
_SHUTDOWN_DURATION_S_MAX = 2 * CHECKPOINT_INTERVAL_S
_TIMEBASE_COUNT_MAX = 16  # For each boot.
_MESH_TOLERANCE_S = 5.0


class HostPort(Protocol):
    def get_boot_id(self) -> str:
        """Return a value that changes whenever the origin of `get_uptime_s` does."""

    def get_uptime_s(self) -> float:
        """Return a monotonic time that continues while this process is stopped."""

    def get_free_bytes(self) -> float:
        """Return by how much the message database can grow."""


class SteadyClock:
    """Without a `host`, the driver guarantees the wall clock, and steady time is Unix time."""

    def __init__(self, store: MessageStore, host: HostPort | None, get_utc_s: Callable[[], float]) -> None:
        self._store = store
        self._host = host
        self._get_utc_s = get_utc_s
        self._boot_origin_s = 0.0  # The steady time at uptime 0.
        self._boot_start_s = -math.inf  # The steady time of the node's first start after the boot.
        self._mesh_offsets_s: MeshOffsets = {}
        self._are_offsets_saved = False
        self.gateway_heard_s = math.inf  # The steady time at which a coordinator's process first heard one.
        self._gps_offset_s = -math.inf  # The time of the GPS receiver minus the steady time.
        self._is_gps_time_trusted = False
        if host is None:
            return
        checkpoint = read_checkpoint(store)
        if checkpoint and checkpoint.boot_id == host.get_boot_id():
            self._boot_origin_s, self._boot_start_s = checkpoint.boot_origin_s, checkpoint.boot_start_s
        else:
            self._boot_start_s = read_last_steady_time_s(store) if checkpoint else get_utc_s()
            self._boot_origin_s = self._boot_start_s - host.get_uptime_s()
        self._mesh_offsets_s = {
            start_s: offsets_s
            for start_s, offsets_s in read_mesh_offsets(store).items()
            if checkpoint and (start_s < self._boot_start_s or checkpoint.boot_id == host.get_boot_id())
        }
        self._mesh_offsets_s.setdefault(self._boot_start_s, {})
        self.save_checkpoint()

    def record_gps_time(self, gps_time_s: float, is_trusted: bool = True) -> None:
        """Until a time `is_trusted`, that of any current fix is used, as it is for the position reports."""
        if is_trusted or not self._is_gps_time_trusted:
            self._gps_offset_s, self._is_gps_time_trusted = gps_time_s - self.get_steady_s(), is_trusted

    def estimate_utc_s(self) -> float:
        """Return the wall time, or the GPS time if that is later. A recipient corrects a fast clock."""
        utc_s, gps_time_s = self._get_utc_s(), self.get_steady_s() + self._gps_offset_s
        return gps_time_s if gps_time_s > utc_s + CLOCK_STEP_MIN_S else utc_s

    def record_mesh_time(self, timebase_id: bytes, mesh_time_s: float) -> bool:
        """Store a current reading of the mesh clock, and return whether it differs from the known ones."""
        if self._host is None:
            return False
        offsets_s, offset_s = self._mesh_offsets_s[self._boot_start_s], mesh_time_s - self.get_steady_s()
        if abs(offset_s - offsets_s.get(timebase_id, math.inf)) <= _MESH_TOLERANCE_S:
            return False
        offsets_s[timebase_id], self._are_offsets_saved = round(offset_s), False
        if len(offsets_s) > _TIMEBASE_COUNT_MAX:  # The youngest timebase is the least likely to last.
            del offsets_s[min(offsets_s, key=offsets_s.__getitem__)]
        self.save_checkpoint()
        return True

    def measure_downtime_s(self, utc_s: float, clock_offset_s: float) -> float | None:
        """Return the time that `measure_age_s` omits, if an earlier boot shares a timebase with this one."""
        earlier_offsets_s = self._find_mesh_offsets_s(utc_s, clock_offset_s)
        downtimes_s = [
            max(0, offset_s - earlier_offsets_s[timebase_id])
            for timebase_id, offset_s in self._mesh_offsets_s.get(self._boot_start_s, {}).items()
            if timebase_id in earlier_offsets_s
        ]
        return min(downtimes_s, default=None)

    def awaits_mesh_time(self, utc_s: float, clock_offset_s: float) -> bool:
        """Return whether a later `record_mesh_time` could give `measure_downtime_s` its first result."""
        is_measurable = bool(self._find_mesh_offsets_s(utc_s, clock_offset_s))
        return is_measurable and self.measure_downtime_s(utc_s, clock_offset_s) is None

    def _find_mesh_offsets_s(self, utc_s: float, clock_offset_s: float) -> dict[bytes, int]:
        """Return the offsets of the boot that stored `utc_s`, or nothing if that is the present one."""
        if not self.is_before_boot(utc_s, clock_offset_s):
            return {}
        starts_s = [start_s for start_s in self._mesh_offsets_s if start_s < utc_s - clock_offset_s]
        return self._mesh_offsets_s[max(starts_s)] if starts_s else {}

    def get_offset_s(self) -> float:
        """Return the wall time minus the steady time."""
        return self._get_utc_s() - self.get_steady_s() if self._host else 0.0

    def get_steady_s(self) -> float:
        return self._boot_origin_s + self._host.get_uptime_s() if self._host else self._get_utc_s()

    def measure_age_s(self, utc_s: float, clock_offset_s: float) -> float:
        """Return the steady time since the stored time `utc_s`, which is at most its true age."""
        return max(0.0, self.get_steady_s() - (utc_s - clock_offset_s))

    def estimate_age_s(self, utc_s: float, clock_offset_s: float) -> float:
        """Return `measure_age_s`, plus the time without power as far as the wall clock shows it."""
        wall_age_s = self._get_utc_s() - self.convert_time_s(utc_s, clock_offset_s)
        return max(self.measure_age_s(utc_s, clock_offset_s), wall_age_s)

    def is_age_unknown(self, utc_s: float, clock_offset_s: float) -> bool:
        """Return whether the host was off since `utc_s`, and the wall clock shows no time for that."""
        unmeasured_s = self._boot_start_s - self._boot_origin_s + _SHUTDOWN_DURATION_S_MAX
        step_s = self.get_offset_s() - clock_offset_s
        return self.is_before_boot(utc_s, clock_offset_s) and step_s <= unmeasured_s

    def is_before_boot(self, utc_s: float, clock_offset_s: float) -> bool:
        return utc_s - clock_offset_s <= self._boot_start_s

    def convert_time_s(self, utc_s: float, clock_offset_s: float) -> float:
        """Return the stored time `utc_s`, corrected for the known steps of the wall clock since then."""
        step_s = self.get_offset_s() - clock_offset_s
        if self.is_before_boot(utc_s, clock_offset_s):
            step_s = min(step_s, 0.0)  # The time without power looks like a forward step.
        return utc_s + (round(step_s) if abs(step_s) >= CLOCK_STEP_MIN_S else 0)

    def save_checkpoint(self) -> None:
        assert self._host is not None
        values = self._host.get_boot_id(), self._boot_origin_s, self._boot_start_s, self.get_steady_s()
        with suppress(StorageError):  # After a restart, lifetimes then err on the long side.
            with self._store.open_transaction():
                write_checkpoint(self._store, ClockCheckpoint(*values))
                if not self._are_offsets_saved:
                    write_mesh_offsets(self._store, self._mesh_offsets_s)
            self._are_offsets_saved = True
