"""Repairs that an event triggers, before any end-to-end timeout."""

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, is_proven, list_radio_packets, reboot_nodes

from ridgemesh.core.radio_packet import PacketKind


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_handheld_repeats_a_message_that_a_restart_of_its_relay_has_erased(seed):
    simulation = create_simulation(seed, relay_count=1, handheld_count=1, startup_s=3000)
    handheld, relay = simulation.handhelds[0], simulation.relays[0]
    simulation.apply_event("set_links", node="gateway0", links=[])
    message_id = handheld.send_text(simulation.coordinators[0].address, "Segment 3 clear")
    simulation.advance_time(5)
    reboot_nodes(simulation, [relay], downtime_s=1)
    simulation.apply_event("set_links", node="gateway0", links=create_chain("gateway0", "relay0"))
    simulation.wait_until(lambda: is_proven(handheld, message_id), 45)
    assert handheld.get_node_status()["messages"]["timeouts"] == 0


@pytest.mark.parametrize("is_plain_tnc", [False, True])
def test_idle_handheld_announces_a_move_without_being_paged(is_plain_tnc):
    simulation = create_simulation(
        gateway_count=2, handheld_count=1, startup_s=600, is_plain_tnc=is_plain_tnc
    )
    handheld, gateway = simulation.handhelds[0], simulation.gateways[1]
    simulation.apply_event("set_links", node=handheld, links=create_chain("handheld0", "gateway1"))
    simulation.wait_until(lambda: gateway.get_node_status()["handhelds"]["attached"] == 1, 100)
    assert_delivered(simulation, simulation.coordinators[0], handheld, 10)


def test_stationary_handheld_sends_no_update_when_another_relay_appears():
    links = create_chain("handheld0", "gateway0", "relay0")
    simulation = create_simulation(links=links, startup_s=600)
    simulation.apply_event("set_links", node="relay0", links=create_chain("gateway0", "relay0", "handheld0"))
    simulation.advance_time(600)
    assert PacketKind.ATTACH not in {packet.kind for packet in list_radio_packets(simulation, 600)}
