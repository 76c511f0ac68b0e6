"""Both ends of an aggregate proof: a coordinator signs a share, and a handheld verifies the sum.

Only the first copy of a message gets a share. A handheld that cannot verify it, for example because its
roster is older, retries and gets an Ed25519 proof. journal/aggregate-proofs.md has the alternatives.
"""

from collections import OrderedDict
from collections.abc import Iterator
from functools import cached_property

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.bls import BlsKey, Statement, verify_aggregate
from ridgemesh.crypto.proof import SHARE_ID_BYTES, SignedShare, get_share_signed_bytes
from ridgemesh.crypto.roster import ProofKey, Role
from ridgemesh.crypto.stored_proof import ProofScheme, StoredProof
from ridgemesh.messaging.context import MessagingContext, list_recipient_addresses
from ridgemesh.messaging.model import MessageStatus, OutboxMessage
from ridgemesh.messaging.outbox import Outbox
from ridgemesh.radio.payloads import COMMAND_ADDRESS
from ridgemesh.radio.wire.proofs import SHARE_COUNT_MAX, AggregateProof, xor_ids

# An aggregate names no message, so each candidate costs one verification of 2 to 4 ms.
_RECENT_ATTEMPT_COUNT = 16  # Four routine windows.
_STORED_CANDIDATE_COUNT = 4  # One window, which may have been in flight before a restart.


class ShareSigner:
    def __init__(self, context: MessagingContext) -> None:
        self._context = context

    @cached_property
    def _key(self) -> BlsKey:
        return BlsKey(self._context.identity)

    def create_share(self, message_id: bytes) -> SignedShare | None:
        """Return None unless the roster lists this endpoint's proof key."""
        roster, short_address = self._context.roster, self._context.short_address
        assert roster is not None
        signer_id = roster.find_signer_id(short_address)
        if signer_id is None or roster.get_proof_key(signer_id) != (short_address, self._key.public_key):
            return None
        signature = self._key.sign(get_share_signed_bytes(message_id))
        return SignedShare(signature, signer_id, message_id[:SHARE_ID_BYTES])


class AggregateMatcher:
    def __init__(self, context: MessagingContext, outbox: Outbox) -> None:
        self._context = context
        self._outbox = outbox
        self._attempted_ids: OrderedDict[bytes, None] = OrderedDict()

    def record_attempt(self, message: OutboxMessage, destination: int) -> None:
        """Make `message`, which is being sent to the short address `destination`, a likely candidate."""
        roster = self._context.roster
        assert roster is not None
        is_for_coordinator = (
            destination == COMMAND_ADDRESS or roster.get_role(destination) is Role.COORDINATOR
        )
        if is_for_coordinator and not message.is_emergency:
            self._attempted_ids.pop(message.message_id, None)
            insert_bounded(self._attempted_ids, message.message_id, None, _RECENT_ATTEMPT_COUNT)

    def receive_proof(self, proof: AggregateProof, now_s: float) -> None:
        """Complete each message that a share of `proof` for this handheld signs. A duplicate matches none."""
        keys = self._list_keys(proof)
        signers = {
            index: signer
            for index, share in enumerate(proof.shares)
            if share.handheld == self._context.short_address
            and (signer := self._context.get_member(keys[index].short_address))
        }
        guesses = (
            _derive_statements(proof, keys, index, message_id)
            for index, signer in signers.items()
            for message_id in self._generate_candidate_ids(list_recipient_addresses(signer))
        )
        statements = next((guess for guess in guesses if verify_aggregate(proof.signature, guess)), None)
        if statements is None:
            return
        for index, signer in signers.items():
            public_key, signed_bytes = statements[index]
            message = self._context.store.find_outbox_message(signed_bytes[-SHARE_ID_BYTES:])
            if (
                message
                and message.signature is None
                and message.recipient in list_recipient_addresses(signer)
            ):
                cosigned = statements[:index] + statements[index + 1 :]
                stored_proof = StoredProof(
                    proof.signature, signed_bytes, public_key, signer.address, ProofScheme.BLS12381, cosigned
                )
                self._outbox.complete_message(message.message_id, stored_proof, now_s)

    def _list_keys(self, proof: AggregateProof) -> list[ProofKey]:
        roster, signer_ids = self._context.roster, [share.signer_id for share in proof.shares]
        assert roster is not None
        keys = list(filter(None, map(roster.get_proof_key, signer_ids)))
        if not len(keys) == len(signer_ids) <= SHARE_COUNT_MAX:
            raise MalformedPacketError(
                f"proof has {signer_ids=}, expected at most {SHARE_COUNT_MAX} below {roster.proof_key_count}"
            )
        return keys

    def _generate_candidate_ids(self, recipients: list[bytes]) -> Iterator[bytes]:
        """Yield the ids of unproven messages to `recipients`, the most likely first."""
        store = self._context.store
        attempted = filter(None, map(store.get_outbox_message, self._attempted_ids))
        for message in sorted(attempted, key=lambda message: message.status is MessageStatus.FAILED):
            if message.signature:
                del self._attempted_ids[message.message_id]
            elif message.recipient in recipients:
                yield message.message_id
        pending = [
            message for message, _ in self._outbox.find_transfers((b"",)) if message.recipient in recipients
        ]
        failures = store.list_unproven_failures(0x00, 0xFF, recipients, _STORED_CANDIDATE_COUNT)
        for message in pending[:_STORED_CANDIDATE_COUNT] + failures:
            if message.message_id not in self._attempted_ids:
                yield message.message_id


def _derive_statements(
    proof: AggregateProof, keys: list[ProofKey], share_index: int, message_id: bytes
) -> tuple[Statement, ...]:
    """Return what each share of `proof` signs, if the one at `share_index` signs `message_id`."""
    first_id = xor_ids(message_id[:SHARE_ID_BYTES], proof.shares[share_index].id_difference)
    return tuple(
        Statement(key.public_key, get_share_signed_bytes(xor_ids(first_id, share.id_difference)))
        for key, share in zip(keys, proof.shares, strict=True)
    )
