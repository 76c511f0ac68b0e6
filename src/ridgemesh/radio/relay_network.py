"""A relay's radio network, which also knows the routes of its subtree."""

import math
from collections.abc import Sequence
from contextlib import suppress

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.core.radio_packet import (
    UPLINK_ADDRESS,
    Packet,
    PacketKind,
)
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.cells.congestion import CellCongestionControl
from ridgemesh.radio.access.cells.plan import RelayPlan
from ridgemesh.radio.access.cells.relay import RelayCellAccess
from ridgemesh.radio.access.interface import ChannelAccess, RadioParts
from ridgemesh.radio.fragments import list_outsider_packets
from ridgemesh.radio.link.queue import EntryState
from ridgemesh.radio.network import RadioNetwork
from ridgemesh.radio.routing.handheld_routes import Presence
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.wire.frame import (
    Frame,
)
from ridgemesh.radio.wire.proofs import parse_aggregate_proof
from ridgemesh.radio.wire.routing_items import parse_relay_report


class RelayNetwork(RadioNetwork):
    ROLE = Role.RELAY

    _router: RelayRouter
    _addressed_s = -math.inf  # When a neighbor last chose this node as the next hop of an upward packet.

    def _create_router(self, now_s: float) -> RelayRouter:
        return RelayRouter(self._context, now_s)

    def _create_cell_access(
        self, parts: RadioParts, congestion: CellCongestionControl, now_s: float
    ) -> ChannelAccess:
        return RelayCellAccess(parts, congestion, now_s)

    def send_packet(self, packet: Packet, now_s: float) -> bool:
        is_upward = packet.destination == UPLINK_ADDRESS
        if packet.kind is PacketKind.HEALTH and is_upward:
            self._router.share_health_frame(now_s)
        return self._queue_packet(packet, is_upward, now_s)

    @property
    def cell_access(self) -> RelayCellAccess:
        if not isinstance(self._access, RelayCellAccess):
            raise InputError(f"only a relay that can use cells takes a plan, but {self._context.parameters=}")
        return self._access

    def install_plan(self, plan: RelayPlan, now_s: float) -> None:
        """Have this relay follow `plan` from its `effective_s` on. Until then, it keeps its access mode."""
        self.cell_access.install_plan(plan, now_s)

    @property
    def plan(self) -> RelayPlan | None:
        """The plan that was installed last."""
        return self._access.plan if isinstance(self._access, RelayCellAccess) else None

    def has_route(self, short_address: int) -> bool:
        return self._router.has_route(short_address)

    def find_last_relay(self, handheld: int) -> int:
        return self._router.find_relay(handheld)

    def get_working_relay(self, short_address: int) -> int:
        return self._router.get_working_relay(short_address)

    def list_route(self, destination: int) -> list[int]:
        """Return the nodes from this relay to a relay or handheld below it, both included, or nothing."""
        router = self._router
        if (record := router.handheld_routes.get_record(destination)) and router.has_route(destination):
            return [*router.tree.find_path(record.relay), destination]
        return router.tree.find_path(destination)

    def list_routes(self) -> list[tuple[int, int]]:
        """Return each handheld below this node with its next hop."""
        return self._router.list_routes()

    def remove_route(self, short_address: int, now_s: float) -> list[Packet]:
        """Note that another gateway serves the handheld, and give back the packets that it can take over."""
        self._router.handheld_routes.set_presence(short_address, Presence.DEPARTED)
        queue = self._link.queue
        entries = [
            entry
            for entry in queue.list_entries()
            if entry.destination == short_address
            and (entry.state < EntryState.RETAINED or entry.is_retained_message)
        ]
        packets = {
            entry: packet
            for entry in entries
            if entry.kind in (PacketKind.MESSAGE, PacketKind.PROOF)
            and entry.state != EntryState.IN_MODEM
            and not parse_aggregate_proof(packet := queue.read_packet(entry))
        }
        replies = list_outsider_packets(
            queue.read_packet(entry) for entry in entries if entry.source == UPLINK_ADDRESS
        )
        reply_entries = {entry for reply in replies for entry in self._find_entries(reply)}
        self._link.remove_entries([*packets, *reply_entries], now_s)
        return [*packets.values(), *replies]

    def has_unsent_upward_packet(self) -> bool:
        return any(entry.is_upward and not entry.attempt_count for entry in self._link.queue.list_entries())

    def _observe_frame(self, frame: Frame, frame_bytes: int, now_s: float) -> None:
        self._router.beacons.record_airtime(self._context.parameters.get_airtime_s(frame_bytes), now_s)
        if any(hop.is_upward and hop.next_hop == self._context.own_address for hop in frame.hops):
            self._addressed_s = now_s

    def _receive_report(self, packet: Packet, now_s: float) -> None:
        if packet.destination == UPLINK_ADDRESS:
            with suppress(MalformedPacketError):
                self._page_handhelds(parse_relay_report(packet.payload).lost_handhelds, now_s)

    def _page_handhelds(self, handhelds: Sequence[int], now_s: float) -> None:
        self._router.request_handheld_paging(handhelds, now_s)

    def _run_router(self, now_s: float) -> list[Packet]:
        may_await_route = self._router.is_recovering_routes
        packets = self._router.handle_timer(now_s)
        if may_await_route:
            self._link.update_timers(now_s)
        return packets

    def _change_parent(self, now_s: float) -> None:
        if self._router.parent != self._parent:  # Such a report would erase the new route.
            self._forwarder.remove_reports(self._context.own_address, now_s)
        if self._parent and self._router.has_own_uplink:
            self._forwarder.deliver_waiting_packets(now_s)
        self._link.redirect_entries(self._parent, now_s)
