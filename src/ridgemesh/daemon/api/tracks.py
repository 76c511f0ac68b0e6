"""The API's route for all members' tracks."""

import asyncio
import secrets
import time
from contextlib import suppress
from pathlib import Path

import msgspec
from microdot import Request, Response

from ridgemesh.core.errors import StorageError
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.request_schema import SinceQuery
from ridgemesh.daemon.api.validation import parse_query
from ridgemesh.incident.track_index import RETENTION_S, TrackIndex
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.store.incidents import list_incidents
from ridgemesh.messaging.store.track_cache import TrackCache, read_inbox_mark
from ridgemesh.messaging.track_lines import HOUR_S, TrackChunk

_INDEXING_TIME_S_MAX = 0.25  # For one request.
_PAGE_BYTES_MAX = 2**21
_SAVE_INTERVAL_S = 60
_PERIOD_S_DEFAULT = 24 * HOUR_S


class _TracksQuery(SinceQuery, total=False):
    cursor: str


def find_search_start_s(context: MessagingContext) -> float:
    """Return the Unix time from which tracks count by default: the open incident's start, or a day ago."""
    utc_s = context.get_utc_s()
    starts_s = (i.opened_at_s for i in list_incidents(context.store) if i.closed_at_s is None)
    return max(min(starts_s, default=utc_s - _PERIOD_S_DEFAULT), utc_s - RETENTION_S)


class TrackApi:
    """Registers its route on `server`."""

    def __init__(self, server: HttpServer, context: MessagingContext, cache_path: Path) -> None:
        self.index = TrackIndex(context.store, context.identity.address)
        self._context = context
        self._instance_id = secrets.token_hex(4)  # Invalidates the cursors of an earlier process.
        self._cache = TrackCache(cache_path) if context.incident_log else None
        self._cached_version = 0  # 0 if the file must be written again.
        self._cache_task = server.start_background_task(self._load_cache())
        server.start_background_task(self._maintain_cache())
        server.add_api_routes(("GET", "/tracks", self._list_chunks))

    async def update_index(self) -> bool:
        """Return whether rows remain to be indexed. It yields to the event loop between steps."""
        await asyncio.shield(self._cache_task)
        deadline_s = time.monotonic() + _INDEXING_TIME_S_MAX
        while self.index.read_rows(self._context.get_utc_s()):
            if time.monotonic() > deadline_s:
                return True
            await asyncio.sleep(0)
        return False

    async def _load_cache(self) -> None:
        if self._cache and (saved := await asyncio.to_thread(self._cache.load_chunks)):
            mark, chunks = saved
            with suppress(StorageError):
                if mark == read_inbox_mark(self._context.store, mark.row_id):
                    self.index.restore_chunks(mark.row_id, chunks)
                    self._cached_version = self.index.version

    async def _maintain_cache(self) -> None:
        """Keep the index and its file current while no map is open."""
        while self._cache:
            await asyncio.sleep(_SAVE_INTERVAL_S)
            with suppress(StorageError):  # A request reports it.
                while await self.update_index():
                    await asyncio.sleep(_INDEXING_TIME_S_MAX)
                if chunks := self.index.list_chunks(self._cached_version):
                    mark = read_inbox_mark(self._context.store, self.index.newest_row_id)
                    arguments = (
                        mark,
                        chunks,
                        self._context.get_utc_s() - RETENTION_S,
                        not self._cached_version,
                    )
                    is_saved = await asyncio.to_thread(self._cache.save_chunks, *arguments)
                    self._cached_version = chunks[-1].version if is_saved else 0

    async def _list_chunks(self, request: Request) -> Response:
        query = parse_query(request, _TracksQuery)
        instance_id, _, number = query.get("cursor", "").partition("-")
        is_current = instance_id == self._instance_id and number.isdecimal() and len(number) < 20
        has_more, records, size_bytes = await self.update_index(), [], 0
        version = int(number) if is_current else 0
        for chunk in self.index.list_chunks(version):
            if size_bytes > _PAGE_BYTES_MAX:
                has_more = True
                break
            version = chunk.version
            if chunk.start_s + HOUR_S > query.get("since_s", 0):
                records.append(_format_chunk(chunk))
                size_bytes += len(chunk.lines_json)
        body = {"tracks": records, "cursor": f"{self._instance_id}-{version}", "has_more": has_more}
        return Response(msgspec.json.encode(body), headers={"Content-Type": "application/json"})


def _format_chunk(chunk: TrackChunk) -> dict[str, object]:
    return {"address": chunk.address.hex(), "start_s": chunk.start_s, "lines": msgspec.Raw(chunk.lines_json)}
