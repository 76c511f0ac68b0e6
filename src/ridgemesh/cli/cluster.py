"""`ridgemesh cluster`."""

from pathlib import Path
from typing import TYPE_CHECKING, TextIO

import click

from ridgemesh.cli.report_output import print_report
from ridgemesh.cli.scenario_options import add_replay_options
from ridgemesh.node.config import parse_tcp_address
from ridgemesh.testbed.scenario import load_scenario

if TYPE_CHECKING:
    from ridgemesh.testbed.cluster.orchestrator import Cluster


def _print_progress(cluster: "Cluster") -> None:
    records = cluster.runner.recorder.messages.records.values()
    click.echo(
        f"{cluster.scheduler.now_s:.0f} of {cluster.scenario.end_s:.0f} s: {len(records)} submitted, "
        f"{sum(record.delivered_at_s is not None for record in records)} delivered, "
        f"{sum(record.is_pending for record in records)} pending, "
        f"{len(cluster.runner.recorder.violation_times_s)} violations",
        err=True,
    )


@click.command("cluster")
@add_replay_options
@click.option("--hub", metavar="HOST:PORT", help="Route through this hub instead of the built-in one.")
def command(
    scenario_path: Path, as_json: bool, trace_file: TextIO | None, is_plain_tnc: bool, hub: str | None
) -> None:
    """Replay SCENARIO in real time, one process per node.

    Exits 1 if a promise is broken.
    """
    from ridgemesh.testbed.cluster.run import run_cluster

    hub_address = None if hub is None else parse_tcp_address(hub)
    scenario = load_scenario(scenario_path)
    click.echo(f"Starting {len(scenario.roles)} nodes", err=True)
    report = run_cluster(scenario, trace_file, is_plain_tnc, hub_address, _print_progress)
    if not as_json:
        for name in "process_count", "peak_pss_bytes", "scheduler_lag_max_s":
            click.echo(f"{name:<26}{report[name]}")
    print_report(report, as_json)
