import json
import math
import subprocess
import sys
from collections import Counter
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from statistics import NormalDist

import pytest
from field import CASES
from field_cases import cells, districts, extremes, figures
from field_cases.events import create_fault, create_move
from field_cases.figures import Figure, Sample
from field_cases.runs import RunResult, Variant, build_scenario, simulate_variant, simulate_variants
from field_cases.topology import Topology
from support.simulation import create_chain, create_scenario_document

from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.recorder import RouteSample
from ridgemesh.testbed.scenario.generator import GeneratorOptions, create_send
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.branches import find_branch_point
from ridgemesh.testbed.sim.medium import index_links

OPTIONS = GeneratorOptions(
    field=True, relays=9, gateways=3, handhelds=40, load=1000, warmup=600, duration=600, drain=300
)
COMMAND = [sys.executable, Path(__file__).parents[2] / "benchmarks" / "field.py"]


def list_events(document, event_type):
    return [event for event in document["events"] if event["type"] == event_type]


@pytest.mark.slow
@pytest.mark.parametrize("name", CASES)
def test_every_case_has_valid_scenarios_with_fading_and_the_full_backbone_load(name):
    options = replace(OPTIONS, **{**CASES[name].settings, "handhelds": OPTIONS.handhelds})
    scenarios = [build_scenario(variant, options) for variant in CASES[name].variants]
    assert {scenario.radio.frequency_count for scenario in scenarios} == {options.frequencies}
    assert scenarios[0].fading is not None
    assert {scenario.backbone.announces_per_s for scenario in scenarios} == {300}


def test_busiest_router_counts_only_handhelds_with_another_path_at_the_given_time():
    links = create_chain("gateway0", "relay0", "handheld0") + create_chain("gateway0", "relay1")
    links += create_chain("handheld1", "relay1", "handheld2") + create_chain("handheld0", "relay1", loss=0.3)
    links += [["gateway0", "handheld1", 20, 0, -30, 1], ["handheld0", "handheld2", 20, 0]]
    move = create_move(100, "handheld0", [["handheld0", "relay1", 20, 0], ["handheld0", "relay0", 3, 0.3]])
    scenario = parse_scenario(create_scenario_document(links=links, events=[move]))
    assert Topology(scenario, 99).find_busiest_router(Role.RELAY) == ("relay0", {"handheld0"})
    assert Topology(scenario, 100).find_busiest_router(Role.RELAY) == ("relay1", {"handheld0"})


@pytest.mark.parametrize("role", [Role.GATEWAY, Role.RELAY])
def test_reference_of_a_failure_lacks_the_router_and_has_the_same_messages(role):
    router_failure, absence = (
        districts.build_router_failure(OPTIONS, role),
        districts.build_router_absence(OPTIONS, role),
    )
    (crash,) = list_events(router_failure, "crash")
    assert crash["node"].startswith(role.name.lower()) and crash["node"] not in json.dumps(absence)
    assert list_events(router_failure, "send") == list_events(absence, "send")
    assert min(event["at_s"] for event in router_failure["events"] if "label" in event) >= crash["at_s"] + 60


def test_ten_uplinks_fail_and_then_the_other_two():
    document = districts.build_uplink_loss(replace(OPTIONS, relays=40, gateways=12, handhelds=120))
    assert Counter(event["at_s"] for event in list_events(document, "uplink_outage")) == {600: 10, 1200: 2}
    paths = Topology(parse_scenario(document), 600).find_paths()
    valleys = {name: int(path[-1].removeprefix("gateway")) for name, path in paths.items()}
    assert max(map(len, paths.values())) == 6
    assert {
        (event["label"], event["at_s"] >= 1200, abs(valleys[event["from"]] - valleys[event["to"]]))
        for event in list_events(document, "send")
        if event["label"] != "partial/uplink"
    } == {
        ("partial/same", False, 0),
        ("partial/adjacent", False, 1),
        ("total/same", True, 0),
        ("total/adjacent", True, 1),
    }


def test_driven_handheld_changes_its_gateway_every_five_minutes():
    document = districts.build_driven_handhelds(OPTIONS)
    name = next(event["to"] for event in document["events"] if event.get("label") == "driven")
    times_s = [event["at_s"] for event in list_events(document, "set_links") if event["node"] == name]
    gateways = [Topology(parse_scenario(document), at_s).find_paths()[name][-1] for at_s in [0, *times_s]]
    assert {b - a for a, b in pairwise(times_s)} == {300}
    assert all(a != b for a, b in pairwise(gateways))


