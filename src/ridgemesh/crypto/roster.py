"""The district's member list, signed by its authority and readable in place from a mapped file.

An update is one change followed by the signature of the roster that results. Each roster logs its changes
with the preceding signatures, so any holder can produce the updates that lead to it, and undo them.

An authority that was restored from a backup can sign two histories. It then continues one of them, and signs
an abandonment of each roster of the other, which lets the holder return to the last common roster.
"""

import re
import struct
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from copy import copy
from enum import IntEnum
from itertools import islice
from mmap import mmap
from typing import Any, NamedTuple

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.core.sizes import ADDRESS_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.bls import BLS_PUBLIC_KEY_BYTES
from ridgemesh.crypto.command_key import (
    COMMAND_KEY_RECORD_BYTES,
    CommandKeyRecord,
    create_command_key_records,
    parse_command_key_record,
)
from ridgemesh.crypto.identity import Identity, compute_address, verify_signature
from ridgemesh.crypto.key_chain import KEY_EPOCH_MAX

FORMAT_VERSION = 1
# A roster with any abandonment or proof key has both lists after its index, each preceded by its count.
EXTENDED_FORMAT_VERSION = 2
COMMAND_FORMAT_VERSION = 3  # The records of the command key follow as a third list.
SIGNER_COUNT_MAX = 256  # A signer id, the index among the coordinators' proof keys, has one byte.
# Short addresses have 13 bits. 0 and the values above this, such as 0x1FFF for `command`, are reserved.
MEMBER_COUNT_MAX = 8000
ROSTER_NUMBER_MAX = 0xFFFF
NAME_BYTES_MAX = 48
FINGERPRINT_BYTES = 3

_MAGIC = b"ridgemesh roster"
_HEADER = struct.Struct(">16sBHHH")  # magic, format version, roster number, key epoch, member count
_RECORD = struct.Struct(f">16s64sB?{NAME_BYTES_MAX}s{NAME_BYTES_MAX}s")
_ROLE_OFFSET = 80
_CALL_SIGN_FIELD = struct.Struct(f"{_ROLE_OFFSET + 2}x{NAME_BYTES_MAX}s{NAME_BYTES_MAX}x")
_INDEX_ENTRY = struct.Struct(">16sH")  # address, short address; sorted
# change type, 1-based index of the member or of the list item or else 0, preceding signature
_LOG_ENTRY = struct.Struct(">BH64s")
_COUNT = struct.Struct(">H")
_ABANDONMENT = struct.Struct(">HH64s")  # abandoned roster's number, last common number, signature
_PROOF_KEY = struct.Struct(f">H{BLS_PUBLIC_KEY_BYTES}s")
_ABANDONMENT_DOMAIN = b"ridgemesh abandonment 1"
_ADDITION = struct.Struct(">B64sBB")  # change type, public key, role, call sign size; both names follow

UPDATE_BYTES_MAX = _ADDITION.size + 2 * NAME_BYTES_MAX + SIGNATURE_BYTES


class ChangeType(IntEnum):
    ADDITION = 1
    REVOCATION = 2
    KEY_REPLACEMENT = 3
    ABANDONMENT = 4
    PROOF_KEY = 5
    COMMAND_KEY = 6


KEY_REPLACEMENT = bytes([ChangeType.KEY_REPLACEMENT])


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


def encode_addition(member: Member) -> bytes:
    call_sign = member.call_sign.encode()
    header = _ADDITION.pack(ChangeType.ADDITION, member.public_key, member.role, len(call_sign))
    return header + call_sign + member.team.encode()


def parse_addition(change: bytes, short_address: int) -> Member:
    try:
        _, public_key, role, call_sign_bytes = _ADDITION.unpack_from(change)
        names = change[_ADDITION.size :]
        call_sign, team = names[:call_sign_bytes].decode(), names[call_sign_bytes:].decode()
        return create_member(short_address, public_key, Role(role), call_sign, team)
    except (struct.error, ValueError) as error:
        raise MalformedPacketError(f"member record is invalid: {error}") from error


def encode_revocation(short_address: int) -> bytes:
    return bytes([ChangeType.REVOCATION]) + short_address.to_bytes(2)


