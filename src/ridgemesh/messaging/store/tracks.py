"""Queries for tracks: the single positions and the track reports of a period."""

import sqlite3
from collections.abc import Iterator, Sequence
from itertools import chain
from operator import attrgetter
from typing import Any, NamedTuple

from ridgemesh.messaging.model import PayloadType
from ridgemesh.messaging.store.checksums import (
    PAYLOAD_CHECKSUM_BYTES,
    format_checked_columns,
    has_message_mismatch,
    has_payload_mismatch,
)
from ridgemesh.messaging.store.messages import DamagedRowError, MessageStore
from ridgemesh.messaging.store.track_log import list_logged_fixes
from ridgemesh.messaging.track_lines import Point, StoredReport, TrackClock, merge_reports

_POINT_COLUMNS = f"fixed_at_s, row_id, {format_checked_columns('inbox')}"
_POSITIONS = "FROM inbox WHERE lat IS NOT NULL AND fixed_at_s >= ? AND fixed_at_s < ?"
_HAS_TRAIL = f"payload_type = {PayloadType.TRACK_REPORT} AND lat IS NOT NULL"
_RECEIVED_REPORTS = f"SELECT created_at_s, payload, {_POINT_COLUMNS} FROM inbox"
_SENT_REPORTS = (
    f"SELECT written_at_s, payload, written_at_s, row_id, {format_checked_columns('outbox')} FROM outbox"
    f" WHERE {_HAS_TRAIL} AND author IS NULL"
)


class ReportSummary(NamedTuple):
    row_id: int
    sender: bytes
    sender_time_s: float
    size_bytes: int


def list_report_summaries(
    store: MessageStore, after_row_id: int, last_row_id: int, since_s: float
) -> list[ReportSummary]:
    """Return the received track reports from Unix time `since_s` on, in descending order of their rows."""
    query = (
        "SELECT row_id, sender, created_at_s, length(payload) FROM inbox WHERE row_id > ? AND row_id <= ?"
        f" AND {_HAS_TRAIL} AND fixed_at_s >= ? ORDER BY row_id DESC"
    )
    return list(map(ReportSummary._make, store.execute_statement(query, after_row_id, last_row_id, since_s)))


def read_report(store: MessageStore, row_id: int) -> StoredReport:
    return _parse_report(store.execute_statement(f"{_RECEIVED_REPORTS} WHERE row_id = ?", row_id)[0])


def get_last_inbox_row_id(store: MessageStore) -> int:
    return int(store.execute_statement("SELECT coalesce(max(row_id), 0) FROM inbox")[0][0])


def list_received_points(
    store: MessageStore, sender: bytes, since_s: float, limit: int | None = None
) -> list[Point]:
    """Return the newest `limit` fixes of `sender` from `since_s` on, oldest first."""
    rows = store.execute_statement(
        f"{_RECEIVED_REPORTS} WHERE sender = ? AND fix_order_key IS NOT NULL AND fixed_at_s >= ?"
        " ORDER BY fix_order_key DESC, row_id DESC LIMIT ?",
        sender,
        since_s,
        limit or -1,
    )
    points = merge_reports(map(_parse_report, reversed(rows)), TrackClock())
    return [point for point in points if point.time_s >= since_s][-(limit or 0) :]


def list_own_points(store: MessageStore, since_s: float) -> list[Point]:
    """Return this device's own track from `since_s` on, oldest first, whether or not it was delivered."""
    rows = store.execute_statement(f"{_SENT_REPORTS} AND written_at_s >= ? ORDER BY row_id", since_s)
    reports = list(map(_parse_report, rows))
    reports += (StoredReport(Point(*fix, 0, 0), fix.time_s, b"") for fix in list_logged_fixes(store))
    return [point for point in merge_reports(reports, TrackClock()) if point.time_s >= since_s]


class TrackReader:
    """Reads the fixes from Unix time `since_s` to before `until_s`. It holds one sender's at a time."""

    def __init__(
        self, database: sqlite3.Connection, since_s: float, until_s: float, own_address: bytes = b""
    ) -> None:
        self._database = database
        self._own_address = own_address
        self._period_s = since_s, until_s

    def list_senders(self) -> list[bytes]:
        """Return this device, and the senders that have a position in any period."""
        query = "SELECT address FROM contacts WHERE position_row_id IS NOT NULL"
        return list({self._own_address, *(address for (address,) in self._database.execute(query))})

    def find_newest_point(self, sender: bytes) -> Point | None:
        order = "fix_order_key DESC, row_id DESC LIMIT 1"
        clause = f"AND sender = ? AND fix_order_key IS NOT NULL ORDER BY {order}"
        points = map(_parse_point, self._select_rows(_POINT_COLUMNS, clause, sender))
        return next(points, None) or next(reversed(self.list_points(sender)), None)

    def list_points(self, sender: bytes) -> list[Point]:
        """Return the track of `sender`, oldest first."""
        store, (since_s, until_s) = MessageStore(self._database), self._period_s
        is_own = sender == self._own_address
        points = list_own_points(store, since_s) if is_own else list_received_points(store, sender, since_s)
        return sorted((point for point in points if point.time_s < until_s), key=attrgetter("time_s"))

    def generate_labeled_points(self) -> Iterator[tuple[bytes, str, str, Point]]:
        """Yield the sender, kind, text and point of each SOS, emergency position and point of interest."""
        label = "coalesce(notice_kind, iif(is_emergency, 'emergency', 'point')), text"
        is_labeled = "(is_emergency OR notice_kind = 'sos' OR is_point AND notice_kind IS NULL)"
        received = self._select_rows(
            f"sender, {label}, {_POINT_COLUMNS}", f"AND {is_labeled} ORDER BY row_id"
        )
        sent = self._database.execute(  # The copies and resends of a message are one point.
            f"SELECT coalesce(author, ?), {label}, written_at_s - fix_age_s AS time_s, min(row_id),"
            f" {format_checked_columns('outbox')} FROM outbox WHERE lat IS NOT NULL AND {is_labeled}"
            " AND (notice_kind IS NULL OR NOT is_point) AND time_s >= ? AND time_s < ?"
            " GROUP BY author, notice_id, written_at_s, lat, lon ORDER BY time_s",
            (self._own_address, *self._period_s),
        )
        for sender, kind, text, *values in chain(received, sent):
            yield sender, kind, text or "", _parse_point(values)

    def _select_rows(self, columns: str, clause: str, *parameters: object) -> sqlite3.Cursor:
        query = f"SELECT {columns} {_POSITIONS} {clause}"
        return self._database.execute(query, (*self._period_s, *parameters))


def _parse_report(row: sqlite3.Row) -> StoredReport:
    sender_time_s, payload, *values = row
    if payload is not None and has_payload_mismatch(PayloadType.TRACK_REPORT, payload):
        raise DamagedRowError(row["row_id"])
    return StoredReport(_parse_point(values), sender_time_s, payload and payload[:-PAYLOAD_CHECKSUM_BYTES])


def _parse_point(values: Sequence[Any]) -> Point:
    time_s, row_id, checksum, text, *position = values
    if has_message_mismatch(checksum, text, *position):
        raise DamagedRowError(row_id)
    return Point(time_s, *position)