def test_callout_traffic_omits_the_half_that_is_off():
    document = districts.build_callout(OPTIONS)
    names = {event["node"] for event in list_events(document, "crash")}
    assert (len(names), len(list_events(document, "callout"))) == (20, 1)
    assert names.isdisjoint(event[key] for event in list_events(document, "send") for key in ("from", "to"))


def test_each_handheld_of_the_crowded_cell_sends_just_after_its_boot():
    document = cells.build_crowded_cell(OPTIONS)
    boot_times_s = {event["node"]: event["duration_s"] for event in list_events(document, "crash")}
    assert [b - a for a, b in pairwise(boot_times_s.values())] == [4] * 119
    assert [0 < e["at_s"] - boot_times_s[e["from"]] < 1 for e in list_events(document, "send")] == [
        True
    ] * 120


def test_figures_agree_with_the_report():
    events = [
        create_fault("crash", 0, "handheld1"),
        create_send(100, "handheld0", "coordinator0", text="Not measured"),
        create_send(300, "handheld0", "coordinator0", text="Proven", priority="emergency"),
        create_send(310, "handheld1", "coordinator0", text="Skipped"),
        create_send(320, "coordinator0", "handheld1", text="Never proven", label="lost"),
    ]
    document = create_scenario_document(warmup_s=200, duration_s=400, events=events)
    run = simulate_variant(Variant(lambda options: document), OPTIONS)
    assert figures.measure_share([run]) == (run.report["on_time_share"], 2) == (0.5, 2)
    assert figures.measure_share([run], is_emergency=True) == (1, 1)
    assert figures.measure_share([run], labels=["lost"]) == (0, 1)
    assert figures.measure_share([run], limit_s=0.1) == (0, 2)
    assert figures.measure_share_difference([run, run._replace(messages=run.messages[:1])]) == (-0.5, 2)
    assert figures.measure_completion_s([run]).value == math.inf
    assert figures.measure_median_s([run]).value == pytest.approx(
        run.report["time_to_proof_s"]["p50"], abs=0.001
    )
    assert sum(run.control_airtimes_s.values()) == pytest.approx(
        run.report["airtime_s"]["control"], abs=0.001
    )


def test_control_ratio_omits_the_faulty_node_from_both_runs():
    run = RunResult({}, [], {"faulty": 90, "neighbor": 6, "distant": 3}, {"faulty"}, {"neighbor"})
    reference = RunResult({}, [], {"faulty": 5, "neighbor": 3, "distant": 3}, set(), set())
    assert figures.measure_control_ratio([run, reference]).value == 1.5
    assert figures.measure_control_ratio([run, reference], is_neighbors_only=True).value == 2


@pytest.mark.parametrize(
    ("seed_share", "seed_count", "is_met"),
    [(None, 3, True), (1, 3, False), (1 / 3, 3, True), (1 / 3, 4, False)],
)
def test_summary_pools_messages_and_counts_a_seed_without_messages_as_a_miss(seed_share, seed_count, is_met):
    figure = Figure("on_time", figures.measure_share, minimum=0.95, seed_share=seed_share)
    summary = figure.summarize_samples([Sample(1, 90), Sample(0.5, 10), Sample(1, 0)], seed_count)
    assert (summary["value"], summary["message_count"], summary["is_met"]) == (0.95, 100, is_met)


@pytest.mark.parametrize(
    "name", ["overload", "overload-recovery", "all-uplinks", "deaf-relay", "gateway-return"]
)
def test_runs_of_a_case_share_their_warm_up(name):
    scenarios = [build_scenario(variant, OPTIONS) for variant in CASES[name].variants]
    assert OPTIONS.warmup <= find_branch_point(scenarios).time_s < OPTIONS.warmup + 30


def test_overload_adds_its_factor_to_the_measured_load_and_has_real_alerts():
    documents = [extremes.build_sustained_overload(OPTIONS, factor) for factor in (1, 5)]
    counts = [sum(e["at_s"] >= OPTIONS.warmup for e in list_events(d, "send")) for d in documents]
    assert counts == pytest.approx([1000 / 3, 5000 / 3], rel=0.15)
    assert len({event["from"] for event in list_events(documents[1], "sos")}) == 10


