"""The API's routes for the log of voice traffic, and for the printable forms."""

import asyncio
from pathlib import Path
from typing import Any, Required, TypedDict

from microdot import Request, Response

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.daemon.api.request_schema import SinceQuery, Unsigned
from ridgemesh.daemon.api.validation import parse_body, parse_query
from ridgemesh.daemon.feeds.ics_forms import FORMS, FormSource, TeamSheet, format_form
from ridgemesh.incident.assignments import read_team, read_team_names
from ridgemesh.incident.incidents import resolve_incident
from ridgemesh.incident.search import radio_log
from ridgemesh.incident.search.briefing import read_briefing
from ridgemesh.incident.search.field_maps import get_team_name, list_handhelds
from ridgemesh.incident.search.people import PersonStatus, read_people
from ridgemesh.incident.search.records import get_incident_log
from ridgemesh.incident.search.shapes import list_shapes
from ridgemesh.incident.timeline import Timeline
from ridgemesh.messaging.model import UNIX_TIME_S_MAX
from ridgemesh.messaging.store.snapshot import open_snapshot
from ridgemesh.messaging.versioned.kinds import TeamField
from ridgemesh.node.validation import Number, Text


class _VoiceRequest(TypedDict, total=False):
    sender: Required[Text]
    recipient: Text
    text: Required[Text]
    time_s: Number
    idempotency_key: Text


class _FormQuery(SinceQuery, total=False):
    until_s: Unsigned
    incident: str


class FormApi:
    """Registers its routes on `server`."""

    def __init__(self, server: HttpServer, mailbox: Mailbox, database_path: Path) -> None:
        self._mailbox = mailbox
        self._context = mailbox.messenger.context
        self._database_path = database_path
        self._read_lock = asyncio.Lock()
        server.add_api_routes(
            ("GET", "/voice-log", self._list_voice_traffic),
            ("POST", "/voice-log", self._log_voice_traffic),
            ("GET", "/forms/<name>", self._format_form),
        )

    async def _list_voice_traffic(self, request: Request) -> dict[str, Any]:
        lines = reversed(radio_log.list_lines(self._context.store))
        return {"lines": [line._asdict() for line in lines if line.kind == radio_log.VOICE_KIND]}

    async def _log_voice_traffic(self, request: Request) -> dict[str, Any]:
        values = parse_body(request, _VoiceRequest)
        fields = values["sender"], values.get("recipient", ""), values["text"], values.get("time_s")
        with self._mailbox.open_submission():
            return radio_log.log_voice_traffic(
                self._context, *fields, values.get("idempotency_key")
            )._asdict()

    async def _format_form(self, request: Request, name: str) -> Response:
        context, query, utc_s = self._context, parse_query(request, _FormQuery), self._context.get_utc_s()
        get_incident_log(context, "print a form")
        if name not in FORMS:
            raise NotFoundError(f"form is {name!r:.80}, expected one of {', '.join(FORMS)}")
        incident = resolve_incident(context.store, query.get("incident"))
        since_s = max(query.get("since_s", 0), incident.opened_at_s)
        until_s = min(query.get("until_s", utc_s), incident.end_s, UNIX_TIME_S_MAX)
        if since_s >= until_s:
            raise InputError(f"the period is empty, or lies outside the incident {incident.name!r}")
        teams, briefing = self._list_team_sheets(), read_briefing(context).text

        def read_snapshot() -> str:
            assert context.roster is not None
            with open_snapshot(self._database_path) as database:
                timeline = Timeline(database, incident, context.roster, context.identity.address)
                return format_form(name, FormSource(timeline, since_s, until_s, utc_s, teams, briefing))

        async with self._read_lock:
            text = await asyncio.to_thread(read_snapshot)
        return Response(text, headers={"Content-Type": "text/html; charset=utf-8"})

    def _list_team_sheets(self) -> list[TeamSheet]:
        """Return the teams that have an assignment, a shape or a person who is out."""
        context, sheets, active_names = self._context, {}, set(read_team_names(self._context).values())
        people, shapes = read_people(context.store), list_shapes(context.store)
        for member in list_handhelds(context):
            if (name := get_team_name(member)) not in sheets:
                text = read_team(context, name).get_text(TeamField.ASSIGNMENT) if name in active_names else ""
                sheets[name] = TeamSheet(
                    name, text, [], [s.format_description() for s in shapes if s.team == name]
                )
            person = people.get(member.address)
            is_present = person and person.status is not PersonStatus.SIGNED_OUT
            sheets[name].members.append(
                (member.call_sign, *(person[:2] if person and is_present else ("", "")))
            )
            if person and person.is_out:
                active_names.add(name)
        return [sheet for name, sheet in sorted(sheets.items()) if name in active_names or sheet.shapes]
