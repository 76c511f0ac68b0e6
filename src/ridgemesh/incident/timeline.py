"""An incident's timeline: what was received and sent while it was open, in the order of this node's log."""

import struct
import unicodedata
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain
from sqlite3 import Connection
from textwrap import shorten
from typing import NamedTuple

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Member, Roster
from ridgemesh.incident.coordinates import parse_coordinates
from ridgemesh.messaging.model import COMMAND_RECIPIENT, GROUP_NOTICE_KINDS, Location, NoticeKind
from ridgemesh.messaging.store.incidents import Incident
from ridgemesh.messaging.store.timeline import (
    TimelineRow,
    find_previous_team,
    generate_timeline_rows,
)

_ANSWER_TEXTS = {None: "Not available", 0: "Present"}
_COORDINATE_TOLERANCE_DEGREES = 3e-5  # A grid reference has a resolution of 1 m.


class TimelineEvent(NamedTuple):
    """`time_s` is when a coordinator saved it, and `written_at_s` is by its author's clock."""

    time_s: float
    written_at_s: float
    kind: str
    sender: str
    recipient: str = ""
    text: str = ""
    lat: float | None = None
    lon: float | None = None
    altitude_m: float | None = None
    accuracy_m: float | None = None
    delivery: str = ""  # Of a coordinator's message.
    is_private: bool = False
    message_id: str = ""
    callout_text: str = ""  # The start of the call-out to which an answer belongs.


@dataclass(frozen=True, slots=True)
class Timeline:
    """Each word of `search` must occur in an event, in any letter case and with or without accents.

    A `search` that is a pair of coordinates, in any format, also finds the events at that point.
    """

    database: Connection
    incident: Incident
    roster: Roster
    own_address: bytes
    search: str = ""
    has_positions: bool = False
    has_private: bool = False

    def generate_events(self) -> Iterator[TimelineEvent]:
        """Yield the events, oldest first, in constant memory."""
        incident, words = self.incident, [_fold_text(word) for word in self.search.split()]
        point = None
        with suppress(InputError):
            point = parse_coordinates(self.search)
        rows = generate_timeline_rows(
            self.database,
            self.own_address,
            incident.opened_at_s,
            incident.end_s,
            self.has_positions,
            self.has_private,
        )
        for event in chain(
            self._create_boundary_events("opened", incident.opened_at_s, incident.opened_by),
            map(self._create_event, rows),
            self._create_boundary_events("closed", incident.end_s, incident.closed_by),
        ):
            kind = event.kind + " call-out" * (event.kind == NoticeKind.CALLOUT)
            fields = kind, event.sender, event.recipient, event.text, event.delivery, event.callout_text
            if all(word in _fold_text(" ".join(fields)) for word in words) or _is_at_point(event, point):
                yield event

    def _create_boundary_events(self, kind: str, time_s: float, author: bytes | None) -> list[TimelineEvent]:
        name = self.incident.name
        return [TimelineEvent(time_s, time_s, kind, self._get_name(author), text=name)] if author else []

    def _create_event(self, row: TimelineRow) -> TimelineEvent:
        recipient, delivery = self._get_name(row.target), row.status or ""
        if row.recipient_count > 1 or row.kind in GROUP_NOTICE_KINDS:
            recipient = row.team or ("everyone" if row.kind in GROUP_NOTICE_KINDS else "several")
        if row.recipient_count > 1:
            delivery = f"{row.proven_count} of {row.recipient_count} delivered"
        return TimelineEvent(
            row.time_s,
            row.written_at_s,
            row.kind,
            self._get_name(row.source),
            recipient,
            self._describe_content(row),
            row.lat,
            row.lon,
            row.altitude_m or None,
            row.accuracy_m or None,
            delivery,
            bool(row.is_private),
            row.message_id.hex(),
            shorten(row.callout_text or "", 50, placeholder="…"),
        )

    def _describe_content(self, row: TimelineRow) -> str:
        if row.kind == "answer":
            delay_s = row.arrival_delay_s
            return _ANSWER_TEXTS.get(delay_s) or f"Coming in {(delay_s or 0) // 60} minutes"
        if row.kind == NoticeKind.TEAM:
            names = ", ".join(member.call_sign for member in self._list_team_members(row))
            if row.team:
                return f"{row.team} ({names}) {row.text}".strip()
            team = find_previous_team(self.database, row.message_id)
            return f"Left the team {team} ({names})" if team else "Left the team"
        return row.text or ""

    def _list_team_members(self, row: TimelineRow) -> list[Member]:
        """A roster merge changes short addresses, so a notice to the whole team is read by its recipients."""
        roster, short_addresses = self.roster, [value for (value,) in struct.iter_unpack(">H", row.members)]
        addresses = map(bytes.fromhex, filter(None, row.team_recipients.split(",")))
        recipients = sorted(filter(None, map(roster.find_record, addresses)))
        if len(recipients) == len(short_addresses) or not row.team:
            return recipients
        return list(map(roster.read_record, filter(roster.has_record, short_addresses)))

    def _get_name(self, address: bytes) -> str:
        member = self.roster.find_record(address)
        return member.call_sign if member else "command" if address == COMMAND_RECIPIENT else address.hex()


def _is_at_point(event: TimelineEvent, point: Location | None) -> bool:
    if point is None or event.lat is None or event.lon is None:
        return False
    return max(abs(event.lat - point.lat), abs(event.lon - point.lon)) <= _COORDINATE_TOLERANCE_DEGREES


def _fold_text(text: str) -> str:
    decomposed = unicodedata.normalize("NFKD", text.casefold()).replace("-", " ").replace("_", " ")
    return "".join(c for c in decomposed if not unicodedata.combining(c))
