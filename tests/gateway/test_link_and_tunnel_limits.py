"""Open ways in which an outsider's reply does not reach its handheld."""

import pytest
from support.gateway_rig import create_attached_rig

from ridgemesh.backbone.framing import encode_frame
from ridgemesh.backbone.packet import TUNNEL_SYNTHESIS_ADDRESS
from ridgemesh.core import payloads


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a handheld closes a link")
def test_links_of_handhelds_that_are_off_free_capacity_too():
    rig, gateway, _ = create_attached_rig(gateway_count=1, handheld_count=25)
    for handheld in rig.handhelds:
        link_id = rig.random.randbytes(16)
        gateway.deliver_payload(handheld, payloads.LinkAccept(link_id, bytes(96)))
        rig.advance_time(10)
    assert any(packet.destination == link_id for packet in gateway.sent_packets)


def assert_replay_takes_no_path(is_hub_restarted):
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    *_, packet = (packet for packet in gateway.sent_packets if packet.destination == TUNNEL_SYNTHESIS_ADDRESS)
    if is_hub_restarted:
        rig.restart_hub()
        rig.advance_time(30)
    rig.coordinator.send_bytes(encode_frame(packet.encode()))
    rig.advance_time(60)
    rig.assert_reachable_by_outsider(handheld)


def test_recorded_tunnel_packet_takes_no_handhelds_path():
    assert_replay_takes_no_path(is_hub_restarted=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hub stores nothing on disk")
def test_tunnel_packet_from_before_the_hubs_restart_takes_no_path():
    assert_replay_takes_no_path(is_hub_restarted=True)
