"""What a node does with the packets in a frame: deliver, forward or ignore them."""

import math
from collections.abc import Callable

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.broadcast import is_broadcast_part
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.fragments import Reassembler
from ridgemesh.radio.frame import Frame, Hop
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.link.queue import NO_FRAME_ID, EntryState, compute_age_s, compute_digest
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.tables import RecentKeys
from ridgemesh.radio.wire.proofs import list_recipients
from ridgemesh.radio.wire.routing_items import parse_relay_report

DUPLICATE_LIFETIME_S = 25.0

_DUPLICATE_COUNT = 64
_CONTROL_KINDS = PacketKind.ATTACH, PacketKind.ROUTING
_CONTROL_DUPLICATE_LIFETIME_S = 50.0
_BATCH_INTERVAL_S = 15.0
_STALLED_AGE_S = 15.0
_STALLED_SILENCE_S = 60.0


class Forwarder:
    """`deliver_packet` gets each whole packet that ends here, and returns False to refuse it for now."""

    def __init__(
        self,
        context: RadioContext,
        router: HandheldRouter | RelayRouter,
        link: LinkLayer,
        deliver_packet: Callable[[Packet, float], bool],
    ) -> None:
        self._context = context
        self._router = router
        self._link = link
        self._deliver_packet = deliver_packet
        self._batch_due_s = -math.inf
        self._had_update, self._drop_count = False, 0  # At the last check.
        self._reassembler = Reassembler(context.arena)
        self._duplicates = RecentKeys(
            context.arena, "radio_duplicates", _DUPLICATE_COUNT, DUPLICATE_LIFETIME_S
        )

    def receive_hops(
        self, frame: Frame, margin_db: float | None, duplicate_lifetime_s: float, now_s: float
    ) -> None:
        """Take this node's packets from `frame`, and acknowledge it unless one of them is refused."""
        router = self._router
        if isinstance(router, HandheldRouter):
            self._receive_as_handheld(router, frame, now_s)
            return
        own_address = self._context.own_address
        if frame.advertisement and self._link.queue.used_bytes:
            self._remove_forwarded_packets(frame, now_s)
        is_anycast = router.accepts_anycast(frame, margin_db)
        # A parent that overhears a packet for its child takes it, and its acknowledgement tells the child.
        hops = [
            hop
            for hop in frame.hops
            if hop.next_hop == own_address
            or (hop.is_upward and router.tree.get_parent(hop.next_hop) == own_address)
            or (
                is_anycast
                and hop.next_hop != hop.packet.destination
                and hop.packet.kind not in (PacketKind.FRAGMENT, PacketKind.ATTACH)
            )
        ]
        if hops and all([self._accept_hop(router, hop, frame, duplicate_lifetime_s, now_s) for hop in hops]):  # noqa: C419
            is_addressed = any(hop.next_hop == own_address for hop in hops)
            self._link.acks.add_ack(
                frame.sender if is_addressed or is_anycast else hops[0].next_hop,
                frame.frame_id,
                is_addressed,
                now_s,
            )

    def _remove_forwarded_packets(self, frame: Frame, now_s: float) -> None:
        """A packet that its next hop passes on needs no acknowledgement."""
        entries = [
            entry
            for hop in frame.hops
            if hop.next_hop != self._context.own_address
            for entry in self._link.queue.find_entries(compute_digest(hop.packet, hop.is_upward))
            if entry.next_hop == frame.sender and entry.state in (EntryState.WAITING, EntryState.SENT)
        ]
        if entries:
            self._link.remove_entries(set(entries), now_s)

    def _receive_as_handheld(self, router: HandheldRouter, frame: Frame, now_s: float) -> None:
        link, own_address = self._link, self._context.own_address
        has_inquired = link.inquiry.inquiry_count > 0
        for packet, next_hop, is_upward, _ in frame.hops:
            if not (share_count := list_recipients(packet).count(own_address)) and (
                is_upward or not is_broadcast_part(packet)
            ):
                continue
            digest = compute_digest(packet, False)
            is_duplicate = self._duplicates.contains_key(digest, now_s)
            if not is_duplicate:
                self._duplicates.add_key(digest, now_s)
                if packet.kind is PacketKind.PROOF:
                    link.inquiry.record_proof(share_count, now_s)
                self._deliver_whole_packet(packet, now_s)
            if next_hop != own_address:
                continue
            if packet.kind is PacketKind.PROOF and frame.advertisement:
                router.record_outcome(frame.sender, True, now_s)
            if is_duplicate:
                link.resend_proofs(frame.sender, 0, now_s)
            if packet.kind is not PacketKind.PROOF or packet.is_emergency or has_inquired or is_duplicate:
                link.acks.add_ack(frame.sender, frame.frame_id, True, now_s)

    def _accept_hop(
        self, router: RelayRouter, hop: Hop, frame: Frame, duplicate_lifetime_s: float, now_s: float
    ) -> bool:
        packet = hop.packet
        is_control = packet.kind in _CONTROL_KINDS
        if frame.advertisement:
            record = router.locations.get_record(packet.source)
            if hop.is_upward and record and hop.location and record.relay != hop.location.relay:
                duplicate_lifetime_s = 0  # The handheld has lost the relay through which its proof went.
            router.learn_hop(hop, frame.sender)
        digest = compute_digest(packet, hop.is_upward)
        if hop.is_upward:
            # A packet that went toward a failed root can come back on its way to another.
            salt = router.path_version
            if is_control:  # A handheld's updates differ only in their relay.
                salt |= (hop.location.relay if hop.location else 0) << 8
                duplicate_lifetime_s = _CONTROL_DUPLICATE_LIFETIME_S
            digest = (int.from_bytes(digest) ^ salt).to_bytes(len(digest))
        if self._duplicates.contains_key(digest, now_s, 0 if packet.is_emergency else duplicate_lifetime_s):
            if hop.is_upward and packet.kind is PacketKind.MESSAGE:
                self._link.resend_proofs(packet.source, 0 if frame.request else DUPLICATE_LIFETIME_S, now_s)
            return True
        if hop.is_upward:
            is_accepted = self.route_upward_packet(packet, frame.frame_id, now_s)
        elif packet.destination == self._context.own_address:
            is_accepted = self._deliver_whole_packet(packet, now_s)
        else:
            is_accepted = self._link.enqueue_packets([packet], False, now_s)
        if is_accepted and (frame.advertisement or not is_control):
            self._duplicates.add_key(digest, now_s)
        return is_accepted

    def route_upward_packet(self, packet: Packet, frame_id: bytes, now_s: float) -> bool:
        router = self._router
        if isinstance(router, HandheldRouter):
            return self._link.enqueue_packets([packet], True, now_s)
        if packet.kind is PacketKind.ROUTING:
            try:
                router.learn_report(packet.source, parse_relay_report(packet.payload))
            except MalformedPacketError:
                return True
            entries = self._link.queue.list_entries()
            older_reports = [
                entry for entry in entries if (entry.kind, entry.source) == (packet.kind, packet.source)
            ]
            self._link.remove_entries(older_reports, now_s)
        if router.can_turn_packet(packet.destination):
            return self._link.enqueue_packets([packet], False, now_s, NO_FRAME_ID)
        if router.has_own_uplink:
            return self._deliver_whole_packet(packet, now_s)
        if packet.kind in _CONTROL_KINDS and router.ends_reports(packet.source):
            return packet.kind is PacketKind.ATTACH or self._deliver_packet(packet, now_s)
        if not router.parent and self._context.is_handheld(packet.destination):
            router.beacons.add_page(packet.destination)
        # Without a parent, the packet waits for one or for the uplink.
        is_queued = self._link.enqueue_packets([packet], True, now_s, frame_id)
        if (
            packet.kind is PacketKind.ATTACH
            and router.get_working_relay(packet.source) == self._context.own_address
        ):
            self._batch_update(packet, now_s)
        return is_queued

    def _batch_update(self, packet: Packet, now_s: float) -> None:
        """Hold a handheld's update that follows another, because a failed relay causes many at once."""
        parent = self._router.neighbors.get_neighbor(self._router.parent)
        if parent is None or parent.is_scheduled:
            return
        if self._batch_due_s <= now_s:
            self._batch_due_s = max(self._batch_due_s + _BATCH_INTERVAL_S * self._context.time_scale, now_s)
        entries = self._link.queue.find_entries(compute_digest(packet, True))
        if self._batch_due_s > now_s and all(entry.state == EntryState.WAITING for entry in entries):
            self._link.reserve_entries(entries, self._batch_due_s, now_s)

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
        """Have the handhelds behind a silent child paged, because they may be in range of another relay."""
        neighbors = self._router.neighbors
        for entry in self._link.queue.list_entries():
            child = None if entry.is_upward else neighbors.get_neighbor(entry.next_hop)
            if (
                child
                and self._context.is_handheld(entry.destination)
                and now_s - child.heard_s > compute_age_s(entry.queued_stamp, now_s) > _STALLED_AGE_S
                and now_s - child.heard_s > _STALLED_SILENCE_S * self._context.time_scale
            ):
                self._router.record_unreachable(entry.destination, now_s)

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
