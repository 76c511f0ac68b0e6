"""Queries for the newest position and the track of each correspondent."""

from typing import NamedTuple

from ridgemesh.crypto.roster import Roster
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import Location
from ridgemesh.messaging.store.messages import MessageStore

TRACK_POINT_COUNT_MAX = 10_000

_POSITION_COLUMNS = "fixed_at_s, lat, lon, altitude_m, accuracy_m"


class Position(NamedTuple):
    """`fixed_at_s` is the fix's Unix time by the sender's clock, unless a clock is evidently wrong."""

    address: bytes
    location: Location
    fixed_at_s: float


def is_position_source(store: MessageStore, roster: Roster | None, address: bytes) -> bool:
    """Return whether `address` may appear on a map: it is in `roster`, or this node has written to it."""
    return bool(roster and roster.find_record(address)) or store.is_contacted(address)


def list_newest_positions(store: MessageStore, after_row_id: int = 0) -> list[Position]:
    """Return each sender's newest position, if its inbox row follows `after_row_id`."""
    query = (
        f"SELECT sender, {_POSITION_COLUMNS} FROM contacts CROSS JOIN inbox ON row_id = position_row_id"
        " WHERE position_row_id > ?"
    )
    return _select_positions(store, query, after_row_id)


def list_shared_position_senders(store: MessageStore) -> list[bytes]:
    """Return the senders whose newest position was addressed to `command`."""
    query = "SELECT address FROM contacts CROSS JOIN inbox ON row_id = position_row_id WHERE is_to_command"
    return [address for (address,) in store.execute_statement(query)]


def list_track(
    store: MessageStore, sender: bytes, *, since_s: float = 0, limit: int = TRACK_POINT_COUNT_MAX
) -> list[Position]:
    """Return the newest `limit` positions of `sender` from `since_s` on, oldest first."""
    query = (
        f"SELECT sender, {_POSITION_COLUMNS} FROM inbox WHERE sender = ? AND fix_order_key IS NOT NULL"
        " AND fixed_at_s >= ? ORDER BY fix_order_key DESC, row_id DESC LIMIT ?"
    )
    return _select_positions(store, query, sender, since_s, limit)[::-1]


def find_own_position(context: MessagingContext) -> Position | None:
    """Return the newest fix of itself that this device has sent. Its first outbox row has the fix's time."""
    rows = context.store.execute_statement(
        f"SELECT clock_offset_s, {_POSITION_COLUMNS} FROM outbox WHERE fix_order_key IS NOT NULL"
        " ORDER BY fix_order_key DESC, row_id LIMIT 1"
    )
    if not rows:
        return None
    clock_offset_s, fixed_at_s, *coordinates = rows[0]
    fixed_at_s = context.clock.convert_time_s(fixed_at_s, clock_offset_s)
    return Position(context.identity.address, Location(*coordinates), fixed_at_s)


def _select_positions(store: MessageStore, query: str, *parameters: object) -> list[Position]:
    return [
        Position(address, Location(*coordinates), fixed_at_s)
        for address, fixed_at_s, *coordinates in store.execute_statement(query, *parameters)
    ]
