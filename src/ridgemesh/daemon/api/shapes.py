"""The API's routes for segments and other shapes, and for their coverage."""

import asyncio
import time
from typing import TYPE_CHECKING, Annotated, Any, Required, TypedDict

from microdot import Request, Response
from msgspec import Meta

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.daemon.api.request_schema import SinceQuery
from ridgemesh.daemon.api.tracks import TrackApi, find_search_start_s
from ridgemesh.daemon.api.uploads import Uploads
from ridgemesh.daemon.api.validation import parse_body, parse_query
from ridgemesh.incident.search import shapes
from ridgemesh.incident.search.field_maps import FieldMaps, get_team_name, list_handhelds, list_visible_shapes
from ridgemesh.incident.search.geometry import Geometry
from ridgemesh.incident.search.records import get_incident_log
from ridgemesh.incident.search.shapes import Shape, ShapeKind
from ridgemesh.incident.track_index import RETENTION_S
from ridgemesh.messaging.track_lines import HOUR_S
from ridgemesh.node.names import match_team
from ridgemesh.node.validation import Text

if TYPE_CHECKING:
    from ridgemesh.incident.search.coverage import CoverageMeter

_MEASURING_TIME_S_MAX = 0.5  # For one request.
_CONTENT_TYPES = {"geojson": "geo+json", "gpx": "gpx+xml", "kml": "vnd.google-earth.kml+xml"}


class _ShapeRequest(TypedDict, total=False):
    name: Required[Text]
    geometry: dict[str, Any]
    kind: Text
    team: Text
    note: Text
    width_m: Annotated[int, Meta(ge=1, le=shapes.WIDTH_M_MAX)]
    should_replace: bool


class _ImportRequest(TypedDict, total=False):
    upload_id: Required[Text]
    should_replace: bool


class _RemovalRequest(TypedDict):
    names: Annotated[list[Text], Meta(max_length=shapes.SHAPE_COUNT_MAX)]


def parse_choice(name: str, text: str, choices: list[str]) -> str:
    if (choice := text.strip().lower().replace("-", "_").replace(" ", "_")) not in choices:
        raise InputError(f"{name} is {text!r:.80}, expected one of {', '.join(choices)}")
    return choice


