"""The node's HTTP server: routing, authentication and error responses."""

import asyncio
import hmac
import logging
import re
from collections.abc import Awaitable, Callable, Coroutine
from http import HTTPStatus
from typing import Any

from microdot import Request, Response

from ridgemesh.core.console_names import ROOT_CERTIFICATE_PATH
from ridgemesh.core.errors import InputError, NotFoundError, StorageError
from ridgemesh.daemon.api.bounded_server import REQUEST_HEAD_BYTES_MAX, BoundedServer, create_error_response
from ridgemesh.daemon.api.request_schema import NoFields
from ridgemesh.daemon.api.tokens import derive_metrics_token
from ridgemesh.daemon.api.validation import parse_body, parse_query
from ridgemesh.daemon.schema import API_PREFIX, REQUEST_BODY_BYTES_MAX, STATIC_PREFIX

METRICS_PATH = f"{API_PREFIX}/metrics"

# The handlers of these GET routes parse their query. Every other route of the API refuses one.
_QUERY_PATH_PATTERN = re.compile(
    "/(admission|conversations|coordinates|coverage|groups|inbox|markers|outbox|positions|received-groups|sos|tracks"
    "|(conversations|forms|incidents|positions|tiles|undelivered)/.+)"
)
_BODYLESS_PATH_PATTERN = re.compile(
    "/(groups|markers|outbox|roll-calls|sos|urgent)/.+|/team-view|.*/fetch-photo"
)  # Actions on one object.

_Handler = Callable[..., Awaitable[object]]

_logger = logging.getLogger(__name__)


def _refuse_unused_input(request: Request) -> None:
    path = request.path.removeprefix(API_PREFIX)
    if path == request.path:
        return
    if request.method == "POST" or not _QUERY_PATH_PATTERN.fullmatch(path):
        parse_query(request, NoFields)
    if request.body and request.method == "POST" and _BODYLESS_PATH_PATTERN.fullmatch(path):
        parse_body(request, NoFields)


def _convert_errors(handler: _Handler) -> _Handler:
    """Answer expected errors here, because microdot prints a traceback for each exception that reaches it."""

    async def handle_request(request: Request, **arguments: object) -> object:
        try:
            _refuse_unused_input(request)
            return await handler(request, **arguments)
        except NotFoundError as error:
            return create_error_response(HTTPStatus.NOT_FOUND, str(error))
        except InputError as error:
            return create_error_response(HTTPStatus.BAD_REQUEST, str(error))
        except StorageError as error:
            _logger.error("%s", error)
            return create_error_response(HTTPStatus.INSUFFICIENT_STORAGE, str(error))

    return handle_request


class HttpServer(BoundedServer):
    """Requires `token` on every route but the console's static files and root, which have no node data.

    `METRICS_PATH` also accepts the metrics token. `register_deferred_routes` is called at the first request
    for an unregistered path, so that unused routes cost no memory.
    Handlers must be coroutines: microdot runs others in a thread.
    """

    def __init__(
        self,
        token: str,
        not_found_message: str,
        register_deferred_routes: Callable[["HttpServer"], None] | None = None,
    ) -> None:
        super().__init__()
        self._register_deferred_routes = register_deferred_routes
        self._tasks: list[asyncio.Task[None]] = []
        self._token = token.encode()
        self._metrics_token = derive_metrics_token(token).encode()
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

    def add_api_routes(self, *routes: tuple[str, str, _Handler]) -> None:
        """Register each of `routes`: a method, a path after `API_PREFIX` and a handler."""
        for method, path, handler in routes:
            self.route(API_PREFIX + path, [method])(handler)

    def start_background_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run `coroutine` until it ends, or until the server stops and the node's storage closes."""
        self._tasks.append(asyncio.create_task(coroutine))
        return self._tasks[-1]

    def stop_listening(self) -> None:
        super().stop_listening()
        for task in self._tasks:
            task.cancel()

    def find_route(self, req: Request) -> Any:
        if self._register_deferred_routes and super().find_route(req)[0] == HTTPStatus.NOT_FOUND:
            self._register_deferred_routes(self)
            self._register_deferred_routes = None
        return super().find_route(req)

    async def _authenticate_request(self, request: Request) -> Response | None:
        if request.path in ("/", ROOT_CERTIFICATE_PATH) or request.path.startswith(STATIC_PREFIX):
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
