"""The relay role, and the base class that it shares with the gateway."""

import math
from typing import Any

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.node.context import NodeContext
from ridgemesh.node.health.neighbor_monitor import OBSERVATION_INTERVAL_S, NeighborMonitor
from ridgemesh.node.health.report import RELAY_INTERVAL_MAX_S, RELAY_INTERVAL_MIN_S, encode_links
from ridgemesh.node.planning.messages import encode_link_report
from ridgemesh.node.planning.reporter import PlanReporter
from ridgemesh.node.radio_node import RadioNode
from ridgemesh.radio.access.cells.switch import supports_cells
from ridgemesh.radio.broadcast import CellBroadcaster
from ridgemesh.radio.relay_network import RelayNetwork

_REPORT_WAIT_S = RELAY_INTERVAL_MAX_S - RELAY_INTERVAL_MIN_S
_MOVE_REPORT_DELAY_S = 180.0  # Before the previous parent can report this relay as lost.


class RouterNode(RadioNode):
    """What relays and gateways share: group broadcasts and health reports.

    One that is revoked stops, so that its handhelds move as if it were switched off. A subclass therefore
    overrides `_get_router_timer` and `_handle_router_timer`.
    """

    radio: RelayNetwork

    def __init__(self, context: NodeContext, now_s: float) -> None:
        super().__init__(context, now_s)
        self._neighbors = NeighborMonitor(self.arena)
        parameters = context.radio_parameters
        has_reporter = supports_cells(parameters) and parameters.follows_planner
        self._reporter = PlanReporter(context, self.arena, now_s) if has_reporter else None
        self._broadcaster = CellBroadcaster(
            self.arena, self._roster, context.random, self._send_packet, self._list_broadcast_routes
        )

    def _start_observations(self, now_s: float) -> None:
        self._observation_due_s = now_s + self.context.random.uniform(0, OBSERVATION_INTERVAL_S)

    def receive_radio_frame(self, frame: bytes, margin_db: float | None, now_s: float) -> None:
        if not self.updater.membership.is_revoked:
            self.radio.receive_frame(frame, margin_db, now_s)

    def handle_modem_ready(self, now_s: float) -> None:
        if not self.updater.membership.is_revoked:
            self.radio.handle_modem_ready(now_s)

    def get_timer(self) -> float:
        return math.inf if self.updater.membership.is_revoked else self._get_router_timer()

    def handle_timer(self, now_s: float) -> None:
        if not self.updater.membership.is_revoked:
            self._handle_router_timer(now_s)

    def get_status(self, now_s: float) -> dict[str, Any]:
        status = super().get_status(now_s)
        status["radio"]["has_uplink"] &= not self.updater.membership.is_revoked
        return status

    def _get_router_timer(self) -> float:
        survey_due_s = self._reporter.timer_s if self._reporter else math.inf
        return min(super().get_timer(), self._broadcaster.timer_s, self._observation_due_s, survey_due_s)

    def _handle_router_timer(self, now_s: float) -> None:
        if now_s >= self._observation_due_s:
            self._observation_due_s = now_s + OBSERVATION_INTERVAL_S
            self._observe_neighbors(now_s)
        if self._reporter and self._reporter.is_early_report_due(self.radio, now_s):
            self._send_survey(self._reporter, now_s)
        self._broadcaster.handle_timer(now_s)
        super().handle_timer(now_s)

    def start_broadcast(self, payload: bytes, now_s: float) -> bool:
        """Return False unless a route leads to a member of the group in `payload`."""
        is_started = self._broadcaster.start_broadcast(payload, now_s)
        if is_started:
            self._radio_updates.handle_broadcast(now_s)
        return is_started

    def _observe_neighbors(self, now_s: float) -> None:
        if self._reporter:
            self._neighbors.retain_children(self.radio.cell_access.can_hear)
        silent_children = self._neighbors.observe_neighbors(
            self.radio.list_neighbors(now_s), lambda relay: len(self.radio.list_route(relay)) == 2, now_s
        )
        for child in silent_children:
            probe = Packet(PacketKind.HEALTH, UPLINK_ADDRESS, child, b"")
            self.radio.cancel_packet(probe)
            self.radio.send_packet(probe, now_s)
        if self._reporter and self._reporter.observe_radio(self.radio, now_s):
            self._send_survey(self._reporter, now_s)
        if self._neighbors.is_report_due():
            self._send_report(now_s)

    def _send_report(self, now_s: float) -> None:
        raise NotImplementedError

    def _send_survey(self, reporter: PlanReporter, now_s: float) -> None:
        report = encode_link_report(reporter.create_link_report(self.radio, now_s))
        self.radio.send_packet(Packet(PacketKind.PLAN, self._short_address, UPLINK_ADDRESS, report), now_s)

    def _list_broadcast_routes(self) -> list[tuple[int, int]]:
        return self.radio.list_routes()

    def _send_packet(self, packet: Packet, now_s: float) -> bool:
        return self.radio.send_packet(packet, now_s)

    def _receive_packet(self, packet: Packet, now_s: float) -> bool:
        if packet.kind is PacketKind.GROUP:
            self.start_broadcast(packet.payload, now_s)
        elif packet.kind is PacketKind.HEALTH:
            self._answer_probe(packet.payload, now_s)
        elif packet.kind is PacketKind.PLAN and self._reporter and packet.source == UPLINK_ADDRESS:
            self._reporter.receive_order(packet.payload, self.radio, now_s)
            self._send_survey(self._reporter, now_s)
        return True


