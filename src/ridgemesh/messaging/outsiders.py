"""Opportunistic LXMF, used whenever either end is outside the roster."""

import math
from collections.abc import Callable
from typing import NamedTuple

from ridgemesh.backbone.lxmf import LxmfMessage, parse_message
from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import ADDRESS_BYTES, KEY_BYTES, verify_signature
from ridgemesh.crypto.token import TokenMode, decrypt_with_identity, encrypt_to_identity
from ridgemesh.messaging.lxmf_content import create_lxmf_message, extract_content, extract_time_s
from ridgemesh.messaging.model import Content, OutboxMessage, PendingReason
from ridgemesh.messaging.network import POLL_INTERVAL_S, MessagingContext
from ridgemesh.messaging.outbox import Outbox
from ridgemesh.messaging.peer_keys import PeerKeys
from ridgemesh.messaging.records import CREATED_AT_S_MAX
from ridgemesh.messaging.store import EncodedMessage, LxmfAttempt, Peer, VerifiedProof
from ridgemesh.radio.packet import UPLINK_ADDRESS, Packet
from ridgemesh.radio.payloads import OutboundData, OutboundProof, create_outbound_packet

RATCHET_LIFETIME_S = 30 * 86_400
RATCHET_REFRESH_S = 1800
UNVERIFIED_LIFETIME_S = 120.0
# A stock client sends a copy every 6-12 s, and the proof of any copy completes its message.
PROOF_INTERVAL_MIN_S = 20.0

_CONFIRMED_MODE_ATTEMPT_COUNT = 3
_TIMESTAMP_JITTER_S = 0.001
# A copy takes 2-4 s of airtime per hop, and the recipient may have to fetch the sender's key.
_TIMEOUT_PER_BYTE_S = 0.06
# With the backoff, later attempts stay within the 2% of a 1 kbit/s channel that a gateway allows.
_LATE_TIMEOUT_PER_BYTE_S = 0.2
_LATE_ATTEMPT_COUNT = 3


class _Reception(NamedTuple):
    message: LxmfMessage
    packet_hash: bytes
    token_mode: TokenMode
    received_at_s: float


class OutsiderTransfer:
    """The attempts for one message. Each is encrypted anew, because hubs drop identical packets."""

    destination = UPLINK_ADDRESS
    timeout_extension_s = 0.0

    def __init__(
        self, context: MessagingContext, keys: PeerKeys, message: OutboxMessage, plaintext: bytes
    ) -> None:
        self._context = context
        self._keys = keys
        self._message = message
        self._plaintext = plaintext
        self._attempt_count = 0

    def prepare_attempt(self, now_s: float) -> PendingReason | None:
        peer = self._keys.get_peer(self._message.recipient)
        if peer is None or self._is_refresh_due(peer):
            self._keys.request_key(self._message.recipient, self._message.is_emergency, now_s)
        return None if peer else PendingReason.AWAITING_KEY

    def create_attempt(self, now_s: float) -> list[Packet]:
        context, message = self._context, self._message
        peer = self._keys.get_peer(message.recipient)
        assert peer is not None
        token_mode = self._select_token_mode(peer)
        ratchet = peer.ratchet if context.get_utc_s() - peer.fetched_at_s < RATCHET_LIFETIME_S else None
        body = encrypt_to_identity(peer.public_key, self._plaintext, token_mode, context.random, ratchet)
        packet_hash = _compute_packet_hash(message.recipient, body)
        context.store.add_lxmf_attempt(LxmfAttempt(packet_hash, message.message_id, token_mode))
        self._attempt_count += 1
        is_late = self._attempt_count >= _LATE_ATTEMPT_COUNT and not message.is_emergency
        self.timeout_extension_s = len(body) * (_LATE_TIMEOUT_PER_BYTE_S if is_late else _TIMEOUT_PER_BYTE_S)
        payload = OutboundData(message.recipient, body)
        return [create_outbound_packet(context.short_address, payload, message.is_emergency)]

    def _is_refresh_due(self, peer: Peer) -> bool:
        is_stale = (
            self._attempt_count > 0 or self._context.get_utc_s() - peer.fetched_at_s > RATCHET_REFRESH_S
        )
        return is_stale and self._context.profile.is_lookup_free

    def _select_token_mode(self, peer: Peer) -> TokenMode:
        if peer.token_mode is not None and self._attempt_count < _CONFIRMED_MODE_ATTEMPT_COUNT:
            return TokenMode(peer.token_mode)
        return TokenMode.AES_128 if self._attempt_count % 2 else TokenMode.AES_256


