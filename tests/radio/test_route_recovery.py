"""An outsider's packet at a node that has restarted and has no routes yet."""

import pytest
from support.radio_mesh import create_settled_mesh

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind


@pytest.mark.parametrize("chain", ["g0-h4", "g0-r1-r2-r3-h4"])
@pytest.mark.parametrize("is_allowance_spent", [False, True])
def test_restarted_gateway_keeps_the_packet_until_it_has_the_route(chain, is_allowance_spent):
    mesh = create_settled_mesh(chain, duration_s=900, loss=0)
    gateway, handheld = mesh["g0"], mesh["h4"]
    gateway.power_off()
    gateway.boot()
    packet = Packet(PacketKind.OUTSIDER_DATA, UPLINK_ADDRESS, handheld.short_address, bytes(100))
    assert gateway.send_packet(packet)
    mesh.advance_time(2)
    if is_allowance_spent:
        gateway.radio.stop_retries(packet)
    mesh.advance_time(240)
    assert packet in handheld.packets
