"""Routing at a relay or gateway: its position in a tree, and the routes that frames show it."""

import math
from collections.abc import Iterable

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import Frame, Hop
from ridgemesh.radio.link.estimator import Neighbor
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.routing.beacons import BeaconSchedule
from ridgemesh.radio.routing.locations import LocationTable, Presence, RelayTree
from ridgemesh.radio.routing.reports import REPORT_CHILD_COUNT_MAX, Reporter
from ridgemesh.radio.routing.router import Router
from ridgemesh.radio.wire.location import (
    DISTURBED_BY_HANDHELD,
    DISTURBS_HANDHELD,
    RELAY_ID_COUNT,
    Location,
    parse_addresses,
)
from ridgemesh.radio.wire.routing_items import (
    ANY_RELAY,
    DEPTH_MAX,
    PATH_ID_COUNT,
    Beacon,
    RelayReport,
    Route,
    Solicitation,
)

_RELAY_HYSTERESIS = 0.5
_MOVE_MEMORY_S = 200.0
_RELAY_CHECK_INTERVAL_S = 5.0
_ANYCAST_MARGIN_DB = 8
_SOLICITATION_COUNT = 3
_FIRST_REPORT_DELAY_S = 40.0  # A relay in a boot loop sends none.
_NEW_LINK_REPORT_DELAY_S = 120.0
_REPORT_WINDOW_PER_HOP_S = 10.0  # The reports of a deep branch all cross its first link.
_PAGE_FAILURE_COUNT = 3


