"""Reticulum links without I/O: encrypted sessions that carry LXMF's direct delivery.

    initiator: open_link    -> PENDING --link proof--> ACTIVE --> CLOSED
    responder: accept_link  -> PENDING --first token-> ACTIVE --> CLOSED

A link retransmits nothing, and proves a packet only when its owner calls `prove_packet`.
"""

import math
from collections.abc import Callable
from enum import StrEnum
from random import Random
from typing import NamedTuple

from ridgemesh.backbone.packet import (
    HASH_BYTES,
    MTU_BYTES,
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
    compute_link_id,
)
from ridgemesh.backbone.serialization import pack_value, unpack_value
from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.core.sizes import PUBLIC_KEY_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.identity import (
    KEY_BYTES,
    Identity,
    compute_address,
    exchange_keys,
    generate_identity,
    verify_signature,
)
from ridgemesh.crypto.token import TokenMode, decrypt_token, derive_token_key, encrypt_token

SIGNALLING_BYTES = 3
PLAINTEXT_BYTES_MAX = 431
DEFAULT_SETUP_TIMEOUT_S = 90.0
KEEPALIVE_INTERVAL_S = 360.0
STALE_TIMEOUT_S = 720.0
KEEPALIVE_REQUEST = b"\xff"
KEEPALIVE_RESPONSE = b"\xfe"

_MTU_BIT_COUNT = 21


class LinkState(StrEnum):
    PENDING = "pending"
    ACTIVE = "active"
    CLOSED = "closed"


class LinkSignal(StrEnum):
    """Events without data."""

    ESTABLISHED = "established"
    IDENTIFIED = "identified"  # `Link.peer_public_key` is now set.
    RESOURCE_REJECTED = "resource_rejected"
    CLOSED = "closed"


class LinkPlaintext(NamedTuple):
    """A decrypted packet. Pass `packet_hash` to `Link.prove_packet` once `plaintext` is stored."""

    plaintext: bytes
    packet_hash: bytes


class LinkReceipt(NamedTuple):
    """A verified signature of `packet_hash`, which the owner must match against the packets that it sent.

    `public_key` is the responder's identity key or the initiator's ephemeral key. The latter speaks for
    an identity only if `Link.peer_public_key` is set.
    """

    packet_hash: bytes
    signature: bytes
    public_key: bytes


LinkEvent = LinkSignal | LinkPlaintext | LinkReceipt
PacketSender = Callable[[BackbonePacket], object]


