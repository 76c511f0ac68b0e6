"""Districts in which all relays hear each other."""

from itertools import combinations

import pytest
from support.simulation import create_simulation
from support.traffic import assert_delivered, is_proven, list_transmissions, reboot_nodes

RELAYS = ["gateway0", *(f"relay{index}" for index in range(23))]


@pytest.mark.slow
def test_dense_district_idles_delivers_and_survives_a_restart():
    links = [[a, b, 12, 0] for a, b in combinations(RELAYS, 2)]
    links += [[f"handheld{index}", RELAYS[index], 6, 0] for index in range(6)]
    simulation = create_simulation(links=links, startup_s=900, backbone={"announces_per_s": 0.1})
    (coordinator,) = simulation.coordinators
    simulation.advance_time(1800)
    assert sum(item.airtime_s for item in list_transmissions(simulation, 900)) <= 0.05 * 1800

    sends = [(node, node.send_text(coordinator.address, node.name)) for node in simulation.handhelds]
    simulation.wait_until(lambda: all(is_proven(*send) for send in sends))
    assert_delivered(simulation, simulation.handhelds[1], coordinator, 20, priority="emergency")

    reboot_nodes(simulation, [simulation.relays[0]])
    simulation.advance_time(120)
    assert_delivered(simulation, coordinator, simulation.handhelds[1])
    simulation.assert_promises_kept()
