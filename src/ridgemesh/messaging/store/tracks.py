"""Queries for the positions of a period, which are read in constant memory."""

import sqlite3
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from ridgemesh.messaging.store.checksums import format_checked_columns, has_message_mismatch
from ridgemesh.messaging.store.messages import DamagedRowError

_POINT_COLUMNS = f"fixed_at_s, row_id, {format_checked_columns('inbox')}"
_POSITIONS = "FROM inbox WHERE lat IS NOT NULL AND fixed_at_s >= ? AND fixed_at_s < ?"


class Point(NamedTuple):
    """An `altitude_m` or `accuracy_m` of 0 is unknown."""

    time_s: float
    lat: float
    lon: float
    altitude_m: float
    accuracy_m: float


class TrackReader:
    """Reads the received fixes from Unix time `since_s` to before `until_s`."""

    def __init__(self, database: sqlite3.Connection, since_s: float, until_s: float) -> None:
        self._database = database
        self._period_s = since_s, until_s

    def list_senders(self) -> list[bytes]:
        """Return the senders that have a position, in any period."""
        query = "SELECT address FROM contacts WHERE position_row_id IS NOT NULL"
        return [address for (address,) in self._database.execute(query)]

    def find_newest_point(self, sender: bytes) -> Point | None:
        return next(self._select_points(sender, "fix_order_key DESC, row_id DESC LIMIT 1"), None)

    def generate_points(self, sender: bytes) -> Iterator[Point]:
        """Yield the track of `sender`, oldest first."""
        return self._select_points(sender, "fix_order_key, row_id")

    def generate_labeled_points(self) -> Iterator[tuple[bytes, str, str, Point]]:
        """Yield the sender, kind, text and point of each SOS, emergency position and point of interest."""
        rows = self._select_rows(
            f"sender, coalesce(notice_kind, iif(is_emergency, 'emergency', 'point')), text, {_POINT_COLUMNS}",
            "AND (is_emergency OR notice_kind = 'sos' OR is_point AND notice_kind IS NULL) ORDER BY row_id",
        )
        for sender, kind, text, *values in rows:
            yield sender, kind, text or "", _parse_point(values)

    def _select_points(self, sender: bytes, order: str) -> Iterator[Point]:
        clause = f"AND sender = ? AND fix_order_key IS NOT NULL ORDER BY {order}"
        return map(_parse_point, self._select_rows(_POINT_COLUMNS, clause, sender))

    def _select_rows(self, columns: str, clause: str, *parameters: object) -> sqlite3.Cursor:
        query = f"SELECT {columns} {_POSITIONS} {clause}"
        return self._database.execute(query, (*self._period_s, *parameters))


def _parse_point(values: Sequence[Any]) -> Point:
    time_s, row_id, checksum, text, *position = values
    if has_message_mismatch(checksum, text, *position):
        raise DamagedRowError(row_id)
    return Point(time_s, *position)
