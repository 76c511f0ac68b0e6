"""Update frames in a scheduled district, where they share the random-access slots."""

import pytest
from support.busy_district import (
    compute_on_time_share,
    create_district,
    force_access_method,
    is_scheduled,
    run_traffic,
    wait_until_proven,
)
from support.membership import boot_as, list_alerts, list_outdated_nodes

from ridgemesh.crypto.roster import KEY_REPLACEMENT
from ridgemesh.node.updates.radio_exchange import RadioExchange
from ridgemesh.radio.access.cycle import round_access_bytes
from ridgemesh.testbed.authority import publish_changes


@pytest.fixture
def simulation(monkeypatch):
    simulation = create_district(startup_s=600)
    force_access_method(monkeypatch, has_schedule=True)
    simulation.wait_until(lambda: all(map(is_scheduled, simulation.relays)))
    return simulation


def test_new_key_reaches_every_node_in_slots_that_fit_its_frames(simulation, monkeypatch):
    take_frame, sizes = RadioExchange.take_frame, set()

    def record_size(exchange, now_s):
        limit_bytes = exchange.measure_frame_bytes(now_s)
        if frame := take_frame(exchange, now_s):
            sizes.add((len(frame), limit_bytes))
        return frame

    monkeypatch.setattr(RadioExchange, "take_frame", record_size)
    publish_changes(simulation.district, simulation.coordinators[0].host, KEY_REPLACEMENT)
    records = run_traffic(simulation, 900, 400)
    assert list_outdated_nodes(simulation) == []
    assert all(round_access_bytes(size) == round_access_bytes(limit) for size, limit in sizes), sizes
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.9


def test_clone_under_another_gateway_is_reported(simulation):
    original, computer = simulation.handhelds.pop(12), simulation.handhelds.pop(18)
    boot_as(computer, simulation.district.identities[original.name], original.host.membership)
    run_traffic(simulation, 600, 400)
    assert list_alerts(simulation.coordinators[0]) == [("duplicate_device", original.name)]
