"""Routing at a relay or gateway: its position in a tree, and the routes that frames show it."""

import math
from collections.abc import Iterable

from ridgemesh.core.radio_packet import NEARBY_ADDRESS, UPLINK_ADDRESS, Packet, PacketKind, is_for_outsider
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.estimator import Neighbor
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.routing.beacons import BeaconSchedule
from ridgemesh.radio.routing.handheld_routes import HandheldRouteTable, Presence, RelayTree
from ridgemesh.radio.routing.last_hops import LastHopMonitor
from ridgemesh.radio.routing.parent_selector import ParentSelector
from ridgemesh.radio.routing.reports import REPORT_CHILD_COUNT_MAX, RelayReporter
from ridgemesh.radio.routing.router import Router
from ridgemesh.radio.wire.addresses import parse_addresses
from ridgemesh.radio.wire.frame import Frame, Hop
from ridgemesh.radio.wire.routing_items import (
    ANY_RELAY,
    DEPTH_MAX,
    PATH_ID_COUNT,
    Advertisement,
    Beacon,
    RelayReport,
    Solicitation,
)

_RELAY_CHECK_INTERVAL_S = 5.0
_COST_PER_HANDHELD = 0.01  # Of a root, so that the trees take equal shares of the handhelds between them.
_ROOT_COST_MEMORY_S = 300.0
_DEGRADED_ROOT_COST = 10.0
_SILENT_ROOT_COST = 32.0  # Only handhelds without another relay then use it, and so test its receiver.
_SOLICITATION_COUNT = 3
# The kinds that any root handles. A fragment can be part of a broadcast.
_TREE_KINDS = PacketKind.ATTACH, PacketKind.ROUTING, PacketKind.GROUP, PacketKind.PLAN, PacketKind.FRAGMENT
_FIRST_REPORT_DELAY_S = 40.0  # A relay in a boot loop sends none.
_REPORT_WINDOW_PER_HOP_S = 10.0  # The reports of a deep branch all cross its first link.
_PAGING_FAILURE_COUNT = 3
_SILENT_MISS_COUNT = 3  # Unacknowledged frames since a relay was last heard.
_ROUTE_RECOVERY_S = 240.0  # Leaves a waiting packet time for its other attempts before it expires.


