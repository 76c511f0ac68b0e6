"""The share of each segment that tracks have swept. journal/segments.md has the alternatives.

A segment is a set of evenly spread sample points, each with the last hour in which a track passed within half
of the sweep width. A new fix therefore costs only its own chunk, and any period can be read.
"""

import math
from bisect import bisect_right
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
import shapely

from ridgemesh.incident.search.geometry import Dimension
from ridgemesh.incident.search.planar import project_geometry
from ridgemesh.incident.search.shapes import Shape
from ridgemesh.incident.track_index import HOUR_S, UNITS_PER_DEGREE, TrackChunk
from ridgemesh.messaging.track_lines import GAP_S

SAMPLE_COUNT = 4000
SWEEP_SPEED_MAX_M_PER_S = 3.0  # Nobody searches from a faster vehicle or an aircraft.

_CANDIDATE_COUNT_MAX = 500_000
# The multiples of these fill a square evenly, and align with no pattern of parallel tracks.
_SAMPLE_STEPS = np.array([0.7548776662466927, 0.5698402909980532])


class SegmentCoverage(NamedTuple):
    swept_share: float
    area_m2: float
    length_m: float  # Of a line, and 0 for an area.


class _Segment:
    def __init__(self, shape: Shape) -> None:
        self.definition = shape.geometry, shape.width_m
        self.version = 0  # Of the last chunk that it has read.
        figure, self._plane = project_geometry(shape.geometry)
        self._radius_m = shape.width_m / 2
        self._size = figure.area, figure.length * (shape.geometry.dimension is Dimension.LINE)
        samples = _create_samples(figure)
        self._samples = samples[np.argsort(samples[:, 0])]  # From west to east.
        self._hours_s = np.full(len(self._samples), -math.inf)
        corners = np.reshape(figure.bounds, (2, 2)) + np.array([[-1], [1]]) * self._radius_m
        self.bounds = (self._plane.unproject_points(corners) * UNITS_PER_DEGREE).flatten().tolist()

    def add_chunk(self, chunk: TrackChunk) -> None:
        rows = np.reshape(chunk.values, (-1, 3))
        points = self._plane.project_points(rows[:, :0:-1] / UNITS_PER_DEGREE)
        intervals_s, lengths_m = np.diff(rows[:, 0]), np.hypot(*np.diff(points, axis=0).T)
        is_swept = (intervals_s <= GAP_S) & (
            lengths_m <= SWEEP_SPEED_MAX_M_PER_S * np.maximum(intervals_s, 5)
        )
        is_swept &= (lengths_m > 0) & (rows[:-1, 0] < HOUR_S)
        ends = np.stack([points[:-1], points[1:]])[:, is_swept]
        indexes, step_indexes = self._list_candidates(ends)
        # With complex coordinates, the real part of the quotient is the projection on the step.
        starts, stops = _convert_to_complex(ends)[:, step_indexes]
        offsets, steps = _convert_to_complex(self._samples[indexes]) - starts, stops - starts
        indexes = indexes[np.abs(offsets - np.clip((offsets / steps).real, 0, 1) * steps) <= self._radius_m]
        self._hours_s[indexes] = np.maximum(self._hours_s[indexes], chunk.start_s)

    def _list_candidates(self, ends: Any) -> tuple[Any, Any]:
        """Return the indexes of the samples in each step's bounding box, and the index of that step."""
        lower, upper = ends.min(axis=0) - self._radius_m, ends.max(axis=0) + self._radius_m
        xs, ys = self._samples.T
        starts = np.searchsorted(xs, lower[:, 0])
        counts = np.searchsorted(xs, upper[:, 0], "right") - starts
        step_indexes = np.repeat(np.arange(len(counts)), counts)
        indexes = np.arange(counts.sum()) + np.repeat(starts + counts - np.cumsum(counts), counts)
        is_inside = (lower[step_indexes, 1] <= ys[indexes]) & (ys[indexes] <= upper[step_indexes, 1])
        return indexes[is_inside], step_indexes[is_inside]

    def measure_coverage(self, since_s: float) -> SegmentCoverage:
        return SegmentCoverage(float(np.mean(self._hours_s + HOUR_S > since_s)), *self._size)


class CoverageMeter:
    """It uses no store, so it may run in a thread."""

    def __init__(self) -> None:
        self._segments: dict[str, _Segment] = {}
        self._bounds: dict[tuple[bytes, int], tuple[int, ...]] = {}  # Each starts with its chunk's version.

    def measure_segments(
        self,
        shapes: Sequence[Shape],
        chunks: Sequence[TrackChunk],
        since_s: float,
        must_stop: Callable[[], bool],
    ) -> dict[str, SegmentCoverage]:
        """Return the result of each of `shapes` that has read all `chunks`, which are in order of version.

        The period starts with the whole hour that contains `since_s`. A further call continues the others.
        """
        self._segments = {s.name: self._segments[s.name] for s in shapes if s.name in self._segments}
        if len(self._bounds) > 2 * len(chunks):
            self._bounds.clear()
        versions, results = [chunk.version for chunk in chunks], {}
        for shape in shapes:
            segment = self._segments.get(shape.name)
            if segment is None or segment.definition != (shape.geometry, shape.width_m):
                if must_stop():
                    continue
                segment = self._segments[shape.name] = _Segment(shape)
            if self._read_chunks(segment, chunks[bisect_right(versions, segment.version) :], must_stop):
                results[shape.name] = segment.measure_coverage(since_s)
        return results

    def _read_chunks(
        self, segment: _Segment, chunks: Sequence[TrackChunk], must_stop: Callable[[], bool]
    ) -> bool:
        west, south, east, north = segment.bounds
        for chunk in chunks:
            _, lon_min, lat_min, lon_max, lat_max = self._get_bounds(chunk)
            if lon_min <= east and lon_max >= west and lat_min <= north and lat_max >= south:
                if must_stop():
                    return False
                segment.add_chunk(chunk)
            segment.version = chunk.version
        return True

    def _get_bounds(self, chunk: TrackChunk) -> tuple[int, ...]:
        key = chunk.address, chunk.start_s
        if (bounds := self._bounds.get(key)) is None or bounds[0] != chunk.version:
            lats, lons = chunk.values[1::3], chunk.values[2::3]
            bounds = self._bounds[key] = chunk.version, min(lons), min(lats), max(lons), max(lats)
        return bounds


def _convert_to_complex(points: Any) -> Any:
    return points[..., 0] + 1j * points[..., 1]


def _create_samples(figure: Any) -> Any:
    """Return points spread evenly over an area, or else along the figure."""
    if figure.area:
        origin, corner = np.reshape(figure.bounds, (2, 2))
        count = min(round(SAMPLE_COUNT * np.prod(corner - origin) / figure.area), _CANDIDATE_COUNT_MAX)
        points = origin + (np.arange(count)[:, None] * _SAMPLE_STEPS + 0.5) % 1 * (corner - origin)
        if len(points := points[shapely.contains_xy(figure, points[:, 0], points[:, 1])]):
            return points
    vertices = shapely.segmentize(figure, max(figure.length / SAMPLE_COUNT, 0.01))
    return shapely.get_coordinates(vertices)
