"""The search for capacity: the highest load at which 99% of messages are proven on time."""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple

from ridgemesh.testbed.report.summary import (
    ON_TIME_LIMIT_S,
    ON_TIME_SHARE_MIN,
    compute_time_to_proof_s,
    summarize_times,
)
from ridgemesh.testbed.scenario.generator import GeneratorOptions, JsonObject, generate_scenario
from ridgemesh.testbed.scenario.model import SendEvent, parse_scenario
from ridgemesh.testbed.scenario.traffic import replace_traffic
from ridgemesh.testbed.scenario.uplinks import add_uplink
from ridgemesh.testbed.sim.branches import WarmStart, find_branch_point
from ridgemesh.testbed.sim.simulator import Simulator

LOAD_MIN = 50
LOAD_MAX = 100_000

_BRACKET_FACTOR = 1.5
_CHECK_INTERVAL_S = 30


class Trial(NamedTuple):
    """One simulated run. If it was stopped early, `report` covers only the time until then."""

    load: int
    is_passed: bool
    is_stopped_early: bool
    report: dict[str, Any]
    decided: dict[str, Any] | None = None  # `summarize_times` of the messages old enough to be late.


def create_document(options: GeneratorOptions, district: JsonObject | None = None) -> JsonObject:
    """Return the scenario of `options`, on the nodes and links of `district` if that is given."""
    return generate_scenario(options) if district is None else replace_traffic(district, options)


class TrialRunner:
    """Simulates the loads of one district. They share the warm-up until the traffic starts."""

    def __init__(self, district: JsonObject | None = None) -> None:
        self._district = district
        self._start: WarmStart | None = None

    def run_trial(self, options: GeneratorOptions, uplink: str | None = None) -> Trial:
        """Simulate `options`. The relay named `uplink` is made a gateway."""
        document = create_document(options, self._district)
        scenario = parse_scenario(add_uplink(document, uplink) if uplink else document)
        if not (self._start and self._start.is_beginning_of(scenario)):
            self._start = None  # Frees the old state before the new one is built.
            point = find_branch_point([scenario], options.warmup / 2)
            self._start = WarmStart(scenario, point, is_plain_tnc=False)
        return self._start.run_branch(scenario, partial(_finish_trial, options.load))


def _finish_trial(load: int, simulator: Simulator) -> Trial:
    """Continue the run, and stop once so many messages are late that the trial cannot pass."""
    scenario = simulator.scenario
    send_count = sum(isinstance(e, SendEvent) and scenario.is_measured(e.at_s) for e in scenario.events)
    scheduler = simulator.scheduler
    can_pass = send_count > 0
    while can_pass and scheduler.now_s < scenario.end_s:
        scheduler.run_until(min(round(scheduler.now_s) + _CHECK_INTERVAL_S, scenario.end_s))
        late_count = sum(
            min(compute_time_to_proof_s(record), scheduler.now_s - record.event.at_s) > ON_TIME_LIMIT_S
            for record in simulator.runner.recorder.messages.records.values()
            if scenario.is_measured(record.event.at_s)
        )
        can_pass = (send_count - late_count) / send_count >= ON_TIME_SHARE_MIN
    report = simulator.create_report()
    is_passed = can_pass and (report["on_time_share"] or 0) >= ON_TIME_SHARE_MIN and not report["violations"]
    decided_records = [
        record
        for record in simulator.runner.recorder.messages.records.values()
        if scenario.is_measured(record.event.at_s) and record.event.at_s + ON_TIME_LIMIT_S <= scheduler.now_s
    ]
    return Trial(load, is_passed, scheduler.now_s < scenario.end_s, report, summarize_times(decided_records))


def find_capacity(
    options: GeneratorOptions,
    resolution: float,
    run: Callable[[GeneratorOptions], Trial],
    passed_load: int = 0,
) -> dict[str, Any]:
    """Bracket capacity from `options.load`, then bisect until the bounds differ by the share `resolution`.

    The result's `capacity` is the highest load that passed, or `passed_load` if none above it did.
    """
    trials: list[Trial] = []
    failed_load, load = math.inf, options.load
    while passed_load < load < failed_load and failed_load > passed_load * (1 + resolution) + 1:
        trials.append(run(replace(options, load=load)))
        if trials[-1].is_passed:
            passed_load = load
        else:
            failed_load = load
        if failed_load == math.inf:
            load = min(round(load * _BRACKET_FACTOR), LOAD_MAX)
        elif passed_load == 0:
            load = max(round(load / _BRACKET_FACTOR), LOAD_MIN)
        else:
            load = round(math.sqrt(passed_load * failed_load))
    return {"seed": options.seed, "capacity": passed_load, "trials": [trial._asdict() for trial in trials]}


def find_next_uplink(
    options: GeneratorOptions,
    resolution: float,
    run: Callable[..., Trial],
    relays: Sequence[str],
    capacity: int,
) -> dict[str, Any]:
    """Return the one of `relays` whose uplink raises `capacity` most. `run` takes the relay as `uplink`.

    A relay is first tried just above the best capacity so far, so one that does not beat it costs one trial.
    """
    best_relay, best_capacity, trials = None, capacity, {}
    for relay in relays:
        load = math.floor(best_capacity * (1 + resolution)) + 1 if best_capacity else options.load
        result = find_capacity(
            replace(options, load=load), resolution, partial(run, uplink=relay), best_capacity
        )
        trials[relay] = result["trials"]
        if result["capacity"] > best_capacity:
            best_relay, best_capacity = relay, result["capacity"]
    return {
        "relay": best_relay,
        "capacity": best_capacity,
        "gain": best_capacity - capacity,
        "trials": trials,
    }
