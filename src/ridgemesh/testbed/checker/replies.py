"""P5 at one gateway: a reply to a contact that it forwarded must leave it again.

Admission itself is invisible from the outside, so the evidence is the reply's content on the radio, or on the
uplink (handed to a peer, or returned in a replay challenge), or in the queue that the gateway's status lists.
A missing reply is a violation unless the observer saw a cause that can lose an admitted packet; such replies
are counted by that cause.
"""

import math
from collections import Counter, deque
from typing import Any, NamedTuple

from ridgemesh.backbone.member_packet import CONTROL_SOURCE, MemberPacketCodec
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
ACK_DELAY_MAX_S = 150  # A node keeps an acknowledgement for up to 134 s, and its modem can add 15 s.
FORWARDING_DELAY_MAX_S = 10
QUEUE_LIFETIME_MIN_S = 75  # From the arrival of a packet's latest copy.
STATUS_AGE_MAX_S = 10  # A process's status may describe a time this long before it is recorded.
# A queue refuses packets from 1,000 bytes on, of which each packet's header takes 22.
QUEUE_ENTRY_BYTES = 22
CONGESTED_BACKLOG_BYTES = 700
CONGESTED_CHANNEL_SHARE = 0.5
# A gateway cannot tell an outsider's message from junk, so it bounds such airtime for each handheld.
UNTAGGED_SHARE = 0.02
UNTAGGED_BURST_S = 12
LINK_ACCEPT_BYTES = 132
PEER_RECOVERY_S = 60  # After an interruption, a peer reconnects and refreshes its replicas within this time.

_ANNOUNCE_REQUESTS = {create_inbound_packet(0, AnnounceRequest(value)).payload for value in range(256)}
_ANY_OUTSIDER = -1  # An outsider's packet does not name its sender.
_RADIO_INTERRUPTIONS = ("crash", "pause", "set_links")


class Route(NamedTuple):
    """The gateway that last got a handheld's packet or registration, from which neighbor, and when."""

    gateway: str
    next_hop: int
    confirmed_at_s: float


class Arrival(NamedTuple):
    """A recent packet for a handheld at any gateway, which may forward it to the serving gateway."""

    gateway: str
    received_at_s: float
    handheld: int
    peer: int
    content: bytes


class _Reply(NamedTuple):
    received_at_s: float
    handheld: str
    content: bytes
    exemption: str | None  # A cause of loss that was known on arrival.
    route: Route | None
    channel_airtime_s: float
    is_path_response: bool


