"""Simulated runs, reduced to what their users, the medium and the nodes' statuses show."""

import math
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext
from typing import Any, NamedTuple

from ridgemesh.testbed.recorder import RouteSample
from ridgemesh.testbed.scenario.generator import GeneratorOptions, JsonObject, apply_conditions
from ridgemesh.testbed.scenario.model import FaultEvent, Scenario, SendEvent, parse_scenario
from ridgemesh.testbed.sim.branches import simulate_branches
from ridgemesh.testbed.sim.medium import index_links
from ridgemesh.testbed.sim.simulator import Simulator


class Variant(NamedTuple):
    """The scenario `build_scenario(options, *arguments)`, and the modems that it runs on."""

    build_scenario: Callable[..., JsonObject]
    arguments: tuple[object, ...] = ()
    is_plain_tnc: bool = False


class MessageOutcome(NamedTuple):
    event: SendEvent
    proven_at_s: float  # Infinite without a proof.
    shown_at_s: float  # Likewise.

    @property
    def time_to_proof_s(self) -> float:
        return self.proven_at_s - self.event.at_s


class RunResult(NamedTuple):
    report: dict[str, Any]
    messages: list[MessageOutcome]  # The measured ones that were not skipped.
    control_airtimes_s: dict[str, float]  # In the measured phase, by transmitter.
    faulty_names: set[str]  # The nodes that have a fault event.
    fault_neighbor_names: set[str]  # The nodes that start with a link to one of them.
    route_samples: Sequence[RouteSample] = ()


def _finish_run(simulator: Simulator) -> RunResult:
    report, scenario, recorder = simulator.run_scenario(), simulator.scenario, simulator.runner.recorder
    messages = [
        MessageOutcome(record.event, record.delivered_at_s or math.inf, record.shown_at_s or math.inf)
        for record in sorted(recorder.messages.records.values(), key=lambda record: record.event.index)
        if scenario.is_measured(record.event.at_s) and not record.event.is_callout
    ]
    faulty_names = {event.node for event in scenario.events if isinstance(event, FaultEvent)}
    neighbor_names = {b for a, b in index_links(scenario.links) if a in faulty_names}
    control_airtimes_s = recorder.node_control_airtimes_s
    return RunResult(
        report, messages, control_airtimes_s, faulty_names, neighbor_names, recorder.route_samples
    )


def build_scenario(variant: Variant, options: GeneratorOptions, modem: str | None = None) -> Scenario:
    document = variant.build_scenario(options, *variant.arguments)
    return parse_scenario(apply_conditions(document, options), modem)


def simulate_variant(variant: Variant, options: GeneratorOptions, modem: str | None = None) -> RunResult:
    return _finish_run(Simulator(build_scenario(variant, options, modem), is_plain_tnc=variant.is_plain_tnc))


def simulate_variants(
    runs: Sequence[tuple[Variant, GeneratorOptions]],
    modem: str | None = None,
    job_limit: AbstractContextManager[object] | None = None,
) -> list[RunResult | Exception]:
    """Like `simulate_variant` for each of `runs`, but they share the time before their first difference."""
    results = {}
    for is_plain_tnc in False, True:
        selected_runs = [run for run in runs if run[0].is_plain_tnc == is_plain_tnc]
        with job_limit or nullcontext():
            scenarios = [build_scenario(*run, modem) for run in selected_runs]
        branches = simulate_branches(scenarios, _finish_run, job_limit, is_plain_tnc)
        results |= zip(selected_runs, branches, strict=True)
    return [results[run] for run in runs]
