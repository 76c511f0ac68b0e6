"""Simulate a generated district at each load, and print where the time goes, pooled over the seeds.

journal/where-the-time-goes.md has the results. Exits 1 if a promise is broken.
"""

import json
import math
import os
import sys
import time
from dataclasses import replace
from itertools import product
from multiprocessing import Semaphore

import click
from field import parse_seeds

from ridgemesh.cli.scenario_options import add_generator_options
from ridgemesh.testbed.report.breakdown import format_breakdown, format_shares, summarize_paths
from ridgemesh.testbed.report.summary import format_times
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.branches import simulate_branches

EMERGENCY_LIMIT_S = 60


def finish_run(simulator):
    report = simulator.run_scenario() | {"branch_cpu_s": round(time.process_time())}
    return report, simulator.runner.recorder.find_paths()


def print_seed(seed, report):
    click.echo(f"  seed {seed}: {format_times(report)}; {len(report['violations'])} violations")
    for role in "gateway", "relay":
        name = next((name for name in report["radio_time_s"] if name.startswith(role)), None)
        times_s = report["radio_time_s"].get(name, {})
        shares = {key: time_s / sum(times_s.values()) for key, time_s in times_s.items()}
        click.echo(f"    busiest {role}, {name}: {format_shares(shares)}")


def print_emergencies(paths):
    records = [path.record for path in paths if path.record.event.is_emergency]
    times_s = [(record.delivered_at_s or math.inf) - record.event.at_s for record in records]
    slow_times = ", ".join(f"{time_s:.0f}" for time_s in sorted(times_s) if time_s > EMERGENCY_LIMIT_S)
    click.echo(f"  {len(records)} emergencies and SOS; over {EMERGENCY_LIMIT_S} s: {slow_times or 'none'}")


@click.command(help=__doc__)
@click.option("--seeds", default="1-3", show_default=True, callback=parse_seeds, help="Seeds and ranges.")
@click.option(
    "--load", "loads", type=int, multiple=True, default=[4000], help="Messages per hour. Repeatable."
)
@click.option("--jobs", "job_count", type=click.IntRange(1), help="Processes. Default: one per core.")
@click.option("--json", "json_file", type=click.File("w", lazy=False), help="Write all reports to this file.")
@add_generator_options("seed", "load")
def main(seeds, loads, job_count, json_file, **options):
    keys = list(product(loads, seeds))
    documents = (generate_scenario(GeneratorOptions(seed=seed, load=load, **options)) for load, seed in keys)
    scenarios = [replace(parse_scenario(document), has_breakdown=True) for document in documents]
    results = simulate_branches(scenarios, finish_run, Semaphore(job_count or os.cpu_count()))
    if errors := [result for result in results if isinstance(result, Exception)]:
        raise ExceptionGroup("runs failed", errors)
    runs, summaries = dict(zip(keys, results, strict=True)), {}
    for load in loads:
        click.echo(f"{load} messages/h")
        for seed in seeds:
            print_seed(seed, runs[load, seed][0])
        paths = [path for seed in seeds for path in runs[load, seed][1]]
        print_emergencies(paths)
        breakdown = summarize_paths(paths)
        for heading, text in format_breakdown(breakdown).items():
            click.echo(f"  {heading:26}" + text.replace("\n", "\n" + " " * 28))
        summaries[load] = {"breakdown": breakdown, "reports": {seed: runs[load, seed][0] for seed in seeds}}
    if json_file:
        json.dump(summaries, json_file)
    sys.exit(any(report["violations"] for report, _ in results))


if __name__ == "__main__":
    main()
