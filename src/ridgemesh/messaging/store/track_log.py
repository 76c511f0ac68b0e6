"""Stores this device's unreported fixes as local records, which are never sent."""

import struct
from dataclasses import astuple
from typing import NamedTuple

from ridgemesh.messaging.model import Location
from ridgemesh.messaging.store.versioned import (
    SqlStore,
    delete_record,
    merge_record,
    read_record,
    read_records,
)
from ridgemesh.messaging.track_report import TrackFix
from ridgemesh.messaging.versioned.core import SHARED_WRITER, Value, VersionedRecord, create_constant
from ridgemesh.messaging.versioned.kinds import RecordKind

_FIX = struct.Struct(">qdd")
_NEWEST_FIX = struct.Struct(">4dq2d16s")


class NewestFix(NamedTuple):
    """The newest fix that was logged or reported. It was current at the Unix time `saved_at_s`."""

    location: Location
    time_s: int  # By the GPS receiver's clock.
    saved_at_s: float
    clock_offset_s: float
    recipient: bytes


def add_logged_fix(store: SqlStore, fix: TrackFix) -> None:
    merge_record(store, VersionedRecord(RecordKind.LOGGED_FIX, _FIX.pack(*fix), {0: create_constant()}))


def list_logged_fixes(store: SqlStore) -> list[TrackFix]:
    """Return the fixes oldest first, with distinct times."""
    fixes = map(TrackFix._make, map(_FIX.unpack, read_records(store, RecordKind.LOGGED_FIX)))
    return sorted({fix.time_s: fix for fix in fixes}.values())


def delete_logged_fix(store: SqlStore, fix: TrackFix) -> None:
    delete_record(store, RecordKind.LOGGED_FIX, _FIX.pack(*fix))


def save_newest_fix(store: SqlStore, fix: NewestFix) -> None:
    """The sequence is the steady time, so that a merge of two databases keeps the newer fix."""
    version = ((SHARED_WRITER, max(0, int(fix.saved_at_s - fix.clock_offset_s))),)
    value = Value(version, _NEWEST_FIX.pack(*astuple(fix.location), *fix[1:]))
    with store.open_transaction():
        delete_record(store, RecordKind.NEWEST_FIX, b"")
        merge_record(store, VersionedRecord(RecordKind.NEWEST_FIX, b"", {0: (value,)}))


def find_newest_fix(store: SqlStore) -> NewestFix | None:
    if not (data := read_record(store, RecordKind.NEWEST_FIX, b"").get_bytes(0)):
        return None
    values = _NEWEST_FIX.unpack(data)
    return NewestFix(Location(*values[:4]), *values[4:])
