"""Decoding of observed radio packets, without the memory limits of a node."""

from collections import defaultdict

from ridgemesh.backbone.packet import (
    PATH_REQUEST_ADDRESS,
    BackbonePacket,
    PacketType,
    compute_link_id,
)
from ridgemesh.core import payloads
from ridgemesh.core.radio_packet import CUSTODY_KINDS, Packet, PacketKind
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.crypto.token import restore_iv
from ridgemesh.radio.fragments import fragment_packet, split_fragment

_OPAQUE_KINDS = (
    PacketKind.GROUP,
    PacketKind.HEALTH,
    PacketKind.PLAN,
    PacketKind.ATTACH,
    PacketKind.ROUTING,
    PacketKind.MESSAGE,
    PacketKind.PROOF,
    PacketKind.CERTIFICATE,
    *CUSTODY_KINDS,
)


class FragmentCollector:
    def __init__(self) -> None:
        self._transfers: defaultdict[tuple[int, int, bytes, int], dict[int, bytes]] = defaultdict(dict)

    def add_packet(self, packet: Packet) -> Packet | None:
        """Return `packet` or the packet that it completes, or None if fragments are missing."""
        if packet.kind is not PacketKind.FRAGMENT:
            return packet
        kind, transfer_id, index, fragment_count, data = split_fragment(packet)
        key = packet.source, packet.destination, transfer_id, fragment_count
        parts = self._transfers[key]
        parts[index] = data
        if len(parts) < fragment_count:
            return None
        whole = packet._replace(kind=kind, payload=b"".join(part for _, part in sorted(parts.items())))
        # Transfer ids collide, so `parts` can still hold a fragment of an earlier packet.
        payload_bytes_max = len(packet.payload) - len(data) + max(map(len, parts.values()))
        return whole if packet in fragment_packet(whole, payload_bytes_max) else None


def decode_payload(packet: Packet) -> payloads.Payload | None:
    """Return the payload of a packet between a handheld and its gateway, or None for other kinds."""
    return None if packet.kind in _OPAQUE_KINDS else payloads.parse_payload(packet)


def extract_content(packet: Packet) -> bytes:
    """Return the bytes of `packet` that are the same on the backbone, if it crosses the boundary."""
    payload = decode_payload(packet)
    content = packet.payload if payload is None else payload[-1]
    return content if isinstance(content, bytes) else b""


def list_local_addresses(packet: Packet) -> list[int]:
    """Return the short addresses that `packet` shows to be on its sender's side of the link."""
    attached = packet.payload if packet.kind is PacketKind.ATTACH else b""
    return [packet.source, *(int.from_bytes(attached[i : i + 2]) for i in range(0, len(attached), 2))]


def compute_reply_address(packet: BackbonePacket) -> bytes:
    """Return the destination of the backbone packets that answer `packet`."""
    if packet.destination == PATH_REQUEST_ADDRESS:
        return packet.body[:ADDRESS_BYTES]
    if packet.packet_type is PacketType.LINK_REQUEST:
        return compute_link_id(packet)
    if packet.packet_type is PacketType.PROOF:
        return packet.destination
    return packet.compute_hash()[:ADDRESS_BYTES]


class MentionDecoder:
    """Decodes one gateway's received packets. A prefix refers to an address in an earlier one."""

    def __init__(self, iv_key: bytes) -> None:
        self._iv_key = iv_key
        self._addresses: defaultdict[bytes, set[bytes]] = defaultdict(set)  # By prefix.

    def list_reply_addresses(self, packet: Packet) -> list[bytes]:
        """Return the packet hash, link id or stranger's address that the radio `packet` mentions."""
        payload = decode_payload(packet)
        if address := getattr(payload, "address", None):
            self._addresses[address[: payloads.PREFIX_BYTES]].add(address)
        match payload:
            case payloads.PathRequest(address) | payloads.LinkAccept(address, _):
                return [address]
            case payloads.OutboundLinkRequest(address, body):
                return [compute_reply_address(BackbonePacket(PacketType.LINK_REQUEST, address, body))]
            case payloads.OutboundData(address, body):
                addresses = [address]
            case payloads.CompactData(address, body):
                addresses, body = [address], restore_iv(self._iv_key, body)
            case payloads.PrefixedData(prefix, body):
                addresses, body = sorted(self._addresses[prefix]), restore_iv(self._iv_key, body)
            case _:
                return []
        return [
            compute_reply_address(BackbonePacket(PacketType.DATA, address, body)) for address in addresses
        ]
