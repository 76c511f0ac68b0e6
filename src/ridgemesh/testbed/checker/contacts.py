"""Decides from the uplink bytes of all gateways which backbone packets are replies that P5 covers."""

import math
from collections import defaultdict
from typing import NamedTuple

from ridgemesh.backbone.packet import BackbonePacket, Context, DestinationType, PacketType
from ridgemesh.core.payloads import COMMAND_ADDRESS, PREFIX_BYTES
from ridgemesh.core.sizes import PUBLIC_KEY_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.token import truncate_mac
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.checker.decoding import compute_reply_address
from ridgemesh.testbed.checker.member_channel import ChannelPacket

CONTACT_LIFETIME_S = 1800

_ANY_OUTSIDER = -1  # An outsider's packet does not name its sender.
_ADDRESSED_TYPES = (PacketType.DATA, PacketType.LINK_REQUEST)


class Reply(NamedTuple):
    handheld: str
    content: bytes  # The bytes that are the same on the radio.
    arrived_at_s: float
    contacted_at_s: float
    # The gateway that had last shown on its uplink that it hears the handheld, and when.
    server: str
    served_at_s: float
    is_from_member: bool
    is_anonymous: bool  # Anyone who knows the handheld's address could have sent it.
    is_on_accepted_link: bool
    has_outsider_contact: bool  # The handheld has written to an outsider in the last 30 minutes.


class _Request(NamedTuple):
    handheld: int
    sent_at_s: float
    is_accepted_link: bool


