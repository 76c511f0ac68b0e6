"""The payloads of CERTIFICATE packets, which are routed and authenticated like any other packet."""

import struct
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.certificate import CERTIFICATE_BYTES_MAX, RefusalCause
from ridgemesh.crypto.envelope import TAG_BYTES
from ridgemesh.crypto.roster import Roster
from ridgemesh.crypto.roster_format import NAME_BYTES_MAX
from ridgemesh.messaging.delivery.location_codec import WIDE_LOCATION
from ridgemesh.radio.wire.addresses import encode_addresses, parse_addresses

FIX_AGE_BYTES = 3
ENCRYPTED_FIX_BYTES_MAX = TAG_BYTES + FIX_AGE_BYTES + WIDE_LOCATION.size
LOOKUP_ITEM_COUNT_MAX = 4
HINT_COUNT_MAX = 12

_LOOKUP_ITEM = struct.Struct(">HB")
_DISTRESS = struct.Struct(f">HB{SIGNATURE_BYTES}s")


class Presentation(NamedTuple):
    certificate: bytes


class Lookup(NamedTuple):
    """Each item is a short address, and the fingerprint of the void certificate that the sender has, or 0."""

    items: tuple[tuple[int, int], ...]


class CallSignLookup(NamedTuple):
    """A gateway returns it if no member has that call sign."""

    call_sign: str


class TeammateHint(NamedTuple):
    """A gateway's list of teammates that the recipient may not know."""

    short_addresses: tuple[int, ...]


class CertificateVerdict(NamedTuple):
    """A gateway's verdict on the certificate with `fingerprint`. A handheld presents a different one."""

    fingerprint: int  # 0 if the gateway has no certificate for the handheld's short address.
    refusal: RefusalCause | None


class Distress(NamedTuple):
    """A router's report of an expired guest that has an emergency, and lacks the district key."""

    guest: int
    fingerprint: int  # Identifies the router's copy of the certificate, or is 0.
    signature: bytes  # The guest's signature of `encode_distress`.
    encrypted_fix: bytes = b""


CertificatePayload = Presentation | Lookup | CallSignLookup | CertificateVerdict | TeammateHint | Distress
_TYPES = Presentation, Lookup, CallSignLookup, CertificateVerdict, TeammateHint, Distress


def encode_distress(roster: Roster) -> bytes:
    """Return the bytes that a guest signs. A replay is valid only until the next statement."""
    return b"ridgemesh distress 1" + roster.get_signature(roster.number)


def encode_certificate_payload(payload: CertificatePayload) -> bytes:
    match payload:
        case Presentation(certificate):
            body = certificate
        case Lookup(items):
            body = b"".join(_LOOKUP_ITEM.pack(*item) for item in items)
        case CallSignLookup(call_sign):
            body = call_sign.encode(errors="replace")[:NAME_BYTES_MAX]
        case TeammateHint(short_addresses):
            body = encode_addresses(short_addresses)
        case CertificateVerdict(fingerprint, refusal):
            body = bytes([fingerprint, refusal or 0])
        case Distress():
            body = _DISTRESS.pack(*payload[:-1]) + payload.encrypted_fix
    return bytes([_TYPES.index(type(payload))]) + body


def parse_certificate_payload(data: bytes) -> CertificatePayload:
    payload_type, body = _TYPES[data[0]] if data and data[0] < len(_TYPES) else None, data[1:]
    item_count, remainder = divmod(len(body), _LOOKUP_ITEM.size)
    if payload_type is Presentation and 0 < len(body) <= CERTIFICATE_BYTES_MAX:
        return Presentation(body)
    if payload_type is Lookup and 0 < item_count <= LOOKUP_ITEM_COUNT_MAX and not remainder:
        return Lookup(tuple(_LOOKUP_ITEM.iter_unpack(body)))
    if payload_type is CallSignLookup and 0 < len(body) <= NAME_BYTES_MAX:
        return CallSignLookup(body.decode(errors="replace"))
    if payload_type is CertificateVerdict and len(body) == 2 and body[1] <= max(RefusalCause):
        return CertificateVerdict(body[0], RefusalCause(body[1]) if body[1] else None)
    if payload_type is TeammateHint and 0 < len(body) <= 2 * HINT_COUNT_MAX and len(body) % 2 == 0:
        return TeammateHint(parse_addresses(body))
    if payload_type is Distress and 0 <= len(body) - _DISTRESS.size <= ENCRYPTED_FIX_BYTES_MAX:
        return Distress._make((*_DISTRESS.unpack_from(body), body[_DISTRESS.size :]))
    raise MalformedPacketError(f"certificate packet has type {data[:1].hex()!r} and {len(data)} bytes")
