"""Conversion between radio payloads and backbone packets. The radio omits what its receiver can derive."""

from random import Random

from ridgemesh.backbone.announce import Announce, create_announce, encode_app_data, parse_announce
from ridgemesh.backbone.packet import (
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
    create_path_request,
    create_proof,
)
from ridgemesh.core import payloads
from ridgemesh.core.sizes import PUBLIC_KEY_BYTES
from ridgemesh.crypto.identity import DELIVERY_NAME_HASH, NAME_HASH_BYTES, Identity, compute_address


def create_link_packet(
    payload: payloads.LinkData | payloads.LinkProof, link_id: bytes, hop_count: int
) -> BackbonePacket:
    """A hub requires the hop count of the request from an initiator, and of the announce from a responder."""
    packet_type = PacketType.DATA if isinstance(payload, payloads.LinkData) else PacketType.PROOF
    return BackbonePacket(
        packet_type, link_id, payload.body, DestinationType.LINK, payload.context, hop_count
    )


def create_link_payload(packet: BackbonePacket) -> payloads.LinkData | payloads.LinkProof:
    payload_type = payloads.LinkProof if packet.packet_type == PacketType.PROOF else payloads.LinkData
    return payload_type(packet.destination[: payloads.PREFIX_BYTES], packet.context, packet.body)


def create_backbone_packet(
    payload: payloads.Payload, announced_hop_count: int, random: Random
) -> BackbonePacket:
    """Convert an outbound `payload` that holds its whole destination."""
    match payload:
        case payloads.PathRequest(address):
            return create_path_request(address, random)
        case payloads.OutboundData(address, body):
            return BackbonePacket(PacketType.DATA, address, body)
        case payloads.OutboundProof(truncated_hash, signature):
            return create_proof(truncated_hash, signature)
        case payloads.OutboundLinkRequest(address, body):
            return BackbonePacket(PacketType.LINK_REQUEST, address, body)
        case payloads.LinkAccept(link_id, body):
            link_proof = payloads.LinkProof(link_id, Context.LINK_PROOF, body)
            return create_link_packet(link_proof, link_id, announced_hop_count)
    raise AssertionError(f"{type(payload).__name__} has no backbone form")


def create_path_announce(packet: BackbonePacket) -> payloads.PathAnnounce:
    suffix = packet.body[PUBLIC_KEY_BYTES + NAME_HASH_BYTES :]
    return payloads.PathAnnounce(packet.has_ratchet, packet.body[:PUBLIC_KEY_BYTES], suffix)


def parse_path_announce(payload: payloads.PathAnnounce) -> Announce:
    """Restore and verify the announce, or raise `MalformedPacketError`."""
    address = compute_address(payload.public_key)
    body = payload.public_key + DELIVERY_NAME_HASH + payload.suffix
    return parse_announce(
        BackbonePacket(PacketType.ANNOUNCE, address, body, has_ratchet=bool(payload.has_ratchet))
    )


def sign_announce(identity: Identity, display_name: str | None, emitted_s: int) -> payloads.AnnounceReply:
    """`display_name` is the roster's call sign or None. Only a later `emitted_s` moves a hub's path."""
    announce = create_announce(identity, emitted_s, encode_app_data(display_name))
    return payloads.AnnounceReply(emitted_s, announce.signature)
