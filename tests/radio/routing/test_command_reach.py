"""Gateways whose hubs are not connected, as when a command post has no internet."""

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, list_radio_packets, reboot_nodes

from ridgemesh.core.radio_packet import PacketKind

IDLE_BACKBONE = {"announces_per_s": 0.1}
HANDHELD_BETWEEN = create_chain("gateway0", "handheld0", "relay0", "gateway1")
RELAY_BETWEEN = create_chain("gateway0", "relay0", "relay1", "gateway1") + create_chain("relay0", "handheld0")


@pytest.mark.slow
@pytest.mark.parametrize("links", [HANDHELD_BETWEEN, RELAY_BETWEEN])
def test_idle_handheld_moves_to_the_tree_that_reaches_a_coordinator(links):
    simulation = create_simulation(links=links, backbone=IDLE_BACKBONE)
    simulation.add_hub()
    simulation.runner.backbone.start_outage("gateway0")  # It fails over to the added hub.
    simulation.advance_time(500)
    assert simulation.gateways[0].get_node_status()["uplink"]["hub_index"] == 1
    assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0])


@pytest.mark.slow
@pytest.mark.parametrize("links", [HANDHELD_BETWEEN, RELAY_BETWEEN])
def test_absence_of_every_coordinator_changes_no_route(links):
    simulation = create_simulation(links=links, backbone=IDLE_BACKBONE, startup_s=600)
    simulation.apply_event("crash", node="coordinator0", duration_s=600, disk="keep")
    simulation.advance_time(1200)
    assert PacketKind.ATTACH not in {packet.kind for packet in list_radio_packets(simulation, 600)}


def start_post(links, is_late=False):
    """gateway0 and the outsider use one hub, and gateway1 and the coordinator another."""
    simulation = create_simulation(links=links, backbone=IDLE_BACKBONE, outsider_count=1)
    simulation.add_hub()
    for name in "gateway0", "outsider0":
        simulation.runner.backbone.start_outage(name)
    if is_late:
        reboot_nodes(simulation, simulation.gateways[1:], downtime_s=60)
    simulation.advance_time(500)
    return simulation, simulation.handhelds[0], simulation.coordinators[0]


def test_handheld_joins_a_post_that_has_another_timebase():
    simulation, handheld, coordinator = start_post(create_chain("gateway0", "handheld0", "gateway1"), True)
    assert_delivered(simulation, coordinator, handheld, 20)


def test_restart_of_a_gateway_without_a_coordinator_attracts_no_handheld():
    simulation, handheld, coordinator = start_post(HANDHELD_BETWEEN + create_chain("gateway0", "relay0"))
    reboot_nodes(simulation, simulation.gateways[:1])
    simulation.advance_time(60)
    assert_delivered(simulation, handheld, coordinator, 20)


def test_handheld_of_a_post_reaches_an_outsider_through_the_other_tree():
    simulation, handheld, coordinator = start_post(HANDHELD_BETWEEN)
    assert_delivered(simulation, handheld, simulation.outsiders[0])
    assert_delivered(simulation, handheld, coordinator, 20)


def test_handheld_of_a_post_with_another_timebase_reaches_an_outsider():
    simulation, handheld, _ = start_post(create_chain("gateway0", "handheld0", "gateway1"), True)
    assert_delivered(simulation, handheld, simulation.outsiders[0])


@pytest.mark.parametrize("relays", [[], ["relay0"]])
def test_gateway_that_restarts_after_the_last_coordinator_stops_joins_no_tree_on_its_hub(relays):
    links = create_chain("gateway1", *relays, "gateway0", "handheld0")
    simulation = create_simulation(links=links, backbone=IDLE_BACKBONE, startup_s=300)
    gateway = simulation.gateways[0]
    simulation.crash_node(simulation.coordinators[0])
    reboot_nodes(simulation, [gateway])
    simulation.advance_time(20)
    for _ in range(50):
        simulation.advance_time(2)
        assert not gateway.node.radio.parent
