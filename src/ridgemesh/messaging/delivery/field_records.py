"""The wire form of markers and call-out answers. Their first four bits are where a notice has its kind."""

import struct
from collections.abc import Callable

from ridgemesh.messaging.delivery.location_codec import UNITS_PER_DEGREE
from ridgemesh.messaging.model import CALLOUT_PREFIX_BYTES, Answer, Location, Marker, MarkerKind

FIELD_CODE_MIN = 12

_MARKER_KINDS = tuple(MarkerKind)
_ANSWER_CODE = 15
_ANSWER = struct.Struct(f">H{CALLOUT_PREFIX_BYTES}s")  # code 4, minutes 12 bits; the call-out
_UNAVAILABLE_MINUTES = 0xFFF
_MARKER_HEADER_BYTES = 7  # code 4, compressed 1, latitude 25, longitude 26 bits


def encode_answer(answer: Answer) -> bytes:
    minutes = _UNAVAILABLE_MINUTES if answer.arrival_delay_s is None else answer.arrival_delay_s // 60
    return _ANSWER.pack(_ANSWER_CODE << 12 | minutes, answer.callout_prefix)


def encode_marker(marker: Marker, compressed_text: bytes | None) -> bytes:
    flags = (FIELD_CODE_MIN + _MARKER_KINDS.index(marker.kind)) << 1 | bool(compressed_text)
    lat = round(marker.location.lat * UNITS_PER_DEGREE) + 90 * UNITS_PER_DEGREE
    lon = round(marker.location.lon * UNITS_PER_DEGREE) + 180 * UNITS_PER_DEGREE
    header = (flags << 51 | lat << 26 | lon).to_bytes(_MARKER_HEADER_BYTES)
    return header + (compressed_text or marker.text.encode())


def parse_field_content(body: bytes, parse_text: Callable[[bytes, bool], str]) -> Marker | Answer:
    """Raises `ValueError` or `struct.error`. `parse_text` takes a note and whether it is compressed."""
    if body[0] >> 4 == _ANSWER_CODE:
        flags, callout_prefix = _ANSWER.unpack(body)
        minutes = flags & 0xFFF
        return Answer(callout_prefix, None if minutes == _UNAVAILABLE_MINUTES else 60 * minutes)
    header = int.from_bytes(struct.unpack_from(f"{_MARKER_HEADER_BYTES}s", body)[0])
    lat = (header >> 26) % 2**25 - 90 * UNITS_PER_DEGREE
    lon = header % 2**26 - 180 * UNITS_PER_DEGREE
    return Marker(
        _MARKER_KINDS[(header >> 52) - FIELD_CODE_MIN],
        Location(lat / UNITS_PER_DEGREE, lon / UNITS_PER_DEGREE),
        parse_text(body[_MARKER_HEADER_BYTES:], bool(header >> 51 & 1)),
    )
