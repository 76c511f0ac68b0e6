"""A radio partition without any uplink."""

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import assert_two_way_contact, is_proven, list_radio_packets

from ridgemesh.core.radio_packet import PacketKind


@pytest.mark.parametrize("fault", ["crash", "uplink_outage"])
def test_handhelds_of_a_partition_reach_each_other(fault):
    links = create_chain("gateway0", "relay0", "relay1", "relay2", "gateway1")
    links += create_chain("relay0", "handheld0") + create_chain("relay2", "handheld1")
    simulation = create_simulation(links=links, startup_s=300)
    for gateway in simulation.gateways:
        simulation.runner.start_fault(fault, gateway.name)
    assert_two_way_contact(simulation, *simulation.handhelds, timeout_s=600)  # Includes the detection.
    assert_two_way_contact(simulation, *simulation.handhelds)
    simulation.assert_promises_kept()


@pytest.mark.slow
def test_messages_for_outside_wait_without_airtime_and_drain_without_a_storm():
    simulation = create_simulation(handheld_count=20, outsider_count=1, startup_s=600)
    simulation.runner.start_fault("uplink_outage", "gateway0")
    simulation.advance_time(120)
    recipients = simulation.coordinators * 9 + simulation.outsiders
    sends = [
        (handheld, handheld.send_text(recipients[index % 10].address, "Segment 3 clear"))
        for index, handheld in enumerate(simulation.handhelds * 2)
    ]
    simulation.advance_time(1200)
    assert {packet.kind for packet in list_radio_packets(simulation, 720)} <= {PacketKind.ATTACH}
    simulation.runner.end_fault("uplink_outage", "gateway0")
    simulation.wait_until(lambda: all(is_proven(*send) for send in sends), 600)
    packets = list_radio_packets(simulation, 720)
    assert sum(packet.kind is PacketKind.MESSAGE for packet in packets) <= 3 * len(sends)
    simulation.assert_promises_kept()
