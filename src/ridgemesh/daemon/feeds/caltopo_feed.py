"""The live feed of positions to CalTopo."""

import asyncio
import time
from collections import Counter
from contextlib import closing
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from urllib.parse import quote, urlencode, urlsplit

from ridgemesh.crypto.roster import Member
from ridgemesh.daemon.feeds.sources import POLL_INTERVAL_S, FeedArbiter, MemberPositions
from ridgemesh.daemon.reconnect import CONNECT_TIMEOUT_S, Reconnector
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.store.positions import Position

CALTOPO_FIX_AGE_MAX_S = 180

_OLD_FIX_ERROR = (
    f"the last fix was over {CALTOPO_FIX_AGE_MAX_S} s old on arrival; it was delayed, or this clock is fast"
)


class CalTopoFeed:
    """A report carries no time, so only a member's newest fix is sent, and only while it is fresh."""

    def __init__(self, base_url: str, connect_key: str, messenger: Messenger, arbiter: FeedArbiter) -> None:
        self._arbiter = arbiter
        self._is_log_forwarded = False
        self._base_url = urlsplit(base_url)
        self._path = f"{self._base_url.path}/api/v1/position/report/{quote(connect_key, safe='')}"
        self._positions = MemberPositions(messenger.context)
        self._connection = Reconnector(f"CalTopo feed {base_url}")
        self._reported_positions: dict[bytes, Position] = {}
        self._failure_counts = Counter[bytes]()  # By member, since its last accepted report.
        self._known_positions: set[Position] | None = None
        self._is_last_fix_old = False
        self._sent_count = 0

    async def maintain_connection(self) -> None:
        await self._connection.run_forever(self._report_positions)

    def get_status(self) -> dict[str, object]:
        return self._connection.get_status() | {
            "error": self._connection.error or (_OLD_FIX_ERROR if self._is_last_fix_old else None),
            "sent_count": self._sent_count,
            "is_log_forwarded": self._is_log_forwarded,
        }

    async def _report_positions(self) -> None:
        while True:
            server_name = self._base_url.netloc + self._path
            # A request can take seconds, so the store is read again after each.
            self._read_positions()
            may_forward = self._arbiter.acquire_feed(server_name, not self.get_status()["error"])
            # A delayed fix makes every feed withdraw, which is no reason for a standby feed to start.
            self._is_log_forwarded = may_forward and (self._is_log_forwarded or not self._is_last_fix_old)
            due_entries = [
                (member, position)
                for member, position in self._positions.list_forwarded_positions(self._is_log_forwarded)
                if time.time() - position.fixed_at_s <= CALTOPO_FIX_AGE_MAX_S
                and position != self._reported_positions.get(member.address)
            ]
            if due_entries:
                await self._report_position(*min(due_entries, key=self._rank_entry))
            else:
                await asyncio.sleep(POLL_INTERVAL_S)

    def _read_positions(self) -> None:
        """Every fix looks old to a fast clock, so a peer must then take over."""
        positions = {position for _, position in self._positions.read_positions().values()}
        if self._known_positions is not None and (new_positions := positions - self._known_positions):
            age_s = time.time() - max(position.fixed_at_s for position in new_positions)
            self._is_last_fix_old = age_s > CALTOPO_FIX_AGE_MAX_S
        self._known_positions = positions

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
        connection_class = HTTPSConnection if self._base_url.scheme == "https" else HTTPConnection
        try:
            with closing(connection_class(self._base_url.netloc, timeout=CONNECT_TIMEOUT_S)) as connection:
                connection.request("GET", f"{self._path}?{query}")
                return connection.getresponse().status
        except HTTPException as error:  # Its message can quote the request, which holds the key.
            raise OSError(f"invalid HTTP response ({type(error).__name__})") from None
