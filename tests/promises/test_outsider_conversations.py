"""P5 for an outsider that a handheld has written to."""

import pytest
from support.simulation import create_simulation
from support.traffic import assert_delivered


def send_replies(simulation, reply_count=14, interval_s=15):
    for index in range(reply_count):
        simulation.outsiders[0].send_text(
            simulation.handhelds[0].address, f"The road is open up to km {index}"
        )
        simulation.advance_time(interval_s)
    simulation.advance_time(120)
    return simulation.create_report()


@pytest.mark.parametrize("relay_count", [0, 1])
def test_every_reply_is_admitted_on_an_idle_channel(relay_count):
    simulation = create_simulation(outsider_count=1, relay_count=relay_count)
    assert_delivered(simulation, simulation.handhelds[0], simulation.outsiders[0])
    report = send_replies(simulation)
    assert simulation.gateways[0].get_node_status()["backbone"]["drops"]["rate_limited"] == 0
    assert (report["on_time_share"], report["violations"]) == (1, [])
