"""The API's routes for markers, and for received call-outs and their answers."""

from collections.abc import Callable
from typing import Any

from microdot import Request

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox, format_location, parse_location
from ridgemesh.daemon.api.request_schema import AnswerRequest, CoordinatesQuery, OffsetQuery, SinceQuery
from ridgemesh.daemon.api.validation import (
    parse_body,
    parse_hexadecimal,
    parse_query,
)
from ridgemesh.daemon.field_schema import MarkerRecord, MarkerRequest, ReceivedGroupRecord
from ridgemesh.daemon.schema import OutboxRecord
from ridgemesh.incident import callouts
from ridgemesh.incident.coordinates import parse_coordinates
from ridgemesh.incident.markers import MARKER_LIFETIME_S, StoredMarker, list_markers, remove_marker
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    InboxMessage,
    Location,
    Marker,
    MarkerKind,
    OutboxMessage,
)
from ridgemesh.messaging.store.groups import find_own_answer, list_received_group_messages
from ridgemesh.messaging.store.positions import Position
from ridgemesh.node.names import format_call_sign, resolve_address

OWN_FIX_AGE_S_MAX = 60  # A searcher walks about 80 m in this time.


class FieldApi:
    """Registers its routes on `server`."""

    def __init__(
        self, server: HttpServer, mailbox: Mailbox, find_own_position: Callable[[], Position | None]
    ) -> None:
        self._mailbox = mailbox
        self._store = mailbox.store
        self._context = mailbox.messenger.context
        self._find_own_position = find_own_position
        server.add_api_routes(
            ("GET", "/markers", self._list_markers),
            ("POST", "/markers", self._send_marker),
            ("POST", "/markers/<marker_id>/remove", self._remove_marker),
            ("GET", "/coordinates", self._parse_coordinates),
            ("GET", "/received-groups", self._list_received_group_messages),
            ("GET", "/received-groups/<notice_id>", self._get_received_group_message),
            ("POST", "/received-groups/<notice_id>/answer", self._answer_callout),
        )

    async def _list_markers(self, request: Request) -> dict[str, list[MarkerRecord]]:
        default_since_s = self._context.get_utc_s() - MARKER_LIFETIME_S
        since_s = parse_query(request, SinceQuery).get("since_s", default_since_s)
        reports = list_markers(self._store, self._context.identity.address, since_s, self._context.clock)
        return {"markers": list(map(self._format_marker, reports))}

    async def _send_marker(self, request: Request) -> OutboxRecord:
        values = parse_body(request, MarkerRequest)
        if previous := self._mailbox.resolve_idempotency_key("markers", values):
            return self._mailbox.format_outbox_message(previous)
        kind = values.pop("kind", "").lower()
        if kind not in list(MarkerKind):
            raise InputError(f"kind is {kind!r:.80}, expected one of {', '.join(MarkerKind)}")
        recipient = (
            resolve_address(values.pop("to"), self._context.roster) if "to" in values else COMMAND_RECIPIENT
        )
        if "location" in values:
            location = parse_location(values.pop("location"))
        else:
            location = self._get_own_location(values.get("idempotency_key"))
        marker = Marker(MarkerKind(kind), Location(location.lat, location.lon), values.pop("text", ""))
        with self._mailbox.open_submission() as now_s:
            message = self._mailbox.messenger.send_message(recipient, marker, now_s, **values)
        return self._mailbox.format_outbox_message(message)

    async def _remove_marker(self, request: Request, marker_id: str) -> OutboxRecord:
        with self._mailbox.open_submission() as now_s:
            message = remove_marker(self._mailbox.messenger, parse_hexadecimal("marker_id", marker_id), now_s)
        return self._mailbox.format_outbox_message(message)

    def _get_own_location(self, idempotency_key: str | None) -> Location:
        """A repeated request keeps the first one's location, although the device has moved."""
        previous = self._store.find_by_idempotency_key(idempotency_key) if idempotency_key else None
        if previous and isinstance(previous.content, Marker):
            return previous.content.location
        position = self._find_own_position()
        if position is None or self._context.get_utc_s() - position.fixed_at_s > OWN_FIX_AGE_S_MAX:
            raise InputError(f"this node has no fix from the last {OWN_FIX_AGE_S_MAX} s; give a location")
        return position.location

    async def _parse_coordinates(self, request: Request) -> dict[str, Any]:
        location = parse_coordinates(parse_query(request, CoordinatesQuery)["text"])
        return {"location": format_location(location)}

    async def _list_received_group_messages(self, request: Request) -> dict[str, list[ReceivedGroupRecord]]:
        page = parse_query(request, OffsetQuery)
        messages = list_received_group_messages(self._store, **page)
        return {"messages": list(map(self._format_received_group, messages))}

    async def _get_received_group_message(self, request: Request, notice_id: str) -> ReceivedGroupRecord:
        return self._format_received_group(self._get_group_message(notice_id))

    async def _answer_callout(self, request: Request, notice_id: str) -> ReceivedGroupRecord:
        values = parse_body(request, AnswerRequest)
        if values.get("is_coming") is not ("arrival_delay_s" in values):
            raise InputError(
                "an answer is 'is_coming': true with 'arrival_delay_s', or 'is_coming': false without"
            )
        callout = self._get_group_message(notice_id)
        with self._mailbox.open_submission() as now_s:
            callouts.answer_callout(self._mailbox.messenger, callout, values.get("arrival_delay_s"), now_s)
        return self._format_received_group(callout)

    def _get_group_message(self, notice_id: str) -> InboxMessage:
        return callouts.get_received_group_message(self._store, parse_hexadecimal("notice_id", notice_id))

    def _format_received_group(self, message: InboxMessage) -> ReceivedGroupRecord:
        answer = find_own_answer(self._store, self._context.identity.address, message)
        return {
            **self._mailbox.format_inbox_message(message),
            "own_answer": self._mailbox.format_outbox_message(answer) if answer else None,
        }

    def _format_marker(self, report: StoredMarker) -> MarkerRecord:
        return MarkerRecord(
            address=report.author.hex(),
            call_sign=format_call_sign(report.author, self._context.roster),
            marker_id=report.marker_id.hex(),
            message_id=report.message.message_id.hex(),
            kind=report.marker.kind,
            location=format_location(report.marker.location),
            text=report.marker.text,
            created_at_s=report.created_at_s,
            status=report.message.status if isinstance(report.message, OutboxMessage) else None,
        )
