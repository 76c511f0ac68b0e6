"""The wire form of markers, answers and typed payloads. Their first four bits replace a notice's kind."""

import struct
from collections.abc import Callable
from contextlib import suppress
from dataclasses import astuple

from ridgemesh.messaging.delivery.location_codec import (
    COMPACT_LOCATION_BYTES,
    UNITS_PER_DEGREE,
    encode_location,
    parse_location,
)
from ridgemesh.messaging.model import (
    CALLOUT_PREFIX_BYTES,
    Answer,
    Content,
    Location,
    Marker,
    MarkerKind,
    PayloadType,
    TypedPayload,
)
from ridgemesh.messaging.track_report import TrackReport
from ridgemesh.messaging.versioned.notices import describe_payload

FIELD_CODE_MIN = 8

_PAYLOAD_CODE = 8
_PAYLOAD_TYPE_BYTES_MAX = 5
_MARKER_CODE_MIN = 12
_MARKER_KINDS = tuple(MarkerKind)
_ANSWER_CODE = 15
_ANSWER = struct.Struct(f">H{CALLOUT_PREFIX_BYTES}s")  # code 4, minutes 12 bits; the call-out
_UNAVAILABLE_MINUTES = 0xFFF
_MARKER_HEADER_BYTES = 7  # code 4, compressed 1, latitude 25, longitude 26 bits


def encode_answer(answer: Answer) -> bytes:
    minutes = _UNAVAILABLE_MINUTES if answer.arrival_delay_s is None else answer.arrival_delay_s // 60
    return _ANSWER.pack(_ANSWER_CODE << 12 | minutes, answer.callout_prefix)


def encode_marker(marker: Marker, compressed_text: bytes | None) -> bytes:
    flags = (_MARKER_CODE_MIN + _MARKER_KINDS.index(marker.kind)) << 1 | bool(compressed_text)
    lat = round(marker.location.lat * UNITS_PER_DEGREE) + 90 * UNITS_PER_DEGREE
    lon = round(marker.location.lon * UNITS_PER_DEGREE) + 180 * UNITS_PER_DEGREE
    header = (flags << 51 | lat << 26 | lon).to_bytes(_MARKER_HEADER_BYTES)
    return header + (compressed_text or marker.text.encode())


def encode_payload(payload: TypedPayload) -> bytes:
    """The type is a little-endian varint, whose first group has 3 bits, so types up to 7 add no byte."""
    remainder = payload.payload_type >> 3
    header = [_PAYLOAD_CODE << 4 | bool(remainder) << 3 | payload.payload_type & 7]
    while remainder:
        header.append((remainder > 0x7F) << 7 | remainder & 0x7F)
        remainder >>= 7
    return bytes(header) + payload.data


def encode_track_report(report: TrackReport) -> bytes:
    location = encode_location(report)
    assert len(location) == COMPACT_LOCATION_BYTES, "see `is_trackable`"
    return encode_payload(TypedPayload(PayloadType.TRACK_REPORT, location + report.trail))


def _parse_track_report(payload: TypedPayload) -> TrackReport | None:
    location, trail = payload.data[:COMPACT_LOCATION_BYTES], payload.data[COMPACT_LOCATION_BYTES:]
    is_canonical = len(location) == COMPACT_LOCATION_BYTES and not trail.endswith(b"\0")
    if payload.payload_type == PayloadType.TRACK_REPORT and is_canonical:
        with suppress(ValueError):
            lat, lon, altitude_m, accuracy_m = astuple(parse_location(location))
            return TrackReport(lat, lon, altitude_m, accuracy_m, trail)
    return None


def _parse_payload(body: bytes) -> TypedPayload:
    payload_type, is_continued, size_bytes = body[0] & 7, body[0] & 8, 1
    while is_continued:
        if size_bytes == _PAYLOAD_TYPE_BYTES_MAX:
            raise ValueError(f"payload type exceeds {_PAYLOAD_TYPE_BYTES_MAX} bytes")
        payload_type |= (body[size_bytes] & 0x7F) << 7 * size_bytes - 4
        is_continued, size_bytes = body[size_bytes] & 0x80, size_bytes + 1
    return TypedPayload(payload_type, body[size_bytes:])


def parse_field_content(body: bytes, parse_text: Callable[[bytes, bool], str]) -> Content:
    """Raises `ValueError` or `struct.error`. `parse_text` takes a note and whether it is compressed."""
    if (code := body[0] >> 4) == _PAYLOAD_CODE:
        payload = _parse_payload(body)
        return _parse_track_report(payload) or describe_payload(payload)
    if code < _MARKER_CODE_MIN:
        raise ValueError(f"content {code=} is unassigned")
    if code == _ANSWER_CODE:
        flags, callout_prefix = _ANSWER.unpack(body)
        minutes = flags & 0xFFF
        return Answer(callout_prefix, None if minutes == _UNAVAILABLE_MINUTES else 60 * minutes)
    header = int.from_bytes(struct.unpack_from(f"{_MARKER_HEADER_BYTES}s", body)[0])
    lat = (header >> 26) % 2**25 - 90 * UNITS_PER_DEGREE
    lon = header % 2**26 - 180 * UNITS_PER_DEGREE
    return Marker(
        _MARKER_KINDS[(header >> 52) - _MARKER_CODE_MIN],
        Location(lat / UNITS_PER_DEGREE, lon / UNITS_PER_DEGREE),
        parse_text(body[_MARKER_HEADER_BYTES:], bool(header >> 51 & 1)),
    )
