"""The text form of a `--location`."""

import re

from ridgemesh.core.errors import InputError
from ridgemesh.incident.coordinates import parse_coordinates

_LOCATION_FIELDS = ("lat", "lon", "altitude_m", "accuracy_m")
_NUMBER_PATTERN = re.compile(r"[-+]?\d+(\.\d+)?")
# Both angles, and then digits that are either an altitude in thousands, or a low one and what follows it.
_GROUPED_ALTITUDE_PATTERN = re.compile(r"(?:[^\s,;]+[\s,;]+){2}(0*([-+]?0*[1-9]\d?)[.,\s](\d{3}))(?!\d)")


def parse_location(text: str) -> dict[str, float]:
    """Parse LAT,LON[,ALTITUDE_M[,ACCURACY_M]] in decimal degrees, or else other coordinates."""
    numbers = re.split(r"\s*[,;]\s*|\s+", text.strip())
    if len(numbers) >= 2 and all(map(_NUMBER_PATTERN.fullmatch, numbers)):
        group_sizes = [len(group.split()) for group in re.split("[,;]", text)]
        # Minutes cannot follow a fraction of a degree.
        is_decimal = len(numbers) <= len(_LOCATION_FIELDS) and all("." in number for number in numbers[:2])
        if is_decimal and (match := _GROUPED_ALTITUDE_PATTERN.match(text.strip())):
            raise InputError(
                f"location {text!r:.80} is ambiguous, because {match[1]!r} may have a thousands separator; "
                f"write the altitude as {match[2]}{match[3]} or as {match[2]}.0"
            )
        if is_decimal or group_sizes == [1, 1]:
            return dict(zip(_LOCATION_FIELDS, map(float, numbers), strict=False))
        if group_sizes not in ([2], [2, 2], [3, 3]):
            raise InputError(
                f"location {text!r:.80} is ambiguous; write LAT,LON[,ALTITUDE_M[,ACCURACY_M]] with decimal "
                "points, such as 46.5583,7.8352, or degrees and minutes, such as 46 33.499 N, 7 50.113 E"
            )
    location = parse_coordinates(text)
    return {"lat": location.lat, "lon": location.lon}
