"""Bodies of the request, demands and grants items."""

import struct
from collections.abc import Iterable
from enum import IntFlag
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.radio.wire.location import (
    ADDRESS_BITS,
    ADDRESS_MASK,
    FOOTPRINT_COUNT_MAX,
    Location,
    encode_located_address,
    parse_located_address,
)

TICKS_PER_S = 100
START_MODULUS = 2**16

_GRANT = struct.Struct(">HHB")  # direction and address, start, size
GRANT_BYTES = _GRANT.size
_ANYCAST_FLAG = 0x8000
_INQUIRY_FLAG = 0x80
_DOWNWARD_FLAG = 0x80
_GRANT_STEP_BYTES = 2
_BACKLOG_STEP_BYTES = 4


class Direction(IntFlag):
    """The receivers for which a slot is kept free of interference."""

    UP = 1
    DOWN = 2


class Request(NamedTuple):
    """The header of a handheld's frame. The relay of `location` is the default next hop."""

    location: Location
    backlog_bytes: int  # What did not fit the frame, and needs a slot.
    is_inquiry: bool  # Asks for the proofs that any node in range has retained for the sender.
    is_anycast: bool  # Any relay that hears the frame clearly may take its packets.


class Demand(NamedTuple):
    """Bytes that wait to cross the link between `address` and its parent, the relay of `location`."""

    address: int
    location: Location
    is_downward: bool
    size_bytes: int


class Grant(NamedTuple):
    address: int
    direction: int
    start_tick: int  # Modulo START_MODULUS.
    size_bytes: int


def encode_backlog(size_bytes: int, flags: int = 0) -> bytes:
    return (flags | min(-(-size_bytes // _BACKLOG_STEP_BYTES), _DOWNWARD_FLAG - 1)).to_bytes()


def _parse_backlog(data: bytes) -> int:
    return int.from_bytes(data) % _DOWNWARD_FLAG * _BACKLOG_STEP_BYTES


def encode_request(request: Request) -> bytes:
    relay, footprint = request.location
    value = _ANYCAST_FLAG * request.is_anycast | len(footprint) << ADDRESS_BITS | relay
    backlog = encode_backlog(request.backlog_bytes, _INQUIRY_FLAG * request.is_inquiry).strip(b"\0")
    return value.to_bytes(2) + footprint + backlog


def parse_request(body: bytes) -> Request:
    value = int.from_bytes(body[:2])
    end = 2 + (value >> ADDRESS_BITS & FOOTPRINT_COUNT_MAX)
    if len(body) not in (end, end + 1):
        raise MalformedPacketError(f"request has {len(body)} bytes, expected {end} or {end + 1}")
    location = Location(value & ADDRESS_MASK, body[2:end])
    return Request(
        location,
        _parse_backlog(body[end:]),
        int.from_bytes(body[end:]) >= _INQUIRY_FLAG,
        bool(value & _ANYCAST_FLAG),
    )


def encode_demand(demand: Demand, sender: int) -> bytes:
    address = encode_located_address(demand.address, demand.location, sender)
    return address + encode_backlog(demand.size_bytes, _DOWNWARD_FLAG * demand.is_downward)


def parse_demands(body: bytes, sender: int, parent: int) -> list[Demand]:
    """Parse the sender's own backlog, which an empty `body` omits, and the demands that follow it."""
    backlog_bytes = _parse_backlog(body[:1])
    demands = [Demand(sender, Location(parent), False, backlog_bytes)] if backlog_bytes else []
    offset = 1
    while offset < len(body):
        address, location, offset = parse_located_address(body[:-1], offset, sender)
        size_bytes = _parse_backlog(body[offset : offset + 1])
        demands.append(Demand(address, location, body[offset] >= _DOWNWARD_FLAG, size_bytes))
        offset += 1
    return demands


def round_grant_bytes(size_bytes: int) -> int:
    return min(size_bytes + -size_bytes % _GRANT_STEP_BYTES, 255 * _GRANT_STEP_BYTES)


def encode_grants(grants: Iterable[Grant]) -> bytes:
    return b"".join(
        _GRANT.pack(direction << ADDRESS_BITS | address, start_tick, size_bytes // _GRANT_STEP_BYTES)
        for address, direction, start_tick, size_bytes in grants
    )


@cache_in_simulation(64)
def parse_grants(body: bytes) -> list[Grant]:
    if len(body) % GRANT_BYTES:
        raise MalformedPacketError(f"grants have {len(body)} bytes, which is no multiple of {GRANT_BYTES}")
    return [
        Grant(value & ADDRESS_MASK, value >> ADDRESS_BITS, start_tick, size * _GRANT_STEP_BYTES)
        for value, start_tick, size in _GRANT.iter_unpack(body)
    ]
