"""Bodies of the beacon and solicitation items, and of ATTACH packets."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.result_cache import cache_in_simulation

NONCE_BYTES = 4
UNKNOWN_TREE_LOAD = 0
DEPTH_MAX = 15
ANY_RELAY = 0

_BEACON = struct.Struct(">4s5sHBBB")  # timebase id, mesh time, boot id, cost, tree load, flags and depth
BEACON_BYTES_MIN = _BEACON.size
_SOLICITATION = struct.Struct(">H4s")
_TICKS_PER_S = 200
MESH_TIME_MAX_S = 2**39 / _TICKS_PER_S  # Half of the field's range.
_COST_STEPS_PER_HOP = 8
_LOAD_PER_STEP = 2
_UPLINK_FLAG = 0x80
_SCHEDULED_FLAG = 0x40
_DENSE_FLAG = 0x20
_TURNS_FLAG = 0x10


class Beacon(NamedTuple):
    """`ancestors` runs from the sender's parent to the root; `nonces` echoes solicitations.

    `tree_load` counts the handhelds of the sender's tree, and those behind a relay twice.
    """

    timebase_id: bytes
    mesh_time_s: float
    boot_id: int
    cost: float
    tree_load: int
    has_uplink: bool
    is_scheduled: bool
    is_dense: bool  # The sender hears more relays than its neighbor table holds.
    ancestors: tuple[int, ...]
    nonces: tuple[bytes, ...]
    uses_turns: bool = False  # The sender and its children follow the `DenseCycle`.


class Solicitation(NamedTuple):
    target: int
    nonce: bytes


def encode_addresses(addresses: Sequence[int]) -> bytes:
    return struct.pack(f">{len(addresses)}H", *addresses)


def parse_addresses(data: bytes) -> tuple[int, ...]:
    return struct.unpack_from(f">{len(data) // 2}H", data)


def encode_beacon(beacon: Beacon) -> bytes:
    header = _BEACON.pack(
        beacon.timebase_id,
        int(beacon.mesh_time_s * _TICKS_PER_S).to_bytes(5),
        beacon.boot_id,
        min(round(beacon.cost * _COST_STEPS_PER_HOP), 255),
        min(beacon.tree_load // _LOAD_PER_STEP, 255),
        _UPLINK_FLAG * beacon.has_uplink
        | _SCHEDULED_FLAG * beacon.is_scheduled
        | _DENSE_FLAG * beacon.is_dense
        | _TURNS_FLAG * beacon.uses_turns
        | len(beacon.ancestors),
    )
    return header + encode_addresses(beacon.ancestors) + b"".join(beacon.nonces)


@cache_in_simulation(64)
def parse_beacon(body: bytes) -> Beacon:
    if len(body) < _BEACON.size:
        raise MalformedPacketError(f"beacon has {len(body)} bytes, fewer than {_BEACON.size}")
    timebase_id, ticks, boot_id, cost, load, flags = _BEACON.unpack_from(body)
    nonce_offset = _BEACON.size + 2 * (flags & DEPTH_MAX)
    if len(body) < nonce_offset or (len(body) - nonce_offset) % NONCE_BYTES:
        raise MalformedPacketError(f"beacon of depth {flags & DEPTH_MAX} cannot have {len(body)} bytes")
    return Beacon(
        timebase_id,
        int.from_bytes(ticks) / _TICKS_PER_S,
        boot_id,
        cost / _COST_STEPS_PER_HOP,
        load * _LOAD_PER_STEP,
        bool(flags & _UPLINK_FLAG),
        bool(flags & _SCHEDULED_FLAG),
        bool(flags & _DENSE_FLAG),
        parse_addresses(body[_BEACON.size : nonce_offset]),
        tuple(body[offset : offset + NONCE_BYTES] for offset in range(nonce_offset, len(body), NONCE_BYTES)),
        bool(flags & _TURNS_FLAG),
    )


def encode_solicitation(solicitation: Solicitation) -> bytes:
    return _SOLICITATION.pack(*solicitation)


def parse_solicitation(body: bytes) -> Solicitation:
    if len(body) != _SOLICITATION.size:
        raise MalformedPacketError(f"solicitation has {len(body)} bytes, expected {_SOLICITATION.size}")
    return Solicitation(*_SOLICITATION.unpack(body))
