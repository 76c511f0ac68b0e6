"""P4 at one gateway: everything that it puts on the radio must trace back to a radio mention."""

from collections import defaultdict
from contextlib import suppress

from ridgemesh.core import payloads
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import CUSTODY_KINDS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.certificate import verify_certificate
from ridgemesh.crypto.identity import compute_address
from ridgemesh.crypto.roster import Role
from ridgemesh.node.certificates.packets import (
    CertificateVerdict,
    Presentation,
    TeammateHint,
    parse_certificate_payload,
)
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.planning.messages import parse_link_report
from ridgemesh.radio.broadcast import BROADCAST_HEADER_BYTES, is_in_group
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.checker.decoding import decode_payload, extract_content
from ridgemesh.testbed.checker.member_channel import ChannelPacket

# By handheld and prefix: the hashes, link ids and addresses that it mentioned at any gateway, because it can
# move before the reply arrives.
ReplyAddresses = defaultdict[tuple[int, bytes], set[bytes]]

_MEMBER_KINDS = (
    PacketKind.MESSAGE,
    PacketKind.PROOF,
    PacketKind.GROUP,
    PacketKind.HEALTH,
    PacketKind.PLAN,
    *CUSTODY_KINDS,
)


class LeakChecker:
    def __init__(self, context: CheckContext, name: str, reply_addresses: ReplyAddresses) -> None:
        self.mentioned_short_addresses: set[int] = set()
        self._context = context
        self._name = name
        self._reply_addresses = reply_addresses
        self._own_address = context.district.identities[name].address
        self._bodies: defaultdict[bytes, list[bytes]] = defaultdict(list)  # By backbone destination.

    def record_inbound_packet(self, destination: bytes, decoded: ChannelPacket) -> None:
        """A member's packet counts for the handheld that it names, whatever its backbone `destination`."""
        if decoded.member_packet:
            member = self._context.district.roster.get_member(decoded.member_packet.destination)
            if member and member.role is Role.HANDHELD:
                destination = member.address
        self._bodies[destination].append(decoded.plaintext)

    def check_frame(self, frame: bytes, load_targets: dict[bytes, str | None]) -> None:
        """Search the raw `frame` for the markers of load whose target the radio side has not mentioned."""
        for marker, target in load_targets.items():
            if marker in frame and self._get_short_address(target) not in self.mentioned_short_addresses:
                self._record_violation(f"transmitted backbone load addressed to {target or 'a stranger'}")

    def check_packet(
        self, packet: Packet, load_targets: dict[bytes, str | None], is_stored: bool = False
    ) -> None:
        """Judge a transmitted `packet` that the gateway did not receive by radio.

        `CustodyChecker` traces the content of one that `is_stored`.
        """
        if packet.kind is PacketKind.CERTIFICATE:
            self._check_certificate_packet(packet)
            return
        payload = decode_payload(packet)
        is_routing_packet = payload is None and packet.kind not in _MEMBER_KINDS
        is_routing_packet |= packet.kind is PacketKind.HEALTH and not packet.payload  # A parent's probe.
        if is_routing_packet or isinstance(payload, payloads.AnnounceRequest | payloads.Refusal):
            return
        if packet.kind is PacketKind.GROUP:
            self._check_broadcast(packet)
            return
        if packet.kind is PacketKind.PLAN and packet.source == self._get_short_address(self._name):
            self._check_link_report(packet)
            return
        description = f"transmitted {packet.kind.name} for short address {packet.destination}"
        content = extract_content(packet)
        if packet.destination not in self.mentioned_short_addresses:
            self._record_violation(f"{description}, which its radio side never mentioned")
        elif (
            not is_stored
            and not any(
                marker in content and self._get_short_address(target) == packet.destination
                for marker, target in load_targets.items()
            )
            and not any(
                content in body
                for address in self._list_permitted_destinations(packet, payload)
                for body in reversed(self._bodies[address])
            )
        ):
            self._record_violation(
                f"{description} that matches no backbone packet for a mentioned destination"
            )

    def _check_certificate_packet(self, packet: Packet) -> None:
        """A gateway sends a mentioned handheld only a verdict, a hint or a certificate of this district."""
        with suppress(MalformedPacketError):
            payload = parse_certificate_payload(packet.payload)
            if isinstance(payload, Presentation):
                verify_certificate(payload.certificate, self._context.district.authority.public_key)
            if packet.destination in self.mentioned_short_addresses and isinstance(
                payload, Presentation | CertificateVerdict | TeammateHint
            ):
                return
        self._record_violation(f"transmitted a CERTIFICATE packet that {packet.destination} has not caused")

    def _check_link_report(self, packet: Packet) -> None:
        """A gateway without an uplink reports to its parent, as any relay does."""
        with suppress(MalformedPacketError):
            roles = set(
                map(self._context.district.roster.get_role, parse_link_report(packet.payload).levels_db)
            )
            if packet.destination == UPLINK_ADDRESS and roles.issubset(ROUTER_ROLES):
                return
        self._record_violation("transmitted a PLAN packet of its own that is no link report")

    def _check_broadcast(self, packet: Packet) -> None:
        roster, mentioned = self._context.district.roster, self.mentioned_short_addresses
        envelope = packet.payload[BROADCAST_HEADER_BYTES:]  # A gateway sets the header's poll window.
        if packet.destination not in mentioned or not any(
            roster.get_role(address) is Role.HANDHELD and is_in_group(roster, address, packet.payload)
            for address in mentioned
        ):
            self._record_violation("transmitted a broadcast for a group that its radio side never mentioned")
        elif not any(envelope in body for body in reversed(self._bodies[self._own_address])):
            self._record_violation("transmitted a broadcast that matches no backbone packet")

    def _list_permitted_destinations(self, packet: Packet, payload: payloads.Payload | None) -> list[bytes]:
        """Return the backbone destinations whose packets may become the radio `packet`."""
        match payload:
            case payloads.PathResponse(public_key) | payloads.PathAnnounce(_, public_key):
                address = compute_address(public_key)
                mentioned = self._reply_addresses[packet.destination, address[: payloads.PREFIX_BYTES]]
                return [address, self._own_address] if address in mentioned else []
            case (
                payloads.InboundProof(prefix, _)
                | payloads.LinkData(prefix, _, _)
                | payloads.LinkProof(prefix, _, _)
            ):
                mentioned = self._reply_addresses[packet.destination, prefix]
                return [*mentioned, self._own_address] if mentioned else []
        # A packet that a peer gateway hands on is addressed to this gateway.
        member = self._context.district.roster.get_member(packet.destination)
        return [member.address, self._own_address] if member else []

    def _get_short_address(self, name: str | None) -> int | None:
        return self._context.district.short_addresses.get(name or "")

    def _record_violation(self, detail: str) -> None:
        self._context.record_violation("P4", self._name, detail)
