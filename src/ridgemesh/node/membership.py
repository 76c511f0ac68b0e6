"""A member's roster and district keys."""

import hmac
from dataclasses import dataclass, field
from mmap import mmap
from typing import Protocol

from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.key_chain import KeyAges, derive_earlier_key

_RECENT_EPOCH_COUNT = 3


class MembershipStore(Protocol):
    """Replaces provisioned data atomically and durably, or raises `StorageError`."""

    def save_roster(self, data: bytes) -> bytes | mmap:
        """Return a view of the stored `data`."""

    def save_district_key(self, key: bytes, epoch: int, base_epoch: int, key_ages: KeyAges) -> None: ...

    def save_revocation(self, update: bytes) -> None:
        """Record that `update` revoked this node."""


@dataclass(slots=True)
class Membership:
    """The district credentials of every role but an outsider. Updates change them and `roster` in place."""

    roster: CertifiedRoster
    district_key: bytes = field(repr=False)
    short_address: int
    group_secret: bytes = field(default=b"", repr=False)  # Empty at relays and gateways.
    key_epoch: int = 0  # That of `district_key`.
    base_epoch: int = 0  # That of the oldest key that is still accepted.
    store: MembershipStore | None = None  # The simulator keeps this object instead.
    # False until a peer says whether the district still uses keys before the provisioned `district_key`.
    is_key_age_known: bool = True
    is_key_withheld: bool = False  # Revocations before the key may be unknown, so no grant is given.
    is_revoked: bool = False
    # A later district key that a relay has pushed. It is not stored, and only decrypts group traffic.
    previewed_key: bytes = field(default=b"", repr=False)
    key_ages: KeyAges = ()  # The stored `KeySchedule`. It is empty unless a key is being replaced.
    send_epoch: int = 0  # That of the key to send with. `MembershipUpdater` sets it.

    @property
    def group_key(self) -> bytes:
        """The key of group traffic. Relays lack `group_secret`; revoked members lack `district_key`."""
        return self._derive_group_key(self.district_key)

    def get_confidential_group_key(self) -> bytes | None:
        """Return `group_key`, or None while a revoked member may hold it."""
        is_exposed = (
            self.key_epoch < self.roster.key_epoch or self.roster.has_revocation_since_key_replacement()
        )
        return None if is_exposed else self.group_key

    def get_nearby_group_key(self) -> bytes:
        """Return the group key that every handheld has if it accepts this node's frames."""
        return self._derive_group_key(self.derive_district_key(self.send_epoch))

    def list_group_keys(self) -> list[bytes]:
        """Return the keys to try on received group traffic, newest first."""
        return [
            self._derive_group_key(key) for key in (self.previewed_key, *self.list_district_keys()) if key
        ]

    def _derive_group_key(self, district_key: bytes) -> bytes:
        assert self.group_secret, "only handhelds and coordinators have a group key"
        return hmac.digest(self.group_secret, b"ridgemesh group key 1" + district_key, "sha256")

    def list_district_keys(self) -> list[bytes]:
        """Return the accepted keys, newest first."""
        return list(map(self.derive_district_key, self.list_accepted_epochs()))

    def list_accepted_epochs(self) -> list[int]:
        """Return them newest first. A recent one may have been published where this node did not hear it."""
        recent_epochs = range(self.key_epoch - _RECENT_EPOCH_COUNT, self.key_epoch + 1)
        epochs = {self.base_epoch, *dict(self.key_ages), *recent_epochs}
        return sorted((epoch for epoch in epochs if epoch >= self.base_epoch), reverse=True)

    def derive_district_key(self, epoch: int) -> bytes:
        return derive_earlier_key(self.district_key, self.key_epoch - epoch)

    @property
    def call_sign(self) -> str:
        member = self.roster.get_member(self.short_address)
        assert member is not None, f"short address {self.short_address} is not in the roster"
        return member.call_sign