class Link:
    """One end of a link. Create it with `open_link` or `accept_link`."""

    def __init__(
        self,
        *,
        link_id: bytes,
        signer: Identity,
        peer_signing_key: bytes,
        secret: bytes | None,
        send_packet: PacketSender,
        random: Random,
        now_s: float,
        setup_timeout_s: float,
    ) -> None:
        self.link_id = link_id
        self.state = LinkState.PENDING
        self.is_initiator = secret is None
        self.peer_public_key = peer_signing_key if self.is_initiator else None  # The verified identity.
        self.mode: TokenMode | None = None
        self._signer = signer
        self._peer_signing_key = peer_signing_key
        self._secret = secret
        self._token_key = b""
        self._send_packet = send_packet
        self._random = random
        self._created_at_s = now_s
        self._expires_at_s = now_s + setup_timeout_s
        self._keepalive_at_s = math.inf

    def receive_packet(self, packet: BackbonePacket, now_s: float) -> LinkEvent | None:
        """Handle a packet addressed to `link_id`. An invalid or unexpected one is ignored."""
        try:
            if packet.destination != self.link_id or self.state is LinkState.CLOSED:
                return None
            if self.state is LinkState.PENDING:
                return self._complete_handshake(packet, now_s)
            event = self._receive_active_packet(packet)
        except MalformedPacketError:
            return None
        self._record_activity(now_s)
        return event

    def send_data(self, plaintext: bytes) -> bytes:
        """Send `plaintext` on an active link, and return the packet hash that the peer's proof will sign."""
        if len(plaintext) > PLAINTEXT_BYTES_MAX:
            raise InputError(f"link plaintext has {len(plaintext)} bytes, exceeding {PLAINTEXT_BYTES_MAX}")
        return self._send_encrypted(Context.NONE, plaintext).compute_hash()

    def prove_packet(self, packet_hash: bytes) -> None:
        self._send_body(Context.NONE, packet_hash + self._signer.sign(packet_hash), PacketType.PROOF)

    def send_identity(self, identity: Identity) -> None:
        """Identify the initiator of an active link to the responder."""
        signature = identity.sign(self.link_id + identity.public_key)
        self._send_encrypted(Context.LINK_IDENTIFY, identity.public_key + signature)

    def close(self) -> None:
        if self.state is LinkState.ACTIVE:
            self._send_encrypted(Context.LINK_CLOSE, self.link_id)
        self.state = LinkState.CLOSED

    def get_timer(self) -> float:
        return math.inf if self.state is LinkState.CLOSED else min(self._expires_at_s, self._keepalive_at_s)

    def handle_timer(self, now_s: float) -> LinkEvent | None:
        if now_s < self.get_timer():
            return None
        if now_s >= self._expires_at_s:
            self.close()
            return LinkSignal.CLOSED
        self._keepalive_at_s = math.inf
        self._send_body(Context.KEEPALIVE, KEEPALIVE_REQUEST)
        return None

    def _complete_handshake(self, packet: BackbonePacket, now_s: float) -> LinkEvent | None:
        if self._secret is None:
            if not verify_link_proof(packet, self._peer_signing_key):
                return None
            secret = exchange_keys(self._signer.exchange_key, packet.body[SIGNATURE_BYTES:])
            mode = _parse_mode(packet.body[SIGNATURE_BYTES + KEY_BYTES :])
            self._activate_link(derive_token_key(secret, self.link_id, mode), mode, now_s)
            self._send_encrypted(Context.LINK_RTT, pack_value(float(now_s - self._created_at_s)))
            return LinkSignal.ESTABLISHED
        # A request without signalling does not state its mode, so the first token decides.
        for mode in TokenMode:
            token_key = derive_token_key(self._secret, self.link_id, mode)
            try:
                decrypt_token(token_key, packet.body)
            except MalformedPacketError:
                continue
            self._activate_link(token_key, mode, now_s)
            if packet.context == Context.LINK_RTT:
                return LinkSignal.ESTABLISHED
            return self._receive_active_packet(packet)  # The radio lost or delayed the RTT packet.
        return None

    def _activate_link(self, token_key: bytes, mode: TokenMode, now_s: float) -> None:
        self._token_key = token_key
        self.mode = mode
        self.state = LinkState.ACTIVE
        self._record_activity(now_s)

    def _record_activity(self, now_s: float) -> None:
        self._expires_at_s = now_s + STALE_TIMEOUT_S
        if self.is_initiator:
            self._keepalive_at_s = now_s + KEEPALIVE_INTERVAL_S

    def _receive_active_packet(self, packet: BackbonePacket) -> LinkEvent | None:
        if packet.packet_type == PacketType.PROOF:
            packet_hash, signature = packet.body[:HASH_BYTES], packet.body[HASH_BYTES:]
            if not verify_signature(self._peer_signing_key, signature, packet_hash):
                raise MalformedPacketError(f"proof on link {self.link_id.hex()} failed verification")
            return LinkReceipt(packet_hash, signature, self._peer_signing_key)
        if packet.context == Context.KEEPALIVE:
            if not self.is_initiator and packet.body == KEEPALIVE_REQUEST:
                self._send_body(Context.KEEPALIVE, KEEPALIVE_RESPONSE)
            return None
        plaintext = decrypt_token(self._token_key, packet.body)
        match packet.context:
            case Context.NONE:
                return LinkPlaintext(plaintext, packet.compute_hash())
            case Context.LINK_IDENTIFY if self.peer_public_key is None:
                public_key, signature = plaintext[:PUBLIC_KEY_BYTES], plaintext[PUBLIC_KEY_BYTES:]
                if verify_signature(public_key, signature, self.link_id + public_key):
                    self.peer_public_key = public_key
                    return LinkSignal.IDENTIFIED
            case Context.LINK_CLOSE if plaintext == self.link_id:
                self.state = LinkState.CLOSED
                return LinkSignal.CLOSED
            case Context.RESOURCE_ADVERTISEMENT:
                match unpack_value(plaintext):
                    case {"h": bytes() as resource_hash} if len(resource_hash) == HASH_BYTES:
                        self._send_encrypted(Context.RESOURCE_REJECT, resource_hash)
                        return LinkSignal.RESOURCE_REJECTED
        return None

    def _send_encrypted(self, context: Context, plaintext: bytes) -> BackbonePacket:
        assert self.state is LinkState.ACTIVE, f"link {self.link_id.hex()} is {self.state}"
        return self._send_body(context, encrypt_token(self._token_key, plaintext, self._random))

    def _send_body(
        self, context: Context, body: bytes, packet_type: PacketType = PacketType.DATA
    ) -> BackbonePacket:
        packet = BackbonePacket(packet_type, self.link_id, body, DestinationType.LINK, context)
        self._send_packet(packet)
        return packet


