"""An in-memory index of recent tracks, from which maps and coverage read only the changed chunks."""

from array import array
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain, takewhile
from operator import sub

import msgspec

from ridgemesh.messaging.delivery.location_codec import UNITS_PER_DEGREE
from ridgemesh.messaging.store import tracks
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.tracks import ReportSummary
from ridgemesh.messaging.track_lines import GAP_S, HOUR_S, TrackChunk, TrackClock
from ridgemesh.messaging.track_report import FIX_INTERVAL_S, TrackFix

RETENTION_S = 7 * 24 * HOUR_S

_ROW_COUNT_PER_STEP = 200


def _encode_lines(values: "array[int]") -> bytes:
    """Return each gap-free run of two or more fixes as JSON, with each axis delta-coded."""
    times_s, start, lines = values[::3], 0, []
    for index in range(1, len(times_s) + 1):
        if index == len(times_s) or times_s[index] - times_s[index - 1] > GAP_S:
            if index - start > 1:
                axes = (values[3 * start + offset : 3 * index : 3] for offset in (1, 2))
                lines.append([[axis[0], *map(sub, axis[1:], axis)] for axis in axes])
            start = index
    return msgspec.json.encode(lines)


class TrackIndex:
    """Follows the inbox, and reads its older rows newest first. A changed chunk gets the next `version`."""

    def __init__(self, store: MessageStore, own_address: bytes) -> None:
        self.version = 0
        self._store = store
        self._own_address = own_address
        self._chunks: dict[tuple[bytes, int], TrackChunk] = {}  # In order of version.
        self._clocks: defaultdict[bytes, TrackClock] = defaultdict(TrackClock)
        # By sender: the size of the last decoded report, and its fix times by the sender's clock.
        self._decoded: dict[bytes, tuple[int, list[float]]] = {}
        self._newest_row_id = self._unread_row_id = tracks.get_last_inbox_row_id(store)
        self._own_since_s = self._pruned_at_s = 0.0

    @property
    def newest_row_id(self) -> int:
        return self._newest_row_id

    def restore_chunks(self, row_id: int, chunks: list[TrackChunk]) -> None:
        """Restore `chunks`, which are sorted by version and cover the inbox up to `row_id`."""
        self._chunks = {(chunk.address, chunk.start_s): chunk for chunk in chunks}
        self.version, self._newest_row_id, self._unread_row_id = len(chunks), row_id, 0

    def read_rows(self, utc_s: float) -> bool:
        """Index a bounded number of rows, and return whether any remain."""
        since_s, last_row_id = utc_s - RETENTION_S, tracks.get_last_inbox_row_id(self._store)
        if abs(utc_s - self._pruned_at_s) > HOUR_S:
            self._chunks = {key: c for key, c in self._chunks.items() if c.start_s + HOUR_S > since_s}
            self._pruned_at_s, self._own_since_s = utc_s, since_s
        if self._newest_row_id < last_row_id:
            end_row_id = min(last_row_id, self._newest_row_id + _ROW_COUNT_PER_STEP)
            self._add_reports(
                tracks.list_report_summaries(self._store, self._newest_row_id, end_row_id, since_s)
            )
            self._newest_row_id = end_row_id
        elif self._unread_row_id:
            start_row_id = max(0, self._unread_row_id - _ROW_COUNT_PER_STEP)
            self._add_reports(
                tracks.list_report_summaries(self._store, start_row_id, self._unread_row_id, since_s)
            )
            self._unread_row_id = start_row_id
        if self._newest_row_id < last_row_id or self._unread_row_id:
            return True
        if points := tracks.list_own_points(self._store, self._own_since_s):
            self._add_fixes(self._own_address, (TrackFix(int(p.time_s), p.lat, p.lon) for p in points))
            self._own_since_s = min(points[-1].time_s, utc_s)
        return False

    def list_chunks(self, after_version: int) -> list[TrackChunk]:
        """Return the chunks that have changed since `after_version`, in order of version."""
        return list(takewhile(lambda chunk: chunk.version > after_version, reversed(self._chunks.values())))[
            ::-1
        ]

    def _add_reports(self, summaries: list[ReportSummary]) -> None:
        fixes_by_sender: defaultdict[bytes, list[TrackFix]] = defaultdict(list)
        decoded: dict[bytes, tuple[int, list[float]]] = {}
        for row_id, sender, time_s, size_bytes in summaries:
            if not _is_repeated(
                time_s, size_bytes, *decoded.get(sender) or self._decoded.get(sender, (0, []))
            ):
                fixes = self._clocks[sender].list_fixes(tracks.read_report(self._store, row_id))
                fixes_by_sender[sender] += fixes
                offset_s = time_s - fixes[0].time_s
                decoded[sender] = size_bytes, [fix.time_s + offset_s for fix in reversed(fixes)]
        for sender, fixes in fixes_by_sender.items():
            self._add_fixes(sender, fixes)
        self._decoded |= decoded

    def _add_fixes(self, address: bytes, fixes: Iterable[TrackFix]) -> None:
        rows_by_hour: defaultdict[int, dict[int, tuple[int, ...]]] = defaultdict(dict)
        for time_s, lat, lon in fixes:
            hour, second = divmod(time_s, HOUR_S)
            row = rows_by_hour[hour][second] = (
                second,
                round(lat * UNITS_PER_DEGREE),
                round(lon * UNITS_PER_DEGREE),
            )
            if second <= GAP_S:
                rows_by_hour[hour - 1][second + HOUR_S] = second + HOUR_S, *row[1:]
        for hour, rows in rows_by_hour.items():
            key = address, hour * HOUR_S
            values = self._chunks[key].values if key in self._chunks else array("i")
            rows.update(
                zip(values[::3], zip(values[::3], values[1::3], values[2::3], strict=True), strict=True)
            )
            if 3 * len(rows) > len(values):
                self.version += 1
                self._chunks.pop(key, None)
                values = array("i", chain(*sorted(rows.values())))
                self._chunks[key] = TrackChunk(*key, self.version, values, _encode_lines(values))


def _is_repeated(time_s: float, size_bytes: int, decoded_bytes: int, decoded_times_s: list[float]) -> bool:
    """Return whether a report is an interim report within the decoded cumulative one, as most rows are."""
    index = bisect_right(decoded_times_s, time_s)
    is_within = 0 < index < len(decoded_times_s) and time_s - decoded_times_s[index - 1] < FIX_INTERVAL_S
    return is_within and size_bytes < decoded_bytes
