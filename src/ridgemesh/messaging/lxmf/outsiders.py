"""LXMF, used whenever either end is outside the roster."""

import heapq
import math
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

from ridgemesh.backbone.announce import Announce
from ridgemesh.backbone.link import Link, LinkPlaintext, LinkSignal
from ridgemesh.backbone.lxmf import LxmfMessage, parse_message
from ridgemesh.backbone.packet import HASH_BYTES, BackbonePacket, Context, PacketType
from ridgemesh.core import payloads
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.crypto.identity import KEY_BYTES, compute_address, verify_signature
from ridgemesh.crypto.stored_proof import StoredProof
from ridgemesh.crypto.token import TokenMode, decrypt_with_identity, restore_mac
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.inbox import accept_message
from ridgemesh.messaging.delivery.outbox import Outbox
from ridgemesh.messaging.delivery.records import CREATED_AT_S_MAX
from ridgemesh.messaging.delivery.replies import ReplyQueue
from ridgemesh.messaging.lxmf.content import (
    create_lxmf_messages,
    extract_content,
    extract_time_s,
    has_attachment,
)
from ridgemesh.messaging.lxmf.links import LinkTable
from ridgemesh.messaging.lxmf.parts import PartAssembler, parse_part
from ridgemesh.messaging.lxmf.peer_keys import PeerKeys
from ridgemesh.messaging.lxmf.reply_links import ReplyLinks
from ridgemesh.messaging.lxmf.transfer import OutsiderTransfer, encode_transfer
from ridgemesh.messaging.model import Content, Location, OutboxMessage
from ridgemesh.messaging.network import POLL_INTERVAL_S
from ridgemesh.messaging.store.messages import EncodedMessage, Peer
from ridgemesh.radio.translation import parse_path_announce

UNVERIFIED_LIFETIME_S = 120.0
# A stock client sends a copy every 6-12 s, and the proof of any copy completes its message.
PROOF_INTERVAL_MIN_S = 20.0

_TIMESTAMP_JITTER_S = 0.001


class _Reception(NamedTuple):
    """A decrypted message, with either the `token_mode` of its single packet or its `link`."""

    message: LxmfMessage
    packet_hash: bytes
    received_at_s: float
    token_mode: TokenMode | None = None
    link: Link | None = None


def _extract_sent_location(message: LxmfMessage, content: Content) -> Content:
    """Keep an accuracy that exceeds the range of telemetry, because an SOS may use this position."""
    sent = extract_content(message)
    if (
        isinstance(sent, Location)
        and isinstance(content, Location)
        and content.accuracy_m > sent.accuracy_m + 1
    ):
        return replace(sent, accuracy_m=content.accuracy_m)
    return sent


