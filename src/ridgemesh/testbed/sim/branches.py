"""Runs that share the simulation of their common prefix, by forking the process.

Databases and keys cannot be pickled, so the state exists only in memory. A branch has exactly the trace of
the same scenario run without forking. journal/simulator-speed.md has the gain.
"""

import math
import traceback
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import replace
from functools import partial
from itertools import takewhile, zip_longest
from multiprocessing import get_context
from multiprocessing.connection import Connection
from typing import Generic, NamedTuple, TypeVar

from ridgemesh.testbed.replayer import get_first_effect_s
from ridgemesh.testbed.scenario.model import Scenario
from ridgemesh.testbed.sim.given_plan import get_installation_s
from ridgemesh.testbed.sim.simulator import Simulator

# Callbacks that a boot schedules for a fixed time precede the events of that time, and are over by then.
_BRANCH_TIME_MIN_S = 1.0

_Result = TypeVar("_Result")


class BranchPoint(NamedTuple):
    """The first `event_count` events precede `time_s`, and no other event has an effect before it."""

    event_count: int
    time_s: float


def get_settings_key(scenario: Scenario) -> str:
    """Return a value that is equal for the scenarios that can share a prefix."""
    return repr(replace(scenario, events=[]))


def _count_common_events(scenarios: Sequence[Scenario]) -> int:
    rows = zip_longest(*(scenario.events for scenario in scenarios))
    return sum(1 for _ in takewhile(lambda row: row.count(row[0]) == len(row), rows))


def find_branch_point(scenarios: Sequence[Scenario], time_s: float = math.inf) -> BranchPoint:
    """Return the latest point up to `time_s` at which the runs of `scenarios` are all the same."""
    first, event_count = scenarios[0], _count_common_events(scenarios)
    # A given plan is made for the load of the whole scenario.
    time_s = min(time_s, get_installation_s(first) if first.has_given_plan else first.end_s)
    while True:
        time_s = min([time_s, *(get_first_effect_s(e) for s in scenarios for e in s.events[event_count:])])
        early_count = next((i for i, e in enumerate(first.events[:event_count]) if e.at_s >= time_s), None)
        if early_count is None:
            return BranchPoint(event_count, time_s)
        event_count = early_count


class WarmStart:
    """The state of `scenario` at `point`. `parent` is an earlier state of it, which this one consumes."""

    def __init__(
        self, scenario: Scenario, point: BranchPoint, is_plain_tnc: bool, parent: "WarmStart | None" = None
    ) -> None:
        self._is_plain_tnc = is_plain_tnc
        self._point = point
        self._scenario = replace(scenario, events=scenario.events[: point.event_count])
        self._simulator: Simulator | None = None
        if point.time_s >= _BRANCH_TIME_MIN_S:
            beginning = replace(scenario, events=list(self._scenario.events))
            simulator = parent.create_simulator(beginning) if parent else None
            self._simulator = simulator or Simulator(beginning, is_plain_tnc=is_plain_tnc)
            self._simulator.scheduler.run_until(math.nextafter(point.time_s, 0))

    def is_beginning_of(self, scenario: Scenario) -> bool:
        return (
            get_settings_key(scenario) == get_settings_key(self._scenario)
            and find_branch_point([self._scenario, scenario], self._point.time_s) == self._point
        )

    def create_simulator(self, scenario: Scenario) -> Simulator:
        """Return the simulator of `scenario`, which starts here. This consumes the state, so fork first."""
        simulator, self._simulator = self._simulator, None
        if simulator is None:
            return Simulator(scenario, is_plain_tnc=self._is_plain_tnc)
        simulator.add_events(scenario.events[self._point.event_count :])
        return simulator

    def run_branch(self, scenario: Scenario, finish_run: Callable[[Simulator], _Result]) -> _Result:
        """Return `finish_run(simulator)` from a child process, and keep this state for further branches."""
        if not self.is_beginning_of(scenario):
            raise ValueError(f"scenario differs from the warm start before time_s={self._point.time_s}")
        result = _Fork(lambda: finish_run(self.create_simulator(scenario))).receive_result()
        if isinstance(result, Exception):
            raise result
        return result


def _call_safely(function: Callable[[], _Result]) -> _Result | Exception:
    try:
        return function()
    except Exception as error:
        error.add_note("".join(traceback.format_tb(error.__traceback__)))  # Pickling drops the traceback.
        return error


class _Fork(Generic[_Result]):
    """A child process that calls `function` on a copy of this process's memory."""

    def __init__(self, function: Callable[[], _Result]) -> None:
        context = get_context("fork")
        self._reader: Connection
        self._reader, writer = context.Pipe(duplex=False)
        self._process = context.Process(target=lambda: writer.send(_call_safely(function)))
        self._process.start()
        writer.close()

    def receive_result(self) -> _Result | Exception:
        try:
            result: _Result | Exception = self._reader.recv()
        except EOFError:
            self._process.join()
            result = RuntimeError(f"a forked run ended with exit_code={self._process.exitcode}")
        self._reader.close()
        self._process.join()
        return result


def simulate_branches(
    scenarios: Sequence[Scenario],
    finish_run: Callable[[Simulator], _Result] = Simulator.run_scenario,  # type: ignore[assignment]
    job_limit: AbstractContextManager[object] | None = None,
    is_plain_tnc: bool = False,
) -> list[_Result | Exception]:
    """Return `finish_run(simulator)`, or its exception, for each of `scenarios`. They run in parallel.

    Scenarios that differ only in their events are simulated once up to the first difference. Each process
    holds `job_limit`, such as a `multiprocessing.Semaphore`, while it computes.
    """
    limit = job_limit or nullcontext()

    def fork_groups(
        indexes: list[int], get_key: Callable[[Scenario], object], start: WarmStart | None
    ) -> dict[int, _Result | Exception]:
        groups = defaultdict(list)
        for index in indexes:
            groups[get_key(scenarios[index])].append(index)
        forks = [(group, _Fork(partial(simulate_group, group, start))) for group in groups.values()]
        results: dict[int, _Result | Exception] = {}
        for group, fork in forks:
            result = fork.receive_result()
            results |= dict.fromkeys(group, result) if isinstance(result, Exception) else result
        return results

    def simulate_group(indexes: list[int], parent: WarmStart | None) -> dict[int, _Result | Exception]:
        group = [scenarios[index] for index in indexes]
        first, event_count = group[0], _count_common_events(group)
        with limit:
            if all(len(scenario.events) == event_count for scenario in group):
                simulator = parent.create_simulator(first) if parent else None
                return dict.fromkeys(
                    indexes, finish_run(simulator or Simulator(first, is_plain_tnc=is_plain_tnc))
                )
            start = WarmStart(first, find_branch_point(group), is_plain_tnc, parent)
        return fork_groups(indexes, lambda s: repr(s.events[event_count : event_count + 1]), start)

    results = fork_groups(list(range(len(scenarios))), get_settings_key, None)
    return [results[index] for index in range(len(scenarios))]
