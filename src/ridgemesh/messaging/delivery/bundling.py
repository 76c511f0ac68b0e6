"""Converts pending messages to bundles, and received bundles to messages and proofs."""

from collections.abc import Callable
from contextlib import AbstractContextManager, suppress

from ridgemesh.core.errors import StorageError
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.proof import get_proof_reference, get_signed_bytes
from ridgemesh.crypto.roster import Role
from ridgemesh.custody.bundle import BODY_BYTES_MAX, BUNDLE_ID_BYTES, Bundle
from ridgemesh.custody.ports import MessageClass, PendingMessage
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.downtime import must_await_gateway
from ridgemesh.messaging.delivery.flows import is_group_copy
from ridgemesh.messaging.delivery.member_receiver import MemberReceiver
from ridgemesh.messaging.delivery.member_sender import MemberSender, MemberTransfer
from ridgemesh.messaging.delivery.outbox import Outbox
from ridgemesh.messaging.model import OutboxMessage, is_position_report

# Under overload, a timeout is weak evidence that the recipient is offline, and a bundle costs two retries.
_OVERLOAD_MEMORY_S, _OVERLOAD_TIMEOUT_COUNT = 300.0, 5
_LIFETIME_MARGIN_S = 180.0  # Each holder rounds the lifetime down to whole minutes.
_PROOF_LIFETIME_MIN_S = 6 * 3600.0  # A late proof is still recorded.


class Bundler:
    """Implements custody's `EndpointPort`. `receive_packet` is the messenger's entry for members' packets."""

    def __init__(
        self,
        context: MessagingContext,
        outbox: Outbox,
        sender: MemberSender,
        receiver: MemberReceiver,
        receive_packet: Callable[[Packet, float], None],
        count_errors: Callable[[], AbstractContextManager[None]],
    ) -> None:
        self._context = context
        self._outbox = outbox
        self._sender = sender
        self._receiver = receiver
        self._receive_packet = receive_packet
        self._count_errors = count_errors

    @property
    def pending_count(self) -> int:
        return len(self._outbox.entries)

    def list_pending_messages(self, now_s: float) -> list[PendingMessage]:
        roster = self._context.roster
        assert roster is not None
        is_overloaded = self._context.network.get_overload_age_s(now_s) < _OVERLOAD_MEMORY_S
        timeout_count_min = _OVERLOAD_TIMEOUT_COUNT if is_overloaded else 1
        return [
            PendingMessage(
                message_id[:BUNDLE_ID_BYTES],
                destination,
                _classify_message(entry.message),
                roster.get_role(destination) is Role.HANDHELD,
                max(entry.timeout_count, entry.flow.timeout_count) >= timeout_count_min,
            )
            for message_id, entry in self._outbox.entries.items()
            if isinstance(entry.transfer, MemberTransfer)
            and not entry.is_standby
            and (destination := entry.transfer.destination)
        ]

    def create_bundle(self, id_prefix: bytes, now_s: float) -> Bundle | None:
        context = self._context
        for message, transfer in self._outbox.find_transfers((id_prefix,)):
            assert isinstance(transfer, MemberTransfer)
            is_held = self._outbox.may_have_expired(message) or must_await_gateway(context, message)
            if is_held or message.key_generation is None or transfer.prepare_attempt(now_s):
                return None
            with suppress(StorageError):
                envelope = self._sender.create_whole_envelope(transfer)
                lifetime_s = self._outbox.entries[message.message_id].expiry_s - now_s + _LIFETIME_MARGIN_S
                fields = context.short_address, transfer.destination, id_prefix, envelope, lifetime_s
                return Bundle(*fields, message.is_emergency) if len(envelope) <= BODY_BYTES_MAX else None
        return None

    def open_bundle(self, bundle: Bundle, now_s: float) -> Bundle | None:
        """The proof is Ed25519, which any holder can verify with the roster alone."""
        context = self._context
        packet = Packet(
            PacketKind.MESSAGE, bundle.source, bundle.destination, bundle.body, bundle.is_emergency
        )
        with self._count_errors():
            if message_id := self._receiver.save_whole_envelope(packet, not bundle.is_live, now_s):
                body = message_id[BUNDLE_ID_BYTES:] + context.identity.sign(get_signed_bytes(message_id))
                lifetime_s = max(bundle.lifetime_s, _PROOF_LIFETIME_MIN_S)
                fields = context.short_address, bundle.source, message_id[:BUNDLE_ID_BYTES], body, lifetime_s
                return Bundle(*fields, bundle.is_emergency, is_proof=True)
        return None

    def apply_proof(self, proof: Bundle, now_s: float) -> None:
        """Pass `proof` to the outbox, which verifies it again against the full message id."""
        message_id, signature = proof.split_proof()
        payload = get_proof_reference(message_id).to_bytes() + signature
        self._outbox.is_proof_carried = True
        try:
            self._receive_packet(Packet(PacketKind.PROOF, proof.source, proof.destination, payload), now_s)
        finally:
            self._outbox.is_proof_carried = False


def _classify_message(message: OutboxMessage) -> MessageClass:
    if message.is_emergency:
        return MessageClass.EMERGENCY
    if is_position_report(message):
        return MessageClass.POSITION
    return MessageClass.GROUP_COPY if is_group_copy(message) else MessageClass.ROUTINE
