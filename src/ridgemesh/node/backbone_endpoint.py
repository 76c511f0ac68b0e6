"""A coordinator or an outsider: an endpoint with its own connection to a hub."""

import math
from collections import OrderedDict
from typing import Any

from ridgemesh.backbone.announce import encode_app_data
from ridgemesh.backbone.framing import FrameSplitter
from ridgemesh.backbone.member_packet import MemberPacket, MemberPacketCodec, Service, Stamp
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
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.arena import Arena
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import SIGNATURE_BYTES
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.token import truncate_mac
from ridgemesh.messaging.network import BACKBONE_PROFILE
from ridgemesh.node.base import NodeContext
from ridgemesh.node.endpoint import EndpointNode, create_messenger
from ridgemesh.node.health_exchange import HealthExchange
from ridgemesh.node.updates.backbone_exchange import BackboneExchange
from ridgemesh.node.updates.updater import MembershipUpdater
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.payloads import (
    PREFIX_BYTES,
    InboundData,
    InboundLinkRequest,
    InboundProof,
    LinkAccept,
    LinkData,
    LinkProof,
    parse_payload,
)
from ridgemesh.radio.translation import (
    create_backbone_packet,
    create_link_packet,
    create_link_payload,
    create_path_announce,
)

PATH_RESPONSE_INTERVAL_S = 5.0

_ORIGIN_SESSION_COUNT_MAX = 4096
_SCHEDULED_TIMEOUT_S = 120.0
_SCHEDULED_SHARE_GAIN = 0.3
_LINK_ID_COUNT_MAX = 16_384


