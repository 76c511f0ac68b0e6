"""A coordinator or an outsider: an endpoint with its own connection to a hub."""

import math
import struct
from collections import OrderedDict
from typing import Any

from ridgemesh.backbone.announce import encode_app_data
from ridgemesh.backbone.framing import FrameSplitter
from ridgemesh.backbone.member_channel import MemberChannel, Message, MessageType
from ridgemesh.backbone.pacing import AnnouncePacer
from ridgemesh.backbone.packet import (
    PATH_REQUEST_ADDRESS,
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
    compute_link_id,
    parse_packet,
)
from ridgemesh.backbone.replay import Rejection
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.arena import DEFAULT_STATE_BUDGET_BYTES, Arena
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.core.payloads import (
    PREFIX_BYTES,
    InboundData,
    InboundLinkRequest,
    InboundProof,
    LinkAccept,
    LinkData,
    LinkProof,
    Refusal,
    RefusalReason,
    parse_payload,
)
from ridgemesh.core.radio_packet import RETRY_TIMEOUT_S, Packet, PacketKind
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.token import truncate_mac
from ridgemesh.gateway.peers.messages import MEMBER_KINDS
from ridgemesh.incident.replica import Replica
from ridgemesh.incident.shared_outbox import OutboxArbiter
from ridgemesh.messaging.network import BACKBONE_PROFILE
from ridgemesh.node.context import NodeContext
from ridgemesh.node.endpoint import EndpointNode, create_messenger
from ridgemesh.node.health.exchange import HealthExchange
from ridgemesh.node.health.trace import Tracer
from ridgemesh.node.member_transport import MemberTransport
from ridgemesh.node.updates.backbone_exchange import BackboneExchange
from ridgemesh.node.updates.updater import MembershipUpdater
from ridgemesh.radio.translation import (
    create_backbone_packet,
    create_link_packet,
    create_link_payload,
    create_path_announce,
)

PATH_RESPONSE_INTERVAL_S = 5.0

_LINK_ID_COUNT_MAX = 16_384


