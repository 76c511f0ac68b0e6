"""Each scenario delays a message in one known way, which the breakdown must name."""

from dataclasses import replace

import pytest
from support.simulation import create_chain, create_scenario_document

from ridgemesh.cli.report_output import format_report
from ridgemesh.testbed.report.critical_path import BACKBONE
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

LINKS = create_chain("gateway0", "relay0", "handheld0") + create_chain("gateway1", "handheld1")


def create_send(sender, recipient, at_s=200, **fields):
    return {"at_s": at_s, "type": "send", "from": sender, "to": recipient, "text": "Segment clear", **fields}


def create_fault(fault_type, node, duration_s, at_s=199):
    return {"at_s": at_s, "type": fault_type, "node": node, "duration_s": duration_s}


def simulate_events(*events, duration_s=100):
    document = create_scenario_document(
        links=LINKS, outsider_count=1, warmup_s=190, duration_s=duration_s, events=list(events)
    )
    simulator = Simulator(replace(parse_scenario(document), has_breakdown=True))
    report = simulator.run_scenario()
    for path in simulator.runner.recorder.find_paths():
        end_s = path.record.delivered_at_s or simulator.scenario.end_s
        assert min(step.duration_s for step in path.steps) > -1e-9
        assert sum(step.duration_s for step in path.steps) == pytest.approx(end_s - path.record.event.at_s)
    assert report["breakdown"]["phases"]["total"]["time_s"]["p99"] == report["time_to_proof_s"]["p99"]
    assert "slowest_1_percent" in format_report(report)
    return report["breakdown"]


def get_largest(group, field):
    return next(iter(group[field]))


@pytest.mark.parametrize(
    ("sender", "recipient", "expected_hop_count", "absent_phases"),
    [
        ("handheld0", "command", 4, set()),
        ("handheld0", "outsider0", 4, set()),
        ("handheld0", "handheld1", 6, set()),
        ("handheld1", "coordinator0", 2, {"relay_hops", "proof_hops"}),
        ("coordinator0", "handheld0", 4, {"outbox", "first_hop", "proof_last_hop"}),
    ],
)
def test_path_has_each_hop_and_phase(sender, recipient, expected_hop_count, absent_phases):
    breakdown = simulate_events(create_send(sender, recipient))
    phases, group = breakdown["phases"], breakdown["up_to_p90"]
    assert group["mean_hops"] == expected_hop_count
    assert group["with_outsider"] == (recipient == "outsider0")
    assert {name for name, phase in phases.items() if not phase["messages"]} == absent_phases
    limit_s = phases["total"]["limit_s"]["p50"]
    assert expected_hop_count * (0.16 + 0.25) < limit_s < phases["total"]["time_s"]["p50"]


def test_lost_frames_are_charged_to_the_hop_that_retries_them():
    group = simulate_events(create_fault("crash", "relay0", 12), create_send("handheld0", "command"))[
        "up_to_p90"
    ]
    assert (get_largest(group, "phases"), get_largest(group, "nodes")) == ("first_hop", "handheld0")
    assert (get_largest(group, "causes"), get_largest(group, "losses")) == ("hop_retry", "powered_off")
    assert group["with_fault"] == 1


def test_paused_coordinator_is_a_wait_on_the_backbone():
    events = create_fault("pause", "coordinator0", 9), create_send("handheld1", "coordinator0")
    group = simulate_events(*events)["slowest_1_percent"]
    assert (get_largest(group, "causes"), get_largest(group, "nodes")) == ("backbone_wait", BACKBONE)
    assert group["phases"]["backbone"] * group["mean_s"] == pytest.approx(7, abs=1)


def test_proof_for_a_handheld_that_has_moved_waits_at_its_former_gateway():
    move = {
        "at_s": 201.5,
        "type": "set_links",
        "node": "handheld0",
        "links": [["handheld0", "gateway1", 20, 0]],
    }
    group = simulate_events(create_send("handheld0", "coordinator0"), move, duration_s=400)["up_to_p90"]
    assert (get_largest(group, "causes"), get_largest(group, "nodes")) == ("other_gateway", "gateway0")


def test_burst_waits_in_the_queue_of_its_sender():
    breakdown = simulate_events(
        *(create_send("handheld1", "command", text=f"{2**n}" * 9) for n in range(60, 66))
    )
    group = breakdown["slowest_1_percent"]
    assert (get_largest(group, "causes"), get_largest(group, "phases")) == ("queue", "outbox")


@pytest.mark.parametrize(
    ("fault", "expected_phase"),
    [
        (create_fault("crash", "relay0", 999), "first_hop"),
        (create_fault("crash", "gateway0", 999), "relay_hops"),
        (create_fault("pause", "coordinator0", 999), "backbone"),
        (create_fault("crash", "handheld0", 999, at_s=201.5), "proof_last_hop"),
    ],
)
def test_unproven_message_is_infinite_in_the_phase_where_it_stopped(fault, expected_phase):
    breakdown = simulate_events(fault, create_send("handheld0", "coordinator0"), duration_s=30)
    assert breakdown["unproven"]["unproven"] == {expected_phase: 1}
    assert breakdown["phases"][expected_phase]["time_s"]["p50"] is None
