"""The sending end of members' envelopes: message ids, encryption of attempts, and the answers to them."""

from collections.abc import Sequence
from contextlib import suppress

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.bls import BLS_SIGNATURE_BYTES
from ridgemesh.crypto.envelope import Label, MessageKey
from ridgemesh.crypto.identity import KEY_BYTES
from ridgemesh.crypto.proof import compute_message_id, get_proof_subject, get_signed_bytes
from ridgemesh.crypto.roster import Member
from ridgemesh.crypto.stored_proof import StoredProof
from ridgemesh.messaging.context import MessagingContext, list_recipient_addresses
from ridgemesh.messaging.delivery.abbreviations import INTERIM_HEADER, REJECTION, Abbreviator
from ridgemesh.messaging.delivery.aggregate_proofs import AggregateMatcher
from ridgemesh.messaging.delivery.command_keys import CommandKeys
from ridgemesh.messaging.delivery.fragments import AttemptPlanner
from ridgemesh.messaging.delivery.inbox import accept_record
from ridgemesh.messaging.delivery.order_recovery import raise_pending_keys
from ridgemesh.messaging.delivery.outbox import Outbox
from ridgemesh.messaging.delivery.proof_matching import ProofMatcher
from ridgemesh.messaging.delivery.record_factory import RecordFactory
from ridgemesh.messaging.delivery.records import (
    CLOCK_QUERY_PREFIX,
    CREATED_AT_S_MAX,
    ID_PREFIX_BYTES,
    ROUND_COUNT,
    SEQUENCE_COUNT,
    UNCHANGED_KEYS,
    EnvelopeHeader,
    FragmentStatusRecord,
    MessageRecord,
    OrderStatusRecord,
    QueryRecord,
    encode_canonical_message,
    encode_record,
    parse_message_record,
)
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    OutboxMessage,
    PendingReason,
    is_bulk,
    is_position_report,
)
from ridgemesh.messaging.store.messages import EncodedMessage
from ridgemesh.messaging.store.outbox_order import has_proven_key
from ridgemesh.messaging.track_report import TrackReport
from ridgemesh.radio.wire.proofs import parse_aggregate_proof


class MemberTransfer:
    """The attempts for one message."""

    timeout_extension_s = 0.0

    def __init__(
        self, sender: "MemberSender", message: OutboxMessage, planner: AttemptPlanner, salt: bytes | None
    ) -> None:
        self.planner = planner
        self.message = message
        self.salt = salt  # That of the id of a message to `command`.
        self.unanswered_count = 0
        self.is_order_requested = False  # The recipient has answered with an `OrderStatusRecord`.
        self._sender = sender

    @property
    def destination(self) -> int:
        """The roster may gain the recipient, or give it another short address, while the message waits."""
        return self._sender.find_destination(self.message.recipient) or UPLINK_ADDRESS

    def prepare_attempt(self, now_s: float) -> PendingReason | None:
        return None if self._sender.can_address(self.message) else PendingReason.NO_ROUTE

    def create_attempt(self, now_s: float) -> list[Packet]:
        requests_ed25519 = self.unanswered_count > 0 and self._sender.needs_ed25519_proof(self.message)
        if self._sender.needs_recipient_time(self.message):
            records = [encode_record(QueryRecord(CLOCK_QUERY_PREFIX, self.unanswered_count % ROUND_COUNT))]
        else:
            records = self.planner.create_records(requests_ed25519)
        packets = self._sender.create_packets(self, records, now_s)
        self.unanswered_count += 1
        return packets


