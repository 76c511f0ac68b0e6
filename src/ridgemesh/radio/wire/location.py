"""Where a handheld is: its relay, and the other relays that it hears."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError

ADDRESS_BITS = 13
ADDRESS_MASK = (1 << ADDRESS_BITS) - 1
# A relay id is the relay's index in the roster, modulo this. A shared id only causes false conflicts.
RELAY_ID_COUNT = 64
FOOTPRINT_COUNT_MAX = 3
DISTURBS_HANDHELD = 0x80  # The relay can break the frames that the handheld gets from its own relay.
DISTURBED_BY_HANDHELD = 0x40  # The handheld can break the frames that the relay receives.

_RELAY_FLAG = 0x8000


class Location(NamedTuple):
    """Each byte of `footprint` is a relay id with the two flags above."""

    relay: int
    footprint: bytes = b""


def encode_addresses(addresses: Sequence[int]) -> bytes:
    return struct.pack(f">{len(addresses)}H", *addresses)


def parse_addresses(data: bytes) -> tuple[int, ...]:
    return struct.unpack_from(f">{len(data) // 2}H", data)


def encode_located_address(address: int, location: Location | None, default_relay: int) -> bytes:
    """Encode `address`, whose three spare bits say which parts of `location` follow it."""
    if location is None:
        return address.to_bytes(2)
    value = len(location.footprint) << ADDRESS_BITS | address
    if location.relay == default_relay:
        return value.to_bytes(2) + location.footprint
    return encode_addresses((_RELAY_FLAG | value, location.relay)) + location.footprint


def parse_located_address(data: bytes, offset: int, default_relay: int) -> tuple[int, Location, int]:
    """Return the address at `offset`, its location, and the offset after them."""
    value, relay = int.from_bytes(data[offset : offset + 2]), default_relay
    offset += 2
    if value & _RELAY_FLAG:
        relay = int.from_bytes(data[offset : offset + 2]) & ADDRESS_MASK
        offset += 2
    end = offset + (value >> ADDRESS_BITS & FOOTPRINT_COUNT_MAX)
    if end > len(data):
        raise MalformedPacketError(f"located address ends at byte {end} of {len(data)}")
    return value & ADDRESS_MASK, Location(relay, data[offset:end]), end
