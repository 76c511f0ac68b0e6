"""Finds the messages that a member's proof signs, and completes them."""

from collections import defaultdict
from itertools import islice, product
from operator import add

from ridgemesh.crypto.identity import KEY_BYTES, verify_signature
from ridgemesh.crypto.proof import get_proof_reference, get_signed_bytes, parse_proof
from ridgemesh.crypto.roster import Member
from ridgemesh.messaging.context import MessagingContext, list_recipient_addresses
from ridgemesh.messaging.model import COMMAND_RECIPIENT, OutboxMessage
from ridgemesh.messaging.outbox import Outbox
from ridgemesh.messaging.store import VerifiedProof
from ridgemesh.radio.packet import Packet

_COMBINATION_COUNT_MAX = 64  # Beyond this, the retries of a batch get single proofs.
_LATE_PROOF_CANDIDATE_COUNT_MAX = 64  # The 7-bit reference selects about this many of 8,000 failures.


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
        """Verify `packet` against the unproven messages with its references. A duplicate matches none."""
        references, signature = parse_proof(packet.payload)
        # A gateway may omit the source of a proof that it passes to the radio.
        source = self._context.get_member(packet.source)
        recipients = list_recipient_addresses(source) if source else []
        pending = [self._list_pending_candidates(reference, recipients) for reference in references]
        if not self._apply_proof(pending, source, signature, now_s):
            failures = [
                self._context.store.list_unproven_failures(
                    reference, reference + 1, recipients, _LATE_PROOF_CANDIDATE_COUNT_MAX
                )
                for reference in references
            ]
            if any(failures):
                self._apply_proof(list(map(add, failures, pending)), source, signature, now_s)

    def _list_pending_candidates(self, reference: int, recipients: list[bytes]) -> list[OutboxMessage]:
        transfers = self._outbox.find_transfers((bytes([reference]), bytes([reference + 1])))
        messages = [message for message, _ in transfers]
        unsalted = map(self._context.store.get_outbox_message, self._unsalted_ids.get(reference, ()))
        messages += (message for message in unsalted if message and message.signature is None)
        return [message for message in messages if not recipients or message.recipient in recipients]

    def _apply_proof(
        self, candidates: list[list[OutboxMessage]], source: Member | None, signature: bytes, now_s: float
    ) -> bool:
        """Complete the messages, one from each list in `candidates`, that `signature` proves."""
        for messages in islice(product(*candidates), max(len(candidates[0]), _COMBINATION_COUNT_MAX)):
            recipient = messages[0].recipient
            if any(message.recipient != recipient for message in messages):
                continue
            message_ids = [message.message_id for message in messages]
            signed_bytes = get_signed_bytes(*(self._subjects.get(key, key) for key in message_ids))
            for signer in [source] if source else self._list_signers(recipient):
                if verify_signature(signer.public_key, signature, signed_bytes):
                    proof = VerifiedProof(
                        signature, signed_bytes, signer.public_key[KEY_BYTES:], signer.address
                    )
                    for message_id in dict.fromkeys(message_ids):
                        self._outbox.complete_message(message_id, proof, now_s)
                    return True
        return False

    def _list_signers(self, recipient: bytes) -> list[Member]:
        if recipient == COMMAND_RECIPIENT:
            return self._context.list_other_coordinators()
        member = self._context.find_member(recipient)
        return [member] if member else []
