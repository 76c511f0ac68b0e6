"""Handhelds' signed announces on flash. A lost one costs airtime, never correctness."""

import struct
from contextlib import suppress

from ridgemesh.backbone.announce import Announce, assemble_announce
from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import FLASH_SIZE_BYTES, Flash
from ridgemesh.crypto.roster import Member
from ridgemesh.gateway.journal import CHECKSUM_BYTES, JOURNAL_END_OFFSET, append_checksum, has_valid_checksum

_SLOT = struct.Struct(">8sI64s")  # address prefix, emission time, signature
_SLOT_BYTES = _SLOT.size + CHECKSUM_BYTES
_SLOT_COUNT = (FLASH_SIZE_BYTES - JOURNAL_END_OFFSET) // _SLOT_BYTES


def _get_offset(member: Member) -> int:
    return JOURNAL_END_OFFSET + member.short_address % _SLOT_COUNT * _SLOT_BYTES


class AnnounceStore:
    """A direct-mapped cache by short address. Writes become durable with the journal's next sync."""

    def __init__(self, flash: Flash) -> None:
        self.written_bytes = 0
        self._flash = flash

    def load_announce(self, member: Member) -> Announce | None:
        with suppress(StorageError):
            data = self._flash.read(_get_offset(member), _SLOT_BYTES)
            prefix, emission_time_s, signature = _SLOT.unpack_from(data)
            if member.address.startswith(prefix) and has_valid_checksum(data):
                return assemble_announce(member.public_key, emission_time_s, signature)
        return None

    def save_announce(self, member: Member, announce: Announce) -> None:
        """Store the verified `announce`, unless the stored one is at least as new."""
        stored = self.load_announce(member)
        if stored is None or stored.emission_time_s < announce.emission_time_s:
            content = _SLOT.pack(member.address, announce.emission_time_s, announce.signature)
            with suppress(StorageError):
                self._flash.write(_get_offset(member), append_checksum(content))
                self.written_bytes += _SLOT_BYTES
