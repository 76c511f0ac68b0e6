"""Routing at a handheld. Each frame names its best relay, and so tells the network where it is."""

import math
from typing import NamedTuple

from ridgemesh.core.radio_packet import NEARBY_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.estimator import Neighbor
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.routing.beacons import estimate_busy_share
from ridgemesh.radio.routing.command_reach import reaches_command
from ridgemesh.radio.routing.peer_time import PeerTime
from ridgemesh.radio.routing.router import Router
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.addresses import encode_addresses
from ridgemesh.radio.wire.frame import Frame
from ridgemesh.radio.wire.routing_items import ANY_RELAY, UPTIME_MAX_S, UPTIME_STEP_S, Beacon, Solicitation

_HANDHELD_HYSTERESIS = 0.6
_FRAGMENT_HYSTERESIS = 2.0
_HANDHELD_CHECK_INTERVAL_S = 15.0
_UPDATE_LINK_COST = 25.0  # An idle handheld stays with a relay until the link costs more than this.
_UPDATE_GAIN_MIN = 10.0
_REFRESH_INTERVAL_S = 7200.0  # Renews the gateway's lease.
_CONTACT_LIFETIME_S = 1800.0
_UPDATE_WINDOW_S = 10.0
_UPDATE_WINDOW_PER_MEMBER_S = 1.0  # When every handheld has the same reason for an update.
_UPDATE_WINDOW_MAX_S = 600.0
_FAILOVER_WINDOW_S = 120.0  # When a relay is silent although this handheld has not moved.
_PREFERRED_UPDATE_DELAY_S = 6.0, 12.0  # An acknowledged packet within this time replaces the update.
_PAGING_INTERVAL_S = 150.0  # An earlier paging request is a copy of the last.
_SEARCH_INTERVAL_S = 300.0, 500.0  # Without a relay. A dense district's beacons are rarer.
# Where all relays share a channel, the first updates and announces spread over this many shared windows.
_DENSE_UPDATE_WINDOW_COUNT = 1.8
_DENSE_ANNOUNCE_WINDOW_COUNT = 2.4
_ANNOUNCE_PAUSE_WINDOW_COUNT = 1 / 3
# Hops times handhelds for each gateway. With more, the first announces overload a tree for an hour.
_ANNOUNCE_LOAD_MAX = 400
# The roster overstates how many handhelds are on, so their start proceeds faster while no packet is heard.
_IDLE_START_SPEEDUP = 15.0  # Divided by the hop count, because a deep tree's load is out of range.
_IDLE_AFTER_S = 6.0
_BOOT_UPTIME_S = 60.0  # A relay that appears so soon after its boot is no sign of a move.
_PAGING_FAILURE_COUNT = 2
_ABSENCE_S = 240.0
_UPLINK_TIMEOUT_S = 45.0  # A relay that has lost its uplink usually finds another within this time.
_CLEAR_MARGIN_DB = 8.0
_CLEAR_FRAME_COUNT = 3  # Replaces that margin without signal reports.
_ABSENCE_INTERVAL_COUNT = 3  # A relay on a clear link is not missed for this many of its intervals.
_MOVE_SILENCE_S = 25.0  # Of the registered relay, before another relay's appearance counts as a move.
_TIMEBASE_SOLICITATION_COUNT = 5
_URGENT_SOLICITATION_WINDOW_S = 5.0  # For a new timebase, if a packet waits or an outsider may reply.
_MERGE_MEMBER_COUNT = 20  # In a larger roster, only a share of the handhelds reacts to each beacon.
_CLOCK_LAG_MAX_S = 2.0  # A relay whose clock is further behind rejects some of this node's frames.
_PEER_COUNT = 48
_DIRECT_ATTEMPT_COUNT = 2
_BLIND_BYTES_MAX = 64


class _Peer(NamedTuple):
    address: int


