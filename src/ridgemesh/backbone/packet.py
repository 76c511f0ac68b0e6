"""Reticulum packets: the header codec, proofs, path requests and tunnel synthesis."""

from enum import IntEnum
from hashlib import sha256
from random import Random
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import ADDRESS_BYTES, PUBLIC_KEY_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.identity import NAME_HASH_BYTES, Identity, compute_address, verify_signature

MTU_BYTES = 500
HASH_BYTES = 32
HEADER_1_BYTES = 3 + ADDRESS_BYTES
HEADER_2_BYTES = 3 + 2 * ADDRESS_BYTES
HOP_COUNT_MAX = 128

FLAG_ACCESS_CODE = 0x80
FLAG_HEADER_2 = 0x40
FLAG_RATCHET = 0x20
FLAG_TRANSPORT = 0x10
DESTINATION_TYPE_MASK = 0x0C
PACKET_TYPE_MASK = 0x03


class PacketType(IntEnum):
    DATA = 0
    ANNOUNCE = 1
    LINK_REQUEST = 2
    PROOF = 3


class DestinationType(IntEnum):
    SINGLE = 0x00
    GROUP = 0x04
    PLAIN = 0x08
    LINK = 0x0C


class Context(IntEnum):
    NONE = 0x00
    RESOURCE_PART = 0x01
    RESOURCE_ADVERTISEMENT = 0x02
    RESOURCE_REQUEST = 0x03
    RESOURCE_PROOF = 0x05
    RESOURCE_REJECT = 0x07
    CACHE_REQUEST = 0x08
    PATH_RESPONSE = 0x0B
    CHANNEL = 0x0E
    MINORITY_WARNING = 0xE0  # Not part of Reticulum. Only our hub sends it, and only to our nodes.
    LOSS_WARNING = 0xE1  # Likewise. The body is the address of a proof or a link that may have been lost.
    FEDERATION_KEEPALIVE = 0xE2  # Likewise.
    KEEPALIVE = 0xFA
    LINK_IDENTIFY = 0xFB
    LINK_CLOSE = 0xFC
    LINK_RTT = 0xFE
    LINK_PROOF = 0xFF


def _compute_plain_address(name: bytes) -> bytes:
    return sha256(sha256(name).digest()[:NAME_HASH_BYTES]).digest()[:ADDRESS_BYTES]


PATH_REQUEST_ADDRESS = _compute_plain_address(b"rnstransport.path.request")
TUNNEL_SYNTHESIS_ADDRESS = _compute_plain_address(b"rnstransport.tunnel.synthesize")
FEDERATION_ADDRESS = _compute_plain_address(b"ridgemesh.federation.1")

_PACKET_TYPES = tuple(PacketType)
_DESTINATION_TYPES = tuple(DestinationType)
_TAG_BYTES = 16
# A constant interface hash makes the tunnel id a function of the identity, so nothing needs storing.
_INTERFACE_HASH = sha256(b"ridgemesh uplink").digest()


class BackbonePacket(NamedTuple):
    """A packet. It has HEADER_2 if `transport_id` is set, and `context` may be any byte."""

    packet_type: PacketType
    destination: bytes
    body: bytes
    destination_type: DestinationType = DestinationType.SINGLE
    context: int = Context.NONE
    hop_count: int = 0
    transport_id: bytes | None = None
    has_ratchet: bool = False

    def encode(self) -> bytes:
        flags = self.packet_type | self.destination_type
        if self.has_ratchet:
            flags |= FLAG_RATCHET
        if self.transport_id is not None:
            flags |= FLAG_HEADER_2 | FLAG_TRANSPORT
        addresses = (self.transport_id or b"") + self.destination
        return b"%c%c%b%c%b" % (flags, self.hop_count, addresses, self.context, self.body)

    def replace_route(self, hop_count: int, transport_id: bytes | None) -> "BackbonePacket":
        """Equal to `_replace`, which is too slow for a step that every packet takes three times."""
        return tuple.__new__(BackbonePacket, (*self[:5], hop_count, transport_id, self.has_ratchet))

    def compute_hash(self) -> bytes:
        """Return the 32-byte packet hash, which omits the hop count and the transport id."""
        flags = self.packet_type | self.destination_type
        return sha256(b"%c%b%c%b" % (flags, self.destination, self.context, self.body)).digest()


