"""Queries for the newest position and the track of each correspondent."""

import sqlite3
from dataclasses import replace
from typing import NamedTuple

from ridgemesh.crypto.roster import Roster
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.store.checksums import format_checked_columns
from ridgemesh.messaging.store.message_rows import verify_row
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.track_log import find_newest_fix
from ridgemesh.messaging.store.tracks import list_received_points

TRACK_POINT_COUNT_MAX = 10_000

_POSITION_COLUMNS = f"fixed_at_s, row_id, {format_checked_columns('inbox')}"
_SENT_COLUMNS = f"fixed_at_s, row_id, {format_checked_columns('outbox')}"


class Position(NamedTuple):
    """`fixed_at_s` is the fix's Unix time by the sender's clock, unless a clock is evidently wrong."""

    address: bytes
    location: Location
    fixed_at_s: float


class FeedFix(NamedTuple):
    position: Position
    sender_time_s: float  # The fix's Unix time by the sender's clock, even if that is wrong.
    received_steady_s: float


class SentFix(NamedTuple):
    location: Location
    fix_age_s: int  # When its message was saved.
    created_at_s: float
    clock_offset_s: float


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


def list_feed_fixes(store: MessageStore, after_row_id: int, is_shared_only: bool) -> list[FeedFix]:
    """Return the newest position of each sender that has one after the inbox row `after_row_id`."""
    is_fix = "fix_order_key IS NOT NULL AND (is_to_command OR NOT ?2)"
    senders = f"SELECT DISTINCT sender FROM inbox NOT INDEXED WHERE row_id > ?1 AND {is_fix}"
    rows = store.execute_statement(
        f"SELECT sender, created_at_s - fix_age_s, received_at_s - clock_offset_s, {_POSITION_COLUMNS}"
        f" FROM inbox WHERE row_id IN (SELECT (SELECT row_id FROM inbox WHERE sender = address AND {is_fix}"
        " ORDER BY fix_order_key DESC, row_id DESC LIMIT 1)"
        f" FROM contacts WHERE position_row_id IS NOT NULL AND (?1 = 0 OR address IN ({senders})))",
        after_row_id,
        is_shared_only,
    )
    return [
        FeedFix(Position(row[0], _parse_location(row), row["fixed_at_s"]), row[1], row[2]) for row in rows
    ]


def find_own_feed_fix(store: MessageStore, own_address: bytes) -> FeedFix | None:
    """Return the newest position that this node has sent to `command`."""
    rows = store.execute_statement(
        f"SELECT created_at_s - clock_offset_s, {_SENT_COLUMNS} FROM outbox"
        " WHERE fix_order_key IS NOT NULL AND +recipient = ? ORDER BY fix_order_key DESC LIMIT 1",
        COMMAND_RECIPIENT,
    )
    fixes = ((Position(own_address, _parse_location(row), row["fixed_at_s"]), row[0]) for row in rows)
    return next((FeedFix(position, position.fixed_at_s, steady_s) for position, steady_s in fixes), None)


def count_private_position_senders(store: MessageStore, after_steady_s: float) -> int:
    """Return how many senders' newest position arrived after `after_steady_s`, and not for `command`."""
    query = (
        "SELECT count(*) FROM contacts CROSS JOIN inbox ON row_id = position_row_id"
        " WHERE NOT is_to_command AND received_at_s - inbox.clock_offset_s > ?"
    )
    return int(store.execute_statement(query, after_steady_s)[0][0])


def list_track(
    store: MessageStore, sender: bytes, *, since_s: float = 0, limit: int = TRACK_POINT_COUNT_MAX
) -> list[Position]:
    """Return the newest `limit` positions of `sender` from `since_s` on, oldest first."""
    points = list_received_points(store, sender, since_s, limit)
    return [Position(sender, point.location, point.time_s) for point in points]


def find_newest_location(store: MessageStore, sender: bytes) -> Location | None:
    """Return the coordinates of the newest position of `sender`, without their accuracy."""
    query = (
        f"SELECT {_POSITION_COLUMNS} FROM contacts CROSS JOIN inbox ON row_id = position_row_id"
        " WHERE address = ?"
    )
    rows = store.execute_statement(query, sender)
    return replace(_parse_location(rows[0]), accuracy_m=0) if rows else None


def find_last_sent_fix(store: MessageStore) -> SentFix | None:
    """Return the newest fix of itself that this device has sent, or has logged for a track report."""
    sent, logged = find_last_outbox_fix(store), find_newest_fix(store)
    fixes = [sent, logged and SentFix(logged.location, 0, logged.saved_at_s, logged.clock_offset_s)]
    return max(
        filter(None, fixes), key=lambda f: f.created_at_s - f.clock_offset_s - f.fix_age_s, default=None
    )


def find_last_outbox_fix(store: MessageStore) -> SentFix | None:
    """Return the newest fix of this device in its outbox. Its first row has the fix's time."""
    rows = store.execute_statement(
        f"SELECT fix_age_s, created_at_s, clock_offset_s, {_SENT_COLUMNS} FROM outbox"
        " WHERE fix_order_key IS NOT NULL ORDER BY fix_order_key DESC, row_id LIMIT 1"
    )
    if not rows:
        return None
    return SentFix(_parse_location(rows[0]), *rows[0][:3])


def list_fixes_since_proof(store: MessageStore, recipient: bytes, unproven_count_max: int) -> list[Location]:
    """Return the fixes that may be the newest at `recipient`: the last that it proved, and later ones.

    The result is empty if there are more than `unproven_count_max` later ones.
    """
    rows = store.execute_statement(
        f"SELECT recipient = ? AND signature IS NOT NULL AS is_proven, {_SENT_COLUMNS} FROM outbox"
        " WHERE fix_order_key IS NOT NULL ORDER BY fix_order_key DESC LIMIT ?",
        recipient,
        unproven_count_max + 1,
    )
    locations = []
    for row in rows:
        locations.append(replace(_parse_location(row), accuracy_m=0))
        if row["is_proven"]:
            return locations
    return []


def _select_positions(store: MessageStore, query: str, *parameters: object) -> list[Position]:
    rows = store.execute_statement(query, *parameters)
    return [Position(row["sender"], _parse_location(row), row["fixed_at_s"]) for row in rows]


def _parse_location(row: sqlite3.Row) -> Location:
    """`row` ends with `_POSITION_COLUMNS`."""
    return Location(*verify_row(row)[-4:])
