"""An owner's handling of envelopes for `command`: group commit, and a log record attached to each proof.

The gateway stores that record before it transmits the proof. If the record is too long, or the gateway cannot
store it, the proof waits for another second copy of the entry. Without one, a single-copy proof is sent, and
the sender retains the message.
"""

import math
from collections import OrderedDict
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from random import Random

from ridgemesh.backbone.member_channel import MemberChannel, Message, MessageType
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import StorageError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.proof import create_single_copy_proof
from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.log_store.datagrams import CONTENT_BYTES_MAX
from ridgemesh.gateway.peers.dispatch import PendingDelivery
from ridgemesh.gateway.peers.messages import (
    RECORD_SIZE,
    Delivery,
    DeliveryFlag,
    DeliveryResult,
    Result,
    parse_attachment_batch,
    parse_result,
)
from ridgemesh.incident.log_entries import compute_message_key
from ridgemesh.incident.messenger import IncidentMessenger
from ridgemesh.incident.streams.replica import StreamReplica
from ridgemesh.messaging.model import Marker, Notice, is_position_report
from ridgemesh.node.member_transport import DELIVERY_ID_COUNT_MAX, MemberTransport

# A gateway transmits only the first of several owners' replies. A random delay varies which is first.
_COMPETING_REPLY_DELAY_S_MAX = 0.5
_GROUP_SIZE_MAX = 32  # About 50 ms of CPU time, during which the socket is not read.
# Beyond this queue length or delay, a routine envelope gets the result BUSY. It would otherwise time out at
# its gateway, and another owner would repeat the work.
_QUEUED_COUNT_MAX, _QUEUE_DELAY_S_MAX = 256, 0.3
_BUSY_RETRY_DELAY_S = 1
# A commit starts after `_QUIET_TIME_S` without input, or at the latest after `_GATHERING_TIME_S_MAX`.
# Overload then queues here, where it can be refused, and not in the socket, where it delays results and
# emergencies.
_QUIET_TIME_S, _GATHERING_TIME_S_MAX = 0.002, 0.05
# After this timeout, a recipient of an emergency's copy publishes its own version.
_OWNER_PUSH_TIMEOUT_S = 3.0
# Recipients of higher rank wait for further timeouts, to limit duplicate pushes.
_PUBLISHER_COUNT_PER_TURN = 4
_PROOF_LIFETIME_S = 60.0  # By then the sender has retried.
# Per message. More retries suggest that the sender rejects this coordinator's signature.
_PROOF_COUNT_MAX = 2


@dataclass(slots=True)
class _Request:
    gateway: int
    delivery: Delivery
    received_at_s: float
    replies: list[Packet] = field(default_factory=list)
    # The key of the log entry that a proof in `replies` confirms.
    keys: list[bytes] = field(default_factory=list)
    is_rejected: bool = False
    is_state: bool = False  # An emergency, a notice or a marker.


@dataclass(slots=True)
class _Proof:
    delivery: PendingDelivery
    key: bytes
    sequence: int  # The sequence number of the entry with `key` in this node's stream.
    is_state: bool
    deadline_s: float


