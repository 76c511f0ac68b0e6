"""A relay that has missed a handheld's move reports both its route and its survey again."""

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, reboot_nodes


@pytest.mark.parametrize("seed", range(3))
def test_stale_survey_does_not_suppress_the_detach_notice(seed):
    links = create_chain("gateway0", "relay0", "relay1", "relay2", "handheld0")
    simulation = create_simulation(seed, links=links, startup_s=300)
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    former_parent = simulation.relays[2]
    former_parent.node.radio._router.detach_handhelds = lambda addresses, now_s: None
    simulation.apply_event("set_links", node=handheld, links=create_chain("handheld0", "relay0"))
    assert_delivered(simulation, handheld, coordinator)
    simulation.advance_time(300)
    del former_parent.node.radio._router.detach_handhelds
    reboot_nodes(simulation, [simulation.relays[1]])
    simulation.advance_time(60)
    assert_delivered(simulation, coordinator, handheld, 600)
