"""The `stability` cases of benchmarks/field.py, and recoveries that must not depend on traffic or chance."""

import os
from concurrent.futures import ProcessPoolExecutor
from itertools import combinations
from multiprocessing import get_context
from random import Random
from types import SimpleNamespace

import pytest
from field_cases.cases import CASES, STABILITY_CASES
from field_cases.overloads import build_sos_burst
from field_cases.runs import simulate_variant
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, is_proven, reboot_nodes

from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import Location
from ridgemesh.radio.network import RadioNetwork
from ridgemesh.testbed.scenario.generator import GeneratorOptions

SEEDS = 2101, 2102, 2103
# One seed's difference between the two priorities has a standard deviation of about 20 s.
SOS_SEEDS = range(2101, 2132)
SOS_CASES = "sos-12", "sos-30"
IDLE_BACKBONE = {"announces_per_s": 0.1}
ROUTERS = ["gateway0", *(f"relay{index}" for index in range(11))]
QUIET_TOPOLOGIES = {
    "direct": create_chain("gateway0", "handheld0"),
    "chain": create_chain(*ROUTERS[:4], "handheld0"),
    "clique": [[a, b, 20, 0] for a, b in combinations([*ROUTERS, "handheld0"], 2)],
}


def list_missed_targets(name, load, modem, seeds=SEEDS):
    case, futures_by_seed = CASES[name], []
    # The lower priority leaves the cores to concurrent tests that run in real time.
    with ProcessPoolExecutor(len(SEEDS), get_context("spawn"), os.nice, (5,)) as executor:
        for seed in seeds:
            options = GeneratorOptions(seed=seed, load=load, field=True, duration=1800, drain=300)
            futures_by_seed.append(
                [executor.submit(simulate_variant, variant, options, modem) for variant in case.variants]
            )
    runs_by_seed = [[future.result() for future in futures] for futures in futures_by_seed]
    missed_targets = {}
    for figure in case.list_figures(load):
        samples = [figure.measure(runs) for runs in runs_by_seed]
        summary = figure.summarize_samples(samples, len(seeds))
        if summary["is_met"] is False:
            missed_targets[figure.name] = summary["target"], [sample.value for sample in samples]
    return missed_targets


@pytest.mark.slow
@pytest.mark.parametrize("modem", [None, "plain"])
@pytest.mark.parametrize("name", [name for name in STABILITY_CASES if name not in SOS_CASES])
def test_case(name, modem):
    (load,) = CASES[name].loads or [1]
    assert list_missed_targets(name, load, modem) == {}


@pytest.mark.slow
@pytest.mark.parametrize("modem", [None, "plain"])
@pytest.mark.parametrize("name", SOS_CASES)
def test_burst_of_emergencies_meets_its_deadlines_and_is_no_slower_than_routine_messages(name, modem):
    assert list_missed_targets(name, 1, modem, SOS_SEEDS) == {}


@pytest.mark.slow
@pytest.mark.parametrize("is_plain_tnc", [False, True])
@pytest.mark.parametrize("seed", SEEDS)
def test_twelve_sos_to_command(seed, is_plain_tnc):
    """An SOS differs from an emergency text in its size and repetitions."""
    document = build_sos_burst(GeneratorOptions(seed=seed, field=True), 12, is_emergency=True)
    simulation = create_simulation(
        seed,
        links=document["links"],
        fading=document["fading"],
        coordinator_count=20,
        startup_s=0,
        is_plain_tnc=is_plain_tnc,
        backbone=IDLE_BACKBONE,
    )
    scheduler, command = simulation.scheduler, SosService(simulation.coordinators[0].node.messenger)
    late_steps = []

    def send_alert(handheld):
        position = SimpleNamespace(
            location=Location(46.5, 7.5, 2000, 5), fixed_at_s=handheld.host.get_utc_s()
        )
        alert = SosService(handheld.node.messenger).send_alert(position, handheld.host.now_s)
        handheld.host.schedule_timer()
        scheduler.call_at(scheduler.now_s + 120, check_showing, handheld)
        scheduler.call_at(scheduler.now_s + 300, check_proof, handheld, alert.message.message_id)

    def check_showing(handheld):
        if handheld.address not in [alert.message.sender for alert in command.list_alerts()]:
            late_steps.append((handheld.name, "shown"))

    def check_proof(handheld, message_id):
        if not is_proven(handheld, message_id):
            late_steps.append((handheld.name, "proven"))

    for event in document["events"]:
        scheduler.call_at(event["at_s"], send_alert, simulation.nodes[event["from"]])
    scheduler.run_until(document["events"][-1]["at_s"] + 301)
    assert late_steps == []


@pytest.mark.slow
@pytest.mark.parametrize("is_plain_tnc", [False, True])
@pytest.mark.parametrize("topology", QUIET_TOPOLOGIES)
@pytest.mark.parametrize("fault", ["crash", "uplink_outage", "out_of_range"])
def test_no_gateway_is_shown_in_time(fault, topology, is_plain_tnc):
    links = QUIET_TOPOLOGIES[topology]
    for seed in SEEDS:
        simulation = create_simulation(
            seed, links=links, startup_s=3600, is_plain_tnc=is_plain_tnc, backbone=IDLE_BACKBONE
        )
        handheld = simulation.handhelds[0]
        assert handheld.get_node_status()["radio"]["has_uplink"]
        if fault == "out_of_range":
            simulation.apply_event("set_links", node=handheld, links=[])
        else:
            simulation.runner.start_fault(fault, "gateway0")
        simulation.advance_time(180)
        assert not handheld.get_node_status()["radio"]["has_uplink"], f"{seed=}"


@pytest.mark.slow
@pytest.mark.parametrize("relay_count", [0, 2])
def test_wiped_gateway_recovers_idle_handhelds(monkeypatch, relay_count):
    """The radio makes the same random draws at both boots, so a random boot id repeats."""
    initialize_radio = RadioNetwork.__init__

    def initialize_with_fixed_seed(self, **arguments):
        initialize_radio(self, **arguments | {"random": Random(arguments["short_address"])})

    monkeypatch.setattr(RadioNetwork, "__init__", initialize_with_fixed_seed)
    simulation = create_simulation(relay_count=relay_count, startup_s=900, backbone=IDLE_BACKBONE)
    reboot_nodes(simulation, simulation.gateways, "empty")
    simulation.advance_time(300)
    for handheld in simulation.handhelds:
        assert_delivered(simulation, simulation.coordinators[0], handheld)
    simulation.assert_promises_kept()
