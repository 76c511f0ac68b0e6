"""Advertisements, beacons and solicitations, and the payloads of ROUTING packets."""

import math
import struct
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.protocol import PROTOCOL_VERSION
from ridgemesh.radio.wire.addresses import (
    encode_addresses,
    encode_compact_address,
    parse_addresses,
    parse_compact_address,
)

NONCE_BYTES = 4
DEPTH_MAX = 15
PATH_ID_COUNT = 256  # A path names relays by their index in the roster, modulo this.
ANY_RELAY = 0
ADVERTISEMENT_BYTES = 2
FULL_LEVEL = 7.5  # The highest congestion level, at which a relay refuses new messages.
UPTIME_STEP_S = 8
UPTIME_MAX_S = 255 * UPTIME_STEP_S
INTERVAL_STEP_S = 4
INTERVAL_MAX_S = 255 * INTERVAL_STEP_S
SEQUENCE_AGE_MAX_S = 0xFFF  # Encodes the sequence number 0. A lower number than the true one is safe.
REQUEST_AGE_MAX_S = 0xFF
SEQUENCE_CODE_COUNT = 128

# timebase id, protocol version, mesh time, uptime, interval, path version, counts, flags and sequence age
_BEACON = struct.Struct(">4sBIBBBBH")
_LACKS_COMMAND_FLAG = 0x8000
_SECONDARY_ROUTE_FLAG = 0x4000
_SEQUENCE_REQUEST_FLAG = 0x2000
_HEARS_NO_RELAY_FLAG = 0x1000
_SOLICITATION = struct.Struct(">BH4s")  # protocol version, target, nonce
_REPORT = struct.Struct(">HB")  # parent, child count
_TICKS_PER_S = 4
MESH_TIME_MAX_S = 2**31 / _TICKS_PER_S  # Half of the field's range: 17 years.
_COST_STEPS_PER_HOP = 4
_COST_MASK = 0x7F
_UPLINK_FLAG = 0x80
_CONGESTION_STEPS_PER_LEVEL = 2
_INTERFERENCE_STEP = 0.05
_SEQUENCE_CODE_MARKER = 15  # In the field of the interference.
# The 128 codes must also cover a frame's lifetime of 28 s, and the difference between two clocks.
_CODE_AGE_MAX_S = 90
_CODE_LEAD_MAX_S = 4


class Advertisement(NamedTuple):
    """Part of every frame of a relay. A `sequence_code` replaces `cost` and `interference`."""

    has_uplink: bool = False
    cost: float = 0.0  # To the root, in perfect hops.
    congestion_level: float = 0.0
    interference: float = 0.0  # The share of its strong neighbors' frames that the relay misses.
    sequence_code: int | None = None


class SequenceRequest(NamedTuple):
    """Asks the relay `target` for a sequence number that is less than `age_s` older than the beacon."""

    target: int
    age_s: int


class Beacon(NamedTuple):
    timebase_id: bytes
    mesh_time_s: float
    uptime_s: float  # Saturates at UPTIME_MAX_S.
    interval_s: float  # The longest time between two of the sender's frames, before `time_scale`.
    path_version: int  # Changes when the sender or one of its ancestors restarts or changes its parent.
    root: int
    path: bytes  # The path id of each relay between the sender and the root, the parent first.
    paging_requests: tuple[
        int, ...
    ] = ()  # Handhelds that should send an update, and gateways that may have failed.
    nonces: tuple[bytes, ...] = ()  # Of the solicitations that it answers.
    lacks_command: bool = False  # The root's uplink reaches no coordinator.
    has_secondary_route: bool = False  # The sender has a route to such a root of another tree.
    sequence_age_s: int = SEQUENCE_AGE_MAX_S
    sequence_request: SequenceRequest | None = None
    hears_no_relay: bool = False  # The sender has no relay in range, or its receiver has failed.

    @property
    def sequence_number(self) -> int:
        is_known = self.sequence_age_s < SEQUENCE_AGE_MAX_S
        return max(int(self.mesh_time_s) - self.sequence_age_s, 0) * is_known


class Solicitation(NamedTuple):
    target: int
    nonce: bytes


class RelayReport(NamedTuple):
    parent: int
    children: tuple[int, ...]
    lost_handhelds: tuple[int, ...]


def encode_advertisement(advertisement: Advertisement) -> bytes:
    cost = min(round(advertisement.cost * _COST_STEPS_PER_HOP), _COST_MASK)
    level = round(advertisement.congestion_level * _CONGESTION_STEPS_PER_LEVEL)
    interference = min(round(advertisement.interference / _INTERFERENCE_STEP), _SEQUENCE_CODE_MARKER - 1)
    if advertisement.sequence_code is not None:
        cost, interference = advertisement.sequence_code, _SEQUENCE_CODE_MARKER
    return bytes((_UPLINK_FLAG * advertisement.has_uplink | cost, level << 4 | interference))


def parse_advertisement(body: bytes) -> Advertisement:
    """An advertisement with a sequence code gets the highest cost, which counts only for a new neighbor."""
    route, load = body[0], body[1]
    has_code = load & 15 == _SEQUENCE_CODE_MARKER
    return Advertisement(
        bool(route & _UPLINK_FLAG),
        (_COST_MASK if has_code else route & _COST_MASK) / _COST_STEPS_PER_HOP,
        (load >> 4) / _CONGESTION_STEPS_PER_LEVEL,
        0.0 if has_code else (load & 15) * _INTERFERENCE_STEP,
        route & _COST_MASK if has_code else None,
    )


