"""Gateways whose hubs are not connected, as when a command post has no internet."""

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, list_radio_packets

from ridgemesh.core.radio_packet import PacketKind

IDLE_BACKBONE = {"announces_per_s": 0.1}
HANDHELD_BETWEEN = create_chain("gateway0", "handheld0", "relay0", "gateway1")
RELAY_BETWEEN = create_chain("gateway0", "relay0", "relay1", "gateway1") + create_chain("relay0", "handheld0")


@pytest.mark.parametrize("links", [HANDHELD_BETWEEN, RELAY_BETWEEN])
def test_idle_handheld_moves_to_the_tree_that_reaches_a_coordinator(links):
    simulation = create_simulation(links=links, backbone=IDLE_BACKBONE)
    simulation.add_hub()
    simulation.runner.backbone.start_outage("gateway0")  # It fails over to the added hub.
    simulation.advance_time(500)
    assert simulation.gateways[0].get_node_status()["uplink"]["hub_index"] == 1
    assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0])


@pytest.mark.parametrize("links", [HANDHELD_BETWEEN, RELAY_BETWEEN])
def test_absence_of_every_coordinator_changes_no_route(links):
    simulation = create_simulation(links=links, backbone=IDLE_BACKBONE, startup_s=600)
    simulation.apply_event("crash", node="coordinator0", duration_s=600, disk="keep")
    simulation.advance_time(1200)
    assert PacketKind.ATTACH not in {packet.kind for packet in list_radio_packets(simulation, 600)}
