"""The position of the phone that shows this node's console."""

import math
import time
from collections.abc import Callable
from typing import Any, TypedDict

from microdot import Request

from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import parse_location
from ridgemesh.daemon.api.validation import parse_body
from ridgemesh.daemon.incident_schema import FixAge
from ridgemesh.daemon.position_reports import PositionReporter
from ridgemesh.messaging.clock import HostPort
from ridgemesh.messaging.model import Location

FRESH_FIX_AGE_MAX_S = 60

_GetFix = Callable[[], tuple[Location, float] | None]


class _PositionRequest(TypedDict):
    location: dict[str, Any]
    fix_age: FixAge


def measure_fix_age_s(host: HostPort, fix_age: FixAge) -> float:
    """The uptime includes the time for which the request waited, and no step of a clock changes it."""
    age_s = host.get_uptime_s() - fix_age["host_uptime_s"]
    is_measured = fix_age["boot_id"] == host.get_boot_id() and age_s >= 0
    return age_s if is_measured else max(0.0, fix_age["age_s"])


class BrowserPosition:
    """Supplies fixes while the node's own receiver, `get_receiver_fix`, has no fresh one."""

    def __init__(
        self, server: HttpServer, host: HostPort, reporter: PositionReporter, get_receiver_fix: _GetFix
    ) -> None:
        self._host = host
        self._reporter = reporter
        self._get_receiver_fix = get_receiver_fix
        self._location: Location | None = None
        self._fix_uptime_s = -math.inf
        server.add_api_routes(("POST", "/position", self._receive_fix))

    def get_fix(self) -> tuple[Location, float] | None:
        """Return the best location of either source, with its system time."""
        receiver_fix, utc_s = self._get_receiver_fix(), time.time()
        fix_time_s = utc_s - (self._host.get_uptime_s() - self._fix_uptime_s)
        if receiver_fix and receiver_fix[1] > min(fix_time_s, utc_s - FRESH_FIX_AGE_MAX_S):
            return receiver_fix
        return (self._location, fix_time_s) if self._location else None

    async def _receive_fix(self, request: Request) -> dict[str, Any]:
        values = parse_body(request, _PositionRequest)
        location, age_s = parse_location(values["location"]), measure_fix_age_s(self._host, values["fix_age"])
        now_s = self._host.get_uptime_s()
        if now_s - age_s > self._fix_uptime_s:
            self._location, self._fix_uptime_s = location, now_s - age_s
            # A stale fix would consume the interval, and delay the report of a current one.
            if age_s <= FRESH_FIX_AGE_MAX_S and (fix := self.get_fix()) and fix[0] is location:
                self._reporter.offer_fix(*fix, now_s)
        return {}
