"""Signs rosters, and applies and undoes their changes.

An update is one change followed by the signature of the roster that results. Each roster logs its changes
with the preceding signatures, so any holder can produce the updates that lead to it, and undo them.

An authority that was restored from a backup can sign two histories. It then continues one of them, and signs
an abandonment of each roster of the other, which lets the holder return to the last common roster.
"""

import struct
from collections.abc import Iterable, Sequence
from copy import copy
from typing import Any, NamedTuple

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.command_key import COMMAND_KEY_RECORD_BYTES, create_command_key_records
from ridgemesh.crypto.identity import Identity, verify_signature
from ridgemesh.crypto.key_chain import KEY_EPOCH_MAX
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX, Member, ProofKey, Role, Roster, create_member
from ridgemesh.crypto.roster_format import (
    ABANDONMENT_RECORD,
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
    ROSTER_HEADER,
    ROSTER_MAGIC,
    ChangeType,
    get_record_offset,
)

ROSTER_NUMBER_MAX = 0xFFFF
KEY_REPLACEMENT = bytes([ChangeType.KEY_REPLACEMENT])

_ABANDONMENT_DOMAIN = b"ridgemesh abandonment 1"
_ADDITION = struct.Struct(">B64sBB")  # change type, public key, role, call sign size; both names follow
UPDATE_BYTES_MAX = _ADDITION.size + 2 * NAME_BYTES_MAX + SIGNATURE_BYTES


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
    return bytes([ChangeType.PROOF_KEY]) + PROOF_KEY_RECORD.pack(*key)


def encode_command_key(record: bytes) -> bytes:
    """Omit the padding of `record`, because the change crosses the radio."""
    return bytes([ChangeType.COMMAND_KEY]) + record.rstrip(b"\0")


