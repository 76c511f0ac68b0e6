"""An endpoint's Reticulum links, which carry LXMF's direct delivery."""

import math
from collections import OrderedDict, deque
from contextlib import suppress
from copy import copy
from itertools import takewhile

from ridgemesh.backbone.link import (
    STALE_TIMEOUT_S,
    Link,
    LinkEvent,
    LinkPlaintext,
    LinkSignal,
    LinkState,
    accept_link,
    open_link,
)
from ridgemesh.backbone.packet import BackbonePacket, Context, PacketType, compute_link_id
from ridgemesh.core import payloads
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import Packet
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.replies import ReplyQueue
from ridgemesh.radio.translation import create_link_packet, create_link_payload

# A stock initiator waits six setup round trips for a message's proof. Over TCP alone that is too short
# to fetch the sender's key and commit the message, so the link proof is delayed.
_ACCEPT_DELAY_S = 1.0
_SETUP_TIMEOUT_S = 180.0
_IDLE_TIME_S = 30.0  # By then, the proof of the last message has left.
_RADIO_ACCEPTED_COUNT_MAX = 7  # A gateway holds 8 for a handheld, and a close can be overtaken.


class LinkTable:
    """Links are volatile. Their packets collect here until `pop_packets` or `flush_packets`."""

    def __init__(self, context: MessagingContext, replies: ReplyQueue) -> None:
        self.timer_s = math.inf
        self._context = context
        self._replies = replies
        self._links: dict[bytes, Link] = {}  # By link id prefix, oldest first.
        # Those whose initiator sent a message before it identified itself, as a stock client does.
        self._delivery_prefixes: set[bytes] = set()
        self._emergency_prefixes: set[bytes] = set()  # Those that an emergency has requested.
        self._senders: dict[bytes, bytes] = {}  # By prefix: who sent a verified message on an accepted link.
        # The last active state of closed links. A short close overtakes a long message on the radio.
        self._closed_links: OrderedDict[bytes, Link] = OrderedDict()
        self._requests: deque[tuple[float, bytes]] = deque(maxlen=context.profile.link_count_max)
        self._packets: list[BackbonePacket] = []

    def find_outgoing_link(self, public_key: bytes) -> Link | None:
        links = (link for link in self._links.values() if link.is_initiator)
        return next((link for link in links if link.peer_public_key == public_key), None)

    def find_reply_link(self, public_key: bytes) -> Link | None:
        """Return the newest link that the peer has opened and identified itself on to receive replies."""
        for prefix, link in reversed(self._links.items()):
            if link.peer_public_key == public_key and not (
                link.is_initiator or prefix in self._delivery_prefixes
            ):
                return link if link.state is LinkState.ACTIVE else None
        return None

    def replace_outgoing_link(self, public_key: bytes, now_s: float) -> Link:
        """Open a link to `public_key`, and close the previous one."""
        if previous_link := self.find_outgoing_link(public_key):
            self.close_link(previous_link)
        return self.open_outgoing_link(public_key, now_s)

    def open_outgoing_link(self, public_key: bytes, now_s: float) -> Link:
        link = open_link(
            public_key, self._packets.append, self._context.random, now_s, setup_timeout_s=_SETUP_TIMEOUT_S
        )
        self._add_link(link)
        return link

    def close_link(self, link: Link) -> None:
        if link.state is LinkState.PENDING:
            self._release_gateway_entry(link)
        elif link.state is LinkState.ACTIVE:
            self._retain_link(copy(link))
        link.close()

    def close_idle_link(self, prefix: bytes, now_s: float) -> None:
        """Close the accepted link with `prefix` if it has carried a message, and nothing lately."""
        link = self._links.get(prefix)
        if link and prefix in self._senders and now_s - (link.get_timer() - STALE_TIMEOUT_S) >= _IDLE_TIME_S:
            self.close_link(link)
            self.flush_packets(now_s)

    def record_sender(self, link: Link, sender: bytes) -> bool:
        """Close the earlier links of `sender`, which has replaced them. Return whether `link` is new."""
        prefix = link.link_id[: payloads.PREFIX_BYTES]
        if link.is_initiator or prefix in self._senders or prefix not in self._links:
            return False
        for earlier_prefix in takewhile(prefix.__ne__, self._links):
            if self._senders.get(earlier_prefix) == sender:
                self.close_link(self._links[earlier_prefix])
        self._senders[prefix] = sender
        return True

    def receive_request(self, body: bytes, now_s: float) -> None:
        self._requests.append((now_s + _ACCEPT_DELAY_S, body))
        self._update_table()

    def receive_payload(
        self, payload: payloads.LinkData | payloads.LinkProof, now_s: float
    ) -> tuple[Link, LinkEvent | None] | None:
        link = self._links.get(payload.link_prefix)
        if link is None and payload.context == Context.NONE:
            link = self._closed_links.get(payload.link_prefix)
        if link is None:
            return None
        previous_state = copy(link)
        event = link.receive_packet(create_link_packet(payload, link.link_id, 0), now_s)
        if isinstance(event, LinkPlaintext) and link.peer_public_key is None:
            self._delivery_prefixes.add(payload.link_prefix)
        if event is LinkSignal.CLOSED:
            self._retain_link(previous_state)
            self._release_gateway_entry(link)
        self.flush_packets(now_s)
        return link, event

    def prove_packet(self, link: Link, packet_hash: bytes, now_s: float) -> None:
        if link not in self._links.values():
            return
        link.prove_packet(packet_hash)
        if link.is_initiator:
            # That proof has the link's ephemeral key, which a stock client expects. P1 requires the identity.
            body = packet_hash + self._context.identity.sign(packet_hash)
            proof = payloads.LinkProof(link.link_id, Context.NONE, body)
            self._packets.append(create_link_packet(proof, link.link_id, 0))
        self.flush_packets(now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        for link in self._links.values():
            if now_s >= link.get_timer():  # An idle link is closed, not kept alive.
                self.close_link(link)
        while self._requests and self._requests[0][0] <= now_s:
            with suppress(MalformedPacketError):
                self._accept_request(self._requests.popleft()[1], now_s)
        self.flush_packets(now_s)

    def pop_packets(self, is_emergency: bool = False) -> list[Packet]:
        packets = [self._create_radio_packet(packet, is_emergency) for packet in self._packets]
        self._packets.clear()
        self._update_table()
        return packets

    def flush_packets(self, now_s: float) -> None:
        for packet in self.pop_packets():
            self._replies.send_reply(packet, now_s)

    def _create_radio_packet(self, packet: BackbonePacket, is_emergency: bool) -> Packet:
        """The round-trip packet has the priority of the link's request, because the message waits for it."""
        if is_emergency and packet.packet_type == PacketType.LINK_REQUEST:
            self._emergency_prefixes.add(compute_link_id(packet)[: payloads.PREFIX_BYTES])
        elif packet.context == Context.LINK_RTT:
            is_emergency |= packet.destination[: payloads.PREFIX_BYTES] in self._emergency_prefixes
        payload = _create_payload(packet)
        return payloads.create_outbound_packet(self._context.short_address, payload, is_emergency)

    def _accept_request(self, body: bytes, now_s: float) -> None:
        identity, random = self._context.identity, self._context.random
        request = BackbonePacket(PacketType.LINK_REQUEST, identity.address, body)
        if compute_link_id(request)[: payloads.PREFIX_BYTES] not in self._links:
            send_packet = self._packets.append
            link = accept_link(
                identity, request, send_packet, random, now_s, setup_timeout_s=_SETUP_TIMEOUT_S
            )
            self._add_link(link)

    def _add_link(self, new_link: Link) -> None:
        self._update_table()
        profile, links = self._context.profile, list(self._links.values())
        accepted_count = sum(not link.is_initiator for link in (*links, new_link))
        if len(links) >= profile.link_count_max or (
            profile.is_radio and accepted_count > _RADIO_ACCEPTED_COUNT_MAX
        ):
            # Anyone can create pending accepted links, so the oldest of those is evicted first.
            self.close_link(
                min(
                    links,
                    key=lambda link: (link.is_initiator, link.state is LinkState.ACTIVE, link.get_timer()),
                )
            )
        self._links[new_link.link_id[: payloads.PREFIX_BYTES]] = new_link

    def _retain_link(self, link: Link) -> None:
        prefix = link.link_id[: payloads.PREFIX_BYTES]
        insert_bounded(self._closed_links, prefix, link, self._context.profile.link_count_max)

    def _release_gateway_entry(self, link: Link) -> None:
        """A gateway cannot authenticate a peer's close, and a pending link has none. This one is empty."""
        if self._context.profile.is_radio:
            close = payloads.LinkData(link.link_id, Context.LINK_CLOSE, b"")
            self._packets.append(create_link_packet(close, link.link_id, 0))

    def _update_table(self) -> None:
        """Remove closed links and recompute `timer_s`."""
        self._links = {key: link for key, link in self._links.items() if link.state is not LinkState.CLOSED}
        self._delivery_prefixes.intersection_update(self._links)
        self._emergency_prefixes.intersection_update(self._links)
        self._senders = {prefix: sender for prefix, sender in self._senders.items() if prefix in self._links}
        request_time_s = self._requests[0][0] if self._requests else math.inf
        self.timer_s = min([request_time_s, *(link.get_timer() for link in self._links.values())])


def _create_payload(packet: BackbonePacket) -> payloads.Payload:
    if packet.packet_type == PacketType.LINK_REQUEST:
        return payloads.OutboundLinkRequest(packet.destination, packet.body)
    if packet.context == Context.LINK_PROOF:
        return payloads.LinkAccept(packet.destination, packet.body)
    return create_link_payload(packet)
