"""A shape's outline, and its stored form. docs/internals/tracks.md has the layout."""

from collections.abc import Iterator
from contextlib import suppress
from enum import IntEnum
from itertools import islice
from typing import Any, NamedTuple

from ridgemesh.messaging.delivery.location_codec import UNITS_PER_DEGREE
from ridgemesh.messaging.exp_golomb import encode_words, pack_bits, parse_words, unpack_bits

_ORDER_BITS = 4

Vertex = tuple[float, float]  # Longitude and latitude, as in GeoJSON.
Path = list[Vertex]


class Dimension(IntEnum):
    POINT = 0
    LINE = 1
    AREA = 2


class Geometry(NamedTuple):
    """A part is a point, a line, or an outer ring and its holes. A ring does not repeat its first vertex.

    `error_m` bounds the distance from the original outline.
    """

    dimension: Dimension
    error_m: int
    parts: list[list[Path]]

    def list_paths(self) -> list[Path]:
        """Return every point, line and ring. Each ring ends with its first vertex."""
        return [self._close_path(path) for part in self.parts for path in part]

    def format_geojson(self) -> dict[str, Any]:
        name = ("Point", "LineString", "Polygon")[self.dimension]
        polygons = [list(map(self._close_path, part)) for part in self.parts]
        items: list[Any] = polygons if self.dimension is Dimension.AREA else self.list_paths()
        items = [item[0] for item in items] if self.dimension is Dimension.POINT else items
        return (
            {"type": name, "coordinates": items[0]}
            if len(items) == 1
            else {
                "type": f"Multi{name}",
                "coordinates": items,
            }
        )

    def _close_path(self, path: Path) -> Path:
        return path + path[:1] if self.dimension is Dimension.AREA else path


def get_grid_units(dimension: int) -> int:
    """Return the spacing of vertices, in 1e-5 degrees. With 6, a segment of 30 vertices fits one packet."""
    return 6 if dimension else 1


def snap_vertex(vertex: Vertex, dimension: int) -> Vertex:
    """Round `vertex` to the grid. The error is at most 5 m, or 1 m for a point."""
    units = get_grid_units(dimension)
    lon, lat = (round(value * UNITS_PER_DEGREE / units) * units / UNITS_PER_DEGREE for value in vertex)
    return lon, lat


def encode_geometry(geometry: Geometry) -> bytes:
    values, previous = [geometry.dimension, geometry.error_m, len(geometry.parts)], (0, 0)
    scale = UNITS_PER_DEGREE / get_grid_units(geometry.dimension)
    for part in geometry.parts:
        values.append(len(part))
        for path in part:
            values.append(len(path))
            for lon, lat in path:
                vertex = round(lon * scale), round(lat * scale)
                values += vertex[0] - previous[0], vertex[1] - previous[1]
                previous = vertex
    codes = (f"{order:0{_ORDER_BITS}b}{encode_words(values, order)}" for order in range(2**_ORDER_BITS))
    return pack_bits(min(codes, key=len))


def parse_geometry(data: bytes) -> Geometry | None:
    """Return None unless `data` is a whole, valid geometry."""
    bits = unpack_bits(data)
    values = iter(parse_words(bits[_ORDER_BITS:], int(bits[:_ORDER_BITS], 2)))
    with suppress(StopIteration, ValueError):
        dimension, error_m, parts = Dimension(next(values)), next(values), []
        vertices = _generate_vertices(values, get_grid_units(dimension))
        for _ in range(next(values)):
            parts.append([list(islice(vertices, next(values))) for _ in range(next(values))])
        if parts and all(part and all(len(path) > dimension for path in part) for part in parts):
            return Geometry(dimension, error_m, parts)
    return None


def _generate_vertices(values: Iterator[int], units: int) -> Iterator[Vertex]:
    lon = lat = 0
    for lon_step, lat_step in zip(values, values, strict=True):
        lon, lat = lon + lon_step * units, lat + lat_step * units
        if abs(lon) > 180 * UNITS_PER_DEGREE or abs(lat) > 90 * UNITS_PER_DEGREE:
            raise ValueError(f"vertex {lon=}, {lat=} is out of range")
        yield lon / UNITS_PER_DEGREE, lat / UNITS_PER_DEGREE
    raise ValueError("the geometry is truncated")
