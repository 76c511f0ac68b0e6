"""The district's member list, signed by its authority and readable in place from a mapped file."""

import re
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from enum import IntEnum
from itertools import islice
from mmap import mmap
from typing import NamedTuple

from ridgemesh.core.errors import InputError
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.core.sizes import ADDRESS_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.command_key import (
    ACCEPTED_GENERATION_COUNT,
    COMMAND_KEY_RECORD_BYTES,
    CommandKeyRecord,
    parse_command_key_record,
)
from ridgemesh.crypto.identity import compute_address, verify_signature
from ridgemesh.crypto.roster_format import (
    ABANDONMENT_RECORD,
    CALL_SIGN_FIELD,
    CHANGE_LOG_ENTRY,
    COMMAND_FORMAT_VERSION,
    EXTENDED_FORMAT_VERSION,
    FORMAT_VERSION,
    INDEX_ENTRY,
    LIST_COUNT,
    MEMBER_RECORD,
    NAME_BYTES_MAX,
    PROOF_KEY_RECORD,
    REVOCATION_OFFSET,
    ROLE_OFFSET,
    ROSTER_HEADER,
    ROSTER_MAGIC,
    ChangeType,
    get_record_offset,
)

SIGNER_COUNT_MAX = 256  # A signer id, the index among the coordinators' proof keys, has one byte.
# Short addresses have 13 bits. 0 and the values above this, such as 0x1FFF for `command`, are reserved.
MEMBER_COUNT_MAX = 8000
FINGERPRINT_BYTES = 3


class Role(IntEnum):
    HANDHELD = 1
    RELAY = 2
    GATEWAY = 3
    COORDINATOR = 4
    OUTSIDER = 5  # Never listed in a roster.


MEMBER_ENDPOINT_ROLES = (Role.HANDHELD, Role.COORDINATOR)
_ROLES = {role.value: role for role in Role}


class Member(NamedTuple):
    """One roster record. `short_address` is its 1-based index and is never reassigned."""

    short_address: int
    address: bytes
    public_key: bytes
    role: Role
    is_revoked: bool
    call_sign: str
    team: str


class ProofKey(NamedTuple):
    """The BLS public key with which a handheld or coordinator signs proofs."""

    short_address: int
    public_key: bytes


def check_name_size(field: str, value: str) -> None:
    if len(value.encode(errors="replace")) > NAME_BYTES_MAX:
        raise InputError(f"{field} {value!r:.80} exceeds {NAME_BYTES_MAX} bytes")


def create_member(
    short_address: int, public_key: bytes, role: Role, call_sign: str, team: str = ""
) -> Member:
    check_name_size("call sign", call_sign)
    check_name_size("team", team)
    return Member(short_address, compute_address(public_key), public_key, role, False, call_sign, team)


@cache_in_simulation(64)
def _select_short_addresses(data: bytes | mmap, index_offset: int, role: Role) -> tuple[int, ...]:
    roles = data[ROSTER_HEADER.size + ROLE_OFFSET : index_offset : MEMBER_RECORD.size]
    revocations = data[ROSTER_HEADER.size + REVOCATION_OFFSET : index_offset : MEMBER_RECORD.size]
    return tuple(match.end() for match in re.finditer(bytes([role]), roles) if not revocations[match.start()])


@cache_in_simulation(MEMBER_COUNT_MAX)
def _bisect_index(data: bytes | mmap, start_offset: int, end_offset: int, address: bytes) -> int:
    offsets = range(start_offset, end_offset, INDEX_ENTRY.size)
    return bisect_left(offsets, address, key=lambda offset: data[offset : offset + ADDRESS_BYTES])


@cache_in_simulation(MEMBER_COUNT_MAX)
def _parse_record(record: bytes, short_address: int) -> Member:
    address, public_key, role, is_revoked, call_sign, team = MEMBER_RECORD.unpack(record)
    call_sign, team = call_sign.rstrip(b"\0").decode(), team.rstrip(b"\0").decode()
    return Member(short_address, address, public_key, _ROLES[role], is_revoked, call_sign, team)