class HandheldRouter(Router):
    def __init__(self, context: RadioContext, now_s: float) -> None:
        super().__init__(context, now_s)
        self._peers = AddressTable(context.arena, "radio_peers", _PEER_COUNT, "", _Peer)
        self.peer_time = PeerTime(context, self.solicitor)
        self._search_target = ANY_RELAY  # Or a handheld for which a packet waits. Relays answer either.
        self._direct_source = 0  # The handheld that last sent this one a packet without a relay.
        self.registered_relay = 0  # Where the network expects this handheld.
        self._has_new_route = False
        self._newest_relay = 0  # The relay that appeared last.
        self._missing_frame_count = 0  # Until its link counts as clear.
        self.timer_s = now_s + context.draw_delay_s(*_SEARCH_INTERVAL_S)
        self._start_share = context.random.uniform(0.2, 1)
        self._idle_duration_s, self._idle_start_s = 0.0, math.inf
        self._booted_s = self._lease_renewed_s = now_s
        handheld_count, gateway_count = (
            len(context.roster.list_short_addresses(role)) for role in (Role.HANDHELD, Role.GATEWAY)
        )
        self._tree_size = handheld_count / max(gateway_count, 1)
        self._update_due_s = math.inf
        self.outsider_contact_s = -math.inf  # When it last wrote to an outsider, who may reply only once.
        self.outsider_packet_s = -math.inf  # Also counts lookups, proofs and announces.
        self._registered_s = self._appearance_s = self._uplink_heard_s = self._paging_allowed_s = -math.inf

    @property
    def busy_share(self) -> float:
        parent = self.neighbors.get_neighbor(self.parent)
        return estimate_busy_share(parent.interval_s) if parent else 1.0

    def set_preferred_parent(self, address: int, now_s: float) -> None:
        if address == self.preferred_parent:
            return
        super().set_preferred_parent(address, now_s)
        self.select_relay(now_s)
        if not address:
            self.timer_s = now_s
            return
        self.solicitor.stop_soliciting()
        if address != self.registered_relay:
            self._has_new_route = True
            due_s = now_s + self._context.draw_delay_s(*_PREFERRED_UPDATE_DELAY_S)
            self._update_due_s = min(self._update_due_s, due_s)
            self.timer_s = min(self.timer_s, due_s)

    def can_reach(self, destination: int, now_s: float) -> bool:
        if destination == NEARBY_ADDRESS or self._peers.get_record(destination):
            return True
        if not self.has_uplink:
            self.select_relay(now_s)
        if not self.parent:
            self._search_route(destination, now_s + self._context.draw_delay_s(1, 4))
        return self.has_uplink or (self.parent != 0 and self._context.is_handheld(destination))

    def _search_route(self, destination: int, due_s: float) -> None:
        if self._context.is_handheld(destination):
            self._search_target = destination
        if not self.preferred_parent:
            self.solicitor.start_soliciting(self._search_target, 1, due_s)

    def select_relay(self, now_s: float, has_fragments: bool = False) -> None:
        """Fragments are reassembled at the root, so the relay of the first is preferred for the others."""
        hysteresis = _FRAGMENT_HYSTERESIS if has_fragments else _HANDHELD_HYSTERESIS
        self.parent = self.find_best_parent(self.neighbors, hysteresis, now_s)
        self.secondary_route.select_next_hop(self.parent, (), now_s)

    def compute_path_cost(self, neighbor: Neighbor, now_s: float) -> float:
        """Without an uplink, packets rarely go to the root, so only the link counts."""
        return neighbor.cost * neighbor.has_uplink + self.neighbors.compute_link_cost(neighbor, now_s)

    def get_next_hop(self, entry: QueueEntry) -> int:
        if entry.destination == NEARBY_ADDRESS:
            return NEARBY_ADDRESS
        if secondary_hop := self.get_secondary_hop(entry):
            return secondary_hop
        if (
            entry.kind == PacketKind.PROOF
        ):  # It gets no acknowledgement, so it returns the way its message came.
            attempt_count_max = _DIRECT_ATTEMPT_COUNT * (entry.destination == self._direct_source)
        elif self._peers.get_record(entry.destination):
            attempt_count_max = _DIRECT_ATTEMPT_COUNT
        else:  # A teammate is near even if it was never heard.
            is_short = entry.kind == PacketKind.MESSAGE and entry.payload_bytes <= _BLIND_BYTES_MAX
            attempt_count_max = (
                is_short and self._context.is_handheld(entry.destination) and not entry.is_emergency
            )
        is_first_round = not self._context.is_relay(entry.next_hop)
        is_direct = (entry.attempt_count < attempt_count_max and is_first_round) or (
            not self.parent and self._peers.get_record(entry.destination)
        )
        return entry.destination if is_direct else self.parent

    def needs_second_copy(self, entry: QueueEntry) -> bool:
        """A relay of the parent's tree sends that copy itself."""
        return self._is_in_other_tree(entry.next_hop)

    def _is_in_other_tree(self, relay: int) -> bool:
        return self.command_reach.is_avoided(relay) > self.command_reach.is_avoided(self.parent)

    def observe_frame(self, frame: Frame, margin_db: float | None, now_s: float) -> None:
        sender = frame.sender
        if frame.hops or frame.acks or self._idle_start_s == math.inf:
            self._idle_duration_s = self._measure_idle_duration_s(now_s)
            self._idle_start_s = now_s + _IDLE_AFTER_S * self._context.time_scale
        if frame.advertisement is None:
            self._peers.remove_record(sender)
            if sender == self._search_target:
                self._search_target = ANY_RELAY
            if is_addressed := any(hop.packet.destination == self._context.own_address for hop in frame.hops):
                self._direct_source = sender
            if margin_db is None or margin_db >= _CLEAR_MARGIN_DB or is_addressed or not self.parent:
                self._peers.put_record(_Peer(sender))
            return
        for hop in frame.hops:
            if hop.next_hop == self._context.own_address:  # Its source has no direct link.
                self._peers.remove_record(hop.packet.source)
                self._direct_source *= hop.packet.source != self._direct_source
        known = self.neighbors.get_neighbor(sender)
        has_booted = frame.beacon is not None and frame.beacon.uptime_s < _BOOT_UPTIME_S
        if not (has_booted or self.preferred_parent) and self._indicates_move(known, margin_db, now_s):
            self._appearance_s, self._newest_relay = now_s, sender
            self._missing_frame_count = _CLEAR_FRAME_COUNT if margin_db is None else 1
        previous = self.neighbors.record_frame(frame, margin_db, now_s)
        if sender == self._newest_relay:
            self._observe_new_relay(now_s)
        absence_s = now_s - previous.heard_s if previous else math.inf
        if not self.parent:
            if absence_s > _ABSENCE_S * self._context.time_scale:
                self.registered_relay = 0  # Senders have backed off, and an update ends that.
            self.select_relay(now_s)
            self.timer_s = now_s
        if sender == self.registered_relay:
            self._observe_registered_relay(frame, previous, now_s)
        if sender == self.parent:
            self.solicitor.stop_soliciting()
        if beacon := frame.beacon:
            lag_s = self._context.clock.get_mesh_time_s(now_s) - beacon.mesh_time_s
            if self.secondary_route.next_hop and lag_s > _CLOCK_LAG_MAX_S * self._context.time_scale:
                self._merge_timebases(sender, beacon, now_s)
            if self._context.own_address in beacon.paging_requests and now_s >= self._paging_allowed_s:
                self._answer_paging_request(sender, now_s)
            has_restarted = beacon.uptime_s + UPTIME_STEP_S < min(now_s - self._registered_s, UPTIME_MAX_S)
            if sender == self.registered_relay and has_restarted:
                self._schedule_update(self._compute_shared_window_s(), now_s)
                self._report_contact(now_s)

    def observe_unverified_frame(self, frame: Frame, now_s: float) -> None:
        """Ask for the time of a node that seems to have a packet for this one."""
        if not any(hop.packet.destination == self._context.own_address for hop in frame.hops):
            return
        if not self.parent and self._context.is_handheld(frame.sender):
            self.peer_time.request_beacon(frame.sender, now_s)
        elif frame.sender == self.parent and self.solicitor.due_s < math.inf:
            self._solicit_parent(_URGENT_SOLICITATION_WINDOW_S, now_s)

    def _solicit_parent(self, window_s: float, now_s: float) -> None:
        self.solicitor.reset_backoff(window_s)  # The link works, and the window allows for the others.
        delay_s = self._context.draw_delay_s(0, window_s)
        self.solicitor.start_soliciting(self.parent, _TIMEBASE_SOLICITATION_COUNT, now_s + delay_s)

    def _merge_timebases(self, relay: int, beacon: Beacon, now_s: float) -> None:
        """Gateways whose hubs are not connected cannot agree on the time over the backbone."""
        is_urgent = now_s < self.outsider_packet_s + _CONTACT_LIFETIME_S
        member_count = self._context.roster.estimate_member_count()
        if is_urgent or self._context.random.random() * member_count < _MERGE_MEMBER_COUNT:
            self.peer_time.merge_timebases(relay, beacon, now_s)

    def _has_contact(self, now_s: float) -> bool:
        return now_s < self.outsider_contact_s + _CONTACT_LIFETIME_S

    def _report_contact(self, now_s: float) -> None:
        """The gateway may have lost its whitelist, and would then drop the outsider's reply."""
        if self._has_contact(now_s):
            self._schedule_update(_UPDATE_WINDOW_S, now_s)

    def _answer_paging_request(self, relay: int, now_s: float) -> None:
        """A dense district's beacons are too rare to show that the registered relay is out of range."""
        self._paging_allowed_s = now_s + _PAGING_INTERVAL_S * self._context.time_scale
        self._schedule_update(_UPDATE_WINDOW_S, now_s)
        if relay != self.registered_relay and self.neighbors.is_dense:
            for _ in range(_PAGING_FAILURE_COUNT):
                self.neighbors.record_failure(self.registered_relay)

    def _indicates_move(self, known: Neighbor | None, margin_db: float | None, now_s: float) -> bool:
        """Return whether a frame comes from a relay that would have been heard lately at the same site."""
        neighbors = self.neighbors
        if margin_db is not None and margin_db < _CLEAR_MARGIN_DB:
            return False
        if known:
            interval_s = known.interval_s * self._context.time_scale
            return now_s - known.heard_s > _ABSENCE_INTERVAL_COUNT * interval_s
        # A full table may have evicted the sender, unless it has a much worse link.
        return not neighbors.is_full or any(
            neighbors.is_lost(other, now_s) or other.margin_db + _CLEAR_MARGIN_DB < (margin_db or 0)
            for other in neighbors
        )

    def _observe_new_relay(self, now_s: float) -> None:
        if self._missing_frame_count == 1:
            others = (other.address for other in self.neighbors if other.heard_s < self._appearance_s)
            self.neighbors.suspect_neighbors(others)
        self._missing_frame_count = max(self._missing_frame_count - 1, 0)
        registered = self.neighbors.get_neighbor(self.registered_relay)
        if registered and self._has_left(registered, now_s):
            self.neighbors.record_failure(registered.address)  # Until the newcomer is cheaper.
            self.timer_s = now_s

    def _observe_registered_relay(self, frame: Frame, previous: Neighbor | None, now_s: float) -> None:
        assert frame.advertisement is not None
        if frame.advertisement.has_uplink:
            self._uplink_heard_s = now_s
        if previous and (
            previous.has_uplink != frame.advertisement.has_uplink
            or (previous.root and frame.beacon and frame.beacon.path_version != previous.path_version)
        ):
            self.select_relay(now_s)
            self._has_new_route |= self.has_uplink or not previous.has_uplink
            if self.has_uplink:
                self._report_contact(now_s)

    def take_route_change(self) -> bool:
        """Return whether the route of earlier packets has been replaced since the last call."""
        has_new_route, self._has_new_route = self._has_new_route, False
        return has_new_route

    def receive_solicitation(self, solicitation: Solicitation, sender: int, now_s: float) -> None:
        if solicitation.target == self._context.own_address:
            self.peer_time.answer_solicitation(solicitation.nonce, sender, now_s)
        elif not self._context.is_relay(solicitation.target) and self._search_target == ANY_RELAY:
            self.solicitor.defer_solicitation(now_s)

    def evaluate_timebase(self, frame: Frame, beacon: Beacon, now_s: float) -> bool:
        """A recording can mislead only a handheld without a working relay, and only until frames fail."""
        if frame.advertisement is None:
            self._search_target = frame.sender
            return self.peer_time.evaluate_timebase(frame.sender, beacon, now_s)
        if not self.parent or self._is_handover(beacon, now_s):
            return True
        if frame.sender == self.parent and not self.command_reach.is_avoided(self.parent):
            if not self.registered_relay or self.solicitor.is_answer(beacon, now_s):
                return True
            is_urgent = self._has_contact(now_s) or self._context.own_address in beacon.paging_requests
            window_s = _URGENT_SOLICITATION_WINDOW_S if is_urgent else self._compute_shared_window_s() / 2
            self._solicit_parent(window_s, now_s)
        has_uplink = frame.advertisement.has_uplink
        working_relays = [other for other in self.neighbors if not self.neighbors.is_overdue(other, now_s)]
        competitors = [other.address for other in working_relays if other.has_uplink >= has_uplink]
        is_better = reaches_command(frame) and all(map(self.command_reach.lacks_command, competitors))
        if has_uplink < self.has_uplink or (competitors and not is_better):
            if beacon.lacks_command and not self.command_reach.lacks_command(self.parent):
                self._merge_timebases(frame.sender, beacon, now_s)
            return False
        if not working_relays or self.solicitor.is_answer(beacon, now_s):
            if competitors:
                self.command_reach.end_hold_down()  # They cannot verify this handheld's frames any more.
            return True
        # The sender offers a better uplink, but it must echo a nonce before a working relay is given up.
        due_s = now_s + self._context.draw_delay_s(0, _UPDATE_WINDOW_S)
        self.solicitor.start_soliciting(frame.sender, _TIMEBASE_SOLICITATION_COUNT, due_s)
        return False

    def is_further_along(self, node: int, entry: QueueEntry) -> bool:
        return node == entry.next_hop or (
            self._context.is_relay(node) and self._context.is_relay(entry.next_hop)
        )

    def record_ack(
        self, next_hop: int, acknowledger: int, now_s: float, is_handheld_traffic: bool = False
    ) -> None:
        """A packet that may turn at a relay postpones no update, because no gateway need see it."""
        if next_hop:  # 0 means a packet from `acknowledger`, which may not hear this handheld.
            self.neighbors.record_ack(acknowledger)
        neighbor = self.neighbors.get_neighbor(acknowledger)
        self.solicitor.reset_backoff()
        if not self._context.is_relay(next_hop) or (is_handheld_traffic and self._is_in_other_tree(next_hop)):
            return
        if not (neighbor and neighbor.has_uplink):  # The relay lists its handhelds when it gets an uplink.
            self.record_registration(next_hop, now_s)
        elif not is_handheld_traffic or neighbor.root == acknowledger:
            self.record_registration(next_hop, now_s)
            self._lease_renewed_s = now_s
        elif next_hop != self.registered_relay:  # The gateways now expect this handheld at either relay.
            self.registered_relay = next_hop
            self._schedule_update(min(self._compute_shared_window_s(), _FAILOVER_WINDOW_S), now_s)

    def record_failure(self, next_hop: int, now_s: float) -> None:
        self.neighbors.record_failure(next_hop)
        if all(self.neighbors.is_lost(other, now_s) for other in self.neighbors):
            self._search_route(next_hop, now_s + self._context.draw_delay_s(2, 8))

    def record_registration(self, relay: int, now_s: float) -> None:
        """Note that `relay` has taken a packet of this handheld for its root."""
        if self._context.is_relay(relay):
            self.registered_relay, self._registered_s = relay, now_s
            self._update_due_s = now_s + _REFRESH_INTERVAL_S * self._context.random.uniform(0.7, 1)

    def handle_timer(self, now_s: float) -> list[Packet]:
        context = self._context
        self.neighbors.remove_silent_neighbors(now_s)
        best = self.find_best_parent(self.neighbors, _HANDHELD_HYSTERESIS, now_s)
        if not best or self.neighbors.are_all_lost(now_s):
            if not (self.parent or self.preferred_parent):
                self.solicitor.start_soliciting(ANY_RELAY, 1, now_s)
            self.parent, self.timer_s = 0, now_s + context.draw_delay_s(*_SEARCH_INTERVAL_S)
            return []
        parent = self.neighbors.get_neighbor(self.parent)
        if parent is None or not parent.has_uplink or self.neighbors.is_lost(parent, now_s):
            self.parent = best
        self.secondary_route.select_next_hop(self.parent, (), now_s)
        if not self.registered_relay and self.is_start_deferred(now_s, is_for_update=True):
            self._update_due_s = math.inf
        elif self._needs_update(best, now_s):
            self._schedule_update(self._select_update_window_s(now_s), now_s)
        elif self.has_uplink and now_s > self._lease_renewed_s + _REFRESH_INTERVAL_S:
            self._schedule_update(_UPDATE_WINDOW_MAX_S, now_s)  # The last one fell into an uplink outage.
        packets = []
        if now_s >= max(self._update_due_s, self.budget.ready_s):
            self.parent, self._has_new_route = best, True
            self.record_registration(best, now_s)
            # Only an acknowledgement postpones the repetition.
            self._update_due_s = now_s + _UPDATE_WINDOW_MAX_S / 2 * context.time_scale
            payload = encode_addresses([context.own_address] * (1 + self._has_contact(now_s)))
            packets.append(self._create_control_packet(PacketKind.ATTACH, payload, now_s))
        check_s = now_s + context.draw_delay_s(
            0.5 * _HANDHELD_CHECK_INTERVAL_S, 1.5 * _HANDHELD_CHECK_INTERVAL_S
        )
        self.timer_s = min(check_s, max(self._update_due_s, self.budget.ready_s))
        return packets

    def _needs_update(self, best_address: int, now_s: float) -> bool:
        registered, best = map(self.neighbors.get_neighbor, (self.registered_relay, best_address))
        assert best is not None
        if self.preferred_parent and registered:  # `set_preferred_parent` has scheduled any update.
            return False
        if registered is None:
            return self._update_due_s > now_s + _UPDATE_WINDOW_MAX_S * self._context.time_scale
        if self.neighbors.is_lost(registered, now_s):
            return True
        if best_address != self.registered_relay and self._has_left(registered, now_s):
            return True
        if self.command_reach.is_avoided(registered.address) > self.command_reach.is_avoided(best_address):
            return True
        if best.has_uplink > registered.has_uplink:
            return best.heard_s > self._uplink_heard_s + registered.interval_s + _UPLINK_TIMEOUT_S
        gain = self.compute_path_cost(registered, now_s) - self.compute_path_cost(best, now_s)
        is_link_poor = self.neighbors.compute_link_cost(registered, now_s) > _UPDATE_LINK_COST
        return gain > _UPDATE_GAIN_MIN and (is_link_poor or registered.hears_no_relay)

    def _has_left(self, registered: Neighbor, now_s: float) -> bool:
        """A relay with a short interval is on a quiet channel, where it may send nothing but beacons."""
        is_quiet = registered.interval_s < 2 * _MOVE_SILENCE_S
        silence_s = registered.interval_s if is_quiet or self._missing_frame_count else _MOVE_SILENCE_S
        return (
            self._appearance_s > registered.heard_s
            and now_s - registered.heard_s > silence_s * self._context.time_scale
        )

    def is_start_deferred(self, now_s: float, is_for_update: bool = False) -> bool:
        """Spread the first updates of a district that has just started. A dense one shares one channel."""
        window_s, elapsed_s = self._compute_shared_window_s(), self._context.clock.get_mesh_time_s(now_s)
        if self.neighbors.is_dense:
            window_s *= _DENSE_UPDATE_WINDOW_COUNT if is_for_update else _DENSE_ANNOUNCE_WINDOW_COUNT
        elif is_for_update:
            elapsed_s += self._measure_idle_duration_s(now_s) * _IDLE_START_SPEEDUP / self._count_hops()
        return elapsed_s < self._start_share * window_s * self._context.time_scale

    def _measure_idle_duration_s(self, now_s: float) -> float:
        return self._idle_duration_s + max(now_s - self._idle_start_s, 0)

    def _count_hops(self) -> int:
        parent = self.neighbors.get_neighbor(self.parent)
        return parent.hop_count if parent else 1

    def is_announce_deferred(self, now_s: float) -> bool:
        """A handheld that starts with its district, deep in a large tree, awaits its gateway's request."""
        if self.is_start_deferred(now_s):
            return True
        boot_mesh_time_s = self._context.clock.get_mesh_time_s(now_s) - (now_s - self._booted_s)
        return (
            self._count_hops() * self._tree_size > _ANNOUNCE_LOAD_MAX
            and boot_mesh_time_s < self._compute_shared_window_s() * self._context.time_scale
        )

    def draw_announce_pause_s(self) -> float:
        return self._context.draw_delay_s(0, _ANNOUNCE_PAUSE_WINDOW_COUNT * self._compute_shared_window_s())

    def _select_update_window_s(self, now_s: float) -> float:
        """Spread the updates that a whole cell needs at the same time."""
        registered = self.neighbors.get_neighbor(self.registered_relay)
        if (
            registered
            and self._appearance_s <= registered.heard_s
            and (self.neighbors.is_overdue(registered, now_s) or registered.hears_no_relay)
        ):
            return min(self._compute_shared_window_s(), _FAILOVER_WINDOW_S)
        return _UPDATE_WINDOW_S

    def _compute_shared_window_s(self) -> float:
        member_count = self._context.roster.estimate_member_count()
        return min(_UPDATE_WINDOW_S + member_count * _UPDATE_WINDOW_PER_MEMBER_S, _UPDATE_WINDOW_MAX_S)

    def _schedule_update(self, window_s: float, now_s: float) -> None:
        if self._update_due_s > now_s + window_s * self._context.time_scale:
            self._update_due_s = now_s + self._context.draw_delay_s(0, window_s)
            self.timer_s = min(self.timer_s, self._update_due_s)
