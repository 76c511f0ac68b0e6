"""Removal of a closed incident's position reports from one coordinator's database."""

from sqlite3 import Connection

from ridgemesh.incident.log_entries import compute_message_key
from ridgemesh.messaging.store.incidents import Incident, archive_positions


def remove_positions(database: Connection, incident: Incident, utc_s: float) -> int:
    """Return how many reports were removed. Call it once they are saved elsewhere, with the node stopped.

    Each member's newest position stays, as do those of other incidents. The log keeps each entry's key, so
    its digests hold, and neither a peer nor a retry brings the report back.
    """
    return archive_positions(database, incident, utc_s, compute_message_key)
