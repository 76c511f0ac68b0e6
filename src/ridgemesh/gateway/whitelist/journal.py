"""Whitelist records on flash: this gateway's own, and the replicas that it holds for peers.

A record goes to a free slot of a bucket chosen by keyed hash. Its previous version is erased only after
the new one is synced, so a torn write loses nothing that was confirmed. Expired slots are free, so there is
no compaction, and no index in memory.
"""

import struct
from collections.abc import Iterable, Iterator
from hashlib import blake2s
from typing import NamedTuple
from zlib import crc32

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.core.ports import Flash
from ridgemesh.gateway.whitelist.entries import LOCAL_LIFETIME_TICKS, EntryKind, Record

FORMAT_VERSION = 1
OWN_BUCKET_COUNT = 128
REPLICA_BUCKET_COUNT = 256
CHECKSUM_BYTES = 4

_MAGIC = b"ridgemesh flash"
_HEADER = struct.Struct(">15sBI")  # magic, format version, tick count
_HEADER_OFFSETS = (0, 4096)  # Written alternately.
_SLOT = struct.Struct(">HB16sHIHx")
_SLOT_BYTES = _SLOT.size + CHECKSUM_BYTES
_EMPTY_SLOT = bytes(_SLOT_BYTES)
_BUCKET_BYTES = 64 * _SLOT_BYTES
_BUCKETS_OFFSET = 8192
_GENERATION_RANGE = 1 << 16

JOURNAL_END_OFFSET = _BUCKETS_OFFSET + (OWN_BUCKET_COUNT + REPLICA_BUCKET_COUNT) * _BUCKET_BYTES


class _Slot(NamedTuple):
    owner: int
    kind: int
    key: bytes
    attributes: int
    expiry_tick: int
    generation: int

    def is_newer(self, other: "_Slot") -> bool:
        return (self.generation - other.generation) % _GENERATION_RANGE < _GENERATION_RANGE // 2


def append_checksum(content: bytes) -> bytes:
    return content + crc32(content).to_bytes(CHECKSUM_BYTES)


def has_valid_checksum(data: bytes) -> bool:
    return data == append_checksum(data[:-CHECKSUM_BYTES])