class RelayRouter(Router):
    """A gateway with an uplink is a root. Without any, a partition elects one root."""

    def __init__(self, context: RadioContext, now_s: float) -> None:
        super().__init__(context, now_s)
        self.locations = LocationTable(context)
        self.tree = RelayTree(context)
        self.beacons = BeaconSchedule(context, self.neighbors, now_s)
        self.has_own_uplink = False
        self.root_cost = 0.0
        self.path_version = context.random.getrandbits(8)
        self._path_id = self._get_path_id(context.own_address)
        self._position = (0, context.own_address, False)  # parent, root, whether an uplink is reachable
        self._move_count, self._moved_s = 0.0, now_s  # Recent changes of the parent.
        self._first_report_s = now_s + _FIRST_REPORT_DELAY_S
        self._reporter = Reporter(context, self.neighbors, self.locations, self.tree)
        self.timer_s = now_s
        self.solicitor.start_soliciting(ANY_RELAY, _SOLICITATION_COUNT, now_s + context.draw_delay_s(0, 2))

    @property
    def has_uplink(self) -> bool:
        return self.has_own_uplink or super().has_uplink

    @property
    def beacon_due_s(self) -> float:
        return max(min(self.beacons.due_s, self.beacons.silence_limit_s), self.budget.ready_s)

    @property
    def _report_due_s(self) -> float:
        return max(self._reporter.due_s, self.budget.ready_s, self._first_report_s)

    def set_uplink_available(self, is_available: bool, now_s: float) -> None:
        self.has_own_uplink = is_available
        self._update_parent(now_s)

    def create_route(self, now_s: float) -> Route:
        if (parent := self.neighbors.get_neighbor(self.parent)) is None:
            return Route(self._context.own_address, self.has_own_uplink, self.root_cost, b"")
        parent_id = self._get_path_id(parent.address)
        path = b"" if parent.address == parent.root else parent_id.to_bytes() + parent.path
        return Route(parent.root, parent.has_uplink, self.compute_path_cost(parent, now_s), path)

    def _update_parent(self, now_s: float) -> None:
        own_address = self._context.own_address
        move_count = self._move_count * math.exp((self._moved_s - now_s) / _MOVE_MEMORY_S)
        hysteresis = _RELAY_HYSTERESIS * (1 + move_count**2 + self.neighbors.is_dense)
        own_rank = self._rank_root(own_address)
        # A route through a silent neighbor counts only if it was advertised well into that silence.
        silent_neighbors = [other for other in self.neighbors if self.neighbors.is_overdue(other, now_s)]
        candidates = (
            neighbor
            for neighbor in self.neighbors
            if (
                neighbor.root != own_address
                if neighbor.has_uplink
                else self._rank_root(neighbor.root) < own_rank
            )
            and self._path_id not in neighbor.path
            and len(neighbor.path) + 1 < DEPTH_MAX
            and (neighbor.address == self.parent or not self._is_stale(neighbor, silent_neighbors, now_s))
        )
        self.parent = 0 if self.has_own_uplink else self._find_best_parent(candidates, hysteresis, now_s)
        position = self.parent, self.root, self.has_uplink
        if position != self._position:
            if self._position[0] not in (0, self.parent):
                self._move_count, self._moved_s = move_count + 1, now_s
            self.tree.remove_relay(self.parent)
            self.beacons.restart_beacons(now_s)
            if self.has_uplink or self.parent != self._position[0]:  # A lost uplink invalidates no route.
                self._handle_path_change(now_s)
            self._position = position

    def _is_stale(self, neighbor: Neighbor, silent_neighbors: list[Neighbor], now_s: float) -> bool:
        return any(
            other.address != neighbor.address
            and (other.address == neighbor.root or self._get_path_id(other.address) in neighbor.path)
            and neighbor.heard_s < (other.heard_s + now_s) / 2
            for other in silent_neighbors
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
        sender, own_address = frame.sender, self._context.own_address
        if frame.request:
            location = frame.request.location
            if frame.request.backlog_bytes or any(hop.next_hop == location.relay for hop in frame.hops):
                if self.tree.find_path(location.relay):
                    self.locations.set_location(sender, location)
                elif self.accepts_anycast(frame, margin_db):
                    named = self.neighbors.get_neighbor(location.relay)
                    if not (named and named.root == self.root):
                        entry = (
                            DISTURBS_HANDHELD
                            | DISTURBED_BY_HANDHELD
                            | self._context.get_relay_id(location.relay)
                        )
                        others = (
                            other
                            for other in location.footprint
                            if other % RELAY_ID_COUNT != self._path_id % RELAY_ID_COUNT
                        )
                        location = Location(own_address, bytes([entry, *others])[:3])
                    self.locations.set_location(sender, location)
                elif not self.has_own_uplink:  # A gateway learns over the backbone whether the frame arrived.
                    self.locations.set_presence(sender, Presence.DEPARTED)
        if frame.advertisement is None:
            return
        route = frame.advertisement.route
        self.beacons.remove_nonce(sender)  # It has joined this timebase.
        previous = self.neighbors.record_frame(frame, margin_db, now_s)
        has_moved = previous is None or (previous.root, previous.has_uplink, previous.path) != (
            route.root,
            route.has_uplink,
            route.path,
        )
        if previous is None:
            self._reporter.schedule_report(_NEW_LINK_REPORT_DELAY_S + 10 * self.beacons.spread_s, now_s)
        if route.path[0] == self._path_id if route.path else route.root == own_address:
            self.tree.set_parent(sender, own_address)
        elif self.tree.get_parent(sender) == own_address:
            self.tree.remove_relay(sender)
        if has_moved:
            self._update_parent(now_s)
        if frame.beacon and previous and sender == self.parent:
            self._observe_parent_beacon(frame.beacon, previous, now_s)
        if frame.beacon and self.solicitor.is_answer(frame.beacon, now_s):
            self.solicitor.stop_soliciting()

    def accepts_anycast(self, frame: Frame, margin_db: float | None) -> bool:
        return bool(
            frame.request
            and frame.request.is_anycast
            and (margin_db or 0) >= _ANYCAST_MARGIN_DB
            and self.has_uplink
        )

    def _observe_parent_beacon(self, beacon: Beacon, previous: Neighbor, now_s: float) -> None:
        for handheld in beacon.pages:
            self.beacons.add_page(handheld)
        is_affected = self.has_uplink or self._context.role is not Role.GATEWAY
        if previous.boot_id and (
            previous.boot_id != beacon.boot_id
            or (is_affected and previous.path_version != beacon.path_version)
        ):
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
        self.solicitor.stop_soliciting()
        self.solicitor.reset_backoff()
        self.beacons.restart_beacons(now_s)

    def receive_solicitation(self, solicitation: Solicitation, sender: int, now_s: float) -> None:
        is_addressed = solicitation.target == self._context.own_address
        if is_addressed or not self._context.is_handheld(sender):
            self.beacons.add_nonce(sender, solicitation.nonce)
        if is_addressed or solicitation.target == ANY_RELAY:
            self.beacons.request_beacon(sender, now_s, is_addressed)

    def learn_hop(self, hop: Hop, sender: int) -> None:
        """Learn the routes that a packet from the relay `sender` shows."""
        packet, location = hop.packet, hop.location
        if not hop.is_upward:
            record = self.locations.get_record(packet.destination)
            is_known = record and location and record.relay == location.relay
            if location and not is_known and self._context.is_handheld(packet.destination):
                self.locations.set_relay(packet.destination, location.relay)
            if self.get_working_relay(packet.source):
                # The source may have left, and no acknowledgement would show that its proof got lost here.
                self._count_failure(packet.source)
            return
        relay = packet.source
        if location and self._context.is_handheld(packet.source):
            self.locations.set_location(packet.source, location)
            relay = location.relay
        elif packet.kind is PacketKind.ATTACH:
            for handheld in filter(self._context.is_handheld, parse_addresses(packet.payload)):
                # The relay cannot know which of its handhelds have left, so a working route is kept.
                if not self.get_working_relay(handheld):
                    self.locations.set_relay(handheld, relay)
        if self._context.is_relay(relay) and not self.tree.find_path(relay):
            self.tree.attach_branch(relay, sender)

    def learn_report(self, relay: int, report: RelayReport) -> None:
        self.tree.set_parent(relay, report.parent)
        path = self.tree.find_path(relay)
        for child in report.children:
            # A parent further up may be a guess of `learn_hop`.
            if child not in path and (not self.tree.find_path(child) or self.tree.get_parent(child) in path):
                self.tree.set_parent(child, relay)
        if len(report.children) < REPORT_CHILD_COUNT_MAX:
            for child in set(self.tree.list_children(relay)).difference(report.children):
                self.tree.remove_relay(child)
        for record in filter(None, map(self.locations.get_record, report.lost_handhelds)):
            if record.relay == relay and record.presence == Presence.PRESENT:
                self._count_failure(record.address)

    def page_handhelds(self, handhelds: Iterable[int]) -> None:
        """Ask `handhelds` for an update, because their routes have failed."""
        for handheld in filter(self._context.is_handheld, handhelds):
            self.beacons.add_page(handheld)

    def page_gateways(self, gateways: Iterable[int]) -> None:
        """Tell the neighbors of `gateways` that those have left the backbone, unless this one has."""
        for gateway in gateways if self.has_own_uplink else ():
            self.beacons.add_page(gateway)

    def find_path(self, destination: int) -> list[int]:
        """Return the nodes from this one to `destination`. One without a route may be in range."""
        if record := self.locations.get_record(destination):
            return [*(self.tree.find_path(record.relay) or [self._context.own_address]), destination]
        return self.tree.find_path(destination) or [self._context.own_address, destination]

    def has_route(self, handheld: int) -> bool:
        record = self.locations.get_record(handheld)
        return bool(record and record.presence != Presence.DEPARTED and self.tree.find_path(record.relay))

    def get_working_relay(self, handheld: int) -> int:
        """Return the handheld's last relay, or 0 if the route through it has failed."""
        record = self.locations.get_record(handheld)
        return (
            record.relay if record and record.presence == Presence.PRESENT and self.has_route(handheld) else 0
        )

    def list_routes(self) -> list[tuple[int, int]]:
        """Return each handheld below this node with its next hop."""
        next_hops = {relay: self.tree.find_path(relay)[1:2] for relay in self.tree.list_relays()}
        next_hops[self._context.own_address] = []
        return [
            (record.address, next(iter(next_hops[record.relay]), record.address))
            for record in self.locations
            if record.relay in next_hops and record.presence != Presence.DEPARTED
        ]

    def can_turn_packet(self, destination: int) -> bool:
        """Return whether an upward packet goes down from here. A nearby uplink knows better."""
        if not self.parent:
            return not self.has_own_uplink and self.has_route(destination)
        relay = self.get_working_relay(destination)
        return relay != 0 and (relay == self._context.own_address or self.is_detour())

    def ends_reports(self, source: int) -> bool:
        """Without an uplink, a relay's reports end at the second gateway. The root pages what it lacks."""
        if not self.parent or self.has_uplink or self._context.role is not Role.GATEWAY:
            return not self.parent
        return Role.GATEWAY in map(self._context.roster.get_role, self.tree.find_path(source)[1:])

    def get_next_hop(self, entry: QueueEntry) -> int:
        return self.parent if entry.is_upward else self.find_path(entry.destination)[:2][-1]

    def get_location(self, entry: QueueEntry) -> Location | None:
        record = self.locations.get_record(entry.source if entry.is_upward else entry.destination)
        if record is None:
            return None
        footprint = self.locations.get_footprint(record.address) if entry.is_upward else None
        return Location(record.relay, footprint or b"")

    def record_outcome(self, neighbor: int, is_acknowledged: bool, now_s: float) -> None:
        if neighbor == self.parent:
            self.neighbors.record_outcome(neighbor, is_acknowledged)
            if not is_acknowledged:
                self._update_parent(now_s)
        elif not is_acknowledged:
            self._count_failure(neighbor)
            if (record := self.locations.get_record(neighbor)) and record.presence == _PAGE_FAILURE_COUNT:
                self._reporter.add_lost_handheld(neighbor, now_s)
        elif self.has_route(neighbor):
            self.locations.set_presence(neighbor, Presence.PRESENT)

    def _count_failure(self, handheld: int) -> None:
        """Count across packets, because each retry of a sender restarts its packet's attempts."""
        if (record := self.locations.get_record(handheld)) and record.is_present:
            self.locations.set_presence(handheld, record.presence + 1)

    def is_unreachable(self, handheld: int) -> bool:
        record = self.locations.get_record(handheld)
        return record is not None and (
            record.presence == Presence.UNREACHABLE or not self.tree.find_path(record.relay)
        )

    def record_unreachable(self, handheld: int, now_s: float) -> None:
        if self.has_route(handheld):
            self.locations.set_presence(handheld, Presence.UNREACHABLE)
        self._reporter.add_lost_handheld(handheld, now_s)

    def record_lost_update(self, now_s: float) -> None:
        self._reporter.repeat_list(now_s)

    def create_report(self) -> RelayReport:
        return self._reporter.create_report(self.parent)

    def _check_children(self, now_s: float) -> None:
        has_silent_child = False
        for child in self.tree.list_children(self._context.own_address):
            neighbor = self.neighbors.get_neighbor(child)
            if neighbor is None or self.neighbors.is_lost(neighbor, now_s):
                self.tree.remove_relay(child)
            elif neighbor.is_scheduled:
                has_silent_child |= self.neighbors.is_overdue(neighbor, now_s, -2)
        self._reporter.check_children(has_silent_child, now_s)

    def handle_timer(self, now_s: float) -> list[Packet]:
        context = self._context
        self.neighbors.remove_silent_neighbors(now_s)
        self._check_children(now_s)
        self._update_parent(now_s)
        self.beacons.advance_pages(now_s)
        packets = []
        if now_s >= self._report_due_s:
            payloads = self._reporter.take_payloads(self.parent, now_s)
            packets = [self._create_control_packet(kind, payload, now_s) for kind, payload in payloads]
        check_s = now_s + _RELAY_CHECK_INTERVAL_S * context.time_scale
        self.timer_s = min(check_s, max(self._report_due_s, now_s))
        return packets
