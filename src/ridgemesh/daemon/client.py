"""A blocking client of a running node's local API."""

import json
import math
import time
from collections.abc import Generator, Iterator
from contextlib import closing, contextmanager
from copy import copy
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPResponse
from itertools import islice
from pathlib import Path
from typing import Any, Literal, cast
from urllib.parse import quote, urlencode

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.daemon.api.tokens import derive_metrics_token
from ridgemesh.daemon.field_schema import MarkerRecord, MarkerRequest, ReceivedGroupRecord, TeamRequest
from ridgemesh.daemon.incident_schema import (
    ConversationRecord,
    GroupRecord,
    GroupRequest,
    GroupSummaryRecord,
    IncidentRecord,
    MemberRecord,
    PositionRecord,
    SosRecord,
    SosRequest,
    TeamRecord,
)
from ridgemesh.daemon.port_file import read_port
from ridgemesh.daemon.schema import (
    API_HOST,
    API_PREFIX,
    KEEPALIVE_INTERVAL_S,
    PAGE_SIZE_MAX,
    REQUEST_BODY_BYTES_MAX,
    EventRecord,
    InboxRecord,
    OutboxRecord,
    SendRequest,
)
from ridgemesh.messaging.model import TEXT_BYTES_MAX, MessageStatus
from ridgemesh.node.layout import NodeLayout, read_api_token

POLL_INTERVAL_S = 0.2


class NodeUnavailableError(InputError):
    """The node is not running, or did not answer."""


class ResponseLostError(NodeUnavailableError):
    """The node did not answer a request that it may have executed."""


def _quote_text(text: str) -> str:
    try:
        return quote(text, safe="")
    except UnicodeEncodeError as error:
        raise InputError(f"{text!r:.80} is not valid Unicode") from error


def _join_path(*segments: str) -> str:
    return "".join(f"/{_quote_text(segment)}" for segment in segments)


