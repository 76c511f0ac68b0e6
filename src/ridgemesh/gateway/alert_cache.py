"""Coordinators' encrypted copies of SOS alerts, for a coordinator that starts with an empty log and no peer.

They are on flash, and never reach the radio. `incident/alert_backup.py` is the other end.
"""

import math
import struct
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from ridgemesh.backbone.member_channel import MemberChannel, MessageType
from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.core.ports import FLASH_SIZE_BYTES, Flash
from ridgemesh.core.sizes import NOTICE_ID_BYTES
from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.paths.announce_store import ANNOUNCES_END_OFFSET
from ridgemesh.gateway.whitelist.journal import CHECKSUM_BYTES, Journal, append_checksum, has_valid_checksum

COPY_BYTES_MAX = 386
COPY_LIFETIME_TICKS = 84  # 7 hours. It bounds the false alarm after a lost removal.

_RENEWAL_TICKS = 12
_OFFER_INTERVAL_S = 1.0  # Lets the uplink's send buffer drain between two coordinators.
_SLOT = struct.Struct(f">IIH{COPY_BYTES_MAX}s")  # sequence, tick of the write, size of the content, content
_SLOT_BYTES = _SLOT.size + CHECKSUM_BYTES
_OFFSETS = range(ANNOUNCES_END_OFFSET, FLASH_SIZE_BYTES - _SLOT_BYTES + 1, _SLOT_BYTES)

ALERT_COUNT_MAX = len(_OFFSETS) - 1  # A copy is erased only after its replacement is synced.


class _Copy(NamedTuple):
    sequence: int
    offset: int
    age_ticks: int
    content: bytes  # The notice id, then ciphertext.


class AlertCache:
    """Keeps nothing in memory. When it is full, it evicts the copy that was written first."""

    def __init__(self, flash: Flash, journal: Journal, channel: MemberChannel) -> None:
        self.timer_s = math.inf
        self.written_bytes = 0
        self._flash = flash
        self._journal = journal
        self._channel = channel
        self._coordinator_index = 0

    def receive_message(self, coordinator: int, content: bytes, now_s: float) -> None:
        """An empty `content` requests all copies. A notice id alone removes one, and more bytes store one.

        May raise `MalformedPacketError` or `StorageError`.
        """
        if not content:
            self._send_copies(coordinator, now_s)
            return
        if not NOTICE_ID_BYTES <= len(content) <= COPY_BYTES_MAX:
            raise MalformedPacketError(f"alert copy has an invalid size of {len(content)} bytes")
        copies = sorted(self._read_copies())
        obsolete_copies = [copy for copy in copies if copy.content.startswith(content[:NOTICE_ID_BYTES])]
        if len(content) > NOTICE_ID_BYTES:
            if obsolete_copies and _is_current(obsolete_copies[-1], content):
                return
            offset = self._write_copy(content, copies)
            obsolete_copies = obsolete_copies or copies[: 1 - ALERT_COUNT_MAX]
            obsolete_copies = [copy for copy in obsolete_copies if copy.offset != offset]
        for copy in obsolete_copies:
            self._write_slot(copy.offset, bytes(_SLOT_BYTES))

    def offer_copies(self, now_s: float) -> None:
        """Send the copies to each coordinator, which may lack one, or may have removed it in an outage."""
        self._coordinator_index, self.timer_s = 0, now_s

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self.timer_s:
            coordinators = self._channel.roster.list_short_addresses(Role.COORDINATOR)[
                self._coordinator_index :
            ]
            is_sent = coordinators and self._send_copies(coordinators[0], now_s)
            self._coordinator_index += 1
            self.timer_s = now_s + _OFFER_INTERVAL_S if is_sent else math.inf

    def _send_copies(self, coordinator: int, now_s: float) -> int:
        return sum(
            self._channel.send_message(coordinator, MessageType.ALERT_COPY, copy.content, now_s)
            for copy in sorted(self._read_copies())
        )

    def _read_copies(self) -> Iterator[_Copy]:
        """Yield the copies that are readable, intact and unexpired."""
        for offset in _OFFSETS:
            with suppress(StorageError):
                data = self._flash.read(offset, _SLOT_BYTES)
                sequence, tick, size_bytes, content = _SLOT.unpack_from(data)
                age_ticks = abs(self._journal.tick_count - tick)  # A damaged header sets the count back.
                if size_bytes and age_ticks < COPY_LIFETIME_TICKS and has_valid_checksum(data):
                    yield _Copy(sequence, offset, age_ticks, content[:size_bytes])

    def _write_copy(self, content: bytes, copies: list[_Copy]) -> int:
        """Return the offset of the slot. No slot is free only if a power loss has undone an erasure."""
        offset = min(set(_OFFSETS).difference(copy.offset for copy in copies) or [copies[0].offset])
        sequence = copies[-1].sequence + 1 if copies else 0
        self._write_slot(
            offset, append_checksum(_SLOT.pack(sequence, self._journal.tick_count, len(content), content))
        )
        return offset

    def _write_slot(self, offset: int, data: bytes) -> None:
        self._flash.write(offset, data)
        self._flash.sync()
        self.written_bytes += len(data)


def _is_current(copy: _Copy, content: bytes) -> bool:
    """Coordinators' copies of one alert differ, so another of the same size is written once in each tick."""
    if content == copy.content:
        return copy.age_ticks < _RENEWAL_TICKS
    return len(content) == len(copy.content) and not copy.age_ticks
