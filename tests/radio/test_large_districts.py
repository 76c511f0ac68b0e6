"""Districts with many relays, gateways or handhelds, some of which exceed the capacity of a table."""

import pytest
from field_cases.figures import measure_share
from field_cases.runs import Variant, simulate_variant
from support.busy_district import (
    compute_on_time_share,
    create_busy_district,
    create_district,
    create_links,
    run_traffic,
    wait_until_proven,
)
from support.simulation import create_chain

from ridgemesh.radio.routing.peers import PEER_COUNT_MAX
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario


@pytest.mark.slow
@pytest.mark.parametrize(
    ("relay_count", "branch_count"),
    [(18, 18), (21, 21), (23, 5), (27, 5), (40, 5), (43, 5)],
)
def test_tree_with_many_relays(relay_count, branch_count):
    relays = [f"relay{index}" for index in range(relay_count)]
    links = [link for link in create_links([1] * relay_count, relays) if link[1].startswith("handheld")]
    for index, relay in enumerate(relays):
        links += create_chain("gateway0" if index < branch_count else relays[index % branch_count], relay)
    simulation = create_district(links=links, startup_s=600)
    run_traffic(simulation, 900, 300)
    wait_until_proven(simulation)


@pytest.mark.slow
@pytest.mark.parametrize("gateway_count", [PEER_COUNT_MAX, PEER_COUNT_MAX + 3])
def test_district_with_many_gateways(gateway_count):
    routers = [f"{role}{index}" for index in range(gateway_count) for role in ("gateway", "relay")]
    simulation = create_district(links=create_links([1] * len(routers), routers), startup_s=600)
    records = run_traffic(simulation, 600, 2000)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.95


@pytest.mark.slow
@pytest.mark.parametrize("router", ["gateway0", "relay0"])
def test_every_handheld_of_a_large_cell_sends_at_once(router):
    handheld_count, routers = 48, ["gateway0", "relay0"]
    simulation = create_district(
        links=create_links([handheld_count * (r == router) for r in routers], routers)
    )
    for handheld in simulation.handhelds:
        handheld.send_text(simulation.coordinators[0].address, bytes(range(40)).hex())
    wait_until_proven(simulation, 900)


@pytest.mark.slow
def test_tree_with_210_handhelds():
    links = create_links([60, 90, 60], ["relay0", "gateway0", "relay1"])
    simulation = create_busy_district(links=links, startup_s=2400)
    records = run_traffic(simulation, 1800, 350)
    wait_until_proven(simulation)
    assert compute_on_time_share(records) >= 0.9


@pytest.mark.slow
def test_one_more_uplink_offloads_a_gateway_with_200_handhelds():
    """Without that uplink, about 70% of the messages are on time."""
    options = GeneratorOptions(seed=735, load=2500, duration=900, extra_uplinks=1)
    run = simulate_variant(Variant(generate_scenario), options)
    assert run.report["violations"] == []
    assert measure_share([run]).value >= 0.95