class NodeClient:
    """Each call looks up the port again, so a client outlives restarts of its node.

    Calls raise `NodeUnavailableError`, `StorageError` if the node's disk failed, or `InputError` if the
    node refused the request.
    """

    def __init__(self, directory: Path, timeout_s: float | None = 2 * KEEPALIVE_INTERVAL_S) -> None:
        self._layout = NodeLayout(directory)
        self._layout.check_provisioned()
        self._timeout_s = timeout_s

    def is_running(self) -> bool:
        return read_port(self._layout.api_port) is not None

    def get_status(self) -> dict[str, Any]:
        return dict(self._request_json("GET", "/status"))

    def get_metrics_token(self) -> str:
        """Return the token that can read only the metrics. The node need not be running."""
        return derive_metrics_token(read_api_token(self._layout))

    def explain_admission(self, address: str) -> dict[str, Any]:
        """Return whether a gateway admits `address`, a call sign or a hexadecimal hash, and why."""
        return dict(self._request_json("GET", f"/admission?address={_quote_text(address)}"))

    def list_health_records(self) -> list[dict[str, Any]]:
        """Return what a coordinator knows of each relay and gateway."""
        return self._get_list("/health", "routers")

    def start_trace(self, target: str) -> dict[str, Any]:
        """Start a trace to a handheld, relay or gateway, and return it. `list_traces` has its result."""
        return dict(self._request_json("POST", "/traces", json.dumps({"to": target}).encode()))

    def list_traces(self) -> list[dict[str, Any]]:
        return self._get_list("/traces", "traces")

    def start_command(self, target: str, settings: str) -> dict[str, Any]:
        """Restart a relay or gateway, with the TOML `settings` if any. `list_commands` has the result."""
        return dict(self._post_json("/commands", {"to": target, "settings": settings}))

    def list_commands(self) -> list[dict[str, Any]]:
        return self._get_list("/commands", "commands")

    def list_console_urls(self) -> list[str]:
        """Return the web console's sign-in links: on loopback, then on `console.listen` if it is set."""
        status = self.get_status()
        if "messages" not in status:
            raise InputError(f"a {status['role']} has no console; use a handheld or coordinator")
        addresses = f"{API_HOST}:{read_port(self._layout.api_port)}", status["daemon"].get("console_address")
        return [f"http://{address}/#token={read_api_token(self._layout)}" for address in addresses if address]

    def send_message(self, request: SendRequest) -> OutboxRecord:
        """Return once the message is committed to the outbox."""
        return cast(OutboxRecord, self._post_json("/outbox", request))

    def apply_membership_item(self, item: Literal["update", "key", "snapshot"], data: bytes) -> None:
        """Return once the node has stored signed records, or its district key."""
        self._post_json(f"/membership/{item}", {"hex": data.hex()})

    def get_outbox_message(self, message_id: str) -> OutboxRecord:
        return cast(OutboxRecord, self._request_json("GET", _join_path("outbox", message_id)))

    def resend_message(self, message_id: str) -> OutboxRecord:
        """Submit a failed message again, at most once, and return the new message."""
        return cast(OutboxRecord, self._request_json("POST", _join_path("outbox", message_id, "resend")))

    def list_inbox(self, limit: int | None = None) -> list[InboxRecord]:
        """Return the newest `limit` messages, or all, oldest first."""
        return list(islice(self._generate_messages("inbox"), limit))[::-1]

    def list_outbox(self, limit: int | None = None, status: str | None = None) -> list[OutboxRecord]:
        """Return the newest `limit` messages, or all, oldest first."""
        return list(islice(self._generate_messages("outbox", status=status), limit))[::-1]

    def stream_messages(
        self, mailbox: Literal["inbox", "outbox"], limit: int | None = None, status: str | None = None
    ) -> tuple[Iterator[Any], bool]:
        """Return an iterator over the newest `limit` messages, or all, and whether older ones are omitted.

        It holds one page in memory, and yields the oldest first and each sender's in written order.
        """
        parameters = {"status": status, "is_written_order": 1 if mailbox == "inbox" else None}
        newest_first = self._generate_messages(mailbox, **parameters)
        newest = next(newest_first, None)
        if newest is None:
            return iter(()), False
        older_messages = enumerate(newest_first, 1) if limit else ()
        omitted_row_id = next((message["row_id"] for index, message in older_messages if index == limit), 0)

        def generate_oldest_first() -> Iterator[Any]:
            for message in self._generate_messages(mailbox, **parameters, after_row_id=omitted_row_id):
                yield message
                if message["row_id"] == newest["row_id"]:  # Messages may arrive as fast as they are read.
                    return

        return generate_oldest_first(), omitted_row_id > 0

    def list_members(self) -> list[MemberRecord]:
        return self._get_list("/members", "members")

    def list_teams(self) -> list[TeamRecord]:
        return self._get_list("/teams", "teams")

    def save_team(self, request: TeamRequest) -> TeamRecord:
        """Form or change a team of the day."""
        return cast(TeamRecord, self._post_json("/teams", request))

    def disband_team(self, name: str) -> None:
        self._post_json("/teams/disband", {"name": name})

    def send_marker(self, request: MarkerRequest) -> OutboxRecord:
        return cast(OutboxRecord, self._post_json("/markers", request))

    def remove_marker(self, marker_id: str) -> OutboxRecord:
        return cast(OutboxRecord, self._request_json("POST", _join_path("markers", marker_id, "remove")))

    def list_markers(self, since_s: int | None = None) -> list[MarkerRecord]:
        """Return the markers from Unix time `since_s` on, or those of the last 72 hours, newest first."""
        return self._get_list("/markers", "markers", since_s=since_s)

    def list_conversations(self, limit: int | None = None, offset: int = 0) -> list[ConversationRecord]:
        """Return one page: unread conversations first, then the most recently active."""
        return self._get_list("/conversations", "conversations", limit=limit, offset=offset)

    def list_conversation_messages(
        self,
        peer: str,
        limit: int | None = None,
        before_inbox_row_id: int | None = None,
        before_outbox_row_id: int | None = None,
        is_private: bool | None = None,
    ) -> list[InboxRecord | OutboxRecord]:
        """Return one page of the texts and notices exchanged with `peer`, newest first.

        `is_private` selects one of a coordinator's two conversations with a member.
        """
        cursors = {"before_inbox_row_id": before_inbox_row_id, "before_outbox_row_id": before_outbox_row_id}
        cursors["is_private"] = None if is_private is None else int(is_private)
        return self._get_list(_join_path("conversations", peer), "messages", limit=limit, **cursors)

    def mark_read(self, message: InboxRecord) -> None:
        """Mark `message` and the messages of its conversation that arrived before it as read."""
        is_shared = message["is_to_command"] or message["author"] is not None
        request = {"row_id": message["row_id"], "is_private": not is_shared}
        self._post_json(_join_path("conversations", message["sender"], "read"), request)

    def list_positions(self) -> list[PositionRecord]:
        """Return the newest position of each correspondent and of this node."""
        return self._get_list("/positions", "positions")

    def list_track(self, peer: str, since_s: int = 0, limit: int | None = None) -> list[PositionRecord]:
        """Return the newest positions of `peer` from Unix time `since_s` on, oldest first."""
        return self._get_list(_join_path("positions", peer), "positions", since_s=since_s, limit=limit)

    def send_group_message(self, request: GroupRequest) -> GroupRecord:
        return cast(GroupRecord, self._post_json("/groups", request))

    def get_group_message(self, notice_id: str) -> GroupRecord:
        return cast(GroupRecord, self._request_json("GET", _join_path("groups", notice_id)))

    def resend_group_message(self, notice_id: str) -> GroupRecord:
        return cast(GroupRecord, self._request_json("POST", _join_path("groups", notice_id, "resend")))

    def list_group_messages(self, limit: int | None = None, offset: int = 0) -> list[GroupSummaryRecord]:
        return self._get_list("/groups", "groups", limit=limit, offset=offset)

    def list_received_group_messages(
        self, limit: int | None = None, offset: int = 0
    ) -> list[ReceivedGroupRecord]:
        return self._get_list("/received-groups", "messages", limit=limit, offset=offset)

    def answer_callout(self, notice_id: str, arrival_delay_s: float | None) -> ReceivedGroupRecord:
        """Answer that this member arrives in `arrival_delay_s`, or with None that it is not available."""
        request = {"is_coming": arrival_delay_s is not None, "arrival_delay_s": arrival_delay_s}
        return cast(
            ReceivedGroupRecord, self._post_json(_join_path("received-groups", notice_id, "answer"), request)
        )

    def send_sos(self, request: SosRequest) -> SosRecord:
        return cast(SosRecord, self._post_json("/sos", request))

    def get_sos(self, notice_id: str) -> SosRecord:
        return cast(SosRecord, self._request_json("GET", _join_path("sos", notice_id)))

    def acknowledge_sos(self, notice_id: str) -> SosRecord:
        return cast(SosRecord, self._request_json("POST", _join_path("sos", notice_id, "acknowledge")))

    def cancel_sos(self, notice_id: str) -> SosRecord:
        return cast(SosRecord, self._request_json("POST", _join_path("sos", notice_id, "cancel")))

    def close_sos(self, notice_id: str) -> SosRecord:
        """On a coordinator, end an SOS that its sender cannot cancel."""
        return cast(SosRecord, self._request_json("POST", _join_path("sos", notice_id, "close")))

    def list_sos_alerts(self) -> list[SosRecord]:
        """Return all open alerts and the recent ones, newest first."""
        return self._get_list("/sos", "alerts")

    def list_incidents(self) -> list[IncidentRecord]:
        return self._get_list("/incidents", "incidents")

    def open_incident(self, name: str, opened_at_s: float | None = None) -> IncidentRecord:
        return cast(IncidentRecord, self._post_json("/incidents", {"name": name, "opened_at_s": opened_at_s}))

    def close_incident(self, incident_id: str, closed_at_s: float | None = None) -> IncidentRecord:
        path = _join_path("incidents", incident_id, "close")
        return cast(IncidentRecord, self._post_json(path, {"closed_at_s": closed_at_s}))

    def list_timeline_events(self, incident_id: str, **parameters: str | int) -> list[dict[str, Any]]:
        """Return one page, oldest first. docs/reference/api.md has the `parameters`."""
        return self._get_list(_join_path("incidents", incident_id, "timeline"), "events", **parameters)

    def wait_for_outcome(self, message: OutboxRecord, timeout_s: float | None = None) -> OutboxRecord:
        """Return `message` once it is final, or as last seen at `timeout_s`.

        An unavailable node is an error only after the message's expiry, so it may restart meanwhile.
        """
        deadline_s = math.inf if timeout_s is None else time.monotonic() + timeout_s
        poller = copy(self)
        while message["status"] == MessageStatus.PENDING:
            if (remaining_s := deadline_s - time.monotonic()) <= 0:
                break
            time.sleep(POLL_INTERVAL_S)
            self._layout.check_provisioned()
            if timeout_s is not None:
                poller._timeout_s = min(
                    remaining_s + POLL_INTERVAL_S, self._timeout_s or KEEPALIVE_INTERVAL_S
                )
            try:
                message = poller.get_outbox_message(message["message_id"])
            except NodeUnavailableError:
                if time.time() > message["expires_at_s"]:
                    raise
        return message

    @contextmanager
    def open_event_stream(self) -> Iterator[Iterator[EventRecord]]:
        """Yield every event from entry until the stream ends. To fill a gap, enter and then list."""

        def generate_lines() -> Generator[bytes, None, None]:
            with self._open_response("GET", "/events") as response:
                yield from response

        # The generator keeps the caller's own errors out of `_open_response`.
        with closing(generate_lines()) as lines:
            next(lines, None)  # The node sends its first line after subscribing.
            yield (
                json.loads(line.removeprefix(b"data:"))
                for line in lines
                if line.startswith(b"data:") and line.endswith(b"\n")
            )

    def _generate_messages(self, mailbox: str, **parameters: object) -> Iterator[Any]:
        """Yield the messages of every page: newest first, or oldest first if `after_row_id` is given."""
        cursor_name = "after_row_id" if "after_row_id" in parameters else "before_row_id"
        while True:
            page = self._get_list(f"/{mailbox}", "messages", **parameters, limit=PAGE_SIZE_MAX)
            yield from page
            if len(page) < PAGE_SIZE_MAX:
                return
            parameters[cursor_name] = page[-1]["row_id"]

    def _get_list(self, path: str, field_name: str, **parameters: object) -> list[Any]:
        query = urlencode({name: value for name, value in parameters.items() if value is not None})
        return list(self._request_json("GET", f"{path}?{query}")[field_name])

    def _post_json(self, path: str, request: object) -> Any:
        body = json.dumps(request).encode()
        if len(body) > REQUEST_BODY_BYTES_MAX:
            raise InputError(
                f"request has {len(body)} bytes, exceeding {REQUEST_BODY_BYTES_MAX}; "
                f"a text is limited to {TEXT_BYTES_MAX} bytes"
            )
        return self._request_json("POST", path, body)

    def _request_json(self, method: str, path: str, body: bytes | None = None) -> Any:
        with self._open_response(method, path, body) as response:
            return json.load(response)

    @contextmanager
    def _open_response(self, method: str, path: str, body: bytes | None = None) -> Iterator[HTTPResponse]:
        directory = self._layout.directory
        port = read_port(self._layout.api_port)
        if port is None:
            raise NodeUnavailableError(f"node is not running; start it with: ridgemesh run {directory}")
        if not port:
            raise NodeUnavailableError(
                f"node is running but cannot write {self._layout.api_port}; free some space on its disk"
            )
        token = read_api_token(self._layout)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        try:
            with closing(HTTPConnection(API_HOST, port, timeout=self._timeout_s)) as connection:
                connection.request(method, API_PREFIX + path, body, headers)
                with connection.getresponse() as response:
                    if response.status == HTTPStatus.OK:
                        yield response
                        return
                    message = json.load(response)["error"]
        except (OSError, HTTPException, json.JSONDecodeError) as error:
            hint = "; it may have executed the request" if method == "POST" else ""
            raise ResponseLostError(f"node in {directory} did not answer: {error}{hint}") from error
        raise (StorageError if response.status == HTTPStatus.INSUFFICIENT_STORAGE else InputError)(message)