class RelayRouter(Router):
    """A gateway with an uplink is a root. Without any, a partition elects one root.

    A gateway whose uplink reaches no coordinator joins a tree that does, and `has_own_uplink` is then False.
    """

    def __init__(self, context: RadioContext, now_s: float) -> None:
        super().__init__(context, now_s)
        self.handheld_routes = HandheldRouteTable(context)
        self.tree = RelayTree(context)
        self.beacons = BeaconSchedule(context, self.neighbors, now_s)
        self._selector = ParentSelector(context, self, self.beacons, now_s)
        self._last_hops = LastHopMonitor(context)
        self.has_own_uplink = self._is_uplink_available = self.is_uplink_degraded = self._is_dense = False
        self.is_command_reachable = True  # Over its own uplink. After a start, that is an assumption.
        self.is_command_confirmed = True  # Whether a coordinator has recently been heard there.
        self._root_cost = 0.0
        self.last_solicitor, self.solicited_s = 0, -math.inf
        self.path_version = context.random.getrandbits(8)
        self._path_id = self._get_path_id(context.own_address)
        self._position = (0, context.own_address, False)  # parent, root, whether an uplink is reachable
        self._first_report_s = now_s + _FIRST_REPORT_DELAY_S
        self._reporter = RelayReporter(context, self.neighbors, self.handheld_routes, self.tree)
        self.is_recovering_routes = True  # The relays below may not have reported since the start.
        self._recovery_start_s = now_s
        self.timer_s = now_s
        self.solicitor.start_soliciting(ANY_RELAY, _SOLICITATION_COUNT, now_s + context.draw_delay_s(0, 2))

    @property
    def has_uplink(self) -> bool:
        return self.has_own_uplink or super().has_uplink

    @property
    def is_uplink_isolated(self) -> bool:
        return self._is_uplink_available and not self.is_command_reachable

    @property
    def has_secondary_uplink(self) -> bool:
        """Whether this gateway is a relay in another tree, and copies packets to its own uplink."""
        return self._is_uplink_available and not self.has_own_uplink

    @property
    def busy_share(self) -> float:
        return self.beacons.busy_share

    @property
    def _report_due_s(self) -> float:
        return max(self._reporter.due_s, self.budget.ready_s, self._first_report_s)

    def set_uplink_available(self, is_available: bool, now_s: float) -> None:
        self._is_uplink_available = is_available
        if is_available:
            self.is_recovering_routes, self._recovery_start_s = True, now_s
        else:
            self.command_reach.clear_peers()
        self._update_parent(now_s)

    def set_preferred_parent(self, address: int, now_s: float) -> None:
        super().set_preferred_parent(address, now_s)
        self._update_parent(now_s)

    def set_move_planned(self, is_planned: bool) -> None:
        """State whether `set_preferred_parent` will soon name a relay that is not yet in range."""
        self._selector.feasibility.is_move_planned = is_planned

    def create_advertisement(self, congestion_level: float, now_s: float) -> Advertisement:
        parent = self.neighbors.get_neighbor(self.parent)
        root_cost = self._root_cost + _DEGRADED_ROOT_COST * self.is_uplink_degraded
        root_cost += _SILENT_ROOT_COST * self.neighbors.receives_nothing(now_s)
        cost = self.compute_path_cost(parent, now_s) if parent else root_cost
        code = self._selector.take_sequence_code(now_s)
        return Advertisement(self.has_uplink, cost, congestion_level, self.neighbors.interference, code)

    def create_beacon(self, now_s: float) -> Beacon:
        path = b""
        if (parent := self.neighbors.get_neighbor(self.parent)) and parent.address != parent.root:
            path = self._get_path_id(parent.address).to_bytes() + parent.path
        beacon = self.beacons.create_beacon(self.path_version, self.root, path, now_s)
        lacks_command = self.has_uplink and self._lacks_command()
        return self._selector.complete_beacon(beacon, now_s)._replace(
            lacks_command=lacks_command,
            has_secondary_route=self.secondary_route.is_advertised and not lacks_command,
        )

    def _lacks_command(self) -> bool:
        return self.command_reach.lacks_command(self.parent) if self.parent else not self.is_command_reachable

    def _update_parent(self, now_s: float) -> None:
        own_address = self._context.own_address
        self._is_dense = self.neighbors.is_dense
        own_rank = self._rank_root(own_address)
        had_uplink = self._position[2]
        if had_uplink and not (super().has_uplink if self.parent else self._is_uplink_available):
            self._selector.feasibility.record_uplink_loss(now_s)
        candidates = [
            neighbor
            for neighbor in self.neighbors
            if neighbor.root
            and (
                neighbor.root != own_address
                if neighbor.has_uplink
                else self._rank_root(neighbor.root) < own_rank
            )
            and self._path_id not in neighbor.path
            and len(neighbor.path) + 1 < DEPTH_MAX
        ]
        if self._is_uplink_available:
            candidates = list(filter(self._is_better_than_uplink, candidates))
        self.parent = self._selector.select_parent(candidates, now_s)
        self.has_own_uplink = self._is_uplink_available and not self.parent
        self.beacons.set_uplink_available(self.has_own_uplink)
        position = self.parent, self.root, self.has_uplink
        if position != self._position:
            self._selector.record_route_change(self._position[0], now_s)
            self.tree.remove_relay(self.parent)
            self.beacons.restart_beacons(now_s)
            if self.has_uplink or self.parent != self._position[0]:  # A lost uplink invalidates no route.
                self._handle_path_change(now_s)
            self._position = position
        was_advertised = self.secondary_route.is_advertised
        if self.has_secondary_uplink:
            self.secondary_route.select_own_uplink()
        else:
            self.secondary_route.select_next_hop(self.parent, self.tree.list_children(own_address), now_s)
        if self.secondary_route.is_advertised != was_advertised:
            self.beacons.restart_beacons(now_s)

    def _is_better_than_uplink(self, neighbor: Neighbor) -> bool:
        """The hold-down protects the routes of a root, which a started or reconnected gateway lacks."""
        reach = self.command_reach
        if self.is_command_confirmed or not neighbor.has_uplink or reach.lacks_command(neighbor.address):
            return False
        skips_hold_down = self.is_command_reachable or neighbor.address == self.parent
        return (self.is_uplink_isolated and reach.has_alternative) or (
            skips_hold_down and reach.claims_command(neighbor.address) and not reach.shares_hub(neighbor.root)
        )

    def _get_path_id(self, relay: int) -> int:
        return self._context.roster.get_relay_index(relay) % PATH_ID_COUNT

    def _handle_path_change(self, now_s: float) -> None:
        """Tell the root, which may know nothing of this relay, and have the children do the same."""
        self.path_version = (self.path_version + 1) % 256
        self.beacons.restart_beacons(now_s)
        depth_s = _REPORT_WINDOW_PER_HOP_S * max(len(self.list_ancestors()) - 2, 0)
        self._reporter.handle_path_change(self.beacons.spread_s + depth_s, now_s)
        self.timer_s = min(self.timer_s, self._reporter.due_s)

    def observe_frame(self, frame: Frame, margin_db: float | None, now_s: float) -> None:
        sender, own_address, beacon = frame.sender, self._context.own_address, frame.beacon
        for handheld in self._last_hops.observe_frame(frame):
            self.beacons.request_immediate_paging(handheld, now_s)
        if frame.advertisement is None:
            self.neighbors.record_handheld_frame(now_s)
            relay = frame.hops[0].next_hop if frame.hops else 0
            # A gateway learns over the backbone whether the frame arrived.
            if not self.has_own_uplink and self._context.is_relay(relay) and not self.tree.find_path(relay):
                self.handheld_routes.set_presence(sender, Presence.DEPARTED)
            return
        self.beacons.remove_nonce(sender)  # It has joined this timebase.
        previous = self.neighbors.record_frame(frame, margin_db, now_s)
        if beacon is None:
            if frame.hops and frame.hops[0].is_upward:
                self._observe_upward_hop(sender, frame.hops[0])
            if previous and previous.has_uplink != frame.advertisement.has_uplink:
                self._update_parent(now_s)
            self._selector.answer_request(None, now_s)
            return
        self._observe_child(
            sender, beacon.path[0] == self._path_id if beacon.path else beacon.root == own_address
        )
        route = beacon.root, frame.advertisement.has_uplink, beacon.path, beacon.hears_no_relay
        is_changed = (
            previous is None
            or (previous.root, previous.has_uplink, previous.path, previous.hears_no_relay) != route
        )
        if is_changed or self._selector.feasibility.is_urgent:
            self._update_parent(now_s)
        self._selector.answer_request(beacon, now_s)
        if previous and previous.root and sender == self.parent:
            self._observe_parent_beacon(beacon, previous, now_s)
        if self.solicitor.is_answer(beacon, now_s):
            self.solicitor.stop_soliciting()

    def _observe_upward_hop(self, sender: int, hop: Hop) -> None:
        """The next hop is the parent of `sender`, unless the packet may be on a secondary route."""
        is_addressed, packet = hop.next_hop == self._context.own_address, hop.packet
        if self._context.is_handheld(packet.destination):
            has_route = any(map(self.command_reach.has_secondary_route, (sender, hop.next_hop)))
            may_be_secondary = self.secondary_route.is_advertised if is_addressed else has_route
        else:
            has_route = self.secondary_route.is_advertised or not is_addressed
            may_be_secondary = has_route and is_for_outsider(packet.kind, packet.destination)
        if not may_be_secondary:
            self._observe_child(sender, is_addressed)

    def _observe_child(self, relay: int, is_child: bool) -> None:
        own_address = self._context.own_address
        if is_child and relay != self.parent:
            self.tree.set_parent(relay, own_address)
        elif self.tree.get_parent(relay) == own_address:
            self.tree.remove_relay(relay)

    def _observe_parent_beacon(self, beacon: Beacon, previous: Neighbor, now_s: float) -> None:
        for handheld in beacon.paging_requests:
            self.beacons.add_paging_request(handheld, now_s)
        is_affected = self.has_uplink or self._context.role is not Role.GATEWAY
        parent = self.neighbors.get_neighbor(self.parent)
        has_restarted = parent is not None and parent.booted_s > previous.booted_s
        if has_restarted or (is_affected and previous.path_version != beacon.path_version):
            self._handle_path_change(now_s)

    def evaluate_timebase(self, frame: Frame, beacon: Beacon, now_s: float) -> bool:
        if not self._context.clock.is_superseded_by(beacon.timebase_id, beacon.mesh_time_s, now_s):
            self.beacons.request_beacon(frame.sender, now_s)  # The sender will join this node's timebase.
            return False
        if self.solicitor.is_answer(beacon, now_s) or self._is_handover(beacon, now_s):
            self._handle_timebase_change(now_s)
            return True
        due_s = now_s + self._context.draw_delay_s(0, 2 * self.beacons.spread_s)
        self.solicitor.start_soliciting(frame.sender, _SOLICITATION_COUNT, due_s)
        return False

    def receive_peer_time(self, timebase_id: bytes, mesh_time_s: float, now_s: float) -> None:
        """Follow the time in a gateway's current message, because trees can share handhelds but no relay."""
        clock = self._context.clock
        if timebase_id == clock.timebase_id:
            clock.advance_to(mesh_time_s, now_s)
        elif clock.is_superseded_by(timebase_id, mesh_time_s, now_s):
            clock.adopt_timebase(timebase_id, mesh_time_s, now_s)
            self._handle_timebase_change(now_s)

    def _handle_timebase_change(self, now_s: float) -> None:
        # The neighbors follow within seconds, so the tree and its routes stay valid.
        self._selector.feasibility.handle_timebase_change()
        self.neighbors.clear_sequence_numbers()
        self.solicitor.stop_soliciting()
        self.solicitor.reset_backoff()
        self.beacons.restart_beacons(now_s)

    def receive_solicitation(self, solicitation: Solicitation, sender: int, now_s: float) -> None:
        self.last_solicitor, self.solicited_s = sender, now_s
        is_addressed = solicitation.target == self._context.own_address
        if is_addressed or not self._context.is_handheld(sender):
            self.beacons.add_nonce(sender, solicitation.nonce, now_s)
        if is_addressed or not self._context.is_relay(solicitation.target):
            self.beacons.request_beacon(sender, now_s, is_addressed)

    def learn_hop(self, hop: Hop, sender: int, has_returned: bool = False) -> list[int]:
        """Learn the routes that a packet for this node shows, and return the handhelds that it locates.

        A downward packet `has_returned` if this node has forwarded it upward.
        """
        packet, is_handheld = hop.packet, self._context.is_handheld
        if not hop.is_upward:
            record = self.handheld_routes.get_record(packet.destination)
            # At a root, the packet comes from another tree, whose route can be outdated.
            is_known = self.has_own_uplink and self.get_working_relay(packet.destination)
            if is_handheld(packet.destination) and not (is_known or (record and record.relay == hop.relay)):
                self.handheld_routes.set_relay(packet.destination, hop.relay)
            if self.get_working_relay(packet.source) and not has_returned:
                # The source may have left, and no acknowledgement would show that its proof got lost here.
                self._count_failure(packet.source)
            return []
        handhelds = [packet.source] if is_handheld(packet.source) else []
        if not handhelds and packet.kind is PacketKind.ATTACH:
            # The relay cannot know which of its handhelds have left, so a working route is kept.
            listed_handhelds = filter(is_handheld, parse_addresses(packet.payload))
            handhelds = [handheld for handheld in listed_handhelds if not self.get_working_relay(handheld)]
        for handheld in handhelds:
            self.handheld_routes.set_relay(handheld, hop.relay)
        if self._context.is_relay(hop.relay) and not self.tree.find_path(hop.relay):
            self.tree.attach_branch(
                hop.relay, sender if hop.next_hop == self._context.own_address else hop.next_hop
            )
        return handhelds

    def learn_report(self, relay: int, report: RelayReport) -> None:
        self.tree.set_parent(relay, report.parent)
        path = self.tree.find_path(relay)
        for child in report.children:
            # A parent further up may be a guess of `learn_hop`.
            if child not in path and (not self.tree.find_path(child) or self.tree.get_parent(child) in path):
                self.tree.set_parent(child, relay)
        if len(report.children) < REPORT_CHILD_COUNT_MAX:
            for child in set(self.tree.list_children(relay)).difference(report.children):
                # A branch that leaves a tree without a coordinator still has a secondary route to it.
                if self._context.roster.get_role(child) is Role.GATEWAY or self._lacks_command():
                    self.tree.set_former_parent(child, relay)
                else:
                    self.tree.remove_relay(child)
        for record in filter(None, map(self.handheld_routes.get_record, report.lost_handhelds)):
            if record.relay == relay and record.presence == Presence.PRESENT:
                self._count_failure(record.address)

    def request_handheld_paging(self, handhelds: Iterable[int], now_s: float) -> None:
        """Ask `handhelds` for an update, because their routes have failed."""
        for handheld in filter(self._context.is_handheld, handhelds):
            self.beacons.add_paging_request(handheld, now_s)

    def request_gateway_paging(self, gateways: Iterable[int], now_s: float) -> None:
        """Tell the neighbors of `gateways` that those have left the backbone, unless this one has."""
        for gateway in gateways if self.has_own_uplink else ():
            self.beacons.add_paging_request(gateway, now_s)

    def has_route(self, handheld: int) -> bool:
        record = self.handheld_routes.get_record(handheld)
        return bool(record and record.presence != Presence.DEPARTED and self.tree.find_path(record.relay))

    def get_working_relay(self, handheld: int) -> int:
        """Return the handheld's last relay, or 0 if the route through it has failed."""
        record = self.handheld_routes.get_record(handheld)
        return (
            record.relay if record and record.presence == Presence.PRESENT and self.has_route(handheld) else 0
        )

    def list_routes(self) -> list[tuple[int, int]]:
        """Return each handheld below this node with its next hop."""
        next_hops = {relay: self.tree.find_path(relay)[1:2] for relay in self.tree.list_relays()}
        next_hops[self._context.own_address] = []
        return [
            (record.address, next(iter(next_hops[record.relay]), record.address))
            for record in self.handheld_routes
            if record.relay in next_hops and record.presence != Presence.DEPARTED
        ]

    def can_turn_packet(self, destination: int) -> bool:
        """Return whether an upward packet goes down from here. A nearby uplink knows better."""
        if not self.parent:
            return not self.has_own_uplink and self.has_route(destination)
        relay = self.get_working_relay(destination)
        return relay != 0 and (relay == self._context.own_address or self.is_detour())

    def find_relay(self, destination: int) -> int:
        """Return the relay that a downward packet for `destination` names, or 0."""
        record = self.handheld_routes.get_record(destination)
        return record.relay if record else destination * self._context.is_relay(destination)

    def get_next_hop(self, entry: QueueEntry) -> int:
        """A destination without a route may be in range.

        If it does not answer, an outsider's packet awaits the routes, because no outbox repeats it.
        """
        if entry.is_upward:
            return self.get_secondary_hop(entry) or self.parent * (not self.awaits_uplink(entry))
        if entry.relay == self._context.own_address or entry.destination == NEARBY_ADDRESS:
            return entry.destination
        if path := self.tree.find_path(entry.relay):
            return path[1]
        if return_hop := self._find_return_hop(entry.relay):
            return return_hop
        is_sent_once = entry.source == UPLINK_ADDRESS and entry.kind != PacketKind.PROOF
        if is_sent_once and (former_hop := self._find_former_hop(entry)):
            return former_hop
        awaits_route = self.is_recovering_routes and is_sent_once and entry.attempt_count > 0
        return 0 if awaits_route else entry.destination

    def awaits_uplink(self, entry: QueueEntry) -> bool:
        """Return whether `entry` stays queued here, because a root without an uplink cannot deliver it."""
        if not entry.is_upward or self.has_uplink or self._context.is_handheld(entry.destination):
            return False
        return entry.destination != UPLINK_ADDRESS or entry.kind not in _TREE_KINDS

    def _find_former_hop(self, entry: QueueEntry) -> int:
        """Return the next hop to a gateway that has left this tree with the relay of `entry`, or 0.

        Its uplink has probably returned, and it still has its routes. Only a neighbor is known to be a root,
        so a more distant gateway gets `entry` after the direct attempt. So does a relay that has left a tree
        without a coordinator.
        """
        gateway = self.tree.list_branch(entry.relay)[-1]
        neighbor = self.neighbors.get_neighbor(gateway)
        if (
            neighbor
            and neighbor.has_uplink
            and neighbor.root == gateway
            and not self.is_silent_relay(gateway)
        ):
            return gateway
        path = self.tree.find_path(self.tree.get_former_parent(gateway))
        return path[1] if len(path) > 1 and entry.attempt_count else 0

    def _find_return_hop(self, relay: int) -> int:
        """Return the neighbor whose secondary route has brought packets from `relay`, or 0."""
        if not (self.secondary_route.is_advertised or self._lacks_command()):
            return 0
        for neighbor in filter(None, map(self.neighbors.get_neighbor, self.tree.list_branch(relay)[::-1])):
            if neighbor.has_uplink and not self.command_reach.lacks_command(neighbor.address):
                return neighbor.address
        return 0

    def get_secondary_hop(self, entry: QueueEntry) -> int:
        """A packet for a handheld from outside this subtree has come by a secondary route."""
        is_in_transit = (
            self.secondary_route.is_advertised
            and self._context.is_handheld(entry.destination)
            and not self.tree.find_path(entry.relay)
        )
        return self.secondary_route.get_next_hop(entry, is_in_transit)

    def needs_second_copy(self, entry: QueueEntry) -> bool:
        return entry.next_hop == self.secondary_route.next_hop != 0 and bool(self.tree.find_path(entry.relay))

    def is_further_along(self, node: int, entry: QueueEntry) -> bool:
        if not entry.is_upward:
            # No relay takes a frame for the destination, so its acknowledgement would be of another frame.
            path = self.tree.find_path(entry.relay) if entry.next_hop != entry.destination else ()
            return node in (entry.destination, entry.next_hop, *path)
        neighbor = self.neighbors.get_neighbor(node)
        if neighbor is None or (parent := self.neighbors.get_neighbor(self.parent)) is None:
            return node == entry.next_hop
        is_ancestor = (
            node in (entry.next_hop, self.parent, parent.root) or self._get_path_id(node) in parent.path
        )
        return is_ancestor or (neighbor.root == node and neighbor.has_uplink)

    def record_ack(
        self, next_hop: int, acknowledger: int, now_s: float, is_handheld_traffic: bool = False
    ) -> None:
        if next_hop == self.parent:
            self.neighbors.record_ack(next_hop)
        elif self.has_route(next_hop):
            self.handheld_routes.set_presence(next_hop, Presence.PRESENT)

    def record_failure(self, next_hop: int, now_s: float) -> None:
        if next_hop == self.parent:
            self.neighbors.record_failure(next_hop)
            self._update_parent(now_s)
        elif self.tree.get_parent(next_hop) == self._context.own_address:
            self.neighbors.record_failure(next_hop)
        else:
            self._count_failure(next_hop)
            if (
                record := self.handheld_routes.get_record(next_hop)
            ) and record.presence == _PAGING_FAILURE_COUNT:
                self._reporter.add_lost_handheld(next_hop, now_s)

    def _count_failure(self, handheld: int) -> None:
        """Count across packets, because each retry of a sender restarts its packet's attempts."""
        if (record := self.handheld_routes.get_record(handheld)) and record.is_present:
            self.handheld_routes.set_presence(handheld, record.presence + 1)

    def is_silent_relay(self, next_hop: int) -> bool:
        neighbor = self.neighbors.get_neighbor(next_hop)
        return neighbor is not None and neighbor.miss_count >= _SILENT_MISS_COUNT

    def is_unreachable(self, handheld: int) -> bool:
        record = self.handheld_routes.get_record(handheld)
        return record is not None and (
            record.presence == Presence.UNREACHABLE or not self.tree.find_path(record.relay)
        )

    def record_unreachable(self, handheld: int, now_s: float) -> None:
        if self.has_route(handheld):
            self.handheld_routes.set_presence(handheld, Presence.UNREACHABLE)
        self._reporter.add_lost_handheld(handheld, now_s)

    def share_health_frame(self, now_s: float) -> None:
        """In a dense district, the periodic report joins each health report, which saves two frames."""
        if self._is_dense:
            self._reporter.advance_periodic_report(now_s)
            self.timer_s = now_s

    def record_lost_update(self, now_s: float) -> None:
        self._reporter.repeat_list(now_s)

    def _check_children(self, now_s: float) -> None:
        for child in self.tree.list_children(self._context.own_address):
            neighbor = self.neighbors.get_neighbor(child)
            if neighbor and self.neighbors.is_lost(neighbor, now_s):  # A full table may lack a working child.
                self.tree.remove_relay(child)
        self._reporter.check_children(now_s)

    def _probe_parent(self, now_s: float) -> None:
        """Send a report to a parent that has just become overdue. Its attempts show a failure sooner."""
        parent, is_overdue = self.neighbors.get_neighbor(self.parent), self.neighbors.is_overdue
        checked_s = now_s - _RELAY_CHECK_INTERVAL_S * self._context.time_scale
        if parent and is_overdue(parent, now_s) and not is_overdue(parent, checked_s):
            self._reporter.schedule_report(self._context.random.uniform(0, self.beacons.spread_s), now_s)

    def _update_root_cost(self) -> None:
        cost = _COST_PER_HANDHELD * self.handheld_routes.count_present_handhelds()
        self._root_cost += (cost - self._root_cost) * _RELAY_CHECK_INTERVAL_S / _ROOT_COST_MEMORY_S

    def handle_timer(self, now_s: float) -> list[Packet]:
        context = self._context
        self.is_recovering_routes = now_s < self._recovery_start_s + _ROUTE_RECOVERY_S * context.time_scale
        self.neighbors.remove_silent_neighbors(now_s)
        self._check_children(now_s)
        if self.has_own_uplink:
            self._update_root_cost()
        self._update_parent(now_s)
        self._probe_parent(now_s)
        self.beacons.advance_paging_requests(now_s)
        packets = []
        if now_s >= self._report_due_s:
            payloads = self._reporter.take_payloads(self.parent, now_s)
            packets = [self._create_control_packet(kind, payload, now_s) for kind, payload in payloads]
        check_s = now_s + _RELAY_CHECK_INTERVAL_S * context.time_scale
        self.timer_s = min(check_s, max(self._report_due_s, now_s))
        return packets
