"""The radio network as the layers above see it: best-effort packets between short addresses."""

import math
from collections.abc import Callable, Sequence
from random import Random
from typing import Any

from ridgemesh.core.arena import Arena, Region
from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.core.payloads import COMMAND_ADDRESS, is_outsider_contact
from ridgemesh.core.ports import ModemPort, RadioParameters
from ridgemesh.core.radio_packet import (
    PAYLOAD_BYTES_MAX,
    RETRY_TIMEOUT_S,
    UPLINK_ADDRESS,
    Packet,
    PacketKind,
    is_for_outsider,
)
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.access.cells.congestion import CellCongestionControl
from ridgemesh.radio.access.cells.handheld import HandheldCellAccess
from ridgemesh.radio.access.cells.plan import RelayPlan
from ridgemesh.radio.access.cells.relay import RelayCellAccess
from ridgemesh.radio.access.cells.switch import supports_cells
from ridgemesh.radio.access.congestion import CongestionControl
from ridgemesh.radio.access.contention import ContentionAccess
from ridgemesh.radio.access.interface import ChannelAccess, RadioParts
from ridgemesh.radio.clock import MeshClock, compute_time_scale
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.fragments import fragment_packet, list_outsider_packets
from ridgemesh.radio.link.builder import has_starved_reply
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.link.queue import EntryState, QueueEntry, compute_digest
from ridgemesh.radio.routing.forwarder import Forwarder
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.handheld_routes import Presence
from ridgemesh.radio.routing.peers import PeerGateways, PeerPort
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.transceiver import Transceiver, UpdateDistributor
from ridgemesh.radio.wire.authentication import FrameAuthenticator
from ridgemesh.radio.wire.frame import (
    ITEM_PAYLOAD_BYTES_MAX,
    PACKET_OVERHEAD_BYTES_MAX,
    can_encode_packet,
    extract_packets,
    parse_frame,
)
from ridgemesh.radio.wire.proofs import parse_aggregate_proof
from ridgemesh.radio.wire.routing_items import parse_relay_report

MTU_BYTES_MIN = 96  # The longest roster update.

_CONTENTION_ATTEMPT_COUNT = 4


def _create_access(parts: RadioParts, congestion: CongestionControl, now_s: float) -> ChannelAccess:
    if not isinstance(congestion, CellCongestionControl):
        return ContentionAccess(parts, congestion, now_s)
    access_type = HandheldCellAccess if parts.context.role is Role.HANDHELD else RelayCellAccess
    return access_type(parts, congestion, now_s)


