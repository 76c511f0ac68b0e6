"""Incidents: named periods of the log, which any coordinator opens and closes."""

import math
from typing import NamedTuple

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.log_entries import IncidentEntry
from ridgemesh.messaging.store.messages import MessageStore

NAME_LENGTH_MAX = 80

_ID_BYTES = 4
_CLOCK_TOLERANCE_S = 60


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


def list_incidents(store: MessageStore) -> list[Incident]:
    """Return all incidents, newest first."""
    query = f"SELECT {', '.join(Incident._fields)} FROM incidents ORDER BY opened_at_s DESC, incident_id"
    return list(map(Incident._make, store.execute_statement(query)))


def resolve_incident(store: MessageStore, name: str | None) -> Incident:
    """Return the incident with the id or name `name`. The default is the open one, or else the newest."""
    incidents = list_incidents(store)
    if name is None:
        matches = [incident for incident in incidents if incident.closed_at_s is None] or incidents[:1]
    else:
        key = _normalize_name(name).casefold()
        matches = [item for item in incidents if key in (item.incident_id.hex(), item.name.casefold())]
    if not matches:
        raise NotFoundError(
            f"no incident has the id or name {name!r:.90}" if name else "there is no incident"
        )
    if len(matches) > 1:
        choices = ", ".join(f"{incident.incident_id.hex()} ({incident.name})" for incident in matches)
        raise InputError(f"several incidents match; use one of these ids: {choices}")
    return matches[0]


def open_incident(context: MessagingContext, name: str, opened_at_s: float | None = None) -> Incident:
    """Repeating the name of an open incident returns that one."""
    name = _normalize_name(name)
    if not (0 < len(name) <= NAME_LENGTH_MAX and name.isprintable()):
        raise InputError(f"name is {name!r:.90}, expected 1 to {NAME_LENGTH_MAX} printable characters")
    for incident in list_incidents(context.store):
        if incident.closed_at_s is None and incident.name.casefold() == name.casefold():
            return incident
    time_s = _select_time_s(context, opened_at_s, 0, "1970")
    entry = IncidentEntry(context.random.randbytes(_ID_BYTES), name, time_s, context.identity.address)
    return _save_entry(context, entry)


def close_incident(
    context: MessagingContext, incident: Incident, closed_at_s: float | None = None
) -> Incident:
    """A closed incident stays as it is."""
    if incident.closed_at_s is not None:
        return incident
    time_s = _select_time_s(context, closed_at_s, incident.opened_at_s, "the incident's opening")
    return _save_entry(context, IncidentEntry(*incident[:4], time_s, context.identity.address))


def _normalize_name(name: str) -> str:
    return " ".join(name.split())


def _select_time_s(context: MessagingContext, time_s: float | None, time_s_min: float, label: str) -> float:
    utc_s = context.get_utc_s()
    if time_s is not None and not time_s_min <= time_s <= utc_s + _CLOCK_TOLERANCE_S:
        raise InputError(f"Unix time {time_s:.0f} is not between {label} and now")
    return float(max(utc_s, time_s_min) if time_s is None else time_s)


def _save_entry(context: MessagingContext, entry: IncidentEntry) -> Incident:
    if context.incident_log is None:
        raise InputError("only a coordinator can open or close an incident")
    context.incident_log.merge_entries([entry.encode()], math.inf, 0)
    return resolve_incident(context.store, entry.incident_id.hex())