class BackboneEndpointNode(EndpointNode):
    """It is its messenger's `PacketNetwork`, and translates packets to and from the backbone."""

    def __init__(self, context: NodeContext, now_s: float) -> None:
        assert context.uplink is not None and context.endpoint is not None
        membership = context.membership
        self._context = context
        self._address = context.identity.address
        self._splitter = FrameSplitter()
        self._link_ids: OrderedDict[bytes, bytes] = OrderedDict()  # By prefix.
        self._next_path_response_s = now_s
        self._health = (
            HealthExchange(membership.roster, membership.short_address, self._send_health_message, now_s)
            if membership
            else None
        )
        self._tracer = membership and Tracer(
            membership.roster, membership.short_address, self._send_trace_request
        )
        arbiter = OutboxArbiter(self._acquire_outbox_lease, self._get_outcome_delay_s)
        self.messenger = create_messenger(context, self, BACKBONE_PROFILE, now_s, arbiter)
        self._session = UplinkSession(
            identity=context.identity,
            uplink=context.uplink,
            random=context.random,
            handle_ready=self._handle_ready,
            handle_loss=self._handle_loss,
            get_emission_time_s=context.endpoint.get_utc_s,
            now_s=now_s,
            app_data=encode_app_data(context.display_name),
            is_paced=membership is not None,
        )
        self._channel: MemberChannel | None = None
        self._transport: MemberTransport | None = None
        self._pacer: AnnouncePacer | None = None
        self._updates: BackboneExchange | None = None
        if membership:
            channel = self._channel = MemberChannel(
                identity=context.identity,
                short_address=membership.short_address,
                roster=membership.roster,
                district_key=membership.district_key,
                send_packet=self._session.send_packet,
                arena=Arena(DEFAULT_STATE_BUDGET_BYTES),
                random=context.random,
                now_s=now_s,
            )
            replica = self.replica = Replica(
                self.messenger, self._send_incident_message, context.uplink.is_congested, now_s
            )
            self._transport = MemberTransport(
                channel,
                context.random,
                self.messenger.receive_member_packet,
                self.messenger.resend_pending,
                lambda: replica.is_joining,
            )
            self._pacer = AnnouncePacer(self._session, channel, now_s)
            self.updater = MembershipUpdater(context, Arena(MembershipUpdater.STATE_BYTES), now_s)
            self.updater.subscribe_to_keys(channel.set_district_keys)
            self._updates = BackboneExchange(self.updater, self._session)

    def _handle_loss(self, prefix: bytes, now_s: float) -> None:
        self.messenger.receive_payload(Refusal(RefusalReason.ROUTE_LOST, 0, prefix), now_s)

    def _handle_ready(self, is_tunnel_restored: bool, now_s: float) -> None:
        self._handle_loss(b"", now_s)  # Proofs return only on the connection that has sent their packet.
        if self._updates:  # The outbox needs no call: it polls `can_reach`.
            self._updates.handle_uplink_ready(now_s)
        if self._transport:
            self._transport.dispatcher.repeat_packets(None, now_s)
        if self.replica:
            self.replica.handle_uplink_ready(now_s)

    def handle_uplink_connected(self, now_s: float) -> None:
        self._splitter.reset()
        self._session.handle_connected(now_s)

    def handle_uplink_closed(self, now_s: float) -> None:
        self._session.handle_closed(now_s)

    def receive_uplink_bytes(self, data: bytes, now_s: float) -> None:
        self._session.record_activity(now_s)
        for packet_bytes in self._splitter.split_packets(data):
            try:
                self._receive_packet(parse_packet(packet_bytes), now_s)
            except (MalformedPacketError, struct.error):
                continue

    def get_timer(self) -> float:
        pacer_timer_s = self._pacer.get_timer() if self._pacer else math.inf
        update_timer_s = (
            min(self.updater.timer_s, self._updates.timer_s) if self.updater and self._updates else math.inf
        )
        delivery_timer_s = self._transport.dispatcher.timer_s if self._transport else math.inf
        return min(
            self._session.get_timer(),
            delivery_timer_s,
            update_timer_s,
            pacer_timer_s,
            self.replica.get_timer() if self.replica else math.inf,
            self.messenger.get_timer(),
        )

    def handle_timer(self, now_s: float) -> None:
        self._session.handle_timer(now_s)
        if self._pacer:
            self._pacer.handle_timer(now_s)
        if self.replica:
            self.replica.handle_timer(now_s)
        if self._transport:
            self._transport.release_replies(now_s)
            self._transport.dispatcher.handle_timer(now_s)
        if self.updater and self._updates:
            self.updater.handle_timer(now_s)
            self._updates.handle_timer(now_s)
        self.messenger.handle_timer(now_s)

    def get_status(self, now_s: float) -> dict[str, Any]:
        return {
            "role": self._context.role.name.lower(),
            "address": self._address.hex(),
            "membership": self.updater and self.updater.get_status(),
            "uplink": self._session.get_status(),
            "incident_log": self.replica and self.replica.get_status(self._session.is_ready, now_s),
            "messages": self.messenger.get_status(now_s),
        }

    def list_health_records(self, now_s: float) -> list[dict[str, Any]]:
        return self._health.list_records(now_s) if self._health else super().list_health_records(now_s)

    def start_trace(self, address: bytes, now_s: float) -> None:
        if not (self._tracer and self._session.is_ready):
            raise InputError("only a coordinator that is connected to a hub can trace a node")
        self._tracer.start_trace(address, now_s)

    def list_traces(self, now_s: float) -> list[dict[str, Any]]:
        return self._tracer.list_traces(self._health.table, now_s) if self._tracer and self._health else []

    def get_retry_timeout_s(self, destination: int) -> float:
        is_on_radio = self._channel and self._channel.roster.get_role(destination) is Role.HANDHELD
        return RETRY_TIMEOUT_S if is_on_radio else 0.0

    def expect_proof(self, packet: Packet) -> None:
        pass

    @property
    def has_uplink(self) -> bool:
        return self._session.is_ready

    def can_reach(self, destination: int, now_s: float) -> bool:
        return self._session.is_ready

    def send_packet(self, packet: Packet, now_s: float) -> bool:
        if self._channel and packet.kind is PacketKind.GROUP:
            # Each gateway decides whether its radio side has a member of the group.
            gateways = self._channel.roster.list_short_addresses(Role.GATEWAY)
            self._channel.send_to_members(gateways, MessageType.GROUP, packet.payload, now_s)
            return self._session.is_ready
        if self._transport and packet.kind in MEMBER_KINDS:
            if self._session.is_ready:
                self._transport.send_packet(packet, now_s)
            return self._session.is_ready
        backbone_packet = self._translate_packet(packet)
        return backbone_packet is None or self._session.send_packet(backbone_packet)

    def is_queued(self, packet: Packet) -> bool:
        return self._transport is not None and self._transport.dispatcher.is_waiting(packet)

    def cancel_packet(self, packet: Packet) -> None:
        if self._transport:
            self._transport.dispatcher.cancel_packet(packet)

    def _acquire_outbox_lease(self, author: bytes, now_s: float) -> bool:
        assert self.replica is not None
        return self.replica.acquire_outbox_lease(author, now_s)

    def _get_outcome_delay_s(self, author: bytes, now_s: float) -> float:
        assert self.replica is not None
        return self.replica.get_outcome_delay_s(author, now_s)

    def _send_health_message(self, coordinator: int, message: bytes, now_s: float) -> None:
        assert self._channel is not None
        self._channel.send_message(coordinator, MessageType.HEALTH, message, now_s)

    def _send_trace_request(self, gateways: list[int], message: bytes, now_s: float) -> None:
        assert self._channel is not None
        self._channel.send_to_members(gateways, MessageType.TRACE, message, now_s)

    def _send_incident_message(self, coordinator: int, message: bytes, now_s: float) -> None:
        assert self._channel is not None
        self._channel.send_message(coordinator, MessageType.INCIDENT, message, now_s)

    def _translate_packet(self, packet: Packet) -> BackbonePacket | None:
        """Return the backbone form of `packet`, or None if the id of its link has been evicted."""
        payload = parse_payload(packet)
        if isinstance(payload, LinkData | LinkProof):
            link_id = self._link_ids.get(payload.link_prefix)
            return create_link_packet(payload, link_id, 0) if link_id else None
        backbone_packet = create_backbone_packet(payload, 0, self._context.random)
        if packet.kind == PacketKind.LINK:
            link_id = payload.link_id if isinstance(payload, LinkAccept) else compute_link_id(backbone_packet)
            insert_bounded(self._link_ids, link_id[:PREFIX_BYTES], link_id, _LINK_ID_COUNT_MAX)
        return backbone_packet

    def _receive_packet(self, packet: BackbonePacket, now_s: float) -> None:
        if packet.packet_type == PacketType.ANNOUNCE:
            self._receive_announce(packet, now_s)
        elif packet.destination == PATH_REQUEST_ADDRESS:
            is_due = packet.body.startswith(self._address) and now_s >= self._next_path_response_s
            if is_due and self._session.announce_self(now_s, is_path_response=True):
                self._next_path_response_s = now_s + PATH_RESPONSE_INTERVAL_S
        elif packet.destination_type == DestinationType.LINK:
            self.messenger.receive_payload(create_link_payload(packet), now_s)
        elif packet.destination_type != DestinationType.SINGLE or packet.context != Context.NONE:
            return
        elif packet.packet_type == PacketType.PROOF:
            self.messenger.receive_payload(
                InboundProof(packet.destination, packet.body[-SIGNATURE_BYTES:]), now_s
            )
        elif packet.packet_type == PacketType.DATA and packet.destination == self._address:
            self._receive_data(packet.body, now_s)
        elif packet.destination == self._address:
            self.messenger.receive_payload(InboundLinkRequest(packet.body), now_s)

    def _receive_announce(self, packet: BackbonePacket, now_s: float) -> None:
        if packet.destination == self._address:
            self._session.receive_own_announce(packet, now_s)
        elif self.messenger.is_key_requested(packet.destination):
            self.messenger.record_hop_count(packet.destination, packet.hop_count)
            self.messenger.receive_payload(create_path_announce(packet), now_s)

    def _receive_data(self, body: bytes, now_s: float) -> None:
        message = self._channel.receive_body(body, now_s) if self._channel else Rejection.UNTAGGED
        if isinstance(message, Message):
            self._receive_message(message, now_s)
        elif self._updates and self._updates.has_valid_tag(body):
            self._updates.receive_body(body, now_s)
        elif message is Rejection.UNTAGGED:
            self.messenger.receive_payload(InboundData(truncate_mac(body)), now_s)

    def _receive_message(self, message: Message, now_s: float) -> None:
        assert self._health and self._tracer and self._pacer and self._transport and self.replica
        if message.message_type == MessageType.HEALTH:
            self._health.receive_message(message.sender.short_address, message.content, now_s)
        elif message.message_type == MessageType.TRACE and message.sender.role is Role.GATEWAY:
            self._tracer.receive_result(message.sender.short_address, message.content, now_s)
        elif message.message_type == MessageType.INCIDENT:
            self.replica.receive_datagram(message.sender, message.content, now_s)
        elif message.message_type == MessageType.ANNOUNCE_SLOT:
            self._pacer.receive_message(message.sender.short_address, message.content, now_s)
        else:
            self._transport.receive_message(message, now_s)
