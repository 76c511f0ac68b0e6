"""A member's certificate, signed by the authority or a delegate. See docs/internals/certificates.md.

A certificate is self-contained: that of a delegate's guest includes the delegation.
"""

import struct
from enum import IntEnum, IntFlag
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.core.sizes import PUBLIC_KEY_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.bls import BLS_PUBLIC_KEY_BYTES
from ridgemesh.crypto.identity import KEY_BYTES, Identity, verify_signature
from ridgemesh.crypto.key_chain import KEY_EPOCH_MAX
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX, MEMBER_ENDPOINT_ROLES, Member, Role, create_member
from ridgemesh.crypto.roster_format import NAME_BYTES_MAX

FORMAT_VERSION = 1
NO_EXPIRY = 0xFFFF_FFFF

_CERTIFICATE_DOMAIN = b"ridgemesh certificate 1"
_DELEGATION_DOMAIN = b"ridgemesh delegation 1"
# format version, role and flags, short address, key epoch, expiry, public key, sizes of call sign and team
_HEADER = struct.Struct(f">BBHHI{PUBLIC_KEY_BYTES}sBB")
_DELEGATION = struct.Struct(f">HHHHI{KEY_BYTES}s{SIGNATURE_BYTES}s")
COMMAND_GRANT = struct.Struct(">H16s")  # generation, masked seed
_ROLE_MASK = 0x0F
# With a proof key and a command grant. A delegate's guest has neither, and its delegation is shorter.
CERTIFICATE_BYTES_MAX = (
    _HEADER.size + 2 * NAME_BYTES_MAX + BLS_PUBLIC_KEY_BYTES + COMMAND_GRANT.size + SIGNATURE_BYTES
)


class _Part(IntFlag):
    PROOF_KEY = 0x10
    COMMAND_GRANT = 0x20
    DELEGATION = 0x40


_PART_BYTES = (
    (_Part.PROOF_KEY, BLS_PUBLIC_KEY_BYTES),
    (_Part.COMMAND_GRANT, COMMAND_GRANT.size),
    (_Part.DELEGATION, _DELEGATION.size),
)


class RefusalCause(IntEnum):
    """The reason that a certificate is refused. A gateway sends the value to the handheld."""

    FORGED = 1
    OVER_DELEGATED = 2
    REVOKED = 3
    EXPIRED = 4
    CONFLICT = 5  # Another device has a valid certificate for the short address.
    PREMATURE = 6  # A delegate has issued it in a key epoch that the verifier does not know yet.


class CertificateError(MalformedPacketError):
    def __init__(self, refusal: RefusalCause, message: str) -> None:
        super().__init__(message)
        self.refusal = refusal


class Delegation(NamedTuple):
    """The authority's permission for the coordinator at `delegate` to admit guests."""

    delegate: int
    key_epoch: int
    first_address: int
    last_address: int
    expiry_s: int  # Unix time. It bounds the expiry of every guest.
    signing_key: bytes  # The delegate's Ed25519 public key.
    signature: bytes = b""

    @property
    def addresses(self) -> range:
        return range(self.first_address, self.last_address + 1)

    def encode(self) -> bytes:
        return _DELEGATION.pack(*self)

    def sign(self, authority: Identity) -> "Delegation":
        return self._replace(signature=authority.sign(self._encode_signed_bytes()))

    def is_signed_by(self, authority_public_key: bytes) -> bool:
        return verify_signature(authority_public_key, self.signature, self._encode_signed_bytes())

    def _encode_signed_bytes(self) -> bytes:
        return _DELEGATION_DOMAIN + self.encode()[:-SIGNATURE_BYTES]


class Certificate(NamedTuple):
    member: Member
    key_epoch: int  # The issuer's current epoch. A revocation in a later epoch voids the certificate.
    expiry_s: int = NO_EXPIRY  # Unix time. Set only for a guest.
    proof_key: bytes = b""
    command_grant: bytes = b""  # A coordinator's `COMMAND_GRANT` of the generation in which it was added.
    delegation: Delegation | None = None

    @property
    def is_guest(self) -> bool:
        return self.expiry_s != NO_EXPIRY


def parse_delegation(data: bytes) -> Delegation:
    if len(data) != _DELEGATION.size:
        raise CertificateError(
            RefusalCause.FORGED, f"delegation has {len(data)} bytes, expected {_DELEGATION.size}"
        )
    return Delegation._make(_DELEGATION.unpack(data))


