"""The routes of the local API, described in docs/reference/api.md."""

import asyncio
import json
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from http import HTTPStatus
from typing import Any, cast

from microdot import Request, Response

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.api.bounded_server import create_error_response
from ridgemesh.daemon.api.events import EventBroker, Subscription
from ridgemesh.daemon.api.http_server import METRICS_PATH, HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.daemon.api.request_schema import (
    InboxQuery,
    OutboxQuery,
    UndeliveredQuery,
)
from ridgemesh.daemon.api.validation import (
    parse_body,
    parse_query,
)
from ridgemesh.daemon.schema import API_PREFIX, KEEPALIVE_INTERVAL_S, OutboxRecord, SendRequest
from ridgemesh.messaging.model import MessageStatus

SUBSCRIPTION_COUNT_MAX = 16


async def _close_on_disconnect(reader: asyncio.StreamReader, subscription: Subscription) -> None:
    with suppress(OSError):
        await reader.read(1)
    subscription.close()


class NodeApi:
    """Registers its routes on `server`. `mailbox` is None for relays and gateways."""

    def __init__(
        self,
        server: HttpServer,
        collect_status: Callable[[], dict[str, Any]],
        mailbox: Mailbox | None,
        broker: EventBroker,
    ) -> None:
        self._server = server
        self._collect_status = collect_status
        self._mailbox = mailbox
        self._broker = broker
        server.get(f"{API_PREFIX}/status")(self._get_status)
        server.get(METRICS_PATH)(self._get_metrics)
        server.get(f"{API_PREFIX}/inbox")(self._list_inbox)
        server.get(f"{API_PREFIX}/outbox")(self._list_outbox)
        server.post(f"{API_PREFIX}/outbox")(self._send_message)
        server.get(f"{API_PREFIX}/outbox/<message_id>")(self._get_outbox_message)
        server.get(f"{API_PREFIX}/undelivered/<status>")(self._list_undelivered)
        server.get(f"{API_PREFIX}/events")(self._open_event_stream)

    def _get_mailbox(self) -> Mailbox:
        if self._mailbox is None:
            raise InputError("this node is a relay or gateway and has no inbox or outbox")
        return self._mailbox

    async def _get_status(self, request: Request) -> dict[str, Any]:
        return self._collect_status()

    async def _get_metrics(self, request: Request) -> Response:
        from ridgemesh.daemon.api.metrics import CONTENT_TYPE, format_metrics

        return Response(format_metrics(self._collect_status()), headers={"Content-Type": CONTENT_TYPE})

    async def _list_inbox(self, request: Request) -> dict[str, Any]:
        mailbox = self._get_mailbox()
        messages = mailbox.store.list_inbox(**parse_query(request, InboxQuery))
        return {"messages": list(map(mailbox.format_inbox_message, messages))}

    async def _list_outbox(self, request: Request) -> dict[str, Any]:
        mailbox = self._get_mailbox()
        parameters = parse_query(request, OutboxQuery)
        if (key := parameters.pop("idempotency_key", None)) is not None:
            if len(request.args) > 1:
                raise InputError("idempotency_key cannot be combined with another query parameter")
            message = mailbox.store.find_by_idempotency_key(key)
            return {"messages": [mailbox.format_outbox_message(message)] if message else []}
        name = parameters.pop("status", "").lower()
        if name and name not in list(MessageStatus):
            raise InputError(f"status is {name!r:.80}, expected one of {', '.join(MessageStatus)}")
        status = MessageStatus(name) if name else None
        messages = mailbox.store.list_outbox(status=status, **parameters)
        return {"messages": list(map(mailbox.format_outbox_message, messages))}

    async def _list_undelivered(self, request: Request, status: str) -> dict[str, Any]:
        from ridgemesh.messaging.store.undelivered import (  # It loads sqlite3.
            count_omitted_messages,
            list_undelivered_messages,
        )

        mailbox = self._get_mailbox()
        if status not in (MessageStatus.PENDING, MessageStatus.FAILED):
            raise InputError(f"status is {status!r:.80}, expected pending or failed")
        parameters = parse_query(request, UndeliveredQuery)
        messages = list_undelivered_messages(mailbox.store, MessageStatus(status), **parameters)
        return {
            "messages": list(map(mailbox.format_outbox_message, messages)),
            "omitted_count": count_omitted_messages(mailbox.store, MessageStatus(status), messages),
        }

    async def _send_message(self, request: Request) -> OutboxRecord:
        values = parse_body(request, SendRequest)
        mailbox = self._get_mailbox()
        if "to" in values:
            await mailbox.fetch_recipient(values["to"])
        return mailbox.send_message(values)

    async def _get_outbox_message(self, request: Request, message_id: str) -> OutboxRecord:
        mailbox = self._get_mailbox()
        return mailbox.format_outbox_message(mailbox.get_outbox_message(message_id))

    async def _open_event_stream(self, request: Request) -> Response:
        if len(self._broker.subscriptions) >= SUBSCRIPTION_COUNT_MAX:
            message = f"the node has {SUBSCRIPTION_COUNT_MAX} event streams, which is its limit"
            return create_error_response(HTTPStatus.TOO_MANY_REQUESTS, message)
        reader, writer = cast(Any, request).sock
        body = self._generate_events(self._get_mailbox(), reader, writer)
        return Response(cast(Any, body), headers={"Content-Type": "text/event-stream"})

    async def _generate_events(
        self, mailbox: Mailbox, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> AsyncIterator[str]:
        with self._broker.open_subscription() as subscription:
            monitor = asyncio.create_task(_close_on_disconnect(reader, subscription))
            try:
                yield ": subscribed\n\n"
                while not subscription.is_exhausted:
                    event = await subscription.wait_for_event(KEEPALIVE_INTERVAL_S)
                    if event is None and subscription.is_exhausted:
                        return
                    self._server.restart_timeout(writer)
                    yield (
                        f"data: {json.dumps(mailbox.format_event(event))}\n\n" if event else ": keepalive\n\n"
                    )
            finally:
                monitor.cancel()
