"""The wire form of a location: a mixed-radix number, or four integers if a value is out of its range."""

import struct
from collections.abc import Sequence

from ridgemesh.messaging.model import Location

UNITS_PER_DEGREE = 100_000
WIDE_LOCATION = struct.Struct(">iiii")
COMPACT_LOCATION_BYTES = 9
# Mixed-radix digits: latitude, longitude, altitude, accuracy. The product of the radixes is below 2**72.
COMPACT_LOCATION_RANGES = (
    range(-9_000_000, 9_000_001),
    range(-18_000_000, 18_000_001),
    range(-500, 9_500),
    range(728),
)


def encode_location(location: Location) -> bytes:
    values = quantize_location(location)
    number = pack_digits(values, COMPACT_LOCATION_RANGES)
    return WIDE_LOCATION.pack(*values) if number is None else number.to_bytes(COMPACT_LOCATION_BYTES)


def parse_location(body: bytes) -> Location:
    if len(body) == COMPACT_LOCATION_BYTES:
        return create_location(unpack_digits(int.from_bytes(body), COMPACT_LOCATION_RANGES))
    return create_location(WIDE_LOCATION.unpack(body))


def pack_digits(values: Sequence[int], ranges: Sequence[range]) -> int | None:
    """Return `values` as one mixed-radix number, or None if one is outside its range."""
    number = 0
    for value, value_range in zip(values, ranges, strict=True):
        if value not in value_range:
            return None
        number = number * len(value_range) + value_range.index(value)
    return number


def unpack_digits(number: int, ranges: Sequence[range]) -> list[int]:
    values: list[int] = []
    for value_range in reversed(ranges):
        number, digit = divmod(number, len(value_range))
        values.insert(0, value_range[digit])
    if number:
        raise ValueError("latitude exceeds 90 degrees")
    return values


def quantize_location(location: Location) -> tuple[int, ...]:
    lat, lon = location.lat * UNITS_PER_DEGREE, location.lon * UNITS_PER_DEGREE
    return round(lat), round(lon), round(location.altitude_m), round(location.accuracy_m)


def create_location(values: Sequence[int]) -> Location:
    lat, lon, altitude_m, accuracy_m = values
    return Location(lat / UNITS_PER_DEGREE, lon / UNITS_PER_DEGREE, altitude_m, accuracy_m)
