"""Reads the shapes in a GeoJSON, GPX, KML or KMZ file, as CalTopo and Google Earth save them."""

import json
import re
import zlib
from collections.abc import Iterator
from hashlib import sha256
from html import unescape
from io import BytesIO
from typing import Any, NamedTuple
from xml.etree.ElementTree import Element, ParseError, tostring
from zipfile import BadZipFile, ZipFile

import gpxpy
from defusedxml import ElementTree
from gpxpy.gpx import GPXException

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.feeds.shape_export import TEAM_LINE_PREFIX
from ridgemesh.daemon.field_schema import UPLOAD_BYTES_MAX
from ridgemesh.incident.search.geometry import Dimension, Geometry, encode_geometry
from ridgemesh.incident.search.planar import simplify_geojson
from ridgemesh.incident.search.shapes import (
    NAME_LENGTH_MAX,
    NOTE_LENGTH_MAX,
    SHAPE_COUNT_MAX,
    WIDTH_M_DEFAULT,
    WIDTH_M_MAX,
    Shape,
    ShapeKind,
    fold_name,
)

_RECORDED_CLASSES = "AppTrack", "LiveTrack"  # CalTopo's.
_LAST_SEEN_PATTERN = re.compile(r"\b(IPP|LKP|PLS)\b|(?i:\blast[ -](seen|known)\b)")
_KML_NAME_PATTERN = re.compile(r"(?!__MACOSX/).*\.kml", re.IGNORECASE)  # macOS adds metadata of each file.
_WIDTH_PATTERN = re.compile(r"([1-9][0-9]{0,5})(\.0*)?")  # A GIS may store an integer as a real or a text.
_TAG_PATTERN = re.compile(r"</?[a-zA-Z!][^<>]*>")
_HAZARD_PATTERN = re.compile(r"\b(hazard|danger)", re.IGNORECASE)


class _Feature(NamedTuple):
    name: object
    geometry: object  # As in GeoJSON, or None for a recorded track.
    kind: object = None
    width_m: object = None
    note: object = None


class ImportedShapes(NamedTuple):
    shapes: list[Shape]
    skipped_track_count: int  # A recorded track is no segment.


def parse_shape_file(data: bytes) -> ImportedShapes:
    """Raise `InputError` unless the file has at least one shape, and all are valid."""
    try:
        features = [feature for document in _read_documents(data) for feature in _generate_features(document)]
    except (
        BadZipFile,
        EOFError,
        GPXException,
        LookupError,
        ParseError,
        RecursionError,
        RuntimeError,
        ValueError,
        zlib.error,
    ) as error:
        raise InputError(f"the file is not valid GeoJSON, GPX, KML or KMZ: {error!s:.200}") from error
    drawn = [feature for feature in features if feature.geometry is not None]
    if not 0 < len(drawn) <= SHAPE_COUNT_MAX:
        note = f" and {len(features) - len(drawn)} recorded tracks" * (len(features) > len(drawn))
        raise InputError(f"the file has {len(drawn)} shapes{note}, expected 1 to {SHAPE_COUNT_MAX} shapes")
    shapes: dict[str, Shape] = {}
    for number, feature in enumerate(drawn, 1):
        try:
            shape = _create_shape(feature)
        except InputError as error:
            raise InputError(f"shape {number}, {feature.name!r:.60}: {error}") from error
        names = (shape.name, *(f"{shape.name[: NAME_LENGTH_MAX - 6]} ({n})" for n in range(2, number + 1)))
        name = next(name for name in names if fold_name(name) not in shapes)
        shapes[fold_name(name)] = shape._replace(name=name)
    return ImportedShapes(list(shapes.values()), len(features) - len(drawn))


def _clean_text(text: str) -> str:
    text = text.replace("\u00ad", "")  # A soft hyphen is invisible, and U+200D joins the parts of an emoji.
    return " ".join("".join(c if c.isprintable() or c == "\u200d" else " " for c in text).split())


def _create_shape(feature: _Feature) -> Shape:
    geometry = simplify_geojson(feature.geometry)
    text = "" if feature.name is None else str(feature.name)
    name = _clean_text(text)[:NAME_LENGTH_MAX].strip()
    name = name or f"Unnamed {sha256(encode_geometry(geometry)).hexdigest()[:4]}"
    width = _WIDTH_PATTERN.fullmatch(str(feature.width_m))
    width_m = int(width[1]) if width and int(width[1]) <= WIDTH_M_MAX else WIDTH_M_DEFAULT
    note = _clean_text(feature.note.partition(TEAM_LINE_PREFIX)[0]) if isinstance(feature.note, str) else ""
    note = note if len(note) <= NOTE_LENGTH_MAX else note[: NOTE_LENGTH_MAX - 1] + "…"
    return Shape(name, _select_kind(feature, text, geometry), geometry, width_m=width_m, note=note)


def _select_kind(feature: _Feature, name: str, geometry: Geometry) -> ShapeKind:
    if (kind := str(feature.kind).lower()) in list(ShapeKind):
        return ShapeKind(kind)
    if _HAZARD_PATTERN.search(f"{name} {feature.kind}"):
        return ShapeKind.HAZARD
    if geometry.dimension is not Dimension.POINT:
        return ShapeKind.SEGMENT
    return ShapeKind.LAST_SEEN if _LAST_SEEN_PATTERN.search(name) else ShapeKind.REFERENCE


