"""The limits that depend on the network."""

import pytest
from support.simulation import create_simulation


@pytest.mark.parametrize(("gateway_count", "expected_count"), [(1, 24), (12, 24), (18, 36)])
def test_coordinator_s_window_grows_with_the_number_of_gateways(gateway_count, expected_count):
    simulation = create_simulation(handheld_count=40, gateway_count=gateway_count, startup_s=30)
    (coordinator,) = simulation.coordinators
    for handheld in simulation.handhelds:
        simulation.crash_node(handheld)
        coordinator.send_text(handheld.address, "Report")
    simulation.advance_time(1)
    assert coordinator.node.messenger.get_status(coordinator.host.now_s)["in_flight"] == expected_count
