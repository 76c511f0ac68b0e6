"""What a node does with the packets in a frame: deliver, forward or ignore them."""

import math
from collections.abc import Callable

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import NEARBY_ADDRESS, UPLINK_ADDRESS, Packet, PacketKind, is_for_outsider
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.broadcast import is_broadcast_part
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.fragments import Reassembler
from ridgemesh.radio.link.layer import LinkLayer, is_new_message
from ridgemesh.radio.link.queue import EntryState, QueueEntry, compute_age_s, compute_digest
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.peers import PeerGateways
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.tables import RecentKeys
from ridgemesh.radio.traffic import is_lookup_part, is_outsider_content
from ridgemesh.radio.wire.frame import ATTEMPT_ID_COUNT, Frame, Hop
from ridgemesh.radio.wire.proofs import list_recipients
from ridgemesh.radio.wire.routing_items import parse_relay_report

DUPLICATE_LIFETIME_S = 200.0

# Each text to a stock client can need a path request and a response, whose bytes never change.
_LOOKUP_DUPLICATE_LIFETIME_S = 22.0
_DUPLICATE_COUNT = {Role.HANDHELD: 64, Role.RELAY: 256, Role.GATEWAY: 160}
_CONTROL_KINDS = PacketKind.ATTACH, PacketKind.ROUTING
_RELAY_BACKLOG_BYTES_MAX = 900  # With more, a node refuses new upward messages, so that replies go first.
_GATEWAY_BACKLOG_BYTES_MAX = 1000
_OVERRUN_BYTES = 400  # For messages whose senders have not heard yet that the node is full.
_FULL_BACKLOG_DUTY_PERCENT = 10  # Under a lower duty cycle, these limits shrink in proportion.
# An outsider's retries can keep the backlog long without end, so its packets do not count in these windows.
# They follow the mesh time, and so are open along a whole route at once.
_MEMBER_WINDOW_S = 45.0
_MEMBER_WINDOW_INTERVAL_S = 120.0
_STALLED_AGE_S = 15.0
_STALLED_ATTEMPT_COUNT = 3


def _is_new_message(hop: Hop) -> bool:
    return hop.is_upward and is_new_message(hop.packet)


def _compute_key(packet: Packet, is_upward: bool, attempt_id: int, salt: int = 0) -> bytes:
    return (int.from_bytes(compute_digest(packet, is_upward)) ^ attempt_id << 30 ^ salt).to_bytes(4)


