"""GPX 1.1, generated in parts."""

from collections.abc import Iterator
from html import escape

from ridgemesh.daemon.feeds.text import format_utc, replace_invalid_characters
from ridgemesh.daemon.feeds.tracks import TrackQuery
from ridgemesh.messaging.track_lines import Point


def _format_elements(**texts: str) -> str:
    return "".join(
        f"<{tag}>{escape(replace_invalid_characters(text))}</{tag}>" for tag, text in texts.items() if text
    )


def _format_point(tag: str, point: Point, children: str = "") -> str:
    lon = -180 if point.lon == 180 else point.lon  # The schema excludes +180.
    elevation = f"<ele>{point.altitude_m:.1f}</ele>" if point.altitude_m else ""
    content = f"{elevation}<time>{format_utc(point.time_s)}</time>{children}"
    return f'<{tag} lat="{point.lat:.6f}" lon="{lon:.6f}">{content}</{tag}>\n'


def generate_gpx(query: TrackQuery) -> Iterator[str]:
    yield '<?xml version="1.0" encoding="UTF-8"?>\n'
    yield '<gpx version="1.1" creator="ridgemesh" xmlns="http://www.topografix.com/GPX/1/1">\n'
    for waypoint in query.generate_waypoints():
        children = _format_elements(
            name=waypoint.name, desc=waypoint.text, src=waypoint.address.hex(), type=waypoint.kind
        )
        yield _format_point("wpt", waypoint.point, children)
    for track in query.generate_tracks():
        yield f"<trk>{_format_elements(name=track.name, src=track.address.hex())}\n"
        for line in track.lines:
            yield "<trkseg>\n"
            yield from (_format_point("trkpt", point) for point in line)
            yield "</trkseg>\n"
        yield "</trk>\n"
    yield "</gpx>\n"
