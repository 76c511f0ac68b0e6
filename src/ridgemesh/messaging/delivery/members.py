"""The exchange of envelopes and proofs between roster members."""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.bls import BLS_SIGNATURE_BYTES
from ridgemesh.crypto.envelope import Label, MessageKey
from ridgemesh.crypto.identity import KEY_BYTES
from ridgemesh.crypto.proof import compute_message_id, create_proof, get_proof_subject, get_signed_bytes
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, Role
from ridgemesh.crypto.stored_proof import StoredProof
from ridgemesh.messaging.command import CommandKeys, replace_salt
from ridgemesh.messaging.context import MessagingContext, list_recipient_addresses
from ridgemesh.messaging.delivery.abbreviations import REJECTION, Abbreviator
from ridgemesh.messaging.delivery.aggregate_proofs import AggregateMatcher, ProofSigner
from ridgemesh.messaging.delivery.fragments import AttemptPlanner, ReassemblyTable
from ridgemesh.messaging.delivery.outbox import Outbox
from ridgemesh.messaging.delivery.outbox_order import RecordFactory
from ridgemesh.messaging.delivery.proof_matching import ProofMatcher
from ridgemesh.messaging.delivery.records import (
    ID_PREFIX_BYTES,
    ROUND_COUNT,
    SEQUENCE_COUNT,
    EnvelopeHeader,
    FragmentRecord,
    FragmentStatusRecord,
    MessageRecord,
    QueryRecord,
    Record,
    encode_canonical_message,
    encode_record,
    parse_message_record,
    parse_record,
    split_envelope_header,
)
from ridgemesh.messaging.model import COMMAND_RECIPIENT, OutboxMessage, PendingReason, is_position_report
from ridgemesh.messaging.store.messages import EncodedMessage
from ridgemesh.radio.wire.proofs import parse_aggregate_proof


class _Reception(NamedTuple):
    """An authenticated envelope."""

    packet: Packet
    sender: Member
    author: Member  # It differs from `sender` if another coordinator transmits a message from `command`.
    id_key: MessageKey
    label: Label
    record: Record
    is_from_command: bool
    is_repetition: bool