def _read_documents(data: bytes) -> Iterator[bytes]:
    """Yield `data`, or each .kml file if it is a ZIP archive."""
    if not data.startswith(b"PK"):
        yield data
        return
    with ZipFile(BytesIO(data)) as archive:
        names = [name for name in archive.namelist() if _KML_NAME_PATTERN.fullmatch(name)]
        if not names:
            raise ValueError("the archive has no .kml file")
        remaining_bytes = UPLOAD_BYTES_MAX
        for name in names:
            with archive.open(name) as file:
                document = file.read(remaining_bytes + 1)
            if (remaining_bytes := remaining_bytes - len(document)) < 0:
                raise ValueError(f"its KML exceeds {UPLOAD_BYTES_MAX} bytes")
            yield document


def _generate_features(data: bytes) -> Iterator[_Feature]:
    if not data.strip():
        raise ValueError("it is empty")
    if not re.match(rb"[\s\0\xef\xbb\xbf\xfe\xff]*<", data):
        return _generate_geojson_features(json.loads(data))
    root = ElementTree.fromstring(data.lstrip())
    for element in root.iter():
        element.tag = element.tag.rpartition("}")[2]
    if root.tag == "gpx":
        return _generate_gpx_features(root)
    if root.tag == "kml":
        return filter(None, map(_parse_placemark, root.iter("Placemark")))
    raise ValueError(f"its root element is <{root.tag:.40}>")


def _generate_geojson_features(document: Any) -> Iterator[_Feature]:
    match document:
        case {"features": list(items)} | list(items):
            for item in items:
                yield from _generate_geojson_features(item)
        case {"geometry": None}:  # A folder or an operational period.
            pass
        case {"attributes": _, "geometry": {"rings": _} | {"paths": _} | {"x": _}}:
            raise ValueError("it is Esri JSON; export the layer as GeoJSON")
        case {"geometry": geometry}:
            properties = document["properties"] if isinstance(document.get("properties"), dict) else {}
            values = {key.lower(): value for key, value in properties.items() if value not in (None, "")}
            name = next((values[key] for key in ("title", "name", "letter", "number") if key in values), None)
            is_recorded = values.get("class") in _RECORDED_CLASSES or values.get("kind") == "track"
            kind = values.get("kind", values.get("marker-symbol"))
            yield _Feature(
                name,
                None if is_recorded else geometry,
                kind,
                values.get("width_m"),
                values.get("description"),
            )
        case {"coordinates": _} | {"geometries": _}:
            yield _Feature(None, document)
        case {"properties": _}:
            pass
        case _:
            raise ValueError(f"{json.dumps(document):.60} is not a feature or geometry")


def _generate_gpx_features(root: Element) -> Iterator[_Feature]:
    """GPX has no areas, so programs write one as a track that ends where it starts."""
    document = gpxpy.parse(tostring(root, encoding="unicode"))
    for point in document.waypoints:
        geometry = {"type": "Point", "coordinates": [point.longitude, point.latitude]}
        yield _Feature(
            point.name, geometry, point.type or point.symbol, note=point.description or point.comment
        )
    items: list[tuple[Any, list[Any]]] = [(route, [route.points]) for route in document.routes]
    items += ((track, [segment.points for segment in track.segments]) for track in document.tracks)
    for item, lines in items:
        paths = [[(point.longitude, point.latitude) for point in line] for line in lines if len(line) > 1]
        is_recorded = (
            len({point.time for line in lines for point in line}) > 2
            and paths[:1]
            and paths[0][0] != paths[0][-1]
        )
        if paths:
            yield _Feature(
                item.name,
                None if is_recorded else {"type": "MultiLineString", "coordinates": paths},
                item.type,
                note=item.description or item.comment,
            )


def _parse_kml_position(text: str) -> list[float]:
    """Further numbers mean a decimal comma or a missing space, and would give a wrong position."""
    numbers = text.rstrip(",").split(",")
    if len(numbers) not in (2, 3):
        raise ValueError(f"position {text!r:.60} is not LONGITUDE,LATITUDE[,ALTITUDE] with decimal points")
    return list(map(float, numbers[:2]))


def _parse_placemark(placemark: Element) -> _Feature | None:
    def parse_paths(element: Element, pattern: str) -> list[list[list[float]]]:
        texts = (re.sub(r"\s*,\s*", ",", child.text or "") for child in element.iterfind(pattern))
        return [list(map(_parse_kml_position, text.split())) for text in texts]

    fields = {item.get("name", "").lower(): item.text for item in placemark.iter("SimpleData")}  # From a GIS.
    name = placemark.findtext("name") or fields.get("title") or fields.get("name")
    kind = placemark.findtext("ExtendedData/Data[@name='kind']/value")
    polygons = [
        parse_paths(polygon, "outerBoundaryIs//coordinates")
        + parse_paths(polygon, "innerBoundaryIs//coordinates")
        for polygon in placemark.iter("Polygon")
    ]
    lines = parse_paths(placemark, ".//LineString/coordinates") or parse_paths(
        placemark, "LinearRing/coordinates"
    )
    points = [point for path in parse_paths(placemark, ".//Point/coordinates") for point in path]
    note = unescape(_TAG_PATTERN.sub(" ", placemark.findtext("description", "")))  # It is HTML.
    if placemark.find(".//Track") is not None:
        return _Feature(name, None)
    # A point beside an outline only positions its label.
    for type_name, coordinates in (
        ("MultiPolygon", polygons),
        ("MultiLineString", lines),
        ("MultiPoint", points),
    ):
        if coordinates:
            return _Feature(name, {"type": type_name, "coordinates": coordinates}, kind, note=note)
    return None