def encode_abandonment(abandonment: bytes) -> bytes:
    return bytes([ChangeType.ABANDONMENT]) + abandonment


def encode_proof_key(key: ProofKey) -> bytes:
    return bytes([ChangeType.PROOF_KEY]) + _PROOF_KEY.pack(*key)


def encode_command_key(record: bytes) -> bytes:
    """Omit the padding of `record`, because the change crosses the radio."""
    return bytes([ChangeType.COMMAND_KEY]) + record.rstrip(b"\0")


class _Lists(NamedTuple):
    """What lies between the index and the log."""

    abandonments: Sequence[bytes]
    proof_keys: Sequence[ProofKey]
    command_keys: Sequence[bytes]

    def encode(self) -> tuple[int, bytes]:
        """Return the lowest format version that holds the lists, and their bytes."""
        if not any(self):
            return FORMAT_VERSION, b""
        lists = [self.abandonments, [_PROOF_KEY.pack(*key) for key in self.proof_keys]]
        lists += [self.command_keys] if self.command_keys else []
        version = COMMAND_FORMAT_VERSION if self.command_keys else EXTENDED_FORMAT_VERSION
        return version, b"".join(_COUNT.pack(len(items)) + b"".join(items) for items in lists)


def _grant_command_key(authority: Identity, generation: int, members: Iterable[Member]) -> list[bytes]:
    coordinators = (m for m in members if m.role is Role.COORDINATOR and not m.is_revoked)
    keys = [(coordinator.short_address, coordinator.public_key) for coordinator in coordinators]
    return create_command_key_records(authority, generation, keys)


def _encode_record(member: Member) -> bytes:
    names = member.call_sign.encode(), member.team.encode()
    return _RECORD.pack(member.address, member.public_key, member.role, member.is_revoked, *names)


def _get_record_offset(short_address: int) -> int:
    return _HEADER.size + (short_address - 1) * _RECORD.size


def sign_roster(
    authority: Identity, number: int, members: Sequence[Member], proof_keys: Sequence[ProofKey] = ()
) -> bytes:
    """Serialize `members`, which must be in short address order, as roster `number`."""
    if len(members) > MEMBER_COUNT_MAX:
        raise InputError(f"roster has {len(members)} members, exceeding {MEMBER_COUNT_MAX}")
    assert all(member.short_address == index for index, member in enumerate(members, 1))
    version, lists = _Lists([], proof_keys, _grant_command_key(authority, 0, members)).encode()
    parts = [_HEADER.pack(_MAGIC, version, number, 0, len(members))]
    parts += map(_encode_record, members)
    parts += sorted(_INDEX_ENTRY.pack(m.address, m.short_address) for m in members)
    body = b"".join(parts) + lists
    return body + authority.sign(body)


@cache_in_simulation(64)
def _select_short_addresses(data: bytes | mmap, index_offset: int, role: Role) -> tuple[int, ...]:
    roles = data[_HEADER.size + _ROLE_OFFSET : index_offset : _RECORD.size]
    revocations = data[_HEADER.size + _ROLE_OFFSET + 1 : index_offset : _RECORD.size]
    return tuple(match.end() for match in re.finditer(bytes([role]), roles) if not revocations[match.start()])


@cache_in_simulation(MEMBER_COUNT_MAX)
def _parse_record(record: bytes, short_address: int) -> Member:
    address, public_key, role, is_revoked, call_sign, team = _RECORD.unpack(record)
    call_sign, team = call_sign.rstrip(b"\0").decode(), team.rstrip(b"\0").decode()
    return Member(short_address, address, public_key, _ROLES[role], is_revoked, call_sign, team)