class RadioNetwork:
    """Delivery is repaired on each hop, unordered, and on rare occasions duplicated.

    `deliver_packet` gets each packet that leaves the radio network at this node, and returns False to
    leave it with the previous hop. A gateway reaches the other gateways' radios through `peers`.
    `observe_sent_packets` gets the packets of each of a gateway's frames, and may stop their retries.
    """

    def __init__(
        self,
        *,
        role: Role,
        short_address: int,
        roster: Roster,
        district_key: bytes,
        parameters: RadioParameters,
        modem: ModemPort,
        arena: Arena,
        random: Random,
        deliver_packet: Callable[[Packet, float], bool],
        now_s: float,
        updates: UpdateDistributor | None = None,
        peers: PeerPort | None = None,
        queue_region: Region | None = None,
        observe_sent_packets: Callable[[list[Packet], float], None] | None = None,
    ) -> None:
        if parameters.mtu_bytes < MTU_BYTES_MIN:
            raise InputError(f"mtu_bytes={parameters.mtu_bytes} is below the minimum of {MTU_BYTES_MIN}")
        self._payload_bytes_max = min(
            ITEM_PAYLOAD_BYTES_MAX, parameters.mtu_bytes - PACKET_OVERHEAD_BYTES_MAX
        )
        self._is_handheld = role is Role.HANDHELD
        self._deliver_upper_packet = deliver_packet
        self._observe_sent_packets = observe_sent_packets
        clock = self.clock = MeshClock(random, role, now_s)
        context = RadioContext(
            role, short_address, roster, parameters, clock, arena, random, compute_time_scale(parameters)
        )
        self._context = context
        authenticator = FrameAuthenticator(district_key, clock, arena, context.time_scale)
        self._authenticator = authenticator
        router = self._router = (
            HandheldRouter(context, now_s) if self._is_handheld else RelayRouter(context, now_s)
        )
        congestion_type = CellCongestionControl if supports_cells(parameters) else CongestionControl
        congestion = self._congestion = congestion_type(context, router, now_s)
        link = self._link = LinkLayer(context, router, congestion, queue_region)
        self._peers = PeerGateways(context, self._get_relay_router(), peers, now_s) if peers else None
        self._forwarder = Forwarder(context, router, link, self._peers, self._deliver_packet)
        self._transceiver = Transceiver(context, router, link, authenticator, updates, now_s)
        parts = RadioParts(context, modem, router, link, self._forwarder, self._transceiver)
        self._access = _create_access(parts, congestion, now_s)
        self._parent = 0
        self._addressed_s = -math.inf
        self._uplink_emergency_s = -math.inf  # When a gateway last took an emergency for command.
        self.is_starved = False  # Of a gateway: `has_starved_reply` after its last frame.
        self.route_change_count = 0  # Of a handheld. It includes each restart of its gateway.

    def set_district_keys(self, district_keys: Sequence[bytes]) -> None:
        """Call this after every change of the membership. It discards the packets of revoked members."""
        self._authenticator.set_district_keys(district_keys)
        roster = self._context.roster
        self._link.cancel_entries(
            entry
            for entry in self._link.queue.list_entries()
            if 0 < entry.source <= len(roster) and roster.get_role(entry.source) is None
        )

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

    def get_retry_timeout_s(self, destination: int) -> float:
        """Return how long a sender should leave a lost packet to the network's own repair."""
        return self._congestion.retry_timeout_s

    @property
    def congestion_level(self) -> float:
        """From 0 to 5 (6.5 on an RNode), as of the last frame. Each step doubles the backoff."""
        return self._congestion.last_level

    @property
    def parent(self) -> int:
        return self._router.parent

    @property
    def is_new_root(self) -> bool:
        """Whether this gateway is a root whose uplink has returned in the last few minutes."""
        router = self._get_relay_router()
        return router.has_own_uplink and router.is_recovering_routes

    @property
    def is_registered(self) -> bool:
        """Whether a handheld has told a relay where it is."""
        return isinstance(self._router, HandheldRouter) and self._router.registered_relay != 0

    def is_announce_deferred(self, now_s: float) -> bool:
        """Return whether a handheld's first announce must wait, because of the district's start."""
        return isinstance(self._router, HandheldRouter) and self._router.is_announce_deferred(now_s)

    @property
    def answer_window_share(self) -> float:
        congestion = self._congestion
        return congestion.answer_window_share if isinstance(congestion, CellCongestionControl) else 1.0

    @property
    def paces_senders(self) -> bool:
        congestion = self._congestion
        is_in_cell = isinstance(congestion, CellCongestionControl) and congestion.is_in_cell
        return is_in_cell or congestion.is_admission_limited

    @property
    def busy_share(self) -> float:
        """The share of time in which the channel of this node's cell has lately been in use."""
        return self._router.busy_share

    @property
    def is_dense(self) -> bool:
        return self._router.neighbors.is_dense

    @property
    def has_uplink(self) -> bool:
        return self._router.has_uplink

    @property
    def queued_bytes(self) -> int:
        return self._link.queue.measure_backlog_bytes(self._link.is_stalled)

    @property
    def queued_outsider_bytes(self) -> int:
        """The part of `queued_bytes` that outsiders have sent."""
        return self.queued_bytes - self._link.queue.measure_backlog_bytes(
            self._forwarder.is_stalled_or_outsider
        )

    @property
    def queue_capacity_bytes(self) -> int:
        return self._link.queue.capacity_bytes

    def send_packet(self, packet: Packet, now_s: float) -> bool:
        """Queue `packet`, unless an identical one is queued. Return False if there is no room or route."""
        assert len(packet.payload) <= PAYLOAD_BYTES_MAX and not (packet.is_emergency and packet.is_bulk)
        is_tree_broadcast = packet.kind is PacketKind.GROUP and self._router.parent  # It needs no uplink.
        if not (self.can_reach(packet.destination, now_s) or is_tree_broadcast):
            return False
        if isinstance(self._router, HandheldRouter) and is_for_outsider(packet.kind, packet.destination):
            self._router.outsider_packet_s = now_s
            if is_outsider_contact(packet):
                self._router.outsider_contact_s = now_s
        fragments = fragment_packet(packet, self._payload_bytes_max)
        is_upward = self._is_handheld or packet.destination == UPLINK_ADDRESS
        if packet.kind is PacketKind.HEALTH and is_upward and isinstance(self._router, RelayRouter):
            self._router.share_health_frame(now_s)
        return can_encode_packet(fragments[0], is_upward) and self._forwarder.send_packets(
            fragments, is_upward, now_s
        )

    def send_to_handhelds(self, packet: Packet, channel: int | None, now_s: float) -> bool:
        """Queue a `packet` for `NEARBY_ADDRESS`. `channel` is its target's `listening_channel`, if known."""
        return self.send_packet(packet, now_s)

    @property
    def listening_channel(self) -> int:
        return 0

    def is_connected(self, now_s: float) -> bool:
        """Return whether this handheld has a relay with an uplink, and has heard it lately."""
        return self._router.has_uplink and not self._is_uplink_overdue(now_s)

    def is_isolated(self, now_s: float) -> bool:
        """Return whether this handheld has heard no relay lately."""
        neighbors = self._router.neighbors
        return all(neighbors.is_overdue(other, now_s) for other in neighbors)

    def restore_outsider_contact(self, contact_s: float) -> None:
        """Tell a handheld's router when it last wrote to an outsider before this start."""
        assert isinstance(self._router, HandheldRouter)
        self._router.outsider_contact_s = contact_s

    def has_many_emergencies(self, now_s: float) -> bool:
        return self._congestion.emergencies.has_many_senders(now_s)

    def get_overload_age_s(self, now_s: float) -> float:
        return self._congestion.get_overload_age_s(now_s)

    def expect_proof(self, packet: Packet) -> None:
        """Repeat the queued `packet` on its first hop if its proof seems lost, until it is cancelled."""
        if packet.kind is PacketKind.MESSAGE:
            self._link.expect_proof(compute_digest(packet, True))

    def list_waiting_packets(self, destination: int = 0) -> list[Packet]:
        """Return the downward packets and fragments that have not been transmitted since they arrived.

        Omit bulk packets. For a `destination` with a working route, omit those without one.
        """
        entries = [entry for entry in self._link.queue.list_entries() if entry.is_backlog]
        if destination and (route := self.list_route(destination)[1:]) and not self._link.is_silent(route[0]):
            entries = [entry for entry in entries if not self._link.is_stalled(entry)]
        return [self._link.queue.read_packet(entry) for entry in entries if entry.is_unsent_downward]

    def list_mergeable_packets(self) -> list[Packet]:
        """Return the downward packets that need another transmission, or probably will."""
        queue = self._link.queue
        return [
            queue.read_packet(entry)
            for entry in queue.list_entries()
            if entry.is_unsent_downward
            or (entry.state == EntryState.WAITING and not entry.is_upward)
            or (entry.state == EntryState.SENT and entry.attempt_count > 1 and not entry.is_upward)
        ]

    def find_last_relay(self, handheld: int) -> int:
        return self._get_relay_router().find_relay(handheld)

    def is_queued(self, packet: Packet) -> bool:
        """Return whether any part of `packet` still awaits the first hop's acknowledgement."""
        return any(entry.state < EntryState.RETAINED for entry in self._find_entries(packet))

    def cancel_packet(self, packet: Packet) -> None:
        self._link.cancel_entries(self._find_entries(packet))

    def replace_packet(self, old_packet: Packet, new_packet: Packet, now_s: float) -> bool:
        """Queue `new_packet`, as old as `old_packet` if that is unsent. Without room, `old_packet` stays."""
        if not self.send_packet(new_packet, now_s):
            return False
        old_entries = self._find_entries(old_packet)
        for entry in self._find_entries(new_packet) if old_entries[0].is_unsent_downward else ():
            self._link.queue.store_entry(entry._replace(queued_stamp=old_entries[0].queued_stamp))
        self._link.cancel_entries(old_entries)
        return True

    def awaits_route(self, packet: Packet) -> bool:
        """Return whether the transmitted `packet` gets no further attempt until its route is known."""
        return any(map(self._link.awaits_route, self._find_entries(packet)))

    def is_in_contention(self, packet: Packet) -> bool:
        """Return whether `packet` has gone to a working relay no more often than collisions explain."""
        return any(
            self._context.is_relay(entry.next_hop)
            and entry.attempt_count <= _CONTENTION_ATTEMPT_COUNT
            and not self._link.is_stalled(entry)
            for entry in self._find_entries(packet)
        )

    def stop_retries(self, packet: Packet) -> None:
        self._link.stop_retries(self._find_entries(packet))

    def _find_entries(self, packet: Packet) -> list[QueueEntry]:
        digests = (
            compute_digest(part, self._is_handheld)
            for part in fragment_packet(packet, self._payload_bytes_max)
        )
        return list(filter(None, map(self._link.queue.find_entry, digests)))

    def can_reach(self, destination: int, now_s: float) -> bool:
        """Return whether a route may exist. A handheld that hears no relay then solicits a beacon."""
        return not isinstance(self._router, HandheldRouter) or self._router.can_reach(destination, now_s)

    def set_uplink_available(self, is_available: bool, now_s: float) -> None:
        self._get_relay_router().set_uplink_available(is_available, now_s)
        if self._get_relay_router().has_own_uplink:
            self._forwarder.deliver_waiting_packets(now_s)
        self._follow_parent(now_s)

    def set_uplink_degraded(self, is_degraded: bool) -> None:
        """With `is_degraded`, advertise a cost at which the nodes that can reach another tree prefer it."""
        self._get_relay_router().is_uplink_degraded = is_degraded

    def set_command_reach(self, is_confirmed: bool, is_assumed: bool) -> None:
        router = self._get_relay_router()
        router.is_command_confirmed, router.is_command_reachable = is_confirmed, is_confirmed or is_assumed

    def has_route(self, short_address: int) -> bool:
        return self._get_relay_router().has_route(short_address)

    def get_working_relay(self, short_address: int) -> int:
        return self._get_relay_router().get_working_relay(short_address)

    def list_route(self, destination: int) -> list[int]:
        """Return the nodes from this relay to a relay or handheld below it, both included, or nothing."""
        router = self._get_relay_router()
        if (record := router.handheld_routes.get_record(destination)) and router.has_route(destination):
            return [*router.tree.find_path(record.relay), destination]
        return router.tree.find_path(destination)

    def list_routes(self) -> list[tuple[int, int]]:
        """Return each handheld below this node with its next hop."""
        return [] if self._is_handheld else self._get_relay_router().list_routes()

    def remove_route(self, short_address: int, now_s: float) -> list[Packet]:
        """Note that another gateway serves the handheld, and give back the packets that it can take over."""
        self._get_relay_router().handheld_routes.set_presence(short_address, Presence.DEPARTED)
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

    @property
    def answered_s(self) -> float:
        """When a neighbor last acknowledged a packet of this node, or chose it as a next hop."""
        return max(self._link.acknowledged_s, self._addressed_s)

    def list_probe_targets(self, since_s: float) -> list[int]:
        """Return nodes that should hear this root, if it has no child and has heard a node `since_s`."""
        router = self._get_relay_router()
        if router.parent or router.tree.list_relays():
            return []
        neighbors = [other for other in router.neighbors if other.heard_s > since_s]
        if self.answered_s == -math.inf:  # Nodes with another uplink may never have needed this one.
            neighbors = [other for other in neighbors if not other.has_uplink]
        neighbors.sort(key=lambda other: router.neighbors.compute_link_cost(other, other.heard_s))
        targets = [other.address for other in neighbors[:1]]
        targets += [router.last_solicitor] * (router.solicited_s > since_s)
        return targets and targets + [handheld for handheld, _ in router.list_routes()[-1:]]

    def is_audible(self, target: int, probed_s: float, solicitation_age_max_s: float) -> bool:
        """Return whether `target` was running at `probed_s`, so that it should have answered a probe.

        A handheld solicits only every few minutes, so a recent solicitation counts for it.
        """
        router = self._get_relay_router()
        if neighbor := router.neighbors.get_neighbor(target):
            return neighbor.heard_s > probed_s
        if all(map(self._context.is_handheld, (target, router.last_solicitor))):
            return router.solicited_s > probed_s - solicitation_age_max_s
        return target == router.last_solicitor and router.solicited_s > probed_s

    def has_unsent_upward_packet(self) -> bool:
        return any(entry.is_upward and not entry.attempt_count for entry in self._link.queue.list_entries())

    def _get_relay_router(self) -> RelayRouter:
        assert isinstance(self._router, RelayRouter)
        return self._router

    def receive_peer_message(self, peer: int, content: bytes, now_s: float) -> None:
        """May raise `MalformedPacketError` or `struct.error`."""
        assert self._peers is not None
        if data := self._peers.receive_message(peer, content, now_s):
            self._forwarder.receive_passed_frame(parse_frame(data), now_s)

    def receive_frame(self, data: bytes, margin_db: float | None, now_s: float) -> None:
        router, frame = self._router, self._access.receive_bytes(data, margin_db, now_s)
        if frame is None:
            return
        if frame.is_for_nearby:  # It teaches nothing. Its packets are signed, and are shown once.
            self._forwarder.receive_hops(frame, data, now_s)
            return
        if isinstance(router, RelayRouter):
            router.beacons.record_airtime(self._context.parameters.get_airtime_s(len(data)), now_s)
            if any(hop.is_upward and hop.next_hop == self._context.own_address for hop in frame.hops):
                self._addressed_s = now_s
        if frame.beacon and frame.advertisement:
            router.command_reach.observe_beacon(frame)
        router.observe_frame(frame, margin_db, now_s)
        if router.parent != self._parent:
            self._follow_parent(now_s)
        self._access.handle_frame(frame, data, margin_db, now_s)
        self._follow_route(now_s)

    def _follow_route(self, now_s: float) -> None:
        if isinstance(self._router, HandheldRouter) and self._router.take_route_change():
            self.route_change_count += 1
            self._forwarder.repeat_accepted_messages(now_s)

    def _deliver_packet(self, packet: Packet, now_s: float) -> bool:
        if packet.is_emergency and packet.destination == COMMAND_ADDRESS:
            self._uplink_emergency_s = now_s
        if packet.kind is not PacketKind.ROUTING:
            return self._deliver_upper_packet(packet, now_s)
        if isinstance(self._router, RelayRouter) and packet.destination == UPLINK_ADDRESS:
            try:
                report = parse_relay_report(packet.payload)
            except MalformedPacketError:
                return True
            self._router.request_handheld_paging(report.lost_handhelds, now_s)
            if self._peers and report.lost_handhelds:
                self._peers.send_heartbeat(
                    self._forwarder.accepts_messages(now_s), report.lost_handhelds, now_s
                )
        return True

    def _has_emergency_for_command(self, now_s: float) -> bool:
        return now_s < self._uplink_emergency_s + RETRY_TIMEOUT_S or any(
            entry.is_emergency and entry.is_upward and not self._context.is_handheld(entry.destination)
            for entry in self._link.queue.list_entries()
        )

    def _follow_parent(self, now_s: float) -> None:
        if self._is_handheld:
            self._link.update_timers(now_s)
        else:
            if self._router.parent != self._parent:  # Such a report would erase the new route.
                self._forwarder.remove_reports(self._context.own_address, now_s)
            if self._parent and self._get_relay_router().has_own_uplink:
                self._forwarder.deliver_waiting_packets(now_s)
            self._link.redirect_entries(self._parent, now_s)
        self._parent = self._router.parent

    def handle_modem_ready(self, now_s: float) -> None:
        self._access.handle_modem_ready(now_s)

    def get_timer(self) -> float:
        due_s = self._access.get_timer()
        return min(
            due_s, self._router.timer_s, self._link.timer_s, self._peers.timer_s if self._peers else due_s
        )

    def handle_timer(self, now_s: float) -> None:
        self._access.check_modem(now_s)
        if now_s >= self._link.timer_s:
            self._link.handle_timer(now_s)
        if self._peers and now_s >= self._peers.timer_s:
            self._peers.handle_timer(self._forwarder.accepts_messages(now_s), now_s)
        packets = []
        if now_s >= self._router.timer_s:
            self._router.command_reach.compare_neighbors(
                lambda: self._has_emergency_for_command(now_s), self._router.is_uplink_isolated, now_s
            )
            self._forwarder.check_dropped_updates(now_s)
            self._forwarder.report_stalled_packets(now_s)
            may_await_route = isinstance(self._router, RelayRouter) and self._router.is_recovering_routes
            packets = self._router.handle_timer(now_s)
            if may_await_route:
                self._link.update_timers(now_s)
        if self._router.parent != self._parent:
            self._follow_parent(now_s)
        for packet in packets:
            self._forwarder.send_packets([packet], True, now_s)
            self._follow_route(now_s)
        if (data := self._access.send_due_frame(now_s)) and self._context.role is Role.GATEWAY:
            self.is_starved = has_starved_reply(self._context, self._link, now_s)
            if self._observe_sent_packets:
                self._observe_sent_packets(extract_packets(data), now_s)

    def list_neighbors(self, now_s: float) -> list[dict[str, Any]]:
        return [
            {
                "call_sign": self._context.roster.get_call_sign(neighbor.address),
                "short_address": neighbor.address,
                "silent_s": round(now_s - neighbor.heard_s),
                "interval_s": round(neighbor.interval_s * self._context.time_scale),
                "reception_percent": round(100 * neighbor.reception),
                "margin_db": None if math.isnan(neighbor.margin_db) else round(neighbor.margin_db, 1),
                "path_cost": round(self._router.compute_path_cost(neighbor, neighbor.heard_s), 2),
                "has_failed_receiver": self._router.neighbors.has_failed_receiver(neighbor, now_s),
            }
            for neighbor in self._router.neighbors
        ]

    def _is_uplink_overdue(self, now_s: float) -> bool:
        """Routing keeps a silent relay until it is lost, but a handheld's user must not rely on it."""
        neighbors = self._router.neighbors
        return self._is_handheld and all(
            neighbors.is_overdue(other, now_s) for other in neighbors if other.has_uplink
        )

    def get_status(self, now_s: float) -> dict[str, Any]:
        return {
            "has_uplink": self.is_connected(now_s),
            "path": self._router.list_ancestors(),
            "neighbors": self.list_neighbors(now_s),
            "handheld_count": len(self.list_routes()),
            "congestion_level": round(self._congestion.get_level(now_s), 1),
            "queued_bytes": self.queued_bytes,
            "queue_capacity_bytes": self.queue_capacity_bytes,
            **self._access.get_status(now_s),
            "frames_sent": self._transceiver.sent_count,
            "frames_received": self._transceiver.received_count,
            "frames_rejected": self._transceiver.rejected_count,
            "own_address_frames": self._transceiver.own_address_count,
            "other_version_frames": self._transceiver.other_version_count,
            "retransmissions": self._link.retransmission_count,
            "packets_dropped": self._link.drop_count,
        }
