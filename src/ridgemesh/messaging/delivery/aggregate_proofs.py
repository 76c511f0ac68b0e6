"""Both ends of a BLS proof: a handheld's bare signature, or coordinators' shares that a gateway has added up.

A duplicate gets the same one only while the message is routine and prompt. A sender that cannot verify it
retries and gets an Ed25519 proof: at once if it asks for one, as it does after a proof with an unknown key.
journal/aggregate-proofs.md has the alternatives.
"""

from collections import OrderedDict
from collections.abc import Iterator
from functools import cached_property

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import Packet
from ridgemesh.crypto.bls import BlsKey, Statement, verify_aggregate
from ridgemesh.crypto.proof import SHARE_ID_BYTES, SignedShare, create_proof, get_share_signed_bytes
from ridgemesh.crypto.roster import Member, ProofKey, Role
from ridgemesh.crypto.stored_proof import ProofScheme, StoredProof
from ridgemesh.messaging.context import MessagingContext, list_recipient_addresses
from ridgemesh.messaging.delivery.outbox import Outbox
from ridgemesh.messaging.model import MessageStatus, OutboxMessage
from ridgemesh.radio.wire.proofs import SHARE_COUNT_MAX, AggregateProof, xor_ids

# A BLS proof names no message, so each candidate costs one verification of 3 to 8 ms.
_RECENT_ATTEMPT_COUNT = 16  # Four routine windows.
_STORED_CANDIDATE_COUNT = 8  # A handheld's windows, which may have been in flight before a restart.


class ProofSigner:
    def __init__(self, context: MessagingContext) -> None:
        self._context = context

    @cached_property
    def _key(self) -> BlsKey:
        return BlsKey(self._context.identity)

    def create_shortest_proof(self, sender: Member, message_id: bytes, variant: int = 0) -> bytes:
        """Return the shortest proof of the message with the salted `message_id` from `sender`."""
        roster, short_address = self._context.roster, self._context.short_address
        assert roster is not None
        role, signer_id = roster.get_role(short_address), None
        if role is Role.COORDINATOR and sender.role is Role.HANDHELD:
            signer_id = roster.find_signer_id(short_address)
        key = roster.find_proof_key(short_address) if role is Role.HANDHELD or signer_id is not None else None
        if key is None or key.public_key != self._key.public_key:
            return create_proof(self._context.identity, message_id, variant)
        signature = self._key.sign(get_share_signed_bytes(message_id))
        if signer_id is None:
            return signature
        return SignedShare(signature, signer_id, message_id[:SHARE_ID_BYTES]).encode()


class AggregateMatcher:
    def __init__(self, context: MessagingContext, outbox: Outbox) -> None:
        self._context = context
        self._outbox = outbox
        self._attempted_ids: OrderedDict[bytes, None] = OrderedDict()
        self._incomplete_roster_version: tuple[int, int] | None = None

    @property
    def is_key_missing(self) -> bool:
        """Whether a proof has arrived whose signer's key is not in the current roster."""
        version = self._incomplete_roster_version
        return version is not None and version == self._get_roster_version()

    def _get_roster_version(self) -> tuple[int, int]:
        assert self._context.roster is not None
        return self._context.roster.number, self._context.roster.estimate_member_count()

    def record_attempt(self, message: OutboxMessage) -> None:
        """Make `message`, which is being sent, a likely candidate."""
        self._attempted_ids.pop(message.message_id, None)
        insert_bounded(self._attempted_ids, message.message_id, None, _RECENT_ATTEMPT_COUNT)

    def receive_signature(self, packet: Packet, now_s: float) -> None:
        """Complete the message whose recipient signed the payload of `packet`. A duplicate matches none."""
        context = self._context
        assert context.roster is not None
        # A gateway may omit the source of a proof that it passes to the radio.
        source = context.get_member(packet.source)
        for message in self._generate_candidates([source.address] if source else []):
            signer = context.find_member(message.recipient)
            if signer and (key := context.roster.find_proof_key(signer.short_address)):
                signed_bytes = get_share_signed_bytes(message.message_id)
                proof = StoredProof(
                    packet.payload, signed_bytes, key.public_key, signer.address, ProofScheme.BLS12381
                )
                if signer.role is Role.HANDHELD and proof.verify_signature():
                    self._outbox.complete_message(message.message_id, proof, now_s)
                    return
            elif signer and signer.role is Role.HANDHELD:
                self._incomplete_roster_version = self._get_roster_version()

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
            _derive_statements(proof, keys, index, message.message_id)
            for index, signer in signers.items()
            for message in self._generate_candidates(list_recipient_addresses(signer))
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
            self._incomplete_roster_version = self._get_roster_version()
            raise MalformedPacketError(
                f"proof has {signer_ids=}, expected at most {SHARE_COUNT_MAX} listed ones"
            )
        return keys

    def _generate_candidates(self, recipients: list[bytes]) -> Iterator[OutboxMessage]:
        """Yield the unproven messages to `recipients`, or to anyone if it is empty, the most likely first."""
        store = self._context.store
        attempted = filter(None, map(store.get_outbox_message, self._attempted_ids))
        for message in sorted(attempted, key=lambda message: message.status is MessageStatus.FAILED):
            if message.signature:
                del self._attempted_ids[message.message_id]
            elif not recipients or message.recipient in recipients:
                yield message
        pending = [
            message
            for message, _ in self._outbox.find_transfers((b"",))
            if not recipients or message.recipient in recipients
        ]
        failures = store.list_unproven_failures(0x00, 0xFF, recipients, _STORED_CANDIDATE_COUNT)
        for message in pending[:_STORED_CANDIDATE_COUNT] + failures:
            if message.message_id not in self._attempted_ids:
                yield message


def _derive_statements(
    proof: AggregateProof, keys: list[ProofKey], share_index: int, message_id: bytes
) -> tuple[Statement, ...]:
    """Return what each share of `proof` signs, if the one at `share_index` signs `message_id`."""
    first_id = xor_ids(message_id[:SHARE_ID_BYTES], proof.shares[share_index].id_difference)
    return tuple(
        Statement(key.public_key, get_share_signed_bytes(xor_ids(first_id, share.id_difference)))
        for key, share in zip(keys, proof.shares, strict=True)
    )
