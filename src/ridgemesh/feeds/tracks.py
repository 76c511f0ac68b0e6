"""Received positions as waypoints and tracks, read from the inbox in constant memory."""

import math
import sqlite3
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from ridgemesh.incident.markers import list_markers
from ridgemesh.messaging.store.messages import MessageStore

_POINT_COLUMNS = "fixed_at_s, lat, lon, altitude_m, accuracy_m"
_POSITIONS = "FROM inbox WHERE lat IS NOT NULL AND fixed_at_s >= ? AND fixed_at_s < ?"


class Point(NamedTuple):
    """An `altitude_m` or `accuracy_m` of 0 is unknown."""

    time_s: float
    lat: float
    lon: float
    altitude_m: float
    accuracy_m: float


class Waypoint(NamedTuple):
    kind: str  # "newest", "sos", "emergency", "point" or a `MarkerKind`.
    name: str
    address: bytes
    point: Point
    text: str


class Track(NamedTuple):
    name: str
    address: bytes
    points: Iterator[Point]


@dataclass(frozen=True, slots=True)
class TrackQuery:
    """Selects fixes from `since_s` to before `until_s`, of `senders` or else of every position source."""

    database: sqlite3.Connection
    get_call_sign: Callable[[bytes], str | None]
    is_position_source: Callable[[bytes], bool]
    senders: Collection[bytes] = ()
    since_s: float = -math.inf
    until_s: float = math.inf
    own_address: bytes = b""  # The author of the markers that this node sent.

    def generate_waypoints(self) -> Iterator[Waypoint]:
        """Yield each sender's newest position, then every emergency position, point and marker."""
        for sender, point in self._find_newest_points():
            yield Waypoint("newest", self._get_name(sender), sender, point, "")
        rows = self._select_rows(
            f"sender, coalesce(notice_kind, iif(is_emergency, 'emergency', 'point')), text, {_POINT_COLUMNS}",
            "AND (is_emergency OR is_point AND notice_kind IS NULL) ORDER BY row_id",
        )
        for sender, kind, text, *values in rows:
            if self._is_selected(sender):
                name = f"{kind.upper()} {self._get_name(sender)}"
                yield Waypoint(kind, name, sender, Point(*values), text or "")
        for _, author, marker, time_s, _ in list_markers(MessageStore(self.database), self.own_address, 0)[
            ::-1
        ]:
            if self.since_s <= time_s < self.until_s and self._is_selected(author):
                point = Point(time_s, marker.location.lat, marker.location.lon, 0, 0)
                name = f"{marker.kind.upper()} {self._get_name(author)}"
                yield Waypoint(marker.kind, name, author, point, marker.text)

    def generate_tracks(self) -> Iterator[Track]:
        """Yield a track, in order of fix time, for each sender with at least one position."""
        for sender, _ in self._find_newest_points():
            yield Track(self._get_name(sender), sender, self._select_points(sender, "fix_order_key, row_id"))

    def _find_newest_points(self) -> Iterator[tuple[bytes, Point]]:
        rows = self.database.execute("SELECT address FROM contacts WHERE position_row_id IS NOT NULL")
        for sender in sorted(
            (address for (address,) in rows if self._is_selected(address)), key=self._get_name
        ):
            for point in self._select_points(sender, "fix_order_key DESC, row_id DESC LIMIT 1"):
                yield sender, point

    def _is_selected(self, sender: bytes) -> bool:
        return sender in self.senders if self.senders else self.is_position_source(sender)

    def _select_points(self, sender: bytes, order: str) -> Iterator[Point]:
        clause = f"AND sender = ? AND fix_order_key IS NOT NULL ORDER BY {order}"
        return map(Point._make, self._select_rows(_POINT_COLUMNS, clause, sender))

    def _select_rows(self, columns: str, clause: str, *parameters: object) -> sqlite3.Cursor:
        query = f"SELECT {columns} {_POSITIONS} {clause}"
        return self.database.execute(query, (self.since_s, self.until_s, *parameters))

    def _get_name(self, address: bytes) -> str:
        return self.get_call_sign(address) or address.hex()
