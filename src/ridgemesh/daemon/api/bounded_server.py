"""An HTTP server with limits on connections, request size and time. microdot has only a limit on bodies."""

import asyncio
import socket
from contextlib import suppress
from http import HTTPStatus
from typing import TYPE_CHECKING, Any, cast

from microdot import Microdot, Request, Response

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.schema import API_HOST, REQUEST_BODY_BYTES_MAX

if TYPE_CHECKING:
    from ssl import SSLContext

CONNECTION_COUNT_MAX = 64
REQUEST_HEAD_BYTES_MAX = 16_384
REQUEST_TIMEOUT_S = 30

_DISCARD_TIMEOUT_S = 2

Request.max_content_length = Request.max_body_length = REQUEST_BODY_BYTES_MAX
Request.max_readline = REQUEST_HEAD_BYTES_MAX


class ListenError(InputError):
    """A configured address cannot be bound."""


def create_error_response(status: HTTPStatus, message: str) -> Response:
    return Response(cast(Any, {"error": message}), status.value, reason=status.phrase)


async def _discard_input(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Closing a socket with unread input resets it, and the client then loses the response."""
    if writer.can_write_eof():
        writer.write_eof()
    with suppress(TimeoutError):
        async with asyncio.timeout(_DISCARD_TIMEOUT_S):
            while await reader.read(REQUEST_BODY_BYTES_MAX):
                pass


class _RequestReader:
    """Limits the total size of a request's head; microdot limits only each line."""

    def __init__(self, reader: asyncio.StreamReader) -> None:
        self.read = reader.read
        self.readexactly = reader.readexactly
        self._reader = reader
        self._head_bytes = 0

    async def readline(self) -> bytes:
        line = await self._reader.readline()
        self._head_bytes += len(line)
        if self._head_bytes > REQUEST_HEAD_BYTES_MAX:
            raise InputError(f"request head exceeds {REQUEST_HEAD_BYTES_MAX} bytes")
        return line


class BoundedServer(Microdot):
    def __init__(self) -> None:
        super().__init__()
        self._listeners: list[asyncio.Server] = []
        self._timeouts: dict[asyncio.StreamWriter, asyncio.TimerHandle] = {}
        self._tls_contexts: dict[int, SSLContext] = {}  # By port.
        self._served_count = 0
        self._is_stopped = False

    async def start_listening(
        self, port: int, host: str = API_HOST, setting_name: str = "api_port", tls: "SSLContext | None" = None
    ) -> int:
        """Add a listener and return its bound port. An error names `setting_name`."""
        try:
            listener: asyncio.Server = await cast(Any, self).start_server(host, port, start_serving=False)
            await listener.start_serving()
        except OSError as error:
            raise ListenError(
                f"cannot listen on {host}:{port} ({setting_name}): {error.strerror or error}"
            ) from error
        self._listeners.append(listener)
        port = int(listener.sockets[0].getsockname()[1])
        if tls:
            self._tls_contexts[port] = tls
        return port

    def stop_listening(self) -> None:
        self._is_stopped = True
        for listener in self._listeners:
            listener.close()
        for writer in self._timeouts:
            writer.transport.abort()

    def restart_timeout(self, writer: asyncio.StreamWriter) -> None:
        """Give the connection `REQUEST_TIMEOUT_S` from now. Streams call this before each write."""
        if writer in self._timeouts:
            self._timeouts[writer].cancel()
        self._timeouts[writer] = asyncio.get_running_loop().call_later(
            REQUEST_TIMEOUT_S, writer.transport.abort
        )

    async def handle_request(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        is_served = self._served_count < CONNECTION_COUNT_MAX
        self._served_count += is_served
        try:
            self.restart_timeout(writer)
            # The handshake starts here and not in the listener, so that the limits apply to it.
            # No `await` may precede it, or `reader` would consume the client's first record.
            if tls := self._tls_contexts.get(writer.get_extra_info("sockname")[1]):
                if not is_served:
                    return
                await writer.start_tls(tls)
            if is_served:
                await self._answer_request(reader, writer)
                return
            message = f"the API has {CONNECTION_COUNT_MAX} open connections, which is its limit"
            await create_error_response(HTTPStatus.SERVICE_UNAVAILABLE, message).write(writer)
            if len(self._timeouts) <= 2 * CONNECTION_COUNT_MAX:
                await _discard_input(reader, writer)
        except (OSError, asyncio.CancelledError):
            pass  # The client left, or the process is stopping.
        finally:
            self._served_count -= is_served
            self._timeouts.pop(writer).cancel()
            writer.transport.abort()

    async def _answer_request(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Replaces microdot's `handle_request`, which prints a traceback for each malformed request."""
        if hasattr(socket, "TCP_USER_TIMEOUT"):  # Writes to an unreachable client succeed for many minutes.
            connection = writer.get_extra_info("socket")
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, REQUEST_TIMEOUT_S * 1000)
        limited_reader = cast(asyncio.StreamReader, _RequestReader(reader))
        try:
            request = await Request.create(self, limited_reader, writer, writer.get_extra_info("peername"))
        except (ValueError, IndexError, asyncio.IncompleteReadError):
            request = None  # `dispatch_request` answers with status 400.
        if self._is_stopped:  # The node's storage is closed.
            return
        is_chunked = request is not None and "Transfer-Encoding" in request.headers
        if is_chunked:
            message = "Transfer-Encoding is not supported; send the body with a Content-Length"
            response = create_error_response(HTTPStatus.LENGTH_REQUIRED, message)
        else:
            response = await cast(Any, self).dispatch_request(request)
        await response.write(writer)
        if request is None or is_chunked or request.content_length > REQUEST_BODY_BYTES_MAX:
            await _discard_input(reader, writer)
        writer.close()
        await writer.wait_closed()
