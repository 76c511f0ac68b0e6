"""An incident's timeline: what was received and sent while it was open, in the order of this node's log."""

import sqlite3
import struct
import unicodedata
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain
from typing import NamedTuple

from ridgemesh.crypto.roster import Roster
from ridgemesh.incident.incidents import Incident
from ridgemesh.messaging.model import COMMAND_RECIPIENT, GROUP_NOTICE_KINDS, NoticeKind

IS_POSITION_REPORT = "is_report AND notice_kind IS NULL AND NOT is_emergency"

_CONTENT = (
    "coalesce(notice_kind, CASE WHEN is_emergency THEN 'emergency' WHEN is_point THEN 'point'"
    " WHEN is_report THEN 'position' ELSE 'message' END) AS kind,"
    " text, lat, lon, altitude_m, accuracy_m, team, members, arrival_delay_s, NOT is_shared AS is_private"
)
_FILTER = f"(is_shared OR :has_private) AND (:has_positions OR NOT ({IS_POSITION_REPORT}))"
# A notice has a row for each recipient, and one of them may be this node.
_QUERY = f"""
    SELECT received_at_s AS time_s, created_at_s AS written_at_s, message_id,
        coalesce(author, sender) AS source, iif(is_to_command, :command, :own) AS target, NULL AS status,
        0 AS recipient_count, 0 AS proven_count, {_CONTENT}
    FROM inbox NOT INDEXED WHERE received_at_s BETWEEN :start AND :end AND {_FILTER}
    AND (notice_kind IS NULL OR NOT EXISTS (
        SELECT 1 FROM outbox WHERE notice_kind = inbox.notice_kind AND notice_id = inbox.notice_id
        AND coalesce(author, :own) = coalesce(inbox.author, inbox.sender)
    ))
    UNION ALL SELECT min(created_at_s), min(coalesce(written_at_s, created_at_s)), min(message_id),
        coalesce(author, :own), coalesce(min(nullif(recipient, :command)), :command),
        iif(max(recipient != :command), min(iif(recipient = :command, NULL, status)), NULL),
        count(DISTINCT nullif(recipient, :command)),
        count(DISTINCT iif(proven_at_s IS NULL, NULL, nullif(recipient, :command))), {_CONTENT}
    FROM outbox WHERE created_at_s BETWEEN :start AND :end AND {_FILTER}
    GROUP BY author, notice_kind, coalesce(notice_id, message_id), text, team, arrival_delay_s
    ORDER BY time_s, message_id"""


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


@dataclass(frozen=True, slots=True)
class Timeline:
    """Each word of `search` must occur in an event, in any letter case and with or without accents."""

    database: sqlite3.Connection
    incident: Incident
    roster: Roster
    own_address: bytes
    search: str = ""
    has_positions: bool = False
    has_private: bool = False

    def generate_events(self) -> Iterator[TimelineEvent]:
        """Yield the events, oldest first, in constant memory."""
        incident, words = self.incident, _fold_text(self.search).split()
        cursor = self.database.cursor()
        cursor.row_factory = sqlite3.Row
        parameters = {"start": incident.opened_at_s, "end": incident.end_s, "own": self.own_address}
        parameters |= {"has_positions": self.has_positions, "has_private": self.has_private}
        for event in chain(
            self._create_boundary_events("opened", incident.opened_at_s, incident.opened_by),
            map(self._create_event, cursor.execute(_QUERY, parameters | {"command": COMMAND_RECIPIENT})),
            self._create_boundary_events("closed", incident.end_s, incident.closed_by),
        ):
            fields = event.kind, event.sender, event.recipient, event.text, event.delivery
            if all(word in _fold_text(" ".join(fields)) for word in words):
                yield event

    def _create_boundary_events(self, kind: str, time_s: float, author: bytes | None) -> list[TimelineEvent]:
        name = self.incident.name
        return [TimelineEvent(time_s, time_s, kind, self._get_name(author), text=name)] if author else []

    def _create_event(self, row: sqlite3.Row) -> TimelineEvent:
        recipient, delivery = self._get_name(row["target"]), row["status"] or ""
        if row["recipient_count"] > 1 or row["kind"] in GROUP_NOTICE_KINDS:
            recipient = row["team"] or ("everyone" if row["kind"] in GROUP_NOTICE_KINDS else "several")
        if row["recipient_count"] > 1:
            delivery = f"{row['proven_count']} of {row['recipient_count']} delivered"
        return TimelineEvent(
            row["time_s"],
            row["written_at_s"],
            row["kind"],
            self._get_name(row["source"]),
            recipient,
            self._describe_content(row),
            row["lat"],
            row["lon"],
            row["altitude_m"] or None,
            row["accuracy_m"] or None,
            delivery,
            bool(row["is_private"]),
            row["message_id"].hex(),
        )

    def _describe_content(self, row: sqlite3.Row) -> str:
        if row["kind"] == "answer":
            delay_s = row["arrival_delay_s"]
            return "Not available" if delay_s is None else f"Coming in {delay_s // 60} minutes"
        if row["kind"] == NoticeKind.TEAM:
            roster, short_addresses = (
                self.roster,
                (value for (value,) in struct.iter_unpack(">H", row["members"])),
            )
            names = [
                roster.read_record(value).call_sign for value in short_addresses if 0 < value <= len(roster)
            ]
            return f"{row['team']} ({', '.join(names)}) {row['text']}".strip() if names else "Left the team"
        return row["text"] or ""

    def _get_name(self, address: bytes) -> str:
        member = self.roster.find_record(address)
        return member.call_sign if member else "command" if address == COMMAND_RECIPIENT else address.hex()


def _fold_text(text: str) -> str:
    return "".join(c for c in unicodedata.normalize("NFKD", text.casefold()) if not unicodedata.combining(c))
