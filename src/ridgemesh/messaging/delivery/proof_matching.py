"""Finds the message that a member's Ed25519 proof signs, and completes it."""

from collections import defaultdict

from ridgemesh.core.radio_packet import Packet
from ridgemesh.crypto.identity import KEY_BYTES, verify_signature
from ridgemesh.crypto.proof import SINGLE_COPY_DOMAIN, get_proof_reference, get_signed_bytes, parse_proof
from ridgemesh.crypto.roster import Member
from ridgemesh.crypto.stored_proof import StoredProof
from ridgemesh.messaging.context import MessagingContext, list_recipient_addresses
from ridgemesh.messaging.delivery.outbox import Outbox
from ridgemesh.messaging.model import COMMAND_RECIPIENT, OutboxMessage

_LATE_PROOF_CANDIDATE_COUNT_MAX = 64  # The 7-bit reference selects about this many of 8,000 failures.


def verify_proof(
    signers: list[Member], signature: bytes, subject: bytes, is_to_command: bool
) -> StoredProof | None:
    """Return the proof if one of `signers` has signed `subject`."""
    for signed_bytes in [get_signed_bytes(subject), *[SINGLE_COPY_DOMAIN + subject] * is_to_command]:
        for signer in signers:
            if verify_signature(signer.public_key, signature, signed_bytes):
                return StoredProof(signature, signed_bytes, signer.public_key[KEY_BYTES:], signer.address)
    return None


class ProofMatcher:
    def __init__(self, context: MessagingContext, outbox: Outbox) -> None:
        self._context = context
        self._outbox = outbox
        self._subjects: dict[bytes, bytes] = {}  # By unsalted message id.
        self._unsalted_ids: defaultdict[int, list[bytes]] = defaultdict(list)  # By their subject's reference.

    def add_unsalted_message(self, message_id: bytes, subject: bytes) -> None:
        """Expect the proof of `message_id` to sign `subject` instead of the id alone."""
        self._subjects[message_id] = subject
        self._unsalted_ids[get_proof_reference(subject)].append(message_id)

    def receive_proof(self, packet: Packet, now_s: float) -> None:
        """Verify `packet` against the unproven messages with its reference. A duplicate matches none."""
        reference, signature = parse_proof(packet.payload)
        # A gateway may omit the source of a proof that it passes to the radio.
        source = self._context.get_member(packet.source)
        recipients = list_recipient_addresses(source) if source else []
        if not self._apply_proof(
            self._list_pending_candidates(reference, recipients), source, signature, now_s
        ):
            failures = self._context.store.list_unproven_failures(
                reference, reference + 1, recipients, _LATE_PROOF_CANDIDATE_COUNT_MAX
            )
            self._apply_proof(failures, source, signature, now_s)

    def _list_pending_candidates(self, reference: int, recipients: list[bytes]) -> list[OutboxMessage]:
        transfers = self._outbox.find_transfers((bytes([reference]), bytes([reference + 1])))
        messages = [message for message, _ in transfers]
        unsalted = map(self._context.store.get_outbox_message, self._unsalted_ids.get(reference, ()))
        messages += (message for message in unsalted if message and message.signature is None)
        return [message for message in messages if not recipients or message.recipient in recipients]

    def _apply_proof(
        self, candidates: list[OutboxMessage], source: Member | None, signature: bytes, now_s: float
    ) -> bool:
        """Complete the message in `candidates` that `signature` proves, and return whether there is one."""
        for message in candidates:
            subject = self._subjects.get(message.message_id, message.message_id)
            signers = [source] if source else self._list_signers(message.recipient)
            if proof := verify_proof(signers, signature, subject, message.recipient == COMMAND_RECIPIENT):
                self._outbox.complete_message(message.message_id, proof, now_s)
                return True
        return False

    def _list_signers(self, recipient: bytes) -> list[Member]:
        if recipient == COMMAND_RECIPIENT:
            return self._context.list_other_coordinators()
        member = self._context.find_member(recipient)
        return [member] if member else []
