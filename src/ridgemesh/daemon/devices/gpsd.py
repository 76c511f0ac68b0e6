"""Position fixes from gpsd, reported to one recipient at an interval."""

import asyncio
import json
import logging
import math
import time
from collections.abc import Callable, Mapping
from contextlib import closing
from dataclasses import asdict
from datetime import datetime
from typing import NamedTuple

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.daemon.host import get_uptime_s
from ridgemesh.daemon.reconnect import Reconnector, open_tcp_streams
from ridgemesh.daemon.tasks import wait_for_first
from ridgemesh.messaging.model import Location
from ridgemesh.node.config import TcpAddress

LINE_BYTES_MAX = 65_536

_WATCH_COMMAND = b'?WATCH={"enable":true,"json":true};\n'
_STORAGE_RETRY_S = 10.0
_FIX_DELAY_S_MAX = 3.0
_PAUSE_CHECK_INTERVAL_S = 1.0
_PAUSE_MIN_S = 10.0
_MODE_2D = 2
_MODE_3D = 3
_IDLE_LEVEL = 1.0
_OVERDUE_SHARE_MAX = 5 / 6  # The rest is for the report's delivery.

_logger = logging.getLogger(__name__)


class Fix(NamedTuple):
    location: Location
    time_s: float  # Unix time, by the receiver's clock.


class UndatedFix(Fix):
    """gpsd omits the time if the receiver sends no date, so `time_s` is the system time."""


def parse_fix(line: bytes) -> Fix | None:
    """Return the fix in a gpsd report, or None if it has no valid position."""
    try:
        report = json.loads(line)
        # Some receivers claim a fix at 0, 0 before they have one.
        if report["class"] != "TPV" or report["mode"] < _MODE_2D or report["lat"] == report["lon"] == 0:
            return None
        altitude_m = report.get("altMSL", report.get("alt", 0)) if report["mode"] == _MODE_3D else 0
        accuracy_m = report.get("eph", math.hypot(report.get("epx", 0), report.get("epy", 0)))
        location = Location(report["lat"], report["lon"], altitude_m, math.ceil(accuracy_m))
        if "time" not in report:
            return UndatedFix(location, time.time())
        return Fix(location, datetime.fromisoformat(report["time"]).timestamp())
    except (KeyError, TypeError, ValueError, OverflowError, RecursionError):
        return None


class PositionTracker:
    """Keeps the latest `fix`, and sends a new one to `recipient` at most once every `interval_s`.

    Each congestion level above `_IDLE_LEVEL` doubles the interval, up to a share of `overdue_after_s`.
    """

    def __init__(
        self,
        address: TcpAddress,
        recipient: str | None,
        interval_s: float,
        send_message: Callable[[Mapping[str, object]], object],
        get_congestion_level: Callable[[], float],
        overdue_after_s: float,
    ) -> None:
        self.fix: Fix | None = None
        self._address = address
        self._interval_s = interval_s
        self._interval_max_s = max(interval_s, _OVERDUE_SHARE_MAX * overdue_after_s)
        self._get_congestion_level = get_congestion_level
        self._recipient = recipient
        self._send_message = send_message
        self._connection = Reconnector(f"gpsd {address}")
        self._fix_received_s = self._read_at_s = self._reported_s = self._report_due_s = -math.inf
        self._running_at_s = math.inf  # The last time at which this process is known to have run.
        self._paused_at_s = self._resumed_at_s = -math.inf
        self._report_count = 0
        self._report_error: str | None = None

    async def maintain_connection(self) -> None:
        await wait_for_first([self._connection.run_forever(self._serve_connection), self._monitor_pauses()])

    def get_fix(self) -> Fix | None:
        """Return `fix` with the system time of its reception, so that its age needs no correct clock."""
        return self.fix and self.fix._replace(time_s=time.time() - (get_uptime_s() - self._fix_received_s))

    def get_status(self) -> dict[str, object]:
        return self._connection.get_status() | {
            "fix_age_s": round(get_uptime_s() - self._fix_received_s, 1) if self.fix else None,
            "report_interval_s": round(self._compute_interval_s()),
            "report_count": self._report_count,
            "report_error": self._report_error,
        }

    async def _monitor_pauses(self) -> None:
        while True:
            self._detect_pause(get_uptime_s())
            await asyncio.sleep(_PAUSE_CHECK_INTERVAL_S)

    def _detect_pause(self, now_s: float) -> None:
        if now_s - self._running_at_s > _PAUSE_MIN_S:
            self._paused_at_s, self._resumed_at_s = self._running_at_s, now_s
        self._running_at_s = now_s

    async def _serve_connection(self) -> None:
        reader, writer = await open_tcp_streams(self._address, LINE_BYTES_MAX)
        with closing(writer):
            writer.write(_WATCH_COMMAND)
            self._connection.mark_connected()
            while not reader.at_eof():
                try:
                    fix = parse_fix(await reader.readline())
                except ValueError as error:
                    raise OSError(f"a report exceeds {LINE_BYTES_MAX} bytes") from error
                if fix is not None:
                    now_s = get_uptime_s()
                    self._detect_pause(now_s)
                    self._handle_fix(fix, now_s)

    def _handle_fix(self, fix: Fix, now_s: float) -> None:
        previous_fix, self.fix = self.fix, fix
        if previous_fix is not None and previous_fix.time_s == fix.time_s:
            return
        interval_s = fix.time_s - previous_fix.time_s if previous_fix else 0
        # Reports that waited in the socket, as during a pause, arrive late and then all at once.
        is_live = interval_s / 2 <= now_s - self._read_at_s <= interval_s + _FIX_DELAY_S_MAX
        if interval_s <= 0 or isinstance(fix, UndatedFix):  # No interval shows how long it has waited.
            is_backlog = now_s - self._resumed_at_s <= _FIX_DELAY_S_MAX
            self._fix_received_s = self._paused_at_s if is_backlog else now_s
        elif is_live:
            self._fix_received_s = now_s
        else:
            self._fix_received_s = min(now_s, self._fix_received_s + interval_s)
        self._read_at_s, is_old = now_s, now_s - self._fix_received_s > _FIX_DELAY_S_MAX
        if self._recipient is None or is_old or now_s < self._report_due_s:
            return
        # The level is not read again before the new due time, so the end of congestion causes no burst.
        self._report_due_s = self._reported_s + self._compute_interval_s()
        if now_s >= self._report_due_s:
            self._reported_s, self._report_due_s = now_s, now_s + self._interval_s
            self._send_report(fix, now_s)

    def _compute_interval_s(self) -> float:
        factor = math.exp2(max(0, self._get_congestion_level() - _IDLE_LEVEL))
        return min(factor * self._interval_s, self._interval_max_s)

    def _send_report(self, fix: Fix, now_s: float) -> None:
        self._report_error = None
        request = {"location": asdict(fix.location), "fix_time_s": fix.time_s, "is_fix_current": True}
        try:
            self._send_message(
                request | {"to": self._recipient, "is_gps_time": not isinstance(fix, UndatedFix)}
            )
        except (InputError, StorageError) as error:
            self._report_error = str(error)
            _logger.error("cannot report the position to %s: %s", self._recipient, error)
            if isinstance(error, StorageError):
                self._reported_s, self._report_due_s = -math.inf, now_s + _STORAGE_RETRY_S
        else:
            self._report_count += 1
