"""Reads incidents from their records, and removes an archived incident's position reports."""

import math
import sqlite3
import struct
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from ridgemesh.messaging.model import UNIX_TIME_S_MAX
from ridgemesh.messaging.store.checksums import format_row_mismatch_sql
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.timeline import IS_POSITION_REPORT
from ridgemesh.messaging.store.versioned import merge_record, read_records
from ridgemesh.messaging.versioned.core import VersionedRecord, create_constant
from ridgemesh.messaging.versioned.kinds import IncidentField, RecordKind

_TIME = struct.Struct(">d")
# The newest row stays, because SQLite would issue its id again.
_ARCHIVED_ROWS = f"""
    FROM inbox WHERE received_at_s BETWEEN ? AND ? AND is_to_command AND {IS_POSITION_REPORT}
    AND row_id NOT IN (SELECT position_row_id FROM contacts WHERE position_row_id IS NOT NULL)
    AND row_id < (SELECT max(row_id) FROM inbox) AND NOT is_in_unarchived_incident(received_at_s)"""


class Incident(NamedTuple):
    """Times are Unix seconds. `archived_at_s` is that of this node, and the rest is the same everywhere."""

    incident_id: bytes
    name: str
    opened_at_s: float
    opened_by: bytes
    closed_at_s: float | None
    closed_by: bytes | None
    archived_at_s: float | None
    duplicate_ids: tuple[bytes, ...] = ()  # Other ids of this incident, opened by other shifts.

    @property
    def end_s(self) -> float:
        return math.inf if self.closed_at_s is None else self.closed_at_s

    @property
    def record_keys(self) -> tuple[bytes, ...]:
        return self.incident_id, *self.duplicate_ids


def encode_event(time_s: float, author: bytes = b"") -> bytes:
    return _TIME.pack(time_s) + author


def _find_last_event(record: VersionedRecord, field: IncidentField) -> tuple[float, bytes] | None:
    """Return the time and the author of `field`. Of concurrent values, the latest time wins."""
    values = (value.data for value in record.get_values(field))
    items = (data for data in values if isinstance(data, bytes) and len(data) >= _TIME.size)
    events = ((_TIME.unpack_from(data)[0], data[_TIME.size :]) for data in items)
    return max((event for event in events if 0 <= event[0] <= UNIX_TIME_S_MAX), default=None)


def list_incidents(store: MessageStore) -> list[Incident]:
    """Return all incidents, newest first. Those with the same name and overlapping periods are merged."""
    parts = []
    for key, record in read_records(store, RecordKind.INCIDENT).items():
        if opening := _find_last_event(record, IncidentField.OPENING):
            closed_at_s, closed_by = _find_last_event(record, IncidentField.CLOSURE) or (None, None)
            archived_at_s, _ = _find_last_event(record, IncidentField.ARCHIVAL) or (None, None)
            name = record.get_text(IncidentField.NAME)
            parts.append(Incident(key, name, *opening, closed_at_s, closed_by, archived_at_s))
    incidents: list[Incident] = []
    for part in sorted(parts, key=lambda part: (part.name.casefold(), part.opened_at_s, part.incident_id)):
        if (
            incidents
            and incidents[-1].name.casefold() == part.name.casefold()
            and part.opened_at_s < incidents[-1].end_s
        ):
            first = incidents.pop()
            last = max(first, part, key=lambda incident: incident.end_s)
            part = first._replace(
                closed_at_s=last.closed_at_s,
                closed_by=last.closed_by,
                archived_at_s=first.archived_at_s and part.archived_at_s,
                duplicate_ids=(*first.duplicate_ids, part.incident_id),
            )
        incidents.append(part)
    return sorted(incidents, key=lambda incident: (-incident.opened_at_s, incident.incident_id))


def create_incident_record(incident: Incident) -> VersionedRecord:
    """Only a row or a log entry of schema 7 or earlier is closed when it becomes a record."""
    values = {
        IncidentField.NAME: incident.name,
        IncidentField.OPENING: encode_event(incident.opened_at_s, incident.opened_by),
        IncidentField.CLOSURE: incident.closed_by and encode_event(incident.end_s, incident.closed_by),
        IncidentField.ARCHIVAL: incident.archived_at_s and encode_event(incident.archived_at_s),
    }
    fields = {
        int(field): create_constant(data) for field, data in values.items() if isinstance(data, str | bytes)
    }
    return VersionedRecord(RecordKind.INCIDENT, incident.incident_id, fields)


def convert_incident_rows(store: MessageStore) -> None:
    """Empty the table `incidents`, which only a migration or a recovery fills. A damaged row stays."""
    rows = f"FROM incidents WHERE NOT {format_row_mismatch_sql('incidents')}"
    for row in store.execute_statement(f"SELECT {', '.join(Incident._fields[:-1])} {rows}"):
        merge_record(store, create_incident_record(Incident(*row)))
    store.execute_statement(f"DELETE {rows}")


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
        fields = {int(IncidentField.ARCHIVAL): create_constant(encode_event(utc_s))}
        for key in incident.record_keys:
            merge_record(store, VersionedRecord(RecordKind.INCIDENT, key, fields))
        others = [other for other in list_incidents(store) if other.archived_at_s is None]
        database.create_function(
            "is_in_unarchived_incident",
            1,
            lambda time_s: any(o.opened_at_s <= time_s <= o.end_s for o in others),
        )
        keys = f"SELECT compute_message_key(message_id) {_ARCHIVED_ROWS}"
        store.execute_statement(f"UPDATE incident_log SET body = x'' WHERE key IN ({keys})", *period)
        store.execute_statement(f"DELETE {_ARCHIVED_ROWS}", *period)
        ((count,),) = store.execute_statement("SELECT changes()")
    with suppress(sqlite3.OperationalError):  # Without space for a copy, new rows reuse the free pages.
        database.execute("VACUUM")
    return int(count)
