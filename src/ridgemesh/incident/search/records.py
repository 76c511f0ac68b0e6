"""Writes versioned records directly to the incident log, and validates their text fields."""

import math
from collections.abc import Iterable, Mapping

from ridgemesh.core.errors import InputError
from ridgemesh.incident.log import IncidentLog
from ridgemesh.incident.log_entries import RecordsEntry
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.versioned.codec import encode_records
from ridgemesh.messaging.versioned.core import Data, VersionedRecord


def get_incident_log(context: MessagingContext, action: str) -> IncidentLog:
    """Raise `InputError`, which names `action`, unless this node is a coordinator."""
    if not isinstance(context.incident_log, IncidentLog):
        raise InputError(f"only a coordinator can {action}")
    return context.incident_log


def write_fields(
    context: MessagingContext, record: VersionedRecord, data: Mapping[int, Data]
) -> VersionedRecord:
    """Return a record with only the fields of `data` that differ from `record`, or have concurrent values."""
    writer, sequence = context.get_writer(), max(0, int(context.get_utc_s()))
    fields = {
        int(field): record.write(field, value, writer, sequence).get_values(field)
        for field, value in data.items()
        if record.get_data(field) != value or len(record.get_values(field)) > 1
    }
    return record._replace(fields=fields)


def log_records(log: IncidentLog, groups: Iterable[list[VersionedRecord]]) -> None:
    """Merge the records of all `groups` in one commit. Each group becomes one entry of the incident log."""
    changes = ([record for record in group if record.fields] for group in groups)
    entries = [RecordsEntry(encode_records(records)) for records in changes if records]
    log.merge_entries([entry.encode() for entry in entries], math.inf, 0)
    log.unreplicated_keys += (entry.compute_key() for entry in entries)


def clean_line(name: str, text: str, length_max: int, *, may_be_empty: bool = True) -> str:
    """Return `text` with single spaces, or raise `InputError`."""
    text = " ".join(text.split())
    if not (1 - may_be_empty <= len(text) <= length_max and text.replace("\u200d", "").isprintable()):
        raise InputError(
            f"{name} is {text!r:.90}, expected {1 - may_be_empty} to {length_max} printable characters"
        )
    return text
