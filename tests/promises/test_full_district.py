"""Mass power-on and periodic faults in the generator's district of 600 handhelds."""

from collections import Counter

import pytest
from support.simulation import Simulation
from support.traffic import list_transmissions

from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

pytestmark = pytest.mark.slow

JOIN_DURATION_S = 1800
IDLE_DURATION_S = 1800
# A solicitation, a beacon, and an ATTACH and an announce with their acknowledgements, with one retry each.
FRAMES_PER_HOP_MAX = 12


def count_reachable_handhelds(simulation):
    statuses = [gateway.get_node_status()["handhelds"] for gateway in simulation.gateways]
    return [status["attached"] - status["unconfirmed_paths"] for status in statuses]


@pytest.fixture(scope="module")
def dense_power_on():
    document = generate_scenario(GeneratorOptions(dense=True, outsiders=0)) | {"events": []}
    simulation = Simulation(parse_scenario(document))
    simulation.advance_time(JOIN_DURATION_S)
    hop_counts = [len(handheld.get_node_status()["radio"]["path"]) for handheld in simulation.handhelds]
    frames_per_hop = len(list_transmissions(simulation)) / sum(hop_counts)
    simulation.advance_time(IDLE_DURATION_S)
    own_airtimes_s = Counter()
    for item in list_transmissions(simulation, JOIN_DURATION_S):
        own_airtimes_s[item.node] += item.airtime_s
    airtimes_s = own_airtimes_s.copy()
    for link in simulation.scenario.links:
        airtimes_s.update({link.a: own_airtimes_s[link.b], link.b: own_airtimes_s[link.a]})
    idle_share = (
        max(airtimes_s[node.name] for node in simulation.relays + simulation.gateways) / IDLE_DURATION_S
    )
    # A gateway's paths count as unconfirmed for the few seconds of its periodic probe.
    first_counts = count_reachable_handhelds(simulation)
    simulation.advance_time(10)
    reachable_count = sum(map(max, first_counts, count_reachable_handhelds(simulation)))
    print(f"{frames_per_hop=:.1f} {idle_share=:.3f} {reachable_count=}")
    return hop_counts, reachable_count, frames_per_hop, idle_share


def test_dense_power_on_costs_frames_in_proportion_to_hops(dense_power_on):
    hop_counts, reachable_count, frames_per_hop, _ = dense_power_on
    assert all(hop_counts) and reachable_count == 600
    assert frames_per_hop <= FRAMES_PER_HOP_MAX


def test_dense_district_idles_after_power_on(dense_power_on):
    *_, idle_share = dense_power_on
    assert idle_share <= 0.05


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_messages_stay_on_time_under_periodic_faults(seed):
    document = generate_scenario(GeneratorOptions(seed=seed, load=1000, faults=True))
    report = Simulator(parse_scenario(document)).run_scenario()
    print({key: report[key] for key in ("messages", "on_time_share", "groups", "replies")})
    assert report["violations"] == []
    assert report["on_time_share"] >= 0.95
    assert report["messages"]["delivered"] >= 0.999 * report["messages"]["measured"]
