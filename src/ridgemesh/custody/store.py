"""The bundles that a handheld or a gateway holds, in a file of fixed size.

    two clock records | an index entry for each slot | the slots

An index entry has a summary, which is synced with its slot, and a state, which changes with each attempt and
is rarely synced. Each has its own checksum, so a torn state costs no bundle.
"""

import struct
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple
from zlib import crc32

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.core.ports import Flash
from ridgemesh.crypto.roster import Roster
from ridgemesh.custody.bundle import (
    BUNDLE_BYTES_MAX,
    BUNDLE_ID_BYTES,
    BUNDLE_KEY_BYTES,
    LIFETIME_S_MAX,
    Bundle,
    has_member_endpoints,
    is_bundle_valid,
    parse_bundle,
)
from ridgemesh.custody.wire import CustodyStatus

CHECKPOINT_INTERVAL_S = 600.0  # A restart adds at most this to each lifetime, besides the downtime.
MEMBER_QUOTA = 16
MEMBER_EMERGENCY_QUOTA = 8

_CHECKSUM_BYTES = 4
_CLOCK = struct.Struct(">d")
_SUMMARY = struct.Struct(f">{BUNDLE_KEY_BYTES}sHH{BUNDLE_ID_BYTES}s???HHHd")  # `Entry` from `key` on.
_STATE = struct.Struct(">dBHBB")  # `Entry` from `due_s` on.
_CLOCK_BYTES, _SUMMARY_BYTES, _STATE_BYTES = (
    form.size + _CHECKSUM_BYTES for form in (_CLOCK, _SUMMARY, _STATE)
)
_ENTRY_BYTES = _SUMMARY_BYTES + _STATE_BYTES
_INDEX_OFFSET = 2 * _CLOCK_BYTES
_EXTENSION_MIN_S = 600.0  # Rounding and delays change a duplicate's lifetime by less than this.


class StoreLimits(NamedTuple):
    slot_count: int
    emergency_reserve: int  # The slots that routine bundles may not use.
    own_reserve: int  # Slots reserved for this node's own bundles.
    depositor_quota: int  # The quota of one neighbor, which could otherwise claim any source.

    @property
    def size_bytes(self) -> int:
        return _INDEX_OFFSET + self.slot_count * (_ENTRY_BYTES + BUNDLE_BYTES_MAX)


HANDHELD_LIMITS = StoreLimits(slot_count=152, emergency_reserve=32, own_reserve=24, depositor_quota=64)
GATEWAY_LIMITS = StoreLimits(slot_count=256, emergency_reserve=48, own_reserve=0, depositor_quota=64)


@dataclass(slots=True)
class Entry:
    """Times are those of `BundleStore.get_time_s`."""

    slot: int
    key: bytes
    source: int
    destination: int
    id_prefix: bytes
    is_emergency: bool
    is_proof: bool
    is_inbound: bool  # The bundle travels away from the network.
    account: int  # The member whose quota is charged.
    depositor: int  # The previous hop, or 0 for this node's own bundle.
    size_bytes: int
    expiry_s: float
    due_s: float = 0.0
    attempt_count: int = 0
    holder: int = 0  # The last node that received a copy. `status` is its receipt.
    status: int = CustodyStatus.FULL
    copy_count: int = 0


def _add_checksum(data: bytes) -> bytes:
    return data + crc32(data, 1).to_bytes(_CHECKSUM_BYTES)


def _is_intact(data: bytes) -> bool:
    return data == _add_checksum(data[:-_CHECKSUM_BYTES])


