"""Advertisements, beacons and solicitations, and the payloads of ROUTING packets."""

import struct
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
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
NO_COMMAND_NONCE = bytes(NONCE_BYTES)  # In a beacon: the root's uplink reaches no coordinator.
SECONDARY_ROUTE_NONCE = (1).to_bytes(NONCE_BYTES)  # The sender has a route to such a root of another tree.
ADVERTISEMENT_BYTES = 2
FULL_LEVEL = 7.5  # The highest congestion level, at which a relay refuses new messages.
UPTIME_STEP_S = 8
UPTIME_MAX_S = 255 * UPTIME_STEP_S
INTERVAL_STEP_S = 4
INTERVAL_MAX_S = 255 * INTERVAL_STEP_S

_BEACON = struct.Struct(">4sIBBBB")  # timebase id, mesh time, uptime, interval, path version, counts
_SOLICITATION = struct.Struct(">H4s")
_REPORT = struct.Struct(">HB")  # parent, child count
_TICKS_PER_S = 4
MESH_TIME_MAX_S = 2**31 / _TICKS_PER_S  # Half of the field's range: 17 years.
_COST_STEPS_PER_HOP = 4
_COST_MASK = 0x7F
_UPLINK_FLAG = 0x80
_CONGESTION_STEPS_PER_LEVEL = 2
_INTERFERENCE_STEP = 0.05


class Advertisement(NamedTuple):
    """In every frame of a relay."""

    has_uplink: bool = False
    cost: float = 0.0  # To the root, in perfect hops.
    congestion_level: float = 0.0
    interference: float = 0.0  # The share of its strong neighbors' frames that the relay misses.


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
    interference = min(round(advertisement.interference / _INTERFERENCE_STEP), 15)
    return bytes((_UPLINK_FLAG * advertisement.has_uplink | cost, level << 4 | interference))


def parse_advertisement(body: bytes) -> Advertisement:
    route, load = body[0], body[1]
    return Advertisement(
        bool(route & _UPLINK_FLAG),
        (route & _COST_MASK) / _COST_STEPS_PER_HOP,
        (load >> 4) / _CONGESTION_STEPS_PER_LEVEL,
        (load & 15) * _INTERFERENCE_STEP,
    )


def encode_beacon(beacon: Beacon) -> bytes:
    header = _BEACON.pack(
        beacon.timebase_id,
        min(int(beacon.mesh_time_s * _TICKS_PER_S), 2**32 - 1),
        int(min(beacon.uptime_s, UPTIME_MAX_S) / UPTIME_STEP_S),
        round(beacon.interval_s / INTERVAL_STEP_S),
        beacon.path_version,
        len(beacon.paging_requests) << 4 | len(beacon.path),
    )
    route = encode_compact_address(beacon.root) + beacon.path
    return header + route + encode_addresses(beacon.paging_requests) + b"".join(beacon.nonces)


def parse_beacon(body: bytes) -> Beacon:
    try:
        timebase_id, ticks, uptime, interval, path_version, counts = _BEACON.unpack_from(body)
        root, path_offset = parse_compact_address(body, _BEACON.size)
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
    )


def encode_solicitation(solicitation: Solicitation) -> bytes:
    return _SOLICITATION.pack(*solicitation)


def parse_solicitation(body: bytes) -> Solicitation:
    if len(body) != _SOLICITATION.size:
        raise MalformedPacketError(f"solicitation has {len(body)} bytes, expected {_SOLICITATION.size}")
    return Solicitation(*_SOLICITATION.unpack(body))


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
