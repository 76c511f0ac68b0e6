"""Received positions as waypoints and tracks, read from the inbox one sender at a time."""

import math
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from sqlite3 import Connection
from typing import NamedTuple

from ridgemesh.incident.markers import list_markers
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.tracks import TrackReader
from ridgemesh.messaging.track_lines import Point, split_lines


class Waypoint(NamedTuple):
    kind: str  # "newest", "sos", "emergency", "point" or a `MarkerKind`.
    name: str
    address: bytes
    point: Point
    text: str


class Track(NamedTuple):
    name: str
    address: bytes
    lines: Iterator[list[Point]]  # The parts between its gaps.


@dataclass(frozen=True, slots=True)
class TrackQuery:
    """Selects fixes from `since_s` to before `until_s`, of `senders` or else of every position source."""

    database: Connection
    get_call_sign: Callable[[bytes], str | None]
    is_position_source: Callable[[bytes], bool]
    senders: Collection[bytes] = ()
    since_s: float = -math.inf
    until_s: float = math.inf
    own_address: bytes = b""  # Of this node's own track and markers.

    def generate_waypoints(self) -> Iterator[Waypoint]:
        """Yield each sender's newest position, then every emergency position, point and marker."""
        for sender, point in self._find_newest_points():
            yield Waypoint("newest", self._get_name(sender), sender, point, "")
        for sender, kind, text, point in self._reader.generate_labeled_points():
            if self._is_selected(sender):
                name = f"{kind.upper()} {self._get_name(sender)}"
                yield Waypoint(kind, name, sender, point, text)
        markers = list_markers(MessageStore(self.database), self.own_address, 0)
        for _, author, marker, time_s, _ in reversed(markers):
            if self.since_s <= time_s < self.until_s and self._is_selected(author):
                point = Point(time_s, marker.location.lat, marker.location.lon, 0, 0)
                name = f"{marker.kind.upper()} {self._get_name(author)}"
                yield Waypoint(marker.kind, name, author, point, marker.text)

    def generate_tracks(self) -> Iterator[Track]:
        """Yield a track, in order of fix time, for each sender with at least one position."""
        for sender, _ in self._find_newest_points():
            yield Track(self._get_name(sender), sender, split_lines(self._reader.list_points(sender)))

    @property
    def _reader(self) -> TrackReader:
        return TrackReader(self.database, self.since_s, self.until_s, self.own_address)

    def _find_newest_points(self) -> Iterator[tuple[bytes, Point]]:
        for sender in sorted(filter(self._is_selected, self._reader.list_senders()), key=self._get_name):
            if point := self._reader.find_newest_point(sender):
                yield sender, point

    def _is_selected(self, sender: bytes) -> bool:
        return sender in self.senders if self.senders else self.is_position_source(sender)

    def _get_name(self, address: bytes) -> str:
        return self.get_call_sign(address) or address.hex()
