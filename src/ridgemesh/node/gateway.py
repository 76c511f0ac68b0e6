"""The gateway role: a relay with an uplink."""

from typing import Any

from ridgemesh.backbone.member_channel import MessageType
from ridgemesh.core.arena import Region
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.boundary import Boundary
from ridgemesh.gateway.forwarding.retransmissions import RetransmissionLimiter
from ridgemesh.gateway.peers.channel import PeerChannel
from ridgemesh.gateway.whitelist.admission import explain_admission
from ridgemesh.node.certificates.backbone_exchange import BackboneExchange
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.context import NodeContext
from ridgemesh.node.health.replicator import list_collectors
from ridgemesh.node.health.report import ADDRESS, GATEWAY_INTERVAL_S, encode_links, split_requester
from ridgemesh.node.health.trace import TRACE_REQUEST, TRACE_RESULT, TraceResult
from ridgemesh.node.health.transmit_monitor import TransmitMonitor
from ridgemesh.node.planning.messages import encode_tree_report
from ridgemesh.node.planning.reporter import PlanReporter
from ridgemesh.node.relay import RouterNode
from ridgemesh.radio.clock import compute_time_scale
from ridgemesh.radio.gateway_network import GatewayNetwork

_COMMAND_TIMEOUT_S = 2.2 * GATEWAY_INTERVAL_S  # Coordinators acknowledge each health report.


