"""A handheld's proofs leave through the gateway that received the outsider's packet."""

import pytest
from support.gateway_rig import create_attached_rig

from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.core import payloads


@pytest.mark.parametrize("is_stale_gateway_serving", [True, False])
def test_gateway_that_missed_the_move_of_a_hub_path_sends_no_proof(is_stale_gateway_serving):
    rig, stale, handheld = create_attached_rig()
    owner, server = rig.gateways[1], stale if is_stale_gateway_serving else rig.gateways[2]

    def inject_data(gateway):
        address = rig.identities[handheld].address
        gateway.inject_packet(BackbonePacket(PacketType.DATA, address, rig.random.randbytes(96)))
        rig.advance_time(3)

    inject_data(stale)
    owner.attach_handheld(handheld)
    rig.advance_time(12)
    stale.receive_bytes = lambda data: None
    inject_data(owner)
    del stale.receive_bytes
    server.attach_handheld(handheld)
    rig.advance_time(12)
    inject_data(owner)
    server.deliver_payload(handheld, payloads.OutboundProof(bytes(16), bytes(64)))
    rig.advance_time(3)
    senders = [
        gateway
        for gateway in rig.gateways
        if any(packet.packet_type is PacketType.PROOF for packet in gateway.sent_packets)
    ]
    assert senders == [owner]
