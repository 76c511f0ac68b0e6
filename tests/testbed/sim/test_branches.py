import os
from dataclasses import replace

import pytest
from support.simulation import create_scenario_document

from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.branches import WarmStart, find_branch_point, simulate_branches
from ridgemesh.testbed.sim.simulator import Simulator


def create_send(at_s, text="Copy"):
    return {"at_s": at_s, "type": "send", "from": "handheld0", "to": "coordinator0", "text": text}


def create_crash(at_s, disk="keep"):
    return {"at_s": at_s, "type": "crash", "node": "gateway0", "duration_s": 5, "disk": disk}


def create_scenario(*events, seed=1, duration_s=150):
    return parse_scenario(
        create_scenario_document(seed, loss=0.2, duration_s=duration_s, events=list(events))
    )


def finish_run(simulator):
    """Return the time at which the branch started, its report and proofs, and the medium's random state."""
    start_s, report = round(simulator.scheduler.now_s), simulator.run_scenario()
    # The sizes of Python objects vary by a few bytes with what the process has run before.
    del report["peak_heap_bytes"], report["peak_heap_growth_bytes"]
    proof_times_s = [record.delivered_at_s for record in simulator.runner.recorder.messages.records.values()]
    return start_s, report, proof_times_s, simulator.runner.medium.random.getstate()


def assert_equal_to_whole_runs(scenarios, expected_starts_s):
    results = simulate_branches(scenarios, finish_run)
    assert [result[0] for result in results] == expected_starts_s
    assert [result[1:] for result in results] == [finish_run(Simulator(s))[1:] for s in scenarios]


def test_branches_start_at_their_first_difference_and_equal_whole_runs():
    # The crashes coincide with a send and with a poll of the statuses.
    scenarios = [
        create_scenario(create_send(30), create_send(60), create_crash(60)),
        create_scenario(create_send(30), create_send(60), create_send(100), create_crash(120)),
        create_scenario(create_send(30), create_send(60), create_send(100)),
        create_scenario(create_send(30), create_send(60), create_send(100)),
        create_scenario(create_send(30), seed=2),
    ]
    assert_equal_to_whole_runs(scenarios, [60, 120, 120, 120, 0])


def test_scenarios_that_differ_at_the_boot_run_whole():
    assert_equal_to_whole_runs([create_scenario(create_crash(0)), create_scenario()], [0, 0])


@pytest.mark.slow
def test_loads_of_a_generated_district_share_half_of_the_warm_up():
    options = GeneratorOptions(relays=5, gateways=2, handhelds=24, coordinators=2, outsiders=2, field=True)
    options = replace(options, command=True, faults=True, warmup=600, duration=280, drain=60)
    documents = [generate_scenario(replace(options, load=load)) for load in (1000, 1500)]
    backbone = {"destinations": 100, "announces_per_s": 5, "latency_s": 0.08}
    scenarios = [parse_scenario(document | {"backbone": backbone}) for document in documents]
    assert_equal_to_whole_runs(scenarios, [round(find_branch_point(scenarios).time_s)] * 2)
    assert find_branch_point(scenarios).time_s >= 300


def test_branch_point_precedes_the_copy_that_a_stale_disk_restores():
    common_events = [create_send(100), create_send(900)]
    scenarios = [
        create_scenario(*common_events, create_crash(2000, disk), duration_s=3000)
        for disk in ("keep", "stale")
    ]
    assert find_branch_point(scenarios) == (1, 800)


def test_failed_branch_leaves_the_results_of_the_others():
    def fail_by_event_count(simulator):
        if len(simulator.scenario.events) == 2:
            os._exit(3)
        return 1 / len(simulator.scenario.events)

    scenarios = [create_scenario(*[create_send(2)] * count) for count in range(3)]
    error, result, exit_error = simulate_branches(scenarios, fail_by_event_count)
    assert isinstance(error, ZeroDivisionError) and "fail_by_event_count" in error.__notes__[0]
    assert result == 1 and "exit_code=3" in str(exit_error)


def test_warm_start_serves_several_branches_and_refuses_another_beginning():
    scenario = create_scenario(create_send(10), create_send(50))
    start = WarmStart(scenario, find_branch_point([scenario], 20), is_plain_tnc=False)
    assert start.run_branch(scenario, finish_run) == start.run_branch(scenario, finish_run)
    for other in (
        create_scenario(create_send(10), create_send(19)),
        replace(scenario, seed=2),
        create_scenario(),
    ):
        with pytest.raises(ValueError, match="differs from the warm start"):
            start.run_branch(other, finish_run)
