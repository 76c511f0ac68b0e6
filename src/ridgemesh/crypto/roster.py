"""The district's member list, signed by its authority and readable in place from a mapped file."""

import struct
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from enum import IntEnum
from mmap import mmap
from typing import NamedTuple

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.identity import SIGNATURE_BYTES, Identity, compute_address, verify_signature

FORMAT_VERSION = 1
MEMBER_COUNT_MAX = 8000  # Short addresses have 13 bits; 0 and the values above this are reserved.
NAME_BYTES_MAX = 48

_MAGIC = b"ridgemesh roster"
_HEADER = struct.Struct(">16sBIH")  # magic, format version, roster number, member count
_RECORD = struct.Struct(f">16s64sB?{NAME_BYTES_MAX}s{NAME_BYTES_MAX}s")
_ROLE_OFFSET = 80
_INDEX_ENTRY = struct.Struct(">16sH")  # address, short address; sorted


class Role(IntEnum):
    HANDHELD = 1
    RELAY = 2
    GATEWAY = 3
    COORDINATOR = 4
    OUTSIDER = 5  # Never listed in a roster.


_ROLES = {role.value: role for role in Role}


class Member(NamedTuple):
    """One roster record. `short_address` is its 1-based index and is never reassigned."""

    short_address: int
    address: bytes
    public_key: bytes
    role: Role
    is_revoked: bool
    call_sign: str
    team: str


def create_member(
    short_address: int, public_key: bytes, role: Role, call_sign: str, team: str = ""
) -> Member:
    for field, value in ("call sign", call_sign), ("team", team):
        if len(value.encode()) > NAME_BYTES_MAX:
            raise InputError(f"{field} {value!r} exceeds {NAME_BYTES_MAX} bytes")
    return Member(short_address, compute_address(public_key), public_key, role, False, call_sign, team)


def sign_roster(authority: Identity, number: int, members: Sequence[Member]) -> bytes:
    """Serialize `members`, which must be in short address order, as roster `number`."""
    if len(members) > MEMBER_COUNT_MAX:
        raise InputError(f"roster has {len(members)} members, exceeding {MEMBER_COUNT_MAX}")
    assert all(member.short_address == index for index, member in enumerate(members, 1))
    parts = [_HEADER.pack(_MAGIC, FORMAT_VERSION, number, len(members))]
    parts += (
        _RECORD.pack(m.address, m.public_key, m.role, m.is_revoked, m.call_sign.encode(), m.team.encode())
        for m in members
    )
    parts += sorted(_INDEX_ENTRY.pack(m.address, m.short_address) for m in members)
    body = b"".join(parts)
    return body + authority.sign(body)


class Roster:
    """A verified roster. Lookups read `data` and cache nothing, so a relay's copy stays on disk."""

    def __init__(self, data: bytes | mmap, authority_public_key: bytes) -> None:
        if len(data) < _HEADER.size + SIGNATURE_BYTES or data[: len(_MAGIC)] != _MAGIC:
            raise InputError("roster is truncated or is not a roster file")
        _, version, number, member_count = _HEADER.unpack_from(data)
        if version != FORMAT_VERSION:
            raise InputError(f"roster has format version {version}, expected {FORMAT_VERSION}")
        if not verify_signature(authority_public_key, data[-SIGNATURE_BYTES:], data[:-SIGNATURE_BYTES]):
            raise InputError("roster is corrupt or was not signed by this district's authority")
        self.number: int = number
        self._member_count: int = member_count
        self._data = data

    def __len__(self) -> int:
        return self._member_count

    def __iter__(self) -> Iterator[Member]:
        """Yield every record, revoked members included."""
        return map(self._read_record, range(1, self._member_count + 1))

    def get_member(self, short_address: int) -> Member | None:
        """Return the member at `short_address`, or None if it is unassigned or revoked."""
        if not 1 <= short_address <= self._member_count:
            return None
        member = self._read_record(short_address)
        return None if member.is_revoked else member

    def get_role(self, short_address: int) -> Role | None:
        """Return the role of `get_member(short_address)`, at a cost fit for every received frame."""
        if not 1 <= short_address <= self._member_count:
            return None
        offset = _HEADER.size + (short_address - 1) * _RECORD.size + _ROLE_OFFSET
        return None if self._data[offset + 1] else _ROLES[self._data[offset]]

    def find_member(self, address: bytes) -> Member | None:
        """Return the member with the 16-byte `address`, or None if it is unlisted or revoked."""
        index = bisect_left(range(self._member_count), (address, 0), key=self._read_index_entry)
        if index == self._member_count:
            return None
        found_address, short_address = self._read_index_entry(index)
        return self.get_member(short_address) if found_address == address else None

    def _read_record(self, short_address: int) -> Member:
        offset = _HEADER.size + (short_address - 1) * _RECORD.size
        address, public_key, role, is_revoked, *names = _RECORD.unpack_from(self._data, offset)
        call_sign, team = (name.rstrip(b"\0").decode() for name in names)
        return Member(short_address, address, public_key, Role(role), is_revoked, call_sign, team)

    def _read_index_entry(self, index: int) -> tuple[bytes, int]:
        offset = _HEADER.size + self._member_count * _RECORD.size + index * _INDEX_ENTRY.size
        address, short_address = _INDEX_ENTRY.unpack_from(self._data, offset)
        return address, short_address
