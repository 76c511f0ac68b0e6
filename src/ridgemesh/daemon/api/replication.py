"""Delays a coordinator's confirmation of a request until another coordinator has saved its log entries."""

import asyncio
import re
from contextlib import suppress
from http import HTTPStatus
from typing import Any, cast

from microdot import Request, Response

from ridgemesh.daemon.api.bounded_server import BoundedServer
from ridgemesh.daemon.schema import API_PREFIX
from ridgemesh.incident.commits import CommitTracker

INTERIM_RESPONSE_INTERVAL_S = 10.0  # Below the timeouts of the server and of `NodeClient`.

_POLL_INTERVAL_S = 0.005
_UNLOGGED_PATH_PATTERN = re.compile(f"{API_PREFIX}/(conversations|membership|traces|urgent)")


async def wait_for_replica(commits: CommitTracker, request: Request, response: Response) -> Response:
    """The wait has no timeout of its own, because `commits` ends it once no peer is online."""
    is_change = request.method == "POST" and response.status_code == HTTPStatus.OK
    if is_change and not _UNLOGGED_PATH_PATTERN.match(request.path):
        keys = commits.list_pending_keys()
        while not await _poll_commits(commits, keys) and _keep_connection_alive(request):
            pass
    return response


async def _poll_commits(commits: CommitTracker, keys: list[bytes]) -> bool:
    """Return whether the wait for `keys` has ended within `INTERIM_RESPONSE_INTERVAL_S`."""
    with suppress(TimeoutError):
        async with asyncio.timeout(INTERIM_RESPONSE_INTERVAL_S):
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
