"""Position fixes from gpsd."""

import asyncio
import json
import math
import re
import time
from collections import deque
from contextlib import closing
from datetime import datetime
from typing import Any, NamedTuple

from ridgemesh.daemon.host import get_uptime_s
from ridgemesh.daemon.position_reports import PositionReporter
from ridgemesh.daemon.reconnect import Reconnector, open_tcp_streams
from ridgemesh.daemon.tasks import wait_for_first
from ridgemesh.messaging.model import Location
from ridgemesh.node.config import TcpAddress

LINE_BYTES_MAX = 65_536

_WATCH_COMMAND = b'?WATCH={"enable":true,"json":true};\n'
_FIX_DELAY_S_MAX = 3.0
_PAUSE_CHECK_INTERVAL_S = 1.0
_PAUSE_MIN_S = 10.0
_MODE_2D = 2
_MODE_3D = 3
# Positions that the receiver did not measure, by their `status`.
_ESTIMATE_NAMES = {5: "dead reckoning", 7: "surveyed or entered manually", 8: "simulated"}
_TRUSTED_FIX_COUNT = 3  # gpsd's time is reliable only after this many consecutive 3D fixes.
_DEVICE_TIMEOUT_S = 10.0


class Fix(NamedTuple):
    location: Location
    time_s: float  # Unix time, by the receiver's clock.


class UndatedFix(Fix):
    """gpsd omits the time if the receiver sends no date, so `time_s` is the system time."""


def parse_fix(line: bytes) -> Fix | None:
    """Return the fix in a gpsd report, or None if it has no valid, measured position."""
    return _extract_fix(_parse_position_report(line))


def _parse_position_report(line: bytes) -> dict[str, Any]:
    """Return a report of class TPV, or else an empty dictionary."""
    try:
        report = json.loads(line)
        return dict(report) if report["class"] == "TPV" else {}
    except (KeyError, TypeError, ValueError, RecursionError):
        return {}


def _find_position_error(report: dict[str, Any]) -> str | None:
    for status, name in _ESTIMATE_NAMES.items():
        if report.get("status") == status:
            return f"the position is {name} (status {status})"
    if not re.match(r"W(GS)?\W?84|$", datum := str(report.get("datum", "")).strip(), re.IGNORECASE):
        return f"the receiver's datum is {datum[:40]!r}, expected WGS84"
    return None


def _extract_fix(report: dict[str, Any]) -> Fix | None:
    try:
        # Some receivers claim a fix at 0, 0 before they have one.
        if report["mode"] < _MODE_2D or report["lat"] == report["lon"] == 0 or _find_position_error(report):
            return None
        altitude_m = report.get("altMSL", report.get("alt", 0)) if report["mode"] == _MODE_3D else 0
        accuracy_m = report.get("eph", math.hypot(report.get("epx", 0), report.get("epy", 0)))
        location = Location(report["lat"], report["lon"], altitude_m, math.ceil(accuracy_m))
        if "time" not in report:
            return UndatedFix(location, time.time())
        return Fix(location, datetime.fromisoformat(report["time"]).timestamp())
    except (KeyError, TypeError, ValueError, OverflowError):
        return None


class _ReceiverSelector:
    """Follows one of gpsd's receivers, until only others have had a fix for `_DEVICE_TIMEOUT_S`."""

    def __init__(self) -> None:
        self.position_error: str | None = None
        self._device: object = None
        self._switch_at_s = -math.inf
        self._epochs: deque[tuple[float, bool]] = deque(
            maxlen=_TRUSTED_FIX_COUNT + 1
        )  # Time, and whether 3D.

    @property
    def is_time_trusted(self) -> bool:
        """The newest epoch may be incomplete: gpsd can report its 2D fix before it has the altitude."""
        flags = [is_3d for _, is_3d in self._epochs]
        return _TRUSTED_FIX_COUNT in (sum(flags[:_TRUSTED_FIX_COUNT]), sum(flags[-_TRUSTED_FIX_COUNT:]))

    def select_fix(self, line: bytes, now_s: float) -> Fix | None:
        if not (report := _parse_position_report(line)):
            return None
        fix, device = _extract_fix(report), report.get("device")
        if device != self._device and self._switch_at_s > -math.inf:
            if fix is not None:
                self._switch_at_s = min(self._switch_at_s, now_s + _DEVICE_TIMEOUT_S)
            if fix is None or now_s < self._switch_at_s:
                return None
            self._epochs.clear()
        self.position_error = _find_position_error(report)
        if fix is None:
            self._epochs.clear()
            return None
        is_3d = report["mode"] == _MODE_3D
        if self._epochs and self._epochs[-1][0] == fix.time_s:
            is_3d |= self._epochs.pop()[1]
        self._epochs.append((fix.time_s, is_3d))
        self._device, self._switch_at_s = device, math.inf
        return fix


class PositionTracker:
    """Keeps the latest `fix`, and offers each current one to `reporter`."""

    def __init__(self, address: TcpAddress, reporter: PositionReporter) -> None:
        self.fix: Fix | None = None
        self._address = address
        self._reporter = reporter
        self._connection = Reconnector(f"gpsd {address}")
        self._fix_received_s = self._read_at_s = -math.inf
        self._running_at_s = math.inf  # The last time at which this process is known to have run.
        self._paused_at_s = self._resumed_at_s = -math.inf
        self._selector = _ReceiverSelector()

    async def maintain_connection(self) -> None:
        await wait_for_first([self._connection.run_forever(self._serve_connection), self._monitor_pauses()])

    def get_fix(self) -> Fix | None:
        """Return `fix` with the system time of its reception, so that its age needs no correct clock."""
        return self.fix and self.fix._replace(time_s=time.time() - (get_uptime_s() - self._fix_received_s))

    def get_status(self) -> dict[str, object]:
        return self._connection.get_status() | {
            "fix_age_s": round(get_uptime_s() - self._fix_received_s, 1) if self.fix else None,
            "position_error": self._selector.position_error,
            **self._reporter.get_status(),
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
                    line = await reader.readline()
                except ValueError as error:
                    raise OSError(f"a report exceeds {LINE_BYTES_MAX} bytes") from error
                now_s = get_uptime_s()
                if fix := self._selector.select_fix(line, now_s):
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
        if not is_old:
            is_gps_time = self._selector.is_time_trusted and not isinstance(fix, UndatedFix)
            self._reporter.offer_fix(*fix, now_s, is_fix_current=True, is_gps_time=is_gps_time)
