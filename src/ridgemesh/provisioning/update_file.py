"""The authority's update file: the signed records, and the keys wrapped for each member."""

import struct
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.envelope import TAG_BYTES, EnvelopeCipher
from ridgemesh.crypto.identity import KEY_BYTES, Identity, compute_identity_hash
from ridgemesh.crypto.key_chain import (
    WRAPPED_GRANT_BYTES,
    KeyGrant,
    derive_district_key,
    derive_group_secret,
    unwrap_grant,
    wrap_grant,
)
from ridgemesh.crypto.roster import Member, Role, Roster
from ridgemesh.crypto.snapshot import Snapshot, restore_roster
from ridgemesh.node.config import ENDPOINT_ROLES
from ridgemesh.node.directory import DistrictCredentials
from ridgemesh.node.files import read_binary_file

FORMAT_VERSION = 1  # Written by releases before 0.8.0.
CERTIFIED_FORMAT_VERSION = 2
FILE_BYTES_MAX = 24 * 2**20

_MAGIC = b"ridgemesh update" + bytes([FORMAT_VERSION])
_CERTIFIED_MAGIC = _MAGIC[:-1] + bytes([CERTIFIED_FORMAT_VERSION])
_HEADER = struct.Struct(f">{len(_MAGIC)}s64sI")  # magic, authority's public key, roster size
_MEMBER_KEYS = struct.Struct(f"{WRAPPED_GRANT_BYTES}s{TAG_BYTES + KEY_BYTES}s")  # Zeros where not entitled.
_GROUP_DOMAIN = b"ridgemesh group secret grant 1"


class _CertifiedContents(msgspec.Struct, array_like=True):
    """Format 2, as MessagePack after its magic."""

    authority_public_key: bytes
    founding_roster: bytes
    snapshot: Snapshot
    delegate: int  # The short address of the coordinator that has wrapped the keys, or 0 for the authority.
    wrapped_keys: dict[int, tuple[bytes, bytes]]


class UpdateFile(NamedTuple):
    roster: CertifiedRoster
    wrapped_keys: dict[int, tuple[bytes, bytes]]  # Key grant and group secret, by short address.
    issuer_public_key: bytes
    snapshot: Snapshot

    def get_wrapped_grant(self, short_address: int) -> bytes:
        return self.wrapped_keys.get(short_address, (b"",))[0]

    def unwrap_credentials(self, identity: Identity, short_address: int) -> DistrictCredentials:
        public_key = self.issuer_public_key
        if short_address not in self.wrapped_keys:
            raise InputError("update file holds no keys for this node; use that of whoever admitted it")
        wrapped_grant, wrapped_secret = self.wrapped_keys[short_address]
        cipher = EnvelopeCipher(identity, public_key, _GROUP_DOMAIN)
        try:
            grant = unwrap_grant(identity, public_key, wrapped_grant)
            is_endpoint = self.roster.get_role(short_address) in ENDPOINT_ROLES
            group_secret = cipher.decrypt_envelope(wrapped_secret) if is_endpoint else b""
        except MalformedPacketError as error:
            raise InputError("update file holds corrupt keys for this node; copy it again") from error
        roster, snapshot = self.roster, self.snapshot.encode()
        return DistrictCredentials(
            roster.authority_public_key, grant.key, bytes(roster), group_secret, grant.epoch, snapshot
        )


def compute_district_id(roster: Roster) -> str:
    return compute_identity_hash(roster.authority_public_key).hex()


def describe_roster(roster: Roster) -> str:
    fingerprint = roster.get_fingerprint().hex()
    return f"roster {roster.number} and key epoch {roster.key_epoch} (fingerprint {fingerprint})"


