"""Absent handhelds must not delay a coordinator's copy of a group message either."""

from random import Random

import pytest
from support.simulation import call_node, create_simulation

from ridgemesh.incident.groups import GroupService


@pytest.mark.slow
def test_long_group_message_soon_reaches_an_unheard_coordinator():
    simulation = create_simulation(1, handheld_count=132, startup_s=0, backbone={"announces_per_s": 0.1})
    sender = simulation.handhelds[0]
    for handheld in simulation.handhelds[1:]:
        simulation.crash_node(handheld)
    simulation.advance_time(120)
    service = GroupService(sender.node.messenger)
    call_node(sender, service.send_group_message, None, Random(0).randbytes(150).hex())
    simulation.wait_until(simulation.coordinators[0].list_inbox_contents, timeout_s=300)


def test_coordinators_long_group_message_soon_reaches_its_peer():
    simulation = create_simulation(
        1, handheld_count=132, coordinator_count=2, startup_s=0, backbone={"announces_per_s": 0.1}
    )
    sender, peer = simulation.coordinators
    for handheld in simulation.handhelds:
        simulation.crash_node(handheld)
    simulation.advance_time(120)
    call_node(
        sender, GroupService(sender.node.messenger).send_group_message, None, Random(0).randbytes(150).hex()
    )
    simulation.wait_until(peer.list_inbox_contents, timeout_s=30)


@pytest.mark.slow
def test_coordinator_that_starts_after_a_broadcast_gets_its_copy_at_once():
    simulation = create_simulation(
        1, handheld_count=132, coordinator_count=2, startup_s=0, backbone={"announces_per_s": 0.1}
    )
    sender, peer = simulation.coordinators
    for node in *simulation.handhelds, peer:
        simulation.crash_node(node)
    simulation.advance_time(120)
    call_node(sender, GroupService(sender.node.messenger).send_group_message, None, "Missing hiker")
    simulation.advance_time(600)
    simulation.restart_node(peer)
    simulation.wait_until(peer.list_inbox_contents, timeout_s=30)
