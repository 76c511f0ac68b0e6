"""P5 at one gateway: a reply to a contact that it forwarded must leave it again.

Admission itself is invisible from the outside, so the evidence is the reply's content on the radio, or on the
uplink (handed to a peer, or returned in a replay challenge). A missing reply is a violation unless the
observer saw a cause that can lose an admitted packet; such replies are counted by that cause.
"""

import math
from collections import Counter, defaultdict, deque
from typing import NamedTuple

from ridgemesh.backbone.member_packet import MemberPacketCodec
from ridgemesh.backbone.packet import BackbonePacket, Context, DestinationType, PacketType
from ridgemesh.crypto.identity import PUBLIC_KEY_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.key_chain import derive_district_key
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.token import truncate_mac
from ridgemesh.radio.payloads import AnnounceRequest, create_inbound_packet
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.checker.decoding import compute_reply_address
from ridgemesh.testbed.district import create_random

CONTACT_LIFETIME_S = 1800
PATH_REQUEST_LIFETIME_S = 15
REPLY_TIMEOUT_S = 120
DUPLICATE_WINDOW_S = 30
# A gateway whose queue was full transmits this much within `REPLY_TIMEOUT_S`, unless the channel is busy.
CONGESTED_TRANSMITTED_BYTES = 1000
CONGESTED_CHANNEL_SHARE = 0.5
# A gateway cannot tell an outsider's message from junk, so it bounds such airtime for each handheld.
UNTAGGED_WINDOW_S = 600
UNTAGGED_AIRTIME_S_MAX = 12

_ANNOUNCE_REQUEST = create_inbound_packet(0, AnnounceRequest(0)).payload
_ANY_OUTSIDER = -1  # An outsider's packet does not name its sender.
_RADIO_INTERRUPTIONS = ("crash", "pause", "set_links")


class Route(NamedTuple):
    """The gateway that last got a handheld's packet or registration, from which neighbor, and when."""

    gateway: str
    next_hop: int
    confirmed_at_s: float


class _Reply(NamedTuple):
    received_at_s: float
    handheld: str
    content: bytes
    exemption: str | None  # A cause of loss that was known on arrival.
    route: Route | None
    transmitted_bytes: int
    channel_airtime_s: float


