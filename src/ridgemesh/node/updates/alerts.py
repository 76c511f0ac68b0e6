"""Alerts about a forked roster or a duplicated device, in a fixed table that the distributors replicate.

Two handhelds with one key need not hear each other. They are found in three steps, without a wall clock:

1. A gateway records the RESTART of a handheld that has run before, and names the announce of that boot.
2. A running handheld with that address that did not sign the announce records its INSTANCE id.
3. An instance with another id that had already booted at that time records a DUPLICATE_DEVICE.

An ordinary restart ends at step 1. No step adds a byte to a message.
"""

import math
import struct
from collections import deque
from collections.abc import Callable, Iterable
from enum import IntEnum
from functools import cached_property
from random import Random
from typing import NamedTuple, TypedDict

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.roster import Role
from ridgemesh.node.membership import Membership

ENTRY_COUNT_MAX = 10  # They fit one frame of the smallest MTU.
RESTART_COUNT_MAX = 6

_WIRE_ENTRY = struct.Struct(">BHHH")  # kind, subject, value, age
_STORED_ENTRY = struct.Struct(">BHHdB?")  # An `AlertEntry`.
_VALUE_RANGE = 1 << 16
_OWN_ANNOUNCE_COUNT_MAX = 8
_RENEWAL_AGE_S = 1500


class AlertEntryKind(IntEnum):
    """A full table prefers the kinds with an alert text, and then the lower values."""

    FORKED_ROSTER = 0  # The subject detected it. The value is the subject's roster number.
    DUPLICATE_DEVICE = 1
    INSTANCE = 2  # The value is the instance id.
    # The value is the announce's emission time modulo `_VALUE_RANGE`, or if that repeats, its instance id.
    RESTART = 3
    GUEST_EMERGENCY = 4  # The value is the router that has heard the expired guest.


class _Policy(NamedTuple):
    lifetime_s: int
    radio_send_count: int
    is_alert: bool = False


_POLICIES: dict[int, _Policy] = {
    AlertEntryKind.FORKED_ROSTER: _Policy(3600, 4, is_alert=True),
    AlertEntryKind.DUPLICATE_DEVICE: _Policy(6 * 3600, 4, is_alert=True),
    AlertEntryKind.GUEST_EMERGENCY: _Policy(3600, 0, is_alert=True),
    AlertEntryKind.INSTANCE: _Policy(600, 4),
    AlertEntryKind.RESTART: _Policy(600, 2),
}


def _format_alert_text(kind: int, call_sign: str, router: str) -> str:
    if kind == AlertEntryKind.FORKED_ROSTER:
        return (
            f"{call_sign} found two conflicting rosters in the district, so a revoked device may still be "
            "accepted. Run `ridgemesh district merge` at the authority, and publish the result."
        )
    if kind == AlertEntryKind.DUPLICATE_DEVICE:
        return (
            f"Two devices have run as {call_sign} at once, so a delivered message may have reached the wrong "
            f"one. Revoke {call_sign}, and add each device as a member of its own."
        )
    return (
        f"SOS: the expired guest {call_sign} has an emergency in range of {router}, but lacks the key to "
        "send it. Renew that guest now with `ridgemesh guest issue`, and its SOS follows."
    )


class AlertEntry(NamedTuple):
    kind: int
    subject: int  # A short address.
    value: int
    created_s: float  # No later than the true time, by this node's clock.
    radio_send_count: int = 0  # The transmissions that remain.
    is_backbone_due: bool = True

    @property
    def key(self) -> tuple[int, ...]:
        """The deduplication key. Many nodes detect the same fork or emergency, and share one entry."""
        if self.kind == AlertEntryKind.GUEST_EMERGENCY:
            return self[:2]
        return self[:1] if self.kind == AlertEntryKind.FORKED_ROSTER else self[:3]

    @property
    def expiry_s(self) -> float:
        return self.created_s + _POLICIES[self.kind].lifetime_s


