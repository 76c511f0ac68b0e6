"""One simulated run, reduced to what its scenario, report and trace show."""

import json
import math
from collections import defaultdict
from collections.abc import Callable
from tempfile import TemporaryFile
from typing import Any, NamedTuple

from ridgemesh.testbed.scenario.generator import GeneratorOptions, JsonObject
from ridgemesh.testbed.scenario.model import FaultEvent, SendEvent, parse_scenario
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


def simulate_variant(variant: Variant, options: GeneratorOptions, modem: str | None = None) -> RunResult:
    scenario = parse_scenario(variant.build_scenario(options, *variant.arguments), modem)
    times_s: dict[str, dict[int, float]] = {"delivered": {}, "shown": {}, "skipped": {}}
    control_airtimes_s: dict[str, float] = defaultdict(float)
    with TemporaryFile("w+") as trace_file:
        report = Simulator(scenario, trace_file, variant.is_plain_tnc).run_scenario()
        trace_file.seek(0)
        for line in map(json.loads, trace_file):
            if line["event"] in times_s:
                times_s[line["event"]].setdefault(line["index"], line["at_s"])
            elif line["event"] == "transmitted" and scenario.is_measured(line["at_s"]):
                control_airtimes_s[line["node"]] += line["control_s"]
    messages = [
        MessageOutcome(event, *(times_s[name].get(event.index, math.inf) for name in ("delivered", "shown")))
        for event in scenario.events
        if isinstance(event, SendEvent)
        and scenario.is_measured(event.at_s)
        and event.index not in times_s["skipped"]
    ]
    faulty_names = {event.node for event in scenario.events if isinstance(event, FaultEvent)}
    neighbor_names = {b for a, b in index_links(scenario.links) if a in faulty_names}
    return RunResult(report, messages, control_airtimes_s, faulty_names, neighbor_names)
