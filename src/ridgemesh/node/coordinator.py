"""The coordinator role: a backbone endpoint that is a member of the district."""

import math
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

from ridgemesh.backbone.member_channel import MemberChannel, Message, MessageType
from ridgemesh.backbone.pacing import AnnouncePacer
from ridgemesh.backbone.replay import Rejection
from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import InputError
from ridgemesh.core.radio_packet import RETRY_TIMEOUT_S, Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.log_store.datagrams import encode_datagrams
from ridgemesh.gateway.log_store.messages import LogMessage
from ridgemesh.gateway.peers.messages import (
    MEMBER_KINDS,
    MESH_TIME_ANSWER,
    MESH_TIME_QUERY,
    parse_attachment_batch,
)
from ridgemesh.incident.shared_outbox import OutboxArbiter
from ridgemesh.incident.streams.arbiter import ArbitratingReplica
from ridgemesh.incident.streams.publisher import HEARTBEAT_INTERVAL_S
from ridgemesh.messaging.store.deferred_sync import DeferredSync
from ridgemesh.node.backbone_endpoint import BackboneEndpointNode
from ridgemesh.node.certificates.backbone_exchange import BackboneExchange
from ridgemesh.node.command_transport import CommandTransport
from ridgemesh.node.context import NodeContext
from ridgemesh.node.endpoint import MESH_READING_INTERVAL_S
from ridgemesh.node.health.replicator import SNAPSHOT_REQUEST, HealthReplicator
from ridgemesh.node.health.trace import Tracer
from ridgemesh.node.planning.supervisor import PlanSupervisor
from ridgemesh.node.send_queue import SendQueue
from ridgemesh.node.updates.updater import MembershipUpdater
from ridgemesh.radio.wire.routing_items import MESH_TIME_MAX_S

_ATTACHMENT_QUERY_INTERVAL_S = 300.0
_PEER_SILENCE_S = 1.5 * HEARTBEAT_INTERVAL_S
_MESH_TIME_DELAY_MAX_S = 15.0
# In a region, a backlog usually means a congested hub, and a packet that is 10 s late fails its challenge.
_DISTRICT_COORDINATOR_COUNT_MAX, _REGION_WAIT_S_MAX = 20, 3.0
_FIRST_MESH_QUERY_COUNT, _PERIODIC_MESH_QUERY_COUNT = 16, 4  # Gateways per query. Most share one timebase.
_OUTAGE_DETECTION_S = 90.0  # A session stays ready for up to this long after the hub has lost its path.


def _send_log_message(
    send_datagram: Callable[[int, bytes, float], None], recipient: int, message: LogMessage, now_s: float
) -> None:
    for content in encode_datagrams(message):
        send_datagram(recipient, content, now_s)


