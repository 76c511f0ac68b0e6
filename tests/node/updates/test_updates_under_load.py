"""Update frames in a district with steady traffic."""

import pytest
from support.busy_district import compute_on_time_share, create_district, run_traffic, wait_until_proven
from support.membership import boot_as, list_alerts, list_outdated_nodes

from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT
from ridgemesh.testbed.sim.authority import publish_changes


@pytest.fixture
def simulation():
    return create_district(startup_s=600)


@pytest.mark.slow
def test_new_key_reaches_every_node_while_messages_stay_on_time(simulation):
    publish_changes(simulation.district, simulation.coordinators[0].host, KEY_REPLACEMENT)
    records = run_traffic(simulation, 900, 400)
    assert list_outdated_nodes(simulation) == []
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.9


@pytest.mark.slow
def test_clone_under_another_gateway_is_reported(simulation):
    original, computer = simulation.handhelds.pop(12), simulation.handhelds.pop(18)
    boot_as(computer, simulation.district.identities[original.name], original.host.membership)
    run_traffic(simulation, 600, 400)
    assert list_alerts(simulation.coordinators[0]) == [("duplicate_device", original.name)]
