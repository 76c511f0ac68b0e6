"""Routing at a relay or gateway: its position in a tree, its beacons, and forwarding."""

import math
from collections import defaultdict
from collections.abc import Sequence

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.beacon import (
    ANY_RELAY,
    BEACON_BYTES_MIN,
    NONCE_BYTES,
    UNKNOWN_TREE_LOAD,
    Beacon,
    Solicitation,
    encode_addresses,
    parse_addresses,
)
from ridgemesh.radio.frame import CONTROL_HEADER_BYTES, Frame, Hop
from ridgemesh.radio.lost_notices import LostNotices
from ridgemesh.radio.neighbors import Neighbor
from ridgemesh.radio.packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.queue import EntryState
from ridgemesh.radio.router import PARENT_SILENCE_TIMEOUT_S, Router, RouterContext
from ridgemesh.radio.routes import RouteTable
from ridgemesh.radio.tables import AddressTable

_BEACON_INTERVAL_MIN_S = 4.0
_BEACON_INTERVAL_MAX_S = 120.0
# Keeps the beacons of all relays in range near 3% of the channel.
_BEACON_INTERVAL_PER_NEIGHBOR_S = 16.0
_DENSE_BEACON_INTERVAL_MAX_S = 900.0
_ANSWER_WINDOW_S = 2.0
_DENSE_RESPONDER_COUNT = 2
_NONCE_COUNT = 8
# Requests can be recordings, or come from a neighbor in a boot loop, so the sustained beacon rate is bounded.
_SUSTAINED_BEACON_INTERVAL_S = 12.0
_BEACON_BURST_COUNT = 10
_RELAYED_LOAD = 2  # A handheld behind a relay occupies the root's channel for at least two hops.
_REPORT_DELAY_S = 3.0
_REPORT_ADDRESS_COUNT_MAX = 24
_PARENT_CHECK_INTERVAL_S = 30.0
_ACTIVE_SILENCE_S = 75.0  # While other nodes in range have traffic.
_ADDRESSED_SILENCE_S = 30.0
_PROBE_DELAY_S = 5.0
_CHILD_ATTEMPT_COUNT_MAX = 5
_DETACHED_ATTEMPT_COUNT_MAX = 3
# The failure count and the silence at which a parent is solicited.
_SOLICITATION_LIMITS = 2, 15.0
_SCHEDULED_SOLICITATION_LIMITS = 3, 50.0
_PARENT_FAILURE_COUNT_MAX = 4
# Giving up the only uplink makes the whole subtree search for another, so it needs a longer silence.
_SOLE_PARENT_TIMEOUT_S = 100.0
_REBUILD_DURATION_S = 600.0
_REJOIN_DURATION_S = 600.0
_CATCH_UP_S = 8.0  # An earlier beacon would tell the children of a restarted gateway that it has no uplink.
_REJOIN_BEACON_HOLD_S = 40.0
_REJOIN_SOLICITATION_DELAY_S = 2.5
_REJOIN_DELAY_PER_AGE = 0.04


