"""Small districts under load, on several kinds of radio."""

from itertools import permutations
from unittest.mock import patch

import pytest
from support.busy_district import (
    compute_on_time_share,
    create_busy_district,
    create_district,
    create_links,
    run_traffic,
    wait_until_proven,
)
from support.traffic import assert_delivered, is_proven

from ridgemesh.testbed.report.summary import ON_TIME_LIMIT_S
from ridgemesh.testbed.sim.fading import FIELD_FADING


def get_highest_congestion_level(nodes):
    return max(node.get_node_status()["radio"]["congestion_level"] for node in nodes)


@pytest.mark.slow
def test_two_large_cells_carry_1400_messages_per_hour():
    simulation = create_district(links=create_links([24, 16, 3, 3]))
    run_traffic(simulation, 120, 1400)
    records = run_traffic(simulation, 480, 1400)
    simulation.advance_time(ON_TIME_LIMIT_S)
    assert compute_on_time_share(records) >= 0.95


@pytest.mark.slow
def test_handhelds_back_off_during_an_overload_only():
    simulation = create_district(startup_s=600)
    run_traffic(simulation, 300, 60)
    assert get_highest_congestion_level(simulation.handhelds) < 1
    run_traffic(simulation, 180, 6000)
    assert get_highest_congestion_level(simulation.handhelds) > 2
    wait_until_proven(simulation, 1200)
    simulation.advance_time(600)
    assert get_highest_congestion_level(simulation.handhelds + simulation.relays + simulation.gateways) < 1


@pytest.mark.slow
def test_messages_stay_on_time_while_the_load_changes():
    simulation = create_district()
    run_traffic(simulation, 300, 60)
    run_traffic(simulation, 90, 1400)
    records = run_traffic(simulation, 300, 1000)
    simulation.advance_time(900)
    records += run_traffic(simulation, 300, 60)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.95


@pytest.mark.slow
@pytest.mark.parametrize("options", [{"is_plain_tnc": True}, {"radio": {"duty_cycle_percent": 10}}], ids=str)
def test_limited_radios_deliver_every_message(options):
    simulation = create_district(**options)
    run_traffic(simulation, 400, 700)
    wait_until_proven(simulation, 1200)


@pytest.mark.parametrize(
    ("radio", "load_per_hour"),
    [
        ({"mtu_bytes": 96}, 400),
        pytest.param({"mtu_bytes": 255}, 500, marks=pytest.mark.slow),
        pytest.param({"bitrate_bps": 300, "preamble_s": 0.5}, 150, marks=pytest.mark.slow),
        pytest.param({"bitrate_bps": 5000, "preamble_s": 0.04}, 2000, marks=pytest.mark.slow),
        pytest.param({"latency_s": 0.6, "jitter_s": 0.3}, 400, marks=pytest.mark.slow),
        pytest.param({"latency_s": 0, "jitter_s": 0}, 500, marks=pytest.mark.slow),
        pytest.param({"duty_cycle_percent": 15}, 400, marks=pytest.mark.slow),
    ],
    ids=str,
)
def test_long_texts_and_traffic_are_delivered_on_other_radios(radio, load_per_hour):
    simulation = create_district(radio=radio, startup_s=900)
    run_traffic(simulation, 30, 2 * load_per_hour)
    run_traffic(simulation, 60, load_per_hour)
    handheld, coordinator = simulation.handhelds[12], simulation.coordinators[0]
    long_text = bytes(range(100)).hex()
    handheld.send_text(coordinator.address, long_text)
    coordinator.send_text(handheld.address, long_text)
    run_traffic(simulation, 300, load_per_hour)
    wait_until_proven(simulation)
    assert not simulation.create_report()["frames"].keys() & {"oversized", "queue_full"}


@pytest.mark.slow
@pytest.mark.parametrize(
    "options", [{"fading": FIELD_FADING._asdict()}, {"extra_preamble_s": 0.3}], ids=["fading", "slow_modem"]
)
def test_messages_are_on_time_on_an_imperfect_channel(options):
    simulation = create_busy_district(**options)
    records = run_traffic(simulation, 600)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.95


@pytest.mark.slow
@pytest.mark.parametrize("name", ["handheld0", "handheld12", "relay0"])
def test_node_without_ready_works_among_others(name):
    simulation = create_district(startup_s=0)
    node = simulation.nodes[name]
    node.host.handle_ready = lambda: None
    simulation.advance_time(300)
    run_traffic(simulation, 180, 900)
    handheld = node if node in simulation.handhelds else simulation.handhelds[12]
    sends = [
        (a, a.send_text(b.address, "Status?"))
        for a, b in permutations([handheld, simulation.coordinators[0]])
    ]
    records = run_traffic(simulation, 300)
    assert all(is_proven(*send) for send in sends)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.9


def test_burst_of_a_single_sender_is_delivered():
    simulation = create_district(links=create_links([2, 2, 0, 0]))
    for index in range(60):
        simulation.handhelds[2].send_text(simulation.coordinators[0].address, f"Segment {index} clear")
    wait_until_proven(simulation)


@pytest.mark.slow
def test_overload_passes_emergencies_and_clears():
    simulation = create_busy_district()
    run_traffic(simulation, 240, 3000)
    for handheld in simulation.handhelds[::6]:
        assert_delivered(simulation, handheld, simulation.coordinators[0], priority="emergency")
    wait_until_proven(simulation, 900)
    records = run_traffic(simulation, 300)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.95


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_emergency_does_not_wait_for_the_backoff_of_a_routine_message(seed):
    simulation = create_district(seed, create_links([1], ["gateway0"], loss=0))
    (handheld,), (coordinator,) = simulation.handhelds, simulation.coordinators
    counters = simulation.runner.medium.modems[handheld.name].counters
    expected_count = counters["transmitted"] + 12
    with patch.object(simulation.gateways[0].host, "receive_frame"):
        handheld.send_text(coordinator.address, bytes(range(30)).hex())
        simulation.wait_until(lambda: counters["transmitted"] == expected_count, 900)
        simulation.advance_time(35)
    assert_delivered(simulation, handheld, coordinator, 25, priority="emergency")
