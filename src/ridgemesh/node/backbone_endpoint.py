"""An endpoint with its own connection to a hub: the outsider role, and the base class of the coordinator."""

import math
import struct
from collections import OrderedDict
from typing import Any

from ridgemesh.backbone.announce import encode_app_data
from ridgemesh.backbone.framing import FrameSplitter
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
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError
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
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.token import truncate_mac
from ridgemesh.incident.shared_outbox import OutboxArbiter
from ridgemesh.messaging.network import create_backbone_profile
from ridgemesh.node.context import NodeContext
from ridgemesh.node.endpoint import EndpointNode, create_messenger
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

    def __init__(self, context: NodeContext, now_s: float, arbiter: OutboxArbiter | None = None) -> None:
        assert context.uplink is not None and context.endpoint is not None
        self._context = context
        self._address = context.identity.address
        self._splitter = FrameSplitter()
        self._link_ids: OrderedDict[bytes, bytes] = OrderedDict()  # By prefix.
        self._next_path_response_s = now_s
        gateways = context.membership.roster.list_short_addresses(Role.GATEWAY) if context.membership else []
        profile = create_backbone_profile(len(gateways))
        self.messenger = create_messenger(context, self, profile, now_s, arbiter)
        self._session = UplinkSession(
            identity=context.identity,
            uplink=context.uplink,
            random=context.random,
            handle_ready=self._handle_ready,
            handle_loss=self._handle_loss,
            get_emission_time_s=context.endpoint.get_utc_s,
            now_s=now_s,
            app_data=encode_app_data(context.display_name),
            is_paced=context.membership is not None,
        )

    def _handle_loss(self, prefix: bytes, now_s: float) -> None:
        self.messenger.receive_payload(Refusal(RefusalReason.ROUTE_LOST, 0, prefix), now_s)

    def _handle_ready(self, is_tunnel_restored: bool, now_s: float) -> None:
        self._handle_loss(b"", now_s)  # Proofs return only on the connection that has sent their packet.

    def handle_uplink_connected(self, now_s: float) -> None:
        self._splitter.reset()
        self._session.handle_connected(now_s)

    def handle_uplink_closed(self, now_s: float) -> None:
        self._session.handle_closed(now_s)

    def receive_uplink_bytes(self, data: bytes, now_s: float) -> None:
        self._session.record_activity(now_s, data)
        for packet_bytes in self._splitter.split_packets(data):
            try:
                self._receive_packet(parse_packet(packet_bytes), now_s)
            except (MalformedPacketError, struct.error):
                continue

    def get_timer(self) -> float:
        return min(self._session.get_timer(), self.messenger.get_timer())

    def handle_timer(self, now_s: float) -> None:
        self._session.handle_timer(now_s)
        self.messenger.handle_timer(now_s)

    def get_status(self, now_s: float) -> dict[str, Any]:
        return {
            "role": self._context.role.name.lower(),
            "address": self._address.hex(),
            "membership": None,
            "uplink": self._session.get_status(),
            "incident_log": None,
            "messages": self.messenger.get_status(now_s),
        }

    @property
    def congestion_level(self) -> float:
        return 0.0

    @property
    def answer_window_share(self) -> float:
        return 1.0

    @property
    def paces_senders(self) -> bool:
        return False

    @property
    def busy_share(self) -> float:
        return 0.0

    def get_retry_timeout_s(self, destination: int) -> float:
        return 0.0

    def has_many_emergencies(self, now_s: float) -> bool:
        return False

    def get_overload_age_s(self, now_s: float) -> float:
        return math.inf

    def expect_proof(self, packet: Packet) -> None:
        pass

    @property
    def has_uplink(self) -> bool:
        return self._session.is_ready

    def can_reach(self, destination: int, now_s: float) -> bool:
        return self._session.is_ready

    def send_packet(self, packet: Packet, now_s: float) -> bool:
        backbone_packet = self._translate_packet(packet)
        return backbone_packet is None or self._session.send_packet(backbone_packet)

    def is_queued(self, packet: Packet) -> bool:
        return False

    def cancel_packet(self, packet: Packet) -> None:
        pass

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
            if not self._session.receive_echo(packet.body, now_s):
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
        self.messenger.receive_payload(InboundData(truncate_mac(body)), now_s)