class OutsiderExchange:
    def __init__(
        self, context: MessagingContext, outbox: Outbox, send_reply: Callable[[Packet, float], None]
    ) -> None:
        self.keys = PeerKeys(context)
        self._context = context
        self._outbox = outbox
        self._send_reply = send_reply
        self._unverified: dict[bytes, _Reception] = {}
        self._proof_times_s: dict[bytes, float] = {}
        self._timer_s = math.inf

    def encode_message(
        self, recipient: bytes, content: Content, is_emergency: bool, fix_time_s: float | None
    ) -> EncodedMessage:
        """Encode a new message. LXMF has no priority, and only the timestamp separates equal messages."""
        context = self._context
        utc_s = context.get_utc_s()
        while True:
            utc_s += context.random.uniform(0, _TIMESTAMP_JITTER_S)
            message = create_lxmf_message(context.identity, recipient, content, utc_s, fix_time_s)
            if context.store.get_outbox_message(message.message_id) is None:
                plaintext = message.encode_opportunistic()
                return EncodedMessage(message.message_id, extract_content(message), utc_s, True, plaintext)

    def create_transfer(self, message: OutboxMessage, plaintext: bytes) -> OutsiderTransfer:
        return OutsiderTransfer(self._context, self.keys, message, plaintext)

    def receive_data(self, body: bytes, now_s: float) -> None:
        """Handle the body of a DATA packet for this endpoint's address."""
        context = self._context
        address = context.identity.address
        plaintext, token_mode = decrypt_with_identity(context.identity, body)
        message = parse_message(address + plaintext)
        if context.is_revoked(message.source):
            raise MalformedPacketError(f"source {message.source.hex()} is revoked")
        reception = _Reception(message, _compute_packet_hash(address, body), token_mode, now_s)
        if peer := self.keys.get_peer(message.source):
            self._accept_reception(reception, peer, now_s)
            return
        # The signature is part of the key so that a forged copy cannot replace the authentic one.
        key = message.message_id + message.signature
        if key in self._unverified or len(self._unverified) < context.profile.unverified_count_max:
            self._unverified[key] = reception
            self._timer_s = now_s

    def receive_key(self, public_key: bytes, ratchet: bytes | None, emitted_at_s: int, now_s: float) -> None:
        peer = self.keys.save_key(public_key, ratchet, emitted_at_s)
        if peer is None:
            return
        for key, reception in list(self._unverified.items()):
            if reception.message.source == peer.address:
                self._accept_reception(self._unverified.pop(key), peer, now_s)

    def receive_proof(self, hash_prefix: bytes, signature: bytes, now_s: float) -> None:
        store = self._context.store
        attempt = store.find_lxmf_attempt(hash_prefix)
        message = store.get_outbox_message(attempt.message_id) if attempt else None
        peer = self.keys.get_peer(message.recipient) if message else None
        if attempt and peer and verify_signature(peer.public_key, signature, attempt.packet_hash):
            proof = VerifiedProof(signature, attempt.packet_hash, peer.public_key[KEY_BYTES:])
            self._outbox.complete_message(attempt.message_id, proof, now_s)
            self.keys.save_token_mode(peer, attempt.token_mode)

    def get_timer(self) -> float:
        return self._timer_s

    def handle_timer(self, now_s: float) -> None:
        if now_s < self._timer_s:
            return
        for key, reception in list(self._unverified.items()):
            if now_s - reception.received_at_s > UNVERIFIED_LIFETIME_S:
                del self._unverified[key]
            else:
                self.keys.request_key(reception.message.source, False, now_s)
        self._timer_s = now_s + POLL_INTERVAL_S if self._unverified else math.inf

    def _accept_reception(self, reception: _Reception, peer: Peer, now_s: float) -> None:
        """Verify, save and prove a message, in that order. A forged one gets no reply."""
        context, message = self._context, reception.message
        if not message.is_signed_by(peer.public_key):
            return
        created_at_s = min(max(extract_time_s(message), 0), CREATED_AT_S_MAX)
        if context.accept_message(
            message.message_id, peer.address, extract_content(message), created_at_s, False
        ):
            self.keys.save_token_mode(peer, reception.token_mode)
            self._outbox.record_contact(peer.address, now_s)
        self._proof_times_s = {
            key: time_s
            for key, time_s in self._proof_times_s.items()
            if now_s - time_s < PROOF_INTERVAL_MIN_S
        }
        if message.message_id not in self._proof_times_s:
            self._proof_times_s[message.message_id] = now_s
            proof = OutboundProof(
                reception.packet_hash[:ADDRESS_BYTES], context.identity.sign(reception.packet_hash)
            )
            self._send_reply(create_outbound_packet(context.short_address, proof), now_s)


def _compute_packet_hash(destination: bytes, body: bytes) -> bytes:
    return BackbonePacket(PacketType.DATA, destination, body).compute_hash()