class _Lists(NamedTuple):
    """What lies between the index and the log."""

    abandonments: Sequence[bytes]
    proof_keys: (
        bytes  # The joined records: there is one for each endpoint, too many to parse for each change.
    )
    command_keys: Sequence[bytes]

    def encode(self) -> tuple[int, bytes]:
        """Return the lowest format version that holds the lists, and their bytes."""
        if not any(self):
            return FORMAT_VERSION, b""
        parts = [LIST_COUNT.pack(len(self.abandonments)), *self.abandonments]
        parts += [LIST_COUNT.pack(len(self.proof_keys) // PROOF_KEY_RECORD.size), self.proof_keys]
        if not self.command_keys:
            return EXTENDED_FORMAT_VERSION, b"".join(parts)
        parts += [LIST_COUNT.pack(len(self.command_keys)), *self.command_keys]
        return COMMAND_FORMAT_VERSION, b"".join(parts)


def _grant_command_key(authority: Identity, generation: int, members: Iterable[Member]) -> list[bytes]:
    coordinators = (m for m in members if m.role is Role.COORDINATOR and not m.is_revoked)
    keys = [(coordinator.short_address, coordinator.public_key) for coordinator in coordinators]
    return create_command_key_records(authority, generation, keys)


def _encode_record(member: Member) -> bytes:
    names = member.call_sign.encode(), member.team.encode()
    return MEMBER_RECORD.pack(member.address, member.public_key, member.role, member.is_revoked, *names)


def sign_roster(
    authority: Identity, number: int, members: Sequence[Member], proof_keys: Sequence[ProofKey] = ()
) -> bytes:
    """Serialize `members`, which must be in short address order, as roster `number`."""
    if len(members) > MEMBER_COUNT_MAX:
        raise InputError(f"roster has {len(members)} members, exceeding {MEMBER_COUNT_MAX}")
    assert all(member.short_address == index for index, member in enumerate(members, 1))
    key_records = b"".join(PROOF_KEY_RECORD.pack(*key) for key in proof_keys)
    version, lists = _Lists([], key_records, _grant_command_key(authority, 0, members)).encode()
    parts = [ROSTER_HEADER.pack(ROSTER_MAGIC, version, number, 0, len(members))]
    parts += map(_encode_record, members)
    parts += sorted(INDEX_ENTRY.pack(m.address, m.short_address) for m in members)
    body = b"".join(parts) + lists
    return body + authority.sign(body)


def sign_change(roster: Roster, authority: Identity, change: bytes) -> None:
    """Turn `roster` into its successor."""
    body = _apply_change(roster, change)
    roster.replace_data(body + authority.sign(body))


def sign_command_key(roster: Roster, authority: Identity, generation_min: int = 0) -> None:
    """Sign the changes after which each coordinator holds the command key, and no revoked one does."""
    newest = roster.get_command_key()
    generation = max(newest.generation if newest else 0, generation_min)
    holders = {
        holder
        for record in roster.list_command_keys()
        if record.generation == generation
        for holder in record.grants
    }
    if not all(map(roster.get_role, holders)):
        generation, holders = generation + 1, set()
    members = (member for member in roster if member.short_address not in holders)
    for record in _grant_command_key(authority, generation, members):
        sign_change(roster, authority, encode_command_key(record))


def get_update(roster: Roster, number: int) -> bytes | None:
    """Return the update that leads to roster `number`, or None if the log of `roster` lacks it."""
    entry = roster.read_log_entry(number)
    if entry is None:
        return None
    (change_type, index, _), signature = entry, roster.get_signature(number)
    if change_type == ChangeType.ADDITION:
        return encode_addition(roster.read_record(index)) + signature
    if change_type == ChangeType.ABANDONMENT:
        return encode_abandonment(roster.read_abandonment(index)) + signature
    if change_type == ChangeType.PROOF_KEY:
        return encode_proof_key(roster.read_proof_key(index - 1)) + signature
    if change_type == ChangeType.COMMAND_KEY:
        return encode_command_key(roster.read_command_key(index)) + signature
    return (encode_revocation(index) if index else KEY_REPLACEMENT) + signature


def apply_update(roster: Roster, update: bytes) -> bytes:
    """Return the data of the next roster, or raise `MalformedPacketError`. `roster` is unchanged."""
    body, signature = _apply_change(roster, update[:-SIGNATURE_BYTES]), update[-SIGNATURE_BYTES:]
    if not verify_signature(roster.authority_public_key, signature, body):
        raise MalformedPacketError(f"update is not this district's successor of roster {roster.number}")
    return body + signature


def sign_abandonment(roster: Roster, authority: Identity, number: int, common_number: int) -> bytes:
    """Return the permission to return from this history's roster `number` to `common_number`."""
    signature = authority.sign(_encode_abandoned_roster(roster, number, common_number))
    return ABANDONMENT_RECORD.pack(number, common_number, signature)


def verify_abandonment(roster: Roster, abandonment: bytes) -> range:
    """Return the numbers of the rosters that `abandonment` undoes in this history, if it is valid."""
    if len(abandonment) == ABANDONMENT_RECORD.size:
        number, common_number, signature = ABANDONMENT_RECORD.unpack(abandonment)
        signed_bytes = _encode_abandoned_roster(roster, number, common_number)
        if verify_signature(roster.authority_public_key, signature, signed_bytes):
            return range(common_number + 1, number + 1)
    return range(0)


def undo_changes(roster: Roster, abandonment: bytes) -> Roster:
    """Return the roster that `abandonment` leads back to, or raise `MalformedPacketError`."""
    numbers = verify_abandonment(roster, abandonment)
    if roster.number not in numbers:
        raise MalformedPacketError(f"the authority has not abandoned this history's roster {roster.number}")
    earlier = copy(roster)
    for _ in numbers:
        _undo_change(earlier)
    return earlier


def _apply_change(roster: Roster, change: bytes) -> bytes:
    body = bytearray(memoryview(roster._data)[:-SIGNATURE_BYTES])
    _, version, number, key_epoch, member_count = ROSTER_HEADER.unpack_from(body)
    if number == ROSTER_NUMBER_MAX:
        raise MalformedPacketError(f"a district is limited to {ROSTER_NUMBER_MAX} rosters")
    index = int.from_bytes(change[1:3])
    if change == KEY_REPLACEMENT:
        key_epoch += 1
    elif change == encode_revocation(index) and roster.get_role(index):
        body[get_record_offset(index) + REVOCATION_OFFSET] = True
    elif change.startswith(bytes([ChangeType.ADDITION])):
        index = member_count = member_count + 1
        member = parse_addition(change, index)
        offset = roster.get_index_entry_offset(member.address)
        body[offset:offset] = INDEX_ENTRY.pack(member.address, index)
        body[roster.index_offset : roster.index_offset] = _encode_record(member)
    elif len(change) == 1 + ABANDONMENT_RECORD.size and change[0] == ChangeType.ABANDONMENT:
        index = len(roster.list_abandonments()) + 1
        version = _replace_lists(roster, body, abandonments=[*roster.list_abandonments(), change[1:]])
    elif change == encode_proof_key(ProofKey(index, change[3:])) and roster.can_add_proof_key(index):
        index = roster.proof_key_count + 1
        version = _replace_lists(roster, body, proof_keys=roster.read_proof_key_records() + change[1:])
    elif change.startswith(bytes([ChangeType.COMMAND_KEY])):
        index = len(roster.read_command_keys()) + 1
        record = change[1:].ljust(COMMAND_KEY_RECORD_BYTES, b"\0")
        version = _replace_lists(roster, body, command_keys=[*roster.read_command_keys(), record])
    else:
        raise MalformedPacketError(f"change {change[:3].hex()} does not apply to roster {roster.number}")
    if key_epoch > KEY_EPOCH_MAX or member_count > MEMBER_COUNT_MAX:
        raise MalformedPacketError(
            f"a district is limited to {MEMBER_COUNT_MAX} members, revoked ones included, "
            f"and {KEY_EPOCH_MAX} key replacements"
        )
    ROSTER_HEADER.pack_into(body, 0, ROSTER_MAGIC, version, number + 1, key_epoch, member_count)
    body += CHANGE_LOG_ENTRY.pack(change[0], index, roster._data[-SIGNATURE_BYTES:])
    return bytes(body)


def _undo_change(roster: Roster) -> None:
    entry = roster.read_log_entry(roster.number)
    assert entry is not None, f"roster {roster.number} has no predecessor"
    change_type, index, signature = entry
    body = bytearray(roster._data[: -SIGNATURE_BYTES - CHANGE_LOG_ENTRY.size])
    _, version, number, key_epoch, member_count = ROSTER_HEADER.unpack_from(body)
    match change_type:
        case ChangeType.KEY_REPLACEMENT:
            key_epoch -= 1
        case ChangeType.REVOCATION:
            body[get_record_offset(index) + REVOCATION_OFFSET] = False
        case ChangeType.ADDITION:
            member_count -= 1
            offset = roster.get_index_entry_offset(roster.read_record(index).address)
            del body[offset : offset + INDEX_ENTRY.size]
            del body[get_record_offset(index) : roster.index_offset]
        case ChangeType.ABANDONMENT:
            version = _replace_lists(roster, body, abandonments=roster.list_abandonments()[:-1])
        case ChangeType.PROOF_KEY:
            records = roster.read_proof_key_records()[: -PROOF_KEY_RECORD.size]
            version = _replace_lists(roster, body, proof_keys=records)
        case ChangeType.COMMAND_KEY:
            version = _replace_lists(roster, body, command_keys=roster.read_command_keys()[:-1])
    ROSTER_HEADER.pack_into(body, 0, ROSTER_MAGIC, version, number - 1, key_epoch, member_count)
    roster.replace_data(bytes(body) + signature)


def _replace_lists(roster: Roster, body: bytearray, **changed_lists: Any) -> int:
    """Write the lists into `body`, a copy of `roster`, and return its new format version."""
    lists = _Lists(roster.list_abandonments(), roster.read_proof_key_records(), roster.read_command_keys())
    version, body[roster.index_end : roster.log_offset] = lists._replace(**changed_lists).encode()
    return version


def _encode_abandoned_roster(roster: Roster, number: int, common_number: int) -> bytes:
    return _ABANDONMENT_DOMAIN + ABANDONMENT_RECORD.pack(number, common_number, roster.get_signature(number))
