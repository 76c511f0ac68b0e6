"""An owner's handling of envelopes for `command`: one commit for a group, and a record with each proof.

The gateway stores that record before it transmits the proof. If the record is too long, or the gateway cannot
store it, the proof waits until the entry has its second disk in another way.
"""

import math
from collections import OrderedDict
from contextlib import suppress
from dataclasses import dataclass, field
from random import Random

from ridgemesh.backbone.member_channel import MemberChannel, Message, MessageType
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import StorageError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import Packet, PacketKind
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
from ridgemesh.incident.messenger import IncidentMessenger
from ridgemesh.incident.streams.replica import StreamReplica
from ridgemesh.messaging.model import is_position_report
from ridgemesh.node.member_transport import COMMAND_REPLY_DELAY_MAX_S, DELIVERY_ID_COUNT_MAX, MemberTransport

_GROUP_SIZE_MAX = 256
_QUEUED_COUNT_MAX = 4096  # Further envelopes get no result, so their gateways turn to another owner.
_PROOF_COUNT_MAX = 2  # Of one message. A sender that asks again may not accept this coordinator's signature.


@dataclass(slots=True)
class _Request:
    gateway: int
    delivery: Delivery
    replies: list[Packet] = field(default_factory=list)
    keys: list[bytes] = field(default_factory=list)  # Of the log entry that a proof among `replies` confirms.
    is_rejected: bool = False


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
        )
        self._messenger, self._log, self._replica = messenger, messenger.log, replica
        self._requests: dict[tuple[int, int], _Request] = {}  # Not yet committed, by gateway and delivery id.
        self._request: _Request | None = None  # While the messenger handles it.
        self._commit_due_s = math.inf
        self._proof_counts: OrderedDict[bytes, int] = OrderedDict()  # By key.
        # By delivery id: the proofs that carry a record, with its key and sequence number.
        self._carriers: OrderedDict[int, tuple[PendingDelivery, bytes, int]] = OrderedDict()
        self._waiting_proofs: list[tuple[PendingDelivery, bytes]] = []

    @property
    def timer_s(self) -> float:
        return min(self._commit_due_s, self.dispatcher.timer_s)

    def send_packet(self, packet: Packet, now_s: float) -> None:
        if self._request and self._request.delivery.packet.source == packet.destination:
            self._request.replies.append(packet)
        else:
            self._messenger.store.call_after_commit(lambda: MemberTransport.send_packet(self, packet, now_s))

    def receive_message(self, message: Message, now_s: float) -> None:
        super().receive_message(message, now_s)
        if (
            message.message_type == MessageType.OBSERVATIONS
            and parse_attachment_batch(message.content).has_come_online
        ):
            self._replica.reader.request_poll(message.sender.short_address, now_s)
        if message.message_type != MessageType.DELIVERY_RESULT:
            return
        delivery_id, _, result, _ = parse_result(message.content)
        if result in (Result.ACCEPTED, Result.UNSTORED) and (
            carrier := self._carriers.pop(delivery_id, None)
        ):
            proof, key, sequence = carrier
            with suppress(StorageError):
                self._replica.writer.end_reservation(sequence, result == Result.ACCEPTED, now_s)
            if result == Result.UNSTORED:
                self._hold_proof(proof, key, sequence, now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._commit_due_s:
            self._commit_group(now_s)
        super().handle_timer(now_s)

    def recall_replies(self, now_s: float) -> None:
        """A proof that no gateway has accepted still carries its record."""

    def release_replies(self, now_s: float) -> None:
        waiting, self._waiting_proofs = self._waiting_proofs, []
        for proof, key in waiting:
            if self._replica.commits.is_any_pending([key]):
                self._waiting_proofs.append((proof, key))
            elif self._messenger.context.network.has_uplink:  # Otherwise the sender's retry waits anew.
                proof.due_s, proof.attempt_count, proof.flags = now_s, 0, DeliveryFlag.ALTERNATIVE
                self.dispatcher.schedule_delivery(proof)

    def _receive_delivery(self, sender: int, delivery: Delivery, now_s: float) -> None:
        packet, key = delivery.packet, (sender, delivery.delivery_id)
        if (packet.kind, packet.destination) != (
            PacketKind.MESSAGE,
            COMMAND_ADDRESS,
        ) or key in self._delivery_ids:
            super()._receive_delivery(sender, delivery, now_s)
        elif len(self._requests) < _QUEUED_COUNT_MAX:
            self._requests.setdefault(key, _Request(sender, delivery))
            self._commit_due_s = now_s

    def _commit_group(self, now_s: float) -> None:
        """The driver reads the socket between two calls, so a slower disk makes larger groups."""
        keys = sorted(self._requests, key=lambda key: not self._requests[key].delivery.packet.is_emergency)
        requests = [self._requests.pop(key) for key in keys[:_GROUP_SIZE_MAX]]
        self._commit_due_s = now_s if self._requests else math.inf
        store, log, events = self._messenger.store, self._log, self._messenger.context.events
        failure_count, event_count, other_keys = store.failure_count, len(events), log.unreplicated_keys
        is_committed: list[bool] = []
        with suppress(StorageError), store.open_transaction():
            store.call_after_commit(lambda: is_committed.append(True))
            try:
                for request in requests:
                    self._handle_request(request, now_s)
                    if store.failure_count != failure_count:  # SQLite may have ended the transaction.
                        raise StorageError("a message of the group was not saved")
            finally:
                self._request, log.unreplicated_keys = None, other_keys
            self._replica.number_receptions(
                [key for request in requests for key in request.keys],
                lambda: not all(is_position_report(event.message) for event in events[event_count:]),
                now_s,
            )
        if is_committed and store.failure_count == failure_count:
            for request in requests:
                self._answer_request(request, now_s)

    def _handle_request(self, request: _Request, now_s: float) -> None:
        rejected_count = self._messenger._rejected_count
        self._request, self._log.unreplicated_keys = request, request.keys
        self._receive_packet(request.delivery.packet, now_s)
        request.is_rejected = self._messenger._rejected_count != rejected_count

    def _answer_request(self, request: _Request, now_s: float) -> None:
        gateway, delivery = request.gateway, request.delivery
        self.dispatcher.record_serving_gateway(delivery.packet.source, gateway)
        insert_bounded(self._delivery_ids, (gateway, delivery.delivery_id), None, DELIVERY_ID_COUNT_MAX)
        is_doubtful = request.is_rejected
        for key in request.keys:
            insert_bounded(self._proof_counts, key, self._proof_counts.get(key, 0) + 1, DELIVERY_ID_COUNT_MAX)
            is_doubtful |= self._proof_counts[key] > _PROOF_COUNT_MAX
        is_sole_recipient = not delivery.flags & DeliveryFlag.SEARCH
        result = Result.UNKNOWN if is_doubtful and is_sole_recipient else Result.ACCEPTED
        content = DeliveryResult(delivery.delivery_id, COMMAND_ADDRESS, result).encode()
        self._channel.send_message(gateway, MessageType.DELIVERY_RESULT, content, now_s)
        is_competing = is_doubtful or not is_sole_recipient
        for packet in request.replies:
            due_s = now_s + (self._random.uniform(0, COMMAND_REPLY_DELAY_MAX_S) if is_competing else 0)
            delivery_id = delivery.delivery_id ^ packet.kind  # A fragment status must not displace a proof.
            reply = PendingDelivery(due_s, delivery_id, 0, DeliveryFlag.ALTERNATIVE, packet)
            if packet.kind is PacketKind.PROOF and request.keys:
                with suppress(StorageError):
                    self._send_proof(reply, request.keys[0], now_s)
            else:
                self.dispatcher.schedule_delivery(reply)

    def _send_proof(self, proof: PendingDelivery, key: bytes, now_s: float) -> None:
        sequence = self._replica.streams.get_own_sequence(key)
        if sequence is not None and sequence not in self._replica.writer.stored:
            free_bytes = (
                CONTENT_BYTES_MAX - RECORD_SIZE.size - len(Delivery(0, 0, 0, 0, proof.packet).encode())
            )
            record = self._replica.writer.reserve_record(sequence, free_bytes, now_s)
            if record is None:
                self._hold_proof(proof, key, sequence, now_s)
                return
            proof.record = record
            insert_bounded(self._carriers, proof.delivery_id, (proof, key, sequence), DELIVERY_ID_COUNT_MAX)
        self.dispatcher.schedule_delivery(proof)

    def _hold_proof(self, proof: PendingDelivery, key: bytes, sequence: int, now_s: float) -> None:
        proof.record = b""
        self._replica.commits.add_wait(key, sequence, now_s)
        self._waiting_proofs.append((proof, key))