def encode_update_file(
    issuer: Identity,
    roster: CertifiedRoster,
    snapshot: Snapshot,
    recipients: Iterable[Member],
    grant: KeyGrant,
    group_secret: bytes,
) -> bytes:
    """`issuer` is the authority, or the coordinator whose `roster` this is."""
    keys = {member.short_address: _wrap_keys(issuer, member, grant, group_secret) for member in recipients}
    contents = _CertifiedContents(
        roster.authority_public_key, bytes(roster), snapshot, roster.own_short_address, keys
    )
    return _CERTIFIED_MAGIC + msgspec.msgpack.encode(contents)


def encode_district_update(authority: Identity, roster: CertifiedRoster, snapshot: Snapshot) -> bytes:
    """Return the authority's file, which has the keys for every member."""
    grant = KeyGrant(derive_district_key(authority, roster.key_epoch), roster.key_epoch)
    members = (member for member in roster if not member.is_revoked)
    return encode_update_file(authority, roster, snapshot, members, grant, derive_group_secret(authority))


def encode_serial_update(authority: Identity, roster: Roster) -> bytes:
    """Return the file of format 1."""
    grant = KeyGrant(derive_district_key(authority, roster.key_epoch), roster.key_epoch)
    group_secret, roster_bytes = derive_group_secret(authority), bytes(roster)
    parts = [_HEADER.pack(_MAGIC, authority.public_key, len(roster_bytes)), roster_bytes]
    for member in roster:
        keys = (b"", b"") if member.is_revoked else _wrap_keys(authority, member, grant, group_secret)
        parts.append(_MEMBER_KEYS.pack(*keys))
    return b"".join(parts)


def _wrap_keys(issuer: Identity, member: Member, grant: KeyGrant, group_secret: bytes) -> tuple[bytes, bytes]:
    wrapped_secret = b""
    if member.role in ENDPOINT_ROLES:
        wrapped_secret = EnvelopeCipher(issuer, member.public_key, _GROUP_DOMAIN).encrypt_envelope(
            group_secret
        )
    return wrap_grant(issuer, member.public_key, grant), wrapped_secret


def _parse_certified_file(data: bytes) -> UpdateFile:
    try:
        contents = msgspec.msgpack.decode(data, type=_CertifiedContents)
        founding = Roster(contents.founding_roster, contents.authority_public_key)
        roster = restore_roster(founding, contents.snapshot)
    except (msgspec.DecodeError, MalformedPacketError, RecursionError) as error:
        raise InputError(f"update file is damaged: {error}") from error
    issuer_public_key = roster.authority_public_key
    if contents.delegate:
        delegate = roster.get_member(contents.delegate)
        if delegate is None or delegate.role is not Role.COORDINATOR:
            raise InputError(
                f"update file is from short address {contents.delegate}, which is not a coordinator"
            )
        issuer_public_key = delegate.public_key
    return UpdateFile(roster, contents.wrapped_keys, issuer_public_key, contents.snapshot)


def parse_update_file(data: bytes) -> UpdateFile:
    if data.startswith(_CERTIFIED_MAGIC):
        return _parse_certified_file(data[len(_CERTIFIED_MAGIC) :])
    if len(data) < _HEADER.size or not data.startswith(_MAGIC):
        raise InputError(
            f"not a version {FORMAT_VERSION} update file, nor one of version {CERTIFIED_FORMAT_VERSION}"
        )
    _, authority_public_key, roster_bytes = _HEADER.unpack_from(data)
    keys_offset = _HEADER.size + roster_bytes
    roster = Roster(data[_HEADER.size : keys_offset], authority_public_key)
    if len(data) != (expected_bytes := keys_offset + len(roster) * _MEMBER_KEYS.size):
        raise InputError(f"update file has {len(data)} bytes, expected {expected_bytes}")
    keys = dict(enumerate(_MEMBER_KEYS.iter_unpack(data[keys_offset:]), 1))
    return UpdateFile(CertifiedRoster(roster), keys, authority_public_key, Snapshot())


def read_update_file(path: Path) -> UpdateFile:
    data = read_binary_file(path, FILE_BYTES_MAX)
    try:
        return parse_update_file(data)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