class MemberTransfer:
    """The attempts for one message."""

    timeout_extension_s = 0.0

    def __init__(
        self, exchange: "MemberExchange", message: OutboxMessage, planner: AttemptPlanner, salt: bytes | None
    ) -> None:
        self.destination = exchange.find_destination(message.recipient) or UPLINK_ADDRESS
        self.planner = planner
        self.message = message
        self.salt = salt  # That of the id of a message to `command`.
        self.unanswered_count = 0
        self._exchange = exchange

    def prepare_attempt(self, now_s: float) -> PendingReason | None:
        return None if self._exchange.find_destination(self.message.recipient) else PendingReason.NO_ROUTE

    def create_attempt(self, now_s: float) -> list[Packet]:
        packets = self._exchange.create_packets(self, self.planner.create_records(), now_s)
        self.unanswered_count += 1
        return packets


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
        self.command_keys = CommandKeys(context)

    def assign_message_ids(
        self, recipients: Sequence[bytes], record: MessageRecord
    ) -> tuple[MessageRecord, list[bytes]]:
        """Return `record`, with a later sequence if an id is in the outbox, and each recipient's id."""
        keys = [self._list_send_keys(recipient)[0] for recipient in recipients]
        for sequence in range(record.sequence, record.sequence + SEQUENCE_COUNT):
            record = record._replace(sequence=sequence % SEQUENCE_COUNT)
            canonical_message = encode_canonical_message(record)
            message_ids = [compute_message_id(key, canonical_message) for key in keys]
            if not any(map(self._context.store.has_outbox_message, message_ids)):
                self.records.reserve_keys(record)
                return record, message_ids
        raise InputError(f"more than {SEQUENCE_COUNT} identical messages to one recipient in one second")

    def encode_message(self, message_id: bytes, record: MessageRecord) -> EncodedMessage:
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
        )

    def create_transfer(self, message: OutboxMessage, plaintext: bytes) -> MemberTransfer:
        message_id = message.message_id
        if message.key_generation is None and self.find_destination(message.recipient):
            subject = get_proof_subject(
                self._list_send_keys(message.recipient)[0], message_id, Label.UNSALTED
            )
            self._proofs.add_unsalted_message(message_id, subject)
        round_number = self._context.random.randrange(ROUND_COUNT)
        planner = AttemptPlanner(message_id[:ID_PREFIX_BYTES], plaintext, message.is_emergency, round_number)
        salt = None
        if message.recipient == COMMAND_RECIPIENT and plaintext:
            salt = self.command_keys.find_salt(
                message, encode_canonical_message(parse_message_record(plaintext))
            )
        return MemberTransfer(self, message, planner, salt)

    def find_destination(self, recipient: bytes) -> int | None:
        """Return the short address of `recipient`, or None once it has been revoked."""
        if recipient == COMMAND_RECIPIENT:
            return COMMAND_ADDRESS if self._context.list_other_coordinators() else None
        member = self._context.find_member(recipient)
        return member.short_address if member else None

    def create_packets(self, transfer: MemberTransfer, records: list[bytes], now_s: float) -> list[Packet]:
        """Encrypt the `records` of one attempt of `transfer`."""
        message = transfer.message
        label = Label.PROMPT if self.records.is_prompt(message) else Label.DELAYED
        if message.key_generation is None:
            label = Label.UNSALTED
        self._aggregates.record_attempt(message)
        # Without a command key, a coordinator cannot tell a wrong expansion from another's envelope.
        is_rejectable = not (message.recipient == COMMAND_RECIPIENT and self.command_keys.is_key_missing)
        envelopes = []
        for key, header in self._list_attempt_keys(transfer):
            can_abbreviate = label is Label.PROMPT and is_rejectable and not header
            if can_abbreviate and (form := self._abbreviator.abbreviate_record(message, records[0], now_s)):
                envelopes.append(key.encrypt_abbreviation(records[0], form))
            else:
                envelopes += [key.encrypt_envelope(header + record, label) for record in records]
        source, destination = self._context.short_address, transfer.destination
        return [
            Packet(PacketKind.MESSAGE, source, destination, data, message.is_emergency) for data in envelopes
        ]

    def create_repetition(self, recipient: bytes, record: MessageRecord, repeat_count: int) -> list[Packet]:
        """Return routine packets with `record`, which `recipient` saves but does not prove."""
        destination = self.find_destination(recipient)
        if destination is None:
            return []
        plaintext = EnvelopeHeader(is_repetition=True).encode() + encode_record(record)
        keys = self._list_send_keys(recipient, repeat_count)
        envelopes = (key.encrypt_envelope(plaintext, Label.DELAYED) for key in keys)
        return [
            Packet(PacketKind.MESSAGE, self._context.short_address, destination, data) for data in envelopes
        ]

    def accept_logged_message(self, message_id: bytes, author: bytes, plaintext: bytes) -> StoredProof:
        """Save and prove a message to this coordinator, which has taken over sending it."""
        record = parse_message_record(plaintext)
        self._context.accept_record(message_id, author, record, Label.DELAYED, is_from_command=True)
        return self.sign_own_proof(message_id)

    def sign_own_proof(self, message_id: bytes) -> StoredProof:
        """Return this node's proof of a saved message that it both sends and receives."""
        identity, signed_bytes = self._context.identity, get_signed_bytes(message_id)
        signature = identity.sign(signed_bytes)
        return StoredProof(signature, signed_bytes, identity.public_key[KEY_BYTES:], identity.address)

    def receive_envelope(self, packet: Packet, now_s: float) -> Record:
        """Handle a MESSAGE packet, and return its record. A reply to one for `command` is sent at once."""
        reception = self._decrypt_packet(packet, now_s)
        if reply := self._receive_record(reception, now_s):
            self._send_reply(reply, now_s)
        return reception.record

    def receive_proof(self, packet: Packet, now_s: float) -> None:
        if aggregate := parse_aggregate_proof(packet):
            self._aggregates.receive_proof(aggregate, now_s)
        elif len(packet.payload) == BLS_SIGNATURE_BYTES:
            self._aggregates.receive_signature(packet, now_s)
        else:
            self._proofs.receive_proof(packet, now_s)

    def _list_send_keys(self, recipient: bytes, search_index: int | None = None) -> list[MessageKey]:
        """Return the keys of `recipient`, of which the first salts the ids of new messages."""
        if recipient == COMMAND_RECIPIENT:
            return self.command_keys.list_send_keys(search_index)
        return [self._context.get_pairwise_keys(recipient).send_key]

    def _list_attempt_keys(self, transfer: MemberTransfer) -> list[tuple[MessageKey, bytes]]:
        """Return each key for the next attempt, with the encoded header that its envelopes need."""
        context, message = self._context, transfer.message
        if message.is_shared and message.recipient != COMMAND_RECIPIENT:
            assert context.roster is not None
            author = context.roster.find_record(context.get_author(message))
            assert author is not None  # Nobody gets the lease of an unknown author.
            header = EnvelopeHeader(0 if author.address == context.identity.address else author.short_address)
            recipient = context.roster.read_record(transfer.destination)
            return [(self.command_keys.get_outbound_key(recipient), header.encode())]
        search_index = transfer.unanswered_count - (not message.is_emergency)
        keys = self._list_send_keys(message.recipient, search_index if search_index >= 0 else None)
        salt_header = EnvelopeHeader(salt=transfer.salt or b"").encode()
        return [(key, b"" if key.salt == transfer.salt else salt_header) for key in keys]

    def _generate_receive_keys(
        self, sender: Member, is_to_command: bool
    ) -> Iterator[tuple[MessageKey, bool]]:
        """Yield each key that `sender` may have used, and whether it is that of a message from `command`."""
        if is_to_command:
            yield from ((key, False) for key in self.command_keys.generate_receive_keys(sender))
            return
        yield self._context.get_pairwise_keys(sender.address).receive_key, False
        if sender.role is Role.COORDINATOR:
            yield self.command_keys.get_inbound_key(sender), True

    def _decrypt_packet(self, packet: Packet, now_s: float) -> _Reception:
        sender = self._context.get_member(packet.source)
        if sender is None or sender.role not in MEMBER_ENDPOINT_ROLES:
            raise MalformedPacketError(f"source {packet.source} is not a handheld or coordinator")
        is_to_command = packet.destination == COMMAND_ADDRESS
        expand_record = partial(self._abbreviator.expand_record, sender.address)
        for key, is_from_command in self._generate_receive_keys(sender, is_to_command):
            if result := key.decrypt_envelope(packet.payload, expand_record):
                return self._parse_envelope(packet, sender, key, is_from_command, *result)
        is_for_other_coordinator = is_to_command and self.command_keys.is_key_missing
        if not is_for_other_coordinator and self._abbreviator.acquire_rejection(sender.address, now_s):
            self._send_reply(self._create_record_packet(sender, REJECTION, False), now_s)
        raise MalformedPacketError("envelope failed authentication")

    def _parse_envelope(
        self,
        packet: Packet,
        sender: Member,
        key: MessageKey,
        is_from_command: bool,
        plaintext: bytes,
        label: Label,
    ) -> _Reception:
        header, encoded_record = split_envelope_header(plaintext)
        author = self._context.get_member(header.author) if is_from_command and header.author else sender
        if author is None or author.role is not sender.role:
            raise MalformedPacketError(f"author {header.author} is not a coordinator, or is revoked")
        if is_from_command:
            key = self._context.get_pairwise_keys(author.address).receive_key
        elif header.salt:
            key = replace_salt(key, header.salt)
        record = parse_record(encoded_record)
        return _Reception(packet, sender, author, key, label, record, is_from_command, header.is_repetition)

    def _receive_record(self, reception: _Reception, now_s: float) -> Packet | None:
        """Return the reply to a message, fragment or query, if one is due."""
        context = self._context
        match record := reception.record:
            case MessageRecord() if reception.is_repetition:
                self._save_message(reception, record, b"", now_s)
                context.record_contact(reception.sender.address, context.get_utc_s(), is_shared=False)
            case MessageRecord():
                message_id, is_new = self._save_message(reception, record, b"", now_s)
                return self._create_proof_packet(
                    reception, message_id, is_new, record.variant, record.is_emergency
                )
            case FragmentRecord() | QueryRecord():
                return self._receive_fragment_or_query(reception, record, now_s)
            case FragmentStatusRecord():
                self._receive_fragment_status(reception.sender, record, now_s)
        return None

    def _receive_fragment_status(self, sender: Member, status: FragmentStatusRecord, now_s: float) -> None:
        for address in list_recipient_addresses(sender) if status == REJECTION else ():
            if self._abbreviator.suspend_abbreviations(address, now_s):
                self._outbox.restart_attempts(address, now_s)
        for message, transfer in self._outbox.find_transfers((status.id_prefix,)):
            if (
                message.recipient in list_recipient_addresses(sender)
                and isinstance(transfer, MemberTransfer)
                and transfer.planner.is_status_current(status)
            ):
                transfer.unanswered_count = 0
                if self.command_keys.is_key_missing:  # The next fragments are then for this coordinator.
                    self._context.record_contact(sender.address, self._context.get_utc_s(), is_shared=True)
                self._outbox.continue_transfer(
                    message.message_id, transfer.planner.apply_status(status), now_s
                )

    def _receive_fragment_or_query(
        self, reception: _Reception, record: FragmentRecord | QueryRecord, now_s: float
    ) -> Packet | None:
        packet, sender, is_new = reception.packet, reception.sender, False
        requests_reply = isinstance(record, QueryRecord) or record.requests_status
        store = self._context.store
        message_id = store.find_inbox_id(reception.author.address, record.id_prefix)
        if message_id is None and reception.is_from_command:
            message_id = store.find_inbox_id(COMMAND_RECIPIENT, record.id_prefix)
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
        status = FragmentStatusRecord(
            record.id_prefix, record.round_number, reassembly.received_mask if reassembly else 0
        )
        return self._create_record_packet(sender, status, packet.is_emergency)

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
        packet, sender, author, key, label, _, is_from_command, _ = reception
        message_id = compute_message_id(key, encode_canonical_message(record), label)
        if not message_id.startswith(id_prefix):
            raise MalformedPacketError(f"fragments with {id_prefix=} form message {message_id.hex()}")
        is_to_command = packet.destination == COMMAND_ADDRESS
        if is_new := self._context.accept_record(
            message_id, author.address, record, label, is_to_command, is_from_command
        ):
            for address in list_recipient_addresses(sender):
                self._outbox.record_contact(address, now_s)
        return message_id, is_new

    def _create_record_packet(self, recipient: Member, record: Record, is_emergency: bool) -> Packet:
        key = self._context.get_pairwise_keys(recipient.address).send_key
        envelope = key.encrypt_envelope(encode_record(record), Label.PROMPT)
        return Packet(
            PacketKind.MESSAGE, self._context.short_address, recipient.short_address, envelope, is_emergency
        )

    def _create_proof_packet(
        self, reception: _Reception, message_id: bytes, is_new: bool, variant: int, is_emergency: bool
    ) -> Packet:
        sender, key, label = reception.sender, reception.id_key, reception.label
        # A share reveals its id prefix, which would confirm a guess at the content if it were unsalted.
        if is_new and label is not Label.UNSALTED:
            proof = self._proof_signer.create_first_proof(sender, message_id, variant)
        else:
            proof = create_proof(self._context.identity, get_proof_subject(key, message_id, label), variant)
        return Packet(
            PacketKind.PROOF, self._context.short_address, sender.short_address, proof, is_emergency
        )
