"""Feeds the bytes on both sides of each gateway to its P4 and P5 checks."""

import math
from collections import Counter, deque
from contextlib import suppress
from random import Random
from typing import Any

from ridgemesh.backbone.packet import BackbonePacket
from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.key_chain import derive_district_key
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.authentication import FrameAuthenticator, Freshness
from ridgemesh.radio.beacon import Beacon, parse_beacon
from ridgemesh.radio.clock import MeshClock, compute_time_scale
from ridgemesh.radio.frame import ACK_BYTES, ControlType, Frame, parse_frame
from ridgemesh.radio.payloads import PathAnnounce, PathRequest
from ridgemesh.radio.queue import compute_digest
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.checker.decoding import (
    FragmentCollector,
    MentionDecoder,
    decode_payload,
    extract_content,
    list_local_addresses,
)
from ridgemesh.testbed.checker.leaks import LeakChecker
from ridgemesh.testbed.checker.replies import ACK_DELAY_MAX_S, Arrival, ReplyChecker, Route
from ridgemesh.testbed.load import compute_marker
from ridgemesh.testbed.scenario import FloodEvent


class _GatewayObserver:
    def __init__(
        self,
        context: CheckContext,
        name: str,
        routes: dict[int, Route],
        arrivals: deque[Arrival],
        path_requests: set[tuple[int, bytes]],
    ) -> None:
        self.leaks = LeakChecker(context, name, path_requests)
        self.replies = ReplyChecker(context, name, routes, arrivals)
        self.mentions = MentionDecoder()
        self.received_payloads: set[bytes] = set()
        self.received_fragments = FragmentCollector()
        self.transmitted_fragments = FragmentCollector()
        self.nonce_exchanged_at_s = -math.inf
        self._short_address = context.district.short_addresses[name]
        self._beacons: dict[int, Beacon] = {}  # The latest, by sender.
        district, time_scale = context.district, compute_time_scale(context.scenario.radio)
        self._clock = MeshClock(Random(0), False, 0)  # It follows the gateway's own beacons.
        self._authenticator = FrameAuthenticator(district.district_key, self._clock, Arena(4096), time_scale)
        self._authenticator.set_district_keys(
            [district.district_key, derive_district_key(district.authority, 1)]
        )
        # By next hop and ack: the time of the latest transmission, and the contents that the ack covers.
        self.unacknowledged_contents: dict[tuple[int, bytes], tuple[float, list[bytes]]] = {}
        # By ack: the arrival time and the handhelds of a packet that `can_learn_from` could not verify.
        self.unverified_attachments: dict[bytes, tuple[float, list[int]]] = {}

    def record_beacon(self, frame: Frame, now_s: float) -> None:
        if body := frame.controls.get(ControlType.BEACON):
            beacon = self._beacons[frame.sender] = parse_beacon(body)
            if frame.sender == self._short_address:
                self._clock.adopt_timebase(beacon.timebase_id, beacon.mesh_time_s, now_s)
            if beacon.nonces:
                self.nonce_exchanged_at_s = now_s

    def record_sent_acks(self, frame: Frame, now_s: float) -> None:
        """An ack shows that the gateway verified a frame, in a timebase that no beacon has shown yet."""
        own = self._beacons.get(self._short_address)
        for ack in frame.acks:
            received_at_s, handhelds = self.unverified_attachments.pop(ack, (-math.inf, []))
            if own and own.has_uplink and not own.ancestors and now_s <= received_at_s + ACK_DELAY_MAX_S:
                self.replies.record_attachments(handhelds)

    def can_learn_from(self, sender: int, frame_bytes: bytes, now_s: float) -> bool:
        """A gateway without its uplink is only a relay, and none can verify a frame of another timebase."""
        own = self._beacons.get(self._short_address)
        if own is None:
            return True
        if own.ancestors or not own.has_uplink:
            return False
        if sender in self._beacons:
            return self._beacons[sender].timebase_id == own.timebase_id
        return self._authenticator.check_frame(frame_bytes, now_s) is Freshness.CURRENT