def open_link(
    public_key: bytes,
    send_packet: PacketSender,
    random: Random,
    now_s: float,
    *,
    mode: TokenMode = TokenMode.AES_256,
    setup_timeout_s: float = DEFAULT_SETUP_TIMEOUT_S,
) -> Link:
    """Send a link request to the LXMF address of `public_key`. The link proof may override `mode`."""
    ephemeral_identity = generate_identity(random)
    body = ephemeral_identity.public_key + _encode_signalling(mode)
    request = BackbonePacket(PacketType.LINK_REQUEST, compute_address(public_key), body)
    send_packet(request)
    return Link(
        link_id=compute_link_id(request),
        signer=ephemeral_identity,
        peer_signing_key=public_key,
        secret=None,
        send_packet=send_packet,
        random=random,
        now_s=now_s,
        setup_timeout_s=setup_timeout_s,
    )


def accept_link(
    identity: Identity,
    request: BackbonePacket,
    send_packet: PacketSender,
    random: Random,
    now_s: float,
    *,
    setup_timeout_s: float = DEFAULT_SETUP_TIMEOUT_S,
) -> Link:
    """Send the link proof for `request`, or raise `MalformedPacketError`."""
    peer_keys, signalling = request.body[:PUBLIC_KEY_BYTES], request.body[PUBLIC_KEY_BYTES:]
    if len(peer_keys) != PUBLIC_KEY_BYTES or len(signalling) not in (0, SIGNALLING_BYTES):
        raise MalformedPacketError(f"link request body has {len(request.body)} bytes, expected 64 or 67")
    if signalling:
        signalling = _encode_signalling(_parse_mode(signalling))
    ephemeral_identity = generate_identity(random)
    link = Link(
        link_id=compute_link_id(request),
        signer=identity,
        peer_signing_key=peer_keys,
        secret=exchange_keys(ephemeral_identity.exchange_key, peer_keys),
        send_packet=send_packet,
        random=random,
        now_s=now_s,
        setup_timeout_s=setup_timeout_s,
    )
    parameters = ephemeral_identity.public_key[:KEY_BYTES] + signalling
    body = identity.sign(_encode_signed_handshake(link.link_id, parameters, identity.public_key)) + parameters
    send_packet(
        BackbonePacket(PacketType.PROOF, link.link_id, body, DestinationType.LINK, Context.LINK_PROOF)
    )
    return link


def verify_link_proof(packet: BackbonePacket, public_key: bytes) -> bool:
    """Return whether `packet` is a link proof signed by the responder's `public_key`."""
    signature, parameters = packet.body[:SIGNATURE_BYTES], packet.body[SIGNATURE_BYTES:]
    return (
        (packet.packet_type, packet.context) == (PacketType.PROOF, Context.LINK_PROOF)
        and len(parameters) in (KEY_BYTES, KEY_BYTES + SIGNALLING_BYTES)
        and verify_signature(
            public_key, signature, _encode_signed_handshake(packet.destination, parameters, public_key)
        )
    )


def limit_link_mtu(request: BackbonePacket, mtu_bytes_max: int) -> BackbonePacket:
    """Return `request` with a signalled MTU of at most `mtu_bytes_max`, and the same mode."""
    keys, signalling = request.body[:PUBLIC_KEY_BYTES], request.body[PUBLIC_KEY_BYTES:]
    if len(signalling) != SIGNALLING_BYTES:
        return request
    mode, mtu_bytes = divmod(int.from_bytes(signalling), 1 << _MTU_BIT_COUNT)
    return request._replace(body=keys + _encode_signalling(mode, min(mtu_bytes, mtu_bytes_max)))


def _encode_signed_handshake(link_id: bytes, parameters: bytes, public_key: bytes) -> bytes:
    """Return what a link proof signs. `parameters` is the ephemeral X25519 key, then any signalling."""
    return link_id + parameters[:KEY_BYTES] + public_key[KEY_BYTES:] + parameters[KEY_BYTES:]


def _encode_signalling(mode: int, mtu_bytes: int = MTU_BYTES) -> bytes:
    return (mode << _MTU_BIT_COUNT | mtu_bytes).to_bytes(SIGNALLING_BYTES)


def _parse_mode(signalling: bytes) -> TokenMode:
    """Return the signalled mode, which is AES-128 for empty `signalling`."""
    try:
        return TokenMode(int.from_bytes(signalling) >> _MTU_BIT_COUNT)
    except ValueError as error:
        raise MalformedPacketError(f"link signalling {signalling.hex()} has an unsupported mode") from error