class Roster:
    """A verified roster. Lookups read `data` and cache nothing, so a relay's copy stays on disk."""

    def __init__(self, data: bytes | mmap, authority_public_key: bytes) -> None:
        if len(data) < ROSTER_HEADER.size + SIGNATURE_BYTES or data[: len(ROSTER_MAGIC)] != ROSTER_MAGIC:
            raise InputError("roster is truncated or is not a roster file")
        _, version, _, _, member_count = ROSTER_HEADER.unpack_from(data)
        if not FORMAT_VERSION <= version <= COMMAND_FORMAT_VERSION:
            raise InputError(
                f"roster has format version {version}, expected {FORMAT_VERSION} to {COMMAND_FORMAT_VERSION}"
            )
        if not verify_signature(authority_public_key, data[-SIGNATURE_BYTES:], data[:-SIGNATURE_BYTES]):
            raise InputError("roster is corrupt or was not signed by this district's authority")
        if member_count > MEMBER_COUNT_MAX:
            raise InputError(f"roster has {member_count} members, exceeding {MEMBER_COUNT_MAX}")
        self.authority_public_key = authority_public_key
        self.replace_data(data)

    def replace_data(self, data: bytes | mmap) -> None:
        """Become the verified roster `data`."""
        _, version, number, key_epoch, member_count = ROSTER_HEADER.unpack_from(data)
        self.number: int = number
        self.key_epoch: int = key_epoch
        self._member_count: int = member_count
        self.index_offset = get_record_offset(member_count + 1)
        self.index_end: int = self.index_offset + member_count * INDEX_ENTRY.size
        self._abandonment_count = self.proof_key_count = self._command_key_count = 0
        self._proof_key_offset = self.log_offset = self.index_end
        if version >= EXTENDED_FORMAT_VERSION:
            (self._abandonment_count,) = LIST_COUNT.unpack_from(data, self.index_end)
            self._proof_key_offset += 2 * LIST_COUNT.size + self._abandonment_count * ABANDONMENT_RECORD.size
            (self.proof_key_count,) = LIST_COUNT.unpack_from(data, self._proof_key_offset - LIST_COUNT.size)
            self.log_offset = self._proof_key_offset + self.proof_key_count * PROOF_KEY_RECORD.size
        if version >= COMMAND_FORMAT_VERSION:
            (self._command_key_count,) = LIST_COUNT.unpack_from(data, self.log_offset)
            self.log_offset += LIST_COUNT.size + self._command_key_count * COMMAND_KEY_RECORD_BYTES
        self._data = data

    def __bytes__(self) -> bytes:
        return self._data[:]

    def __len__(self) -> int:
        return self._member_count

    def __iter__(self) -> Iterator[Member]:
        """Yield every record, revoked members included."""
        return map(self.read_record, range(1, self._member_count + 1))

    def get_member(self, short_address: int) -> Member | None:
        """Return the member at `short_address`, or None if it is unassigned or revoked."""
        if not 1 <= short_address <= self._member_count:
            return None
        member = self.read_record(short_address)
        return None if member.is_revoked else member

    def has_record(self, short_address: int) -> bool:
        """Return whether `read_record` knows `short_address`."""
        return 0 < short_address <= self._member_count

    def estimate_member_count(self) -> int:
        """Return the size of the district, by which nodes spread their transmissions."""
        return self._member_count

    def may_share_team(self, short_address: int, teammate: int) -> bool:
        member, other = self.get_member(short_address), self.get_member(teammate)
        return member is not None and other is not None and member.team == other.team

    def request_call_sign(self, call_sign: str) -> bool:
        """Request a lookup of the unknown `call_sign`, and return whether the node will send it."""
        return False

    def suspend_expiry(self, short_address: int) -> None:
        """Temporarily readmit the expired guest at `short_address`, which has an emergency."""

    def get_call_sign(self, short_address: int) -> str | None:
        member = self.get_member(short_address)
        return member.call_sign if member else None

    def get_role(self, short_address: int) -> Role | None:
        """Return the role of `get_member(short_address)`, at a cost fit for every received frame."""
        if not 1 <= short_address <= self._member_count:
            return None
        offset = ROSTER_HEADER.size + (short_address - 1) * MEMBER_RECORD.size + ROLE_OFFSET
        return None if self._data[offset + 1] else _ROLES[self._data[offset]]

    def get_relay_index(self, short_address: int) -> int:
        """Return how many relays and gateways precede `short_address`. Later rosters do not change it."""
        roles = self._read_roles(short_address)
        return roles.count(Role.RELAY) + roles.count(Role.GATEWAY)

    def list_routers(self, relay_indexes: Sequence[int]) -> list[int]:
        """Return the short addresses for `relay_indexes`, without those that are unknown."""
        routers = sorted(self.list_short_addresses(Role.RELAY) + self.list_short_addresses(Role.GATEWAY))
        return [routers[index] for index in relay_indexes if index < len(routers)]

    def get_gateway_index(self, short_address: int) -> int:
        return self._read_roles(short_address).count(Role.GATEWAY)

    def find_member(self, address: bytes) -> Member | None:
        """Return the member with the 16-byte `address`, or None if it is unlisted or revoked."""
        return self.get_member(self._find_short_address(address))

    def find_record(self, address: bytes) -> Member | None:
        """Return the member with the 16-byte `address`, even if it is revoked, or None if it is unlisted."""
        short_address = self._find_short_address(address)
        return self.read_record(short_address) if short_address else None

    def enumerate_call_signs(self) -> Iterator[tuple[int, str]]:
        """Return the short address and the call sign of every record, in ascending order."""
        records = CALL_SIGN_FIELD.iter_unpack(self._data[ROSTER_HEADER.size : self.index_offset])
        return enumerate([call_sign.rstrip(b"\0").decode() for (call_sign,) in records], 1)

    def is_revoked(self, address: bytes) -> bool:
        short_address = self._find_short_address(address)
        return short_address != 0 and self.get_role(short_address) is None

    def list_short_addresses(self, role: Role) -> list[int]:
        """Return the members of `role` that are not revoked, in ascending order."""
        return list(_select_short_addresses(self._data, self.index_offset, role))

    def get_proof_key(self, signer_id: int) -> ProofKey | None:
        """Return the key of the coordinator with `signer_id`, even if it is revoked."""
        return next(islice(self._generate_signer_keys(), signer_id, None), None)

    def find_signer_id(self, short_address: int) -> int | None:
        keys = enumerate(self._generate_signer_keys())
        return next((signer_id for signer_id, key in keys if key.short_address == short_address), None)

    def find_proof_key(self, short_address: int) -> ProofKey | None:
        start, step = self._proof_key_offset, PROOF_KEY_RECORD.size
        low_bytes = self._data[start + 1 : start + self.proof_key_count * step : step]  # Of each owner.
        matches = re.finditer(re.escape(bytes([short_address & 0xFF])), low_bytes)
        keys = (self.read_proof_key(match.start()) for match in matches)
        return next((key for key in keys if key.short_address == short_address), None)

    def has_proof_key(self, member: Member, public_key: bytes) -> bool:
        """Return whether `member`, which may be revoked, has signed proofs with `public_key`."""
        return self.find_proof_key(member.short_address) == (member.short_address, public_key)

    def list_proof_keys(self) -> list[ProofKey]:
        return list(map(self.read_proof_key, range(self.proof_key_count)))

    def can_add_proof_key(self, short_address: int) -> bool:
        return self.get_role(short_address) in MEMBER_ENDPOINT_ROLES and not self.find_proof_key(
            short_address
        )

    def get_command_key(self) -> CommandKeyRecord | None:
        """Return the newest record. There is none until a release that knows them has signed a change."""
        count = self._command_key_count
        return parse_command_key_record(self.read_command_key(count)) if count else None

    def list_command_keys(self) -> list[CommandKeyRecord]:
        return list(map(parse_command_key_record, self.read_command_keys()))

    def count_accepted_generations(self) -> int:
        """Return how many of the newest command keys a coordinator accepts."""
        return ACCEPTED_GENERATION_COUNT

    def get_signature(self, number: int) -> bytes:
        """Return the signature of roster `number` of this history, or no bytes if the log lacks it."""
        if number == self.number:
            return self._data[-SIGNATURE_BYTES:]
        entry = self.read_log_entry(number + 1)
        return entry[2] if entry else b""

    def get_fingerprint(self, number: int | None = None) -> bytes:
        """Return what distinguishes roster `number`, by default this one, from that of another history."""
        return self.get_signature(self.number if number is None else number)[:FINGERPRINT_BYTES]

    def get_last_merge_number(self) -> int:
        """Return the number of the roster that added the last abandonment, or 0."""
        change_types = self._read_change_types()
        index = change_types.rfind(ChangeType.ABANDONMENT)
        return 0 if index < 0 else self.number - len(change_types) + index + 1

    def list_abandonments(self, number: int | None = None) -> list[bytes]:
        """Return the abandonments of other histories' rosters: all, or those of rosters with `number`."""
        abandonments = map(self.read_abandonment, range(1, self._abandonment_count + 1))
        return [item for item in abandonments if number in (None, ABANDONMENT_RECORD.unpack(item)[0])]

    def is_added_after_epoch(self, short_address: int, key_epoch: int) -> bool:
        """Return whether `short_address` was added after the replacement of the key of `key_epoch`."""
        if key_epoch >= self.key_epoch:
            return False
        separator = bytes([ChangeType.KEY_REPLACEMENT])
        _, *later_changes = self._read_change_types().rsplit(separator, self.key_epoch - key_epoch)
        return short_address > len(self) - b"".join(later_changes).count(ChangeType.ADDITION)

    def has_revocation_since_key_replacement(self) -> bool:
        change_types = self._read_change_types()
        return change_types.rfind(ChangeType.REVOCATION) > change_types.rfind(ChangeType.KEY_REPLACEMENT)

    def read_command_keys(self) -> list[bytes]:
        return list(map(self.read_command_key, range(1, self._command_key_count + 1)))

    def read_command_key(self, index: int) -> bytes:
        """`index` starts at 1, as in the log of changes."""
        end = self.log_offset - (self._command_key_count - index) * COMMAND_KEY_RECORD_BYTES
        return self._data[end - COMMAND_KEY_RECORD_BYTES : end]

    def read_proof_key(self, index: int) -> ProofKey:
        offset = self._proof_key_offset + index * PROOF_KEY_RECORD.size
        return ProofKey._make(PROOF_KEY_RECORD.unpack_from(self._data, offset))

    def read_proof_key_records(self) -> bytes:
        start = self._proof_key_offset
        return self._data[start : start + self.proof_key_count * PROOF_KEY_RECORD.size]

    def read_log_entry(self, number: int) -> tuple[int, int, bytes] | None:
        """Return the entry of the change that led to roster `number`."""
        log_end = len(self._data) - SIGNATURE_BYTES
        offset = log_end - (self.number - number + 1) * CHANGE_LOG_ENTRY.size
        return (
            CHANGE_LOG_ENTRY.unpack_from(self._data, offset) if self.log_offset <= offset < log_end else None
        )

    def read_abandonment(self, index: int) -> bytes:
        """`index` starts at 1, as in the log of changes."""
        end = self.index_end + LIST_COUNT.size + index * ABANDONMENT_RECORD.size
        return self._data[end - ABANDONMENT_RECORD.size : end]

    def get_index_entry_offset(self, address: bytes) -> int:
        return self.index_offset + self._search_index(address) * INDEX_ENTRY.size

    def read_record(self, short_address: int) -> Member:
        """Return the member at the assigned `short_address`, even if it is revoked."""
        offset = get_record_offset(short_address)
        return _parse_record(self._data[offset : offset + MEMBER_RECORD.size], short_address)

    def _read_roles(self, end_address: int) -> bytes:
        end = ROSTER_HEADER.size + (min(end_address, self._member_count + 1) - 1) * MEMBER_RECORD.size
        return self._data[ROSTER_HEADER.size + ROLE_OFFSET : end : MEMBER_RECORD.size]

    def _enumerate_key_owners(self) -> Iterator[tuple[int, int]]:
        """Yield the index of each proof key, and its member's short address."""
        start, step = self._proof_key_offset, PROOF_KEY_RECORD.size
        for index in range(self.proof_key_count):
            yield index, PROOF_KEY_RECORD.unpack_from(self._data, start + index * step)[0]

    def _generate_signer_keys(self) -> Iterator[ProofKey]:
        keys = (
            self.read_proof_key(index)
            for index, owner in self._enumerate_key_owners()
            if self._data[get_record_offset(owner) + ROLE_OFFSET] == Role.COORDINATOR
        )
        return islice(keys, SIGNER_COUNT_MAX)

    def _read_change_types(self) -> bytes:
        return self._data[self.log_offset : -SIGNATURE_BYTES : CHANGE_LOG_ENTRY.size]

    def _search_index(self, address: bytes) -> int:
        return _bisect_index(self._data, self.index_offset, self.index_end, address)

    def _find_short_address(self, address: bytes) -> int:
        """Return 0 if `address` is unlisted."""
        index = self._search_index(address)
        if index == self._member_count:
            return 0
        found_address, short_address = self._read_index_entry(index)
        return short_address if found_address == address else 0

    def _read_index_entry(self, index: int) -> tuple[bytes, int]:
        offset = self.index_offset + index * INDEX_ENTRY.size
        address, short_address = INDEX_ENTRY.unpack_from(self._data, offset)
        return address, short_address