class RelayRouter(Router):
    """A gateway with an uplink is a root. Without any, a partition's lowest short address is.

    A relay reports all its handhelds to a parent that is new or has restarted. Whenever a route changes,
    a detach notice goes down the old branch, and a handheld that is in fact still there attaches again.
    """

    def __init__(self, context: RouterContext, now_s: float) -> None:
        self.routes = RouteTable(context.arena)
        self._nonces = AddressTable(context.arena, "radio_nonces", _NONCE_COUNT, "4s")
        self.lost_notices = LostNotices(context.arena, self.routes.list_attached)
        super().__init__(context, can_be_root=True)
        self.link.handle_lost_notice = self._record_lost_notice
        self.has_own_uplink = False
        self._rebuild_end_s = self._suspected_before_s = -math.inf
        is_gateway = context.roster.get_role(context.own_address) is Role.GATEWAY
        self._uplink_expected_s = now_s + _CATCH_UP_S * is_gateway
        self._boot_id = context.random.getrandbits(16)
        self._position = (0, 0, False)  # parent, its boot id, whether an uplink is reachable
        self._best_timebase_id, self._best_timebase_expiry_s = b"", -math.inf
        self._beacon_interval_s = _BEACON_INTERVAL_MIN_S
        self._beacon_sent_s = self._beacon_allowed_s = self._beacon_held_until_s = -math.inf
        self.beacon_due_s = now_s + self._draw_delay_s(5, 10)
        self.timer_s = now_s + _PARENT_CHECK_INTERVAL_S
        self._schedule_solicitation(ANY_RELAY, now_s + self._draw_delay_s(0, 2))

    @property
    def has_uplink(self) -> bool:
        return self.has_own_uplink or super().has_uplink

    def set_uplink_available(self, is_available: bool, now_s: float) -> None:
        if is_available != self.has_own_uplink:
            self.has_own_uplink = is_available
            self._rebuild_end_s = now_s + _REBUILD_DURATION_S * self._context.time_scale
            self._update_parent(now_s)

    def observe_unverified_frame(self, frame: Frame, now_s: float) -> None:
        """After a restart within a busy schedule, where most solicitations collide, ask again soon.

        A beacon would lead the handhelds into this node's own timebase, so it waits. `frame` may be a
        recording, which is why both effects end with the age of that timebase.
        """
        time_scale = self._context.time_scale
        age_s = self._context.clock.get_mesh_time_s(now_s)
        if not frame.is_in_slot or age_s > _REJOIN_DURATION_S * time_scale:
            return
        hold_s = _REJOIN_BEACON_HOLD_S * time_scale - age_s
        if hold_s > 0:
            self.beacon_due_s = self._beacon_held_until_s = now_s + hold_s
        delay_s = _REJOIN_SOLICITATION_DELAY_S + age_s / time_scale * _REJOIN_DELAY_PER_AGE
        if self.solicitation_due_s > now_s + 2 * delay_s * time_scale:
            self.solicitation_due_s = now_s + self._draw_delay_s(delay_s, 2 * delay_s)

    def receive_peer_time(self, timebase_id: bytes, mesh_time_s: float, now_s: float) -> None:
        """Follow the time in a gateway's current message, because trees can share handhelds but no relay."""
        clock = self._context.clock
        if timebase_id == clock.timebase_id:
            clock.advance_to(mesh_time_s, now_s)
        elif clock.is_superseded_by(timebase_id, mesh_time_s, now_s):
            clock.adopt_timebase(timebase_id, mesh_time_s, now_s)
            self._handle_timebase_change(False, now_s)

    def get_next_hop(self, destination: int, is_upward: bool) -> int:
        if is_upward:
            return self.neighbors.parent
        # Routes are lost in a restart; until the destination attaches again, it may be in range.
        next_hop = self.routes.get_next_hop(destination)
        return destination if next_hop in (0, self.neighbors.parent) else next_hop

    def accept_hop(self, hop: Hop, sender: int, now_s: float) -> bool:
        packet = hop.packet
        if not hop.is_upward:
            if packet.kind is PacketKind.ATTACH:
                if sender == self.neighbors.parent:
                    self.detach_handhelds(parse_addresses(packet.payload), now_s)
                return True
            if packet.destination == self._context.own_address:
                return self._deliver_packet(packet, now_s)
            if sender != self.neighbors.parent and not self.routes.is_attached(packet.destination):
                return True  # A former parent follows an obsolete route.
            return self.link.enqueue_packets([packet], False, now_s)
        if sender == self.neighbors.parent:
            # Each of the two takes the other for its parent, so one has missed a beacon.
            self.neighbors.remove_neighbor(sender)
            self._update_parent(now_s)
        if packet.kind is PacketKind.ATTACH:
            if self._is_handheld(sender) and not self.routes.get_next_hop(sender):
                # The solicitation was no recording, so its answer does not count toward the beacon rate.
                self._beacon_allowed_s -= _SUSTAINED_BEACON_INTERVAL_S * self._context.time_scale
            self._learn_routes(parse_addresses(packet.payload), sender, True, now_s)
            self.timer_s = min(self.timer_s, now_s)
            return True
        # A packet that turns here would restore a detached route only up to this node, and end its notices.
        needs_report = self.routes.is_detached(packet.source) and self.routes.is_attached(packet.destination)
        if (
            self.has_own_uplink
            and self._is_handheld(packet.source)
            and not self.routes.get_next_hop(packet.source)
        ):
            needs_report, self.timer_s = True, now_s  # The whitelist sees no fragment or packet that turns.
        self._learn_routes([packet.source], sender, needs_report, now_s)
        return self._forward_upward(packet, now_s)

    def attach_child(self, child: int, now_s: float) -> None:
        """Act on the ATTACH of `child` before it arrives, because its slot depends on the route."""
        if not self.routes.is_confirmed_child(child):
            self._learn_routes([child], child, True, now_s)
            self.timer_s = min(self.timer_s, now_s)

    def _learn_routes(self, addresses: Sequence[int], child: int, needs_report: bool, now_s: float) -> None:
        handhelds = list(filter(self._is_handheld, addresses))
        self.detach_handhelds(
            [address for address in handhelds if self.routes.get_next_hop(address) != child], now_s
        )
        for address in handhelds:
            self.routes.add_route(address, child, needs_report)
            self.lost_notices.remove_notice(child, address)

    def detach_handhelds(self, addresses: Sequence[int], now_s: float) -> None:
        """Mark the routes to `addresses` as obsolete, and tell the children that they lead through."""
        addresses_by_child = defaultdict(list)
        for address in filter(self.routes.is_attached, addresses):
            addresses_by_child[self.routes.get_next_hop(address)].append(address)
            self.routes.mark_detached(address)
        for child, detached in addresses_by_child.items():
            notice = Packet(PacketKind.ATTACH, UPLINK_ADDRESS, child, encode_addresses(detached))
            if not self.link.enqueue_packets([notice], False, now_s):
                self._record_lost_notice(notice)

    def _record_lost_notice(self, notice: Packet) -> None:
        self.lost_notices.add_notice(notice.destination, parse_addresses(notice.payload))

    def _forward_upward(self, packet: Packet, now_s: float) -> bool:
        # Only the root learns of every move, and only a handheld's parent learns of a failed delivery.
        # A packet that turned at a relay between them could follow an obsolete route for ever.
        if self.neighbors.parent:
            is_upward = not self.routes.is_confirmed_child(packet.destination)
            return self.link.enqueue_packets([packet], is_upward, now_s)
        if self.routes.is_attached(packet.destination):
            return self.link.enqueue_packets([packet], False, now_s)
        if self.has_own_uplink:
            return self._deliver_packet(packet, now_s)
        if not self._is_handheld(packet.destination):
            self.request_beacon(now_s)  # The sender has missed that there is no uplink.
            if packet.kind is PacketKind.MESSAGE:
                self._deliver_packet(packet, now_s)  # A gateway that is reconnecting keeps a copy.
        return True

    def handle_ack_timeout(self, neighbor: int, attempt_count: int, now_s: float) -> None:
        if attempt_count >= _CHILD_ATTEMPT_COUNT_MAX:
            self.routes.mark_failed(neighbor)
        if attempt_count >= _DETACHED_ATTEMPT_COUNT_MAX and self.routes.is_detached(neighbor):
            # The handheld has left. Ten attempts for each of its packets would jam the branch for minutes.
            entries = [e for e in self.link.list_entries(EntryState.WAITING) if e.kind != PacketKind.ATTACH]
            self.link.remove_entries([e for e in entries if self.link.get_next_hop(e) == neighbor])
        parent = self.neighbors.get_parent()
        failure_count, silence_s = (
            _SCHEDULED_SOLICITATION_LIMITS if self.is_scheduled else _SOLICITATION_LIMITS
        )
        if (
            parent
            and not self.neighbors.uses_turns  # A solicitation would take the turn of the retransmission.
            and (parent.address, parent.failure_count) == (neighbor, failure_count)
            and now_s - parent.heard_s > silence_s
        ):
            # A parent behind a lossy link answers one of these solicitations before it is given up.
            self._schedule_solicitation(neighbor, now_s)
        super().handle_ack_timeout(neighbor, attempt_count, now_s)

    def handle_timer(self, now_s: float) -> None:
        """Report new routes toward the root, or probe a silent parent with an empty report."""
        addresses = self.routes.list_unreported()[:_REPORT_ADDRESS_COUNT_MAX]
        self.timer_s = now_s + (_REPORT_DELAY_S if addresses else _PARENT_CHECK_INTERVAL_S)
        parent = self.neighbors.get_parent()
        timeout_s = self._silence_factor * PARENT_SILENCE_TIMEOUT_S
        if not addresses and not (
            parent and (now_s - parent.heard_s > timeout_s or self._is_suspected(parent))
        ):
            return
        own_address = self._context.own_address
        report = Packet(PacketKind.ATTACH, own_address, UPLINK_ADDRESS, encode_addresses(addresses))
        if parent:
            is_accepted = self.link.enqueue_packets([report], True, now_s)
        else:
            is_accepted = not self.has_own_uplink or self._deliver_packet(report, now_s)
        if is_accepted:
            for address in addresses:
                self.routes.mark_reported(address)

    def observe_frame(self, frame: Frame, margin_db: float | None, now_s: float) -> None:
        super().observe_frame(frame, margin_db, now_s)
        if frame.hops and not self.is_scheduled and frame.hops[-1].packet.kind is PacketKind.MESSAGE:
            is_for_parent = frame.hops[0].next_hop == self.neighbors.parent
            self._suspect_parent(_ADDRESSED_SILENCE_S if is_for_parent else _ACTIVE_SILENCE_S, now_s)

    def _suspect_parent(self, silence_s: float, now_s: float) -> None:
        """Probe a parent that stays silent for over `silence_s`, before a message has to wait for that."""
        if now_s - silence_s > self._suspected_before_s and not self.neighbors.uses_turns:
            self._suspected_before_s = now_s - silence_s
            if (parent := self.neighbors.get_parent()) and self._is_suspected(parent):
                self.timer_s = min(
                    self.timer_s, now_s + self._draw_delay_s(_PROBE_DELAY_S, 2 * _PROBE_DELAY_S)
                )

    def _is_suspected(self, parent: Neighbor) -> bool:
        return parent.heard_s < self._suspected_before_s

    def receive_solicitation(self, solicitation: Solicitation, sender: int, now_s: float) -> None:
        if solicitation.target == ANY_RELAY:  # The sender may have lost the same parent.
            self._suspect_parent(_ADDRESSED_SILENCE_S, now_s)
        if (
            solicitation.target in (ANY_RELAY, self._context.own_address)
            and now_s >= self._beacon_held_until_s
        ):
            self._nonces.put_record((sender, solicitation.nonce))
            self.request_beacon(now_s)
            # Only a relay's solicitation of any relay has many answers, which need a long window.
            if solicitation.target != ANY_RELAY or self._is_handheld(sender):
                delay_s = self._draw_delay_s(0, _ANSWER_WINDOW_S) if solicitation.target == ANY_RELAY else 0.0
                self.beacon_due_s = min(self.beacon_due_s, max(now_s + delay_s, self._beacon_allowed_s))

    @property
    def is_solicited(self) -> bool:
        return len(self._nonces) > 0

    def measure_beacon_bytes(self, now_s: float) -> int:
        """Include the lost notices, which follow every beacon that is not solicited."""
        variable_bytes = NONCE_BYTES * len(self._nonces) or len(self.lost_notices.encode_item())
        variable_bytes += NONCE_BYTES * len(self._context.clock.list_handover_nonces(now_s))
        parent = self.neighbors.get_parent()
        variable_bytes += len(encode_addresses(parent.path)) if parent else 0
        return CONTROL_HEADER_BYTES + BEACON_BYTES_MIN + variable_bytes

    def take_beacon(self, now_s: float) -> Beacon:
        """Return the beacon that was due at `beacon_due_s`, and double the interval to the next."""
        interval_max_s = max(_BEACON_INTERVAL_MAX_S, _BEACON_INTERVAL_PER_NEIGHBOR_S * len(self.neighbors))
        if self.neighbors.is_dense:
            interval_max_s = _DENSE_BEACON_INTERVAL_MAX_S
        growth = 1 if len(self._nonces) else 2  # A joining node that misses its answers needs another beacon.
        interval_s = self._beacon_interval_s = min(growth * self._beacon_interval_s, interval_max_s)
        self._beacon_sent_s = now_s
        step_s = _SUSTAINED_BEACON_INTERVAL_S * self._context.time_scale
        self._beacon_allowed_s = max(self._beacon_allowed_s, now_s - _BEACON_BURST_COUNT * step_s) + step_s
        self.beacon_due_s = max(now_s, self._beacon_allowed_s) + self._draw_delay_s(
            0.7 * interval_s, interval_s
        )
        nonces = (*self._context.clock.list_handover_nonces(now_s), *(nonce for _, nonce in self._nonces))
        self._nonces.clear()
        parent = self.neighbors.get_parent()
        return Beacon(
            self._context.clock.timebase_id,
            self._context.clock.get_mesh_time_s(now_s),
            self._boot_id,
            parent.path_cost if parent else 0.0,
            parent.tree_load if parent else self._compute_tree_load(now_s),
            self.has_uplink,
            self.is_scheduled,
            self.neighbors.is_dense,
            parent.path if parent else (),
            nonces,
            self.neighbors.uses_turns,
        )

    def _compute_tree_load(self, now_s: float) -> int:
        """A tree that is being rebuilt seems empty, and would attract relays from all sides."""
        if (
            now_s < self._rebuild_end_s
            and self._context.clock.get_mesh_time_s(now_s) > _REBUILD_DURATION_S * self._context.time_scale
        ):
            return UNKNOWN_TREE_LOAD
        routes = self.routes.list_attached()
        return max(
            _RELAYED_LOAD, sum(1 if handheld == child else _RELAYED_LOAD for handheld, child in routes)
        )

    @property
    def _spread_s(self) -> float:
        """The extra time over which the relays in range spread their reactions to one event."""
        return self.neighbors.heard_count**2 / 20

    def _correct_neighbor(self, now_s: float) -> None:
        """Send a beacon for a neighbor that is out of date. Among many relays, only a few do."""
        neighbors = self.neighbors
        if (
            not neighbors.is_dense
            or self._context.random.randrange(neighbors.heard_count) < _DENSE_RESPONDER_COUNT
        ):
            self.request_beacon(now_s)

    def request_beacon(self, now_s: float) -> None:
        """Bring the next beacon forward. The more relays are in range, the more they spread out."""
        window_s = _ANSWER_WINDOW_S + self._spread_s
        if self.beacon_due_s > now_s + 2 * window_s * self._context.time_scale:
            earliest_s = max(
                now_s,
                self._beacon_sent_s + window_s * self._context.time_scale,
                self._beacon_allowed_s,
                self._beacon_held_until_s,
            )
            self.beacon_due_s = min(self.beacon_due_s, earliest_s + self._draw_delay_s(0, window_s))

    def _update_parent(self, now_s: float) -> None:
        parent = self.neighbors.get_parent()
        if (
            parent
            and parent.failure_count > _PARENT_FAILURE_COUNT_MAX
            and self.neighbors.is_parent_lost(now_s)
            and (self.neighbors.has_alternative_uplink() or now_s - parent.heard_s > _SOLE_PARENT_TIMEOUT_S)
        ):
            self.neighbors.remove_neighbor(parent.address)
        if self.has_own_uplink:
            self.neighbors.parent = 0
        else:
            self.neighbors.subtree_load = _RELAYED_LOAD * len(self.routes.list_attached())
            self.neighbors.select_parent(now_s)
        parent = self.neighbors.get_parent()
        position = (self.neighbors.parent, parent.boot_id if parent else 0, self.has_uplink)
        if position != self._position:
            if position[:2] != self._position[:2] or self.has_own_uplink:
                self.routes.detach_subtree(self.neighbors.parent)
                # A queued report may name handhelds that are behind the new parent.
                entries = self.link.queue.list_entries()
                self.link.remove_entries([e for e in entries if e.kind == PacketKind.ATTACH and e.is_upward])
                self.link.release_waiting_packets(now_s, self._position[0])
                self.routes.mark_all_unreported()
                self.timer_s = now_s
            self._position = position
            self._restart_beacons(now_s)

    def _restart_beacons(self, now_s: float) -> None:
        self._beacon_interval_s = _BEACON_INTERVAL_MIN_S + self._spread_s
        self.request_beacon(now_s)

    def receive_beacon(self, beacon: Beacon, sender: Neighbor, now_s: float) -> None:
        if beacon.ancestors[:1] != (self._context.own_address,):
            self.routes.detach_subtree(sender.address)
        super().receive_beacon(beacon, sender, now_s)
        if self.has_uplink and not beacon.has_uplink:
            self._correct_neighbor(now_s)

    def _evaluate_timebase(self, beacon: Beacon, sender: Neighbor, now_s: float) -> bool:
        if self._context.clock.is_superseded_by(beacon.timebase_id, beacon.mesh_time_s, now_s):
            # Following each better timebase in turn would cost every relay many changes.
            if now_s >= self._best_timebase_expiry_s or beacon.timebase_id > self._best_timebase_id:
                self._best_timebase_id = beacon.timebase_id
                self._best_timebase_expiry_s = now_s + self._spread_s
            return beacon.timebase_id == self._best_timebase_id or not self.neighbors.is_dense
        self._correct_neighbor(now_s)  # The sender will join this node's timebase.
        return False

    def _handle_timebase_change(self, is_move: bool, now_s: float) -> None:
        # The neighbors follow within seconds, so the tree and its routes stay valid.
        self._beacon_held_until_s = self._uplink_expected_s
        self.beacon_due_s = max(self.beacon_due_s, self._uplink_expected_s)
        self._restart_beacons(now_s)

    def _solicit_timebase(self, sender: Neighbor, now_s: float) -> None:
        self._schedule_solicitation(sender.address, now_s + self._draw_delay_s(0, 4 + self._spread_s / 2))
