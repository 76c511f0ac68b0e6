"""Bodies of the control items that request, report and grant slots."""

import struct
from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

from ridgemesh.core.result_cache import cache_in_simulation

_REQUEST = struct.Struct(">BB")
_DEMAND = struct.Struct(">HB")
_GRANT = struct.Struct(">HHB")
REQUEST_BYTES = _REQUEST.size
DEMAND_BYTES = _DEMAND.size
GRANT_BYTES = _GRANT.size
TIMESTAMP_BYTES = 1
HOLDER_DEPTH_MAX = 6
MISSING_PROOF_DEPTH = 7  # Asks the gateway for a proof that it sent to one of its own handhelds.
TREE_ID_MODULUS = 127
PROOF_FRAME_MODULUS = 4

_TIMESTAMP_MODULUS = 64
_TICK_S = 0.01
_MISSING_PROOF_FLAG = 0x80


class SlotKind(IntEnum):
    """What the slot's `address` does in it."""

    UP = 0  # Sends to its parent.
    DOWN = 1  # Receives from its parent.
    LOCAL = 2  # Sends to its own handhelds.
    REPORT = 3  # Sends to its parent in every cycle; the start is an offset in the cycle.
    BEACON = 4  # A gateway's; never granted.


class Request(NamedTuple):
    size_bytes: int
    tree_id: int
    is_proof_missing: bool


class Demand(NamedTuple):
    """Bytes that wait at `address` to go up or, with a `holder_depth`, at that relay to go down to it."""

    address: int
    holder_depth: int
    size_bytes: int


class Grant(NamedTuple):
    address: int
    kind: int
    start_s: float
    size_bytes: int


def _encode_size(size_bytes: int) -> int:
    return min(-(-size_bytes // 2), 255)


def encode_time(time_s: float) -> int:
    return round(time_s / _TICK_S) & 0xFFFF


def decode_time_s(ticks: int, reference_s: float) -> float:
    """Return the time nearest to `reference_s` that `encode_time` maps to `ticks`."""
    reference_ticks = round(reference_s / _TICK_S)
    return (reference_ticks + (ticks - reference_ticks + 0x8000) % 0x10000 - 0x8000) * _TICK_S


def encode_timestamp(mesh_time_s: float, proof_frame_count: int) -> bytes:
    """Pack the low bits of the time with those of the number of frames that carried proofs to handhelds."""
    ticks = int(mesh_time_s / _TICK_S) % _TIMESTAMP_MODULUS
    return bytes((proof_frame_count % PROOF_FRAME_MODULUS * _TIMESTAMP_MODULUS + ticks,))


def parse_proof_frame_count(timestamp: int) -> int:
    return timestamp // _TIMESTAMP_MODULUS


def compute_clock_lead_s(timestamp: int, mesh_time_s: float) -> float:
    """Return by how much `timestamp` is ahead of `mesh_time_s`, or 0 if it is behind or ambiguous."""
    range_s = _TIMESTAMP_MODULUS * _TICK_S
    lead_s = (timestamp * _TICK_S - mesh_time_s) % range_s
    return lead_s if lead_s < range_s / 3 else 0.0


def encode_request(request: Request) -> bytes:
    flags = _MISSING_PROOF_FLAG * request.is_proof_missing
    return _REQUEST.pack(_encode_size(request.size_bytes), flags | request.tree_id)


def parse_request(body: bytes) -> Request | None:
    if len(body) != REQUEST_BYTES:
        return None
    return Request(2 * body[0], body[1] & ~_MISSING_PROOF_FLAG, bool(body[1] & _MISSING_PROOF_FLAG))


def encode_demands(demands: Iterable[Demand]) -> bytes:
    return b"".join(
        _DEMAND.pack(address << 3 | depth, _encode_size(size)) for address, depth, size in demands
    )


@cache_in_simulation(64)
def parse_demands(body: bytes) -> list[Demand]:
    """Parse the body of an UP_SLOT item."""
    offsets = range(TIMESTAMP_BYTES, len(body) - DEMAND_BYTES + 1, DEMAND_BYTES)
    records = (_DEMAND.unpack_from(body, offset) for offset in offsets)
    return [Demand(head >> 3, head & 7, 2 * size) for head, size in records]


def encode_grants(grants: Iterable[Grant]) -> bytes:
    return b"".join(
        _GRANT.pack(
            grant.address << 3 | grant.kind, encode_time(grant.start_s), _encode_size(grant.size_bytes)
        )
        for grant in grants
    )


def parse_grants(body: bytes, mesh_time_s: float) -> list[Grant]:
    """Parse the body of a DOWN_SLOT item."""
    grants = []
    for offset in range(TIMESTAMP_BYTES, len(body) - GRANT_BYTES + 1, GRANT_BYTES):
        head, ticks, size = _GRANT.unpack_from(body, offset)
        start_s = decode_time_s(ticks, 0 if head & 7 == SlotKind.REPORT else mesh_time_s)
        grants.append(Grant(head >> 3, head & 7, start_s, 2 * size))
    return grants
