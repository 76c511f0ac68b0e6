"""Emergency retransmissions of two relays that are hidden from each other."""

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import assert_two_way_contact


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(30))
def test_emergencies_in_both_directions_fail_over_on_time(seed):
    links = [
        *create_chain("gateway0", "relay0", "handheld0"),
        *create_chain("relay0", "handheld1"),
        *create_chain("relay0", "relay1", "gateway1"),
    ]
    simulation = create_simulation(seed, links=links, startup_s=300)
    simulation.crash_node(simulation.gateways[0])
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    assert_two_way_contact(simulation, handheld, coordinator, priority="emergency")