class BackboneEndpointNode(EndpointNode):
    """It is its messenger's `PacketNetwork`, and translates packets to and from the backbone."""

    def __init__(self, context: NodeContext, now_s: float) -> None:
        assert context.uplink is not None and context.endpoint is not None
        membership = context.membership
        self._context = context
        self._address = context.identity.address
        self._splitter = FrameSplitter()
        self._codec = (
            MemberPacketCodec(membership.district_key, membership.short_address, context.random)
            if membership
            else None
        )
        self._highest_counters: OrderedDict[tuple[int, int], int] = OrderedDict()
        self._link_ids: OrderedDict[bytes, bytes] = OrderedDict()  # By prefix.
        self._next_path_response_s = now_s
        self._scheduled_share = 0.0  # Of recent members' packets.
        self._health = (
            HealthExchange(membership.roster, membership.short_address, self._send_health_message, now_s)
            if membership
            else None
        )
        self.messenger = create_messenger(context, self, BACKBONE_PROFILE, now_s)
        self._session = UplinkSession(
            identity=context.identity,
            uplink=context.uplink,
            random=context.random,
            handle_ready=self._handle_ready,
            get_emission_time_s=context.endpoint.get_utc_s,
            now_s=now_s,
            app_data=encode_app_data(context.display_name),
            is_paced=membership is not None,
        )
        self._pacer = (
            AnnouncePacer(self._session, self._codec, membership.roster, membership.short_address, now_s)
            if membership and self._codec
            else None
        )
        self._updates: BackboneExchange | None = None
        if self._codec:
            self.updater = MembershipUpdater(context, Arena(MembershipUpdater.STATE_BYTES), now_s)
            self.updater.subscribe_to_keys(self._codec.set_district_keys)
            self._updates = BackboneExchange(self.updater, self._session)

    def _handle_ready(self, is_tunnel_restored: bool, now_s: float) -> None:
        if self._updates:  # The outbox needs no call: it polls `can_reach`.
            self._updates.handle_uplink_ready(now_s)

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
            except MalformedPacketError:
                continue

    def get_timer(self) -> float:
        pacer_timer_s = self._pacer.get_timer() if self._pacer else math.inf
        update_timer_s = (
            min(self.updater.timer_s, self._updates.timer_s) if self.updater and self._updates else math.inf
        )
        return min(self._session.get_timer(), update_timer_s, pacer_timer_s, self.messenger.get_timer())

    def handle_timer(self, now_s: float) -> None:
        self._session.handle_timer(now_s)
        if self._pacer:
            self._pacer.handle_timer(now_s)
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
            "messages": self.messenger.get_status(now_s),
        }

    def list_health_records(self, now_s: float) -> list[dict[str, Any]]:
        return self._health.list_records(now_s) if self._health else super().list_health_records(now_s)

    @property
    def retry_timeout_min_s(self) -> float:
        return _SCHEDULED_TIMEOUT_S * self._scheduled_share

    @property
    def is_scheduled(self) -> bool:
        return False

    def can_reach(self, destination: int, now_s: float) -> bool:
        return self._session.is_ready

    def send_packet(self, packet: Packet, now_s: float) -> bool:
        if packet.kind is PacketKind.GROUP:
            return self._send_broadcast(packet, now_s)
        backbone_packet = self._translate_packet(packet, now_s)
        return backbone_packet is None or self._session.send_packet(backbone_packet)

    def is_queued(self, packet: Packet) -> bool:
        return False

    def renew_packet(self, packet: Packet, now_s: float) -> None:
        """Do nothing: no packet waits in a queue."""

    def cancel_packet(self, packet: Packet) -> None:
        """Do nothing: a packet is written to the connection at once."""

    def _send_broadcast(self, packet: Packet, now_s: float) -> bool:
        """Send `packet` to every gateway. Each decides whether its radio side has a member of the group."""
        assert self._context.membership is not None
        content = MemberPacket(False, packet.source, packet.payload, service=Service.GROUP)
        gateways = self._context.membership.roster.list_short_addresses(Role.GATEWAY)
        packets = (self._create_tagged_packet(gateway, content, now_s) for gateway in gateways)
        return all(map(self._session.send_packet, filter(None, packets)))

    def _send_health_message(self, coordinator: int, message: bytes, now_s: float) -> None:
        assert self._context.membership is not None
        content = MemberPacket(False, self._context.membership.short_address, message, service=Service.HEALTH)
        if packet := self._create_tagged_packet(coordinator, content, now_s):
            self._session.send_packet(packet)

    def _create_tagged_packet(
        self, destination: int, content: MemberPacket, now_s: float
    ) -> BackbonePacket | None:
        assert self._context.membership is not None and self._codec is not None
        recipient = self._context.membership.roster.get_member(destination)
        if recipient is None:
            return None  # It was revoked while a reply waited.
        body = self._codec.encode_packet(recipient.address, content, now_s)
        return BackbonePacket(PacketType.DATA, recipient.address, body)

    def _translate_packet(self, packet: Packet, now_s: float) -> BackbonePacket | None:
        """Return the backbone form of `packet`, or None if the id of its link has been evicted."""
        if packet.kind in (PacketKind.MESSAGE, PacketKind.PROOF):
            is_proof = packet.kind == PacketKind.PROOF
            member_packet = MemberPacket(is_proof, packet.source, packet.payload, packet.is_emergency)
            return self._create_tagged_packet(packet.destination, member_packet, now_s)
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
            self.messenger.receive_payload(create_path_announce(packet), now_s)

    def _receive_data(self, body: bytes, now_s: float) -> None:
        codec, membership = self._codec, self._context.membership
        if codec and membership and (decoded := codec.decode_packet(self._address, body)):
            content, stamp = decoded
            if not self._accept_stamp(stamp):
                return
            if self._health and content.service == Service.HEALTH:
                self._health.receive_message(content.source, content.payload, now_s)
            elif self._pacer and membership.roster.get_role(content.source) is Role.GATEWAY:
                self._pacer.receive_packet(content, now_s)
            else:
                self._scheduled_share += _SCHEDULED_SHARE_GAIN * (
                    content.is_scheduled - self._scheduled_share
                )
                kind = PacketKind.PROOF if content.is_proof else PacketKind.MESSAGE
                packet = Packet(
                    kind, content.source, membership.short_address, content.payload, content.is_emergency
                )
                self.messenger.receive_member_packet(packet, now_s)
        elif codec and (answer := codec.answer_challenge(self._address, body, now_s)):
            self._session.send_packet(BackbonePacket(PacketType.DATA, *answer))
        elif self._updates and self._updates.has_valid_tag(body):
            self._updates.receive_body(body, now_s)
        else:
            self.messenger.receive_payload(InboundData(truncate_mac(body)), now_s)

    def _accept_stamp(self, stamp: Stamp) -> bool:
        """Reject a replayed packet, whose proof would carry a fresh district tag and so use airtime."""
        counters, key = self._highest_counters, (stamp.origin, stamp.session_id)
        if stamp.counter <= counters.get(key, -1):
            return False
        insert_bounded(counters, key, stamp.counter, _ORIGIN_SESSION_COUNT_MAX)
        return True