class GatewayNode(RouterNode):
    """It is the `NodePort` of its `boundary`."""

    radio: GatewayNetwork

    def __init__(self, context: NodeContext, now_s: float) -> None:
        assert context.membership and context.uplink and context.flash and context.log_flash
        super().__init__(context, now_s)
        self._is_broadcast_filtered = True
        self.boundary = Boundary(
            identity=context.identity,
            short_address=self._short_address,
            roster=self._roster,
            district_key=context.membership.district_key,
            radio_parameters=context.radio_parameters,
            uplink=context.uplink,
            flash=context.flash,
            log_flash=context.log_flash,
            custody_flash=context.custody_flash,
            read_presigned_announces=context.read_presigned_announces,
            arena=self.arena,
            node=self,
            random=context.random,
            now_s=now_s,
        )
        self.boundary.channel.set_district_keys(self.updater.list_district_keys())
        self.updates = BackboneExchange(self.updater, self.boundary.channel.session)
        self._report_due_s = now_s + GATEWAY_INTERVAL_S
        self._command_assumption_end_s = now_s + _COMMAND_TIMEOUT_S
        self._transmitter = TransmitMonitor(self.radio, compute_time_scale(context.radio_parameters), now_s)
        self._retransmissions = RetransmissionLimiter(
            self.boundary.airtime_limits,
            context.radio_parameters,
            self.radio.stop_retries,
            lambda packet: self.radio.awaits_route(packet) or self.radio.is_in_contention(packet),
        )

    def create_radio(self, channel: PeerChannel, queue_region: Region, now_s: float) -> GatewayNetwork:
        self._start_observations(now_s)
        self.radio = self._create_radio(
            GatewayNetwork,
            now_s,
            peers=channel,
            queue_region=queue_region,
            observe_sent_packets=lambda packets, sent_s: self._retransmissions.observe_sent_packets(
                packets, sent_s
            ),
        )
        return self.radio

    def answer_trace_request(self, coordinator: int, request: bytes, now_s: float) -> None:
        target, probe = TRACE_REQUEST.unpack(request)
        member, route = self._roster.get_member(target), self.radio.list_route(target)
        if not (member and route) or (
            member.role is Role.HANDHELD and not self.boundary.admits_member_packets(target)
        ):
            return
        self._send_trace_result(
            coordinator, target, TraceResult.ROUTE, b"".join(map(ADDRESS.pack, route)), now_s
        )
        if len(route) == 1:
            answer = self._health.create_answer(probe, self.radio.get_status(now_s), now_s)
            self._forward_report(target, answer, now_s)
        else:
            self.radio.send_packet(Packet(PacketKind.HEALTH, UPLINK_ADDRESS, target, probe), now_s)

    def receive_plan_order(self, message: bytes, now_s: float) -> None:
        (relay,), order = ADDRESS.unpack_from(message), message[ADDRESS.size :]
        packet = Packet(PacketKind.PLAN, UPLINK_ADDRESS, relay, order)
        if relay == self._short_address:
            self._receive_packet(packet, now_s)
        elif self._roster.get_role(relay) in ROUTER_ROLES and self.radio.list_route(relay):
            self.radio.send_packet(packet, now_s)

    def _send_survey(self, reporter: PlanReporter, now_s: float) -> None:
        if self.radio.parent:
            super()._send_survey(reporter, now_s)
        else:
            report = encode_tree_report(reporter.create_tree_report(self.radio, now_s))
            self._forward_survey(self._short_address, report, now_s)

    def _forward_survey(self, relay: int, report: bytes, now_s: float) -> None:
        collectors, message = list_collectors(self._roster), ADDRESS.pack(relay) + report
        self.boundary.channel.send_to_members(collectors, MessageType.PLAN, message, now_s)

    def handle_membership_change(self, now_s: float) -> None:
        super().handle_membership_change(now_s)
        self.updates.handle_membership_change(now_s)
        self.boundary.channel.set_district_keys(self.updater.list_district_keys())
        self.boundary.handle_membership_change(now_s)

    def handle_alert_change(self, now_s: float) -> None:
        super().handle_alert_change(now_s)
        self.updates.send_alerts(now_s)

    def handle_uplink_connected(self, now_s: float) -> None:
        self.boundary.handle_uplink_connected(now_s)
        self._close_revoked_uplink(now_s)

    def handle_uplink_closed(self, now_s: float) -> None:
        self.boundary.handle_uplink_closed(now_s)

    def receive_uplink_bytes(self, data: bytes, now_s: float) -> None:
        self.boundary.receive_uplink_bytes(data, now_s)
        self._update_command_reach(now_s)
        self._close_revoked_uplink(now_s)

    def handle_uplink_ready(self, now_s: float) -> None:
        """Request an acknowledgement, without which this gateway prefers a tree that has a coordinator."""
        if not self._is_command_confirmed(now_s):
            self._forward_report(self._short_address, b"", now_s)

    def _is_command_confirmed(self, now_s: float) -> bool:
        return now_s < self.boundary.coordinator_heard_s + _COMMAND_TIMEOUT_S

    def _update_command_reach(self, now_s: float) -> None:
        self.radio.set_command_reach(
            self._is_command_confirmed(now_s), now_s < self._command_assumption_end_s
        )

    def _close_revoked_uplink(self, now_s: float) -> None:
        """The hub then routes no handheld's packets to this gateway."""
        if self.updater.membership.is_revoked and self.context.uplink:
            self.context.uplink.close_connection()
            self.boundary.handle_uplink_closed(now_s)

    def _get_router_timer(self) -> float:
        return min(
            super()._get_router_timer(), self.boundary.get_timer(), self.updates.timer_s, self._report_due_s
        )

    def _handle_router_timer(self, now_s: float) -> None:
        self.boundary.handle_timer(now_s)
        self._health.has_flash_failed = self.boundary.whitelist.has_flash_failed
        self.radio.set_uplink_degraded(self._health.has_flash_failed)
        self._update_command_reach(now_s)
        self.updates.handle_timer(now_s)
        if now_s >= self._report_due_s:
            self._send_report(now_s)
        super()._handle_router_timer(now_s)

    def get_status(self, now_s: float) -> dict[str, Any]:
        return super().get_status(now_s) | self.boundary.get_status()

    def explain_admission(self, address: bytes, now_s: float) -> dict[str, Any]:
        if address == self.context.identity.address:
            return {"is_admitted": True, "reason": "This gateway's own address admits authenticated packets."}
        return explain_admission(self.boundary.whitelist, self._roster, address, now_s)

    def _receive_packet(self, packet: Packet, now_s: float) -> bool:
        self._retransmissions.observe_outbound_packet(packet)
        if self._reporter and packet.kind in (PacketKind.MESSAGE, PacketKind.PROOF):
            self._reporter.record_message(self.radio.find_last_relay(packet.source), now_s)
        if packet.kind not in (PacketKind.GROUP, PacketKind.HEALTH, PacketKind.PLAN):
            return self.boundary.receive_radio_packet(packet, now_s)
        if packet.kind is PacketKind.GROUP and (packet.source == UPLINK_ADDRESS or not self.radio.has_uplink):
            self._is_broadcast_filtered = False  # As a relay, this node has no entries for its handhelds.
            super().start_broadcast(packet.payload, now_s)
            return True
        if packet.source == UPLINK_ADDRESS:  # Without an uplink, this node is a relay in another tree.
            return super()._receive_packet(packet, now_s)
        match packet.kind, self._roster.get_role(packet.source):
            case PacketKind.GROUP, Role.HANDHELD:
                for role in Role.GATEWAY, Role.COORDINATOR:  # It may be a presence query.
                    members = self._roster.list_short_addresses(role)
                    self.boundary.channel.send_to_members(members, MessageType.GROUP, packet.payload, now_s)
                self.start_broadcast(packet.payload, now_s)
            case PacketKind.PLAN, Role.RELAY | Role.GATEWAY:
                self._forward_survey(packet.source, packet.payload, now_s)
            case PacketKind.HEALTH, _:
                self._forward_report(packet.source, packet.payload, now_s)
        return True

    def start_broadcast(self, payload: bytes, now_s: float) -> bool:
        self._is_broadcast_filtered = True
        return super().start_broadcast(payload, now_s)

    def _list_broadcast_routes(self) -> list[tuple[int, int]]:
        """Broadcast only for whitelisted handhelds: one that attaches thereby mentions its roster groups."""
        return [
            (handheld, next_hop)
            for handheld, next_hop in self.radio.list_routes()
            if not self._is_broadcast_filtered or self.boundary.admits_member_packets(handheld)
        ]

    def _send_report(self, now_s: float) -> None:
        self._report_due_s = now_s + GATEWAY_INTERVAL_S
        self._transmitter.check_transmitter(now_s)
        self._health.is_unheard = self._transmitter.is_unheard(now_s)
        status = self.radio.get_status(now_s)
        report = self._health.create_report(status, now_s) + self._neighbors.encode_changes(now_s)
        self._forward_report(self._short_address, report + encode_links(status["neighbors"]), now_s)

    def _forward_report(self, reporter: int, payload: bytes, now_s: float) -> None:
        requester, report = split_requester(payload)
        if requester:
            self._send_trace_result(requester, reporter, TraceResult.ANSWER, report, now_s)
        if self._roster.get_role(reporter) in ROUTER_ROLES:
            message = ADDRESS.pack(reporter) + report
            self.boundary.channel.send_to_members(
                list_collectors(self._roster), MessageType.HEALTH, message, now_s
            )

    def _send_trace_result(
        self, coordinator: int, target: int, result: TraceResult, content: bytes, now_s: float
    ) -> None:
        message = TRACE_RESULT.pack(target, result) + content
        self.boundary.channel.send_to_members([coordinator], MessageType.TRACE, message, now_s)