class BundleStore:
    """A full store refuses, and evicts nothing. After a failure of the flash, it refuses too.

    Unless `is_cached`, memory holds only the number of entries, and each call reads the index.
    """

    def __init__(self, flash: Flash, limits: StoreLimits, now_s: float, is_cached: bool = False) -> None:
        self._cache: dict[int, Entry] | None = None  # By slot.
        self.error_count = 0
        self._flash = flash
        self._limits = limits
        data = self._read_bytes(0, _INDEX_OFFSET)
        records = filter(_is_intact, (data[:_CLOCK_BYTES], data[_CLOCK_BYTES:]))
        self._checkpoint_s: float = max((_CLOCK.unpack_from(record)[0] for record in records), default=0.0)
        self._offset_s = self._checkpoint_s - now_s
        self._clock_index = int(data[:_CLOCK_BYTES] == _add_checksum(_CLOCK.pack(self._checkpoint_s)))
        self.entry_count = limits.slot_count
        entries = self.list_entries()
        self.entry_count = len(entries)
        self._cache = {entry.slot: entry for entry in entries} if is_cached else None
        for entry in entries:
            entry.due_s = 0.0
            self.save_state(entry)

    def get_time_s(self, now_s: float) -> float:
        """Return the cumulative uptime of all boots."""
        return now_s + self._offset_s

    def convert_time_s(self, store_time_s: float) -> float:
        """Return the `now_s` at which `get_time_s` returns at least `store_time_s`."""
        return store_time_s - self._offset_s + 1e-6

    def list_entries(self) -> list[Entry]:
        if self._cache is not None:
            return list(self._cache.values())
        return list(self._read_entries()) if self.entry_count else []

    def find_entry(self, key: bytes) -> Entry | None:
        return next((entry for entry in self.list_entries() if entry.key == key), None)

    def read_bundle(self, entry: Entry, now_s: float) -> Bundle | None:
        """Return the bundle with its remaining lifetime. A damaged one is removed."""
        with suppress(MalformedPacketError):
            bundle = parse_bundle(self._read_bytes(self._get_slot_offset(entry.slot), entry.size_bytes))
            if bundle.key == entry.key:
                lifetime_s = entry.expiry_s - self.get_time_s(now_s)
                return bundle._replace(lifetime_s=lifetime_s, is_emergency=entry.is_emergency)
        self.remove_entry(entry)
        return None

    def add_bundle(
        self, bundle: Bundle, account: int, depositor: int, is_inbound: bool, now_s: float
    ) -> Entry | None:
        """Return the entry of `bundle` once it is durable, or None if it is refused.

        A duplicate can extend the lifetime and raise the class, which a modified holder may have lowered.
        """
        entries, key, data = self.list_entries(), bundle.key, bundle._replace(is_live=False).encode()
        expiry_s = self.get_time_s(now_s) + min(bundle.lifetime_s, LIFETIME_S_MAX)
        if entry := next((entry for entry in entries if entry.key == key), None):
            if expiry_s > entry.expiry_s + _EXTENSION_MIN_S or bundle.is_emergency > entry.is_emergency:
                entry.expiry_s = max(entry.expiry_s, expiry_s)
                entry.is_emergency |= bundle.is_emergency
                self._write_summary(entry)
            return entry
        if not self._has_capacity(entries, bundle.is_emergency, account, depositor):
            return None
        slot = min(set(range(self._limits.slot_count)).difference(entry.slot for entry in entries))
        identity = key, bundle.source, bundle.destination, bundle.id_prefix
        flags = bundle.is_emergency, bundle.is_proof, is_inbound
        entry = Entry(slot, *identity, *flags, account, depositor, len(data), expiry_s)
        self.entry_count = len(entries) + 1
        self._update_checkpoint(self.get_time_s(now_s))
        self.save_state(entry)
        if not (self._write_bytes(self._get_slot_offset(slot), data) and self._write_summary(entry)):
            self.remove_entry(entry)
            return None
        if self._cache is not None:
            self._cache[slot] = entry
        return entry

    def save_state(self, entry: Entry, is_synced: bool = False) -> None:
        state = entry.due_s, min(entry.attempt_count, 255), entry.holder, entry.status, entry.copy_count
        offset = _INDEX_OFFSET + entry.slot * _ENTRY_BYTES + _SUMMARY_BYTES
        self._write_bytes(offset, _add_checksum(_STATE.pack(*state)), is_synced)

    def remove_entry(self, entry: Entry, is_synced: bool = False) -> None:
        """Remove `entry` without a sync. After a power loss, the bundle can only reappear as a duplicate."""
        if self._cache is not None:
            self._cache.pop(entry.slot, None)
        self._write_bytes(_INDEX_OFFSET + entry.slot * _ENTRY_BYTES, bytes(_ENTRY_BYTES), is_synced)

    def remove_proven_entries(self, proof: Bundle, roster: Roster) -> list[Entry]:
        """Remove and return the copies of the message that the verified `proof` answers."""
        entries = [
            entry
            for entry in self.list_entries()
            if not entry.is_proof
            and proof.is_answer(entry.source, entry.destination, entry.id_prefix, roster)
        ]
        for entry in entries:
            self.remove_entry(entry, is_synced=True)
        return entries

    def find_proof(self, message: Bundle, roster: Roster, now_s: float) -> tuple[Entry, Bundle] | None:
        for entry in self.list_entries():
            if entry.is_proof and entry.id_prefix == message.id_prefix:
                proof = self.read_bundle(entry, now_s)
                fields = message.source, message.destination, message.id_prefix
                if proof and proof.is_answer(*fields, roster) and is_bundle_valid(proof, roster):
                    return entry, proof
        return None

    def list_current_entries(self, roster: Roster, now_s: float, retention_s: float = 0.0) -> list[Entry]:
        """Remove what has expired or belongs to a revoked member, and return the rest.

        An expired message stays stored for `retention_s`, but is not returned.
        While there are entries, call this at least once in `CHECKPOINT_INTERVAL_S`.
        """
        entries, time_s = [], self.get_time_s(now_s)
        for entry in self.list_entries():
            cutoff_s = time_s - (0.0 if entry.is_proof else retention_s)
            is_current = cutoff_s < entry.expiry_s <= time_s + LIFETIME_S_MAX + 3 * CHECKPOINT_INTERVAL_S
            if is_current and has_member_endpoints(entry.source, entry.destination, roster):
                entries.append(entry)
            else:
                self.remove_entry(entry)
        self.entry_count = len(entries)
        if entries:
            self._update_checkpoint(time_s)
        return [entry for entry in entries if time_s < entry.expiry_s]

    def _has_capacity(self, entries: list[Entry], is_emergency: bool, account: int, depositor: int) -> bool:
        limits = self._limits
        is_own = not depositor
        same_class = [e for e in entries if e.is_emergency == is_emergency and (not e.depositor) == is_own]
        if is_own:
            quota = limits.own_reserve // 3 * (1 if is_emergency else 2)
            return len(same_class) < quota and len(entries) < limits.slot_count
        quota = MEMBER_EMERGENCY_QUOTA if is_emergency else MEMBER_QUOTA
        # A depositor that names another source uses only its own quota, and so blocks no other copy.
        accounts = [entry.account for entry in same_class if entry.depositor == depositor]
        free_count = limits.slot_count - limits.own_reserve - sum(bool(entry.depositor) for entry in entries)
        depositor_quota = limits.emergency_reserve // 2 if is_emergency else limits.depositor_quota
        return (
            free_count > (0 if is_emergency else limits.emergency_reserve)
            and accounts.count(account) < quota
            and len(accounts) < depositor_quota
        )

    def _read_entries(self) -> Iterator[Entry]:
        index = self._read_bytes(_INDEX_OFFSET, self._limits.slot_count * _ENTRY_BYTES).rstrip(b"\0")
        for slot, offset in enumerate(range(0, len(index), _ENTRY_BYTES)):
            data = index[offset : offset + _ENTRY_BYTES].ljust(_ENTRY_BYTES, b"\0")
            if _is_intact(data[:_SUMMARY_BYTES]):
                state = _STATE.unpack_from(data, _SUMMARY_BYTES) if _is_intact(data[_SUMMARY_BYTES:]) else ()
                yield Entry(slot, *_SUMMARY.unpack_from(data), *state)

    def _write_summary(self, entry: Entry) -> bool:
        identity = entry.key, entry.source, entry.destination, entry.id_prefix
        flags = entry.is_emergency, entry.is_proof, entry.is_inbound
        data = _SUMMARY.pack(
            *identity, *flags, entry.account, entry.depositor, entry.size_bytes, entry.expiry_s
        )
        offset = _INDEX_OFFSET + entry.slot * _ENTRY_BYTES
        return self._write_bytes(offset, _add_checksum(data), is_synced=True)

    def _update_checkpoint(self, time_s: float) -> None:
        if time_s < self._checkpoint_s + CHECKPOINT_INTERVAL_S:
            return
        data = _add_checksum(_CLOCK.pack(time_s))
        if self._write_bytes(self._clock_index * _CLOCK_BYTES, data, is_synced=True):
            self._clock_index ^= 1
        self._checkpoint_s = time_s

    def _get_slot_offset(self, slot: int) -> int:
        return _INDEX_OFFSET + self._limits.slot_count * _ENTRY_BYTES + slot * BUNDLE_BYTES_MAX

    def _read_bytes(self, offset: int, size_bytes: int) -> bytes:
        try:
            return self._flash.read(offset, size_bytes)
        except StorageError:
            self.error_count += 1
            return b""

    def _write_bytes(self, offset: int, data: bytes, is_synced: bool = False) -> bool:
        try:
            self._flash.write(offset, data)
            if is_synced:
                self._flash.sync()
        except StorageError:
            self.error_count += 1
            return False
        return True
