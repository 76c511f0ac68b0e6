"""A coordinator hears no presence query, but absent handhelds must not delay its copy either."""

from random import Random

import pytest
from support.simulation import call_node, create_simulation

from ridgemesh.incident.groups import GroupService


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only handhelds answer a presence query")
def test_long_group_message_soon_reaches_an_unheard_coordinator():
    simulation = create_simulation(1, handheld_count=132, startup_s=0, backbone={"announces_per_s": 0.1})
    sender = simulation.handhelds[0]
    for handheld in simulation.handhelds[1:]:
        simulation.crash_node(handheld)
    simulation.advance_time(120)
    service = GroupService(sender.node.messenger)
    call_node(sender, service.send_group_message, None, Random(0).randbytes(150).hex())
    simulation.wait_until(simulation.coordinators[0].list_inbox_contents, timeout_s=300)
