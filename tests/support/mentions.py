"""Each function has `gateway` deliver a mention of `stranger`, and returns the packet that answers it."""

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.packet import (
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
    compute_link_id,
    create_proof,
)
from ridgemesh.core import payloads


def request_path(gateway, handheld, stranger):
    gateway.deliver_payload(handheld, payloads.PathRequest(stranger.address))
    return create_announce(stranger, 1).to_packet(is_path_response=True)


def send_data(gateway, handheld, stranger):
    body = gateway.random.randbytes(96)
    gateway.deliver_payload(handheld, payloads.OutboundData(stranger.address, body))
    return create_proof(BackbonePacket(PacketType.DATA, stranger.address, body).compute_hash(), bytes(64))


def open_link(gateway, handheld, stranger):
    body = gateway.random.randbytes(64)
    gateway.deliver_payload(handheld, payloads.OutboundLinkRequest(stranger.address, body))
    link_id = compute_link_id(BackbonePacket(PacketType.LINK_REQUEST, stranger.address, body))
    return BackbonePacket(PacketType.PROOF, link_id, bytes(96), DestinationType.LINK, Context.LINK_PROOF)