class CommandTransport(MemberTransport):
    def __init__(
        self, channel: MemberChannel, random: Random, messenger: IncidentMessenger, replica: StreamReplica
    ) -> None:
        assert messenger.log is not None
        super().__init__(
            channel,
            random,
            messenger.receive_member_packet,
            messenger.resend_pending,
            count_storage_failures=lambda: messenger.store.failure_count,
            get_timeout_s=replica.reader.get_timeout_s,
        )
        self._messenger, self._log, self._replica = messenger, messenger.log, replica
        self._requests: dict[tuple[int, int], _Request] = {}  # Not yet committed, by gateway and delivery id.
        self._request: _Request | None = None  # The request that the messenger is handling.
        self._commit_due_s = self._gathering_end_s = math.inf
        self._proof_counts: OrderedDict[bytes, int] = OrderedDict()  # By key.
        # Proofs with an attached record, by delivery id.
        self._carriers: OrderedDict[int, _Proof] = OrderedDict()
        self._waiting_proofs: list[_Proof] = []
        # The unsent replies to copies, by gateway and delivery id. A duplicate's new proof is longer.
        self._copy_replies: OrderedDict[tuple[int, int], list[Packet]] = OrderedDict()

    @property
    def timer_s(self) -> float:
        return min(self._commit_due_s, self.dispatcher.timer_s)

    def send_packet(self, packet: Packet, now_s: float) -> None:
        if self._request and self._request.delivery.packet.source == packet.destination:
            self._request.replies.append(packet)
        elif packet.kind is PacketKind.PROOF:  # Its message may be a duplicate of one in an unsynced group.
            send_proof = partial(
                self._replica.sync.call_after_sync, partial(super().send_packet, packet), now_s
            )
            self._messenger.store.call_after_commit(send_proof)
        else:
            self._messenger.store.call_after_commit(lambda: MemberTransport.send_packet(self, packet, now_s))

    def receive_message(self, message: Message, now_s: float) -> None:
        super().receive_message(message, now_s)
        if self._requests:
            self._gathering_end_s = min(self._gathering_end_s, now_s + _GATHERING_TIME_S_MAX)
            self._commit_due_s = min(self._gathering_end_s, now_s + _QUIET_TIME_S)
        sender, message_type, content = message.sender.short_address, *message[1:]
        if message_type == MessageType.OBSERVATIONS and parse_attachment_batch(content).has_come_online:
            self._replica.reader.request_poll(sender, now_s)
        elif message_type == MessageType.DELIVERY_RESULT:
            self._receive_result(sender, parse_result(content), now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._commit_due_s:
            self._commit_group(now_s)
        self.release_proofs(now_s)
        super().handle_timer(now_s)

    def release_proofs(self, now_s: float) -> None:
        """Send the proofs whose entry is stored or refused. A timeout may be this node's own outage."""
        waiting, self._waiting_proofs, replica = self._waiting_proofs, [], self._replica
        for proof in waiting:
            packet, is_stored = proof.delivery.packet, proof.sequence in replica.writer.stored
            if is_stored or (replica.writer.is_refused and not replica.commits.is_any_pending([proof.key])):
                with suppress(StorageError):
                    if not is_stored and proof.sequence >= replica.publisher.acknowledged_end:
                        packet = self._replace_with_single_copy_proof(packet, proof.key)
                    self.dispatcher.schedule_delivery(
                        PendingDelivery(
                            now_s, proof.delivery.delivery_id, 0, DeliveryFlag.ALTERNATIVE, packet
                        )
                    )
            elif now_s < proof.deadline_s:
                self._waiting_proofs.append(proof)

    def _replace_with_single_copy_proof(self, packet: Packet, key: bytes) -> Packet:
        if (entry := self._log.find_message_entry(key)) is None:  # The position has been archived.
            return packet
        identity, variant = self._messenger.context.identity, self._random.randrange(2)
        proof = create_single_copy_proof(identity, entry.copies[0][0], variant)
        if packet.kind is PacketKind.BUNDLE:  # A bundle's payload also ends with the signature.
            proof = packet.payload[:-SIGNATURE_BYTES] + proof[-SIGNATURE_BYTES:]
        return packet._replace(payload=proof)

    def _receive_result(self, gateway: int, result: DeliveryResult, now_s: float) -> None:
        if (
            result.result not in (Result.ACCEPTED, Result.UNSTORED)
            or result.delivery_id not in self._carriers
        ):
            return
        proof, is_stored = self._carriers.pop(result.delivery_id), result.result == Result.ACCEPTED
        with suppress(StorageError):
            self._replica.writer.end_reservation(gateway, proof.sequence, is_stored, proof.is_state, now_s)
        if not is_stored:
            self._hold_proof(proof, now_s)

    def _receive_delivery(self, sender: int, delivery: Delivery, now_s: float) -> None:
        packet, key = delivery.packet, (sender, delivery.delivery_id)
        is_envelope = (
            packet.kind in (PacketKind.MESSAGE, PacketKind.BUNDLE) and packet.destination == COMMAND_ADDRESS
        )
        if not is_envelope or key in self._delivery_ids:
            super()._receive_delivery(sender, delivery, now_s)
        elif self._has_queue_capacity(now_s) or packet.is_emergency or key in self._requests:
            request = self._requests.setdefault(key, _Request(sender, delivery, now_s))
            if not delivery.flags & DeliveryFlag.COPY:
                request.delivery = delivery
        else:
            result = DeliveryResult(delivery.delivery_id, COMMAND_ADDRESS, Result.BUSY, _BUSY_RETRY_DELAY_S)
            self._channel.send_message(sender, MessageType.DELIVERY_RESULT, result.encode(), now_s)

    def _has_queue_capacity(self, now_s: float) -> bool:
        oldest_s = next((request.received_at_s for request in self._requests.values()), now_s)
        return len(self._requests) < _QUEUED_COUNT_MAX and now_s < oldest_s + _QUEUE_DELAY_S_MAX

    def _commit_group(self, now_s: float) -> None:
        """Commit the queued requests. The socket is read between calls, so groups grow with the load."""
        keys = sorted(self._requests, key=lambda key: not self._requests[key].delivery.packet.is_emergency)
        requests = [self._requests.pop(key) for key in keys[:_GROUP_SIZE_MAX]]
        self._commit_due_s, self._gathering_end_s = now_s if self._requests else math.inf, math.inf
        messenger, log, other_keys = self._messenger, self._log, self._log.unreplicated_keys
        store, events = messenger.store, messenger.context.events
        failure_count, event_count = store.failure_count, len(events)
        with messenger.count_errors():
            with self._replica.sync.open_transaction():
                try:
                    for request in requests:
                        self._handle_request(request, now_s)
                        if store.failure_count != failure_count:  # SQLite may have ended the transaction.
                            raise StorageError("a message of the group was not saved")
                finally:
                    self._request, log.unreplicated_keys = None, other_keys
                self._replica.streams.number_rows(key for request in requests for key in request.keys)
            messages = [event.message for event in events[event_count:]]
            self._replica.publish_rows(not all(map(is_position_report, messages)), now_s)
            state_keys = {
                compute_message_key(message.message_id)
                for message in messages
                if isinstance(message.content, Notice | Marker)
            }
            for request in requests:
                request.is_state = request.delivery.packet.is_emergency or not state_keys.isdisjoint(
                    request.keys
                )
                if request.keys and (sequence := self._replica.streams.get_own_sequence(request.keys[0])):
                    self._replica.writer.reserve_entry(sequence, now_s)
            self._replica.sync.call_after_sync(partial(self._answer_requests, requests), now_s)

    def _answer_requests(self, requests: list[_Request], now_s: float) -> None:
        with self._messenger.count_errors():
            for request in requests:
                self._answer_request(request, now_s)

    def _handle_request(self, request: _Request, now_s: float) -> None:
        rejected_count = self._messenger.rejected_count
        is_copy = request.delivery.flags & DeliveryFlag.COPY
        last_row_id = self._log.read_head().row_id if is_copy else 0
        self._request, self._log.unreplicated_keys = request, request.keys
        self._receive_packet(request.delivery.packet, now_s)
        request.is_rejected = self._messenger.rejected_count != rejected_count
        if is_copy:
            delay_s = _OWNER_PUSH_TIMEOUT_S + 2 * self._replica.get_round_trip_s()
            turn_index = self._replica.get_turn_index(now_s) // _PUBLISHER_COUNT_PER_TURN
            self._log.mark_provisional(last_row_id, now_s + delay_s * (1 + turn_index))
        if is_copy or self._channel.roster.get_role(request.gateway) is not Role.GATEWAY:
            request.keys.clear()  # Another coordinator, the owner or the author, has logged it.

    def _answer_request(self, request: _Request, now_s: float) -> None:
        gateway, delivery = request.gateway, request.delivery
        key = gateway, delivery.delivery_id
        self.dispatcher.record_serving_gateway(delivery.packet.source, gateway)
        if delivery.flags & DeliveryFlag.COPY:  # A copy gets no result, so that a retry is answered.
            # Rejections are rate-limited, so this may be the only one for the sender.
            for packet in request.replies if request.is_rejected else ():
                self.dispatcher.schedule_delivery(self._create_reply(delivery, packet, True, now_s))
            if (
                any(packet.kind is PacketKind.PROOF for packet in request.replies)
                and key not in self._copy_replies
            ):
                insert_bounded(self._copy_replies, key, request.replies, DELIVERY_ID_COUNT_MAX)
            return
        request.replies = self._copy_replies.pop(key, request.replies)
        insert_bounded(self._delivery_ids, key, None, DELIVERY_ID_COUNT_MAX)
        is_proof_unreliable = request.is_rejected
        for entry_key in request.keys:
            proof_count = self._proof_counts.get(entry_key, 0) + 1
            insert_bounded(self._proof_counts, entry_key, proof_count, DELIVERY_ID_COUNT_MAX)
            is_proof_unreliable |= proof_count > _PROOF_COUNT_MAX
        is_from_gateway = self._channel.roster.get_role(gateway) is Role.GATEWAY
        is_sole_recipient = is_from_gateway and not delivery.flags & DeliveryFlag.SEARCH
        result = Result.UNKNOWN if is_proof_unreliable and is_sole_recipient else Result.ACCEPTED
        content = DeliveryResult(delivery.delivery_id, COMMAND_ADDRESS, result).encode()
        self._channel.send_message(gateway, MessageType.DELIVERY_RESULT, content, now_s)
        is_competing = is_proof_unreliable or not is_sole_recipient
        for packet in request.replies:
            reply = self._create_reply(delivery, packet, is_competing, now_s)
            is_proof = packet.kind in (PacketKind.PROOF, PacketKind.BUNDLE) and request.keys
            if is_proof and (sequence := self._replica.streams.get_own_sequence(request.keys[0])):
                self._send_proof(
                    _Proof(reply, request.keys[0], sequence, request.is_state, now_s + _PROOF_LIFETIME_S),
                    now_s,
                )
            else:
                self.dispatcher.schedule_delivery(reply)

    def _create_reply(
        self, request: Delivery, packet: Packet, is_competing: bool, now_s: float
    ) -> PendingDelivery:
        due_s = now_s + (self._random.uniform(0, _COMPETING_REPLY_DELAY_S_MAX) if is_competing else 0)
        delivery_id = request.delivery_id ^ packet.kind  # A fragment status must not displace a proof.
        return PendingDelivery(due_s, delivery_id, 0, DeliveryFlag.ALTERNATIVE, packet)

    def _send_proof(self, proof: _Proof, now_s: float) -> None:
        writer, delivery = self._replica.writer, proof.delivery
        if proof.sequence not in writer.stored:
            size_bytes = RECORD_SIZE.size + len(Delivery(0, 0, 0, 0, delivery.packet).encode())
            delivery.record = writer.seal_entry(proof.sequence, CONTENT_BYTES_MAX - size_bytes)
            if not delivery.record:
                self._hold_proof(proof, now_s)
                return
            insert_bounded(self._carriers, delivery.delivery_id, proof, DELIVERY_ID_COUNT_MAX)
        self.dispatcher.schedule_delivery(delivery)

    def _hold_proof(self, proof: _Proof, now_s: float) -> None:
        self._replica.commits.add_wait(proof.key, proof.sequence, now_s)
        self._waiting_proofs.append(proof)
