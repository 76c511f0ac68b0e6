"""Geometry in meters, with shapely. Only a coordinator that edits or measures a shape loads this module."""

import math
from functools import reduce
from typing import Any

import numpy as np
import shapely

from ridgemesh.core.errors import InputError
from ridgemesh.incident.search.geometry import Dimension, Geometry, Path, snap_vertex

EXTENT_DEGREES_MAX = 5

_GRID_ERROR_M = 5
_CLOSING_DISTANCE_M_MAX = 1
# Vertex limits by tolerance in meters. The smallest tolerance that meets its limit is used.
_VERTEX_COUNTS_MAX = {5: 40, 10: 250, 20: 250, 50: 250}
_EQUATOR_RADIUS_M = 6_378_137
_ECCENTRICITY_SQUARED = 0.00669438


class LocalPlane:
    """Meters east and north of the center of a shape, to 0.2% within 10 km at mid latitudes."""

    def __init__(self, figure: Any) -> None:
        west, south, east, north = figure.bounds
        self._origin = np.array([west + east, south + north]) / 2
        lat = math.radians(self._origin[1])
        factor = 1 - _ECCENTRICITY_SQUARED * math.sin(lat) ** 2
        radii = np.array([max(math.cos(lat), 1e-6), (1 - _ECCENTRICITY_SQUARED) / factor]) / math.sqrt(factor)
        self._scale = np.radians(_EQUATOR_RADIUS_M * radii)

    def project_points(self, lon_lat: Any) -> Any:
        return (lon_lat - self._origin) * self._scale

    def unproject_points(self, east_north: Any) -> Any:
        return east_north / self._scale + self._origin


def project_geometry(geometry: Geometry) -> tuple[Any, LocalPlane]:
    """Return a valid shapely figure in meters. Rounding may have made an outline self-intersect."""
    figure = shapely.geometry.shape(geometry.format_geojson())
    plane = LocalPlane(figure)
    return shapely.make_valid(shapely.transform(figure, plane.project_points)), plane


def simplify_geojson(geojson: object) -> Geometry:
    """Return the simplified GeoJSON geometry, or raise `InputError`. A closed line becomes an area."""
    figure = _parse_figure(geojson)
    plane = LocalPlane(figure)
    figure = shapely.transform(figure, plane.project_points)
    if all(map(_is_closed_line, lines := shapely.get_parts(figure))):
        areas = (shapely.make_valid(shapely.Polygon(line.coords)) for line in lines)
        figure = reduce(shapely.symmetric_difference, areas)  # A ring within another is a hole.
    parts = shapely.get_parts(shapely.get_parts(shapely.make_valid(figure)))
    if not len(parts := parts[~shapely.is_empty(parts)]):
        raise InputError("it encloses nothing")
    dimension = Dimension(shapely.get_dimensions(parts).max())
    figure = shapely.GeometryCollection([p for p in parts if shapely.get_dimensions(p) == dimension])
    for error_m, vertex_count_max in _VERTEX_COUNTS_MAX.items():
        simplified = shapely.simplify(figure, error_m - _GRID_ERROR_M)
        if (vertex_count := shapely.get_num_coordinates(simplified)) <= vertex_count_max:
            parts = shapely.get_parts(shapely.transform(simplified, plane.unproject_points))
            return Geometry(
                dimension, error_m if dimension else 1, [_list_paths(p, dimension) for p in parts]
            )
    raise InputError(
        f"it has {vertex_count} vertices even if simplified within {error_m} m, "
        f"exceeding {vertex_count_max}; split it"
    )


def _is_closed_line(part: Any) -> bool:
    is_line = part.geom_type == "LineString" and len(part.coords) > 3
    return is_line and math.dist(part.coords[0], part.coords[-1]) <= _CLOSING_DISTANCE_M_MAX


def _parse_figure(geojson: Any) -> Any:
    try:
        figure = shapely.geometry.shape(_drop_altitudes(geojson))
    except (
        shapely.errors.ShapelyError,
        ArithmeticError,
        AttributeError,
        LookupError,
        RecursionError,
        TypeError,
        ValueError,
    ) as error:
        raise InputError(f"its geometry is not valid: {error!s:.100}") from error
    coordinates = shapely.get_coordinates(figure)
    if figure.is_empty:
        raise InputError("it has no coordinates")
    if not (np.abs(coordinates) <= (180, 90)).all():
        raise InputError("its coordinates are not WGS 84 degrees, with the longitude first")
    if np.ptp(coordinates, axis=0).max() > EXTENT_DEGREES_MAX:
        raise InputError(f"it extends over more than {EXTENT_DEGREES_MAX} degrees")
    return figure


def _drop_altitudes(value: Any) -> Any:
    """Truncate each position to two values. CalTopo writes four, and shapely accepts at most three."""
    if isinstance(value, dict):
        return {key: _drop_altitudes(item) for key, item in value.items()}
    if not isinstance(value, list | tuple):
        return value
    return (
        list(value[:2]) if value and isinstance(value[0], int | float) else list(map(_drop_altitudes, value))
    )


def _list_paths(part: Any, dimension: Dimension) -> list[Path]:
    is_area = part.geom_type == "Polygon"
    paths = (
        [ring.coords[:-1] for ring in shapely.get_rings(shapely.geometry.polygon.orient(part))]
        if is_area
        else [part.coords]
    )
    return [[snap_vertex(vertex, dimension) for vertex in path] for path in paths]
