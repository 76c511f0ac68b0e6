"""The certificates in a register: one for each short address, and an archive of those that were replaced."""

from collections.abc import Iterator
from zlib import crc32

from ridgemesh.crypto.certificate import Certificate, parse_certificate
from ridgemesh.crypto.register import (
    ADDRESS_COUNT,
    ADDRESS_PREFIXES,
    ARCHIVE_COUNT,
    ARCHIVE_COUNT_SLOT,
    CERTIFICATES,
    FINGERPRINTS,
    ROLES,
    SINGLETONS,
    Register,
)
from ridgemesh.crypto.roster import Role

_PREFIX_BYTES = ADDRESS_PREFIXES.item_bytes


def compute_fingerprint(data: bytes) -> int:
    """Return a hash of a certificate from 1 to 255, or 0 for no bytes."""
    return 1 + crc32(data) % 255 if data else 0


class CertificateStore:
    """Stores certificates without verification. Slot n is for short address n, and the archive follows."""

    def __init__(self, register: Register) -> None:
        self._register = register
        self._archived_count = int.from_bytes(register.read_slot(SINGLETONS, ARCHIVE_COUNT_SLOT))
        self.is_empty = not self.read_fingerprints(0, ADDRESS_COUNT).strip(b"\0")

    @property
    def _slot_count(self) -> int:
        return ADDRESS_COUNT + min(self._archived_count, ARCHIVE_COUNT)

    def rebuild_columns(self) -> None:
        """Call it at start-up, because a power loss can leave the columns inconsistent with the slots."""
        slots = range(self._slot_count)
        self._write_columns(0, [self._register.read_slot(CERTIFICATES, slot) for slot in slots])

    def read_data(self, short_address: int) -> bytes:
        if self.is_empty or not 0 < short_address < ADDRESS_COUNT:
            return b""
        return self._register.read_slot(CERTIFICATES, short_address)

    def get_certificate(self, short_address: int) -> Certificate | None:
        data = self.read_data(short_address)
        return parse_certificate(data) if data else None

    def find_certificates(self, address: bytes) -> Iterator[tuple[Certificate, bool]]:
        """Yield each certificate of the 16-byte `address`, and whether it is archived."""
        prefix = address[:_PREFIX_BYTES]
        for slot in (
            () if self.is_empty else self._register.find_items(ADDRESS_PREFIXES, prefix, self._slot_count)
        ):
            data = self._register.read_slot(CERTIFICATES, slot)
            if data and (certificate := parse_certificate(data)).member.address == address:
                yield certificate, slot >= ADDRESS_COUNT

    def list_short_addresses(self, role: Role | None = None) -> list[int]:
        """Return the short addresses that have a certificate, optionally of `role`, in ascending order."""
        if self.is_empty:
            return []
        if role is None:
            return [item for item, value in enumerate(self.read_fingerprints(0, ADDRESS_COUNT)) if value]
        return list(self._register.find_items(ROLES, bytes([role]), ADDRESS_COUNT))

    def count_certificates(self, first_address: int) -> int:
        count = 0 if self.is_empty else ADDRESS_COUNT - first_address
        return count and count - self.read_fingerprints(first_address, count).count(0)

    def list_data(self) -> list[bytes]:
        """Return every certificate, starting with the archive."""
        slots = *range(ADDRESS_COUNT, self._slot_count), *self.list_short_addresses()
        return [data for slot in slots if (data := self._register.read_slot(CERTIFICATES, slot))]

    def get_fingerprint(self, short_address: int) -> int:
        return compute_fingerprint(self.read_data(short_address))

    def read_fingerprints(self, first_address: int, count: int) -> bytes:
        """Return the fingerprint of each short address."""
        return self._register.read_items(FINGERPRINTS, first_address, count)

    def write_certificate(self, data: bytes) -> None:
        short_address = parse_certificate(data).member.short_address
        self._register.write_slot(CERTIFICATES, short_address, data)
        self._write_columns(short_address, [data])

    def archive_certificate(self, data: bytes) -> None:
        """Archive `data`, which old messages refer to. A full archive evicts its oldest certificate."""
        if any(
            is_archived for _, is_archived in self.find_certificates(parse_certificate(data).member.address)
        ):
            return
        slot = ADDRESS_COUNT + self._archived_count % ARCHIVE_COUNT
        self._archived_count += 1
        self._register.write_slot(CERTIFICATES, slot, data)
        self._register.write_slot(SINGLETONS, ARCHIVE_COUNT_SLOT, self._archived_count.to_bytes(8))
        self._write_columns(slot, [data])

    def _write_columns(self, first_slot: int, items: list[bytes]) -> None:
        members = [parse_certificate(data).member if data else None for data in items]
        self.is_empty &= not any(members)
        prefixes = (member.address[:_PREFIX_BYTES] if member else bytes(_PREFIX_BYTES) for member in members)
        self._register.write_items(ADDRESS_PREFIXES, first_slot, b"".join(prefixes))
        if (count := ADDRESS_COUNT - first_slot) > 0:
            roles = bytes(member.role if member else 0 for member in members[:count])
            self._register.write_items(ROLES, first_slot, roles)
            self._register.write_items(
                FINGERPRINTS, first_slot, bytes(map(compute_fingerprint, items[:count]))
            )
