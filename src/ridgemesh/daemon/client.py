"""A blocking client of a running node's local API."""

import json
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPResponse
from pathlib import Path
from typing import Any, cast
from urllib.parse import quote, urlencode

from ridgemesh.core.errors import InputError, StorageError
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

    def send_message(self, request: SendRequest) -> OutboxRecord:
        """Return once the message is committed to the outbox."""
        body = json.dumps(request).encode()
        if len(body) > REQUEST_BODY_BYTES_MAX:
            raise InputError(
                f"request has {len(body)} bytes, exceeding {REQUEST_BODY_BYTES_MAX}; "
                f"a text is limited to {TEXT_BYTES_MAX} bytes"
            )
        return cast(OutboxRecord, self._request_json("POST", "/outbox", body))

    def get_outbox_message(self, message_id: str) -> OutboxRecord:
        return cast(OutboxRecord, self._request_json("GET", f"/outbox/{quote(message_id, safe='')}"))

    def list_inbox(self, limit: int | None = None) -> list[InboxRecord]:
        """Return the newest `limit` messages, or all, oldest first."""
        return self._list_messages("/inbox", limit, {})

    def list_outbox(self, limit: int | None = None, status: str | None = None) -> list[OutboxRecord]:
        """Return the newest `limit` messages, or all, oldest first."""
        return self._list_messages("/outbox", limit, {"status": status} if status else {})

    def wait_for_outcome(self, message: OutboxRecord, timeout_s: float | None = None) -> OutboxRecord:
        """Return `message` once it is final, or as last seen at `timeout_s`.

        An unavailable node is an error only after the message's expiry, so it may restart meanwhile.
        """
        start_s = time.monotonic()
        while message["status"] == MessageStatus.PENDING:
            if timeout_s is not None and time.monotonic() - start_s >= timeout_s:
                break
            time.sleep(POLL_INTERVAL_S)
            self._layout.check_provisioned()
            try:
                message = self.get_outbox_message(message["message_id"])
            except NodeUnavailableError:
                if time.time() > message["expires_at_s"]:
                    raise
        return message

    @contextmanager
    def open_event_stream(self) -> Iterator[Iterator[EventRecord]]:
        """Yield every event from entry until the stream ends. To fill a gap, enter and then list."""
        with self._open_response("GET", "/events") as response:
            response.readline()  # The node sends its first line after subscribing.
            yield (
                json.loads(line.removeprefix(b"data:"))
                for line in response
                if line.startswith(b"data:") and line.endswith(b"\n")
            )

    def _list_messages(self, path: str, limit: int | None, parameters: dict[str, Any]) -> list[Any]:
        messages: list[Any] = []
        while page_size := PAGE_SIZE_MAX if limit is None else min(PAGE_SIZE_MAX, limit - len(messages)):
            query = urlencode({**parameters, "limit": page_size})
            page = self._request_json("GET", f"{path}?{query}")["messages"]
            messages += page
            if len(page) < page_size:
                break
            parameters = {**parameters, "before_row_id": page[-1]["row_id"]}
        return messages[::-1]

    def _request_json(self, method: str, path: str, body: bytes | None = None) -> Any:
        with self._open_response(method, path, body) as response:
            return json.load(response)

    @contextmanager
    def _open_response(self, method: str, path: str, body: bytes | None = None) -> Iterator[HTTPResponse]:
        directory = self._layout.directory
        port = read_port(self._layout.api_port)
        if port is None:
            raise NodeUnavailableError(f"node is not running; start it with: ridgemesh run {directory}")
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
            raise ResponseLostError(f"node in {directory} did not answer: {error}") from error
        raise (StorageError if response.status == HTTPStatus.INSUFFICIENT_STORAGE else InputError)(message)
