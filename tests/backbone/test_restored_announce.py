"""A gateway's tunnel can hold an announce with a call sign that its handheld has since withdrawn."""

import pytest

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.packet import Context, create_path_request, create_tunnel_synthesis

SERVES_OLD_ANNOUNCE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no gateway replaces the announce that a stock hub restores"
)


@pytest.mark.parametrize(
    "hub", ["ours", pytest.param("stock", marks=[pytest.mark.interop, SERVES_OLD_ANNOUNCE])], indirect=True
)
def test_restored_tunnel_does_not_bring_a_call_sign_back(hub):
    requester, old_gateway, new_gateway = hub.connect_peers(3)
    handheld, identity = hub.create_identity(), hub.create_identity()
    for gateway, packet in (
        (old_gateway, create_tunnel_synthesis(identity, hub.random)),
        (old_gateway, create_announce(handheld, 1, b"call sign").to_packet(17, True)),
        (new_gateway, create_announce(handheld, 2).to_packet(17, True)),
        (old_gateway, create_tunnel_synthesis(identity, hub.random)),
    ):
        gateway.send_packets(packet)
        hub.advance_time(1)
    requester.send_packets(create_path_request(handheld.address, hub.random))
    assert b"call sign" not in requester.wait_for_packet(context=Context.PATH_RESPONSE).body
