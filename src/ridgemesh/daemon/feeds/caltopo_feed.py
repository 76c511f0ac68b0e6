"""The live feed of positions to CalTopo."""

import asyncio
import math
import time
from collections import Counter
from contextlib import closing, suppress
from email.utils import mktime_tz, parsedate_tz
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from urllib.parse import quote, urlencode, urlsplit

from ridgemesh.crypto.roster import Member
from ridgemesh.daemon.feeds.sources import POLL_INTERVAL_S, FeedArbiter, MemberPositions
from ridgemesh.daemon.reconnect import CONNECT_TIMEOUT_S, Reconnector
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.store.positions import Position

CALTOPO_FIX_AGE_MAX_S = 180

_CLOCK_REQUEST_INTERVAL_S = 60.0
_CLOCK_RETRY_INTERVAL_S = 5.0
_CLOCK_TOLERANCE_S = 30.0  # By which a sender's clock may be ahead of the server's.
_OLD_FIX_ERROR = (
    f"the last fix was over {CALTOPO_FIX_AGE_MAX_S} s old on arrival; it was delayed, or a clock is wrong"
)


class CalTopoFeed:
    """A report carries no time, so only a member's newest fix is sent, and only while it is fresh."""

    def __init__(self, base_url: str, connect_key: str, messenger: Messenger, arbiter: FeedArbiter) -> None:
        self._arbiter = arbiter
        self._is_log_forwarded = False
        self._base_url = urlsplit(base_url)
        self._path = f"{self._base_url.path}/api/v1/position/report/{quote(connect_key, safe='')}"
        self._server_name = self._base_url.netloc + self._path
        self._positions = MemberPositions(messenger.context)
        self._connection = Reconnector(f"CalTopo feed {base_url}")
        self._reported_positions: dict[bytes, Position] = {}
        self._failure_counts = Counter[bytes]()  # By member, since its last accepted report.
        self._known_positions: set[Position] | None = None
        self._is_last_fix_old = False
        self._sent_count = 0
        self._context = messenger.context
        self._server_offset_s = math.inf  # The server's Unix time minus this node's steady time.
        self._clock_request_due_s = -math.inf
        self._unverified_positions: set[Position] = set()  # They await the server's time.

    async def maintain_connection(self) -> None:
        await self._connection.run_forever(self._report_positions)

    def get_status(self) -> dict[str, object]:
        return self._connection.get_status() | {
            "error": self._connection.error or (_OLD_FIX_ERROR if self._is_last_fix_old else None),
            "sent_count": self._sent_count,
            "is_log_forwarded": self._is_log_forwarded,
            "private_sender_count": self._positions.count_private_senders(),
        }

    async def _report_positions(self) -> None:
        self._clock_request_due_s = -math.inf  # A retry must not precede a pending request for the time.
        while True:
            # A request can take seconds, so the store is read again after each.
            await self._synchronize_clock()
            self._read_positions()
            self._skip_obsolete_positions()
            may_forward = self._arbiter.acquire_feed(self._server_name, not self.get_status()["error"])
            # A delayed fix makes every feed withdraw, which is no reason for a standby feed to start.
            self._is_log_forwarded = may_forward and (self._is_log_forwarded or not self._is_last_fix_old)
            due_entries = [
                (member, position)
                for member, position in self._positions.list_forwarded_positions(self._is_log_forwarded)
                if position != self._reported_positions.get(member.address) and self._is_fresh(position)
            ]
            if due_entries:
                await self._report_position(*min(due_entries, key=self._rank_entry))
            else:
                await asyncio.sleep(POLL_INTERVAL_S)

    def _read_positions(self) -> None:
        """Every fix looks old to a fast clock that the server does not correct, so a peer must take over."""
        positions = {position for _, position in self._positions.read_positions().values()}
        if self._known_positions is not None and positions - self._known_positions:
            # Any member's fresh fix shows that the clock works, and this node may have to send it.
            self._is_last_fix_old = not any(map(self._is_fresh, positions))
        self._known_positions = positions

    def _skip_obsolete_positions(self) -> None:
        """A skip is final, because a slow clock later reaches a fix's time."""
        for member, position in self._positions.read_positions().values():
            if self._is_age_hidden(position):
                self._reported_positions[member.address] = position

    async def _synchronize_clock(self) -> None:
        """Ask for the server's time if a fix looks old on arrival or is postdated."""
        now_s = self._context.clock.get_steady_s()
        positions = {position for _, position in self._positions.read_positions().values()}
        self._unverified_positions = {
            position
            for position in positions - ((self._known_positions or set()) - self._unverified_positions)
            if self._needs_server_time(position)
        }
        if now_s < self._clock_request_due_s or not self._unverified_positions:
            return
        try:
            await asyncio.to_thread(self._exchange_request, "HEAD", f"{self._base_url.path}/")
        except OSError:
            self._clock_request_due_s = self._context.clock.get_steady_s() + _CLOCK_RETRY_INTERVAL_S
            return
        if any(map(self._is_fresh, self._unverified_positions)):
            self._is_last_fix_old = False
        self._clock_request_due_s, self._unverified_positions = now_s + _CLOCK_REQUEST_INTERVAL_S, set()

    def _needs_server_time(self, position: Position) -> bool:
        if self._server_offset_s == math.inf and self._find_postdated_time_s(position) is not None:
            return True
        return self._find_sender_time_s(position) is not None and not self._is_fresh(position)

    def _find_postdated_time_s(self, position: Position) -> float | None:
        """Return the time of `position` if that is after its arrival or the present, by this node's clock."""
        time_s = self._find_sender_time_s(position) or position.fixed_at_s
        return time_s if time_s > min(position.fixed_at_s, time.time()) + _CLOCK_TOLERANCE_S else None

    def _find_sender_time_s(self, position: Position) -> float | None:
        """Return the time of `position` by its sender's clock, or None if it is too old by any clock."""
        fix = self._positions.fixes[position.address]
        oldest_s = self._context.clock.get_steady_s() - CALTOPO_FIX_AGE_MAX_S
        return fix.sender_time_s if fix.received_steady_s >= oldest_s else None

    def _is_fresh(self, position: Position) -> bool:
        if time.time() - position.fixed_at_s <= CALTOPO_FIX_AGE_MAX_S:
            return not self._is_age_hidden(position)
        if self._server_offset_s == math.inf or (time_s := self._find_sender_time_s(position)) is None:
            return False
        age_s = self._context.clock.get_steady_s() + self._server_offset_s - time_s
        return -_CLOCK_TOLERANCE_S <= age_s <= CALTOPO_FIX_AGE_MAX_S

    def _is_age_hidden(self, position: Position) -> bool:
        """Return whether `position` is old, but looks fresh because this node's clock is slow."""
        server_time_s = self._context.clock.get_steady_s() + self._server_offset_s
        if not time.time() + _CLOCK_TOLERANCE_S < server_time_s < math.inf:
            return False
        time_s = self._find_postdated_time_s(position)
        return time_s is not None and time_s < server_time_s - CALTOPO_FIX_AGE_MAX_S

    def _rank_entry(self, entry: tuple[Member, Position]) -> tuple[int, float]:
        member, position = entry
        return self._failure_counts[member.address], position.fixed_at_s

    async def _report_position(self, member: Member, position: Position) -> None:
        location = position.location
        query = urlencode(
            {"id": member.call_sign, "lat": f"{location.lat:.5f}", "lng": f"{location.lon:.5f}"}
        )
        status = await asyncio.to_thread(self._send_request, query)
        if status < HTTPStatus.INTERNAL_SERVER_ERROR and status != HTTPStatus.TOO_MANY_REQUESTS:
            self._reported_positions[member.address] = position  # Repeating it would give the same result.
        if status >= HTTPStatus.MULTIPLE_CHOICES:
            self._failure_counts[member.address] += 1
            raise OSError(f"HTTP status {status}")
        del self._failure_counts[member.address]
        self._connection.mark_connected()
        self._sent_count += 1

    def _send_request(self, query: str) -> int:
        return self._exchange_request("GET", f"{self._path}?{query}")

    def _exchange_request(self, method: str, target: str) -> int:
        """Return the status of the response, and record its time."""
        connection_class = HTTPSConnection if self._base_url.scheme == "https" else HTTPConnection
        try:
            with closing(connection_class(self._base_url.netloc, timeout=CONNECT_TIMEOUT_S)) as connection:
                connection.request(method, target)
                response = connection.getresponse()
        except HTTPException as error:  # Its message can quote the request, which holds the key.
            raise OSError(f"invalid HTTP response ({type(error).__name__})") from None
        with suppress(ValueError, OverflowError):
            if date := parsedate_tz(response.getheader("Date", "")):
                self._server_offset_s = mktime_tz(date) - self._context.clock.get_steady_s()
        return response.status
