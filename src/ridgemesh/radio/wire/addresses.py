"""Short addresses on the wire. Frames use one byte for the lowest ones, which rosters give to relays."""

import struct
from collections.abc import Sequence

from ridgemesh.crypto.roster import Role

ADDRESS_BITS = 13
ADDRESS_MASK = (1 << ADDRESS_BITS) - 1

_LONG_PREFIX = 0xE0
_HIGHEST_ADDRESS_CODE = _LONG_PREFIX - 1  # Stands for ADDRESS_MASK, the address of `command`.


def get_address_rank(role: Role) -> int:
    """Return the order in which new members should get addresses: those that most frames name come first."""
    return {Role.COORDINATOR: 1, Role.HANDHELD: 2}.get(role, 0)


def encode_addresses(addresses: Sequence[int]) -> bytes:
    return struct.pack(f">{len(addresses)}H", *addresses)


def parse_addresses(data: bytes) -> tuple[int, ...]:
    return struct.unpack_from(f">{len(data) // 2}H", data)


def encode_compact_address(address: int) -> bytes:
    if address == ADDRESS_MASK:
        return _HIGHEST_ADDRESS_CODE.to_bytes()
    return (
        address.to_bytes() if address < _HIGHEST_ADDRESS_CODE else (_LONG_PREFIX << 8 | address).to_bytes(2)
    )


def parse_compact_address(data: bytes, offset: int) -> tuple[int, int]:
    """Return the address at `offset` and the offset after it. Raise `IndexError` past the end of `data`."""
    code = data[offset]
    if code >= _LONG_PREFIX:
        return (code << 8 | data[offset + 1]) & ADDRESS_MASK, offset + 2
    return ADDRESS_MASK if code == _HIGHEST_ADDRESS_CODE else code, offset + 1
