"""Handhelds that have never heard a relay agree on a mesh time, which no recording can change."""

from itertools import combinations

import pytest
from support.canyon import create_node_without_custody
from support.simulation import create_simulation
from support.traffic import assert_delivered, list_transmissions, reboot_nodes

from ridgemesh.radio.wire.frame import parse_frame


def create_isolated_team(seed, handheld_count):
    """Bundles need no mesh time, and would deliver these tests' messages without one."""
    names = [f"handheld{index}" for index in range(handheld_count)]
    links = [[a, b, 20, 0] for a, b in combinations(names, 2)]
    return create_simulation(
        seed, links=links, backbone={"announces_per_s": 0.1}, node_factory=create_node_without_custody
    )


@pytest.mark.parametrize("seed", range(1, 5))
def test_handhelds_without_a_relay_exchange_messages(seed):
    simulation = create_isolated_team(seed, 3)
    first, second, third = simulation.handhelds
    for sender, recipient in (first, second), (third, second), (first, third), (second, first):
        assert_delivered(simulation, sender, recipient)
    simulation.assert_promises_kept()


def test_recorded_exchange_teaches_a_restarted_handheld_nothing():
    simulation = create_isolated_team(1, 2)
    assert_delivered(simulation, *simulation.handhelds)
    *_, time_source = (item.node for item in list_transmissions(simulation) if parse_frame(item.frame).beacon)
    handheld, other = sorted(simulation.handhelds, key=lambda node: node.name == time_source)
    assert_delivered(simulation, other, handheld)
    recording = [item.frame for item in list_transmissions(simulation) if item.node == other.name]
    simulation.crash_node(other)
    reboot_nodes(simulation, [handheld])
    restarted_s = simulation.scheduler.now_s
    for frame in recording * 3:
        handheld.host.receive_frame(frame, 20)
        simulation.advance_time(2)
    frames = [parse_frame(item.frame) for item in list_transmissions(simulation, restarted_s)]
    assert any(frame.solicitation for frame in frames)
    assert not any(frame.hops or frame.acks for frame in frames)
