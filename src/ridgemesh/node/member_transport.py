"""A coordinator's exchange of members' messages and proofs with gateways and other coordinators."""

import math
from collections import OrderedDict, deque
from collections.abc import Callable, Set
from random import Random

from ridgemesh.backbone.member_channel import MemberChannel, Message, MessageType
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.peers.dispatch import CoordinatorDeliveryState, Dispatcher
from ridgemesh.gateway.peers.messages import (
    MEMBER_KINDS,
    RECENT_OBSERVATION_S,
    AttachmentBatch,
    Delivery,
    DeliveryResult,
    Result,
    parse_attachment_batch,
    parse_delivery,
)

_CROSSING_TIME_S = 2.0  # A younger message has crossed the batch, and is in that gateway's radio queue.
_RECENT_MESSAGE_COUNT_MAX = 1024
DELIVERY_ID_COUNT_MAX = 4096
_ANSWER_TIMEOUT_S = 30.0  # Of a query for attachments, on the slowest supported uplink.
_ANSWERED_AGE_S_MIN = 2 * RECENT_OBSERVATION_S  # An answer states no lower age.


class MemberTransport:
    """`resend_pending(address, now_s, current_packets)` is called when a handheld becomes reachable."""

    def __init__(
        self,
        channel: MemberChannel,
        random: Random,
        receive_packet: Callable[[Packet, float], None],
        resend_pending: Callable[[bytes, float, Set[Packet]], None],
        count_storage_failures: Callable[[], int] = lambda: 0,
        get_timeout_s: Callable[[int], float] | None = None,
    ) -> None:
        self.dispatcher = Dispatcher(channel, CoordinatorDeliveryState(), random, get_timeout_s=get_timeout_s)
        self._channel = channel
        self._random = random
        self._receive_packet = receive_packet
        self._resend_pending = resend_pending
        self._count_storage_failures = count_storage_failures
        self._delivery_ids: OrderedDict[tuple[int, int], None] = OrderedDict()  # With their origins.
        self._recent_messages: deque[tuple[float, Packet]] = deque(maxlen=_RECENT_MESSAGE_COUNT_MAX)
        self._missed_age_s, self._answer_deadline_s = 0.0, -math.inf  # Of the query after an outage.

    @property
    def timer_s(self) -> float:
        return self.dispatcher.timer_s

    def handle_timer(self, now_s: float) -> None:
        self.dispatcher.handle_timer(now_s)

    def query_missed_attachments(self, outage_start_s: float, now_s: float) -> None:
        """Ask which handhelds the gateways have heard since `outage_start_s`. They report each only once."""
        if now_s < self._answer_deadline_s:  # The last answers may have been lost too.
            outage_start_s = min(
                outage_start_s, self._answer_deadline_s - _ANSWER_TIMEOUT_S - self._missed_age_s
            )
        self._missed_age_s, self._answer_deadline_s = now_s - outage_start_s, now_s + _ANSWER_TIMEOUT_S
        self.query_attachments(now_s)

    def query_attachments(self, now_s: float) -> None:
        gateways = self._channel.roster.list_short_addresses(Role.GATEWAY)
        self._channel.send_to_members(gateways, MessageType.OBSERVATIONS, b"", now_s)

    def send_packet(self, packet: Packet, now_s: float) -> None:
        if packet.kind == PacketKind.MESSAGE:
            self._recent_messages.append((now_s, packet))
        self.dispatcher.send_packet(packet, now_s)

    def receive_message(self, message: Message, now_s: float) -> None:
        """May raise `MalformedPacketError` or `struct.error`."""
        sender, message_type, content = message
        if message_type == MessageType.DELIVERY:
            self._receive_delivery(sender.short_address, parse_delivery(content), now_s)
        elif message_type == MessageType.DELIVERY_RESULT:
            self.dispatcher.receive_result(sender.short_address, content, now_s)
        elif message_type == MessageType.OBSERVATIONS and sender.role is Role.GATEWAY:
            self._receive_attachment_batch(sender.short_address, parse_attachment_batch(content), now_s)

    def _receive_delivery(self, sender: int, delivery: Delivery, now_s: float) -> None:
        channel, packet = self._channel, delivery.packet
        if packet.kind not in MEMBER_KINDS or packet.destination not in (
            COMMAND_ADDRESS,
            channel.own_short_address,
        ):
            return
        if (sender, delivery.delivery_id) not in self._delivery_ids:
            self.dispatcher.record_serving_gateway(packet.source, sender)
            failure_count = self._count_storage_failures()
            self._receive_packet(packet, now_s)
            if self._count_storage_failures() != failure_count:
                return  # The sender then repeats it, also to a coordinator that is still connecting.
            insert_bounded(self._delivery_ids, (sender, delivery.delivery_id), None, DELIVERY_ID_COUNT_MAX)
        result = DeliveryResult(delivery.delivery_id, packet.destination, Result.ACCEPTED).encode()
        channel.send_message(sender, MessageType.DELIVERY_RESULT, result, now_s)

    def _receive_attachment_batch(self, gateway: int, batch: AttachmentBatch, now_s: float) -> None:
        handhelds = batch.list_reachable_handhelds()
        if now_s < self._answer_deadline_s and not batch.has_come_online:
            age_s_max = max(self._missed_age_s, _ANSWERED_AGE_S_MIN)
            handhelds = [handheld for handheld, age_s in batch.observations if age_s <= age_s_max]
        current_packets = set(self.dispatcher.list_messages())
        current_packets |= {
            packet for time_s, packet in self._recent_messages if now_s - time_s <= _CROSSING_TIME_S
        }
        self.dispatcher.repeat_packets(handhelds, now_s)
        for handheld in filter(None, map(self._channel.roster.get_member, handhelds)):
            self.dispatcher.record_serving_gateway(handheld.short_address, gateway)
            self._resend_pending(handheld.address, now_s, current_packets)
