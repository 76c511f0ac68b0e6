"""The receiving end of members' envelopes: decryption, reassembly, and the proof or status in reply."""

import math
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.envelope import Label, MessageKey
from ridgemesh.crypto.proof import compute_message_id, create_proof, get_proof_subject
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, Role
from ridgemesh.messaging.context import MessagingContext, list_recipient_addresses
from ridgemesh.messaging.delivery.abbreviations import REJECTION, Abbreviator
from ridgemesh.messaging.delivery.aggregate_proofs import ProofSigner
from ridgemesh.messaging.delivery.command_keys import CommandKeys
from ridgemesh.messaging.delivery.fragments import ReassemblyTable
from ridgemesh.messaging.delivery.inbox import accept_record
from ridgemesh.messaging.delivery.key_ages import QUERY_TIMEOUT_S, KeyAges
from ridgemesh.messaging.delivery.order_recovery import create_order_status, save_order_keys
from ridgemesh.messaging.delivery.outbox import Outbox
from ridgemesh.messaging.delivery.records import (
    CLOCK_QUERY_PREFIX,
    CREATED_AT_S_MAX,
    ROUND_COUNT,
    FragmentRecord,
    FragmentStatusRecord,
    MessageRecord,
    QueryRecord,
    Record,
    encode_canonical_message,
    parse_message_record,
    parse_record,
    split_envelope_header,
)
from ridgemesh.messaging.delivery.replies import create_record_packet
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Notice, is_position_report


class ReceiveResult(NamedTuple):
    """The owner sends `reply`, and applies `record` if it is a fragment status."""

    sender: Member
    record: Record | None  # None if the envelope failed authentication.
    reply: Packet | None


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
    order_keys: tuple[int, ...] | None
    encoded_record: bytes


