"""Feeds the bytes on both sides of each gateway to the P4 and P5 checks.

Of a frame, the checks read only the sender, the packets and their next hops. They know no acknowledgements.
"""

from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from copy import deepcopy
from itertools import chain
from typing import Any

from ridgemesh.backbone.packet import BackbonePacket, Context
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.payloads import PREFIX_BYTES, LinkData, PathAnnounce
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.certificate import parse_certificate
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.radio.wire.frame import extract_packets, parse_frame
from ridgemesh.radio.wire.routing_items import parse_relay_report
from ridgemesh.testbed.checker.aggregates import ShareIndex
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.checker.custody import CustodyChecker
from ridgemesh.testbed.checker.decoding import (
    FragmentCollector,
    MentionDecoder,
    decode_payload,
    extract_content,
    list_local_addresses,
)
from ridgemesh.testbed.checker.leaks import LeakChecker, ReplyAddresses
from ridgemesh.testbed.checker.member_channel import ChannelPacket, MemberChannelDecoder
from ridgemesh.testbed.checker.radio_load import STATUS_AGE_MAX_S
from ridgemesh.testbed.checker.readiness import ReadinessChecker
from ridgemesh.testbed.checker.replies import ReplyChecker
from ridgemesh.testbed.scenario.model import FloodEvent
from ridgemesh.testbed.sim.load import compute_marker

_RECENT_FRAME_COUNT = 256  # Far more than one gateway decodes while a frame crosses the backbone.


class _GatewayObserver:
    def __init__(self, context: CheckContext, name: str, reply_addresses: ReplyAddresses) -> None:
        self.leaks = LeakChecker(context, name, reply_addresses)
        self.readiness = ReadinessChecker(context, name)
        self.recent_frames: deque[bytes] = deque(maxlen=_RECENT_FRAME_COUNT)
        self.received_fragments = FragmentCollector()
        self.transmitted_fragments = FragmentCollector()