class RelayNode(RouterNode):
    """Forwards between radio neighbors."""

    def __init__(self, context: NodeContext, now_s: float) -> None:
        super().__init__(context, now_s)
        self._start_observations(now_s)
        self.radio = self._create_radio(RelayNetwork, now_s)
        self._report_deadline_s = now_s + context.random.uniform(_REPORT_WAIT_S, RELAY_INTERVAL_MAX_S)
        self._reported_parent = 0
        self._failed_receivers_hash = hash(frozenset())  # As of the last report.

    def receive_radio_frame(self, frame: bytes, margin_db: float | None, now_s: float) -> None:
        if self.updater.membership.is_revoked:
            return
        self.radio.receive_frame(frame, margin_db, now_s)
        if now_s >= self._report_deadline_s - _REPORT_WAIT_S and self.radio.has_unsent_upward_packet():
            self._send_report(now_s)

    def _get_router_timer(self) -> float:
        return min(super()._get_router_timer(), self._report_deadline_s)

    def _handle_router_timer(self, now_s: float) -> None:
        if self._reported_parent not in (0, self.radio.parent):
            self._reported_parent = 0
            self._report_deadline_s = min(self._report_deadline_s, now_s + _MOVE_REPORT_DELAY_S)
        if now_s >= self._report_deadline_s:
            self._send_report(now_s)
        super()._handle_router_timer(now_s)

    def _observe_neighbors(self, now_s: float) -> None:
        super()._observe_neighbors(now_s)
        if (
            self.radio.has_uplink
            and hash(frozenset(self._find_failed_receivers(now_s))) != self._failed_receivers_hash
        ):
            self._send_report(now_s)

    def _find_failed_receivers(self, now_s: float) -> dict[int, dict[str, Any]]:
        neighbors = self.radio.list_neighbors(now_s)
        return {other["short_address"]: other for other in neighbors if other["has_failed_receiver"]}

    def _send_report(self, now_s: float) -> None:
        self._report_deadline_s = now_s + RELAY_INTERVAL_MAX_S
        if self.radio.has_uplink:
            report = self._health.create_report(self.radio.get_status(now_s), now_s)
            self._reported_parent = self.radio.parent
            failed_receivers = self._find_failed_receivers(now_s)
            self._failed_receivers_hash = hash(frozenset(failed_receivers))
            links = self._neighbors.encode_changes(now_s) + encode_links(failed_receivers.values())
            self._send_health_packet(report + links, now_s)