class MemberReceiver:
    """`handle_notice` is called after the commit of each received notice, even a duplicate.

    `handle_repetition` is also called if the notice is a repetition, and not an attempt of an outbox.
    """

    def __init__(
        self,
        context: MessagingContext,
        outbox: Outbox,
        command_keys: CommandKeys,
        handle_notice: Callable[[Notice, float], None],
        handle_repetition: Callable[[Notice, float], None],
    ) -> None:
        self._handle_notice = handle_notice
        self._handle_repetition = handle_repetition
        self._context = context
        self._outbox = outbox
        self._command_keys = command_keys
        self._abbreviator = Abbreviator(context)
        self._reassemblies = ReassemblyTable(context.profile.reassembly_count_max)
        self._proof_signer = ProofSigner(context)
        self._key_ages = KeyAges(context)
        # By message id: each reception whose order status awaits a coordinator's time, and that coordinator.
        self._deferred_receptions: dict[bytes, tuple[_Reception, bytes]] = {}
        self.timer_s = math.inf

    def take_deferred_replies(self, now_s: float) -> list[Packet]:
        """Return the deferred order statuses. Call it at `timer_s`. May raise `StorageError`."""
        receptions, self._deferred_receptions, self.timer_s = self._deferred_receptions, {}, math.inf
        for _, author in receptions.values():
            self._key_ages.end_query(author)
        replies = [self._confirm_order(reception, key, now_s) for key, (reception, _) in receptions.items()]
        return list(filter(None, replies))

    def receive_envelope(self, packet: Packet, now_s: float) -> ReceiveResult:
        """Handle a MESSAGE packet. May raise `MalformedPacketError` or `StorageError`."""
        sender = self._get_sender(packet)
        if reception := self._decrypt_packet(packet, sender):
            return ReceiveResult(sender, reception.record, self._receive_record(reception, now_s))
        return ReceiveResult(sender, None, self._create_rejection(sender, now_s))

    def save_whole_envelope(self, packet: Packet, is_carried: bool, now_s: float) -> bytes:
        """Save the message of a bundle, and return its id. Raises as `receive_envelope` does."""
        reception = self._decrypt_packet(packet, self._get_sender(packet))
        if not (
            reception and isinstance(reception.record, MessageRecord) and reception.label is Label.DELAYED
        ):
            raise MalformedPacketError(f"bundle from source {packet.source} has no authentic, whole message")
        message_id, _ = self._save_message(reception, reception.record, b"", now_s, is_carried)
        if reception.order_keys:
            self._confirm_order(reception, message_id, now_s)
        self._request_replica(reception, message_id)
        return message_id

    def _get_sender(self, packet: Packet) -> Member:
        sender = self._context.get_member(packet.source)
        if sender is None or sender.role not in MEMBER_ENDPOINT_ROLES:
            raise MalformedPacketError(f"source {packet.source} is not a handheld or coordinator")
        return sender

    def _request_replica(self, reception: _Reception, message_id: bytes) -> None:
        if reception.packet.destination == COMMAND_ADDRESS and self._context.incident_log:
            self._context.incident_log.request_replica(message_id)

    def _generate_receive_keys(
        self, sender: Member, is_to_command: bool
    ) -> Iterator[tuple[MessageKey, bool]]:
        """Yield each key that `sender` may have used, and whether it is that of a message from `command`."""
        if is_to_command:
            yield from ((key, False) for key in self._command_keys.generate_receive_keys(sender))
            return
        yield self._context.get_pairwise_keys(sender.address).receive_key, False
        if sender.role is Role.COORDINATOR:
            yield self._command_keys.get_inbound_key(sender), True

    def _decrypt_packet(self, packet: Packet, sender: Member) -> _Reception | None:
        is_to_command = packet.destination == COMMAND_ADDRESS
        expand_record = partial(self._abbreviator.expand_record, sender.address)
        for key, is_from_command in self._generate_receive_keys(sender, is_to_command):
            if result := key.decrypt_envelope(packet.payload, expand_record):
                return self._parse_envelope(packet, sender, key, is_from_command, *result)
        return None

    def _create_rejection(self, sender: Member, now_s: float) -> Packet | None:
        """Return the request to send whole records, if one is due for an unauthenticated envelope."""
        if not self._abbreviator.acquire_rejection(sender.address, now_s):
            return None
        return create_record_packet(self._context, sender, REJECTION, False)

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
            key = key.replace_salt(header.salt)
        record = parse_record(encoded_record)
        return _Reception(
            packet,
            sender,
            author,
            key,
            label,
            record,
            is_from_command,
            header.is_repetition,
            header.order_keys,
            encoded_record,
        )

    def _receive_record(self, reception: _Reception, now_s: float) -> Packet | None:
        """Return the reply to a message, fragment or query, if one is due."""
        context = self._context
        match record := reception.record:
            case MessageRecord() if reception.is_repetition:
                self._save_message(reception, record, b"", now_s)
                if not is_position_report(record):  # An interim track report has its own inbox row.
                    context.record_contact(reception.sender.address, context.get_utc_s(), is_shared=False)
                if isinstance(record.content, Notice):
                    context.store.call_after_commit(partial(self._handle_repetition, record.content, now_s))
            case MessageRecord():
                message_id, is_new = self._save_message(reception, record, b"", now_s)
                is_routine = not (record.is_emergency or record.variant)
                allows_bls = is_new or (is_routine and reception.label is Label.PROMPT)
                return self._confirm_order(reception, message_id, now_s) or self._create_proof_packet(
                    reception, message_id, allows_bls, record.variant, record.is_emergency
                )
            case QueryRecord() if record.id_prefix == CLOCK_QUERY_PREFIX:
                status = FragmentStatusRecord(*record, max(0, int(context.get_utc_s())))
                return create_record_packet(context, reception.sender, status, reception.packet.is_emergency)
            case FragmentRecord() | QueryRecord():
                return self._receive_fragment_or_query(reception, record, now_s)
            case FragmentStatusRecord() if record.id_prefix == CLOCK_QUERY_PREFIX:
                author = reception.sender.address
                if any(author == queried for _, queried in self._deferred_receptions.values()):
                    self._key_ages.record_author_time(author, min(record.received_mask, CREATED_AT_S_MAX))
                    self.timer_s = now_s
        return None

    def _find_saved_id(self, reception: _Reception, id_prefix: bytes) -> bytes | None:
        store, is_from_command = self._context.store, reception.is_from_command
        message_id = store.find_inbox_id(reception.author.address, id_prefix)
        return message_id or (store.find_inbox_id(COMMAND_RECIPIENT, id_prefix) if is_from_command else None)

    def _receive_fragment_or_query(
        self, reception: _Reception, record: FragmentRecord | QueryRecord, now_s: float
    ) -> Packet | None:
        packet, sender, is_new = reception.packet, reception.sender, False
        requests_reply = isinstance(record, QueryRecord) or record.requests_status
        message_id = self._find_saved_id(reception, record.id_prefix)
        if message_id is None:
            if isinstance(record, FragmentRecord):
                self._reassemblies.add_fragment(sender.short_address, record)
            message_id, is_new = self._save_reassembly(reception, record.id_prefix, now_s)
            requests_reply |= message_id is not None
        if not requests_reply:
            return None
        if message_id:
            return self._confirm_order(reception, message_id, now_s) or self._create_proof_packet(
                reception, message_id, is_new, record.round_number, packet.is_emergency
            )
        reassembly = self._reassemblies.get_reassembly(sender.short_address, record.id_prefix)
        status = FragmentStatusRecord(
            record.id_prefix, record.round_number, reassembly.received_mask if reassembly else 0
        )
        return create_record_packet(self._context, sender, status, packet.is_emergency)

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
        self,
        reception: _Reception,
        record: MessageRecord,
        id_prefix: bytes,
        now_s: float,
        is_carried: bool = False,
    ) -> tuple[bytes, bool]:
        """Return the message's id, and whether it was new."""
        packet, sender, author, key, label, _, is_from_command, *_ = reception
        message_id = compute_message_id(key, encode_canonical_message(record), label)
        if not message_id.startswith(id_prefix):
            raise MalformedPacketError(f"fragments with {id_prefix=} form message {message_id.hex()}")
        is_to_command = packet.destination == COMMAND_ADDRESS
        plaintext = reception.encoded_record if record is reception.record else b""
        if is_new := accept_record(
            self._context,
            message_id,
            author.address,
            record,
            label,
            is_to_command,
            is_from_command,
            plaintext,
            is_carried,
        ):
            self._outbox.confirm_clock(record.created_at_s, now_s)
            for address in list_recipient_addresses(sender):
                self._outbox.end_backoff(address, now_s)
        if isinstance(record.content, Notice):
            self._context.store.call_after_commit(partial(self._handle_notice, record.content, now_s))
        return message_id, is_new

    def _confirm_order(self, reception: _Reception, message_id: bytes, now_s: float) -> Packet | None:
        """Apply the sender's final order keys, or return the request for them if they are needed."""
        context, record, packet = self._context, reception.record, reception.packet
        if reception.order_keys:
            save_order_keys(context, message_id, packet.destination == COMMAND_ADDRESS, *reception.order_keys)
            return None
        # A backlog of positions is sent newest first, and would otherwise take two round trips for each.
        is_report = isinstance(record, MessageRecord) and is_position_report(record)
        is_backlog = is_report and reception.label is Label.DELAYED and reception.order_keys is None
        if is_backlog or reception.label is Label.UNSALTED:
            return None
        status = create_order_status(context, message_id, self._key_ages)
        if status and (author := self._key_ages.find_author_to_query(message_id)):
            self._deferred_receptions[message_id] = reception, author.address
            self.timer_s = min(self.timer_s, now_s + QUERY_TIMEOUT_S)
            query = QueryRecord(CLOCK_QUERY_PREFIX, context.random.randrange(ROUND_COUNT))
            return create_record_packet(context, author, query, packet.is_emergency)
        return status and create_record_packet(context, reception.sender, status, packet.is_emergency)

    def _create_proof_packet(
        self, reception: _Reception, message_id: bytes, allows_bls: bool, variant: int, is_emergency: bool
    ) -> Packet:
        sender, key, label = reception.sender, reception.id_key, reception.label
        self._request_replica(reception, message_id)
        # A share reveals its id prefix, which would confirm a guess at the content if it were unsalted.
        if allows_bls and label is not Label.UNSALTED:
            proof = self._proof_signer.create_shortest_proof(sender, message_id, variant)
        else:
            proof = create_proof(self._context.identity, get_proof_subject(key, message_id, label), variant)
        return Packet(
            PacketKind.PROOF, self._context.short_address, sender.short_address, proof, is_emergency
        )