class Alert(TypedDict):
    kind: str
    call_sign: str | None
    text: str


def _encode_entries(entries: Iterable[AlertEntry], now_s: float) -> bytes:
    return b"".join(
        _WIRE_ENTRY.pack(*entry[:3], math.ceil(now_s - entry.created_s))
        for entry in entries
        if now_s < entry.expiry_s
    )


class AlertTable:
    """Calls `handle_change(now_s)` after it has added or removed an entry."""

    STATE_BYTES = ENTRY_COUNT_MAX * _STORED_ENTRY.size

    def __init__(
        self,
        membership: Membership,
        arena: Arena,
        random: Random,
        handle_change: Callable[[float], None],
        now_s: float,
    ) -> None:
        self._handle_change = handle_change
        self.expiry_s = math.inf  # When `remove_obsolete_entries` is next due.
        self._membership = membership
        self._is_handheld = membership.roster.get_role(membership.short_address) is Role.HANDHELD
        self._random = random
        self._booted_s = now_s
        self._buffer = arena.allocate_buffer("membership_alerts", self.STATE_BYTES)
        self._entry_count = 0
        self._own_announces: deque[int] = deque(maxlen=_OWN_ANNOUNCE_COUNT_MAX)

    @cached_property
    def instance_id(self) -> int:
        """Distinguishes this boot from others with the same keys."""
        return self._random.randrange(_VALUE_RANGE)

    def record_own_announce(self, emission_time_s: int) -> None:
        self._own_announces.append(emission_time_s % _VALUE_RANGE)

    def record_restart(self, handheld: int, emission_time_s: int, now_s: float) -> None:
        self._add_entry(
            AlertEntry(AlertEntryKind.RESTART, handheld, emission_time_s % _VALUE_RANGE, now_s), now_s
        )

    def record_fork(self, now_s: float) -> None:
        self._add_own_entry(AlertEntryKind.FORKED_ROSTER, self._membership.roster.number, now_s)

    def record_guest_emergency(self, guest: int, router: int, now_s: float) -> None:
        self._add_entry(AlertEntry(AlertEntryKind.GUEST_EMERGENCY, guest, router, now_s), now_s)

    def record_duplicate_device(self, now_s: float) -> None:
        self._add_own_entry(AlertEntryKind.DUPLICATE_DEVICE, 0, now_s)

    def receive_entries(self, data: bytes, delay_max_s: float, now_s: float, *, is_from_radio: bool) -> None:
        """Merge the authenticated `data`, which a peer encoded at most `delay_max_s` ago."""
        if len(data) % _WIRE_ENTRY.size:
            return
        for kind, subject, value, age_s in _WIRE_ENTRY.iter_unpack(data):
            if kind not in _POLICIES:
                continue
            entry = AlertEntry(
                kind, subject, value, now_s - age_s - delay_max_s, is_backbone_due=is_from_radio
            )
            if _POLICIES[kind].is_alert or not self._is_handheld:
                self._add_entry(entry, now_s, is_sent_by_radio=not self._is_handheld)
            elif subject == self._membership.short_address:
                self._check_own_instance(entry, now_s)

    def has_radio_entries(self) -> bool:
        return any(entry.radio_send_count for entry in self._read_entries())

    def take_radio_entries(self, now_s: float) -> bytes:
        entries = self._read_entries()
        self._store_entries([r._replace(radio_send_count=max(r.radio_send_count - 1, 0)) for r in entries])
        return _encode_entries((entry for entry in entries if entry.radio_send_count), now_s)

    def take_backbone_entries(self, now_s: float) -> bytes:
        entries = self._read_entries()
        self._store_entries([entry._replace(is_backbone_due=False) for entry in entries])
        return _encode_entries((entry for entry in entries if entry.is_backbone_due), now_s)

    def encode_alerts(self, now_s: float) -> bytes:
        return _encode_entries(self._read_alerts(), now_s)

    def is_duplicated(self) -> bool:
        key = AlertEntryKind.DUPLICATE_DEVICE, self._membership.short_address
        return any(entry[:2] == key for entry in self._read_entries())

    def list_alerts(self) -> list[Alert]:
        alerts, roster = [], self._membership.roster
        for entry in self._read_alerts():
            call_sign = (
                roster.read_record(entry.subject).call_sign if roster.has_record(entry.subject) else None
            )
            router = roster.get_call_sign(entry.value) or "a relay"
            text = _format_alert_text(entry.kind, call_sign or "A device", router)
            alerts.append(Alert(kind=AlertEntryKind(entry.kind).name.lower(), call_sign=call_sign, text=text))
        return alerts

    def remove_obsolete_entries(self, now_s: float) -> None:
        entries = [entry for entry in self._read_entries() if self._is_current(entry, now_s)]
        if len(entries) < self._entry_count:
            self._store_entries(entries)
            self._handle_change(now_s)

    def _check_own_instance(self, entry: AlertEntry, now_s: float) -> None:
        if entry.kind == AlertEntryKind.RESTART:
            if entry.value not in (*self._own_announces, self.instance_id):
                self._add_own_entry(AlertEntryKind.INSTANCE, self.instance_id, now_s)
        elif entry.value != self.instance_id and entry.created_s > self._booted_s:
            self.record_duplicate_device(now_s)

    def _is_current(self, entry: AlertEntry, now_s: float) -> bool:
        """A merge ends the entry about a fork, and a revocation ends those about the revoked device."""
        roster = self._membership.roster
        if entry.kind == AlertEntryKind.FORKED_ROSTER:
            return now_s < entry.expiry_s and entry.value >= roster.get_last_merge_number()
        if entry.kind == AlertEntryKind.GUEST_EMERGENCY:  # The guest's renewal clears the entry.
            return now_s < entry.expiry_s and roster.is_expired(entry.subject)
        return now_s < entry.expiry_s and roster.get_role(entry.subject) is not None

    def _add_own_entry(self, kind: AlertEntryKind, value: int, now_s: float) -> None:
        self._add_entry(AlertEntry(kind, self._membership.short_address, value, now_s), now_s)

    def _add_entry(self, entry: AlertEntry, now_s: float, is_sent_by_radio: bool = True) -> None:
        if not self._is_current(entry, now_s):
            return
        entries = {stored.key: stored for stored in self._read_entries()}
        if stored := entries.get(entry.key):
            if entry.value <= stored.value and entry.created_s < stored.created_s + _RENEWAL_AGE_S:
                return
        elif entry.kind == AlertEntryKind.RESTART and (
            sum(other.kind == entry.kind for other in entries.values()) >= RESTART_COUNT_MAX
        ):
            return
        send_count = _POLICIES[entry.kind].radio_send_count if is_sent_by_radio else 0
        entries[entry.key] = entry._replace(radio_send_count=send_count)
        ranked = sorted(entries.values(), key=lambda other: (not _POLICIES[other.kind].is_alert, other.kind))
        self._store_entries(ranked[:ENTRY_COUNT_MAX])
        self._handle_change(now_s)

    def _read_alerts(self) -> list[AlertEntry]:
        return [entry for entry in self._read_entries() if _POLICIES[entry.kind].is_alert]

    def _read_entries(self) -> list[AlertEntry]:
        data = self._buffer[: self._entry_count * _STORED_ENTRY.size]
        return list(map(AlertEntry._make, _STORED_ENTRY.iter_unpack(data)))

    def _store_entries(self, entries: list[AlertEntry]) -> None:
        for index, entry in enumerate(entries):
            _STORED_ENTRY.pack_into(self._buffer, index * _STORED_ENTRY.size, *entry)
        self._entry_count = len(entries)
        self.expiry_s = min((entry.expiry_s for entry in entries), default=math.inf)
