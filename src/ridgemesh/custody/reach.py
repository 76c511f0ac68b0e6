"""Soft state that maps each member without a route to the handhelds that reach it."""

import struct
from collections.abc import Collection
from contextlib import suppress
from typing import NamedTuple

from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import Flash
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.custody.wire import NO_ROUTE, REACH_COUNT_MAX, Reach

REGISTRATION_INTERVAL_S = 600.0
REACH_LIFETIME_S = 2.5 * REGISTRATION_INTERVAL_S

_HOLDER_COUNT_MAX = 3  # Per member. Senders rotate over the holders, so a malicious holder blocks no other.
_RECORD = struct.Struct(">HHBd")


class ReachRecord(NamedTuple):
    member: int
    holder: int
    hop_count: int
    reported_s: float


class ReachTable:
    """A full table evicts its oldest record."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._records: tuple[ReachRecord, ...] = ()

    def list_records(self, now_s: float) -> list[ReachRecord]:
        """Return the current records, those of members in range first, and then the newest first."""
        records = [record for record in self._load_records() if now_s < record.reported_s + REACH_LIFETIME_S]
        return sorted(records, key=lambda record: (record.hop_count == NO_ROUTE, -record.reported_s))

    def list_holders(self, member: int, now_s: float) -> list[ReachRecord]:
        return [record for record in self.list_records(now_s) if record.member == member]

    def add_reaches(self, reaches: list[Reach], roster: Roster, now_s: float) -> list[Reach]:
        """Store and return those of `reaches` that are between two handhelds, within the holder's quota."""
        records, added = self.list_records(now_s), []
        for reach in reaches:
            member, holder, _ = reach
            others = [record for record in records if record[:2] != (member, holder)]
            is_valid = member != holder and {*map(roster.get_role, (member, holder))} == {Role.HANDHELD}
            if is_valid and sum(record.holder == holder for record in others) < REACH_COUNT_MAX:
                surplus = [record for record in others if record.member == member][_HOLDER_COUNT_MAX - 1 :]
                records = [
                    ReachRecord(*reach, now_s),
                    *(record for record in others if record not in surplus),
                ]
                added.append(reach)
        if added:
            self._store_records(records[: self._capacity])
        return added

    def remove_members(self, members: Collection[int]) -> None:
        """Remove the records of `members`, which have a route of their own."""
        records = self._load_records()
        if any(record.member in members for record in records):
            self._store_records([record for record in records if record.member not in members])

    def _load_records(self) -> list[ReachRecord]:
        return list(self._records)

    def _store_records(self, records: list[ReachRecord]) -> None:
        self._records = tuple(records)


class FlashReachTable(ReachTable):
    """Keeps the records on flash to save memory. They are never synced, and are ignored after a reboot."""

    RECORD_BYTES = _RECORD.size

    def __init__(self, flash: Flash, offset: int, capacity: int) -> None:
        super().__init__(capacity)
        self._flash, self._offset, self._record_count = flash, offset, 0

    def _load_records(self) -> list[ReachRecord]:
        with suppress(StorageError):
            data = self._record_count and self._flash.read(self._offset, self._record_count * _RECORD.size)
            return list(map(ReachRecord._make, _RECORD.iter_unpack(data or b"")))
        return []

    def _store_records(self, records: list[ReachRecord]) -> None:
        self._record_count = 0
        with suppress(StorageError):
            self._flash.write(self._offset, b"".join(_RECORD.pack(*record) for record in records))
            self._record_count = len(records)
