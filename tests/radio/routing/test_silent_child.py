"""Packets for the handhelds behind a dead relay must not delay anyone else."""

from random import Random

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import assert_two_way_contact


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_other_handheld_stays_in_contact(seed):
    links = create_chain("handheld0", "gateway0", "relay0")
    links += [["relay0", f"handheld{index}", 20, 0] for index in range(1, 7)]
    simulation = create_simulation(seed, links=links, backbone={"announces_per_s": 0.1})
    (coordinator,), (handheld, *absent_handhelds) = simulation.coordinators, simulation.handhelds
    simulation.crash_node(simulation.relays[0])
    for other in absent_handhelds:
        coordinator.send_text(other.address, Random(seed).randbytes(150).hex())
    for _ in range(8):
        simulation.advance_time(25)
        assert_two_way_contact(simulation, handheld, coordinator, timeout_s=45)
