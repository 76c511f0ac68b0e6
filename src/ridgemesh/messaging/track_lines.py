"""Merges one sender's reports into a track, and splits the track at its gaps."""

import heapq
from array import array
from collections.abc import Iterable, Iterator
from operator import attrgetter
from typing import NamedTuple

from ridgemesh.messaging.model import Location
from ridgemesh.messaging.track_report import TrackFix, parse_trail

HOUR_S = 3600
# Fixes with a longer interval are not joined by a line.
GAP_S = 120
# Single positions are minutes apart, and their line shows only the rough route.
SINGLE_POSITION_GAP_S = 1800

_CLOCK_TOLERANCE_S = 600


class Point(NamedTuple):
    """An `altitude_m` or `accuracy_m` of 0 is unknown. With `is_logged`, it is from a track report."""

    time_s: float
    lat: float
    lon: float
    altitude_m: float
    accuracy_m: float
    is_logged: bool = False

    @property
    def location(self) -> Location:
        return Location(self.lat, self.lon, self.altitude_m, self.accuracy_m)


class StoredReport(NamedTuple):
    point: Point  # The newest fix. Its time is corrected if a clock is evidently wrong.
    sender_time_s: float
    trail: bytes | None  # None for a single position.


class TrackChunk(NamedTuple):
    """One member's fixes in the hour from Unix time `start_s`, and those that continue its last line."""

    address: bytes
    start_s: int
    version: int
    values: (
        "array[int]"  # For each fix: the seconds from `start_s`, latitude and longitude in 0.00001 degree.
    )
    lines_json: bytes = b"[]"  # As `GET /tracks` returns them. A day of 600 tracks takes 0.5 s to encode.


class TrackClock:
    """Corrects one sender's fix times with a stable offset, so that copies of a fix get the same time."""

    def __init__(self) -> None:
        self._offset_s = 0

    def list_fixes(self, report: StoredReport) -> list[TrackFix]:
        """Return the fixes of a track report, newest first."""
        point = report.point
        offset_s = round(point.time_s - report.sender_time_s)
        if abs(offset_s - self._offset_s) > _CLOCK_TOLERANCE_S:
            self._offset_s = offset_s
        newest = TrackFix(round(report.sender_time_s) + self._offset_s, point.lat, point.lon)
        return [newest, *(parse_trail(report.trail, *newest) if report.trail else ())]


def merge_reports(reports: Iterable[StoredReport], clock: TrackClock) -> list[Point]:
    """Return each logged fix once, in order of time. Single positions keep their order in `reports`."""
    singles: list[Point] = []
    logged: dict[int, Point] = {}
    for report in reports:
        if report.trail is None:
            singles.append(report.point)
            continue
        newest, *trail = clock.list_fixes(report)
        logged[newest.time_s] = report.point._replace(time_s=newest.time_s, is_logged=True)
        for time_s, lat, lon in trail:
            if time_s not in logged:
                logged[time_s] = Point(time_s, round(lat, 7), round(lon, 7), 0, 0, True)
    return list(heapq.merge(singles, sorted(logged.values()), key=attrgetter("time_s")))


def split_lines(points: Iterable[Point]) -> Iterator[list[Point]]:
    """Yield the parts of a track between its gaps."""
    line: list[Point] = []
    for point in points:
        gap_s = GAP_S if point.is_logged or (line and line[-1].is_logged) else SINGLE_POSITION_GAP_S
        if line and abs(point.time_s - line[-1].time_s) > gap_s:
            yield line
            line = []
        line.append(point)
    if line:
        yield line