class Journal:
    """Time is a stored tick count, which stops while the gateway is off: lifetimes err on the long side."""

    def __init__(self, flash: Flash, own_short_address: int, secret: bytes) -> None:
        self.written_bytes = 0
        self.sync_count = 0
        self._flash = flash
        self._own_short_address = own_short_address
        self._hash_key = blake2s(secret, person=b"journal").digest()
        self._tick_count = max(map(self._read_tick_count, _HEADER_OFFSETS))

    def advance_tick(self) -> None:
        self._tick_count += 1
        header = _HEADER.pack(_MAGIC, FORMAT_VERSION, self._tick_count)
        self._write_bytes(_HEADER_OFFSETS[self._tick_count % 2], append_checksum(header))
        self._sync_flash()

    def write_records(self, owner: int, records: Iterable[Record]) -> None:
        """Store `records` of the gateway `owner` durably, or raise `StorageError`."""
        if self._tick_count == 0:
            self.advance_tick()  # Writes the format version.
        written_bytes = self.written_bytes
        obsolete_offsets = [offset for record in records for offset in self._write_record(owner, record)]
        if self.written_bytes != written_bytes:
            self._sync_flash()
        for offset in obsolete_offsets:
            self._write_bytes(offset, _EMPTY_SLOT)

    def read_own_records(self) -> Iterator[Record]:
        for bucket in range(OWN_BUCKET_COUNT):
            yield from self._read_records(self._own_short_address, bucket)

    def read_replica_records(self, owner: int, replica_bucket: int) -> list[Record]:
        return self._read_records(owner, OWN_BUCKET_COUNT + replica_bucket)

    def read_own_attributes(self, kind: int, key: bytes) -> int:
        """Return the attributes of this gateway's record for `key`, or 0 if there is none."""
        records = self._read_records(
            self._own_short_address, self._compute_bucket(self._own_short_address, key)
        )
        return next((record.attributes for record in records if record[:2] == (kind, key)), 0)

    def _compute_bucket(self, owner: int, key: bytes) -> int:
        digest = blake2s(owner.to_bytes(2) + key, key=self._hash_key, digest_size=2).digest()
        if owner == self._own_short_address:
            return int.from_bytes(digest) % OWN_BUCKET_COUNT
        return OWN_BUCKET_COUNT + int.from_bytes(digest) % REPLICA_BUCKET_COUNT

    def _read_tick_count(self, offset: int) -> int:
        try:
            data = self._flash.read(offset, _HEADER.size + CHECKSUM_BYTES)
        except StorageError:
            return 0
        magic, version, tick_count = _HEADER.unpack_from(data)
        if magic != _MAGIC or not has_valid_checksum(data):
            return 0
        if version != FORMAT_VERSION:
            raise InputError(f"gateway flash has format version {version}, expected {FORMAT_VERSION}")
        return int(tick_count)

    def _read_records(self, owner: int, bucket: int) -> list[Record]:
        newest: dict[tuple[int, bytes], _Slot] = {}
        for slot in self._read_live_slots(bucket).values():
            if slot.owner == owner and slot.is_newer(newest.get((slot.kind, slot.key), slot)):
                newest[slot.kind, slot.key] = slot
        return [
            Record(slot.kind, slot.key, slot.expiry_tick - self._tick_count, slot.attributes)
            for slot in newest.values()
        ]

    def _read_live_slots(self, bucket: int) -> dict[int, _Slot]:
        """Return the intact, unexpired slots of `bucket` by flash offset."""
        bucket_offset = _BUCKETS_OFFSET + bucket * _BUCKET_BYTES
        data = self._flash.read(bucket_offset, _BUCKET_BYTES)
        slots = {}
        for start in range(0, len(data.rstrip(b"\0")), _SLOT_BYTES):
            slot = _Slot._make(_SLOT.unpack_from(data, start))
            if (
                0 < slot.expiry_tick - self._tick_count <= 2 * LOCAL_LIFETIME_TICKS
                and slot.kind <= EntryKind.LINK
                and has_valid_checksum(data[start : start + _SLOT_BYTES])
            ):
                slots[bucket_offset + start] = slot
        return slots

    def _write_record(self, owner: int, record: Record) -> list[int]:
        """Write `record` unless it is already stored. Return the offsets of the versions that it replaces."""
        bucket = self._compute_bucket(owner, record.key)
        slots = self._read_live_slots(bucket)
        offsets = [offset for offset, slot in slots.items() if slot[:3] == (owner, record.kind, record.key)]
        if record.lifetime_ticks == 0:
            return offsets
        expiry_tick = self._tick_count + record.lifetime_ticks
        new_slot = _Slot(owner, record.kind, record.key, record.attributes, expiry_tick, 0)
        if owner != self._own_short_address and len(offsets) == 1 and slots[offsets[0]][:-1] == new_slot[:-1]:
            return []  # A peer repeats all its records after a reconnection.
        for offset in offsets:
            if offset == offsets[0] or slots[offset].is_newer(new_slot):
                new_slot = new_slot._replace(generation=(slots[offset].generation + 1) % _GENERATION_RANGE)
        bucket_offset = _BUCKETS_OFFSET + bucket * _BUCKET_BYTES
        for offset in range(bucket_offset, bucket_offset + _BUCKET_BYTES, _SLOT_BYTES):
            if offset not in slots:
                self._write_bytes(offset, append_checksum(_SLOT.pack(*new_slot)))
                return offsets
        raise StorageError(f"journal bucket {bucket} has no free slot for a record of gateway {owner}")

    def _write_bytes(self, offset: int, data: bytes) -> None:
        self._flash.write(offset, data)
        self.written_bytes += len(data)

    def _sync_flash(self) -> None:
        self._flash.sync()
        self.sync_count += 1
