"""Time the hosts' work for one message to `command` and its proof, which the simulator does not charge.

A handheld beside a gateway sends a text every 10 s. Databases are on disk and every node does its own
cryptography. Each figure is the median of those intervals minus that of as many idle ones.
"""

import time
from collections import Counter
from contextlib import ExitStack, nullcontext
from itertools import count
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from unittest.mock import patch

import click

from ridgemesh.messaging.store.database import open_database
from ridgemesh.testbed.scenario.generator import create_send, create_unbounded_scenario
from ridgemesh.testbed.sim.host import SimulatedHost
from ridgemesh.testbed.sim.simulator import Simulator

START_S, INTERVAL_S, MESSAGE_COUNT = 200, 10, 60


def time_method(owner, name, get_node_name, totals_s):
    """Return a patch that adds each call's CPU time, and the rest of its duration, to `totals_s`."""
    method = getattr(owner, name)

    def call_method(instance, *arguments):
        wall_s, cpu_s = time.perf_counter(), time.thread_time()
        method(instance, *arguments)
        wall_s, cpu_s = time.perf_counter() - wall_s, time.thread_time() - cpu_s
        role = get_node_name(instance, *arguments).rstrip("0123456789")
        totals_s.update({(role, "computing"): cpu_s, (role, "disk"): wall_s - cpu_s})

    return patch.object(owner, name, call_method)


def measure_intervals(simulator, totals_s):
    intervals = []
    for _ in range(MESSAGE_COUNT):
        totals_s.clear()
        simulator.scheduler.run_until(simulator.scheduler.now_s + INTERVAL_S)
        intervals.append(totals_s.copy())
    return intervals


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--coordinators", "coordinator_count", type=click.IntRange(1), default=20, show_default=True)
def main(directory, coordinator_count):
    roles = {"gateway0": "gateway", "handheld0": "handheld"}
    roles |= {f"coordinator{index}": "coordinator" for index in range(coordinator_count)}
    events = [
        create_send(START_S + INTERVAL_S * index + 0.1, "handheld0", "command", text=f"At marker {index}")
        for index in range(MESSAGE_COUNT)
    ]
    scenario = create_unbounded_scenario(1, roles, [["gateway0", "handheld0", 20, 0]], events)
    totals_s, indexes = Counter(), count()
    with ExitStack() as stack:
        database_directory = Path(stack.enter_context(TemporaryDirectory(dir=directory)))
        for replacement in (
            patch(
                "ridgemesh.testbed.sim.host.create_memory_database",
                lambda: open_database(database_directory / f"{next(indexes)}.db"),
            ),
            patch("ridgemesh.testbed.sim.scheduler.enable_result_caches", nullcontext),
            time_method(SimulatedHost, "_call_node", lambda host, *_: host.name, totals_s),
            time_method(SimulatedHost, "receive_frame", lambda host, *_: host.name, totals_s),
            time_method(Simulator, "submit_message", lambda _, event, address: event.sender, totals_s),
            # The checker's own verification of each proof is no work of a node.
            patch("ridgemesh.testbed.recorder.MessageChecker.record_delivery"),
        ):
            stack.enter_context(replacement)
        simulator = Simulator(scenario)
        simulator.scheduler.run_until(START_S)
        busy, idle = measure_intervals(simulator, totals_s), measure_intervals(simulator, totals_s)
        outbox = simulator.hosts["handheld0"].node.messenger.store.list_outbox(
            after_row_id=0, limit=MESSAGE_COUNT
        )
    click.echo(f"{sum(message.proof is not None for message in outbox)} of {MESSAGE_COUNT} proven")
    for key in sorted(busy[0]):
        busy_ms, idle_ms = (1000 * median(totals[key] for totals in intervals) for intervals in (busy, idle))
        click.echo(f"{' '.join(key):24}{busy_ms - idle_ms:6.1f} ms for each message; {idle_ms:.1f} ms idle")


if __name__ == "__main__":
    main()