class Forwarder:
    """`deliver_packet` gets each whole packet that ends here, and returns False to refuse it for now."""

    def __init__(
        self,
        context: RadioContext,
        router: HandheldRouter | RelayRouter,
        link: LinkLayer,
        peers: PeerGateways | None,
        deliver_packet: Callable[[Packet, float], bool],
    ) -> None:
        self._context = context
        self._router = router
        self._link = link
        self._peers = peers
        self._deliver_packet = deliver_packet
        self._had_update, self._drop_count = False, 0  # At the last check.
        self._reassembler = Reassembler(context.arena)
        lifetime_s = DUPLICATE_LIFETIME_S * context.time_scale
        self._duplicates = RecentKeys(
            context.arena, "radio_duplicates", _DUPLICATE_COUNT[context.role], lifetime_s
        )

    def accepts_messages(self, now_s: float) -> bool:
        return self._is_backlog_short(0, now_s)

    def _is_backlog_short(self, extra_bytes: int, now_s: float) -> bool:
        queue = self._link.queue
        limit_bytes = _RELAY_BACKLOG_BYTES_MAX if self._router.parent else _GATEWAY_BACKLOG_BYTES_MAX
        duty_share = min(self._context.parameters.duty_cycle_percent / _FULL_BACKLOG_DUTY_PERCENT, 1)
        limit_bytes = round((limit_bytes + extra_bytes) * duty_share)
        if queue.used_bytes < limit_bytes:
            return True
        mesh_time_s = self._context.clock.get_mesh_time_s(now_s) / self._context.time_scale
        is_member_window = mesh_time_s % _MEMBER_WINDOW_INTERVAL_S < _MEMBER_WINDOW_S
        is_member_window &= self._context.parameters.allows_overtaking
        is_excluded = self.is_stalled_or_outsider if is_member_window else self._is_stalled
        return queue.measure_backlog_bytes(is_excluded) < limit_bytes

    def is_stalled_or_outsider(self, entry: QueueEntry) -> bool:
        is_inbound = not entry.is_upward and is_outsider_content(self._link.queue.read_packet(entry))
        return is_inbound or self._is_stalled(entry)

    def _is_stalled(self, entry: QueueEntry) -> bool:
        if isinstance(self._router, RelayRouter) and self._router.awaits_uplink(entry):
            return True
        return self._link.is_stalled(entry) or (entry.is_upward and self._is_unroutable(entry.destination))

    def _is_unroutable(self, destination: int) -> bool:
        """Return whether an upward packet that this node keeps for `destination` awaits a paged handheld."""
        return not self._router.parent and self._context.is_handheld(destination)

    def send_packets(self, packets: list[Packet], is_upward: bool, now_s: float) -> bool:
        """Queue all of `packets`, which enter the radio network here, or none."""
        router, first_id = self._router, self._context.random.randrange(ATTEMPT_ID_COUNT)
        keys = {
            attempt_id % ATTEMPT_ID_COUNT: _compute_key(
                packets[0], is_upward, attempt_id % ATTEMPT_ID_COUNT, 1 << 29
            )
            for attempt_id in range(first_id, first_id + ATTEMPT_ID_COUNT)
        }
        # The id that this node has used longest ago for the same content passes every duplicate filter.
        attempt_id = max(
            keys, key=lambda attempt_id: self._get_age_s(packets[0], keys[attempt_id], now_s, is_sender=True)
        )
        relay = 0
        if isinstance(router, RelayRouter):
            relay = self._context.own_address if is_upward else router.find_relay(packets[0].destination)
        hops = [Hop(packet, 0, is_upward, relay, attempt_id) for packet in packets]
        if isinstance(router, RelayRouter) and packets[0].kind in _CONTROL_KINDS:
            is_queued = self._route_upward_packet(router, hops[0], b"", now_s)
        else:
            is_queued = self._link.enqueue_hops(hops, now_s)
        if is_queued and not self._duplicates.contains_key(keys[attempt_id], now_s):
            self._duplicates.add_key(keys[attempt_id], now_s)
        return is_queued

    def _get_age_s(self, packet: Packet, key: bytes, now_s: float, is_sender: bool = False) -> float:
        """Return the age of `key` in the duplicate filter. A sender waits longer, for the time in transit."""
        if not is_lookup_part(packet):
            return self._duplicates.get_age_s(key, now_s)
        lifetime_s = _LOOKUP_DUPLICATE_LIFETIME_S * self._context.time_scale * (1 + is_sender)
        return self._duplicates.get_age_s(key, now_s, lifetime_s)

    def receive_hops(self, frame: Frame, data: bytes, now_s: float) -> None:
        """Take this node's packets from `frame`, and acknowledge it if that leaves the sender none."""
        router, hops = self._router, frame.hops
        if isinstance(router, HandheldRouter):
            self._receive_as_handheld(router, frame, now_s)
            return
        own_address, next_hop = self._context.own_address, hops[0].next_hop
        if next_hop == NEARBY_ADDRESS:
            self._repeat_nearby_packets(router, frame, now_s)
            return
        has_new_message = any(map(_is_new_message, hops))
        if not hops[0].is_upward:
            own_hops = [hop for hop in hops if hop.next_hop == own_address or self._is_on_route(router, hop)]
        elif next_hop == own_address or self._is_approaching(router, frame.sender, next_hop):
            is_open = not has_new_message or self._is_backlog_short(_OVERRUN_BYTES, now_s)
            own_hops = [
                hop for hop in hops if is_open or not _is_new_message(hop) or self._is_duplicate(hop, now_s)
            ]
        else:
            is_refusable = has_new_message and not hops[0].packet.is_emergency
            peers = self._peers if router.has_own_uplink else None
            is_passed = peers and peers.pass_frame(data, next_hop, is_refusable, now_s)
            # In a dense district, every gateway would acknowledge every relay's frame.
            if (
                is_passed
                and self._is_whole(frame)
                and not (frame.advertisement and router.neighbors.is_dense)
            ):
                self._link.acknowledge_frame(frame, now_s)
            return
        accepted_count = sum(self._accept_hop(router, hop, frame, now_s) for hop in own_hops)
        if accepted_count == len(hops) and (next_hop == own_address or self._is_whole(frame)):
            self._link.acknowledge_frame(frame, now_s)

    def accept_hops(self, frame: Frame, now_s: float) -> bool:
        """Queue each packet of `frame` at a relay, regardless of its backlog. Return whether all fit."""
        router = self._router
        assert isinstance(router, RelayRouter)
        return sum(self._accept_hop(router, hop, frame, now_s) for hop in frame.hops) == len(frame.hops)

    def receive_passed_frame(self, frame: Frame, now_s: float) -> None:
        """Take the packets of an upward `frame` of this tree, which another gateway has overheard."""
        router = self._router
        assert isinstance(router, RelayRouter)
        hops = [hop for hop in frame.hops if hop.is_upward and router.tree.find_path(hop.next_hop)]
        accepted_count = sum(self._accept_hop(router, hop, frame, now_s) for hop in hops)
        if hops and accepted_count == len(hops) and self._is_whole(frame):
            self._link.feedback.add_ack(frame.sender, frame.frame_id, math.inf, now_s)

    @staticmethod
    def _is_whole(frame: Frame) -> bool:
        """Return whether the next hop of `frame` may be skipped. Each relay must learn from reports."""
        return frame.advertisement is None or not any(hop.packet.kind in _CONTROL_KINDS for hop in frame.hops)

    @staticmethod
    def _is_approaching(router: RelayRouter, sender: int, next_hop: int) -> bool:
        """Return whether an upward hop leads toward this relay. A secondary route can lead away from it."""
        path = router.tree.find_path(next_hop)
        return bool(path) and sender not in path

    def _is_on_route(self, router: RelayRouter, hop: Hop) -> bool:
        """Return whether the downward `hop` is for an ancestor, which would pass it on to this relay."""
        is_below = hop.relay == self._context.own_address or router.tree.find_path(hop.relay)
        return (
            bool(is_below)
            and hop.next_hop != hop.packet.destination
            and not router.tree.find_path(hop.next_hop)
        )

    def _repeat_nearby_packets(self, router: RelayRouter, frame: Frame, now_s: float) -> None:
        """Without an uplink, the handhelds of the cell are the only ones who can help."""
        for hop in frame.hops if frame.advertisement is None and not router.has_uplink else ():
            if is_broadcast_part(hop.packet):
                self.send_packets([hop.packet._replace(source=UPLINK_ADDRESS)], False, now_s)

    def _receive_as_handheld(self, router: HandheldRouter, frame: Frame, now_s: float) -> None:
        link, own_address = self._link, self._context.own_address
        for packet, next_hop, is_upward, _, attempt_id in frame.hops:
            if packet.kind is PacketKind.PROOF:
                if own_address not in list_recipients(packet):
                    continue
                link.record_proof(frame, now_s)
            elif packet.destination not in (own_address, NEARBY_ADDRESS) and (
                is_upward or not is_broadcast_part(packet)
            ):
                continue
            # A teammate's packet is often overheard on its way up, before it comes down with another id.
            key = _compute_key(packet, False, attempt_id)
            if (age_s := self._get_age_s(packet, key, now_s)) == math.inf:
                self._duplicates.add_key(key, now_s)
                self._deliver_whole_packet(packet, now_s)
            elif next_hop == own_address:
                link.resend_proofs(packet.source, age_s, now_s)
            if next_hop != own_address:
                continue
            if packet.kind is not PacketKind.PROOF:
                link.acknowledge_frame(frame, now_s)
            if frame.advertisement:
                router.record_ack(0, frame.sender, now_s)
                if packet.kind is PacketKind.PROOF:  # It follows the route of its message.
                    router.neighbors.record_ack(frame.sender)

    def _compute_hop_key(self, hop: Hop) -> bytes:
        """A copy that names another relay is new, because the route of its reply differs.

        So is one that went toward a failed root and comes back on its way to another.
        """
        assert isinstance(self._router, RelayRouter)
        salt = hop.relay << 8 | self._router.path_version * hop.is_upward
        return _compute_key(hop.packet, hop.is_upward, hop.attempt_id, salt)

    def _is_duplicate(self, hop: Hop, now_s: float) -> bool:
        return self._duplicates.contains_key(self._compute_hop_key(hop), now_s)

    def _accept_hop(self, router: RelayRouter, hop: Hop, frame: Frame, now_s: float) -> bool:
        packet, key = hop.packet, self._compute_hop_key(hop)
        age_s = self._get_age_s(packet, key, now_s)
        is_from_handheld = packet.kind is PacketKind.MESSAGE and frame.advertisement is None
        if is_from_handheld and (frame.is_retry or age_s < math.inf):
            self._link.resend_proofs(packet.source, age_s if age_s < math.inf else 0, now_s)
        if age_s < math.inf:
            return True
        has_returned = not hop.is_upward and self._is_duplicate(
            hop._replace(is_upward=True, relay=router.find_relay(packet.source)), now_s
        )
        for handheld in router.learn_hop(hop, frame.sender, has_returned):
            self._link.redirect_packets(handheld, hop.relay, now_s)
            if not router.parent and router.can_turn_packet(handheld):
                self._turn_waiting_packets(router, handheld, now_s)
        if hop.is_upward:
            is_accepted = self._route_upward_packet(router, hop, frame.frame_id, now_s)
        elif packet.destination == self._context.own_address:
            is_accepted = self._deliver_whole_packet(packet, now_s)
        else:
            is_accepted = self._link.enqueue_hops([hop], now_s, frame.frame_id)
        if is_accepted:
            self._duplicates.add_key(key, now_s)
        # Retries on this hop would take airtime from other packets, so its source repeats a bulk packet.
        return is_accepted or packet.is_bulk

    def _turn_waiting_packets(self, router: RelayRouter, handheld: int, now_s: float) -> None:
        """Send down the packets that a root without an uplink has kept for lack of a route to `handheld`."""
        queue = self._link.queue
        entries = [
            entry for entry in queue.list_entries() if entry.is_upward and entry.destination == handheld
        ]
        hops = list(map(queue.read_hop, entries))
        self._link.remove_entries(entries, now_s)
        for hop in hops:
            self._route_upward_packet(router, hop, b"", now_s)

    def _route_upward_packet(self, router: RelayRouter, hop: Hop, frame_id: bytes, now_s: float) -> bool:
        packet = hop.packet
        if packet.kind is PacketKind.ROUTING:
            try:
                router.learn_report(packet.source, parse_relay_report(packet.payload))
            except MalformedPacketError:
                return True
            self.remove_reports(packet.source, now_s)
        if router.can_turn_packet(packet.destination):
            turned_hop = hop._replace(is_upward=False, relay=router.find_relay(packet.destination))
            return self._link.enqueue_hops([turned_hop], now_s)
        if router.has_own_uplink:
            return self._deliver_whole_packet(packet, now_s)
        is_outsider_packet = is_for_outsider(packet.kind, packet.destination)
        if router.has_secondary_uplink and (is_outsider_packet or packet.kind is PacketKind.ATTACH):
            if not self._deliver_whole_packet(packet, now_s):
                return False
            if is_outsider_packet and not router.tree.find_path(hop.relay):
                return True  # It came by a secondary route, whose start sends the second copy.
        elif router.has_secondary_uplink and self._context.is_handheld(packet.destination):
            # The handheld can be on either hub. A refusal must not block the copy for the parent.
            is_delivered = self._deliver_whole_packet(packet, now_s)
            if not router.tree.find_path(hop.relay):  # It came by a secondary route.
                return is_delivered
        if packet.kind in _CONTROL_KINDS and not router.parent:
            return packet.kind is PacketKind.ATTACH or self._deliver_packet(packet, now_s)
        if self._is_unroutable(packet.destination):
            router.beacons.add_paging_request(packet.destination, now_s)
        if not router.parent and is_broadcast_part(packet):
            self._deliver_whole_packet(packet, now_s)  # This tree gets it now, and the others later.
        # Without a parent, the packet waits for one or for the uplink. Without capacity or a route, its
        # sender's outbox repeats it, because a refusal would also stop the packets behind it.
        is_dispensable = self._is_unroutable(packet.destination) and not packet.is_emergency
        return self._link.enqueue_hops([hop], now_s, frame_id) or is_dispensable

    def check_dropped_updates(self, now_s: float) -> None:
        """List the cell again if an ATTACH may have been dropped, because no handheld repeats it."""
        if isinstance(self._router, RelayRouter):
            if self._had_update and self._link.drop_count != self._drop_count:
                self._router.record_lost_update(now_s)
            self._drop_count = self._link.drop_count
            self._had_update = any(
                entry.kind == PacketKind.ATTACH for entry in self._link.queue.list_entries()
            )

    def report_stalled_packets(self, now_s: float) -> None:
        """Page the handhelds that have no route, or are behind a silent child. Any relay may reach them."""
        neighbors = self._router.neighbors
        for entry in self._link.queue.list_entries():
            if isinstance(self._router, RelayRouter) and self._link.awaits_route(entry):
                self._router.request_handheld_paging([entry.destination], now_s)
            child = None if entry.is_upward else neighbors.get_neighbor(entry.next_hop)
            if (
                child
                and entry.attempt_count >= _STALLED_ATTEMPT_COUNT
                and self._context.is_handheld(entry.destination)
                and now_s - child.heard_s > compute_age_s(entry.queued_stamp, now_s) > _STALLED_AGE_S
            ):
                self._router.record_unreachable(entry.destination, now_s)

    def repeat_accepted_messages(self, now_s: float) -> None:
        """Start a new attempt for each message that awaits its proof, because its route has been replaced."""
        entries = self._link.list_entries(EntryState.ACCEPTED)
        if entries and self._router.is_detour():  # These need no uplink, so they are probably only delayed.
            entries = [entry for entry in entries if not self._context.is_handheld(entry.destination)]
        packets = list(map(self._link.queue.read_packet, entries))
        self._link.remove_entries(entries, now_s)
        for packet in packets:
            self.send_packets([packet], True, now_s)
            self._link.expect_proof(compute_digest(packet, True))

    def remove_reports(self, source: int, now_s: float) -> None:
        """Discard the queued reports of `source`, which are outdated."""
        entries = self._link.queue.list_entries()
        reports = [entry for entry in entries if (entry.kind, entry.source) == (PacketKind.ROUTING, source)]
        self._link.remove_entries(reports, now_s)

    def deliver_waiting_packets(self, now_s: float) -> None:
        """Pass the queued upward packets to the uplink, which has just become available."""
        queue = self._link.queue
        entries = [entry for entry in queue.list_entries() if entry.is_upward]
        packets = list(map(queue.read_packet, entries))
        self._link.remove_entries(entries, now_s)
        for packet in packets:
            self._deliver_whole_packet(packet, now_s)

    def _deliver_whole_packet(self, packet: Packet, now_s: float) -> bool:
        if packet.kind is not PacketKind.FRAGMENT:
            return self._deliver_packet(packet, now_s)
        try:
            whole = self._reassembler.add_fragment(packet)
        except MalformedPacketError:
            return True
        if whole is not None:
            if not self._deliver_packet(whole, now_s):
                return False
            self._reassembler.discard_transfer(packet)
        return True
