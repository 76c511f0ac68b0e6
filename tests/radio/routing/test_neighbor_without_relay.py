"""A handheld that hears no relay, beside one that has a relay."""

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, reboot_nodes


@pytest.mark.slow
@pytest.mark.parametrize("priority", ["normal", "emergency"])
@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("has_older_timebase", [False, True])
def test_text_is_delivered(priority, direction, has_older_timebase):
    simulation = create_simulation(links=create_chain("gateway0", "handheld0", "handheld1"))
    if has_older_timebase:
        reboot_nodes(simulation, [simulation.gateways[0], simulation.handhelds[0]])
        simulation.advance_time(120)
    assert_delivered(simulation, *simulation.handhelds[::direction], priority=priority)
