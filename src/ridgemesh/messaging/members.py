"""The exchange of envelopes and proofs between roster members."""

from collections.abc import Sequence
from functools import lru_cache, partial
from itertools import islice, product
from operator import add

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.envelope import EnvelopeCipher
from ridgemesh.crypto.identity import KEY_BYTES, verify_signature
from ridgemesh.crypto.proof import compute_message_id, create_proof, get_signed_bytes, parse_proof
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member
from ridgemesh.messaging.congestion import TIMEOUT_MIN_S
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.fragments import AttemptPlanner, ReassemblyTable
from ridgemesh.messaging.model import Content, Location, OutboxMessage, PendingReason
from ridgemesh.messaging.outbox import Outbox
from ridgemesh.messaging.proof_batches import ProofBatches
from ridgemesh.messaging.records import (
    CREATED_AT_S_MAX,
    ID_PREFIX_BYTES,
    ROUND_COUNT,
    SEQUENCE_COUNT,
    FragmentRecord,
    MessageRecord,
    QueryRecord,
    ReportRecord,
    encode_canonical_message,
    encode_record,
    encode_short_location,
    parse_message_record,
    parse_record,
)
from ridgemesh.messaging.store import EncodedMessage, VerifiedProof
from ridgemesh.radio.packet import UPLINK_ADDRESS, Packet, PacketKind

_CIPHER_CACHE_SIZE = 1024
_COMBINATION_COUNT_MAX = 64  # Beyond this, the retries of a batch get single proofs.
_LATE_PROOF_CANDIDATE_COUNT_MAX = 64  # The 7-bit reference selects about this many of 8,000 failures.


class MemberTransfer:
    """The attempts for one message. `recipient` is None if it was revoked after the submission."""

    timeout_extension_s = 0.0

    def __init__(
        self,
        exchange: "MemberExchange",
        recipient: Member | None,
        planner: AttemptPlanner,
        is_emergency: bool,
    ) -> None:
        self.destination = recipient.short_address if recipient else UPLINK_ADDRESS
        self.planner = planner
        self._exchange = exchange
        self._recipient = recipient
        self._is_emergency = is_emergency

    def prepare_attempt(self, now_s: float) -> PendingReason | None:
        is_member = self._recipient and self._exchange.is_member(self._recipient)
        return None if is_member else PendingReason.NO_ROUTE

    def create_attempt(self, now_s: float) -> list[Packet]:
        assert self._recipient is not None
        return [
            self._exchange.create_envelope_packet(self._recipient, record, self._is_emergency)
            for record in self.planner.create_records()
        ]


