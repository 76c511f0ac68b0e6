"""The API's route for all members' tracks."""

import asyncio
import secrets
import time
from operator import sub
from typing import Any

import msgspec
from microdot import Request, Response

from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.request_schema import SinceQuery
from ridgemesh.daemon.api.validation import parse_query
from ridgemesh.incident.track_index import HOUR_S, TrackChunk, TrackIndex
from ridgemesh.messaging.context import MessagingContext

_INDEXING_TIME_S_MAX = 0.25  # For one request.
_PAGE_VALUE_COUNT_MAX = 300_000


class _TracksQuery(SinceQuery, total=False):
    cursor: str


class TrackApi:
    """Registers its route on `server`."""

    def __init__(self, server: HttpServer, context: MessagingContext) -> None:
        self.index = TrackIndex(context.store, context.identity.address)
        self._context = context
        self._instance_id = secrets.token_hex(4)  # The cursor of an earlier process starts again.
        server.add_api_routes(("GET", "/tracks", self._list_chunks))

    async def update_index(self) -> bool:
        """Return whether rows remain to be indexed. The node runs between the steps."""
        deadline_s = time.monotonic() + _INDEXING_TIME_S_MAX
        while self.index.read_rows(self._context.get_utc_s()):
            if time.monotonic() > deadline_s:
                return True
            await asyncio.sleep(0)
        return False

    async def _list_chunks(self, request: Request) -> Response:
        query = parse_query(request, _TracksQuery)
        instance_id, _, number = query.get("cursor", "").partition("-")
        is_current = instance_id == self._instance_id and number.isdecimal() and len(number) < 20
        has_more, records, value_count = await self.update_index(), [], 0
        version = int(number) if is_current else 0
        for chunk in self.index.list_chunks(version):
            if value_count > _PAGE_VALUE_COUNT_MAX:
                has_more = True
                break
            version = chunk.version
            if chunk.start_s + HOUR_S > query.get("since_s", 0):
                records.append(_format_chunk(chunk))
                value_count += len(chunk.values)
        body = {"tracks": records, "cursor": f"{self._instance_id}-{version}", "has_more": has_more}
        return Response(msgspec.json.encode(body), headers={"Content-Type": "application/json"})


def _format_chunk(chunk: TrackChunk) -> dict[str, Any]:
    lines = []
    for values in chunk.generate_lines():
        lats, lons = values[1::3], values[2::3]
        lines.append([[axis[0], *map(sub, axis[1:], axis)] for axis in (lats, lons)])
    return {"address": chunk.address.hex(), "start_s": chunk.start_s, "lines": lines}
