"""The share of each segment that tracks have swept. journal/segments.md has the alternatives.

A segment is a set of evenly spread sample points, each with the last hour in which a track passed within half
of the sweep width. A new fix therefore costs only its own chunk, and any period can be read.
"""

import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
import shapely

from ridgemesh.incident.search.geometry import Dimension
from ridgemesh.incident.search.planar import project_geometry
from ridgemesh.incident.search.shapes import Shape
from ridgemesh.messaging.delivery.location_codec import UNITS_PER_DEGREE
from ridgemesh.messaging.track_lines import GAP_S, HOUR_S, TrackChunk

SAMPLE_COUNT = 4000
SWEEP_SPEED_MAX_M_PER_S = 3.0  # Faster movement is a vehicle or an aircraft, and sweeps nothing.

_CANDIDATE_COUNT_MAX = 500_000
_BAND_HEIGHT_M = 50
_BAND_WIDTH_M = 2**22  # Exceeds the width of any shape.
_CHUNK_COUNT_PER_STEP = 20
# A low-discrepancy sequence: its multiples fill a square evenly and do not align with parallel tracks.
_SAMPLE_STEPS = np.array([0.7548776662466927, 0.5698402909980532])


class SegmentCoverage(NamedTuple):
    swept_share: float
    area_m2: float
    length_m: float  # 0 for an area.


