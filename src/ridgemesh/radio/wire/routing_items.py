"""Bodies of the advertisement, beacon and solicitation items, and payloads of ROUTING packets."""

import struct
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.wire.location import ADDRESS_MASK, encode_addresses, parse_addresses

NONCE_BYTES = 4
DEPTH_MAX = 15
PATH_ID_COUNT = 256  # A path names relays by their index in the roster, modulo this.
ANY_RELAY = 0
NO_TIMESTAMP = 255
LINK_CLASS_STEP_DB = 4
LINK_CLASS_COUNT = 4

_ADVERTISEMENT = struct.Struct(">BBH")  # timestamp, cost, flags and root
ADVERTISEMENT_BYTES_MIN = _ADVERTISEMENT.size
_BEACON = struct.Struct(">4s5sBBB")  # timebase id, mesh time, boot id, path version, counts
_SOLICITATION = struct.Struct(">H4s")
_REPORT = struct.Struct(">HBBBB")  # parent, its margin, counts of children, roots and lost handhelds
_TICKS_PER_S = 200
MESH_TIME_MAX_S = 2**39 / _TICKS_PER_S  # Half of the field's range.
_COST_STEPS_PER_HOP = 8
_PAGE_COUNT_MODULUS = 8
_DENSITY_MAX = 62
_UPLINK_FLAG = 0x8000
_SCHEDULED_FLAG = 0x4000
_COMPLETE_FLAG = 0x2000


class Route(NamedTuple):
    """A relay's way to its root. `path` has the path id of each relay between them, the parent first."""

    root: int
    has_uplink: bool
    cost: float
    path: bytes


class Advertisement(NamedTuple):
    route: Route
    is_scheduled: bool
    is_complete: bool  # The frame had room for all its acknowledgements and proof notices.
    timestamp: int  # The tick at which a frame in a slot started, modulo NO_TIMESTAMP.


class Beacon(NamedTuple):
    timebase_id: bytes
    mesh_time_s: float
    boot_id: int
    path_version: int  # Changes when the sender or one of its ancestors restarts or changes its parent.
    pages: tuple[int, ...]  # Handhelds that should send an update, and gateways that may have failed.
    nonces: tuple[bytes, ...]  # Of the solicitations that it answers.
    density: int = 0  # The relays in the sender's range, rounded down to an even number.


class Solicitation(NamedTuple):
    target: int
    nonce: bytes


class RelayReport(NamedTuple):
    parent: int
    parent_margin_db: int
    children: tuple[int, ...]
    other_roots: tuple[int, ...]  # Of the relays in range.
    lost_handhelds: tuple[int, ...]
    links: bytes  # For each relay in range: its margin class (2 bits) and relay id.


def encode_advertisement(advertisement: Advertisement) -> bytes:
    route = advertisement.route
    flags = (
        _UPLINK_FLAG * route.has_uplink
        | _SCHEDULED_FLAG * advertisement.is_scheduled
        | _COMPLETE_FLAG * advertisement.is_complete
    )
    cost = min(round(route.cost * _COST_STEPS_PER_HOP), 255)
    return _ADVERTISEMENT.pack(advertisement.timestamp, cost, flags | route.root) + route.path


def parse_advertisement(body: bytes) -> Advertisement:
    if not 0 <= len(body) - _ADVERTISEMENT.size < DEPTH_MAX:
        raise MalformedPacketError(f"advertisement cannot have {len(body)} bytes")
    timestamp, cost, flags = _ADVERTISEMENT.unpack_from(body)
    path = body[_ADVERTISEMENT.size :]
    route = Route(flags & ADDRESS_MASK, bool(flags & _UPLINK_FLAG), cost / _COST_STEPS_PER_HOP, path)
    return Advertisement(route, bool(flags & _SCHEDULED_FLAG), bool(flags & _COMPLETE_FLAG), timestamp)


def encode_beacon(beacon: Beacon) -> bytes:
    ticks = min(int(beacon.mesh_time_s * _TICKS_PER_S), 2**40 - 1).to_bytes(5)
    counts = min(beacon.density, _DENSITY_MAX) // 2 * _PAGE_COUNT_MODULUS + len(beacon.pages)
    header = _BEACON.pack(beacon.timebase_id, ticks, beacon.boot_id, beacon.path_version, counts)
    return header + encode_addresses(beacon.pages) + b"".join(beacon.nonces)


def parse_beacon(body: bytes) -> Beacon:
    if len(body) < _BEACON.size:
        raise MalformedPacketError(f"beacon has {len(body)} bytes, fewer than {_BEACON.size}")
    timebase_id, ticks, boot_id, path_version, counts = _BEACON.unpack_from(body)
    half_density, page_count = divmod(counts, _PAGE_COUNT_MODULUS)
    nonce_offset = _BEACON.size + 2 * page_count
    if len(body) < nonce_offset or (len(body) - nonce_offset) % NONCE_BYTES:
        raise MalformedPacketError(f"beacon with {page_count=} cannot have {len(body)} bytes")
    return Beacon(
        timebase_id,
        int.from_bytes(ticks) / _TICKS_PER_S,
        boot_id,
        path_version,
        parse_addresses(body[_BEACON.size : nonce_offset]),
        tuple(body[offset : offset + NONCE_BYTES] for offset in range(nonce_offset, len(body), NONCE_BYTES)),
        2 * half_density,
    )


def encode_solicitation(solicitation: Solicitation) -> bytes:
    return _SOLICITATION.pack(*solicitation)


def parse_solicitation(body: bytes) -> Solicitation:
    if len(body) != _SOLICITATION.size:
        raise MalformedPacketError(f"solicitation has {len(body)} bytes, expected {_SOLICITATION.size}")
    return Solicitation(*_SOLICITATION.unpack(body))


def encode_relay_report(report: RelayReport) -> bytes:
    lists = report.children, report.other_roots, report.lost_handhelds
    header = _REPORT.pack(report.parent, report.parent_margin_db, *map(len, lists))
    return header + b"".join(map(encode_addresses, lists)) + report.links


def parse_relay_report(payload: bytes) -> RelayReport:
    if len(payload) < _REPORT.size:
        raise MalformedPacketError(f"relay report has {len(payload)} bytes, fewer than {_REPORT.size}")
    parent, margin_db, *counts = _REPORT.unpack_from(payload)
    offset, lists = _REPORT.size, []
    for count in counts:
        lists.append(parse_addresses(payload[offset : offset + 2 * count]))
        offset += 2 * count
    if offset > len(payload):
        raise MalformedPacketError(f"relay report with {counts=} cannot have {len(payload)} bytes")
    return RelayReport(parent, margin_db, lists[0], lists[1], lists[2], payload[offset:])
