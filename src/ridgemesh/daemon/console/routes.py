"""The web console's static files and map tiles. Files are read per request and never cached in memory."""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http import HTTPStatus
from pathlib import Path
from typing import Any

from microdot import Request, Response

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.request_schema import Unsigned
from ridgemesh.daemon.schema import API_PREFIX, STATIC_PREFIX
from ridgemesh.node.config import NodeConfig
from ridgemesh.node.validation import convert_input

ZOOM_MAX = 24

_STATIC_DIRECTORY = Path(__file__).with_name("static")
_CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
# By the first two bytes of a tile.
_TILE_CONTENT_TYPES = {b"\x89P": "image/png", b"\xff\xd8": "image/jpeg", b"RI": "image/webp"}


class Console:
    """Registers its routes on `server`. A relative `config.tile_file` is resolved in `node_directory`."""

    def __init__(self, server: HttpServer, config: NodeConfig, node_directory: Path) -> None:
        self._config = config
        self._tile_path = (node_directory / (config.tile_file or "")).absolute()
        # Requests select a key of this table, so no request is ever joined to a file path.
        self._static_paths = {
            path.relative_to(_STATIC_DIRECTORY).as_posix(): path
            for path in _STATIC_DIRECTORY.rglob("*")
            if path.is_file()
        }
        server.get("/")(self._get_static_file)
        server.get(f"{STATIC_PREFIX}<path:name>")(self._get_static_file)
        server.get(f"{API_PREFIX}/tiles")(self._get_tile_source)
        if config.tile_file:
            server.get(f"{API_PREFIX}/tiles/<zoom>/<column>/<row>")(self._get_tile)

    async def _get_static_file(self, request: Request, name: str = "index.html") -> Response:
        path = self._static_paths.get(name)
        if path is None:
            raise NotFoundError(f"the console has no file {name!r:.80}")
        image_sources = "'self' blob: data:" + (" http: https:" if self._config.tile_url else "")
        headers: dict[str, Any] = {
            "Content-Type": f"{_CONTENT_TYPES.get(path.suffix, 'text/plain')}; charset=utf-8",
            "Content-Security-Policy": f"default-src 'self'; img-src {image_sources}; "
            "base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
            "X-Content-Type-Options": "nosniff",
            "Cache-Control": "no-cache",
        }
        return Response(path.read_bytes(), headers=headers)

    async def _get_tile_source(self, request: Request) -> dict[str, Any]:
        config = self._config
        source: dict[str, Any] = {
            "url": config.tile_url,
            "attribution": config.tile_attribution,
            "file": None,
        }
        if config.tile_file:
            with self._open_tile_file() as database:
                zoom_min, zoom_max, first_bytes = database.execute(
                    "SELECT (SELECT min(zoom_level) FROM tiles), (SELECT max(zoom_level) FROM tiles),"
                    " (SELECT substr(tile_data, 1, 2) FROM tiles)"
                ).fetchone()
                file_status = self._tile_path.stat()
            if first_bytes not in _TILE_CONTENT_TYPES:
                raise InputError(f"console.tile_file {self._tile_path} has no PNG, JPEG or WebP tiles")
            # The console adds `version` to each tile's URL, so that a new file invalidates its cache.
            version = f"{file_status.st_ctime_ns}-{file_status.st_size}"
            source["file"] = {"zoom_min": zoom_min, "zoom_max": zoom_max, "version": version}
        return source

    async def _get_tile(self, request: Request, **segments: str) -> Response:
        zoom, column, row = (
            convert_input(text, Unsigned, name, is_strict=False) for name, text in segments.items()
        )
        tile = None
        if zoom <= ZOOM_MAX and column < 2**zoom and row < 2**zoom:
            with self._open_tile_file() as database:
                query = (
                    "SELECT tile_data FROM tiles WHERE zoom_level = ? AND tile_column = ? AND tile_row = ?"
                )
                # MBTiles numbers rows from the south, and web maps from the north.
                tile = database.execute(query, (zoom, column, 2**zoom - 1 - row)).fetchone()
        if tile is None or not isinstance(tile[0], bytes):
            return Response(status_code=HTTPStatus.NO_CONTENT.value)
        content_type = _TILE_CONTENT_TYPES.get(tile[0][:2], "application/octet-stream")
        return Response(
            tile[0], headers={"Content-Type": content_type, "Cache-Control": "private, max-age=3600"}
        )

    @contextmanager
    def _open_tile_file(self) -> Iterator[sqlite3.Connection]:
        try:
            with closing(sqlite3.connect(f"{self._tile_path.as_uri()}?mode=ro", uri=True)) as database:
                yield database
        except (sqlite3.Error, OSError) as error:
            raise InputError(
                f"console.tile_file {self._tile_path} is not a readable MBTiles file: {error}"
            ) from error