class LxmfEndpoint:
    def __init__(self, context: MessagingContext, outbox: Outbox, replies: ReplyQueue, now_s: float) -> None:
        self.keys = PeerKeys(context)
        self._context = context
        self._outbox = outbox
        self._replies = replies
        self._links = LinkTable(context, replies)
        self._reply_links = ReplyLinks(context, self._links, now_s)
        self._assembler = PartAssembler(context.profile.reassembly_count_max)
        self._unverified: dict[bytes, _Reception] = {}
        self._proof_times_s: dict[bytes, float] = {}
        self._repair_times_s: list[float] = []  # A heap.
        self._timer_s = math.inf

    def encode_message(
        self, recipient: bytes, content: Content, is_direct: bool, fix_time_s: float | None
    ) -> EncodedMessage:
        """Encode a new message. Only the timestamp separates equal messages."""
        context = self._context
        utc_s = context.get_utc_s()
        while True:
            utc_s += context.random.uniform(0, _TIMESTAMP_JITTER_S)
            parts = create_lxmf_messages(
                context.identity, recipient, content, utc_s, context.random, fix_time_s
            )
            message = parts[-1]
            if not context.store.has_outbox_message(message.message_id):
                plaintext = encode_transfer(parts, is_direct)
                content = content if isinstance(content, str) else _extract_sent_location(message, content)
                return EncodedMessage(message.message_id, content, utc_s, True, plaintext)

    def create_transfer(self, message: OutboxMessage, plaintext: bytes) -> OutsiderTransfer:
        return OutsiderTransfer(self._context, self.keys, self._links, message, plaintext)

    def receive_payload(self, payload: payloads.Payload, now_s: float) -> None:
        """May raise `MalformedPacketError` or `StorageError`."""
        match payload:
            case payloads.InboundData(body):
                self._receive_data(body, now_s)
            case payloads.InboundProof(hash_prefix, signature):
                self._receive_proof(hash_prefix, signature, now_s)
            case payloads.PathResponse(public_key):
                self._receive_key(public_key, None, now_s)
            case payloads.PathAnnounce():
                self._receive_key(payload.public_key, parse_path_announce(payload), now_s)
            case payloads.InboundLinkRequest(body):
                self._reply_links.record_invalid_packet(now_s)
                self._links.receive_request(body, now_s)
            case payloads.LinkData() | payloads.LinkProof():
                self._receive_link_payload(payload, now_s)
            case payloads.Refusal(payloads.RefusalReason.UNKNOWN_PREFIX, _, prefix):
                self._continue_transfers(b"", lambda transfer: transfer.handle_unknown_prefix(prefix), now_s)
            case payloads.Refusal(payloads.RefusalReason.ROUTE_LOST, _, prefix):
                self._schedule_repairs(prefix)
            case payloads.Refusal(_, retry_after_s, prefix):
                self._outbox.handle_refusal(prefix, retry_after_s, now_s)
                self.keys.handle_refusal(prefix, retry_after_s, now_s)
                self._links.close_idle_link(prefix, now_s)

    def handle_route_change(self, now_s: float) -> None:
        self._reply_links.handle_route_change(now_s)

    def get_timer(self) -> float:
        return min(self._timer_s, self._links.timer_s, self._reply_links.timer_s, *self._repair_times_s[:1])

    def handle_timer(self, now_s: float) -> None:
        self._links.handle_timer(now_s)
        self._reply_links.handle_timer(now_s)
        while self._repair_times_s and self._repair_times_s[0] <= now_s:
            heapq.heappop(self._repair_times_s)
            self._continue_transfers(b"", lambda transfer: transfer.handle_repair_timer(now_s), now_s)
        if now_s < self._timer_s:
            return
        receptions = self._select_recent_receptions(now_s)
        for reception in receptions.values():
            self.keys.request_key(reception.message.source, False, now_s, is_for_sender=True)
        self._timer_s = now_s + POLL_INTERVAL_S if receptions else math.inf

    def _schedule_repairs(self, prefix: bytes) -> None:
        for _, transfer in self._outbox.find_transfers((b"",)):
            if isinstance(transfer, OutsiderTransfer) and (due_s := transfer.schedule_repair(prefix)):
                heapq.heappush(self._repair_times_s, due_s)

    def _select_recent_receptions(self, now_s: float) -> dict[bytes, _Reception]:
        """An older message causes no more lookups, but awaits a late answer until its slot is needed."""
        return {
            key: reception
            for key, reception in self._unverified.items()
            if now_s - reception.received_at_s <= UNVERIFIED_LIFETIME_S
        }

    def _receive_data(self, body: bytes, now_s: float) -> None:
        identity = self._context.identity
        try:
            body = restore_mac(identity, body)
            plaintext, token_mode = decrypt_with_identity(identity, body)
            message = parse_message(identity.address + plaintext)
        except MalformedPacketError:
            self._reply_links.record_invalid_packet(now_s)
            raise
        if self._context.profile.is_radio and not self._is_from_contact(message):
            self._reply_links.record_stranger_message(message.message_id, now_s)
        packet_hash = BackbonePacket(PacketType.DATA, identity.address, body).compute_hash()
        self._receive_message(_Reception(message, packet_hash, now_s, token_mode), now_s)

    def _is_from_contact(self, message: LxmfMessage) -> bool:
        peer = (
            self.keys.get_peer(message.source) if self._context.store.is_contacted(message.source) else None
        )
        return peer is not None and message.is_signed_by(peer.public_key)

    def _receive_link_payload(self, payload: payloads.LinkData | payloads.LinkProof, now_s: float) -> None:
        match self._links.receive_payload(payload, now_s):
            case link, LinkPlaintext(plaintext, packet_hash):
                self._receive_message(
                    _Reception(parse_message(plaintext), packet_hash, now_s, link=link), now_s
                )
            case link, LinkSignal.ESTABLISHED:
                self._reply_links.handle_link_established(link, now_s)
                if link.is_initiator:
                    self._continue_transfers(
                        b"", lambda transfer: transfer.handle_link_established(link), now_s
                    )
            case link, LinkSignal.CLOSED:
                self._reply_links.handle_link_closed(link, now_s)
            case link, LinkSignal.IDENTIFIED if link.peer_public_key:
                if self._links.find_reply_link(link.peer_public_key) is link:
                    self._outbox.restart_attempts(compute_address(link.peer_public_key), now_s)
            case _, _ if isinstance(payload, payloads.LinkProof) and payload.context == Context.NONE:
                # It must have the recipient's signature, whichever key the link uses.
                self._receive_proof(payload.body[:HASH_BYTES], payload.body[HASH_BYTES:], now_s)

    def _receive_message(self, reception: _Reception, now_s: float) -> None:
        context, message = self._context, reception.message
        if message.destination != context.identity.address:
            raise MalformedPacketError(f"message is signed for the destination {message.destination.hex()}")
        if context.is_revoked(message.source):
            raise MalformedPacketError(f"source {message.source.hex()} is revoked")
        if peer := self.keys.get_peer(message.source):
            self._accept_reception(reception, peer, now_s)
            return
        # The signature is part of the key so that a forged copy cannot replace the authentic one.
        key = message.message_id + message.signature
        if len(self._unverified) >= context.profile.unverified_count_max:
            self._unverified = self._select_recent_receptions(now_s)
        if key in self._unverified or len(self._unverified) < context.profile.unverified_count_max:
            self._unverified[key] = reception
            self._timer_s = now_s

    def _receive_key(self, public_key: bytes, announce: Announce | None, now_s: float) -> None:
        peer = self.keys.save_key(public_key, announce, now_s)
        if peer is None:
            return
        for key, reception in list(self._unverified.items()):
            if reception.message.source == peer.address:
                self._accept_reception(self._unverified.pop(key), peer, now_s)

    def _receive_proof(self, hash_prefix: bytes, signature: bytes, now_s: float) -> None:
        store = self._context.store
        attempt = store.find_lxmf_attempt(hash_prefix)
        message = store.get_outbox_message(attempt.message_id) if attempt else None
        peer = self.keys.get_peer(message.recipient) if message else None
        if not (attempt and peer and verify_signature(peer.public_key, signature, attempt.packet_hash)):
            return
        if self._context.profile.is_radio:
            self.keys.record_proof(peer.address)
            self._reply_links.record_contact(peer.public_key, now_s)
        if attempt.remaining_part_count:
            self._continue_transfers(
                attempt.message_id, lambda transfer: transfer.handle_part_proof(attempt), now_s
            )
        else:
            proof = StoredProof(signature, attempt.packet_hash, peer.public_key[KEY_BYTES:])
            self._outbox.complete_message(attempt.message_id, proof, now_s)
        self.keys.save_token_mode(peer, attempt.token_mode)

    def _continue_transfers(
        self, proven_id: bytes, handle_event: Callable[[OutsiderTransfer], bool], now_s: float
    ) -> None:
        """Pass an event to the message `proven_id` after a part's proof, or to all if that is empty."""
        for message, transfer in self._outbox.find_transfers((proven_id,)):
            if isinstance(transfer, OutsiderTransfer) and handle_event(transfer):
                self._outbox.continue_transfer(message.message_id, bool(proven_id), now_s)

    def _accept_reception(self, reception: _Reception, peer: Peer, now_s: float) -> None:
        """Verify, save and prove a message, in that order. A forged one gets no reply."""
        message = reception.message
        if not message.is_signed_by(peer.public_key):
            return
        if reception.link and self._links.record_sender(reception.link, peer.address):
            self._links.flush_packets(now_s)
            if self._context.store.is_contacted(peer.address):
                self._reply_links.record_valid_link()
        part = parse_part(message)
        content = self._assembler.add_part(peer.address, part) if part else extract_content(message)
        if content is not None:
            created_at_s = min(max(extract_time_s(message), 0), CREATED_AT_S_MAX)
            if accept_message(self._context, message.message_id, peer.address, content, created_at_s, False):
                self.keys.save_token_mode(peer, reception.token_mode)
                self._outbox.end_backoff(peer.address, now_s)
        elif (
            part and part.is_last and not self._context.store.find_inbox_id(peer.address, message.message_id)
        ):
            return  # The proof of the last part stands for the whole text.
        if not has_attachment(message):  # The attachment was not saved, so its sender must see a failure.
            self._prove_reception(reception, now_s)

    def _prove_reception(self, reception: _Reception, now_s: float) -> None:
        context, packet_hash = self._context, reception.packet_hash
        if reception.link:
            self._links.prove_packet(reception.link, packet_hash, now_s)
            return
        self._proof_times_s = {
            key: time_s
            for key, time_s in self._proof_times_s.items()
            if now_s - time_s < PROOF_INTERVAL_MIN_S
        }
        if reception.message.message_id not in self._proof_times_s and (
            context.store.is_contacted(reception.message.source)
            or self._reply_links.acquire_stranger_proof(now_s)
        ):
            self._proof_times_s[reception.message.message_id] = reception.received_at_s
            proof = payloads.OutboundProof(packet_hash[:ADDRESS_BYTES], context.identity.sign(packet_hash))
            self._replies.send_reply(payloads.create_outbound_packet(context.short_address, proof), now_s)
