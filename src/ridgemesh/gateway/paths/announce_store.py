"""Handhelds' signed announces on flash. A lost one costs airtime, never correctness."""

import struct
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NamedTuple

from ridgemesh.backbone.announce import Announce, assemble_announce, create_announce, encode_app_data
from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import Flash
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.roster import Member
from ridgemesh.gateway.whitelist.journal import (
    CHECKSUM_BYTES,
    JOURNAL_END_OFFSET,
    append_checksum,
    has_valid_checksum,
)

ANNOUNCES_END_OFFSET = 951_600  # Up to release 0.7.0, the flash had copies of SOS alerts from here.

_PRESIGNED_TIME_S = 0  # A handheld's own announces count from 1, so each supersedes the presigned one.
_SLOT = struct.Struct(">8sI?64s")  # address prefix, then a `StoredAnnounce`
_SLOT_BYTES = _SLOT.size + CHECKSUM_BYTES
_SLOT_COUNT = (ANNOUNCES_END_OFFSET - JOURNAL_END_OFFSET) // _SLOT_BYTES
_INDEX_MODULUS = 2535  # The slot count of release 0.2.0, whose announces thus keep their slots.
_WAY_COUNT = 3


class StoredAnnounce(NamedTuple):
    """The parts of a handheld's announce that the roster lacks. A greater value supersedes a lesser one."""

    emission_time_s: int
    is_published: bool  # A gateway has sent it for rebroadcast, so downstream hubs know the destination.
    signature: bytes

    @property
    def is_presigned(self) -> bool:
        return self.emission_time_s == _PRESIGNED_TIME_S

    def to_announce(self, member: Member) -> Announce:
        """Include the call sign only if the signature covers it, which is how a handheld opts in."""
        fields = member.public_key, self.emission_time_s, self.signature
        anonymous = assemble_announce(*fields)
        return (
            anonymous
            if anonymous.is_valid()
            else assemble_announce(*fields, encode_app_data(member.call_sign))
        )


def presign_announces(identities: Mapping[int, Identity]) -> bytes:
    """Return an anonymous announce's signature at the index of each short address, and zeros elsewhere."""
    return b"".join(
        create_announce(identities[address], _PRESIGNED_TIME_S).signature
        if address in identities
        else bytes(SIGNATURE_BYTES)
        for address in range(max(identities, default=0) + 1)
    )


def _list_offsets(member: Member) -> list[int]:
    """Return the slots that may hold the announce. Up to `_SLOT_COUNT` members, each gets its first."""
    indexes = range(member.short_address, member.short_address + _WAY_COUNT)
    return [JOURNAL_END_OFFSET + index % _INDEX_MODULUS % _SLOT_COUNT * _SLOT_BYTES for index in indexes]


class AnnounceStore:
    """A cache by short address, with linear probing. Writes become durable with the journal's next sync."""

    def __init__(self, flash: Flash, read_presigned: Callable[[int, int], bytes] | None = None) -> None:
        """`read_presigned(offset, size_bytes)` returns a part of the result of `presign_announces`."""
        self._read_presigned = read_presigned
        self.written_bytes = 0
        self._flash = flash
        self._unstored: tuple[bytes, StoredAnnounce] | None = None  # The last one that the flash refused.

    def load_announce(self, member: Member) -> StoredAnnounce | None:
        unstored = self._unstored[1] if self._unstored and self._unstored[0] == member.address else None
        with suppress(StorageError):
            return max(filter(None, (self._find_slot(member)[1], unstored)), default=None)
        return unstored

    def save_announce(self, member: Member, announce: StoredAnnounce) -> None:
        """Store the verified `announce`, unless the stored one is at least as new."""
        try:
            offset, stored = self._find_slot(member)
            if stored is None or stored < announce:
                self._flash.write(offset, append_checksum(_SLOT.pack(member.address, *announce)))
                self.written_bytes += _SLOT_BYTES
        except StorageError:
            if not announce.is_presigned:  # Every sweep would replace it with that of another handheld.
                self._unstored = member.address, max(announce, self.load_announce(member) or announce)

    def save_presigned_announce(self, member: Member) -> None:
        """Store the announce from `presign_announces`, if it is valid and no other is stored."""
        offset = member.short_address * SIGNATURE_BYTES
        signature = self._read_presigned(offset, SIGNATURE_BYTES) if self._read_presigned else b""
        if any(signature) and self.load_announce(member) is None:
            announce = StoredAnnounce(_PRESIGNED_TIME_S, False, signature)
            if announce.to_announce(member).is_valid():
                self.save_announce(member, announce)

    def _find_slot(self, member: Member) -> tuple[int, StoredAnnounce | None]:
        """Return the offset and announce of `member`, or else the offset at which to store one."""
        offsets, free_offsets = _list_offsets(member), []
        for offset in offsets:
            data = self._flash.read(offset, _SLOT_BYTES)
            prefix, *fields = _SLOT.unpack_from(data)
            if not has_valid_checksum(data):
                free_offsets.append(offset)
            elif member.address.startswith(prefix):
                return offset, StoredAnnounce(*fields)
        return (free_offsets or offsets)[0], None