class ReplyChecker:
    def __init__(self, context: CheckContext, name: str, routes: dict[int, Route]) -> None:
        self.outcomes: Counter[str] = Counter()
        self.transmitted_bytes = 0
        self.channel_airtime_s = 0.0
        self.targeted_flood_end_s = -math.inf
        self._context = context
        self._name = name
        self._routes = routes
        district = context.district
        self._names = {short_address: name for name, short_address in district.short_addresses.items()}
        self._short_addresses = {member.address: member.short_address for member in district.roster}
        self._codec = MemberPacketCodec(district.district_key, 0, create_random(0, "checker"))
        self._codec.set_district_keys([district.district_key, derive_district_key(district.authority, 1)])
        self._requesters: dict[bytes, int] = {}  # By reply address; heard on the radio.
        self._awaited: dict[bytes, tuple[int, float]] = {}  # By reply address; also forwarded.
        self._contact_times_s: dict[tuple[int, int], float] = {}  # By handheld and peer.
        self._forward_times_s: dict[bytes, float] = {}  # By content.
        self._untagged_arrivals: defaultdict[int, deque[tuple[float, float]]] = defaultdict(deque)
        self._hop_times_s: dict[tuple[int, bytes], float] = {}  # By next hop and payload.
        self._retransmission_times_s: dict[int, float] = {}  # By next hop.
        self._replies: deque[_Reply] = deque()

    def record_reply_address(self, address: bytes, handheld: int) -> None:
        self._requesters[address] = handheld

    def record_hop(self, next_hop: int, payload: bytes) -> None:
        if payload == _ANNOUNCE_REQUEST:
            return  # A gateway repeats these although they are acknowledged.
        now_s = self._context.scheduler.now_s
        if self._hop_times_s.get((next_hop, payload), -math.inf) >= now_s - REPLY_TIMEOUT_S:
            self._retransmission_times_s[next_hop] = now_s
        self._hop_times_s[next_hop, payload] = now_s

    def record_forwarded_content(self, content: bytes) -> None:
        self._forward_times_s[content] = self._context.scheduler.now_s

    def record_outbound_packet(self, packet: BackbonePacket) -> None:
        now_s = self._context.scheduler.now_s
        self.check_deadlines()
        for reply in self._replies:
            if reply.content in packet.body:
                self.record_forwarded_content(reply.content)
        if decoded := self._codec.decode_body(packet.destination, packet.body):
            is_own_packet = decoded[0].source == decoded[1].origin  # The gateway reserves an announce slot.
            if not is_own_packet and (peer := self._short_addresses.get(packet.destination)):
                self._contact_times_s[decoded[0].source, peer] = now_s
        elif handheld := self._requesters.pop(address := compute_reply_address(packet), None):
            self._awaited[address] = handheld, now_s
            if packet.destination_type is DestinationType.SINGLE:
                self._contact_times_s[handheld, _ANY_OUTSIDER] = now_s

    def record_inbound_packet(self, packet: BackbonePacket) -> None:
        if packet.packet_type is PacketType.DATA and packet.destination in self._short_addresses:
            handheld = self._short_addresses[packet.destination]
            decoded = self._codec.decode_body(packet.destination, packet.body)
            peer, content = (
                (decoded[0].source, decoded[0].payload)
                if decoded
                else (_ANY_OUTSIDER, truncate_mac(packet.body))
            )
            contact_s = self._contact_times_s.get((handheld, peer), -math.inf)
            exemption = None if decoded else self._charge_untagged_packet(handheld, packet)
            self._expect_reply(handheld, content, contact_s, exemption=exemption)
        elif packet.destination in self._awaited and packet.context != Context.KEEPALIVE:
            handheld, contact_s = self._awaited[packet.destination]
            if packet.destination_type is DestinationType.LINK:
                self._expect_reply(handheld, packet.body, contact_s)
            elif packet.packet_type is PacketType.ANNOUNCE:
                self._expect_reply(
                    handheld, packet.body[:PUBLIC_KEY_BYTES], contact_s, PATH_REQUEST_LIFETIME_S
                )
            else:
                self._expect_reply(handheld, packet.body[-SIGNATURE_BYTES:], contact_s)
            if packet.destination_type is not DestinationType.LINK or packet.context == Context.LINK_CLOSE:
                del self._awaited[packet.destination]

    def check_deadlines(self) -> None:
        while (
            self._replies
            and self._replies[0].received_at_s + REPLY_TIMEOUT_S <= self._context.scheduler.now_s
        ):
            reply = self._replies.popleft()
            outcome = self._classify_reply(reply)
            self.outcomes[outcome] += 1
            if outcome == "dropped":
                detail = f"dropped a reply for {reply.handheld} that arrived at {reply.received_at_s:.2f} s"
                self._context.record_violation("P5", self._name, detail)

    def _expect_reply(
        self,
        handheld: int,
        content: bytes,
        contact_s: float,
        lifetime_s: float = CONTACT_LIFETIME_S,
        exemption: str | None = None,
    ) -> None:
        now_s = self._context.scheduler.now_s
        if now_s > contact_s + lifetime_s:
            return
        if self._is_every_copy_lost(contact_s):
            exemption = "no_replica"
        name, route = self._names[handheld], self._routes.get(handheld)
        self._replies.append(
            _Reply(now_s, name, content, exemption, route, self.transmitted_bytes, self.channel_airtime_s)
        )
        self._context.scheduler.call_at(now_s + REPLY_TIMEOUT_S, self.check_deadlines)

    def _is_every_copy_lost(self, contact_s: float) -> bool:
        """Return whether the disk was lost after `contact_s` and no peer stayed reachable since then."""
        get_end_s = self._context.get_interruption_end_s
        return get_end_s(self._name, "disk_loss") >= contact_s and (
            get_end_s(self._name, "uplink_outage") >= contact_s
            or all(
                get_end_s(name, "crash", "pause", "uplink_outage") >= contact_s
                for name in self._context.scenario.get_names(Role.GATEWAY)
            )
        )

    def _charge_untagged_packet(self, handheld: int, packet: BackbonePacket) -> str | None:
        """Add `packet` to `handheld`'s untagged airtime, and return the exemption that applies."""
        now_s = self._context.scheduler.now_s
        arrivals = self._untagged_arrivals[handheld]
        arrivals.append((now_s, self._context.scenario.radio.get_airtime_s(len(packet.encode()))))
        while arrivals[0][0] < now_s - UNTAGGED_WINDOW_S:
            arrivals.popleft()
        if now_s <= self.targeted_flood_end_s + UNTAGGED_WINDOW_S:
            return "targeted_flood"
        return (
            "outsider_share" if sum(airtime_s for _, airtime_s in arrivals) > UNTAGGED_AIRTIME_S_MAX else None
        )

    def _classify_reply(self, reply: _Reply) -> str:
        context, route = self._context, reply.route
        if self._forward_times_s.get(reply.content, -math.inf) >= reply.received_at_s - DUPLICATE_WINDOW_S:
            return "forwarded"
        # A restart before the reply's arrival is no exemption.
        if context.get_interruption_end_s(self._name, *_RADIO_INTERRUPTIONS) > reply.received_at_s:
            return "gateway_down"
        if route is None or route.gateway != self._name:
            return "moved"
        if any(
            context.get_interruption_end_s(name, *_RADIO_INTERRUPTIONS) >= route.confirmed_at_s
            for name in (reply.handheld, self._names[route.next_hop])
        ):
            return "route_down"
        if reply.exemption:
            return reply.exemption
        if (
            self.transmitted_bytes - reply.transmitted_bytes >= CONGESTED_TRANSMITTED_BYTES
            or self.channel_airtime_s - reply.channel_airtime_s >= CONGESTED_CHANNEL_SHARE * REPLY_TIMEOUT_S
        ):
            return "congested"
        midpoint_s = reply.received_at_s + REPLY_TIMEOUT_S / 2
        if self._retransmission_times_s.get(route.next_hop, -math.inf) >= midpoint_s:
            return "link_backoff"
        return "dropped"
