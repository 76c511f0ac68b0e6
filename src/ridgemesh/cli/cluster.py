"""`ridgemesh cluster`."""

from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING

import click

from ridgemesh.cli.output_files import check_output_paths, open_output
from ridgemesh.cli.report_output import print_report
from ridgemesh.cli.scenario_options import add_replay_options
from ridgemesh.node.config import parse_tcp_address
from ridgemesh.testbed.scenario.model import configure_radio, load_scenario

if TYPE_CHECKING:
    from ridgemesh.testbed.monitor import RunMonitor


def _print_progress(monitor: "RunMonitor") -> None:
    records = monitor.recorder.messages.records.values()
    click.echo(
        f"{monitor.scheduler.now_s:.0f} of {monitor.scenario.end_s:.0f} s: {len(records)} submitted, "
        f"{sum(record.delivered_at_s is not None for record in records)} delivered, "
        f"{sum(record.is_pending for record in records)} pending, "
        f"{len(monitor.recorder.violation_times_s)} violations",
        err=True,
    )


def _check_shard_options(
    shard_index: int | None, shard_count: int | None, controller: str | None, hubs: tuple[str, ...]
) -> None:
    if shard_index is None or shard_count is None or controller is None:
        if (shard_index, shard_count, controller) != (None, None, None):
            raise click.UsageError("--shard, --shards and --controller must be given together")
    elif shard_index >= shard_count:
        raise click.UsageError(f"--shard {shard_index} is not below --shards {shard_count}")
    elif shard_index and not hubs:
        raise click.UsageError(f"--shard {shard_index} requires --hub; start one with: ridgemesh hub")


@click.command("cluster")
@add_replay_options
@click.option(
    "--hub",
    "hubs",
    multiple=True,
    metavar="HOST:PORT",
    help="Route through this hub instead of the built-in one. Repeat it to list standby hubs.",
)
@click.option("--shards", "shard_count", type=click.IntRange(2), help="Number of machines, shard 0 included.")
@click.option(
    "--shard",
    "shard_index",
    type=click.IntRange(0),
    help="This machine's number. Shard 0 runs the radio model and the checker, and prints the report.",
)
@click.option("--controller", metavar="HOST:PORT", help="Address on which shard 0 listens for the others.")
def command(
    scenario_path: Path,
    as_json: bool,
    trace_path: Path | None,
    has_breakdown: bool,
    is_plain_tnc: bool,
    modem: str | None,
    frequency_count: int | None,
    hubs: tuple[str, ...],
    shard_count: int | None,
    shard_index: int | None,
    controller: str | None,
) -> None:
    """Replay SCENARIO in real time, one process per node.

    To use several machines, run the command on each with its own --shard. Exits 1 if a promise is broken.
    """
    import asyncio

    from ridgemesh.daemon.service import configure_logging
    from ridgemesh.testbed.cluster.run import run_cluster, run_controller, run_shard
    from ridgemesh.testbed.cluster.shard_protocol import ShardPlan
    from ridgemesh.testbed.sim.scheduler import configure_fast_execution

    _check_shard_options(shard_index, shard_count, controller, hubs)
    hub_addresses = [parse_tcp_address(hub) for hub in hubs]
    scenario = replace(load_scenario(scenario_path, modem), has_breakdown=has_breakdown)
    scenario = configure_radio(scenario, is_plain_tnc, frequency_count)
    if scenario.has_given_plan:
        raise click.UsageError("only `ridgemesh sim` can replay a scenario with given_plan")
    check_output_paths([scenario_path], [trace_path])
    trace_file = open_output(trace_path)
    click.get_current_context().with_resource(configure_fast_execution())
    if controller is None or shard_count is None:
        click.echo(f"Starting {len(scenario.roles)} nodes", err=True)
        report = asyncio.run(run_cluster(scenario, trace_file, is_plain_tnc, hub_addresses, _print_progress))
    elif shard_index:
        plan = ShardPlan(scenario, shard_count, parse_tcp_address(controller))
        click.echo(
            f"Starting {len(plan.list_names(shard_index))} nodes when all shards have joined", err=True
        )
        asyncio.run(run_shard(plan, shard_index, hub_addresses))
        return
    else:
        configure_logging()
        plan = ShardPlan(scenario, shard_count, parse_tcp_address(controller, port_min=0))
        report = asyncio.run(run_controller(plan, trace_file, is_plain_tnc, _print_progress))
    if not report["is_timing_valid"]:
        click.echo(
            f"INVALID TIMING: the testbed was behind real time for {report['testbed_late_share']:.1%} of the "
            "run, so the times do not measure the product. Use more cores or more shards.",
            err=True,
        )
    if not as_json:
        for name in "process_count", "peak_pss_bytes", "scheduler_lag_max_s":
            click.echo(f"{name:<26}{report[name]}")
    print_report(report, as_json)
