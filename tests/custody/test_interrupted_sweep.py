"""A handheld that finds a cell while it probes every frequency for other handhelds."""

import pytest
from support.canyon import move_node, submit_message, wait_for_delivery
from support.simulation import create_chain, create_simulation


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_handheld_that_joins_a_cell_during_its_sweep_keeps_transmitting(seed):
    options = {"radio": {"frequency_count": 8}, "given_plan": True, "backbone": {"announces_per_s": 0}}
    simulation = create_simulation(
        seed, links=create_chain("gateway0", "handheld0"), startup_s=600, **options
    )
    (handheld,), (gateway,) = simulation.handhelds, simulation.gateways
    move_node(simulation, handheld)
    simulation.advance_time(300)
    message_id, access = (
        submit_message(simulation, handheld, to="command", text="Back"),
        handheld.node.radio._access,
    )
    for _ in range(600):
        if access._peer_sweep.has_started:
            break
        simulation.advance_time(0.1)
    assert access._peer_sweep.has_started
    move_node(simulation, handheld, gateway)
    access._attach_to_relay(
        gateway.host.membership.short_address, handheld.host.now_s
    )  # As after a cell frame.
    handheld.host.schedule_timer()
    wait_for_delivery(simulation, handheld, message_id, 120)
