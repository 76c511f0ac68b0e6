import pytest
from ridgemesh.radio.schedule.gateway import GatewayScheduler
from ridgemesh.radio.schedule.survey import TREE_RELAY_COUNT
from support.busy_district import (
    compute_on_time_share,
    create_district,
    create_links,
    create_scheduled_district,
    engage_schedule,
    is_scheduled,
    run_traffic,
    wait_until_proven,
)
from support.simulation import create_chain
from support.traffic import assert_delivered, list_transmissions

from ridgemesh.radio.frame import parse_frame


def measure_collision_share(simulation, duration_s, load_per_hour):
    """Return the share of data frames that another transmission broke at their next hop."""
    radios = simulation.handhelds + simulation.relays + simulation.gateways
    names = {radio.host.membership.short_address: radio.name for radio in radios}
    outcomes = []

    def record_outcomes(sender, frame, start_s, end_s, outcomes_by_name):
        outcomes.extend(outcomes_by_name.get(names[hop.next_hop]) for hop in parse_frame(frame).hops[:1])

    simulation.runner.medium.record_outcomes = record_outcomes
    run_traffic(simulation, duration_s, load_per_hour)
    return sum(outcome in ("collision", "half_duplex") for outcome in outcomes) / len(outcomes)


def test_schedule_has_fewer_collisions_than_contention(monkeypatch):
    scheduled_share = measure_collision_share(create_scheduled_district(), 600, 600)
    monkeypatch.setattr(GatewayScheduler, "_has_schedule", lambda self, now_s: False)
    contention_share = measure_collision_share(create_district(), 600, 600)
    assert scheduled_share < contention_share / 3


def test_schedule_follows_the_load():
    simulation = create_district()
    radios = simulation.handhelds + simulation.relays + simulation.gateways
    run_traffic(simulation, 300, 60)
    assert not any(map(is_scheduled, radios))
    engage_schedule(simulation)
    records = run_traffic(simulation, 300)
    assert all(map(is_scheduled, simulation.relays + simulation.gateways))
    simulation.advance_time(900)
    assert not any(map(is_scheduled, radios))
    records += run_traffic(simulation, 300, 60)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.95


@pytest.mark.parametrize("options", [{"is_plain_tnc": True}, {"radio": {"duty_cycle_percent": 10}}], ids=str)
def test_limited_radios_stay_on_contention(options):
    simulation = create_district(**options)
    run_traffic(simulation, 400, 700)
    assert not any(parse_frame(item.frame).is_in_slot for item in list_transmissions(simulation))
    wait_until_proven(simulation, 1200)


@pytest.mark.parametrize(
    ("radio", "load_per_hour"),
    [
        ({"mtu_bytes": 96}, 400),
        ({"mtu_bytes": 255}, 500),
        ({"bitrate_bps": 300, "preamble_s": 0.5}, 150),
        ({"bitrate_bps": 5000, "preamble_s": 0.04}, 2000),
        ({"latency_s": 0.6, "jitter_s": 0.3}, 400),
        ({"latency_s": 0, "jitter_s": 0}, 500),
        ({"duty_cycle_percent": 15}, 400),
    ],
    ids=str,
)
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


def test_tree_with_more_relays_than_the_survey_table():
    relays = [f"relay{index}" for index in range(TREE_RELAY_COUNT + 3)]
    links = [link for link in create_links([2] * len(relays), relays) if link[1].startswith("handheld")]
    for index, relay in enumerate(relays):
        links += create_chain("gateway0" if index < 5 else relays[index % 5], relay)
    simulation = create_scheduled_district(links=links, startup_s=600)
    run_traffic(simulation, 900, 300)
    wait_until_proven(simulation)


@pytest.mark.slow
def test_tree_with_more_handhelds_than_the_survey_table():
    links = create_links([60, 90, 60], ["relay0", "gateway0", "relay1"])
    simulation = create_scheduled_district(links=links, startup_s=2400)
    records = run_traffic(simulation, 1800, 350)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.9


def test_overload_passes_emergencies_and_clears():
    simulation = create_scheduled_district()
    run_traffic(simulation, 240, 3000)
    for handheld in simulation.handhelds[::6]:
        assert_delivered(simulation, handheld, simulation.coordinators[0], priority="emergency")
    wait_until_proven(simulation, 900)
    records = run_traffic(simulation, 300)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.95