def encode_sequence_code(sequence_number: int, mesh_time_s: float, time_scale: float) -> int | None:
    """Return the low bits of `sequence_number`, or None if they would be ambiguous at `mesh_time_s`."""
    step_s = math.ceil(time_scale)
    is_recent = mesh_time_s - sequence_number < _CODE_AGE_MAX_S * step_s
    return sequence_number // step_s % SEQUENCE_CODE_COUNT if is_recent else None


def parse_sequence_code(code: int, mesh_time_s: float, time_scale: float) -> int:
    """Return the latest sequence number with `code` that a frame at `mesh_time_s` can have."""
    step_s = math.ceil(time_scale)
    latest_step = int(mesh_time_s) // step_s + _CODE_LEAD_MAX_S
    return max(latest_step - (latest_step - code) % SEQUENCE_CODE_COUNT, 0) * step_s


def _check_version(version: int) -> None:
    if version != PROTOCOL_VERSION:
        raise MalformedPacketError(f"frame has protocol {version=}, expected {PROTOCOL_VERSION}")


def encode_beacon(beacon: Beacon) -> bytes:
    request = beacon.sequence_request
    flags = _LACKS_COMMAND_FLAG * beacon.lacks_command | _SECONDARY_ROUTE_FLAG * beacon.has_secondary_route
    flags |= _SEQUENCE_REQUEST_FLAG * bool(request) | _HEARS_NO_RELAY_FLAG * beacon.hears_no_relay
    header = _BEACON.pack(
        beacon.timebase_id,
        PROTOCOL_VERSION,
        min(int(beacon.mesh_time_s * _TICKS_PER_S), 2**32 - 1),
        int(min(beacon.uptime_s, UPTIME_MAX_S) / UPTIME_STEP_S),
        round(beacon.interval_s / INTERVAL_STEP_S),
        beacon.path_version,
        len(beacon.paging_requests) << 4 | len(beacon.path),
        flags | beacon.sequence_age_s,
    )
    if request:
        header += encode_compact_address(request.target) + request.age_s.to_bytes()
    route = encode_compact_address(beacon.root) + beacon.path
    return header + route + encode_addresses(beacon.paging_requests) + b"".join(beacon.nonces)


def parse_beacon(body: bytes) -> Beacon:
    try:
        timebase_id, version, ticks, uptime, interval, path_version, counts, flags = _BEACON.unpack_from(body)
        _check_version(version)
        request, root_offset = None, _BEACON.size
        if flags & _SEQUENCE_REQUEST_FLAG:
            target, age_offset = parse_compact_address(body, _BEACON.size)
            request, root_offset = SequenceRequest(target, body[age_offset]), age_offset + 1
        root, path_offset = parse_compact_address(body, root_offset)
    except (struct.error, IndexError) as error:
        raise MalformedPacketError(f"beacon of {len(body)} bytes is truncated") from error
    paging_count, depth = divmod(counts, 16)
    paging_offset = path_offset + depth
    nonce_offset = paging_offset + 2 * paging_count
    if len(body) < nonce_offset or (len(body) - nonce_offset) % NONCE_BYTES or depth >= DEPTH_MAX:
        raise MalformedPacketError(f"beacon with {paging_count=} and {depth=} cannot have {len(body)} bytes")
    return Beacon(
        timebase_id,
        ticks / _TICKS_PER_S,
        uptime * UPTIME_STEP_S,
        max(interval, 1) * INTERVAL_STEP_S,
        path_version,
        root,
        body[path_offset:paging_offset],
        parse_addresses(body[paging_offset:nonce_offset]),
        tuple(body[offset : offset + NONCE_BYTES] for offset in range(nonce_offset, len(body), NONCE_BYTES)),
        bool(flags & _LACKS_COMMAND_FLAG),
        bool(flags & _SECONDARY_ROUTE_FLAG),
        flags & SEQUENCE_AGE_MAX_S,
        request,
        bool(flags & _HEARS_NO_RELAY_FLAG),
    )


def encode_solicitation(solicitation: Solicitation) -> bytes:
    return _SOLICITATION.pack(PROTOCOL_VERSION, *solicitation)


def parse_solicitation(body: bytes) -> Solicitation:
    if len(body) != _SOLICITATION.size:
        raise MalformedPacketError(f"solicitation has {len(body)} bytes, expected {_SOLICITATION.size}")
    version, target, nonce = _SOLICITATION.unpack(body)
    _check_version(version)
    return Solicitation(target, nonce)


def encode_relay_report(report: RelayReport) -> bytes:
    header = _REPORT.pack(report.parent, len(report.children))
    return header + encode_addresses(report.children + report.lost_handhelds)


def parse_relay_report(payload: bytes) -> RelayReport:
    if len(payload) < _REPORT.size:
        raise MalformedPacketError(f"relay report has {len(payload)} bytes, fewer than {_REPORT.size}")
    parent, child_count = _REPORT.unpack_from(payload)
    addresses = parse_addresses(payload[_REPORT.size :])
    if len(addresses) < child_count:
        raise MalformedPacketError(f"relay report with {child_count=} cannot have {len(payload)} bytes")
    return RelayReport(parent, addresses[:child_count], addresses[child_count:])