class BoundaryChecker:
    """Implements `UplinkObserver`. `record_arrival` gets the gateway, packet and time of members' packets."""

    def __init__(
        self, context: CheckContext, record_arrival: Callable[[str, Packet, float], None] | None = None
    ) -> None:
        self._record_arrival = record_arrival
        self._context = context
        self._channel = MemberChannelDecoder(context.district)
        self._replies = ReplyChecker(context)
        self._mentions = MentionDecoder(context.district.authority.public_key)
        self._shares = ShareIndex()
        self._custody = CustodyChecker(context)
        self._reply_addresses: ReplyAddresses = defaultdict(set)
        self._gateways = {
            name: _GatewayObserver(context, name, self._reply_addresses)
            for name in context.scenario.get_names(Role.GATEWAY)
        }
        self._gateways_by_address = {
            context.district.short_addresses[name]: gateway for name, gateway in self._gateways.items()
        }
        self._load_targets: dict[bytes, str | None] = {compute_marker(None): None}  # By marker.
        # By frame of a gateway: the destination and content of each packet that it completes.
        self._frame_contents: dict[bytes, set[tuple[int, bytes]]] = {}

    def record_guest(self, name: str, identity: Identity, certificate: bytes) -> None:
        """Record that the handheld `name` runs with `identity` from now on, as the guest of `certificate`."""
        district = self._context.district
        district.roster.store_certificate(certificate)
        district.identities[name] = identity
        district.short_addresses[name] = parse_certificate(certificate).member.short_address
        self._replies.contacts.add_handheld(name)

    def record_flood(self, event: FloodEvent) -> None:
        if target := event.target:
            self._load_targets[compute_marker(self._context.district.identities[target].address)] = target
            if event.kind in ("data", "link_request"):
                self._replies.record_flood(target, event.at_s + event.duration_s)

    def record_replayed_announce(self, announce: BackbonePacket) -> None:
        """A flood gives every gateway this genuine packet, which can answer a handheld's path request."""
        for gateway in self._gateways.values():
            gateway.leaks.record_inbound_packet(announce.destination, ChannelPacket(announce.body))

    def record_status(self, name: str, status: dict[str, Any]) -> None:
        self._gateways[name].readiness.record_status(status)
        self._gateways[name].readiness.check_deadline()
        self.record_backlog(name, status["backlog"], STATUS_AGE_MAX_S)

    def record_backlog(self, name: str, backlog: dict[str, Any], age_max_s: float) -> None:
        """Record the `backlog` of a gateway's status, which is at most `age_max_s` old."""
        self._replies.record_backlog(name, backlog, age_max_s)

    def record_uplink_packet(self, name: str, packet: BackbonePacket, is_outbound: bool) -> None:
        decoded = self._channel.decode_packet(packet)
        self._custody.record_uplink_packet(name, decoded.member_packet, is_outbound)
        origin = self._gateways[name] if is_outbound else self._gateways_by_address.get(decoded.origin)
        # A frame that a gateway has overheard and passes on is no hand-over of a reply that it has queued.
        recent_frames = origin.recent_frames if origin and decoded.is_radio_message else ()
        passed_frames = list(filter(decoded.plaintext.endswith, recent_frames))
        if is_outbound:
            self._gateways[name].readiness.record_outbound_packet(packet)
            if not passed_frames:
                self._replies.record_outbound_packet(name, packet, decoded)
        else:
            self._shares.record_packet(decoded.member_packet)
            if decoded.member_packet and self._record_arrival:
                self._record_arrival(name, decoded.member_packet, self._context.scheduler.now_s)
            self._gateways[name].leaks.record_inbound_packet(packet.destination, decoded)
            if not passed_frames:
                self._replies.record_inbound_packet(name, packet, decoded)
            for frame in passed_frames:  # Each is as good a mention as one heard here.
                with suppress(MalformedPacketError):
                    self._record_mentions(name, frame)

    def record_reception(self, name: str, frame: bytes) -> None:
        for destination, content in self._frame_contents.get(frame, ()):
            address = self._context.district.short_addresses[name]
            is_router = self._context.scenario.roles[name] is not Role.HANDHELD
            # A relay that only overhears a frame forwards nothing of it.
            is_next_hop = is_router and any(hop.next_hop == address for hop in parse_frame(frame).hops)
            if is_next_hop or address == destination:
                self._replies.record_decoded_content(content)
        if name in self._gateways:
            with suppress(MalformedPacketError):
                self._record_mentions(name, frame)
                self._gateways[name].recent_frames.append(frame)

    def record_transmission(self, name: str, frame: bytes) -> None:
        context = self._context
        airtime_s = context.scenario.radio.get_airtime_s(len(frame))
        for neighbor in self._gateways.keys() & context.topology.neighbors[name]:
            if context.frequencies[neighbor] == context.frequencies[name]:  # No other frame delays its modem.
                self._replies.loads[neighbor].record_frame(airtime_s, False, context.scheduler.now_s)
        if gateway := self._gateways.get(name):
            self._replies.loads[name].record_frame(airtime_s, True, context.scheduler.now_s)
            gateway.leaks.check_frame(frame, self._load_targets)
            try:
                self._check_packets(name, frame)
            except MalformedPacketError:
                context.record_violation("P4", name, "transmitted a frame that is not in the radio format")

    def record_discarded_frames(self, name: str, frames: list[bytes]) -> None:
        """Record the `frames` that were waiting in the modem of `name` when it lost its power."""
        if frames and (gateway := self._gateways.get(name)):
            fragments = deepcopy(gateway.transmitted_fragments)
            with suppress(MalformedPacketError):
                for item in chain.from_iterable(map(extract_packets, frames)):
                    for _, content in self._list_contents(item, fragments):
                        self._replies.record_discarded_content(name, content)

    def check_deadlines(self) -> None:
        for gateway in self._gateways.values():
            gateway.readiness.check_deadline()
        self._replies.check_deadlines()

    def count_reply_outcomes(self) -> dict[str, int]:
        return self._replies.count_outcomes()

    def _list_relays(self, frame: bytes) -> list[int]:
        """Return the relays that the upward packets of `frame` name, as their first or in a report."""
        addresses = []
        for packet, _, is_upward, relay, _ in parse_frame(frame).hops:
            addresses += [relay] * is_upward
            if is_upward and packet.kind is PacketKind.ROUTING:
                with suppress(MalformedPacketError):
                    report = parse_relay_report(packet.payload)
                    addresses += report.parent, *report.children
        return [
            address
            for address in addresses
            if self._context.district.roster.get_role(address) in ROUTER_ROLES
        ]

    def _record_mentions(self, name: str, frame: bytes) -> None:
        gateway, received_payloads = self._gateways[name], self._replies.contacts.radio_payloads[name]
        gateway.leaks.mentioned_short_addresses.update(self._list_relays(frame), [parse_frame(frame).sender])
        for item in extract_packets(frame):
            gateway.leaks.mentioned_short_addresses.update(list_local_addresses(item))
            received_payloads.add(item.payload)
            if packet := gateway.received_fragments.add_packet(item):
                self._custody.record_radio_packet(name, packet)
                # A gateway that relays an aggregate proof can resend it with the shares in another order.
                received_payloads.update(
                    part.payload for part in [packet, *self._shares.split_packet(packet)]
                )
                for address in self._mentions.list_reply_addresses(packet):
                    self._reply_addresses[packet.source, address[:PREFIX_BYTES]].add(address)
                    self._replies.contacts.record_reply_address(name, address, packet.source)
                payload = decode_payload(packet)
                if isinstance(payload, LinkData) and payload.context == Context.LINK_CLOSE:
                    self._replies.contacts.record_link_close(name, packet.source, payload.link_prefix)

    def _list_contents(self, item: Packet, fragments: FragmentCollector) -> list[tuple[Packet, bytes]]:
        """Return each packet that a gateway's `item` completes, with its content on the backbone."""
        whole_packet, contents = fragments.add_packet(item), []
        for packet in self._shares.split_packet(whole_packet) if whole_packet else ():
            payload = decode_payload(packet)
            content = payload.public_key if isinstance(payload, PathAnnounce) else extract_content(packet)
            contents.append((packet, content))
        return contents

    def _check_packets(self, name: str, frame: bytes) -> None:
        gateway, received_payloads = self._gateways[name], self._replies.contacts.radio_payloads[name]
        for item in extract_packets(frame):
            self._replies.loads[name].transmitted_at_s = self._context.scheduler.now_s
            for packet, content in self._list_contents(item, gateway.transmitted_fragments):
                self._replies.record_transmitted_content(content)
                self._frame_contents.setdefault(frame, set()).add((packet.destination, content))
                is_stored = self._custody.check_transmission(name, packet)
                if is_stored or received_payloads.isdisjoint((item.payload, packet.payload)):
                    gateway.leaks.check_packet(packet, self._load_targets, is_stored)
