"""The API's routes for incidents and their timelines."""

import asyncio
from collections.abc import Callable, Iterator
from itertools import islice
from pathlib import Path
from typing import Any, TypeVar

from microdot import Request, Response

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.crypto.roster import Roster
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.daemon.api.request_schema import (
    CloseIncidentRequest,
    OpenIncidentRequest,
    TimelinePageQuery,
    TimelineQuery,
)
from ridgemesh.daemon.api.validation import (
    parse_body,
    parse_query,
)
from ridgemesh.daemon.feeds.timeline import TIMELINE_GENERATORS
from ridgemesh.daemon.incident_schema import IncidentRecord
from ridgemesh.incident import incidents
from ridgemesh.incident.timeline import Timeline, TimelineEvent
from ridgemesh.messaging.store.incidents import Incident, list_incidents
from ridgemesh.messaging.store.messages import PAGE_SIZE_DEFAULT
from ridgemesh.messaging.store.snapshot import open_snapshot
from ridgemesh.node.names import format_call_sign

_Result = TypeVar("_Result")


def format_incident(incident: Incident, roster: Roster | None) -> IncidentRecord:
    return IncidentRecord(
        incident_id=incident.incident_id.hex(),
        name=incident.name,
        opened_at_s=incident.opened_at_s,
        opened_by=format_call_sign(incident.opened_by, roster),
        closed_at_s=incident.closed_at_s,
        closed_by=format_call_sign(incident.closed_by, roster) if incident.closed_by else None,
        archived_at_s=incident.archived_at_s,
    )


class TimelineApi:
    """Registers its routes on `server`."""

    def __init__(self, server: HttpServer, mailbox: Mailbox, database_path: Path) -> None:
        self._mailbox = mailbox
        self._context = mailbox.messenger.context
        self._database_path = database_path
        self._read_lock = asyncio.Lock()  # The other threads are left for name lookups.
        server.add_api_routes(
            ("GET", "/incidents", self._list_incidents),
            ("POST", "/incidents", self._open_incident),
            ("POST", "/incidents/<incident_id>/close", self._close_incident),
            ("GET", "/incidents/<incident_id>/timeline", self._list_events),
            ("GET", "/incidents/<incident_id>/timeline/<format_name>", self._export_timeline),
        )

    async def _list_incidents(self, request: Request) -> dict[str, list[IncidentRecord]]:
        items = list_incidents(self._context.store)
        return {"incidents": [format_incident(incident, self._context.roster) for incident in items]}

    async def _open_incident(self, request: Request) -> IncidentRecord:
        values = parse_body(request, OpenIncidentRequest)
        with self._mailbox.open_submission():
            incident = incidents.open_incident(self._mailbox.messenger, values.pop("name", ""), **values)
        return format_incident(incident, self._context.roster)

    async def _close_incident(self, request: Request, incident_id: str) -> IncidentRecord:
        values = parse_body(request, CloseIncidentRequest) if request.body else {}
        incident = incidents.resolve_incident(self._context.store, incident_id)
        with self._mailbox.open_submission():
            incident = incidents.close_incident(self._mailbox.messenger, incident, **values)
        return format_incident(incident, self._context.roster)

    async def _list_events(self, request: Request, incident_id: str) -> dict[str, Any]:
        values = parse_query(request, TimelinePageQuery)
        start, limit = values.pop("offset", 0), values.pop("limit", PAGE_SIZE_DEFAULT)

        def read_page(timeline: Timeline) -> dict[str, Any]:
            events: Iterator[TimelineEvent] = timeline.generate_events()
            skipped_count = sum(1 for _ in islice(events, start))
            page = [event._asdict() for event in islice(events, limit)]
            return {"events": page, "event_count": skipped_count + len(page) + sum(1 for _ in events)}

        return await self._read_timeline(incident_id, read_page, values)

    async def _export_timeline(self, request: Request, incident_id: str, format_name: str) -> Response:
        generate_parts = TIMELINE_GENERATORS.get(format_name)
        if generate_parts is None:
            raise NotFoundError(f"format is {format_name!r:.80}, expected {' or '.join(TIMELINE_GENERATORS)}")
        values = parse_query(request, TimelineQuery)
        if values.get("has_positions"):  # The response is built in memory.
            raise InputError("export a timeline with its positions by `ridgemesh incident timeline`")
        text = await self._read_timeline(incident_id, lambda t: "".join(generate_parts(t)), values)
        return Response(text, headers={"Content-Type": f"text/{format_name}; charset=utf-8"})

    async def _read_timeline(
        self, incident_id: str, read: Callable[[Timeline], _Result], filters: dict[str, Any]
    ) -> _Result:
        """Call `read` in a thread, because it scans the whole inbox."""
        context = self._context
        incident = incidents.resolve_incident(context.store, incident_id)

        def read_snapshot() -> _Result:
            assert context.roster is not None
            with open_snapshot(self._database_path) as database:
                address = context.identity.address
                return read(Timeline(database, incident, context.roster, address, **filters))

        async with self._read_lock:
            return await asyncio.to_thread(read_snapshot)
