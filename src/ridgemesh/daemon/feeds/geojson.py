"""GeoJSON, generated in parts.

Altitudes are properties, not third coordinates: ours are above sea level, and GeoJSON's above the ellipsoid.
Maps differ in the property that labels a feature, so `name` and `title` are equal.
"""

import json
from collections.abc import Iterator

from ridgemesh.daemon.feeds.text import format_utc
from ridgemesh.daemon.feeds.tracks import Track, TrackQuery, Waypoint

LINE_POINT_COUNT_MAX = 10_000  # A longer line becomes several that share their end points.


def _format_feature(
    source: Waypoint | Track, geometry_type: str, coordinates: object, **properties: object
) -> str:
    feature = {
        "type": "Feature",
        "properties": {
            "name": source.name,
            "title": source.name,
            "address": source.address.hex(),
            **properties,
        },
        "geometry": {"type": geometry_type, "coordinates": coordinates},
    }
    return json.dumps(feature, separators=(",", ":"))


def _generate_features(query: TrackQuery) -> Iterator[str]:
    for waypoint in query.generate_waypoints():
        point = waypoint.point
        yield _format_feature(
            waypoint,
            "Point",
            (point.lon, point.lat),
            kind=waypoint.kind,
            time=format_utc(point.time_s),
            altitude_m=point.altitude_m or None,
            accuracy_m=point.accuracy_m or None,
            description=waypoint.text,
        )
    for track in query.generate_tracks():
        parts = (
            line[start : start + LINE_POINT_COUNT_MAX]
            for line in track.lines
            for start in range(0, len(line) - 1, LINE_POINT_COUNT_MAX - 1)
        )
        for points in parts:
            yield _format_feature(
                track,
                "LineString",
                [(point.lon, point.lat) for point in points],
                kind="track",
                times=[format_utc(point.time_s) for point in points],
                altitudes_m=[point.altitude_m or None for point in points],
            )


def generate_geojson(query: TrackQuery) -> Iterator[str]:
    yield '{"type":"FeatureCollection","features":['
    for index, feature in enumerate(_generate_features(query)):
        yield (",\n" if index else "\n") + feature
    yield "\n]}\n"
