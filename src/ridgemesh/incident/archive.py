"""Removal of a closed incident's position reports from one coordinator's database."""

import sqlite3
from contextlib import suppress

from ridgemesh.incident.incidents import Incident
from ridgemesh.incident.timeline import IS_POSITION_REPORT
from ridgemesh.messaging.log_entries import compute_message_key
from ridgemesh.messaging.store.messages import MessageStore

# The newest row stays, because SQLite would issue its id again.
_ARCHIVED_ROWS = f"""
    FROM inbox WHERE received_at_s BETWEEN ? AND ? AND is_to_command AND {IS_POSITION_REPORT}
    AND row_id NOT IN (SELECT position_row_id FROM contacts WHERE position_row_id IS NOT NULL)
    AND row_id < (SELECT max(row_id) FROM inbox)
    AND NOT EXISTS (
        SELECT 1 FROM incidents WHERE archived_at_s IS NULL
        AND received_at_s BETWEEN opened_at_s AND coalesce(closed_at_s, received_at_s)
    )"""


def remove_positions(database: sqlite3.Connection, incident: Incident, utc_s: float) -> int:
    """Return how many reports were removed. Call it once they are saved elsewhere, with the node stopped.

    Each member's newest position stays, as do those of other incidents. The log keeps each entry's key, so
    its digests hold, and neither a peer nor a retry brings the report back.
    """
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
