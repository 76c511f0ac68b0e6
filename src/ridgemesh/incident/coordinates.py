"""Typed WGS 84 coordinates: USNG/MGRS, UTM, or degrees with optional minutes and seconds."""

import re
import unicodedata

from ridgemesh.core.errors import InputError
from ridgemesh.messaging.model import Location

_LETTERS = "ABCDEFGHJKLMNPQRSTUVWXYZ"  # Grid references omit I and O.
_SQUARE_M = 100_000
_ROW_COUNT = 20
_METERS_PER_DEGREE = 111_000
_BAND_TOLERANCE_DEGREES = 0.5  # A grid square at the edge of a band may be named by either band.
_ZONE = r"(\d{1,2}) ?([C-HJ-NP-X])"
_MGRS = re.compile(rf"{_ZONE} ?([A-HJ-NP-Z]) ?([A-HJ-NP-V]) ?(?:(\d{{3,5}}) (\d{{3,5}})|((?:\d\d){{3,5}}))")
_UTM = re.compile(rf"{_ZONE},? 0?(\d{{6}}) ?(?:M? ?E)?,? (\d{{1,8}}) ?(?:M? ?N)?")
_NUMBER = r"\d{1,3}(?:\.\d+)?"
_DEGREES = rf"({_NUMBER}°?)"
_ANGLE = rf"""({_NUMBER}°?(?: {_NUMBER}'?(?: {_NUMBER}"?)?)?)"""
# A fraction can end only the last part, so it separates two such angles.
_FRACTIONAL_ANGLE = r"""(\d{1,3}°?(?: \d\d?'?)? \d\d?\.\d+['"]?)"""
_SINGLE_ANGLE = re.compile(rf"[-+]?(?!\d+\.){_ANGLE}")  # Minutes can follow only whole degrees.
_SYMBOL_VARIANTS = str.maketrans("−º′’″”", "-°''\"\"")
_SEPARATOR = "(?: ?[,;/] ?| )"
# Each has four groups: the latitude's sign and angle, then the longitude's. `True` if a sign is second.
_DEGREE_PATTERNS = (
    (re.compile(rf"([-+]?){_DEGREES}{_SEPARATOR}([-+]?){_DEGREES}"), False),
    (re.compile(rf"([-+]?){_ANGLE} ?[,;/] ?([-+]?){_ANGLE}"), False),
    (re.compile(rf"([-+]?){_FRACTIONAL_ANGLE} ([-+]?){_FRACTIONAL_ANGLE}"), False),
    (re.compile(rf"([NS]) ?{_ANGLE}{_SEPARATOR}?([EW]) ?{_ANGLE}"), False),
    (re.compile(rf"{_ANGLE} ?([NS]){_SEPARATOR}?{_ANGLE} ?([EW])"), True),
)


def parse_coordinates(text: str) -> Location:
    """Raise `InputError` unless `text` has exactly one reading."""
    normalized = unicodedata.normalize("NFKC", text[:200].translate(_SYMBOL_VARIANTS)).replace("''", '"')
    normalized = re.sub(r"(?<=\d):(?=\d)", " ", re.sub(r"^\s*[(\[](.*)[)\]]\s*$", r"\1", normalized))
    normalized = " ".join(re.sub(r"""\s*([°'"])""", r"\1 ", normalized).upper().split())
    try:
        if match := _MGRS.fullmatch(normalized):
            return _parse_mgrs(*match.groups())
        if match := _UTM.fullmatch(normalized):
            return _convert_utm(int(match[1]), match[2], int(match[3]) + 0.5, [int(match[4]) + 0.5])
        if "." not in normalized:
            normalized = re.sub(r"(?<=\d),(?=\d)", ".", normalized)  # Decimal commas.
        if _SINGLE_ANGLE.fullmatch(normalized):
            raise ValueError("it can be read as one angle; give the latitude, a comma and the longitude")
        for pattern, is_sign_second in _DEGREE_PATTERNS:
            if match := pattern.fullmatch(normalized):
                pairs = match.group(1, 2), match.group(3, 4)
                return Location(*(_parse_angle(*(pair[::-1] if is_sign_second else pair)) for pair in pairs))
    except ValueError as error:
        raise InputError(f"location {text!r:.80} is invalid: {error}") from error
    raise InputError(
        f"location {text!r:.80} is not in a known format, such as 32T MS 10719 56742, "
        "32T 410719E 5156742N, 46.55832, 7.83521 or 46° 33.499′ N, 7° 50.113′ E"
    )


def _parse_angle(sign: str, text: str) -> float:
    parts = re.findall(_NUMBER, text)
    if any("." in part for part in parts[:-1]) or any(float(part) >= 60 for part in parts[1:]):
        raise ValueError(
            f"angle {text!r} has a fraction before its last part, or 60 or more minutes or seconds"
        )
    degrees = sum(float(part) / 60.0**index for index, part in enumerate(parts))
    return -degrees if sign in ("-", "S", "W") else degrees


def _parse_mgrs(zone: str, band: str, column: str, row: str, *digit_groups: str | None) -> Location:
    """Return the center of the square that the digits name."""
    east_digits, north_digits, joined = digit_groups
    if joined:
        east_digits, north_digits = joined[: len(joined) // 2], joined[len(joined) // 2 :]
    assert east_digits and north_digits
    if len(east_digits) != len(north_digits):
        raise ValueError(f"easting {east_digits} and northing {north_digits} differ in length")
    column_index = _LETTERS.index(column) - (int(zone) - 1) % 3 * 8
    if not 0 <= column_index < 8:
        raise ValueError(f"zone {zone} has no column {column}")
    row_index = (_LETTERS.index(row) - (0 if int(zone) % 2 else 5)) % _ROW_COUNT
    unit_m = _SQUARE_M / 10.0 ** len(east_digits)
    easting = (column_index + 1) * _SQUARE_M + (int(east_digits) + 0.5) * unit_m
    offset_m = (int(north_digits) + 0.5) * unit_m
    northings = [index * _SQUARE_M + offset_m for index in range(row_index, 100, _ROW_COUNT)]
    return _convert_utm(int(zone), band, easting, northings)


def _convert_utm(zone: int, band: str, easting: float, northings: list[float]) -> Location:
    """Return the point at the one of `northings` that lies in the latitude band `band`."""
    import utm  # It loads NumPy if that is installed.

    south = -80 + 8 * (_LETTERS.index(band) - 2)
    north = south + (12 if band == "X" else 8)
    center_northing = (south + north) / 2 * _METERS_PER_DEGREE % 10_000_000
    northing = min(northings, key=lambda candidate: abs(candidate - center_northing))
    lat, lon = utm.to_latlon(easting, northing, zone, band)
    is_near_band = abs(northing - center_northing) < 10 * _SQUARE_M  # The series diverges beyond a pole.
    if not (is_near_band and south - _BAND_TOLERANCE_DEGREES <= lat <= north + _BAND_TOLERANCE_DEGREES):
        raise ValueError(f"the point is outside latitude band {band}, from {south} to {north} degrees")
    return Location(round(float(lat), 5), round(float(lon), 5))
