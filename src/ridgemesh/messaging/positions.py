"""Queries for the newest position and the track of each correspondent."""

from typing import NamedTuple

from ridgemesh.messaging.model import Location
from ridgemesh.messaging.store import MessageStore

TRACK_POINT_COUNT_MAX = 10_000

_POSITION_COLUMNS = "fixed_at_s, lat, lon, altitude_m, accuracy_m"


class Position(NamedTuple):
    """`fixed_at_s` is the fix's Unix time by the sender's clock, or its reception if that clock is wrong."""

    address: bytes
    location: Location
    fixed_at_s: float


def list_newest_positions(store: MessageStore, after_row_id: int = 0) -> list[Position]:
    """Return each sender's position with the latest fix time, if its inbox row follows `after_row_id`."""
    query = (
        f"SELECT sender, {_POSITION_COLUMNS} FROM contacts CROSS JOIN inbox ON row_id = position_row_id"
        " WHERE position_row_id > ?"
    )
    return _select_positions(store, query, after_row_id)


def list_track(
    store: MessageStore, sender: bytes, *, since_s: float = 0, limit: int = TRACK_POINT_COUNT_MAX
) -> list[Position]:
    """Return the newest `limit` positions of `sender` from `since_s` on, oldest first."""
    query = (
        f"SELECT sender, {_POSITION_COLUMNS} FROM inbox WHERE sender = ? AND lat IS NOT NULL"
        " AND fixed_at_s >= ? ORDER BY fixed_at_s DESC, row_id DESC LIMIT ?"
    )
    return _select_positions(store, query, sender, since_s, limit)[::-1]


def find_own_position(store: MessageStore, own_address: bytes) -> Position | None:
    """Return the last position that this node has sent. A resent SOS, which has an old one, is skipped."""
    query = (
        f"SELECT ?, {_POSITION_COLUMNS} FROM outbox INDEXED BY outbox_positions WHERE lat IS NOT NULL"
        " AND (notice_kind IS NULL OR row_id IN (SELECT first_row_id FROM sent_notices))"
        " ORDER BY row_id DESC LIMIT 1"
    )
    return next(iter(_select_positions(store, query, own_address)), None)


def _select_positions(store: MessageStore, query: str, *parameters: object) -> list[Position]:
    return [
        Position(address, Location(*coordinates), fixed_at_s)
        for address, fixed_at_s, *coordinates in store.execute_statement(query, *parameters)
    ]
