from collections import Counter
from itertools import combinations

import pytest
from ridgemesh.radio.dense import PERIOD_S
from support.simulation import create_simulation
from support.traffic import list_transmissions

RELAYS = ["gateway0", *(f"relay{index}" for index in range(23))]
HANDHELD_LINKS = [[f"handheld{index}", RELAYS[index], 6, 0] for index in range(6)]


def create_district(relay_pairs):
    links = [[a, b, 12, 0] for a, b in relay_pairs] + HANDHELD_LINKS
    return create_simulation(links=links, startup_s=900, backbone={"announces_per_s": 0.1})


def list_turn_flags(simulation):
    nodes = simulation.gateways + simulation.relays + simulation.handhelds
    return [node.get_node_status()["radio"]["uses_turns"] for node in nodes]


@pytest.fixture
def simulation():
    return create_district(combinations(RELAYS, 2))


def test_dense_nodes_deliver_with_one_frame_per_cycle(simulation):
    assert all(list_turn_flags(simulation))
    (coordinator,) = simulation.coordinators
    for handheld in simulation.handhelds:
        handheld.send_text(coordinator.address, handheld.name)
    simulation.advance_time(6 * PERIOD_S)
    assert len(coordinator.list_inbox_contents()) == len(simulation.handhelds)
    frame_counts = Counter(item.node for item in list_transmissions(simulation, 900))
    assert max(frame_counts.values()) <= 6
    simulation.assert_promises_kept()


def test_emergency_does_not_wait_for_turns(simulation):
    (coordinator,) = simulation.coordinators
    simulation.handhelds[1].send_text(coordinator.address, "help", priority="emergency")
    simulation.advance_time(PERIOD_S / 4)
    assert len(coordinator.list_inbox_contents()) == 1


def test_restarted_relay_resumes_turns_and_forwards(simulation):
    (coordinator,), relay, handheld = simulation.coordinators, simulation.relays[0], simulation.handhelds[1]
    simulation.crash_node(relay)
    simulation.restart_node(relay)
    simulation.advance_time(120)
    coordinator.send_text(handheld.address, "hello")
    simulation.wait_until(handheld.list_inbox_contents)
    assert all(list_turn_flags(simulation))
    simulation.assert_promises_kept()


def test_one_relay_that_hears_all_others_does_not_start_turns():
    simulation = create_district((RELAYS[0], relay) for relay in RELAYS[1:])
    assert not any(list_turn_flags(simulation))