class Roster:
    """A verified roster. Lookups read `data` and cache nothing, so a relay's copy stays on disk."""

    def __init__(self, data: bytes | mmap, authority_public_key: bytes) -> None:
        if len(data) < _HEADER.size + SIGNATURE_BYTES or data[: len(_MAGIC)] != _MAGIC:
            raise InputError("roster is truncated or is not a roster file")
        _, version, _, _, member_count = _HEADER.unpack_from(data)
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
        _, version, number, key_epoch, member_count = _HEADER.unpack_from(data)
        self.number: int = number
        self.key_epoch: int = key_epoch
        self._member_count: int = member_count
        self._index_offset = _get_record_offset(member_count + 1)
        self._index_end: int = self._index_offset + member_count * _INDEX_ENTRY.size
        self._abandonment_count = self.proof_key_count = self._command_key_count = 0
        self._proof_key_offset = self._log_offset = self._index_end
        if version >= EXTENDED_FORMAT_VERSION:
            (self._abandonment_count,) = _COUNT.unpack_from(data, self._index_end)
            self._proof_key_offset += 2 * _COUNT.size + self._abandonment_count * _ABANDONMENT.size
            (self.proof_key_count,) = _COUNT.unpack_from(data, self._proof_key_offset - _COUNT.size)
            self._log_offset = self._proof_key_offset + self.proof_key_count * _PROOF_KEY.size
        if version >= COMMAND_FORMAT_VERSION:
            (self._command_key_count,) = _COUNT.unpack_from(data, self._log_offset)
            self._log_offset += _COUNT.size + self._command_key_count * COMMAND_KEY_RECORD_BYTES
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

    def get_call_sign(self, short_address: int) -> str | None:
        member = self.get_member(short_address)
        return member.call_sign if member else None

    def get_role(self, short_address: int) -> Role | None:
        """Return the role of `get_member(short_address)`, at a cost fit for every received frame."""
        if not 1 <= short_address <= self._member_count:
            return None
        offset = _HEADER.size + (short_address - 1) * _RECORD.size + _ROLE_OFFSET
        return None if self._data[offset + 1] else _ROLES[self._data[offset]]

    def get_relay_index(self, short_address: int) -> int:
        """Return how many relays and gateways precede `short_address`. Later rosters do not change it."""
        roles = self._read_roles(short_address)
        return roles.count(Role.RELAY) + roles.count(Role.GATEWAY)

    def get_gateway_index(self, short_address: int) -> int:
        return self._read_roles(short_address).count(Role.GATEWAY)

    def _read_roles(self, end_address: int) -> bytes:
        end = _HEADER.size + (min(end_address, self._member_count + 1) - 1) * _RECORD.size
        return self._data[_HEADER.size + _ROLE_OFFSET : end : _RECORD.size]

    def find_member(self, address: bytes) -> Member | None:
        """Return the member with the 16-byte `address`, or None if it is unlisted or revoked."""
        return self.get_member(self._find_short_address(address))

    def find_record(self, address: bytes) -> Member | None:
        """Return the member with the 16-byte `address`, even if it is revoked, or None if it is unlisted."""
        short_address = self._find_short_address(address)
        return self.read_record(short_address) if short_address else None

    def list_call_signs(self) -> list[str]:
        """Return the call sign of every record, in short address order."""
        records = _CALL_SIGN_FIELD.iter_unpack(self._data[_HEADER.size : self._index_offset])
        return [call_sign.rstrip(b"\0").decode() for (call_sign,) in records]

    def is_revoked(self, address: bytes) -> bool:
        short_address = self._find_short_address(address)
        return short_address != 0 and self.get_role(short_address) is None

    def list_short_addresses(self, role: Role) -> list[int]:
        """Return the members of `role` that are not revoked, in ascending order."""
        return list(_select_short_addresses(self._data, self._index_offset, role))

    def get_proof_key(self, signer_id: int) -> ProofKey | None:
        """Return the key of the coordinator with `signer_id`, even if it is revoked."""
        return next(islice(self._generate_signer_keys(), signer_id, None), None)

    def find_signer_id(self, short_address: int) -> int | None:
        keys = enumerate(self._generate_signer_keys())
        return next((signer_id for signer_id, key in keys if key.short_address == short_address), None)

    def find_proof_key(self, short_address: int) -> ProofKey | None:
        start, step = self._proof_key_offset, _PROOF_KEY.size
        low_bytes = self._data[start + 1 : start + self.proof_key_count * step : step]  # Of each owner.
        matches = re.finditer(re.escape(bytes([short_address & 0xFF])), low_bytes)
        keys = (self._read_proof_key(match.start()) for match in matches)
        return next((key for key in keys if key.short_address == short_address), None)

    def list_proof_keys(self) -> list[ProofKey]:
        return list(map(self._read_proof_key, range(self.proof_key_count)))

    def can_add_proof_key(self, short_address: int) -> bool:
        return self.get_role(short_address) in MEMBER_ENDPOINT_ROLES and not self.find_proof_key(
            short_address
        )

    def get_command_key(self) -> CommandKeyRecord | None:
        """Return the newest record. There is none until a release that knows them has signed a change."""
        count = self._command_key_count
        return parse_command_key_record(self._read_command_key(count)) if count else None

    def list_command_keys(self) -> list[CommandKeyRecord]:
        return list(map(parse_command_key_record, self._read_command_keys()))

    def sign_command_key(self, authority: Identity, generation_min: int = 0) -> None:
        """Sign the changes after which each coordinator holds the command key, and no revoked one does."""
        newest = self.get_command_key()
        generation = max(newest.generation if newest else 0, generation_min)
        holders = {
            holder
            for record in self.list_command_keys()
            if record.generation == generation
            for holder in record.grants
        }
        if not all(map(self.get_role, holders)):
            generation, holders = generation + 1, set()
        members = (member for member in self if member.short_address not in holders)
        for record in _grant_command_key(authority, generation, members):
            self.sign_change(authority, encode_command_key(record))

    def get_update(self, number: int) -> bytes | None:
        """Return the update that leads to roster `number`, or None if this roster's log lacks it."""
        entry = self._read_log_entry(number)
        if entry is None:
            return None
        (change_type, index, _), signature = entry, self.get_signature(number)
        if change_type == ChangeType.ADDITION:
            return encode_addition(self.read_record(index)) + signature
        if change_type == ChangeType.ABANDONMENT:
            return encode_abandonment(self._read_abandonment(index)) + signature
        if change_type == ChangeType.PROOF_KEY:
            return encode_proof_key(self._read_proof_key(index - 1)) + signature
        if change_type == ChangeType.COMMAND_KEY:
            return encode_command_key(self._read_command_key(index)) + signature
        return (encode_revocation(index) if index else KEY_REPLACEMENT) + signature

    def get_signature(self, number: int) -> bytes:
        """Return the signature of roster `number` of this history, or no bytes if the log lacks it."""
        if number == self.number:
            return self._data[-SIGNATURE_BYTES:]
        entry = self._read_log_entry(number + 1)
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
        abandonments = map(self._read_abandonment, range(1, self._abandonment_count + 1))
        return [item for item in abandonments if number in (None, _ABANDONMENT.unpack(item)[0])]

    def sign_abandonment(self, authority: Identity, number: int, common_number: int) -> bytes:
        """Return the permission to return from this history's roster `number` to `common_number`."""
        signature = authority.sign(self._encode_abandoned_roster(number, common_number))
        return _ABANDONMENT.pack(number, common_number, signature)

    def verify_abandonment(self, abandonment: bytes) -> range:
        """Return the numbers of the rosters that `abandonment` undoes in this history, if it is valid."""
        if len(abandonment) == _ABANDONMENT.size:
            number, common_number, signature = _ABANDONMENT.unpack(abandonment)
            signed_bytes = self._encode_abandoned_roster(number, common_number)
            if verify_signature(self.authority_public_key, signature, signed_bytes):
                return range(common_number + 1, number + 1)
        return range(0)

    def undo_changes(self, abandonment: bytes) -> "Roster":
        """Return the roster that `abandonment` leads back to, or raise `MalformedPacketError`."""
        numbers = self.verify_abandonment(abandonment)
        if self.number not in numbers:
            raise MalformedPacketError(f"the authority has not abandoned this history's roster {self.number}")
        roster = copy(self)
        for _ in numbers:
            roster._undo_change()
        return roster

    def _undo_change(self) -> None:
        entry = self._read_log_entry(self.number)
        assert entry is not None, f"roster {self.number} has no predecessor"
        change_type, index, signature = entry
        body = bytearray(self._data[: -SIGNATURE_BYTES - _LOG_ENTRY.size])
        _, version, number, key_epoch, member_count = _HEADER.unpack_from(body)
        match change_type:
            case ChangeType.KEY_REPLACEMENT:
                key_epoch -= 1
            case ChangeType.REVOCATION:
                body[_get_record_offset(index) + _ROLE_OFFSET + 1] = False
            case ChangeType.ADDITION:
                member_count -= 1
                offset = self._get_index_entry_offset(self.read_record(index).address)
                del body[offset : offset + _INDEX_ENTRY.size]
                del body[_get_record_offset(index) : self._index_offset]
            case ChangeType.ABANDONMENT:
                version = self._replace_lists(body, abandonments=self.list_abandonments()[:-1])
            case ChangeType.PROOF_KEY:
                version = self._replace_lists(body, proof_keys=self.list_proof_keys()[:-1])
            case ChangeType.COMMAND_KEY:
                version = self._replace_lists(body, command_keys=self._read_command_keys()[:-1])
        _HEADER.pack_into(body, 0, _MAGIC, version, number - 1, key_epoch, member_count)
        self.replace_data(bytes(body) + signature)

    def has_revocation_since_key_replacement(self) -> bool:
        change_types = self._read_change_types()
        return change_types.rfind(ChangeType.REVOCATION) > change_types.rfind(ChangeType.KEY_REPLACEMENT)

    def apply_update(self, update: bytes) -> bytes:
        """Return the data of the next roster, or raise `MalformedPacketError`. This roster is unchanged."""
        body, signature = self._apply_change(update[:-SIGNATURE_BYTES]), update[-SIGNATURE_BYTES:]
        if not verify_signature(self.authority_public_key, signature, body):
            raise MalformedPacketError(f"update is not this district's successor of roster {self.number}")
        return body + signature

    def sign_change(self, authority: Identity, change: bytes) -> None:
        """Become the next roster."""
        body = self._apply_change(change)
        self.replace_data(body + authority.sign(body))

    def _apply_change(self, change: bytes) -> bytes:
        body = bytearray(self._data[:-SIGNATURE_BYTES])
        _, version, number, key_epoch, member_count = _HEADER.unpack_from(body)
        if number == ROSTER_NUMBER_MAX:
            raise MalformedPacketError(f"a district is limited to {ROSTER_NUMBER_MAX} rosters")
        index = int.from_bytes(change[1:3])
        if change == KEY_REPLACEMENT:
            key_epoch += 1
        elif change == encode_revocation(index) and self.get_role(index):
            body[_get_record_offset(index) + _ROLE_OFFSET + 1] = True
        elif change.startswith(bytes([ChangeType.ADDITION])):
            index = member_count = member_count + 1
            member = parse_addition(change, index)
            offset = self._get_index_entry_offset(member.address)
            body[offset:offset] = _INDEX_ENTRY.pack(member.address, index)
            body[self._index_offset : self._index_offset] = _encode_record(member)
        elif len(change) == 1 + _ABANDONMENT.size and change[0] == ChangeType.ABANDONMENT:
            index = self._abandonment_count + 1
            version = self._replace_lists(body, abandonments=[*self.list_abandonments(), change[1:]])
        elif change == encode_proof_key(key := ProofKey(index, change[3:])) and self.can_add_proof_key(index):
            index = self.proof_key_count + 1
            version = self._replace_lists(body, proof_keys=[*self.list_proof_keys(), key])
        elif change.startswith(bytes([ChangeType.COMMAND_KEY])):
            index = self._command_key_count + 1
            record = change[1:].ljust(COMMAND_KEY_RECORD_BYTES, b"\0")
            version = self._replace_lists(body, command_keys=[*self._read_command_keys(), record])
        else:
            raise MalformedPacketError(f"change {change[:3].hex()} does not apply to roster {self.number}")
        if key_epoch > KEY_EPOCH_MAX or member_count > MEMBER_COUNT_MAX:
            raise MalformedPacketError(
                f"a district is limited to {MEMBER_COUNT_MAX} members, revoked ones included, "
                f"and {KEY_EPOCH_MAX} key replacements"
            )
        _HEADER.pack_into(body, 0, _MAGIC, version, number + 1, key_epoch, member_count)
        return bytes(body) + _LOG_ENTRY.pack(change[0], index, self._data[-SIGNATURE_BYTES:])

    def _read_command_keys(self) -> list[bytes]:
        return list(map(self._read_command_key, range(1, self._command_key_count + 1)))

    def _read_command_key(self, index: int) -> bytes:
        end = self._log_offset - (self._command_key_count - index) * COMMAND_KEY_RECORD_BYTES
        return self._data[end - COMMAND_KEY_RECORD_BYTES : end]

    def _replace_lists(self, body: bytearray, **changed_lists: Sequence[Any]) -> int:
        """Write the lists into `body`, a copy of this roster, and return its new format version."""
        present_lists = _Lists(self.list_abandonments(), self.list_proof_keys(), self._read_command_keys())
        version, lists = present_lists._replace(**changed_lists).encode()
        body[self._index_end : self._log_offset] = lists
        return version

    def _enumerate_key_owners(self) -> Iterator[tuple[int, int]]:
        """Yield the index of each proof key, and its member's short address."""
        start, step = self._proof_key_offset, _PROOF_KEY.size
        for index in range(self.proof_key_count):
            yield index, _COUNT.unpack_from(self._data, start + index * step)[0]

    def _generate_signer_keys(self) -> Iterator[ProofKey]:
        keys = (
            self._read_proof_key(index)
            for index, owner in self._enumerate_key_owners()
            if self._data[_get_record_offset(owner) + _ROLE_OFFSET] == Role.COORDINATOR
        )
        return islice(keys, SIGNER_COUNT_MAX)

    def _read_proof_key(self, index: int) -> ProofKey:
        offset = self._proof_key_offset + index * _PROOF_KEY.size
        return ProofKey._make(_PROOF_KEY.unpack_from(self._data, offset))

    def _read_log_entry(self, number: int) -> tuple[int, int, bytes] | None:
        """Return the entry of the change that led to roster `number`."""
        log_end = len(self._data) - SIGNATURE_BYTES
        offset = log_end - (self.number - number + 1) * _LOG_ENTRY.size
        return _LOG_ENTRY.unpack_from(self._data, offset) if self._log_offset <= offset < log_end else None

    def _read_change_types(self) -> bytes:
        return self._data[self._log_offset : -SIGNATURE_BYTES : _LOG_ENTRY.size]

    def _read_abandonment(self, index: int) -> bytes:
        end = self._index_end + _COUNT.size + index * _ABANDONMENT.size
        return self._data[end - _ABANDONMENT.size : end]

    def _encode_abandoned_roster(self, number: int, common_number: int) -> bytes:
        return _ABANDONMENT_DOMAIN + _ABANDONMENT.pack(number, common_number, self.get_signature(number))

    def _get_index_entry_offset(self, address: bytes) -> int:
        return self._index_offset + self._search_index(address) * _INDEX_ENTRY.size

    def _search_index(self, address: bytes) -> int:
        data, offsets = self._data, range(self._index_offset, self._index_end, _INDEX_ENTRY.size)
        return bisect_left(offsets, address, key=lambda offset: data[offset : offset + ADDRESS_BYTES])

    def _find_short_address(self, address: bytes) -> int:
        """Return 0 if `address` is unlisted."""
        index = self._search_index(address)
        if index == self._member_count:
            return 0
        found_address, short_address = self._read_index_entry(index)
        return short_address if found_address == address else 0

    def read_record(self, short_address: int) -> Member:
        """Return the member at the assigned `short_address`, even if it is revoked."""
        offset = _get_record_offset(short_address)
        return _parse_record(self._data[offset : offset + _RECORD.size], short_address)

    def _read_index_entry(self, index: int) -> tuple[bytes, int]:
        offset = self._index_offset + index * _INDEX_ENTRY.size
        address, short_address = _INDEX_ENTRY.unpack_from(self._data, offset)
        return address, short_address
