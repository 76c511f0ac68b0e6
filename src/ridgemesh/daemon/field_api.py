"""The API's routes for received call-outs."""

from typing import Any

from microdot import Request

from ridgemesh.daemon.http_server import HttpServer
from ridgemesh.daemon.mailbox import Mailbox
from ridgemesh.daemon.schema import API_PREFIX, InboxRecord
from ridgemesh.daemon.validation import INTEGER_RANGE, PAGE_SIZE_RANGE, parse_hexadecimal, parse_query
from ridgemesh.incident import callouts


class FieldApi:
    """Registers its routes on `server`."""

    def __init__(self, server: HttpServer, mailbox: Mailbox) -> None:
        self._mailbox = mailbox
        self._store = mailbox.store
        for method, path, handler in (
            ("GET", "/received-groups", self._list_received_group_messages),
            ("GET", "/received-groups/<notice_id>", self._get_received_group_message),
        ):
            server.route(API_PREFIX + path, [method])(handler)

    async def _list_received_group_messages(self, request: Request) -> dict[str, Any]:
        page = parse_query(request, limit=PAGE_SIZE_RANGE, offset=INTEGER_RANGE)
        messages = callouts.list_received_group_messages(self._store, **page)
        return {"messages": list(map(self._mailbox.format_inbox_message, messages))}

    async def _get_received_group_message(self, request: Request, notice_id: str) -> InboxRecord:
        message = callouts.get_received_group_message(self._store, parse_hexadecimal("notice_id", notice_id))
        return self._mailbox.format_inbox_message(message)
