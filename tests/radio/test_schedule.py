from itertools import permutations
from unittest.mock import patch

import pytest
from support.busy_district import (
    compute_on_time_share,
    create_district,
    create_links,
    create_scheduled_district,
    engage_schedule,
    force_access_method,
    is_scheduled,
    run_traffic,
    wait_until_proven,
)
from support.traffic import assert_delivered, is_proven, list_transmissions

from ridgemesh.radio.access.cycle import LONG_SLOT_BYTES
from ridgemesh.radio.frame import parse_frame
from ridgemesh.testbed.fading import FIELD_FADING
from ridgemesh.testbed.report import ON_TIME_LIMIT_S


def has_used_schedule(simulation):
    advertisements = (parse_frame(item.frame).advertisement for item in list_transmissions(simulation))
    return any(advertisement.is_scheduled for advertisement in advertisements if advertisement)


def measure_collision_share(simulation, duration_s, load_per_hour):
    """Return the share of data frames that another transmission broke at their next hop.

    A handheld's frame that fits a random-access slot is not counted, because no gateway books it.
    """
    radios = simulation.handhelds + simulation.relays + simulation.gateways
    names = {radio.host.membership.short_address: radio.name for radio in radios}
    outcomes = []

    def record_outcomes(sender, frame, start_s, end_s, outcomes_by_name):
        if len(frame) > LONG_SLOT_BYTES or not sender.startswith("handheld"):
            outcomes.extend(outcomes_by_name.get(names[hop.next_hop]) for hop in parse_frame(frame).hops[:1])

    simulation.runner.medium.record_outcomes = record_outcomes
    run_traffic(simulation, duration_s, load_per_hour)
    return sum(outcome in ("collision", "half_duplex") for outcome in outcomes) / len(outcomes)


@pytest.mark.usefixtures("forced_schedule")
def test_schedule_has_fewer_collisions_than_contention(monkeypatch):
    scheduled_share = measure_collision_share(create_scheduled_district(), 600, 600)
    force_access_method(monkeypatch, has_schedule=False)
    contention_share = measure_collision_share(create_district(), 600, 600)
    assert scheduled_share < contention_share / 3


@pytest.mark.slow
def test_schedule_carries_a_load_that_contention_cannot(monkeypatch):
    def measure_on_time_share():
        simulation = create_district(links=create_links([24, 16, 3, 3]))
        run_traffic(simulation, 120, 1400)
        records = run_traffic(simulation, 480, 1400)
        simulation.advance_time(ON_TIME_LIMIT_S)
        return compute_on_time_share(records)

    assert measure_on_time_share() >= 0.95
    force_access_method(monkeypatch, has_schedule=False)
    assert measure_on_time_share() < 0.8


def test_schedule_follows_the_load():
    simulation = create_district()
    radios = simulation.handhelds + simulation.relays + simulation.gateways
    run_traffic(simulation, 300, 60)
    assert not any(map(is_scheduled, radios))
    engage_schedule(simulation, 1400)
    records = run_traffic(simulation, 300, 1000)
    assert all(map(is_scheduled, simulation.relays + simulation.gateways))
    simulation.advance_time(900)
    assert not any(map(is_scheduled, radios))
    records += run_traffic(simulation, 300, 60)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.95


@pytest.mark.parametrize("options", [{"is_plain_tnc": True}, {"radio": {"duty_cycle_percent": 10}}], ids=str)
@pytest.mark.usefixtures("forced_schedule")
def test_limited_radios_stay_on_contention(options):
    simulation = create_district(**options)
    run_traffic(simulation, 400, 700)
    assert not has_used_schedule(simulation)
    wait_until_proven(simulation, 1200)


@pytest.mark.parametrize(
    ("radio", "load_per_hour"),
    [
        ({"mtu_bytes": 96}, 400),
        pytest.param({"mtu_bytes": 255}, 500, marks=pytest.mark.slow),
        ({"bitrate_bps": 300, "preamble_s": 0.5}, 150),
        pytest.param({"bitrate_bps": 5000, "preamble_s": 0.04}, 2000, marks=pytest.mark.slow),
        pytest.param({"latency_s": 0.6, "jitter_s": 0.3}, 400, marks=pytest.mark.slow),
        pytest.param({"latency_s": 0, "jitter_s": 0}, 500, marks=pytest.mark.slow),
        pytest.param({"duty_cycle_percent": 15}, 400, marks=pytest.mark.slow),
    ],
    ids=str,
)
@pytest.mark.usefixtures("forced_schedule")
def test_schedule_works_with_other_radios(radio, load_per_hour):
    simulation = create_district(radio=radio, startup_s=900)
    engage_schedule(simulation, 2 * load_per_hour)
    handheld, coordinator = simulation.handhelds[12], simulation.coordinators[0]
    long_text = bytes(range(100)).hex()
    handheld.send_text(coordinator.address, long_text)
    coordinator.send_text(handheld.address, long_text)
    run_traffic(simulation, 300, load_per_hour)
    wait_until_proven(simulation)
    assert not simulation.create_report()["frames"].keys() & {"oversized", "queue_full"}


@pytest.mark.parametrize(
    "options", [{"fading": FIELD_FADING._asdict()}, {"extra_preamble_s": 0.3}], ids=["fading", "slow_modem"]
)
@pytest.mark.usefixtures("forced_schedule")
def test_schedule_works_on_an_imperfect_channel(options):
    simulation = create_scheduled_district(**options)
    records = run_traffic(simulation, 600)
    assert is_scheduled(simulation.gateways[0])
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.95


@pytest.mark.parametrize("name", [pytest.param("handheld0", marks=pytest.mark.slow), "handheld12", "relay0"])
@pytest.mark.usefixtures("forced_schedule")
def test_node_without_ready_contends_in_a_scheduled_tree(name):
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
    assert is_scheduled(simulation.gateways[0]) and not is_scheduled(node)
    assert all(is_proven(*send) for send in sends)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.9


def test_single_sender_does_not_engage_the_schedule():
    simulation = create_district(links=create_links([2, 2, 0, 0]))
    for index in range(60):
        simulation.handhelds[2].send_text(simulation.coordinators[0].address, f"Segment {index} clear")
    wait_until_proven(simulation)
    assert not has_used_schedule(simulation)


def test_overload_passes_emergencies_and_clears():
    simulation = create_scheduled_district()
    run_traffic(simulation, 240, 3000)
    for handheld in simulation.handhelds[::6]:
        assert_delivered(simulation, handheld, simulation.coordinators[0], priority="emergency")
    wait_until_proven(simulation, 900)
    records = run_traffic(simulation, 300)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.95


@pytest.mark.usefixtures("forced_schedule")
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
