"""Packets that are queued when their source is revoked."""

from support.membership import revoke_node
from support.simulation import create_simulation
from support.traffic import list_radio_packets

from ridgemesh.core.radio_packet import PacketKind


def test_gateway_stops_retransmitting_the_order_of_a_revoked_coordinator():
    simulation = create_simulation(handheld_count=1, coordinator_count=2)
    (gateway,), (handheld,), author = simulation.gateways, simulation.handhelds, simulation.coordinators[1]
    simulation.crash_node(handheld)
    author.send_text(handheld.address, "Return to base")
    simulation.advance_time(2)
    revoke_node(simulation, author)
    simulation.wait_until(lambda: gateway.node.boundary.channel.roster.is_revoked(author.address), 10)
    since_s = simulation.scheduler.now_s + 2
    simulation.advance_time(60)
    assert PacketKind.MESSAGE not in {packet.kind for packet in list_radio_packets(simulation, since_s)}
