"""Handhelds' signed announces on flash. A lost one costs airtime, never correctness."""

import struct
from contextlib import suppress
from typing import NamedTuple

from ridgemesh.backbone.announce import Announce, assemble_announce, encode_app_data
from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import FLASH_SIZE_BYTES, Flash
from ridgemesh.crypto.roster import Member
from ridgemesh.gateway.journal import CHECKSUM_BYTES, JOURNAL_END_OFFSET, append_checksum, has_valid_checksum

_SLOT = struct.Struct(">8sI?64s")  # address prefix, then a `StoredAnnounce`
_SLOT_BYTES = _SLOT.size + CHECKSUM_BYTES
_SLOT_COUNT = (FLASH_SIZE_BYTES - JOURNAL_END_OFFSET) // _SLOT_BYTES


class StoredAnnounce(NamedTuple):
    """The parts of a handheld's announce that the roster lacks. A greater value supersedes a lesser one."""

    emission_time_s: int
    is_published: bool  # A gateway has sent it for rebroadcast, so downstream hubs know the destination.
    signature: bytes

    def to_announce(self, member: Member) -> Announce:
        """Include the call sign only if the signature covers it, which is how a handheld opts in."""
        fields = member.public_key, self.emission_time_s, self.signature
        anonymous = assemble_announce(*fields)
        return (
            anonymous
            if anonymous.is_valid()
            else assemble_announce(*fields, encode_app_data(member.call_sign))
        )


def _get_offset(member: Member) -> int:
    return JOURNAL_END_OFFSET + member.short_address % _SLOT_COUNT * _SLOT_BYTES


class AnnounceStore:
    """A direct-mapped cache by short address. Writes become durable with the journal's next sync."""

    def __init__(self, flash: Flash) -> None:
        self.written_bytes = 0
        self._flash = flash

    def load_announce(self, member: Member) -> StoredAnnounce | None:
        with suppress(StorageError):
            data = self._flash.read(_get_offset(member), _SLOT_BYTES)
            prefix, *fields = _SLOT.unpack_from(data)
            if member.address.startswith(prefix) and has_valid_checksum(data):
                return StoredAnnounce(*fields)
        return None

    def save_announce(self, member: Member, announce: StoredAnnounce) -> None:
        """Store the verified `announce`, unless the stored one is at least as new."""
        stored = self.load_announce(member)
        if stored is None or stored < announce:
            content = _SLOT.pack(member.address, *announce)
            with suppress(StorageError):
                self._flash.write(_get_offset(member), append_checksum(content))
                self.written_bytes += _SLOT_BYTES
