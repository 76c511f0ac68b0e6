"""Scheduled districts that fill or exceed the capacity of a table."""

import pytest
from support.busy_district import (
    compute_on_time_share,
    create_district,
    create_links,
    create_scheduled_district,
    force_access_method,
    is_scheduled,
    run_traffic,
    wait_until_proven,
)
from support.simulation import create_chain

from ridgemesh.core.result_cache import enable_result_caches
from ridgemesh.radio.access.demands import DEMAND_COUNT_MAX
from ridgemesh.radio.access.interference import REPORT_COUNT_MAX
from ridgemesh.radio.access.load import PEER_COUNT_MAX
from ridgemesh.radio.access.planner import BRANCH_COUNT_MAX, POLLED_RELAY_COUNT_MAX
from ridgemesh.radio.access.relay import HELD_GRANT_COUNT_MAX
from ridgemesh.testbed.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario import parse_scenario
from ridgemesh.testbed.simulator import Simulator


@pytest.mark.parametrize(
    ("relay_count", "branch_count"),
    [
        (REPORT_COUNT_MAX + 3, 5),
        pytest.param(REPORT_COUNT_MAX - 1, 5, marks=pytest.mark.slow),
        pytest.param(POLLED_RELAY_COUNT_MAX, 5, marks=pytest.mark.slow),
        pytest.param(POLLED_RELAY_COUNT_MAX + 3, 5, marks=pytest.mark.slow),
        pytest.param(BRANCH_COUNT_MAX, BRANCH_COUNT_MAX, marks=pytest.mark.slow),
        pytest.param(BRANCH_COUNT_MAX + 3, BRANCH_COUNT_MAX + 3, marks=pytest.mark.slow),
    ],
)
def test_tree_with_many_relays(monkeypatch, relay_count, branch_count):
    relays = [f"relay{index}" for index in range(relay_count)]
    links = [link for link in create_links([1] * relay_count, relays) if link[1].startswith("handheld")]
    for index, relay in enumerate(relays):
        links += create_chain("gateway0" if index < branch_count else relays[index % branch_count], relay)
    simulation = create_district(links=links, startup_s=600)
    force_access_method(monkeypatch, has_schedule=True)
    run_traffic(simulation, 900, 300)
    assert is_scheduled(simulation.gateways[0])
    wait_until_proven(simulation)


@pytest.mark.slow
@pytest.mark.parametrize("gateway_count", [PEER_COUNT_MAX, PEER_COUNT_MAX + 3])
def test_district_with_many_gateways(monkeypatch, gateway_count):
    routers = [f"{role}{index}" for index in range(gateway_count) for role in ("gateway", "relay")]
    simulation = create_district(links=create_links([1] * len(routers), routers), startup_s=600)
    force_access_method(monkeypatch, has_schedule=True)
    records = run_traffic(simulation, 600, 2000)
    assert all(map(is_scheduled, simulation.gateways))
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.95


@pytest.mark.parametrize("router", [pytest.param("gateway0", marks=pytest.mark.slow), "relay0"])
def test_cell_with_more_requests_than_demands_and_grants(monkeypatch, router):
    handheld_count, routers = max(DEMAND_COUNT_MAX, HELD_GRANT_COUNT_MAX) + 8, ["gateway0", "relay0"]
    simulation = create_district(
        links=create_links([handheld_count * (r == router) for r in routers], routers)
    )
    force_access_method(monkeypatch, has_schedule=True)
    simulation.wait_until(lambda: all(map(is_scheduled, simulation.handhelds)))
    for handheld in simulation.handhelds:
        handheld.send_text(simulation.coordinators[0].address, bytes(range(40)).hex())
    wait_until_proven(simulation, 900)


@pytest.mark.slow
def test_tree_with_more_handhelds_than_footprints():
    links = create_links([60, 90, 60], ["relay0", "gateway0", "relay1"])
    simulation = create_scheduled_district(links=links, startup_s=2400)
    records = run_traffic(simulation, 1800, 350)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.9


@pytest.mark.slow
def test_generated_district_with_200_handhelds_behind_one_gateway():
    """That gateway is overloaded, so only about two thirds of the messages are on time."""
    with enable_result_caches():
        scenario = parse_scenario(generate_scenario(GeneratorOptions(seed=735, load=2500, duration=900)))
        report = Simulator(scenario).run_scenario()
    assert report["violations"] == []
    assert report["messages"]["failed"] == 0
    assert report["on_time_share"] >= 0.6
