"""Stores the changes of a `Membership`, and repeats each write that fails.

A revocation must take effect on a full disk too. A node that restarts before the write succeeds has its
earlier files, and catches up as if it had been off.
"""

import math
from collections.abc import Callable

from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.key_chain import UNKNOWN_EPOCH
from ridgemesh.crypto.register import Register
from ridgemesh.node.membership import Membership, MembershipStore

_RETRY_INTERVAL_S = 30.0


class MembershipWriter:
    def __init__(self, membership: Membership) -> None:
        self.retry_due_s = math.inf
        self.error: str | None = None  # That of the last write that failed, until all have succeeded.
        self._membership = membership
        self._pending_writes: dict[str, Callable[[MembershipStore], None]] = {}

    @property
    def is_saved(self) -> bool:
        return not self._pending_writes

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

    def flush_writes(self, now_s: float) -> None:
        """Attempt each write independently.

        A node that boots with a key newer than its statement withholds it.
        """
        for name, write_file in list(self._pending_writes.items()):
            try:
                if self._membership.store:
                    write_file(self._membership.store)
                del self._pending_writes[name]
            except StorageError as error:
                self.error = str(error)
        if self.is_saved:
            self.error, self.retry_due_s = None, math.inf
        elif not now_s < self.retry_due_s < math.inf:  # A scheduled retry is never postponed.
            self.retry_due_s = now_s + _RETRY_INTERVAL_S

    def _write_key(self, store: MembershipStore) -> None:
        membership = self._membership
        base_epoch = membership.base_epoch if membership.is_key_age_known else UNKNOWN_EPOCH
        store.save_district_key(
            membership.district_key, membership.key_epoch, base_epoch, membership.key_ages
        )