class MemberExchange:
    def __init__(self, context: MessagingContext, outbox: Outbox) -> None:
        self._context = context
        self._outbox = outbox
        self._reassemblies = ReassemblyTable(context.profile.reassembly_count_max)
        self.proof_batches = ProofBatches()
        self._get_cipher = lru_cache(_CIPHER_CACHE_SIZE)(partial(EnvelopeCipher, context.identity))

    def create_record(self, content: Content, is_emergency: bool, fix_time_s: float | None) -> MessageRecord:
        """Return a new message. The sequence is random, so that no stored counter can be rolled back.

        The short location record has no room for one. If a restored sender repeats a position with the
        same time in that form, it is the report that the recipient already has.
        """
        created_at_s = min(max(round(fix_time_s or self._context.get_utc_s()), 0), CREATED_AT_S_MAX)
        record = MessageRecord(created_at_s, 0, is_emergency, content)
        if isinstance(content, Location) and encode_short_location(record, content):
            return record
        return record._replace(sequence=self._context.random.randrange(SEQUENCE_COUNT))

    def assign_message_ids(
        self, recipients: Sequence[bytes], record: MessageRecord
    ) -> tuple[MessageRecord, list[bytes]]:
        """Return `record`, with a later sequence if an id is in the outbox, and each recipient's id."""
        context = self._context
        for sequence in range(record.sequence, record.sequence + SEQUENCE_COUNT):
            record = record._replace(sequence=sequence % SEQUENCE_COUNT)
            canonical_message = encode_canonical_message(record)
            message_ids = [
                compute_message_id(context.identity.address, recipient, canonical_message)
                for recipient in recipients
            ]
            if not any(map(context.store.has_outbox_message, message_ids)):
                return record, message_ids
        raise InputError(f"more than {SEQUENCE_COUNT} identical messages to one recipient in one second")

    def encode_message(self, message_id: bytes, record: MessageRecord) -> EncodedMessage:
        plaintext = encode_record(record)
        content = parse_message_record(plaintext).content
        return EncodedMessage(message_id, content, self._context.get_utc_s(), False, plaintext)

    def create_transfer(self, message: OutboxMessage, plaintext: bytes) -> MemberTransfer:
        round_number = self._context.random.randrange(ROUND_COUNT)
        planner = AttemptPlanner(
            message.message_id[:ID_PREFIX_BYTES], plaintext, message.is_emergency, round_number
        )
        return MemberTransfer(
            self, self._context.find_member(message.recipient), planner, message.is_emergency
        )

    def is_member(self, member: Member) -> bool:
        """Return False once `member` has been revoked."""
        roster = self._context.roster
        return roster is not None and roster.get_role(member.short_address) is not None

    def create_envelope_packet(self, recipient: Member, plaintext: bytes, is_emergency: bool) -> Packet:
        envelope = self._get_cipher(recipient.public_key).encrypt_envelope(plaintext)
        return Packet(
            PacketKind.MESSAGE, self._context.short_address, recipient.short_address, envelope, is_emergency
        )

    def receive_envelope(self, packet: Packet, now_s: float) -> Packet | None:
        """Handle a MESSAGE packet and return the reply, if it has one."""
        roster = self._context.roster
        sender = roster.get_member(packet.source) if roster else None
        if sender is None or sender.role not in MEMBER_ENDPOINT_ROLES:
            raise MalformedPacketError(f"source {packet.source} is not a handheld or coordinator")
        record = parse_record(self._get_cipher(sender.public_key).decrypt_envelope(packet.payload))
        if isinstance(record, ReportRecord):
            self._receive_report(sender, record, now_s)
            return None
        if isinstance(record, MessageRecord):
            message_id, is_new = self._save_message(sender, record, b"", now_s)
            # The sender may have the proof of a duplicate, and then could not verify one that includes it.
            if is_new and not record.is_emergency and self._has_scheduled_senders:
                self.proof_batches.add_message(sender.short_address, message_id, now_s)
                return None
            return self.create_proof_packet(
                sender.short_address, [message_id], record.variant, record.is_emergency
            )
        return self._receive_fragment_or_query(sender, record, packet.is_emergency, now_s)

    @property
    def _has_scheduled_senders(self) -> bool:
        """Whether this is a backbone endpoint whose messages have waited for slots, and so share frames."""
        return (
            not self._context.profile.is_radio and self._context.network.retry_timeout_min_s > TIMEOUT_MIN_S
        )

    def receive_proof(self, packet: Packet, now_s: float) -> None:
        """Verify `packet` against the unproven messages with its references. A duplicate matches none."""
        context = self._context
        references, signature = parse_proof(packet.payload)
        # A gateway omits the source of a proof that it passes to the radio.
        source = context.roster.get_member(packet.source) if context.roster else None
        recipient = source.address if source else None
        pending = [self._list_pending_candidates(reference, recipient) for reference in references]
        if not self._apply_proof(pending, signature, now_s):
            failures = [
                context.store.list_unproven_failures(
                    reference, reference + 1, recipient, _LATE_PROOF_CANDIDATE_COUNT_MAX
                )
                for reference in references
            ]
            if any(failures):
                self._apply_proof(list(map(add, failures, pending)), signature, now_s)

    def _list_pending_candidates(self, reference: int, recipient: bytes | None) -> list[OutboxMessage]:
        transfers = self._outbox.find_transfers((bytes([reference]), bytes([reference + 1])))
        return [message for message, _ in transfers if recipient in (None, message.recipient)]

    def _apply_proof(self, candidates: list[list[OutboxMessage]], signature: bytes, now_s: float) -> bool:
        """Complete the messages, one from each list in `candidates`, that `signature` proves."""
        for messages in islice(product(*candidates), max(len(candidates[0]), _COMBINATION_COUNT_MAX)):
            recipient = self._context.find_member(messages[0].recipient)
            if recipient is None or any(message.recipient != recipient.address for message in messages):
                continue
            message_ids = [message.message_id for message in messages]
            signed_bytes = get_signed_bytes(*message_ids)
            if verify_signature(recipient.public_key, signature, signed_bytes):
                proof = VerifiedProof(signature, signed_bytes, recipient.public_key[KEY_BYTES:])
                for message_id in dict.fromkeys(message_ids):
                    self._outbox.complete_message(message_id, proof, now_s)
                return True
        return False

    def _receive_report(self, sender: Member, report: ReportRecord, now_s: float) -> None:
        for message, transfer in self._outbox.find_transfers((report.id_prefix,)):
            if (
                message.recipient == sender.address
                and isinstance(transfer, MemberTransfer)
                and transfer.planner.is_report_current(report)
            ):
                self._outbox.continue_transfer(
                    message.message_id, transfer.planner.apply_report(report), now_s
                )

    def _receive_fragment_or_query(
        self, sender: Member, record: FragmentRecord | QueryRecord, is_emergency: bool, now_s: float
    ) -> Packet | None:
        requests_reply = isinstance(record, QueryRecord) or record.requests_report
        message_id = self._context.store.find_inbox_id(sender.address, record.id_prefix)
        if message_id is None:
            if isinstance(record, FragmentRecord):
                self._reassemblies.add_fragment(sender.short_address, record)
            message_id = self._save_reassembly(sender, record.id_prefix, now_s)
            requests_reply |= message_id is not None
        if not requests_reply:
            return None
        if message_id:
            return self.create_proof_packet(
                sender.short_address, [message_id], record.round_number, is_emergency
            )
        reassembly = self._reassemblies.get_reassembly(sender.short_address, record.id_prefix)
        report = ReportRecord(
            record.id_prefix, record.round_number, reassembly.received_mask if reassembly else 0
        )
        return self.create_envelope_packet(sender, encode_record(report), is_emergency)

    def _save_reassembly(self, sender: Member, id_prefix: bytes, now_s: float) -> bytes | None:
        """Save the message if it is complete. After a `StorageError`, the next query tries again."""
        reassembly = self._reassemblies.get_reassembly(sender.short_address, id_prefix)
        plaintext = reassembly.join_fragments() if reassembly else None
        if plaintext is None:
            return None
        message_id, _ = self._save_message(sender, parse_message_record(plaintext), id_prefix, now_s)
        self._reassemblies.remove_reassembly(sender.short_address, id_prefix)
        return message_id

    def _save_message(
        self, sender: Member, record: MessageRecord, id_prefix: bytes, now_s: float
    ) -> tuple[bytes, bool]:
        """Return the message's id, and whether it was new."""
        context = self._context
        message_id = compute_message_id(
            sender.address, context.identity.address, encode_canonical_message(record)
        )
        if not message_id.startswith(id_prefix):
            raise MalformedPacketError(f"fragments with {id_prefix=} form message {message_id.hex()}")
        if is_new := context.accept_message(
            message_id, sender.address, record.content, record.created_at_s, record.is_emergency
        ):
            self._outbox.record_contact(sender.address, now_s)
        return message_id, is_new

    def create_proof_packet(
        self, sender: int, message_ids: Sequence[bytes], variant: int = 0, is_emergency: bool = False
    ) -> Packet:
        proof = create_proof(self._context.identity, *message_ids, variant=variant)
        return Packet(PacketKind.PROOF, self._context.short_address, sender, proof, is_emergency)