class CoordinatorNode(BackboneEndpointNode):
    """Adds the member channel, which carries members' packets, the incident log, health and traces."""

    updater: MembershipUpdater
    replica: ArbitratingReplica

    def __init__(self, context: NodeContext, now_s: float) -> None:
        arbiter = OutboxArbiter(
            self._acquire_outbox_lease,
            self._get_author_time_s,
            self._get_outcome_delay_s,
            self._acquire_lease,
        )
        super().__init__(context, now_s, arbiter)
        membership = context.membership
        assert membership is not None and context.uplink is not None and context.endpoint is not None
        self.messenger.store.enlarge_cache()
        roster, short_address = membership.roster, membership.short_address
        is_region = len(roster.list_short_addresses(Role.COORDINATOR)) > _DISTRICT_COORDINATOR_COUNT_MAX
        wait_s_max = _REGION_WAIT_S_MAX if is_region else math.inf
        self._send_queue = SendQueue(self._session, context.uplink, self._send_log_datagram, wait_s_max)
        self._channel = MemberChannel(
            identity=context.identity,
            short_address=short_address,
            roster=roster,
            district_key=membership.district_key,
            send_packet=self._send_queue.send_packet,
            random=context.random,
            now_s=now_s,
        )
        self.replica = ArbitratingReplica(
            self.messenger,
            DeferredSync(self.messenger.store, context.endpoint.start_sync),
            self._send_incident_message,
            partial(_send_log_message, self._send_log_datagram),
            partial(_send_log_message, self._send_queue.add_bulk_datagram),
            self._send_queue.is_backlogged,
            self._is_uplink_registering,
            now_s,
        )
        self._transport = CommandTransport(self._channel, context.random, self.messenger, self.replica)
        self._attachment_query_due_s = now_s
        self._mesh_query_due_s = math.inf
        self._online_at_s: float | None = None  # The last time at which the session was ready.
        self._peer_times_s: dict[bytes, float] = {}  # When each was last heard.
        self._pacer = AnnouncePacer(self._session, self._channel, now_s)
        self._health = HealthReplicator(roster, short_address, now_s)
        self._tracer = Tracer(roster, short_address)
        self.planner = PlanSupervisor(roster, short_address, self._send_plan_message, context.random)
        self.updater = MembershipUpdater(context, Arena(MembershipUpdater.STATE_BYTES), self, now_s)
        self._updates = BackboneExchange(self.updater, self._session)
        self._channel.set_district_keys(self.updater.list_district_keys())

    def handle_uplink_connected(self, now_s: float) -> None:
        self.replica.handle_uplink_connected(now_s)
        super().handle_uplink_connected(now_s)

    def handle_membership_change(self, now_s: float) -> None:
        self._channel.set_district_keys(self.updater.list_district_keys())
        self._updates.handle_membership_change(now_s)
        self.messenger.handle_roster_change(now_s)
        self.replica.handle_membership_change(now_s)

    def handle_alert_change(self, now_s: float) -> None:
        self._updates.send_alerts(now_s)

    def get_timer(self) -> float:
        return min(
            super().get_timer(),
            self._pacer.get_timer(),
            self._mesh_query_due_s,
            self.replica.get_timer(),
            self._transport.timer_s,
            self._send_queue.timer_s,
            self.planner.timer_s,
            self.updater.timer_s,
            self._updates.timer_s,
        )

    def handle_timer(self, now_s: float) -> None:
        if self._session.is_ready:
            self._online_at_s = now_s
        self._session.handle_timer(now_s)
        self._pacer.handle_timer(now_s)
        if now_s >= self._mesh_query_due_s:
            self._query_mesh_time(now_s, _PERIODIC_MESH_QUERY_COUNT)
        self.replica.handle_timer(now_s)
        self._transport.handle_timer(now_s)
        if load_per_hour := self.messenger.broadcasts.take_proof_load_per_hour():
            self.planner.announce_load(load_per_hour, now_s)
        self.planner.handle_timer(now_s)
        self.updater.handle_timer(now_s)
        self._updates.handle_timer(now_s)
        self.messenger.handle_timer(now_s)
        self._send_queue.handle_timer(now_s)
        if (
            self.messenger.needs_attachments
            and self._session.is_ready
            and now_s >= self._attachment_query_due_s
        ):
            self._attachment_query_due_s = now_s + _ATTACHMENT_QUERY_INTERVAL_S
            self._transport.query_attachments(now_s)

    def get_status(self, now_s: float) -> dict[str, Any]:
        status = super().get_status(now_s)
        status["messages"]["warnings"] += self.replica.list_warnings()
        if self.planner.state != "inactive":
            status["cell_plan"] = self.planner.get_status(now_s)
        return status | {
            "membership": self.updater.get_status(),
            "uplink": self._session.get_status()
            | {"other_version_packets": self._channel.other_version_count},
            "incident_log": self.replica.get_status(self._session.is_ready, now_s),
        }

    def list_health_records(self, now_s: float) -> list[dict[str, Any]]:
        if collector := self._health.refresh_table(now_s):
            self._channel.send_message(collector, MessageType.HEALTH, SNAPSHOT_REQUEST, now_s)
        records, cells = self._health.table.list_records(now_s), self.planner.describe_cells(now_s)
        return [record | {"cell": cells.get(record["call_sign"])} for record in records] if cells else records

    def start_trace(self, address: bytes, now_s: float) -> None:
        if not self._session.is_ready:
            raise InputError("only a coordinator that is connected to a hub can trace a node")
        if request := self._tracer.start_trace(address, now_s):
            self._channel.send_to_members(self._list_gateways(), MessageType.TRACE, request, now_s)

    def list_traces(self, now_s: float) -> list[dict[str, Any]]:
        return self._tracer.list_traces(self._health.table, now_s)

    def get_retry_timeout_s(self, destination: int) -> float:
        return RETRY_TIMEOUT_S if self._channel.roster.get_role(destination) is Role.HANDHELD else 0.0

    def send_packet(self, packet: Packet, now_s: float) -> bool:
        if packet.kind is PacketKind.GROUP:
            # Each gateway decides whether its radio side has a member of the group.
            self._channel.send_to_members(self._list_gateways(), MessageType.GROUP, packet.payload, now_s)
        elif packet.kind not in MEMBER_KINDS:
            return super().send_packet(packet, now_s)
        elif self._session.is_ready:
            self._transport.send_packet(packet, now_s)
        return self._session.is_ready

    def is_queued(self, packet: Packet) -> bool:
        return self._transport.dispatcher.is_waiting(packet)

    def cancel_packet(self, packet: Packet) -> None:
        self._transport.dispatcher.cancel_packet(packet)

    def _handle_ready(self, is_tunnel_restored: bool, now_s: float) -> None:
        super()._handle_ready(is_tunnel_restored, now_s)
        self._updates.handle_uplink_ready(now_s)
        self._query_mesh_time(now_s)
        self._transport.dispatcher.repeat_packets(None, now_s)
        if self._online_at_s is not None:
            outage_start_s = self._online_at_s - _OUTAGE_DETECTION_S
            self.messenger.broadcasts.resend_broadcasts(outage_start_s, now_s)
            self._transport.query_missed_attachments(outage_start_s, now_s)
        self._online_at_s = now_s
        self.replica.handle_uplink_ready(self._session.round_trip_s, now_s)

    def _acquire_outbox_lease(self, author: bytes, clocks_s: Mapping[float, float], now_s: float) -> bool:
        return self.replica.acquire_outbox_lease(author, clocks_s, now_s)

    def _acquire_lease(self, lease_id: bytes, now_s: float) -> bool:
        """A coordinator that is still catching up could repeat what a later entry has superseded."""
        return not self.replica.is_joining and self.replica.acquire_lease(lease_id, now_s)

    def _get_author_time_s(self, author: bytes, created_at_s: float, now_s: float) -> float | None:
        return self.replica.get_author_time_s(author, created_at_s, now_s)

    def _get_outcome_delay_s(self, author: bytes, now_s: float) -> float:
        return self.replica.get_outcome_delay_s(author, now_s)

    def _query_mesh_time(self, now_s: float, gateway_count: int = _FIRST_MESH_QUERY_COUNT) -> None:
        self._mesh_query_due_s = math.inf
        if self._session.is_ready and self.messenger.context.host:
            self._mesh_query_due_s = now_s + MESH_READING_INTERVAL_S
            query = MESH_TIME_QUERY.pack(now_s)
            gateways = self._list_gateways()
            if len(gateways) > gateway_count:
                gateways = self._context.random.sample(gateways, gateway_count)
            self._channel.send_to_members(gateways, MessageType.MESH_TIME, query, now_s)

    def _receive_mesh_time(self, content: bytes, now_s: float) -> None:
        queried_at_s, timebase_id, mesh_time_s = MESH_TIME_ANSWER.unpack(content)
        if 0 <= now_s - queried_at_s <= _MESH_TIME_DELAY_MAX_S and 0 <= mesh_time_s < MESH_TIME_MAX_S:
            self.messenger.record_mesh_time(timebase_id, mesh_time_s, now_s)

    def _is_uplink_registering(self) -> bool:
        return self._session.is_connected and not self._session.is_ready

    def _send_plan_message(self, recipient: int, message: bytes, now_s: float) -> None:
        self._channel.send_message(recipient, MessageType.PLAN, message, now_s)

    def _list_gateways(self) -> list[int]:
        return self._channel.roster.list_short_addresses(Role.GATEWAY)

    def _send_incident_message(self, coordinator: int, message: bytes, now_s: float) -> None:
        self._channel.send_message(coordinator, MessageType.INCIDENT, message, now_s)

    def _send_log_datagram(self, recipient: int, content: bytes, now_s: float) -> None:
        self._channel.send_message(recipient, MessageType.LOG, content, now_s)

    def _record_peer(self, address: bytes, now_s: float) -> None:
        """No gateway lists a coordinator, so its traffic for the incident log shows that it is on."""
        if now_s - self._peer_times_s.get(address, -math.inf) > _PEER_SILENCE_S:
            self.messenger.resend_pending(address, now_s)
        elif self.messenger.needs_attachments:
            self.messenger.record_attachment(address, now_s)
        self._peer_times_s[address] = now_s

    def _receive_data(self, body: bytes, now_s: float) -> None:
        message = self._channel.receive_body(body, now_s)
        if isinstance(message, Message):
            self._receive_message(message, now_s)
        elif message is not Rejection.UNTAGGED:
            return
        elif self._updates.has_valid_tag(body):
            self._updates.receive_body(body, now_s)
        else:
            super()._receive_data(body, now_s)

    def _record_first_gateway(self, message: Message, now_s: float) -> None:
        """Messages from before the boot wait for this, and then briefly for the mesh time."""
        clock = self.messenger.context.clock
        if (
            message.sender.role is Role.GATEWAY
            and self._session.is_ready
            and clock.gateway_heard_s == math.inf
        ):
            clock.gateway_heard_s = clock.get_steady_s()
            if message.message_type != MessageType.MESH_TIME:
                self._query_mesh_time(now_s)

    def _receive_log_datagram(self, message: Message, now_s: float) -> None:
        sender, message_type, content = message
        if sender.role is Role.COORDINATOR:
            self._record_peer(sender.address, now_s)
        if message_type == MessageType.INCIDENT:
            self.replica.receive_claim(sender, content, now_s)
        else:
            self.replica.receive_datagram(sender, content, now_s)
        self._transport.release_proofs(now_s)

    def _receive_message(self, message: Message, now_s: float) -> None:
        self._record_first_gateway(message, now_s)
        if message.message_type == MessageType.HEALTH:
            for reply in self._health.receive_message(message.sender.short_address, message.content, now_s):
                self._channel.send_message(message.sender.short_address, MessageType.HEALTH, reply, now_s)
        elif message.message_type == MessageType.PLAN:
            self.planner.receive_message(message.sender.short_address, message.content, now_s)
        elif message.message_type == MessageType.TRACE and message.sender.role is Role.GATEWAY:
            self._tracer.receive_result(message.sender.short_address, message.content, now_s)
        elif message.message_type == MessageType.MESH_TIME and message.sender.role is Role.GATEWAY:
            self._receive_mesh_time(message.content, now_s)
        elif message.message_type == MessageType.GROUP and message.sender.role is Role.GATEWAY:
            self.messenger.broadcasts.receive_presence_query(message.content, now_s)
        elif message.message_type in (MessageType.INCIDENT, MessageType.LOG):
            self._receive_log_datagram(message, now_s)
        elif message.message_type == MessageType.ANNOUNCE_SLOT:
            self._pacer.receive_message(message.sender.short_address, message.content, now_s)
        elif message.message_type != MessageType.DELIVERY or self._session.is_ready:
            # A delivery before the session is ready is dropped, because no result could be sent.
            # Its sender retries.
            self._transport.receive_message(message, now_s)
            if message.message_type == MessageType.OBSERVATIONS and self.messenger.custody:
                handhelds = parse_attachment_batch(message.content).list_recent_handhelds()
                self.messenger.custody.record_mentions(handhelds, now_s)
            is_answer = (
                message.message_type == MessageType.OBSERVATIONS and now_s < self._attachment_query_due_s
            )
            if is_answer and message.sender.role is Role.GATEWAY:
                for handheld, _ in parse_attachment_batch(message.content).observations:
                    if member := self._channel.roster.get_member(handheld):
                        self.messenger.record_attachment(member.address, now_s)