class ReplyChecker:
    def __init__(
        self, context: CheckContext, name: str, routes: dict[int, Route], arrivals: deque[Arrival]
    ) -> None:
        self.outcomes: Counter[str] = Counter()
        self.channel_airtime_s = 0.0
        self._context = context
        self._name = name
        self._routes = routes
        self._arrivals = arrivals
        district = context.district
        self._names = {short_address: name for name, short_address in district.short_addresses.items()}
        self._short_addresses = {member.address: member.short_address for member in district.roster}
        self._codec = MemberPacketCodec(district.district_key, 0, create_random(0, "checker"))
        self._codec.set_district_keys([district.district_key, derive_district_key(district.authority, 1)])
        self._requesters: dict[bytes, int] = {}  # By reply address; heard on the radio.
        self._awaited: dict[bytes, tuple[int, float]] = {}  # By reply address; also forwarded.
        self._contact_times_s: dict[tuple[int, int], float] = {}  # By handheld and peer.
        self._attachment_times_s: dict[int, float] = {}  # By handheld.
        self._forward_times_s: dict[bytes, float] = {}  # By content.
        self._refill_times_s: dict[int, float] = {}  # By handheld: the latest end of its airtime limit.
        self._arrival_times_s: dict[bytes, float] = {}  # By content, from the uplink.
        # Each transmitted packet's time, time of arrival (minus infinity if unknown) and content.
        self._transmissions: deque[tuple[float, float, bytes]] = deque()
        self._hop_times_s: dict[tuple[int, bytes], float] = {}  # By next hop and payload.
        self._retransmission_times_s: dict[int, float] = {}  # By next hop.
        self._replies: deque[_Reply] = deque()
        self._forwarded_replies: set[_Reply] = set()
        # For each reply that a status has listed: the time of the first one that no longer did.
        self._dequeue_times_s: dict[_Reply, float] = {}
        self._listing_times_s: dict[bytes, float] = {}  # By content: the latest status that listed it.
        self._radio_refusal_counts: list[tuple[float, int]] = []  # With the time of each status.

    def record_status(self, status: dict[str, Any]) -> None:
        now_s = self._context.scheduler.now_s
        self._radio_refusal_counts.append((now_s, status["backbone"]["drops"]["radio_unavailable"]))
        for suffix in map(bytes.fromhex, status["radio"]["queued_payload_suffixes"]):
            self._listing_times_s |= {
                content: now_s for content in self._arrival_times_s if suffix in content
            }
        for reply in self._replies:
            if self._listing_times_s.get(reply.content) == now_s:
                self._dequeue_times_s[reply] = math.inf
            elif reply in self._dequeue_times_s:
                self._dequeue_times_s[reply] = min(self._dequeue_times_s[reply], now_s)

    def record_ack(self, transmitted_at_s: float, contents: list[bytes]) -> None:
        """Cover earlier arrivals only: a gateway merges a retry into its unacknowledged copy."""
        radio = self._context.scenario.radio
        deadline_s = transmitted_at_s + ACK_DELAY_MAX_S + 2 * radio.get_airtime_s(radio.mtu_bytes)
        if self._context.scheduler.now_s <= deadline_s:
            self._forwarded_replies.update(reply for reply in self._replies if reply.content in contents)
            # The packets have occupied the queue until now, unless a restart emptied it.
            if transmitted_at_s >= self._context.get_interruption_end_s(self._name, "crash"):
                now_s = self._context.scheduler.now_s
                self._transmissions.extend((now_s, transmitted_at_s, content) for content in contents)

    def record_attachments(self, handhelds: list[int]) -> None:
        self._attachment_times_s |= dict.fromkeys(handhelds, self._context.scheduler.now_s)

    def record_reply_address(self, address: bytes, handheld: int) -> None:
        self._requesters[address] = handheld

    def record_hop(self, next_hop: int, payload: bytes) -> None:
        if payload in _ANNOUNCE_REQUESTS:
            return  # A gateway repeats these although they are acknowledged.
        now_s = self._context.scheduler.now_s
        if self._hop_times_s.get((next_hop, payload), -math.inf) >= now_s - REPLY_TIMEOUT_S:
            self._retransmission_times_s[next_hop] = now_s
        self._hop_times_s[next_hop, payload] = now_s

    def record_transmitted_content(self, content: bytes) -> None:
        now_s = self._context.scheduler.now_s
        self.record_forwarded_content(content)
        self._transmissions.append((now_s, self._arrival_times_s.get(content, -math.inf), content))
        while self._transmissions[0][0] < now_s - 2 * REPLY_TIMEOUT_S:
            self._transmissions.popleft()

    def record_flood(self, handheld: int, end_s: float) -> None:
        refill_time_s = end_s + UNTAGGED_BURST_S / UNTAGGED_SHARE
        self._refill_times_s[handheld] = max(self._refill_times_s.get(handheld, 0), refill_time_s)

    def record_forwarded_content(self, content: bytes) -> None:
        self._forward_times_s[content] = self._context.scheduler.now_s

    def record_outbound_packet(self, packet: BackbonePacket) -> None:
        now_s = self._context.scheduler.now_s
        self.check_deadlines()
        # This covers no later copy, such as the answer to a replay challenge.
        self._forwarded_replies.update(reply for reply in self._replies if reply.content in packet.body)
        if decoded := self._codec.decode_body(packet.destination, packet.body):
            is_own_packet = decoded[0].source == decoded[1].origin  # The gateway reserves an announce slot.
            if not is_own_packet and (peer := self._short_addresses.get(packet.destination)):
                self._contact_times_s[decoded[0].source, peer] = now_s
        elif handheld := self._requesters.pop(address := compute_reply_address(packet), None):
            self._awaited[address] = handheld, now_s
            if packet.destination_type is DestinationType.SINGLE:
                self._contact_times_s[handheld, _ANY_OUTSIDER] = now_s

    def record_inbound_packet(self, packet: BackbonePacket) -> None:
        handheld = self._short_addresses.get(packet.destination)
        now_s = self._context.scheduler.now_s
        while self._arrivals and self._arrivals[0].received_at_s < now_s - FORWARDING_DELAY_MAX_S:
            self._arrivals.popleft()
        if handheld == self._context.district.short_addresses[self._name]:
            self._expect_forwarded_reply(packet)
        elif handheld and packet.packet_type in (PacketType.DATA, PacketType.LINK_REQUEST):
            decoded = self._codec.decode_body(packet.destination, packet.body)
            peer, content = (
                (decoded[0].source, decoded[0].payload)
                if decoded
                else (
                    _ANY_OUTSIDER,
                    truncate_mac(packet.body) if packet.packet_type is PacketType.DATA else packet.body,
                )
            )
            contact_s = self._contact_times_s.get((handheld, peer), -math.inf)
            exemption = None if decoded else self._charge_untagged_packet(handheld, packet)
            self._expect_reply(handheld, content, contact_s, exemption=exemption, is_tagged=bool(decoded))
            if peer != CONTROL_SOURCE:
                self._arrivals.append(Arrival(self._name, now_s, handheld, peer, content))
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
                if self._is_radio_loss_excluded(reply):
                    detail += ", while its radio queue refused no packet"
                self._context.record_violation("P5", self._name, detail)

    def _expect_forwarded_reply(self, packet: BackbonePacket) -> None:
        """Find a reply in `packet`, which is for the gateway's own address."""
        for gateway, _, handheld, peer, content in reversed(self._arrivals):
            if gateway != self._name and content in packet.body:
                contact_s = self._contact_times_s.get((handheld, peer), -math.inf)
                self._expect_reply(handheld, content, contact_s, is_tagged=True)
                return

    def _expect_reply(
        self,
        handheld: int,
        content: bytes,
        contact_s: float,
        lifetime_s: float = CONTACT_LIFETIME_S,
        exemption: str | None = None,
        is_tagged: bool = False,
    ) -> None:
        now_s = self._context.scheduler.now_s
        self._arrival_times_s.setdefault(content, now_s)
        if now_s > contact_s + lifetime_s:
            return
        name, route = self._names[handheld], self._routes.get(handheld)
        # A member's reply needs only the handheld's own entry, which any of its packets restores.
        attached_at_s = self._attachment_times_s.get(handheld, -math.inf)
        if self._is_every_copy_lost(max(contact_s, attached_at_s) if is_tagged else contact_s):
            exemption = "no_replica"
        is_path_response = lifetime_s == PATH_REQUEST_LIFETIME_S
        self._replies.append(
            _Reply(now_s, name, content, exemption, route, self.channel_airtime_s, is_path_response)
        )
        self._context.scheduler.call_at(now_s + REPLY_TIMEOUT_S, self.check_deadlines)

    def _is_every_copy_lost(self, contact_s: float) -> bool:
        """Return whether the disk was lost after `contact_s` and no peer could supply its replica."""
        get_end_s = self._context.get_interruption_end_s
        loss_s = get_end_s(self._name, "disk_loss")
        since_s = loss_s - PEER_RECOVERY_S
        return loss_s >= contact_s and (
            get_end_s(self._name, "uplink_outage") >= since_s
            or all(
                get_end_s(name, "crash", "pause", "uplink_outage") >= since_s
                for name in self._context.scenario.get_names(Role.GATEWAY)
            )
        )

    def _charge_untagged_packet(self, handheld: int, packet: BackbonePacket) -> str | None:
        """Return the exemption of `packet`. Refused packets are charged too, but only up to the burst."""
        now_s, get_airtime_s = self._context.scheduler.now_s, self._context.scenario.radio.get_airtime_s
        airtime_s = get_airtime_s(len(packet.encode()))
        if packet.packet_type is PacketType.LINK_REQUEST:
            airtime_s += get_airtime_s(LINK_ACCEPT_BYTES)
        previous_s = max(now_s, self._refill_times_s.get(handheld, 0))
        refill_time_s = previous_s + airtime_s / UNTAGGED_SHARE
        refill_time_max_s = now_s + UNTAGGED_BURST_S / UNTAGGED_SHARE
        self._refill_times_s[handheld] = max(previous_s, min(refill_time_s, refill_time_max_s))
        return "outsider_share" if refill_time_s > refill_time_max_s else None

    def _is_congested(self, reply: _Reply) -> bool:
        """Return whether `reply` met a long queue, or a busy channel on which no later arrival passed it."""
        later = [item for item in self._transmissions if item[0] > reply.received_at_s]
        backlog = {content for _, arrival_s, content in later if arrival_s <= reply.received_at_s}
        backlog.update(
            content
            for content, listed_at_s in self._listing_times_s.items()
            if self._arrival_times_s[content] <= reply.received_at_s < listed_at_s
        )
        return sum(QUEUE_ENTRY_BYTES + len(content) for content in backlog) >= CONGESTED_BACKLOG_BYTES or (
            self.channel_airtime_s - reply.channel_airtime_s >= CONGESTED_CHANNEL_SHARE * REPLY_TIMEOUT_S
            and all(content in backlog for _, _, content in later)
        )

    def _is_radio_loss_excluded(self, reply: _Reply) -> bool:
        """Return whether the statuses around the arrival of `reply` show that the radio refused no packet."""
        if reply.is_path_response:  # Its payload need not end with its content, so no status lists it.
            return False
        counts, arrival_s = self._radio_refusal_counts, reply.received_at_s
        earlier = [count for at_s, count in counts if at_s < arrival_s]
        later = [count for at_s, count in counts if at_s > arrival_s + STATUS_AGE_MAX_S]
        return bool(earlier and later) and later[0] in (0, earlier[-1])  # A restart resets the counter.

    def _classify_reply(self, reply: _Reply) -> str:
        context, route = self._context, reply.route
        if self._forward_times_s.get(reply.content, -math.inf) >= reply.received_at_s - DUPLICATE_WINDOW_S:
            return "forwarded"
        if reply in self._forwarded_replies:
            return "forwarded"
        dequeued_at_s = self._dequeue_times_s.get(reply, -math.inf)
        if dequeued_at_s == math.inf:
            return "queued"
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
        if dequeued_at_s >= reply.received_at_s + QUEUE_LIFETIME_MIN_S:
            return "expired"
        if reply.exemption:
            return reply.exemption
        if self._is_radio_loss_excluded(reply):
            return "dropped"
        if self._is_congested(reply):
            return "congested"
        midpoint_s = reply.received_at_s + REPLY_TIMEOUT_S / 2
        if self._retransmission_times_s.get(route.next_hop, -math.inf) >= midpoint_s:
            return "link_backoff"
        return "dropped"
