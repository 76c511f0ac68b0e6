"""The node's HTTP server: authentication, resource limits and error responses."""

import asyncio
import hmac
import logging
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Any, cast

from microdot import Microdot, Request, Response

from ridgemesh.core.errors import InputError, NotFoundError, StorageError
from ridgemesh.daemon.api.tokens import derive_metrics_token
from ridgemesh.daemon.schema import API_HOST, API_PREFIX, REQUEST_BODY_BYTES_MAX, STATIC_PREFIX

CONNECTION_COUNT_MAX = 64
REQUEST_HEAD_BYTES_MAX = 16_384
REQUEST_TIMEOUT_S = 30
METRICS_PATH = f"{API_PREFIX}/metrics"

Request.max_content_length = Request.max_body_length = REQUEST_BODY_BYTES_MAX
Request.max_readline = REQUEST_HEAD_BYTES_MAX

_Handler = Callable[..., Awaitable[object]]

_logger = logging.getLogger(__name__)


def create_error_response(status: HTTPStatus, message: str) -> Response:
    return Response(cast(Any, {"error": message}), status.value, reason=status.phrase)


def _convert_errors(handler: _Handler) -> _Handler:
    """Answer expected errors here, because microdot prints a traceback for each exception that reaches it."""

    async def handle_request(request: Request, **arguments: object) -> object:
        try:
            return await handler(request, **arguments)
        except NotFoundError as error:
            return create_error_response(HTTPStatus.NOT_FOUND, str(error))
        except InputError as error:
            return create_error_response(HTTPStatus.BAD_REQUEST, str(error))
        except StorageError as error:
            _logger.error("%s", error)
            return create_error_response(HTTPStatus.INSUFFICIENT_STORAGE, str(error))

    return handle_request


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


class HttpServer(Microdot):
    """Requires `token` on every route but the console's static files, which contain no node data.

    `METRICS_PATH` also accepts the metrics token.
    Handlers must be coroutines: microdot runs others in a thread.
    """

    def __init__(self, token: str, not_found_message: str) -> None:
        super().__init__()
        # Called once, at the first request for an unregistered path, so that unused routes cost no memory.
        self.register_deferred_routes: Callable[[], None] | None = None
        self._token = token.encode()
        self._metrics_token = derive_metrics_token(token).encode()
        self._listeners: list[asyncio.Server] = []
        self._timeouts: dict[asyncio.StreamWriter, asyncio.TimerHandle] = {}
        self.before_request(self._authenticate_request)
        for status, message in (
            (
                HTTPStatus.BAD_REQUEST,
                "request is not valid HTTP, its query is not percent-encoded UTF-8, "
                f"or its head exceeds {REQUEST_HEAD_BYTES_MAX} bytes",
            ),
            (HTTPStatus.NOT_FOUND, not_found_message),
            (HTTPStatus.METHOD_NOT_ALLOWED, "method is not allowed on this resource"),
            (HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"request body exceeds {REQUEST_BODY_BYTES_MAX} bytes"),
            (HTTPStatus.INTERNAL_SERVER_ERROR, "internal error; see the node's log"),
        ):
            self._register_error(status, message)

    def _register_error(self, status: HTTPStatus, message: str) -> None:
        async def handle_error(request: Request) -> Response:
            return create_error_response(status, message)

        self.errorhandler(status.value)(handle_error)

    def route(self, url_pattern: str, methods: list[str] | None = None) -> Callable[[_Handler], Any]:
        register_handler = super().route(url_pattern, methods)
        return lambda handler: register_handler(_convert_errors(handler))

    def find_route(self, req: Request) -> Any:
        if self.register_deferred_routes and super().find_route(req)[0] == HTTPStatus.NOT_FOUND:
            self.register_deferred_routes()
            self.register_deferred_routes = None
        return super().find_route(req)

    async def _authenticate_request(self, request: Request) -> Response | None:
        if request.path == "/" or request.path.startswith(STATIC_PREFIX):
            return None
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        credential = token.strip().encode() if scheme.lower() == "bearer" else b""
        if hmac.compare_digest(credential, self._token):
            return None
        if hmac.compare_digest(credential, self._metrics_token):
            if request.path == METRICS_PATH:
                return None
            return create_error_response(HTTPStatus.FORBIDDEN, f"this token can read only {METRICS_PATH}")
        response = create_error_response(
            HTTPStatus.UNAUTHORIZED, "expected 'Authorization: Bearer TOKEN' with the content of api.token"
        )
        response.headers["WWW-Authenticate"] = "Bearer"
        return response

    async def start_listening(self, port: int, host: str = API_HOST, setting_name: str = "api_port") -> int:
        """Add a listener and return its bound port. An error names `setting_name`."""
        try:
            listener: asyncio.Server = await cast(Any, self).start_server(host, port, start_serving=False)
            await listener.start_serving()
        except OSError as error:
            raise InputError(
                f"cannot listen on {host}:{port} ({setting_name}): {error.strerror or error}"
            ) from error
        self._listeners.append(listener)
        return int(listener.sockets[0].getsockname()[1])

    def stop_listening(self) -> None:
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
        try:
            self.restart_timeout(writer)
            if len(self._timeouts) > CONNECTION_COUNT_MAX:
                message = f"the API has {CONNECTION_COUNT_MAX} open connections, which is its limit"
                await create_error_response(HTTPStatus.SERVICE_UNAVAILABLE, message).write(writer)
            else:
                await self._answer_request(reader, writer)
        except (OSError, asyncio.CancelledError):
            pass  # The client left, or the process is stopping.
        finally:
            self._timeouts.pop(writer).cancel()
            writer.transport.abort()

    async def _answer_request(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Replaces microdot's `handle_request`, which prints a traceback for each malformed request."""
        limited_reader = cast(asyncio.StreamReader, _RequestReader(reader))
        try:
            request = await Request.create(self, limited_reader, writer, writer.get_extra_info("peername"))
        except (ValueError, IndexError, asyncio.IncompleteReadError):
            request = None  # `dispatch_request` answers with status 400.
        response = await cast(Any, self).dispatch_request(request)
        await response.write(writer)
        writer.close()
        await writer.wait_closed()
