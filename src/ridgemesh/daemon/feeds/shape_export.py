"""Writes shapes as GeoJSON, GPX or KML, which `shape_import.py` reads again."""

import json
from collections.abc import Callable, Sequence
from html import escape
from typing import Any, cast

from gpxpy.gpx import GPX, GPXTrack, GPXTrackPoint, GPXTrackSegment, GPXWaypoint

from ridgemesh.daemon.feeds.text import replace_invalid_characters
from ridgemesh.incident.search.geometry import Dimension, Path
from ridgemesh.incident.search.shapes import Shape

TEAM_LINE_PREFIX = "Assigned in ridgemesh to "  # An import ends a description there.


def _describe_shape(shape: Shape) -> str:
    lines = shape.note, shape.team and TEAM_LINE_PREFIX + shape.team
    return replace_invalid_characters("\n".join(filter(None, lines)))


def format_geojson(shapes: Sequence[Shape]) -> str:
    features = [
        {
            "type": "Feature",
            "properties": {
                **dict.fromkeys(("name", "title"), shape.name),
                "description": _describe_shape(shape),
                "kind": shape.kind,
                "team": shape.team or None,
                "width_m": shape.width_m,
                "error_m": shape.geometry.error_m,
            },
            "geometry": shape.geometry.format_geojson(),
        }
        for shape in shapes
    ]
    return json.dumps({"type": "FeatureCollection", "features": features}) + "\n"


def format_gpx(shapes: Sequence[Shape]) -> str:
    """An area is a track with one closed segment for each ring."""
    document = GPX()
    document.creator = "ridgemesh"
    for shape in shapes:
        name, paths = replace_invalid_characters(shape.name), shape.geometry.list_paths()
        if shape.geometry.dimension is Dimension.POINT:
            document.waypoints += (
                GPXWaypoint(lat, lon, name=name, description=_describe_shape(shape), type=shape.kind.value)
                for (lon, lat), *_ in paths
            )
            continue
        track = GPXTrack(name, _describe_shape(shape))
        track.type = cast(Any, shape.kind.value)  # gpxpy declares it as None.
        track.segments = [GPXTrackSegment([GPXTrackPoint(lat, lon) for lon, lat in path]) for path in paths]
        document.tracks.append(track)
    return document.to_xml("1.1") + "\n"


def _format_element(tag: str, *children: str) -> str:
    return f"<{tag}>{''.join(children)}</{tag.split()[0]}>"


def _format_kml_part(dimension: Dimension, paths: list[Path]) -> str:
    is_area = dimension is Dimension.AREA
    texts = (" ".join(f"{lon:.5f},{lat:.5f}" for lon, lat in path + path[:is_area]) for path in paths)
    first, *holes = (_format_element("coordinates", text) for text in texts)
    if not is_area:
        return _format_element("LineString" if dimension is Dimension.LINE else "Point", first)
    rings = ("outerBoundaryIs", first), *(("innerBoundaryIs", hole) for hole in holes)
    return _format_element(
        "Polygon", *(_format_element(t, _format_element("LinearRing", c)) for t, c in rings)
    )


def format_kml(shapes: Sequence[Shape]) -> str:
    """A map shows a description as HTML, so that is escaped twice."""
    placemarks = []
    for shape in shapes:
        parts = [_format_kml_part(shape.geometry.dimension, part) for part in shape.geometry.parts]
        children = (
            _format_element("name", escape(replace_invalid_characters(shape.name))),
            _format_element("description", escape(escape(_describe_shape(shape)))),
            _format_element("Style", _format_element("PolyStyle", _format_element("fill", "0"))),
            _format_element(
                "ExtendedData", _format_element('Data name="kind"', _format_element("value", shape.kind))
            ),
            parts[0] if len(parts) == 1 else _format_element("MultiGeometry", *parts),
        )
        placemarks.append(_format_element("Placemark", *children) + "\n")
    document = _format_element(
        'kml xmlns="http://www.opengis.net/kml/2.2"', _format_element("Document", "\n", *placemarks)
    )
    return f'<?xml version="1.0" encoding="UTF-8"?>\n{document}\n'


SHAPE_FORMATTERS: dict[str, Callable[[Sequence[Shape]], str]] = {
    "geojson": format_geojson,
    "gpx": format_gpx,
    "kml": format_kml,
}