class BoundaryChecker:
    """Implements `UplinkObserver`."""

    def __init__(self, context: CheckContext) -> None:
        self._context = context
        self._routes: dict[int, Route] = {}  # By the handheld's short address.
        self._path_requests: set[tuple[int, bytes]] = set()  # Requester and address, at any gateway.
        arrivals: deque[Arrival] = deque()
        self._gateways = {
            name: _GatewayObserver(context, name, self._routes, arrivals, self._path_requests)
            for name in context.scenario.get_names(Role.GATEWAY)
        }
        self._load_targets: dict[bytes, str | None] = {compute_marker(None): None}  # By marker.

    def record_flood(self, event: FloodEvent) -> None:
        if event.target is None:
            return
        self._load_targets[compute_marker(self._context.district.identities[event.target].address)] = (
            event.target
        )
        if self._context.scenario.roles[event.target] is not Role.HANDHELD or event.kind not in (
            "data",
            "link_request",
        ):
            return
        handheld = self._context.district.short_addresses[event.target]
        for gateway in self._gateways.values():
            gateway.replies.record_flood(handheld, event.at_s + event.duration_s)

    def record_status(self, name: str, status: dict[str, Any]) -> None:
        self._gateways[name].replies.record_status(status)

    def record_uplink_packet(self, name: str, packet: BackbonePacket, is_outbound: bool) -> None:
        gateway = self._gateways[name]
        if is_outbound:
            gateway.replies.record_outbound_packet(packet)
        else:
            gateway.leaks.record_inbound_packet(packet)
            gateway.replies.record_inbound_packet(packet)

    def record_reception(self, name: str, frame_bytes: bytes) -> None:
        gateway = self._gateways.get(name)
        if gateway is None:
            return
        with suppress(MalformedPacketError):
            frame = parse_frame(frame_bytes)
            gateway.record_beacon(frame, self._context.scheduler.now_s)
            # After a restart, every frame may be a recording until a beacon has echoed a nonce.
            is_verifiable = gateway.nonce_exchanged_at_s >= self._context.get_interruption_end_s(
                name, "crash"
            )
            gateway.leaks.mentioned_short_addresses.add(frame.sender)
            for ack in frame.acks:
                if transmission := gateway.unacknowledged_contents.pop((frame.sender, ack), None):
                    gateway.replies.record_ack(*transmission)
            attached = []
            for hop in frame.hops:
                local_addresses = list_local_addresses(hop.packet)
                gateway.leaks.mentioned_short_addresses.update(local_addresses)
                if is_verifiable and hop.next_hop == self._context.district.short_addresses[name]:
                    route = Route(name, frame.sender, self._context.scheduler.now_s)
                    self._routes.update(dict.fromkeys(local_addresses, route))
                    attached += local_addresses
                if packet := gateway.received_fragments.add_packet(hop.packet):
                    gateway.received_payloads.add(packet.payload)
                    if isinstance(payload := decode_payload(packet), PathRequest):
                        self._path_requests.add((packet.source, payload.address))
                    for address in gateway.mentions.list_reply_addresses(packet):
                        gateway.leaks.record_reply_address(address)
                        gateway.replies.record_reply_address(address, packet.source)
                gateway.received_payloads.add(hop.packet.payload)
            if attached and gateway.can_learn_from(frame.sender, frame_bytes, self._context.scheduler.now_s):
                gateway.replies.record_attachments(attached)
            elif attached:
                for packet, _, is_upward in frame.hops:
                    ack = compute_digest(packet, is_upward)[:ACK_BYTES]
                    gateway.unverified_attachments[ack] = self._context.scheduler.now_s, attached

    def record_transmission(self, name: str, frame: bytes) -> None:
        airtime_s = self._context.scenario.radio.get_airtime_s(len(frame))
        for neighbor in self._gateways.keys() & self._context.neighbors[name]:
            self._gateways[neighbor].replies.channel_airtime_s += airtime_s
        gateway = self._gateways.get(name)
        if gateway is None:
            return
        gateway.replies.channel_airtime_s += airtime_s
        gateway.leaks.check_frame(frame, self._load_targets)
        try:
            parsed_frame = parse_frame(frame)
            gateway.record_beacon(parsed_frame, self._context.scheduler.now_s)
            gateway.record_sent_acks(parsed_frame, self._context.scheduler.now_s)
            slot_contents: dict[int, list[bytes]] = {}  # By next hop, whose one ack covers them all.
            for item, next_hop, is_upward in parsed_frame.hops:
                gateway.replies.record_hop(next_hop, item.payload)
                contents = slot_contents.setdefault(next_hop, []) if parsed_frame.is_in_slot else []
                ack = compute_digest(item, is_upward)[:ACK_BYTES]
                gateway.unacknowledged_contents[next_hop, ack] = self._context.scheduler.now_s, contents
                if packet := gateway.transmitted_fragments.add_packet(item):
                    contents.append(extract_content(packet))
                    gateway.replies.record_transmitted_content(contents[-1])
                    if isinstance(payload := decode_payload(packet), PathAnnounce):
                        gateway.replies.record_forwarded_content(payload.public_key)
                    if gateway.received_payloads.isdisjoint((item.payload, packet.payload)):
                        gateway.leaks.check_packet(packet, self._load_targets)
        except MalformedPacketError:
            self._context.record_violation("P4", name, "transmitted a frame that is not in the radio format")

    def check_deadlines(self) -> None:
        for gateway in self._gateways.values():
            gateway.replies.check_deadlines()

    def count_reply_outcomes(self) -> dict[str, int]:
        return dict(sum((gateway.replies.outcomes for gateway in self._gateways.values()), Counter[str]()))