class ShapeApi:
    """Registers its routes on `server`. shapely is imported at its first use, in a thread."""

    def __init__(self, server: HttpServer, mailbox: Mailbox, tracks: TrackApi, uploads: Uploads) -> None:
        self._mailbox = mailbox
        self._context = mailbox.messenger.context
        self._tracks = tracks
        self._uploads = uploads
        self._meter: CoverageMeter | None = None
        self._thread_lock = asyncio.Lock()
        server.add_api_routes(
            ("GET", "/shapes", self._list_shapes),
            ("POST", "/shapes", self._save_shape),
            ("POST", "/shapes/import", self._import_shapes),
            ("POST", "/shapes/remove", self._remove_shapes),
            ("GET", "/shapes/export/<format_name>", self._export_shapes),
            ("GET", "/coverage", self._measure_coverage),
        )

    async def _list_shapes(self, request: Request) -> dict[str, Any]:
        return {"shapes": self._format_shapes(list_visible_shapes(self._context))}

    async def _save_shape(self, request: Request) -> dict[str, Any]:
        context, values = self._context, parse_body(request, _ShapeRequest)
        get_incident_log(context, "change the map")
        name, team = values["name"], values.get("team")
        kind = ShapeKind(parse_choice("kind", values["kind"], list(ShapeKind))) if "kind" in values else None
        team = team and match_team(team, map(get_team_name, list_handhelds(context)))
        geometry = (
            await asyncio.to_thread(_simplify_geometry, values["geometry"]) if "geometry" in values else None
        )
        with self._mailbox.open_submission() as now_s:
            if geometry:
                shape = Shape(
                    name, kind or (ShapeKind.SEGMENT if geometry.dimension else ShapeKind.REFERENCE), geometry
                )
                name = shapes.add_shapes(context, [shape], values.get("should_replace", False))[0].name
            shapes.change_shape(
                context,
                shapes.resolve_shape(context.store, name),
                team,
                kind,
                values.get("width_m"),
                values.get("note"),
            )
            FieldMaps(context).send_updates(self._mailbox.messenger, now_s)
        return self._format_shapes([shapes.resolve_shape(context.store, name)])[0]

    async def _import_shapes(self, request: Request) -> dict[str, Any]:
        values = parse_body(request, _ImportRequest)
        data = self._uploads.take_file(values["upload_id"])
        get_incident_log(self._context, "change the map")
        async with self._thread_lock:
            imported, skipped_track_count = await asyncio.to_thread(_parse_file, data)
        with self._mailbox.open_submission() as now_s:
            saved = shapes.add_shapes(self._context, imported, values.get("should_replace", False))
            FieldMaps(self._context).send_updates(self._mailbox.messenger, now_s)
        return {"shapes": self._format_shapes(saved), "skipped_track_count": skipped_track_count}

    async def _remove_shapes(self, request: Request) -> dict[str, Any]:
        context = self._context
        saved = {shape.name: shape for shape in shapes.list_shapes(context.store)}
        names = parse_body(request, _RemovalRequest)["names"]
        removed = [saved.get(name) or shapes.resolve_shape(context.store, name) for name in names]
        with self._mailbox.open_submission() as now_s:
            shapes.remove_shapes(context, removed)
            FieldMaps(context).send_updates(self._mailbox.messenger, now_s)
        return {}

    async def _export_shapes(self, request: Request, format_name: str) -> Response:
        from ridgemesh.daemon.feeds.shape_export import SHAPE_FORMATTERS

        if format_name not in SHAPE_FORMATTERS:
            raise NotFoundError(f"format is {format_name!r:.80}, expected {' or '.join(SHAPE_FORMATTERS)}")
        text = SHAPE_FORMATTERS[format_name](list_visible_shapes(self._context))
        return Response(text, headers={"Content-Type": f"application/{_CONTENT_TYPES[format_name]}"})

    async def _measure_coverage(self, request: Request) -> dict[str, Any]:
        """Return only the completed segments, because a result depends on all tracks of the period."""
        get_incident_log(self._context, "measure coverage, which needs every member's track")
        utc_s = self._context.get_utc_s()
        since_s = parse_query(request, SinceQuery).get("since_s", find_search_start_s(self._context))
        since_s = int(max(since_s, utc_s - RETENTION_S) // HOUR_S * HOUR_S)
        segments, results = [s for s in shapes.list_shapes(self._context.store) if s.is_swept], {}
        if segments and not await self._tracks.update_index():
            async with self._thread_lock:
                chunks = self._tracks.index.list_chunks(0)
                results = await asyncio.to_thread(self._measure_segments, segments, chunks, since_s)
        records = [{"name": name, **result._asdict()} for name, result in results.items()]
        return {"segments": records, "since_s": since_s, "has_more": len(results) < len(segments)}

    def _measure_segments(self, segments: list[Shape], chunks: list[Any], since_s: float) -> dict[str, Any]:
        from ridgemesh.incident.search.coverage import CoverageMeter

        self._meter = self._meter or CoverageMeter()
        deadline_s = time.monotonic() + _MEASURING_TIME_S_MAX
        return self._meter.measure_segments(segments, chunks, since_s, lambda: time.monotonic() > deadline_s)

    def _format_shapes(self, items: list[Shape]) -> list[dict[str, Any]]:
        statuses = FieldMaps(self._context).list_statuses() if self._context.incident_log and items else {}
        return [
            {
                "name": shape.name,
                "kind": shape.kind,
                "geometry": shape.geometry.format_geojson(),
                "error_m": shape.geometry.error_m,
                "team": shape.team or None,
                "note": shape.note,
                "concurrent_teams": shape.concurrent_teams,
                "width_m": shape.width_m if shape.is_swept else None,
                "deliveries": [
                    {"call_sign": member.call_sign, "status": status}
                    for member, status in statuses.get(shape.name, ())
                ],
            }
            for shape in items
        ]


def _simplify_geometry(geojson: object) -> Geometry:
    from ridgemesh.incident.search.planar import simplify_geojson

    try:
        return simplify_geojson(geojson)
    except InputError as error:
        raise InputError(f"the shape cannot be saved: {error}") from error


def _parse_file(data: bytes) -> tuple[list[Shape], int]:
    from ridgemesh.daemon.feeds.shape_import import parse_shape_file

    return parse_shape_file(data)