def test_deaf_router_is_heard_as_before_and_decodes_nobody_even_after_moves():
    scenario = build_scenario(CASES["deaf-gateway"].variants[0], OPTIONS)
    moves = [e for e in scenario.events if e.at_s >= OPTIONS.warmup and hasattr(e, "links")]
    (gateway,) = {move.node for move in moves if move.node.startswith("gateway")}
    links = [
        item
        for move in moves
        if move.at_s > OPTIONS.warmup or move.node == gateway
        for item in index_links(move.links).items()
    ]
    assert {link.loss for (_, receiver), link in links if receiver == gateway} == {1}
    assert min(link.margin_db for (sender, _), link in links if sender == gateway) >= 0


def test_arrivals_boot_at_three_gateways_check_in_and_leave():
    document = extremes.build_staging(OPTIONS, 3)
    boot_times_s = {event["node"]: event["duration_s"] for event in list_events(document, "crash")}
    assert (len(boot_times_s), max(boot_times_s.values())) == (16, pytest.approx(600 + 600 * 15 / 16))
    site, links = (
        min(parse_scenario(document).get_names(Role.GATEWAY)),
        index_links(parse_scenario(document).links),
    )
    assert (
        min(links[name, gateway].margin_db for name in boot_times_s for gateway in (site, "gateway901")) > 40
    )
    for name, boot_s in boot_times_s.items():
        check_in, *later_sends = (e for e in list_events(document, "send") if name in (e["from"], e["to"]))
        (move,) = (event for event in list_events(document, "set_links") if event["node"] == name)
        assert (check_in["label"], move["at_s"]) == ("check_in", boot_s + 900)
        assert all(event["at_s"] >= move["at_s"] and "label" not in event for event in later_sends)


def test_routing_figures_find_a_loop_and_a_late_claim_of_an_uplink():
    events = [create_send(at_s, "handheld0", "handheld1", text="Hi", label="late") for at_s in (70, 130)]
    document = create_scenario_document(relay_count=1, duration_s=200, events=events)
    (run,) = simulate_variants([(Variant(lambda options: document), OPTIONS)])
    assert RouteSample(120, "relay0", "gateway0", True) in run.route_samples
    assert (figures.count_routing_loops([run]).value, figures.count_uplink_claims(["late"], [run]).value) == (
        0,
        2,
    )
    run = run._replace(route_samples=[RouteSample(60, "a", "b", True), RouteSample(60, "b", "a", True)])
    assert (figures.count_routing_loops([run]).value, figures.count_uplink_claims(["late"], [run]).value) == (
        1,
        0,
    )


@pytest.mark.parametrize(
    ("seed_count", "confidence", "expected_bound"),
    [(31, 0.95, 21), (31, 0.01, 9), (5, 0.95, 5), (4, 0.95, math.inf)],
)
def test_confidence_bound_of_the_median_is_an_order_statistic(seed_count, confidence, expected_bound):
    assert figures.compute_median_bound(range(seed_count, 0, -1), confidence) == expected_bound


@pytest.mark.parametrize(
    ("offset_s", "deviation_s", "expected_results"),
    [(1, 8, [True, True]), (7, 8, [False, False]), (0, 60, [True, False])],
)
def test_burst_of_emergencies_misses_a_bound_if_it_is_slower_or_too_noisy(
    offset_s, deviation_s, expected_results
):
    samples = [Sample(NormalDist(offset_s, deviation_s).inv_cdf(rank / 32)) for rank in range(1, 32)]
    bounds = [figure for figure in CASES["sos-12"].list_figures(1) if "median_excess" in figure.name]
    assert [figure.summarize_samples(samples, 31)["is_met"] for figure in bounds] == expected_results


def test_command_names_invalid_seeds():
    result = subprocess.run([*COMMAND, "load", "--seeds", "5-3"], capture_output=True, text=True)
    assert result.returncode == 2 and "'5-3'" in result.stderr


@pytest.mark.slow
def test_command_reports_each_seed_and_exits_by_the_targets():
    arguments = ["position-backlog", "--seeds", "1-2", "--jobs", "2", "--json"]
    result = subprocess.run([*COMMAND, *arguments], capture_output=True, text=True)
    (case,) = json.loads(result.stdout)
    assert [(seed["seed"], len(seed["reports"])) for seed in case["seeds"]] == [(1, 2), (2, 2)]
    assert result.returncode == (0 if case["is_met"] else 1)
    assert "target at most +120.0" in result.stderr
