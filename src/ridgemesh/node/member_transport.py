"""A coordinator's exchange of members' messages and proofs with gateways and other coordinators."""

import math
from collections import OrderedDict, deque
from collections.abc import Callable, Set
from dataclasses import dataclass
from random import Random

from ridgemesh.backbone.member_channel import MemberChannel, Message, MessageType
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.peers.dispatch import CoordinatorDeliveryState, Dispatcher, PendingDelivery
from ridgemesh.gateway.peers.messages import (
    MEMBER_KINDS,
    RECENT_OBSERVATION_S,
    AttachmentBatch,
    Delivery,
    DeliveryFlag,
    DeliveryResult,
    Result,
    parse_attachment_batch,
    parse_delivery,
)
from ridgemesh.incident.commits import CommitTracker

# A gateway transmits the first reply to a message for command. The delay gives each retry another winner.
COMMAND_REPLY_DELAY_MAX_S = 0.5
# An older reply would repeat, on the radio, that of the coordinator from which this one has caught up.
_HELD_REPLY_AGE_S_MAX = 5.0
_HELD_REPLY_COUNT_MAX = 256
_CROSSING_TIME_S = 2.0  # A younger message has crossed the batch, and is in that gateway's radio queue.
_RECENT_MESSAGE_COUNT_MAX = 1024
DELIVERY_ID_COUNT_MAX = 4096
_RECALLED_KEY_COUNT_MAX = 4096
_ANSWER_TIMEOUT_S = 30.0  # Of a query for attachments, on the slowest supported uplink.
_ANSWERED_AGE_S_MIN = 2 * RECENT_OBSERVATION_S  # An answer states no lower age.


@dataclass(slots=True)
class _CommandReply(PendingDelivery):
    keys: list[bytes]  # Of the log entries that it confirms.


class MemberTransport:
    """`resend_pending(address, now_s, current_packets)` is called for a handheld that has become reachable.

    Replies to messages for command are held until `commits` has no peer to wait for, and while
    `is_catching_up()`.
    """

    def __init__(
        self,
        channel: MemberChannel,
        random: Random,
        receive_packet: Callable[[Packet, float], None],
        resend_pending: Callable[[bytes, float, Set[Packet]], None],
        is_catching_up: Callable[[], bool] = lambda: False,
        commits: CommitTracker | None = None,
        count_storage_failures: Callable[[], int] = lambda: 0,
        has_uplink: Callable[[], bool] = lambda: True,
        get_timeout_s: Callable[[int], float] | None = None,
    ) -> None:
        self._delivery_state = CoordinatorDeliveryState()
        self.dispatcher = Dispatcher(channel, self._delivery_state, random, get_timeout_s=get_timeout_s)
        self._channel = channel
        self._random = random
        self._receive_packet = receive_packet
        self._resend_pending = resend_pending
        self._is_catching_up = is_catching_up
        self._commits = commits
        self._count_storage_failures = count_storage_failures
        self._has_uplink = has_uplink
        self._unreplicated_replies: list[_CommandReply] = []
        self._held_replies: deque[_CommandReply] = deque(maxlen=_HELD_REPLY_COUNT_MAX)
        self._recalled_keys: OrderedDict[bytes, None] = OrderedDict()
        self._delivery_ids: OrderedDict[tuple[int, int], None] = OrderedDict()  # With their origins.
        self._recent_messages: deque[tuple[float, Packet]] = deque(maxlen=_RECENT_MESSAGE_COUNT_MAX)
        self._command_delivery: Delivery | None = None  # While `receive_packet` handles one.
        self._missed_age_s, self._answer_deadline_s = 0.0, -math.inf  # Of the query after an outage.

    @property
    def timer_s(self) -> float:
        return self.dispatcher.timer_s

    def handle_timer(self, now_s: float) -> None:
        self.release_replies(now_s)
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
        request = self._command_delivery
        if request is None or request.packet.source != packet.destination:
            self.dispatcher.send_packet(packet, now_s)
            return
        due_s = now_s + self._random.uniform(0, COMMAND_REPLY_DELAY_MAX_S)
        delivery_id = request.delivery_id ^ packet.kind  # A fragment status must not displace a proof.
        keys = self._commits.track_entries(now_s) if self._commits else []
        self._unreplicated_replies.append(
            _CommandReply(due_s, delivery_id, 0, DeliveryFlag.ALTERNATIVE, packet, keys)
        )
        self.release_replies(now_s)

    def recall_replies(self, now_s: float) -> None:
        """After a registration, hold the replies that no gateway has accepted: an outage hides the peers.

        Only its first registration does so for a log entry, so that an unstable uplink cannot hold a proof.
        """
        if (commits := self._commits) is None:
            return
        waiting = [*self._unreplicated_replies, *self._held_replies]
        self._held_replies.clear()
        for reply in self._delivery_state.load_deliveries():
            if isinstance(reply, _CommandReply) and any(key not in self._recalled_keys for key in reply.keys):
                self.dispatcher.cancel_packet(reply.packet)
                reply.due_s, reply.attempt_count = now_s, 0
                waiting.append(reply)
        for key in [key for reply in waiting for key in reply.keys]:
            if key not in self._recalled_keys:
                insert_bounded(self._recalled_keys, key, None, _RECALLED_KEY_COUNT_MAX)
                commits.track_again(key, now_s)  # A wait that has not ended keeps its deadline.
        self._unreplicated_replies = waiting
        self.release_replies(now_s)

    def release_replies(self, now_s: float) -> None:
        if not self._has_uplink():  # The dispatcher would exhaust its attempts.
            return
        replies, self._unreplicated_replies = self._unreplicated_replies, []
        for reply in replies:
            if self._commits and self._commits.is_any_pending(reply.keys):
                self._unreplicated_replies.append(reply)
                continue
            is_alone = reply.keys and self._commits and not self._commits.online_peers
            if is_alone or not self._is_catching_up():  # The wait for a peer does not make a reply obsolete.
                reply.due_s = max(reply.due_s, now_s)
            if is_alone:  # No peer replies instead, and each registration would prolong the join.
                self.dispatcher.schedule_delivery(reply)
            else:
                self._held_replies.append(reply)
        while self._held_replies and not self._is_catching_up():
            reply = self._held_replies.popleft()
            if now_s - reply.due_s <= _HELD_REPLY_AGE_S_MAX or reply.packet.is_emergency:
                reply.due_s = max(reply.due_s, now_s)
                self.dispatcher.schedule_delivery(reply)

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
        is_for_command = packet.destination == COMMAND_ADDRESS
        if packet.kind not in MEMBER_KINDS or not (
            is_for_command or packet.destination == channel.own_short_address
        ):
            return
        if (sender, delivery.delivery_id) not in self._delivery_ids:
            self.dispatcher.record_serving_gateway(packet.source, sender)
            failure_count = self._count_storage_failures()
            self._command_delivery = delivery if is_for_command else None
            try:
                self._receive_packet(packet, now_s)
            finally:
                self._command_delivery = None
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
