"""Gateway failures in a simulated district with the real radio network."""

import pytest
from support.simulation import create_chain, create_simulation

from ridgemesh.messaging.model import MessageStatus


def assert_delivered(simulation, sender, recipient, timeout_s):
    message_id = sender.send_text(recipient.address, "Segment 3 clear")
    expected = MessageStatus.RECEIVED if sender in simulation.outsiders else MessageStatus.DELIVERED
    simulation.wait_until(lambda: sender.get_status(message_id) is expected, timeout_s)


@pytest.mark.parametrize("disk", ["keep", "empty"])
def test_idle_handheld_is_reachable_after_gateway_restart(disk):
    simulation = create_simulation(gateway_count=3, handheld_count=3, outsider_count=1)
    simulation.crash_node(simulation.gateways[0], disk)
    simulation.advance_time(5)
    simulation.restart_node(simulation.gateways[0])
    for sender in simulation.coordinators[0], simulation.outsiders[0], simulation.handhelds[1]:
        assert_delivered(simulation, sender, simulation.handhelds[0], 120)
    assert simulation.gateways[0].get_node_status()["handhelds"]["announces_requested"] == 0
    simulation.assert_promises_kept()


@pytest.mark.parametrize("fault", ["crash", "pause", "uplink_outage"])
def test_handheld_that_left_a_failed_gateway_is_reachable_before_and_after_its_return(fault):
    simulation = create_simulation(gateway_count=3, handheld_count=3)
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    fields = {"disk": "keep"} if fault == "crash" else {}
    simulation.apply_event(fault, node="gateway0", duration_s=400, **fields)
    simulation.apply_event("set_links", node=handheld, links=create_chain("handheld0", "gateway1"))
    assert_delivered(simulation, handheld, coordinator, 300)
    assert_delivered(simulation, coordinator, handheld, 30)
    simulation.advance_time(430)
    assert_delivered(simulation, coordinator, handheld, 30)
    simulation.assert_promises_kept()
