"""P4 at one gateway: everything that it puts on the radio must trace back to a radio mention."""

from collections import defaultdict

from ridgemesh.backbone.packet import BackbonePacket
from ridgemesh.crypto.identity import compute_address
from ridgemesh.crypto.roster import Role
from ridgemesh.radio import payloads
from ridgemesh.radio.broadcast import is_in_group
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.checker.decoding import decode_payload, extract_content


class LeakChecker:
    def __init__(self, context: CheckContext, name: str, path_requests: set[tuple[int, bytes]]) -> None:
        self.mentioned_short_addresses: set[int] = set()
        self._context = context
        self._name = name
        self._path_requests = path_requests
        self._own_address = context.district.identities[name].address
        self._bodies: defaultdict[bytes, list[bytes]] = defaultdict(list)  # By backbone destination.
        self._reply_addresses: defaultdict[bytes, set[bytes]] = defaultdict(set)  # By prefix.

    def record_reply_address(self, address: bytes) -> None:
        self._reply_addresses[address[: payloads.PREFIX_BYTES]].add(address)

    def record_inbound_packet(self, packet: BackbonePacket) -> None:
        self._bodies[packet.destination].append(packet.body)

    def check_frame(self, frame: bytes, load_targets: dict[bytes, str | None]) -> None:
        """Search the raw `frame` for the markers of load whose target the radio side has not mentioned."""
        for marker, target in load_targets.items():
            if marker in frame and self._get_short_address(target) not in self.mentioned_short_addresses:
                self._report(f"transmitted backbone load addressed to {target or 'a stranger'}")

    def check_packet(self, packet: Packet, load_targets: dict[bytes, str | None]) -> None:
        """Judge a transmitted `packet` that the gateway did not receive by radio."""
        payload = decode_payload(packet)
        if packet.kind in (PacketKind.ATTACH, PacketKind.SURVEY) or isinstance(
            payload, payloads.AnnounceRequest | payloads.Refusal
        ):
            return
        if packet.kind is PacketKind.GROUP:
            self._check_broadcast(packet)
            return
        description = f"transmitted {packet.kind.name} for short address {packet.destination}"
        content = extract_content(packet)
        if packet.destination not in self.mentioned_short_addresses:
            self._report(f"{description}, which its radio side never mentioned")
        elif not any(
            marker in content and self._get_short_address(target) == packet.destination
            for marker, target in load_targets.items()
        ) and not any(
            content in body
            for address in self._list_permitted_destinations(packet, payload)
            for body in reversed(self._bodies[address])
        ):
            self._report(f"{description} that matches no backbone packet for a mentioned destination")

    def _check_broadcast(self, packet: Packet) -> None:
        roster, mentioned = self._context.district.roster, self.mentioned_short_addresses
        if packet.destination not in mentioned or not any(
            roster.get_role(address) is Role.HANDHELD and is_in_group(roster, address, packet.payload)
            for address in mentioned
        ):
            self._report("transmitted a broadcast for a group that its radio side never mentioned")
        elif not any(packet.payload in body for body in reversed(self._bodies[self._own_address])):
            self._report("transmitted a broadcast that matches no backbone packet")

    def _list_permitted_destinations(self, packet: Packet, payload: payloads.Payload | None) -> list[bytes]:
        """Return the backbone destinations whose packets may become the radio `packet`."""
        match payload:
            case payloads.PathResponse(public_key) | payloads.PathAnnounce(_, public_key):
                address = compute_address(public_key)
                mentioned = list(self._reply_addresses[address[: payloads.PREFIX_BYTES]] & {address})
                # The requester may have moved here before its former gateway got the response.
                is_requested = (packet.destination, address) in self._path_requests
                return [*mentioned, self._own_address] if is_requested else mentioned
            case (
                payloads.InboundProof(prefix, _)
                | payloads.LinkData(prefix, _, _)
                | payloads.LinkProof(prefix, _, _)
            ):
                return [*self._reply_addresses[prefix], self._own_address]
        # A packet that a peer gateway hands on is addressed to this gateway.
        member = self._context.district.roster.get_member(packet.destination)
        return [member.address, self._own_address] if member else []

    def _get_short_address(self, name: str | None) -> int | None:
        return self._context.district.short_addresses.get(name or "")

    def _report(self, detail: str) -> None:
        self._context.record_violation("P4", self._name, detail)