def parse_packet(data: bytes) -> BackbonePacket:
    """Parse an unescaped packet, or raise `MalformedPacketError`."""
    flags = data[0] if data else 0
    header_bytes = HEADER_2_BYTES if flags & FLAG_HEADER_2 else HEADER_1_BYTES
    if len(data) < header_bytes:
        raise MalformedPacketError(f"packet has {len(data)} bytes, expected at least {header_bytes}")
    if flags & FLAG_ACCESS_CODE:
        raise MalformedPacketError(f"packet flags {flags:#04x} require an interface access code")
    fields = (
        _PACKET_TYPES[flags & PACKET_TYPE_MASK],
        data[header_bytes - 1 - ADDRESS_BYTES : header_bytes - 1],
        data[header_bytes:],
        _DESTINATION_TYPES[(flags & DESTINATION_TYPE_MASK) >> 2],
        data[header_bytes - 1],
        data[1],
        data[2 : 2 + ADDRESS_BYTES] if flags & FLAG_HEADER_2 else None,
        bool(flags & FLAG_RATCHET),
    )
    return tuple.__new__(BackbonePacket, fields)


def create_proof(packet_hash: bytes, signature: bytes) -> BackbonePacket:
    """Return the implicit proof of a single packet. Only the first 16 bytes of `packet_hash` are used."""
    return BackbonePacket(PacketType.PROOF, packet_hash[:ADDRESS_BYTES], signature)


def create_path_request(
    address: bytes, random: Random, transport_id: bytes = b"", tag: bytes = b""
) -> BackbonePacket:
    """A forwarded request keeps its `tag`, so that hubs drop it if it loops."""
    body = address + transport_id + (tag or random.randbytes(_TAG_BYTES))
    return BackbonePacket(PacketType.DATA, PATH_REQUEST_ADDRESS, body, DestinationType.PLAIN)


def parse_path_request(body: bytes) -> tuple[bytes, bytes]:
    """Return the requested address and the tag, or raise `MalformedPacketError`."""
    if len(body) <= ADDRESS_BYTES:
        raise MalformedPacketError(f"path request of {len(body)} bytes has no tag")
    tag_offset = 2 * ADDRESS_BYTES if len(body) > 2 * ADDRESS_BYTES else ADDRESS_BYTES
    return body[:ADDRESS_BYTES], body[tag_offset : tag_offset + _TAG_BYTES]


def create_tunnel_synthesis(
    identity: Identity, random: Random, interface_hash: bytes = _INTERFACE_HASH
) -> BackbonePacket:
    """Return the packet that opens or restores the tunnel of `identity` and the 32-byte `interface_hash`."""
    signed_bytes = identity.public_key + interface_hash + random.randbytes(_TAG_BYTES)
    body = signed_bytes + identity.sign(signed_bytes)
    return BackbonePacket(PacketType.DATA, TUNNEL_SYNTHESIS_ADDRESS, body, DestinationType.PLAIN)


def parse_tunnel_synthesis(body: bytes) -> bytes:
    """Verify `body` and return the tunnel id, or raise `MalformedPacketError`."""
    if len(body) != PUBLIC_KEY_BYTES + HASH_BYTES + _TAG_BYTES + SIGNATURE_BYTES or not verify_signature(
        body[:PUBLIC_KEY_BYTES], body[-SIGNATURE_BYTES:], body[:-SIGNATURE_BYTES]
    ):
        raise MalformedPacketError(f"tunnel synthesis of {len(body)} bytes failed verification")
    return sha256(body[: PUBLIC_KEY_BYTES + HASH_BYTES]).digest()


def parse_session_address(body: bytes) -> bytes | None:
    """Return the address of the `UplinkSession` that sent the tunnel synthesis `body`, if one did."""
    is_session = body[PUBLIC_KEY_BYTES:].startswith(_INTERFACE_HASH)
    return compute_address(body[:PUBLIC_KEY_BYTES]) if is_session else None


def compute_link_id(request: BackbonePacket) -> bytes:
    """Return the id of the link that `request` opens. It does not cover the signalling bytes."""
    return request._replace(body=request.body[:PUBLIC_KEY_BYTES]).compute_hash()[:ADDRESS_BYTES]