class MemberSender:
    def __init__(self, context: MessagingContext, outbox: Outbox) -> None:
        self.records = RecordFactory(context)
        self._abbreviator = Abbreviator(context)
        self._context = context
        self._outbox = outbox
        self._proofs = ProofMatcher(context, outbox)
        self.aggregates = AggregateMatcher(context, outbox)
        self.command_keys = CommandKeys(context)
        self._stored_ids: dict[bytes, bytes] = {}  # By the id prefix under a replacement salt.
        self._time_sources: set[bytes] = set()  # The recipients that have answered a query for their time.

    def needs_recipient_time(self, message: OutboxMessage) -> bool:
        return message.recipient not in self._time_sources and self._outbox.may_have_expired(message)

    def needs_ed25519_proof(self, message: OutboxMessage) -> bool:
        return self.aggregates.is_key_missing or message.message_id in self._stored_ids.values()

    def assign_message_ids(
        self, recipients: Sequence[bytes], record: MessageRecord
    ) -> tuple[MessageRecord, list[bytes]]:
        """Return `record`, with a later sequence if an id is in the outbox, and each recipient's id."""
        keys = [self._get_send_key(recipient) for recipient in recipients]
        for sequence in range(record.sequence, record.sequence + SEQUENCE_COUNT):
            record = record._replace(sequence=sequence % SEQUENCE_COUNT)
            canonical_message = encode_canonical_message(record)
            message_ids = [compute_message_id(key, canonical_message) for key in keys]
            if not any(map(self._context.store.has_outbox_message, message_ids)):
                self.records.reserve_keys(record)
                return record, message_ids
        raise InputError(f"more than {SEQUENCE_COUNT} identical messages to one recipient in one second")

    def encode_message(
        self, message_id: bytes, record: MessageRecord, recipients: Sequence[bytes]
    ) -> EncodedMessage:
        """Return the outbox values that all copies of `record` share."""
        plaintext = encode_record(record)
        return EncodedMessage(
            message_id,
            parse_message_record(plaintext).content,
            self._context.get_utc_s(),
            False,
            plaintext,
            written_at_s=record.created_at_s,
            order_key=None if is_position_report(record) else record.get_order_key(),
            fix_order_key=record.get_fix_order_key(),
            key_generation=0,
            command_salt=self.command_keys.get_send_key().salt if COMMAND_RECIPIENT in recipients else None,
        )

    def create_transfer(self, message: OutboxMessage, plaintext: bytes) -> MemberTransfer:
        message_id = message.message_id
        if message.key_generation is None and self.find_destination(message.recipient):
            subject = get_proof_subject(self._get_send_key(message.recipient), message_id, Label.UNSALTED)
            self._proofs.add_unsalted_message(message_id, subject)
        salt = None
        if message.recipient == COMMAND_RECIPIENT and plaintext:
            salt, message_id = self._select_command_salt(message, plaintext)
        round_number = self._context.random.randrange(ROUND_COUNT)
        planner = AttemptPlanner(message_id[:ID_PREFIX_BYTES], plaintext, message.is_emergency, round_number)
        return MemberTransfer(self, message, planner, salt)

    def _select_command_salt(self, message: OutboxMessage, plaintext: bytes) -> tuple[bytes | None, bytes]:
        """Return the salt for the attempts of `message`, and the id that its recipient computes with it.

        Release 0.2.0 stored no salt. If the roster no longer has its key, the current key's replaces it.
        """
        canonical_message = encode_canonical_message(parse_message_record(plaintext))
        salt = message.command_salt or self.command_keys.find_salt(message, canonical_message)
        is_id_logged = salt is None and self._context.incident_log  # Peers accept no proof of another id.
        if message.author or message.key_generation is None or is_id_logged:
            return salt, message.message_id
        key = self.command_keys.get_send_key()
        key = key.replace_salt(salt or key.salt)
        if message.command_salt is None:
            with suppress(StorageError):
                self._context.store.update_outbox_message(message.row_id, command_salt=key.salt)
        sent_id = compute_message_id(key, canonical_message)
        if sent_id != message.message_id:
            self._proofs.add_unsalted_message(message.message_id, sent_id)
            self._stored_ids[sent_id[:ID_PREFIX_BYTES]] = message.message_id
        return key.salt, sent_id

    def find_destination(self, recipient: bytes) -> int | None:
        """Return the short address of `recipient`, or None while it is unknown or revoked."""
        if recipient == COMMAND_RECIPIENT:
            is_reachable = self._context.list_other_coordinators() and not self.command_keys.is_key_missing
            return COMMAND_ADDRESS if is_reachable else None
        member = self._context.find_member(recipient)
        return member.short_address if member else None

    def can_address(self, message: OutboxMessage) -> bool:
        """Return whether the current roster has both the recipient and the author of `message`."""
        roster, author = self._context.roster, self._context.get_author(message)
        return bool(roster and roster.find_record(author) and self.find_destination(message.recipient))

    def create_packets(self, transfer: MemberTransfer, records: list[bytes], now_s: float) -> list[Packet]:
        """Encrypt the `records` of one attempt of `transfer`."""
        message = transfer.message
        label = Label.PROMPT if self.records.is_prompt(message) else Label.DELAYED
        if message.key_generation is None:
            label = Label.UNSALTED
        self.aggregates.record_attempt(message)
        key, header = self._get_attempt_key(transfer, self._get_order_keys(transfer, label))
        can_abbreviate = label is Label.PROMPT and not header
        if can_abbreviate and (form := self._abbreviator.abbreviate_record(message, records[0], now_s)):
            envelopes = [key.encrypt_abbreviation(records[0], form)]
        else:
            envelopes = [key.encrypt_envelope(header + record, label) for record in records]
        source, destination = self._context.short_address, transfer.destination
        return [
            Packet(PacketKind.MESSAGE, source, destination, data, message.is_emergency, is_bulk(message))
            for data in envelopes
        ]

    def create_whole_envelope(self, transfer: MemberTransfer) -> bytes:
        """Return the envelope for a bundle. It includes the order keys, so that its only reply is a proof."""
        is_position = is_position_report(transfer.message)
        order_keys = self._get_order_keys(transfer, Label.DELAYED) or (
            None if is_position else UNCHANGED_KEYS
        )
        key, header = self._get_attempt_key(transfer, order_keys)
        return key.encrypt_envelope(header + transfer.planner.plaintext, Label.DELAYED)

    def create_repetition(self, recipient: bytes, record: MessageRecord) -> list[Packet]:
        """Return a routine packet with `record`, which `recipient` saves but does not prove, or none."""
        destination = self.find_destination(recipient)
        if destination is None:
            return []
        plaintext = EnvelopeHeader(is_repetition=True).encode() + encode_record(record)
        envelope = self._get_send_key(recipient).encrypt_envelope(plaintext, Label.DELAYED)
        return [Packet(PacketKind.MESSAGE, self._context.short_address, destination, envelope)]

    def create_interim_report(
        self, recipient: bytes, report: TrackReport, time_s: int, now_s: float
    ) -> Packet:
        """Return the packet of a current `report`, which `recipient` saves but does not prove."""
        record = self.records.create_position_report(report, False, time_s, 0)
        key, plaintext = self._get_send_key(recipient), INTERIM_HEADER + encode_record(record)
        form = self._abbreviator.abbreviate_interim_report(recipient, plaintext, now_s)
        envelope = (
            key.encrypt_abbreviation(plaintext, form)
            if form
            else key.encrypt_envelope(plaintext, Label.PROMPT)
        )
        destination = self.find_destination(recipient) or UPLINK_ADDRESS
        return Packet(PacketKind.MESSAGE, self._context.short_address, destination, envelope)

    def accept_logged_message(self, message_id: bytes, author: bytes, plaintext: bytes) -> StoredProof:
        """Save and prove a message to this coordinator, which has taken over sending it."""
        record = parse_message_record(plaintext)
        accept_record(self._context, message_id, author, record, Label.DELAYED, is_from_command=True)
        return self.sign_own_proof(message_id)

    def sign_own_proof(self, message_id: bytes) -> StoredProof:
        """Return this node's proof of a saved message that it both sends and receives."""
        identity, signed_bytes = self._context.identity, get_signed_bytes(message_id)
        signature = identity.sign(signed_bytes)
        return StoredProof(signature, signed_bytes, identity.public_key[KEY_BYTES:], identity.address)

    def receive_proof(self, packet: Packet, now_s: float) -> None:
        if aggregate := parse_aggregate_proof(packet):
            self.aggregates.receive_proof(aggregate, now_s)
        elif len(packet.payload) == BLS_SIGNATURE_BYTES:
            self.aggregates.receive_signature(packet, now_s)
        else:
            self._proofs.receive_proof(packet, now_s)

    def _get_send_key(self, recipient: bytes) -> MessageKey:
        if recipient == COMMAND_RECIPIENT:
            return self.command_keys.get_send_key()
        return self._context.get_pairwise_keys(recipient).send_key

    def _get_order_keys(self, transfer: MemberTransfer, label: Label) -> tuple[int, ...] | None:
        """Return the `order_keys` of the next attempt's `EnvelopeHeader`."""
        store = self._context.store
        message = store.get_outbox_message(transfer.message.message_id)
        if message is None or label is Label.UNSALTED:
            return None
        record = parse_message_record(transfer.planner.plaintext)
        key, fix_key = message.order_key or 0, message.fix_order_key or 0
        if key > record.get_order_key() or fix_key > (record.get_fix_order_key() or 0):
            return key, fix_key
        if transfer.is_order_requested:
            return UNCHANGED_KEYS
        if label is Label.PROMPT:
            return None
        if is_position_report(message):
            is_newest = fix_key == store.get_last_order_key("fix_order_key")
            return () if is_newest or not has_proven_key(store, "fix_order_key", message, 0) else None
        is_overtaken = not fix_key and has_proven_key(store, "order_key", message, key)
        return UNCHANGED_KEYS if is_overtaken else None

    def _get_attempt_key(
        self, transfer: MemberTransfer, order_keys: tuple[int, ...] | None
    ) -> tuple[MessageKey, bytes]:
        """Return the key for the next attempt, with the encoded header that its envelopes need."""
        context, message, header = self._context, transfer.message, EnvelopeHeader(order_keys=order_keys)
        if message.is_shared and message.recipient != COMMAND_RECIPIENT:
            assert context.roster is not None
            author = context.roster.find_record(context.get_author(message))
            assert author is not None  # `can_address` precedes each attempt.
            if author.address != context.identity.address:
                header = header._replace(author=author.short_address)
            recipient = context.roster.read_record(transfer.destination)
            return self.command_keys.get_outbound_key(recipient), header.encode()
        key = self._get_send_key(message.recipient)
        salt = b"" if key.salt == transfer.salt else transfer.salt or b""
        return key, header._replace(salt=salt).encode()

    def receive_order_status(self, sender: Member, status: OrderStatusRecord, now_s: float) -> None:
        for transfer in self._find_transfers(sender, status.id_prefix):
            if not transfer.is_order_requested:
                raise_pending_keys(self._context, transfer.message.recipient, status)
                self.records.reload_keys()
                transfer.is_order_requested = True
                self._outbox.release_group_copies(sender.address, now_s)
                self._outbox.continue_transfer(transfer.message.message_id, True, now_s)

    def _find_transfers(self, recipient: Member, id_prefix: bytes) -> list[MemberTransfer]:
        return [
            transfer
            for message, transfer in self._outbox.find_transfers(
                (self._stored_ids.get(id_prefix, id_prefix),)
            )
            if isinstance(transfer, MemberTransfer)
            and message.recipient in list_recipient_addresses(recipient)
        ]

    def receive_fragment_status(self, sender: Member, status: FragmentStatusRecord, now_s: float) -> None:
        if status.id_prefix == CLOCK_QUERY_PREFIX:
            self._outbox.confirm_clock(min(status.received_mask, CREATED_AT_S_MAX), now_s)
            for address in list_recipient_addresses(sender):
                if address not in self._time_sources:
                    self._time_sources.add(address)
                    self._outbox.restart_attempts(address, now_s)
        for address in list_recipient_addresses(sender) if status == REJECTION else ():
            if self._abbreviator.suspend_abbreviations(address, now_s):
                self._outbox.restart_attempts(address, now_s)
        for transfer in self._find_transfers(sender, status.id_prefix):
            if transfer.planner.is_status_current(status):
                transfer.unanswered_count = 0
                self._outbox.continue_transfer(
                    transfer.message.message_id, transfer.planner.apply_status(status), now_s
                )