class ContactLog:
    """A contact through one gateway covers the replies that reach any gateway, because handhelds move."""

    def __init__(self, context: CheckContext) -> None:
        # By gateway and handheld: the latest uplink packet that shows that the gateway knew the handheld.
        self.mention_times_s: dict[tuple[str, str], float] = {}
        self.radio_payloads: defaultdict[str, set[bytes]] = defaultdict(set)  # By decoding gateway.
        self._scheduler = context.scheduler
        self._district = context.district
        self._names: dict[int, str] = {}  # Of handhelds, by short address.
        self._handhelds: dict[bytes, int] = {}  # Their short addresses, by address.
        for name in context.scenario.get_names(Role.HANDHELD):
            self.add_handheld(name)
        self._requesters: dict[bytes, int] = {}  # By reply address; heard on the radio.
        # The same by decoding gateway, because two handhelds can request one path at the same time.
        self._local_requesters: dict[tuple[str, bytes], int] = {}
        self._requests: dict[tuple[str, bytes], _Request] = {}  # By gateway and reply address; forwarded.
        self._contact_times_s: dict[tuple[int, int], float] = {}  # By handheld and peer.
        self._servers: dict[int, tuple[str, float]] = {}
        self.closed_link_count = 0  # Of packets that would be replies, had their link not been closed.
        self._closed_links: set[tuple[str, int, bytes]] = set()  # Decoding gateway, handheld and id prefix.

    def add_handheld(self, name: str) -> None:
        short_address = self._district.short_addresses[name]
        self._names[short_address] = name
        self._handhelds[self._district.identities[name].address] = short_address

    def record_link_close(self, gateway: str, handheld: int, link_prefix: bytes) -> None:
        """The close of a pending link is seen only on the radio, because it has no key for the backbone."""
        self._closed_links.add((gateway, handheld, link_prefix))

    def record_reply_address(self, gateway: str, address: bytes, handheld: int) -> None:
        self._requesters[address] = self._local_requesters[gateway, address] = handheld

    def record_outbound_packet(self, gateway: str, packet: BackbonePacket, decoded: ChannelPacket) -> None:
        now_s = self._scheduler.now_s
        if member_packet := decoded.member_packet:
            if member_packet.payload in self.radio_payloads[gateway]:  # Otherwise it is only handed on.
                self._record_contact(gateway, member_packet.source, member_packet.destination)
        elif handheld := self._handhelds.get(packet.destination):
            # A probe or an announce. It is periodic, so it shows a new observation only at a new gateway.
            self.mention_times_s[gateway, self._names[handheld]] = now_s
            if handheld in self._servers and self._servers[handheld][0] != gateway:
                self._servers[handheld] = gateway, now_s
        elif packet.context == Context.LINK_CLOSE:
            self._requests.pop((gateway, packet.destination), None)
        elif not decoded.is_tagged:
            address = compute_reply_address(packet)
            latest_requester = self._requesters.pop(address, None)
            if handheld := self._local_requesters.pop((gateway, address), latest_requester):
                self._requests[gateway, address] = _Request(
                    handheld, now_s, packet.packet_type is PacketType.PROOF
                )
                is_contact = packet.destination_type is DestinationType.SINGLE
                self._record_contact(gateway, handheld, _ANY_OUTSIDER if is_contact else None)

    def find_reply(self, gateway: str, packet: BackbonePacket, decoded: ChannelPacket) -> Reply | None:
        """Return the reply in the inbound `packet`, if it answers a contact of the last 30 minutes."""
        is_on_accepted_link = False
        if member_packet := decoded.member_packet:
            handheld, content, is_anonymous = member_packet.destination, member_packet.payload, False
            peer = member_packet.source if decoded.alternative_id is None else COMMAND_ADDRESS
            contacted_at_s = self._contact_times_s.get((handheld, peer), -math.inf)
        elif decoded.is_tagged or packet.context == Context.KEEPALIVE:
            return None
        elif request := self._requests.get((gateway, packet.destination)):
            handheld, contacted_at_s, is_on_accepted_link = request
            is_anonymous = is_on_accepted_link
            is_closed = (gateway, handheld, packet.destination[:PREFIX_BYTES]) in self._closed_links
            if is_closed and packet.destination_type is DestinationType.LINK:
                self.closed_link_count += self._scheduler.now_s <= contacted_at_s + CONTACT_LIFETIME_S
                return None
            content = _extract_content(packet)
            if packet.destination_type is not DestinationType.LINK or packet.context == Context.LINK_CLOSE:
                del self._requests[gateway, packet.destination]
        elif packet.destination in self._handhelds and packet.packet_type in _ADDRESSED_TYPES:
            handheld = self._handhelds[packet.destination]
            content = _extract_content(packet)
            is_anonymous = True
            contacted_at_s = self._contact_times_s.get((handheld, _ANY_OUTSIDER), -math.inf)
        else:
            return None
        now_s = self._scheduler.now_s
        if now_s > contacted_at_s + CONTACT_LIFETIME_S:
            return None
        name, (server, served_at_s) = self._names[handheld], self._servers[handheld]
        outsider_contact_s = self._contact_times_s.get((handheld, _ANY_OUTSIDER), -math.inf)
        return Reply(
            name,
            content,
            now_s,
            contacted_at_s,
            server,
            served_at_s,
            decoded.is_tagged,
            is_anonymous,
            is_on_accepted_link,
            now_s <= outsider_contact_s + CONTACT_LIFETIME_S,
        )

    def _record_contact(self, gateway: str, source: int, peer: int | None) -> None:
        if name := self._names.get(source):
            now_s = self.mention_times_s[gateway, name] = self._scheduler.now_s
            self._servers[source] = gateway, now_s
            if peer is not None:
                self._contact_times_s[source, peer] = now_s


def _extract_content(packet: BackbonePacket) -> bytes:
    if packet.destination_type is DestinationType.LINK or packet.packet_type is PacketType.LINK_REQUEST:
        return packet.body
    if packet.packet_type is PacketType.ANNOUNCE:
        return packet.body[:PUBLIC_KEY_BYTES]
    if packet.packet_type is PacketType.PROOF:
        return packet.body[-SIGNATURE_BYTES:]
    return truncate_mac(packet.body)