def sign_certificate(certificate: Certificate, issuer: Identity) -> bytes:
    member, delegation = certificate.member, certificate.delegation
    parts = certificate.proof_key, certificate.command_grant, delegation.encode() if delegation else b""
    flags = sum(flag for (flag, _), part in zip(_PART_BYTES, parts, strict=True) if part)
    call_sign, team = member.call_sign.encode(), member.team.encode()
    header = _HEADER.pack(
        FORMAT_VERSION,
        flags | member.role,
        member.short_address,
        certificate.key_epoch,
        certificate.expiry_s,
        member.public_key,
        len(call_sign),
        len(team),
    )
    body = b"".join([header, call_sign, team, *parts])
    return body + issuer.sign(_CERTIFICATE_DOMAIN + body)


@cache_in_simulation(MEMBER_COUNT_MAX)
def parse_certificate(data: bytes) -> Certificate:
    """Parse `data` without verifying any signature."""
    try:
        return _parse_fields(data)
    except (struct.error, ValueError) as error:
        raise CertificateError(RefusalCause.FORGED, f"certificate is malformed: {error}") from error


def _parse_fields(data: bytes) -> Certificate:
    version, flags, short_address, key_epoch, expiry_s, public_key, *sizes = _HEADER.unpack_from(data)
    if version != FORMAT_VERSION or flags & ~(_ROLE_MASK | sum(_Part)):
        raise ValueError(f"format is {version} with {flags=:#x}, expected {FORMAT_VERSION} with known flags")
    fields, offset = [], _HEADER.size
    for size_bytes in *sizes, *(size_bytes * bool(flags & flag) for flag, size_bytes in _PART_BYTES):
        fields.append(data[offset : offset + size_bytes])
        offset += size_bytes
    if not len(data) == offset + SIGNATURE_BYTES <= CERTIFICATE_BYTES_MAX:
        expected_bytes = offset + SIGNATURE_BYTES
        raise ValueError(f"size is {len(data)} bytes, with {expected_bytes=} and {CERTIFICATE_BYTES_MAX=}")
    call_sign, team, proof_key, command_grant, delegation = fields
    role = Role(flags & _ROLE_MASK)
    if not (0 < short_address <= MEMBER_COUNT_MAX and key_epoch <= KEY_EPOCH_MAX):
        raise ValueError(f"{short_address=} or {key_epoch=} is out of range")
    if (
        role is Role.OUTSIDER
        or (proof_key and role not in MEMBER_ENDPOINT_ROLES)
        or (command_grant and role is not Role.COORDINATOR)
        or (expiry_s != NO_EXPIRY and role is not Role.HANDHELD)
    ):
        raise ValueError(f"the role {role.name.lower()} does not allow {flags=:#x} and {expiry_s=}")
    member = create_member(short_address, public_key, role, call_sign.decode(), team.decode())
    return Certificate(
        member,
        key_epoch,
        expiry_s,
        proof_key,
        command_grant,
        parse_delegation(delegation) if delegation else None,
    )


def verify_certificate(data: bytes, authority_public_key: bytes) -> Certificate:
    """Verify the signatures and a delegate's limits. The roster checks revocation and expiry."""
    certificate = parse_certificate(data)
    member, delegation = certificate.member, certificate.delegation
    signing_key = delegation.signing_key if delegation else authority_public_key
    body, signature = data[:-SIGNATURE_BYTES], data[-SIGNATURE_BYTES:]
    if (delegation and not delegation.is_signed_by(authority_public_key)) or not verify_signature(
        signing_key, signature, _CERTIFICATE_DOMAIN + body
    ):
        raise CertificateError(
            RefusalCause.FORGED,
            f"certificate of {member.call_sign!r} has no valid signature of this district",
        )
    if delegation and not (
        certificate.is_guest
        and certificate.expiry_s <= delegation.expiry_s
        and member.short_address in delegation.addresses
    ):
        raise CertificateError(
            RefusalCause.OVER_DELEGATED,
            f"certificate of {member.call_sign!r} has short address {member.short_address} and "
            f"expiry_s={certificate.expiry_s}, but its delegate may only admit guests at "
            f"{delegation.first_address} to {delegation.last_address} until {delegation.expiry_s}",
        )
    return certificate
