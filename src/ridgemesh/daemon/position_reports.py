"""Automatic position reports, whichever receiver the fixes come from."""

import logging
import math
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import asdict

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.messaging.model import Location

_STORAGE_RETRY_S = 10.0
_IDLE_LEVEL = 1.0
_IDLE_CELL_LEVEL = 4.0  # A few collisions in a cell's slots raise its level, and delay nothing else.
# At this interval, 600 handhelds on one frequency leave capacity for 1,500 texts an hour.
_BUSY_INTERVAL_S = 600.0
_BUSY_FACTOR_MAX = 10 / 3
_QUIET_SHARE, _BUSY_SHARE = 0.10, 0.14
_OVERDUE_SHARE_MAX = 5 / 6  # The rest is for the report's delivery.

_logger = logging.getLogger(__name__)


class PositionReporter:
    """Sends a fix to `recipient` at most once every `interval_s`, and offers every fix to `log_fix`.

    A busy channel lengthens the interval toward `_BUSY_INTERVAL_S`. Each congestion level above
    `_IDLE_LEVEL` then doubles it, up to a share of `overdue_after_s`.
    `get_busy_share` returns None in a cell.
    """

    def __init__(
        self,
        recipient: str | None,
        interval_s: float,
        send_message: Callable[[Mapping[str, object]], object],
        get_congestion_level: Callable[[], float],
        overdue_after_s: float,
        log_fix: Callable[[Mapping[str, object]], object] = lambda request: None,
        get_busy_share: Callable[[], float | None] = lambda: 0.0,
    ) -> None:
        self._recipient = recipient
        self._interval_s = interval_s
        self._interval_max_s = max(interval_s, _OVERDUE_SHARE_MAX * overdue_after_s)
        self._send_message = send_message
        self._log_fix = log_fix
        self._get_congestion_level = get_congestion_level
        self._get_busy_share = get_busy_share
        self._reported_s = self._report_due_s = -math.inf
        self._report_count = 0
        self._report_error: str | None = None

    def get_status(self) -> dict[str, object]:
        return {
            "report_interval_s": round(self._compute_interval_s()),
            "report_count": self._report_count,
            "report_error": self._report_error,
        }

    def offer_fix(self, location: Location, fix_time_s: float, now_s: float, **flags: bool) -> None:
        """Report the fix if one is due at the uptime `now_s`. `flags` are further fields of the request."""
        if self._recipient is None:
            return
        request = {"to": self._recipient, "location": asdict(location), "fix_time_s": fix_time_s, **flags}
        # The next report fails in the same way, and records the error.
        with suppress(InputError, StorageError):
            self._log_fix(request)
        if now_s < self._report_due_s:
            return
        # The level is not read again before the new due time, so the end of congestion causes no burst.
        self._report_due_s = self._reported_s + self._compute_interval_s()
        if now_s < self._report_due_s:
            return
        self._reported_s, self._report_due_s, self._report_error = now_s, now_s + self._interval_s, None
        try:
            self._send_message(request)
        except (InputError, StorageError) as error:
            self._report_error = str(error)
            _logger.error("cannot report the position to %s: %s", self._recipient, error)
            if isinstance(error, StorageError):
                self._reported_s, self._report_due_s = -math.inf, now_s + _STORAGE_RETRY_S
        else:
            self._report_count += 1

    def _compute_interval_s(self) -> float:
        busy_share = self._get_busy_share()
        idle_level = _IDLE_CELL_LEVEL if busy_share is None else _IDLE_LEVEL
        factor = math.exp2(max(0, self._get_congestion_level() - idle_level))
        weight = min(max(((busy_share or 0) - _QUIET_SHARE) / (_BUSY_SHARE - _QUIET_SHARE), 0), 1)
        busy_interval_s = min(_BUSY_INTERVAL_S, _BUSY_FACTOR_MAX * self._interval_s)
        interval_s = self._interval_s + weight * max(0, busy_interval_s - self._interval_s)
        return min(factor * interval_s, self._interval_max_s)