class _Segment:
    def __init__(self, shape: Shape) -> None:
        self.definition = shape.geometry, shape.width_m
        self.version = 0  # The version of the last chunk added.
        figure, self._plane = project_geometry(shape.geometry)
        self._radius_m = shape.width_m / 2
        self._size = figure.area, figure.length * (shape.geometry.dimension is Dimension.LINE)
        samples = _create_samples(figure)
        keys = samples[:, 1] // _BAND_HEIGHT_M * _BAND_WIDTH_M + samples[:, 0]
        order = np.argsort(keys)  # In bands from south to north, and in each from west to east.
        self._keys, self._samples = keys[order], _convert_to_complex(samples[order])
        self._hours_s = np.full(len(self._samples), -math.inf)
        corners = self._corners = np.reshape(figure.bounds, (2, 2)) + np.array([[-1], [1]]) * self._radius_m
        self.bounds = (self._plane.unproject_points(corners) * UNITS_PER_DEGREE).flatten().tolist()

    def add_chunks(self, chunks: Sequence[TrackChunk]) -> None:
        rows = np.frombuffer(b"".join(chunk.values for chunk in chunks), np.intc).reshape(-1, 3)
        fix_counts = [len(chunk.values) // 3 for chunk in chunks]
        points = self._plane.project_points(rows[:, :0:-1] / UNITS_PER_DEGREE)
        intervals_s, lengths_m = np.diff(rows[:, 0]), np.hypot(*np.diff(points, axis=0).T)
        is_swept = (intervals_s <= GAP_S) & (
            lengths_m <= SWEEP_SPEED_MAX_M_PER_S * np.maximum(intervals_s, 5)
        )
        is_swept &= (lengths_m > 0) & (rows[:-1, 0] < HOUR_S)
        is_swept[np.cumsum(fix_counts)[:-1] - 1] = False  # Exclude steps across a chunk boundary.
        indexes, step_indexes = self._list_candidates(points, is_swept)
        # With complex coordinates, the real part of the quotient is the projection on the step.
        path = _convert_to_complex(points)
        offsets, steps = self._samples[indexes] - path[step_indexes], np.diff(path)[step_indexes]
        is_near = np.abs(offsets - np.clip((offsets / steps).real, 0, 1) * steps) <= self._radius_m
        hours_s = np.repeat([float(chunk.start_s) for chunk in chunks], fix_counts)
        np.maximum.at(self._hours_s, indexes[is_near], hours_s[step_indexes[is_near]])

    def _list_candidates(self, points: Any, is_swept: Any) -> tuple[Any, Any]:
        """Return the indexes of the samples near each swept step, and for each the index of that step."""
        lower, upper = np.minimum(points[:-1], points[1:]), np.maximum(points[:-1], points[1:])
        is_inside = (lower <= self._corners[1]) & (upper >= self._corners[0])
        step_indexes = np.flatnonzero(is_swept & is_inside[:, 0] & is_inside[:, 1])
        (west, south), (east, north) = (
            lower[step_indexes].T - self._radius_m,
            upper[step_indexes].T + self._radius_m,
        )
        first_bands, last_bands = (np.floor(y / _BAND_HEIGHT_M).astype(int) for y in (south, north))
        bands, box_indexes = _expand_ranges(first_bands, last_bands + 1)
        indexes, band_indexes = _expand_ranges(
            np.searchsorted(self._keys, bands * _BAND_WIDTH_M + west[box_indexes]),
            np.searchsorted(self._keys, bands * _BAND_WIDTH_M + east[box_indexes], "right"),
        )
        return indexes, step_indexes[box_indexes[band_indexes]]

    def measure_coverage(self, since_s: float) -> SegmentCoverage:
        return SegmentCoverage(float(np.mean(self._hours_s + HOUR_S > since_s)), *self._size)


class CoverageMeter:
    """Computes coverage incrementally. It does not access the store, so it may run in a thread."""

    def __init__(self) -> None:
        self._segments: dict[str, _Segment] = {}
        self._bounds = np.empty((0, 4), np.intc)
        self._versions = np.empty(0, int)  # The chunk versions in `_bounds`, in ascending order.

    def measure_segments(
        self,
        shapes: Sequence[Shape],
        chunks: Sequence[TrackChunk],
        since_s: float,
        must_stop: Callable[[], bool],
    ) -> dict[str, SegmentCoverage]:
        """Return the coverage of each of `shapes` that was completed before `must_stop()`.

        `chunks` are sorted by version. The period starts with the hour that contains `since_s`. The next call
        resumes the incomplete shapes.
        """
        self._segments = {s.name: self._segments[s.name] for s in shapes if s.name in self._segments}
        bounds, results = self._list_bounds(chunks), {}
        for shape in shapes:
            segment = self._segments.get(shape.name)
            if segment is None or segment.definition != (shape.geometry, shape.width_m):
                if must_stop():
                    continue
                segment = self._segments[shape.name] = _Segment(shape)
            if self._read_chunks(segment, chunks, bounds, must_stop):
                results[shape.name] = segment.measure_coverage(since_s)
        return results

    def _read_chunks(
        self, segment: _Segment, chunks: Sequence[TrackChunk], bounds: Any, must_stop: Callable[[], bool]
    ) -> bool:
        west, south, east, north = segment.bounds
        lat_min, lon_min, lat_max, lon_max = bounds
        is_near = (lon_min <= east) & (lon_max >= west) & (lat_min <= north) & (lat_max >= south)
        indexes = np.flatnonzero(is_near & (self._versions > segment.version))
        for start in range(0, len(indexes), _CHUNK_COUNT_PER_STEP):
            if must_stop():
                return False
            batch = [chunks[index] for index in indexes[start : start + _CHUNK_COUNT_PER_STEP]]
            segment.add_chunks(batch)
            segment.version = batch[-1].version
        return True

    def _list_bounds(self, chunks: Sequence[TrackChunk]) -> Any:
        """Return four rows: each chunk's minimum latitude and longitude, and its maximum ones."""
        versions = np.array([chunk.version for chunk in chunks], int)
        parts = [self._bounds[np.isin(self._versions, versions)]]
        for start in range(len(parts[0]), len(chunks), 1000):
            batch = [chunk.values for chunk in chunks[start : start + 1000]]
            points = np.frombuffer(b"".join(batch), np.intc).reshape(-1, 3)[:, 1:]
            starts = np.cumsum([0, *map(len, batch[:-1])]) // 3
            parts.append(
                np.hstack([np.minimum.reduceat(points, starts), np.maximum.reduceat(points, starts)])
            )
        self._bounds, self._versions = np.concatenate(parts), versions
        return self._bounds.T


def _expand_ranges(starts: Any, stops: Any) -> tuple[Any, Any]:
    """Return all integers of the ranges, and for each the index of its range."""
    counts = stops - starts
    range_indexes = np.repeat(np.arange(len(counts)), counts)
    return np.arange(len(range_indexes)) + (stops - np.cumsum(counts))[range_indexes], range_indexes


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
