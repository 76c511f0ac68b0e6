"""Incidents: named periods of the log, which any coordinator opens and closes."""

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.incident.messenger import IncidentMessenger
from ridgemesh.incident.search.records import get_incident_log, log_records
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.store.incidents import Incident, create_incident_record, encode_event, list_incidents
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.versioned import read_record
from ridgemesh.messaging.versioned.core import VersionedRecord
from ridgemesh.messaging.versioned.kinds import IncidentField, RecordKind

NAME_LENGTH_MAX = 80

_ID_BYTES = 4
_CLOCK_TOLERANCE_S = 60


def resolve_incident(store: MessageStore, name: str | None) -> Incident:
    """Return the incident with the id or name `name`. The default is the open one, or else the newest."""
    incidents = list_incidents(store)
    if name is None:
        matches = [incident for incident in incidents if incident.closed_at_s is None] or incidents[:1]
    else:
        key = _normalize_name(name).casefold()
        matches = [i for i in incidents if key in (*map(bytes.hex, i.record_keys), i.name.casefold())]
    if not matches:
        raise NotFoundError(
            f"no incident has the id or name {name!r:.90}" if name else "there is no incident"
        )
    if len(matches) > 1:
        choices = ", ".join(f"{incident.incident_id.hex()} ({incident.name})" for incident in matches)
        raise InputError(f"several incidents match; use one of these ids: {choices}")
    return matches[0]


def open_incident(messenger: IncidentMessenger, name: str, opened_at_s: float | None = None) -> Incident:
    """Repeating the name of an open incident returns that one, unless `opened_at_s` differs."""
    context, name = messenger.context, _normalize_name(name)
    if not (0 < len(name) <= NAME_LENGTH_MAX and name.isprintable()):
        raise InputError(f"name is {name!r:.90}, expected 1 to {NAME_LENGTH_MAX} printable characters")
    for incident in list_incidents(context.store):
        if incident.closed_at_s is None and incident.name.casefold() == name.casefold():
            if opened_at_s not in (None, incident.opened_at_s):
                raise InputError(f"the incident {incident.name!r} is already open, and has another start")
            return incident
    time_s = _select_time_s(context, opened_at_s, 0, "1970")
    incident = Incident(
        context.random.randbytes(_ID_BYTES), name, time_s, context.identity.address, None, None, None
    )
    return _log_records(messenger, [create_incident_record(incident)])


def close_incident(
    messenger: IncidentMessenger, incident: Incident, closed_at_s: float | None = None
) -> Incident:
    """A closed incident stays as it is."""
    if incident.closed_at_s is not None:
        return incident
    context = messenger.context
    time_s = _select_time_s(context, closed_at_s, incident.opened_at_s, "the incident's opening")
    closure, writer = encode_event(time_s, context.identity.address), context.get_writer()
    # The entry repeats the opening, so that it needs no earlier one.
    records = [create_incident_record(incident)]
    records += (read_record(context.store, RecordKind.INCIDENT, key) for key in incident.duplicate_ids)
    sequence = max(0, int(context.get_utc_s()))
    return _log_records(
        messenger, [r.write(IncidentField.CLOSURE, closure, writer, sequence) for r in records]
    )


def _normalize_name(name: str) -> str:
    return " ".join(name.split())


def _select_time_s(context: MessagingContext, time_s: float | None, time_s_min: float, label: str) -> float:
    utc_s = context.get_utc_s()
    if time_s is not None and not time_s_min <= time_s <= utc_s + _CLOCK_TOLERANCE_S:
        position = "in the future" if time_s > utc_s else f"before {label}"
        raise InputError(f"that time is {position}, not between {label} and now")
    return float(max(utc_s, time_s_min) if time_s is None else time_s)


def _log_records(messenger: IncidentMessenger, records: list[VersionedRecord]) -> Incident:
    log = get_incident_log(messenger.context, "open or close an incident")
    shared = [
        r._replace(fields={f: v for f, v in r.fields.items() if f != IncidentField.ARCHIVAL}) for r in records
    ]
    log_records(log, [shared])
    return resolve_incident(messenger.store, records[0].key.hex())
