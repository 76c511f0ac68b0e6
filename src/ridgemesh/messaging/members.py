"""The exchange of envelopes and proofs between roster members."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.bls import BLS_SIGNATURE_BYTES
from ridgemesh.crypto.envelope import Label, MessageKey
from ridgemesh.crypto.proof import compute_message_id, create_proof, get_proof_subject
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member
from ridgemesh.crypto.wrapped_keys import WRAPPED_KEYS_MARKER
from ridgemesh.messaging.abbreviations import REJECTION, Abbreviator
from ridgemesh.messaging.aggregate_proofs import AggregateMatcher, ProofSigner
from ridgemesh.messaging.command import CommandKeys
from ridgemesh.messaging.context import MessagingContext, list_recipient_addresses
from ridgemesh.messaging.fragments import AttemptPlanner, ReassemblyTable
from ridgemesh.messaging.model import COMMAND_RECIPIENT, OutboxMessage, PendingReason, is_position_report
from ridgemesh.messaging.outbox import Outbox
from ridgemesh.messaging.outbox_order import RecordFactory
from ridgemesh.messaging.proof_matching import ProofMatcher
from ridgemesh.messaging.records import (
    ID_PREFIX_BYTES,
    ROUND_COUNT,
    SEQUENCE_COUNT,
    FragmentRecord,
    KeyGrantRecord,
    KeyRequestRecord,
    MessageRecord,
    QueryRecord,
    Record,
    ReportRecord,
    encode_canonical_message,
    encode_record,
    parse_message_record,
    parse_record,
)
from ridgemesh.messaging.store import EncodedMessage
from ridgemesh.radio.packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.payloads import COMMAND_ADDRESS
from ridgemesh.radio.wire.proofs import parse_aggregate_proof


class _Reception(NamedTuple):
    """An authenticated envelope."""

    packet: Packet
    sender: Member
    key: MessageKey
    label: Label
    record: Record


class MemberTransfer:
    """The attempts for one message."""

    timeout_extension_s = 0.0

    def __init__(self, exchange: "MemberExchange", message: OutboxMessage, planner: AttemptPlanner) -> None:
        self.destination = exchange.find_destination(message.recipient) or UPLINK_ADDRESS
        self.planner = planner
        self._exchange = exchange
        self._message = message
        self.is_unanswered = False  # The last attempt has had no reply.

    def prepare_attempt(self, now_s: float) -> PendingReason | None:
        return None if self._exchange.find_destination(self._message.recipient) else PendingReason.NO_ROUTE

    def create_attempt(self, now_s: float) -> list[Packet]:
        packets = self._exchange.create_key_packets(self._message, self.is_unanswered)
        self.is_unanswered = True
        return packets + self._exchange.create_packets(
            self._message, self.destination, self.planner.create_records(), now_s
        )


class MemberExchange:
    def __init__(
        self, context: MessagingContext, outbox: Outbox, send_reply: Callable[[Packet, float], None]
    ) -> None:
        self.records = RecordFactory(context)
        self._abbreviator = Abbreviator(context)
        self._context = context
        self._outbox = outbox
        self._send_reply = send_reply
        self._reassemblies = ReassemblyTable(context.profile.reassembly_count_max)
        self._proofs = ProofMatcher(context, outbox)
        self._aggregates = AggregateMatcher(context, outbox)
        self._proof_signer = ProofSigner(context)
        self.command_keys = CommandKeys(context, self._send_record)

    def assign_message_ids(
        self, recipients: Sequence[bytes], record: MessageRecord
    ) -> tuple[MessageRecord, list[bytes]]:
        """Return `record`, with a later sequence if an id is in the outbox, and each recipient's id."""
        keys = [self._get_send_key(recipient, self._get_generation(recipient)) for recipient in recipients]
        for sequence in range(record.sequence, record.sequence + SEQUENCE_COUNT):
            record = record._replace(sequence=sequence % SEQUENCE_COUNT)
            canonical_message = encode_canonical_message(record)
            message_ids = [compute_message_id(key, canonical_message) for key in keys]
            if not any(map(self._context.store.has_outbox_message, message_ids)):
                self.records.reserve_keys(record)
                return record, message_ids
        raise InputError(f"more than {SEQUENCE_COUNT} identical messages to one recipient in one second")

    def encode_message(
        self, message_id: bytes, recipients: Sequence[bytes], record: MessageRecord
    ) -> EncodedMessage:
        """Return the outbox values that the copies of `record` for `recipients` share."""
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
            key_generation=max(map(self._get_generation, recipients)),
        )

    def create_transfer(self, message: OutboxMessage, plaintext: bytes) -> MemberTransfer:
        message_id = message.message_id
        if message.key_generation is None and self.find_destination(message.recipient):
            subject = get_proof_subject(self._get_send_key(message.recipient, 0), message_id, Label.UNSALTED)
            self._proofs.add_unsalted_message(message_id, subject)
        round_number = self._context.random.randrange(ROUND_COUNT)
        planner = AttemptPlanner(message_id[:ID_PREFIX_BYTES], plaintext, message.is_emergency, round_number)
        return MemberTransfer(self, message, planner)

    def find_destination(self, recipient: bytes) -> int | None:
        """Return the short address of `recipient`, or None once it has been revoked."""
        if recipient == COMMAND_RECIPIENT:
            return COMMAND_ADDRESS if self._context.list_other_coordinators() else None
        member = self._context.find_member(recipient)
        return member.short_address if member else None

    def create_packets(
        self, message: OutboxMessage, destination: int, records: list[bytes], now_s: float
    ) -> list[Packet]:
        """Encrypt the `records` of one attempt for `message`."""
        key = self._get_send_key(message.recipient, message.key_generation or 0)
        label = Label.PROMPT if self.records.is_prompt(message) else Label.DELAYED
        if message.key_generation is None:
            label = Label.UNSALTED
        self._aggregates.record_attempt(message)
        envelopes = [key.encrypt_envelope(record, label) for record in records]
        form = self._abbreviator.abbreviate_record(message, records[0], now_s)
        if form and label is Label.PROMPT:
            envelopes = [key.encrypt_abbreviation(records[0], form)]
        return [
            Packet(
                PacketKind.MESSAGE, self._context.short_address, destination, envelope, message.is_emergency
            )
            for envelope in envelopes
        ]

    def create_key_packets(self, message: OutboxMessage, is_retry: bool) -> list[Packet]:
        """Return the wrapped command key, if `message` is an emergency that coordinators may fail to read."""
        generation = message.key_generation or 0
        if not (message.is_emergency and message.recipient == COMMAND_RECIPIENT) or (
            not is_retry and self.command_keys.is_own_key_known(generation)
        ):
            return []
        # More payloads delayed the proof, so the first attempt has one. See journal/command.md.
        payloads = self.command_keys.wrap_own_key(generation)[: None if is_retry else 1]
        return [
            Packet(PacketKind.MESSAGE, self._context.short_address, COMMAND_ADDRESS, payload, True)
            for payload in payloads
        ]

    def receive_envelope(self, packet: Packet, now_s: float, *, should_reply: bool = True) -> None:
        """Handle a MESSAGE packet. The reply to one for `command` is sent before this call returns."""
        reception = self._decrypt_packet(packet, now_s)
        if reception and (reply := self._receive_record(reception, now_s)) and should_reply:
            self._send_reply(reply, now_s)

    def receive_proof(self, packet: Packet, now_s: float) -> None:
        if aggregate := parse_aggregate_proof(packet):
            self._aggregates.receive_proof(aggregate, now_s)
        elif len(packet.payload) == BLS_SIGNATURE_BYTES:
            self._aggregates.receive_signature(packet, now_s)
        else:
            self._proofs.receive_proof(packet, now_s)

    def get_timer(self) -> float:
        return self.command_keys.timer_s

    def handle_timer(self, now_s: float) -> None:
        self.command_keys.handle_timer(now_s)

    def _get_generation(self, recipient: bytes) -> int:
        return self.command_keys.get_generation() if recipient == COMMAND_RECIPIENT else 0

    def _get_send_key(self, recipient: bytes, generation: int) -> MessageKey:
        if recipient == COMMAND_RECIPIENT:
            return self.command_keys.get_send_key(generation)
        return self._context.get_pairwise_keys(recipient).send_key

    def _decrypt_packet(self, packet: Packet, now_s: float) -> _Reception | None:
        """Return None if `packet` has wrapped keys, or is held until its sender's command key is known."""
        context = self._context
        sender = context.get_member(packet.source)
        if sender is None or sender.role not in MEMBER_ENDPOINT_ROLES:
            raise MalformedPacketError(f"source {packet.source} is not a handheld or coordinator")
        is_to_command = packet.destination == COMMAND_ADDRESS
        for key in (
            self.command_keys.generate_receive_keys(sender)
            if is_to_command
            else [context.get_pairwise_keys(sender.address).receive_key]
        ):
            if result := key.decrypt_envelope(
                packet.payload, partial(self._abbreviator.expand_record, sender.address)
            ):
                plaintext, label = result
                return _Reception(packet, sender, key, label, parse_record(plaintext))
        if not is_to_command:
            if self._abbreviator.acquire_rejection(sender.address, now_s):
                self._send_record(sender, REJECTION, False, now_s)
            raise MalformedPacketError("envelope failed authentication")
        if packet.payload.startswith(WRAPPED_KEYS_MARKER):
            for held_packet in self.command_keys.receive_wrapped_keys(sender, packet.payload, now_s):
                self.receive_envelope(held_packet, now_s)
        else:
            self.command_keys.hold_packet(sender, packet, now_s)
        return None

    def _receive_record(self, reception: _Reception, now_s: float) -> Packet | None:
        """Return the reply to a message, fragment or query, if one is due."""
        packet, sender, _, _, record = reception
        match record:
            case MessageRecord():
                message_id, is_new = self._save_message(reception, record, b"", now_s)
                return self._create_proof_packet(
                    reception, message_id, is_new, record.variant, record.is_emergency
                )
            case FragmentRecord() | QueryRecord():
                return self._receive_fragment_or_query(reception, record, now_s)
            case ReportRecord():
                self._receive_report(sender, record, now_s)
            case KeyRequestRecord():
                self.command_keys.receive_request(sender, record, packet.is_emergency, now_s)
            case KeyGrantRecord():
                # If another coordinator passed the key on, that one has replied.
                should_reply = record.owner == sender.short_address
                for held_packet in self.command_keys.receive_grant(sender, record, now_s):
                    self.receive_envelope(held_packet, now_s, should_reply=should_reply)
        return None

    def _receive_report(self, sender: Member, report: ReportRecord, now_s: float) -> None:
        for address in list_recipient_addresses(sender) if report == REJECTION else ():
            if self._abbreviator.suspend_abbreviations(address, now_s):
                self._outbox.restart_attempts(address, now_s)
        for message, transfer in self._outbox.find_transfers((report.id_prefix,)):
            if (
                message.recipient in list_recipient_addresses(sender)
                and isinstance(transfer, MemberTransfer)
                and transfer.planner.is_report_current(report)
            ):
                transfer.is_unanswered = False
                self._outbox.continue_transfer(
                    message.message_id, transfer.planner.apply_report(report), now_s
                )

    def _receive_fragment_or_query(
        self, reception: _Reception, record: FragmentRecord | QueryRecord, now_s: float
    ) -> Packet | None:
        packet, sender, is_new = reception.packet, reception.sender, False
        requests_reply = isinstance(record, QueryRecord) or record.requests_report
        message_id = self._context.store.find_inbox_id(sender.address, record.id_prefix)
        if message_id is None:
            if isinstance(record, FragmentRecord):
                self._reassemblies.add_fragment(sender.short_address, record)
            message_id, is_new = self._save_reassembly(reception, record.id_prefix, now_s)
            requests_reply |= message_id is not None
        if not requests_reply:
            return None
        if message_id:
            return self._create_proof_packet(
                reception, message_id, is_new, record.round_number, packet.is_emergency
            )
        reassembly = self._reassemblies.get_reassembly(sender.short_address, record.id_prefix)
        report = ReportRecord(
            record.id_prefix, record.round_number, reassembly.received_mask if reassembly else 0
        )
        return self._create_record_packet(sender, report, packet.is_emergency)

    def _save_reassembly(
        self, reception: _Reception, id_prefix: bytes, now_s: float
    ) -> tuple[bytes | None, bool]:
        """Save the message if it is complete. After a `StorageError`, the next query tries again."""
        sender = reception.sender.short_address
        reassembly = self._reassemblies.get_reassembly(sender, id_prefix)
        plaintext = reassembly.join_fragments() if reassembly else None
        if plaintext is None:
            return None, False
        result = self._save_message(reception, parse_message_record(plaintext), id_prefix, now_s)
        self._reassemblies.remove_reassembly(sender, id_prefix)
        return result

    def _save_message(
        self, reception: _Reception, record: MessageRecord, id_prefix: bytes, now_s: float
    ) -> tuple[bytes, bool]:
        """Return the message's id, and whether it was new."""
        packet, sender, key, label, _ = reception
        message_id = compute_message_id(key, encode_canonical_message(record), label)
        if not message_id.startswith(id_prefix):
            raise MalformedPacketError(f"fragments with {id_prefix=} form message {message_id.hex()}")
        is_to_command = packet.destination == COMMAND_ADDRESS
        if is_new := self._context.accept_record(message_id, sender.address, record, label, is_to_command):
            for address in list_recipient_addresses(sender):
                self._outbox.record_contact(address, now_s)
        return message_id, is_new

    def _send_record(self, recipient: Member, record: Record, is_emergency: bool, now_s: float) -> None:
        self._send_reply(self._create_record_packet(recipient, record, is_emergency), now_s)

    def _create_record_packet(self, recipient: Member, record: Record, is_emergency: bool) -> Packet:
        key = self._context.get_pairwise_keys(recipient.address).send_key
        envelope = key.encrypt_envelope(encode_record(record), Label.PROMPT)
        return Packet(
            PacketKind.MESSAGE, self._context.short_address, recipient.short_address, envelope, is_emergency
        )

    def _create_proof_packet(
        self, reception: _Reception, message_id: bytes, is_new: bool, variant: int, is_emergency: bool
    ) -> Packet:
        _, sender, key, label, _ = reception
        # A share reveals its id prefix, which would confirm a guess at the content if it were unsalted.
        if is_new and not is_emergency and label is not Label.UNSALTED:
            proof = self._proof_signer.create_first_proof(sender, message_id)
        else:
            proof = create_proof(self._context.identity, get_proof_subject(key, message_id, label), variant)
        return Packet(
            PacketKind.PROOF, self._context.short_address, sender.short_address, proof, is_emergency
        )
