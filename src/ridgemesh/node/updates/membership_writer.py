"""Stores the changes of a `Membership`, and repeats each write that fails.

A revocation must take effect on a full disk too. A node that restarts before the write succeeds has its
earlier files, and catches up as if it had been off.
"""

import math
from collections.abc import Callable
from contextlib import suppress

from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.key_chain import UNKNOWN_EPOCH
from ridgemesh.crypto.register import Register
from ridgemesh.node.membership import Membership, MembershipStore

_RETRY_INTERVAL_S = 30.0


class MembershipWriter:
    def __init__(self, membership: Membership, is_router: bool) -> None:
        self.retry_due_s = math.inf
        self.error: str | None = None  # That of the last write that failed, until all have succeeded.
        self.is_roster_blocked = False  # A router fetches no update until `retry_due_s`.
        self._membership = membership
        self._is_router = is_router
        self._pending_writes: dict[str, Callable[[MembershipStore], None]] = {}
        self._reserve_roster_space()

    @property
    def is_saved(self) -> bool:
        return not self._pending_writes

    def replace_roster(self, data: bytes, now_s: float) -> None:
        """A router raises `StorageError` unless `data` is on disk, because it exceeds the state budget."""
        roster, store = self._membership.roster, self._membership.store
        if store and self._is_router:
            try:
                self._replace_mapped_roster(store, data)
            except StorageError as error:
                self.error, self.is_roster_blocked = str(error), True
                self.retry_due_s = min(self.retry_due_s, now_s + _RETRY_INTERVAL_S)
                raise
            self.error, self.is_roster_blocked = None, False
        else:
            roster.replace_data(data)
            self._pending_writes["roster"] = self._write_roster
        self.flush_writes(now_s)

    def _replace_mapped_roster(self, store: MembershipStore, data: bytes) -> None:
        roster = self._membership.roster
        try:
            roster.replace_data(store.save_roster(data))
        except StorageError:
            roster.replace_data(store.map_unsaved_roster(data))
            self._pending_writes["roster"] = self._write_roster
        else:
            self._pending_writes.pop("roster", None)
            self._reserve_roster_space()

    def _reserve_roster_space(self) -> None:
        if self._is_router and (store := self._membership.store):
            with suppress(StorageError):
                store.reserve_roster_space()

    def save_key(self, now_s: float) -> None:
        self._pending_writes["key"] = self._write_key
        self.flush_writes(now_s)

    def save_revocation(self, update: bytes, now_s: float) -> None:
        self._pending_writes["revocation"] = lambda store: store.save_revocation(update)
        self.flush_writes(now_s)

    def save_register(self, register: Register, is_durable: bool, now_s: float) -> None:
        is_durable |= "register" in self._pending_writes
        self._pending_writes["register"] = lambda store: register.save_changes(is_durable)
        self.flush_writes(now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self.retry_due_s:
            self.flush_writes(now_s)
            self.is_roster_blocked = False
            self.retry_due_s = math.inf if self.is_saved else self.retry_due_s

    def flush_writes(self, now_s: float) -> None:
        """The writes are independent: a node that starts with a key ahead of its roster withholds the key."""
        for name, write_file in list(self._pending_writes.items()):
            try:
                if self._membership.store:
                    write_file(self._membership.store)
                del self._pending_writes[name]
            except StorageError as error:
                self.error = str(error)
        if not (self._pending_writes or self.is_roster_blocked):
            self.error, self.retry_due_s = None, math.inf
        elif not now_s < self.retry_due_s < math.inf:  # A scheduled retry is never postponed.
            self.retry_due_s = now_s + _RETRY_INTERVAL_S

    def _write_roster(self, store: MembershipStore) -> None:
        roster = self._membership.roster
        roster.replace_data(store.save_roster(bytes(roster)))
        self._reserve_roster_space()

    def _write_key(self, store: MembershipStore) -> None:
        membership = self._membership
        base_epoch = membership.base_epoch if membership.is_key_age_known else UNKNOWN_EPOCH
        store.save_district_key(
            membership.district_key, membership.key_epoch, base_epoch, membership.key_ages
        )
