"""Delays a coordinator's confirmation of a request until a second disk has its log entries."""

import asyncio
import re
import secrets
from contextlib import suppress
from http import HTTPStatus
from typing import Any, cast

from microdot import Request, Response

from ridgemesh.core.errors import NotFoundError
from ridgemesh.daemon.api.bounded_server import BoundedServer
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.schema import API_PREFIX
from ridgemesh.incident.streams.second_copies import SecondCopies

INTERIM_RESPONSE_INTERVAL_S = 10.0  # Below the timeouts of the server and of `NodeClient`.

_POLL_INTERVAL_S = 0.005
_DEFERRAL_DELAY_S = 0.25
_CONFIRMATION_COUNT_MAX = 256
_UNLOGGED_PATH_PATTERN = re.compile(f"{API_PREFIX}/(conversations|membership|traces|urgent)")


class DeferredConfirmations:
    """Lets a client with few connections, such as a browser, poll for a second copy instead of waiting."""

    def __init__(self, server: HttpServer, commits: SecondCopies) -> None:
        self._commits = commits
        self._keys: dict[str, list[bytes]] = {}  # By confirmation id, oldest first.
        server.after_request(self._confirm_request)
        server.add_api_routes(("GET", "/confirmations/<confirmation_id>", self._get_confirmation))

    async def _confirm_request(self, request: Request, response: Response) -> Response:
        if request.headers.get("Prefer") != "respond-async":
            return await wait_for_replica(self._commits, request, response)
        keys = _list_awaited_keys(self._commits, request, response)
        if not await _poll_commits(self._commits, keys, _DEFERRAL_DELAY_S):
            confirmation_id = secrets.token_hex(16)
            self._keys[confirmation_id] = keys
            if len(self._keys) > _CONFIRMATION_COUNT_MAX:
                del self._keys[next(iter(self._keys))]
            response.status_code, response.reason = HTTPStatus.ACCEPTED.value, HTTPStatus.ACCEPTED.phrase
            response.headers["Location"] = f"{API_PREFIX}/confirmations/{confirmation_id}"
        return response

    async def _get_confirmation(self, request: Request, confirmation_id: str) -> dict[str, bool]:
        if confirmation_id not in self._keys:
            raise NotFoundError(f"this process has no confirmation {confirmation_id!r:.80}")
        return {"is_pending": self._commits.is_any_pending(self._keys[confirmation_id])}


async def wait_for_replica(commits: SecondCopies, request: Request, response: Response) -> Response:
    """The wait has no timeout of its own, because `commits` has one."""
    keys = _list_awaited_keys(commits, request, response)
    while not await _poll_commits(commits, keys, INTERIM_RESPONSE_INTERVAL_S) and _keep_connection_alive(
        request
    ):
        pass
    return response


def _list_awaited_keys(commits: SecondCopies, request: Request, response: Response) -> list[bytes]:
    is_change = request.method == "POST" and response.status_code == HTTPStatus.OK
    return commits.list_pending_keys() if is_change and not _UNLOGGED_PATH_PATTERN.match(request.path) else []


async def _poll_commits(commits: SecondCopies, keys: list[bytes], timeout_s: float) -> bool:
    """Return whether the wait for `keys` has ended within `timeout_s`."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while commits.is_any_pending(keys):
                await asyncio.sleep(_POLL_INTERVAL_S)
    return not commits.is_any_pending(keys)


def _keep_connection_alive(request: Request) -> bool:
    """Restart the timeouts at both ends. Return False if the connection is closed."""
    _, writer = cast(Any, request).sock
    if writer.is_closing():
        return False
    cast(BoundedServer, request.app).restart_timeout(writer)
    if request.http_version != "1.0":  # It has no interim responses.
        writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
    return True
