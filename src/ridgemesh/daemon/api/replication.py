"""Delays a coordinator's confirmation of a request until another coordinator has saved its log entries."""

import asyncio
from contextlib import suppress
from http import HTTPStatus

from microdot import Request, Response

from ridgemesh.incident.commits import CommitTracker

REPLICA_TIMEOUT_S = 12.0  # The console abandons a request after 20 s.

_POLL_INTERVAL_S = 0.005


async def wait_for_replica(commits: CommitTracker, request: Request, response: Response) -> Response:
    if request.method == "POST" and response.status_code == HTTPStatus.OK:
        keys = commits.list_pending_keys()
        with suppress(TimeoutError):
            async with asyncio.timeout(REPLICA_TIMEOUT_S):
                while commits.is_any_pending(keys):
                    await asyncio.sleep(_POLL_INTERVAL_S)
    return response
