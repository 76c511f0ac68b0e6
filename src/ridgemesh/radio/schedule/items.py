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
TICK_S = 0.01
HOLDER_DEPTH_MAX = 5
DIRECT_DEPTH = 6  # Asks for a direct slot.
MISSING_PROOF_DEPTH = 7  # Passes on a `missed_frame_mask`, which takes the place of the size.
TREE_ID_MODULUS = 16
PROOF_FRAME_MODULUS = 4
ALL_PROOF_FRAMES = (1 << PROOF_FRAME_MODULUS) - 1

_TIMESTAMP_MODULUS = 64
_EXACT_BYTES_MAX = 128
_SIZE_STEP_BYTES = 3


class SlotKind(IntEnum):
    """What the slot's `address` does in it."""

    UP = 0  # Sends to its parent.
    DOWN = 1  # Receives from its parent.
    LOCAL = 2  # Sends to its own handhelds.
    REPORT = 3  # Sends to its parent in every cycle; the start is an offset in the cycle.
    BEACON = 4  # A gateway's; never granted.
    DIRECT = 5  # Sends a message to another handheld, which answers in the same slot.


class Request(NamedTuple):
    size_bytes: int
    tree_id: int
    missed_frame_mask: int  # A bit for the number of each frame that may have held an awaited proof.
    new_parent: int = 0  # The relay that has not acknowledged the sender's ATTACH.
    direct_bytes: int = 0  # The size of a direct slot, which is requested besides `size_bytes`.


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


def encode_size(size_bytes: int) -> int:
    excess_bytes = max(0, size_bytes - _EXACT_BYTES_MAX)
    return min(size_bytes - excess_bytes - (-excess_bytes // _SIZE_STEP_BYTES), 255)


def decode_size(code: int) -> int:
    return code + (_SIZE_STEP_BYTES - 1) * max(0, code - _EXACT_BYTES_MAX)


def round_size_bytes(size_bytes: int) -> int:
    """Return the next size that an item can express."""
    return decode_size(encode_size(size_bytes))


def encode_time(time_s: float) -> int:
    return round(time_s / TICK_S) & 0xFFFF


def decode_time_s(ticks: int, reference_s: float) -> float:
    """Return the time nearest to `reference_s` that `encode_time` maps to `ticks`."""
    reference_ticks = round(reference_s / TICK_S)
    return (reference_ticks + (ticks - reference_ticks + 0x8000) % 0x10000 - 0x8000) * TICK_S


def encode_timestamp(mesh_time_s: float, proof_frame_count: int) -> bytes:
    """Pack the low bits of the time with those of the number of frames that carried proofs to handhelds."""
    ticks = int(mesh_time_s / TICK_S) % _TIMESTAMP_MODULUS
    return bytes((proof_frame_count % PROOF_FRAME_MODULUS * _TIMESTAMP_MODULUS + ticks,))


def parse_proof_frame_count(timestamp: int) -> int:
    return timestamp // _TIMESTAMP_MODULUS


def compute_clock_lead_s(timestamp: int, mesh_time_s: float) -> float:
    """Return by how much `timestamp` is ahead of `mesh_time_s`, or 0 if it is behind or ambiguous."""
    range_s = _TIMESTAMP_MODULUS * TICK_S
    lead_s = (timestamp * TICK_S - mesh_time_s) % range_s
    return lead_s if lead_s < range_s / 3 else 0.0


def encode_request(request: Request) -> bytes:
    flags = request.missed_frame_mask * TREE_ID_MODULUS | request.tree_id
    return (
        _REQUEST.pack(encode_size(request.size_bytes), flags)
        + encode_size(request.direct_bytes).to_bytes(bool(request.direct_bytes))
        + request.new_parent.to_bytes(2 * bool(request.new_parent))
    )


def parse_request(body: bytes) -> Request | None:
    """The length of `body` tells which of the optional fields are present."""
    if not REQUEST_BYTES <= len(body) <= REQUEST_BYTES + 3:
        return None
    parent_offset = REQUEST_BYTES + (len(body) - REQUEST_BYTES) % 2
    return Request(
        decode_size(body[0]),
        body[1] % TREE_ID_MODULUS,
        body[1] // TREE_ID_MODULUS,
        int.from_bytes(body[parent_offset:]),
        decode_size(int.from_bytes(body[REQUEST_BYTES:parent_offset])),
    )


def encode_demands(demands: Iterable[Demand]) -> bytes:
    return b"".join(_DEMAND.pack(address << 3 | depth, encode_size(size)) for address, depth, size in demands)


@cache_in_simulation(64)
def parse_demands(body: bytes) -> list[Demand]:
    """Parse the body of an UP_SLOT item."""
    offsets = range(TIMESTAMP_BYTES, len(body) - DEMAND_BYTES + 1, DEMAND_BYTES)
    records = (_DEMAND.unpack_from(body, offset) for offset in offsets)
    return [Demand(head >> 3, head & 7, decode_size(size)) for head, size in records]


def encode_grants(grants: Iterable[Grant]) -> bytes:
    return b"".join(
        _GRANT.pack(
            grant.address << 3 | grant.kind, encode_time(grant.start_s), encode_size(grant.size_bytes)
        )
        for grant in grants
    )


def parse_grants(body: bytes, mesh_time_s: float) -> list[Grant]:
    """Parse the body of a DOWN_SLOT item."""
    grants = []
    for offset in range(TIMESTAMP_BYTES, len(body) - GRANT_BYTES + 1, GRANT_BYTES):
        head, ticks, size = _GRANT.unpack_from(body, offset)
        start_s = decode_time_s(ticks, 0 if head & 7 == SlotKind.REPORT else mesh_time_s)
        grants.append(Grant(head >> 3, head & 7, start_s, decode_size(size)))
    return grants
