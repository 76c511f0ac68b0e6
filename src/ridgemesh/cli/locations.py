"""The text form of a `--location`."""

import re

from ridgemesh.core.errors import InputError
from ridgemesh.incident.coordinates import parse_coordinates

_LOCATION_FIELDS = ("lat", "lon", "altitude_m", "accuracy_m")
_NUMBER_PATTERN = re.compile(r"[-+]?\d+(\.\d+)?")


def parse_location(text: str) -> dict[str, float]:
    """Parse two to four numbers separated by commas, semicolons or spaces, or else other coordinates."""
    if re.search("[A-Za-z°]", text):
        location = parse_coordinates(text)
        return {"lat": location.lat, "lon": location.lon}
    numbers = re.split(r"\s*[,;]\s*|\s+", text.strip())
    if not 2 <= len(numbers) <= len(_LOCATION_FIELDS) or not all(map(_NUMBER_PATTERN.fullmatch, numbers)):
        raise InputError(
            f"location {text!r} is not LAT,LON[,ALTITUDE_M[,ACCURACY_M]] in signed decimal degrees, "
            "such as 46.5583,7.8352"
        )
    if len(numbers) > 2 and re.search(r"\d,\d", text) and not all("." in number for number in numbers[:2]):
        raise InputError(
            f"location {text!r} is ambiguous because a comma could be a decimal separator; "
            "write latitude and longitude with a decimal point"
        )
    return dict(zip(_LOCATION_FIELDS, map(float, numbers), strict=False))
