"""The file that leaves the authority: the signed roster, and the keys wrapped for each member."""

import struct
from pathlib import Path
from typing import NamedTuple

from ridgemesh.core.errors import InputError, MalformedPacketError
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
from ridgemesh.crypto.roster import Roster
from ridgemesh.node.config import ENDPOINT_ROLES
from ridgemesh.node.directory import DistrictCredentials
from ridgemesh.node.files import read_binary_file

FORMAT_VERSION = 1
FILE_BYTES_MAX = 8 * 2**20

_MAGIC = b"ridgemesh update" + bytes([FORMAT_VERSION])
_HEADER = struct.Struct(f">{len(_MAGIC)}s64sI")  # magic, authority's public key, roster size
_MEMBER_KEYS = struct.Struct(f"{WRAPPED_GRANT_BYTES}s{TAG_BYTES + KEY_BYTES}s")  # Zeros where not entitled.
_GROUP_DOMAIN = b"ridgemesh group secret grant 1"


class UpdateFile(NamedTuple):
    roster: Roster
    wrapped_keys: list[tuple[bytes, bytes]]  # Key grant and group secret, in roster order.

    def get_wrapped_grant(self, short_address: int) -> bytes:
        return self.wrapped_keys[short_address - 1][0]

    def unwrap_credentials(self, identity: Identity, short_address: int) -> DistrictCredentials:
        public_key = self.roster.authority_public_key
        wrapped_grant, wrapped_secret = self.wrapped_keys[short_address - 1]
        cipher = EnvelopeCipher(identity, public_key, _GROUP_DOMAIN)
        try:
            grant = unwrap_grant(identity, public_key, wrapped_grant)
            is_endpoint = self.roster.get_role(short_address) in ENDPOINT_ROLES
            group_secret = cipher.decrypt_envelope(wrapped_secret) if is_endpoint else b""
        except MalformedPacketError as error:
            raise InputError("update file holds corrupt keys for this node; copy it again") from error
        return DistrictCredentials(public_key, grant.key, bytes(self.roster), group_secret, grant.epoch)


def compute_district_id(roster: Roster) -> str:
    return compute_identity_hash(roster.authority_public_key).hex()


def describe_roster(roster: Roster) -> str:
    fingerprint = roster.get_fingerprint().hex()
    return f"roster {roster.number} and key epoch {roster.key_epoch} (fingerprint {fingerprint})"


def encode_update_file(authority: Identity, roster: Roster) -> bytes:
    grant = KeyGrant(derive_district_key(authority, roster.key_epoch), roster.key_epoch)
    group_secret, roster_bytes = derive_group_secret(authority), bytes(roster)
    parts = [_HEADER.pack(_MAGIC, authority.public_key, len(roster_bytes)), roster_bytes]
    for member in roster:
        wrapped_grant = wrapped_secret = b""
        if not member.is_revoked:
            wrapped_grant = wrap_grant(authority, member.public_key, grant)
            if member.role in ENDPOINT_ROLES:
                cipher = EnvelopeCipher(authority, member.public_key, _GROUP_DOMAIN)
                wrapped_secret = cipher.encrypt_envelope(group_secret)
        parts.append(_MEMBER_KEYS.pack(wrapped_grant, wrapped_secret))
    return b"".join(parts)


def parse_update_file(data: bytes) -> UpdateFile:
    if len(data) < _HEADER.size or not data.startswith(_MAGIC):
        raise InputError(f"not a version {FORMAT_VERSION} update file")
    _, authority_public_key, roster_bytes = _HEADER.unpack_from(data)
    keys_offset = _HEADER.size + roster_bytes
    roster = Roster(data[_HEADER.size : keys_offset], authority_public_key)
    if len(data) != (expected_bytes := keys_offset + len(roster) * _MEMBER_KEYS.size):
        raise InputError(f"update file has {len(data)} bytes, expected {expected_bytes}")
    return UpdateFile(roster, list(_MEMBER_KEYS.iter_unpack(data[keys_offset:])))


def read_update_file(path: Path) -> UpdateFile:
    data = read_binary_file(path, FILE_BYTES_MAX)
    try:
        return parse_update_file(data)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
