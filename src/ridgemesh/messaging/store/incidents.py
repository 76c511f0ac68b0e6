"""The table of incidents, and the removal of an archived incident's position reports."""

import math
import sqlite3
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from ridgemesh.messaging.store.checksums import compute_row_checksum
from ridgemesh.messaging.store.messages import DamagedRowError, MessageStore
from ridgemesh.messaging.store.timeline import IS_POSITION_REPORT

# The newest row stays, because SQLite would issue its id again.
_ARCHIVED_ROWS = f"""
    FROM inbox WHERE received_at_s BETWEEN ? AND ? AND is_to_command AND {IS_POSITION_REPORT}
    AND row_id NOT IN (SELECT position_row_id FROM contacts WHERE position_row_id IS NOT NULL)
    AND row_id < (SELECT max(row_id) FROM inbox)
    AND NOT EXISTS (
        SELECT 1 FROM incidents WHERE archived_at_s IS NULL
        AND received_at_s BETWEEN opened_at_s AND coalesce(closed_at_s, received_at_s)
    )"""


class Incident(NamedTuple):
    """Times are Unix seconds. `archived_at_s` is that of this node, and the rest is the same everywhere."""

    incident_id: bytes
    name: str
    opened_at_s: float
    opened_by: bytes
    closed_at_s: float | None
    closed_by: bytes | None
    archived_at_s: float | None

    @property
    def end_s(self) -> float:
        return math.inf if self.closed_at_s is None else self.closed_at_s


_COLUMNS = ", ".join(Incident._fields)


def list_incidents(store: MessageStore) -> list[Incident]:
    """Return all incidents, newest first."""
    query = f"SELECT {_COLUMNS}, row_checksum FROM incidents ORDER BY opened_at_s DESC, incident_id"
    return list(map(_parse_row, store.execute_statement(query)))


def _parse_row(row: sqlite3.Row) -> Incident:
    """`incident archive` deletes positions by these times, and runs without the check of a start."""
    *values, checksum = row
    if checksum != compute_row_checksum(*values):
        raise DamagedRowError(f"incident {row['name']}")
    return Incident(*values)


def save_incident(store: MessageStore, incident: Incident) -> None:
    """Add `incident`, or close the saved one. Of two closures, the later one prevails."""
    store.execute_statement(
        f"INSERT INTO incidents ({_COLUMNS}) VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE"
        " SET (closed_at_s, closed_by) = (?5, ?6)"
        " WHERE closed_by IS NULL OR (closed_at_s, closed_by) < (?5, ?6)",
        *incident,
    )


def archive_positions(
    database: sqlite3.Connection,
    incident: Incident,
    utc_s: float,
    compute_message_key: Callable[[bytes], bytes],
) -> int:
    """Delete the position reports of `incident`, empty their log rows, and return their number."""
    store, period = MessageStore(database), (incident.opened_at_s, incident.closed_at_s)
    database.create_function("compute_message_key", 1, compute_message_key, deterministic=True)
    with store.open_transaction():
        statement = "UPDATE incidents SET archived_at_s = ? WHERE incident_id = ?"
        store.execute_statement(statement, utc_s, incident.incident_id)
        keys = f"SELECT compute_message_key(message_id) {_ARCHIVED_ROWS}"
        store.execute_statement(f"UPDATE incident_log SET body = x'' WHERE key IN ({keys})", *period)
        store.execute_statement(f"DELETE {_ARCHIVED_ROWS}", *period)
        ((count,),) = store.execute_statement("SELECT changes()")
    with suppress(sqlite3.OperationalError):  # Without room for a copy, new rows reuse the free pages.
        database.execute("VACUUM")
    return int(count)
