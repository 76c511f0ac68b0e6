"""`ridgemesh capacity`."""

import json
import os
import statistics
import sys
from functools import partial
from multiprocessing import Pool
from typing import Any, TextIO

import click

from ridgemesh.cli.scenario_options import add_generator_options, page_option
from ridgemesh.core.errors import InputError
from ridgemesh.testbed.capacity import Trial, find_capacity, run_trial
from ridgemesh.testbed.generator import GeneratorOptions
from ridgemesh.testbed.pages.capacity_page import render_capacity_page
from ridgemesh.testbed.report import format_times


def _parse_seeds(text: str) -> list[int]:
    try:
        return list(dict.fromkeys(map(int, text.replace(",", " ").split() or [text])))
    except ValueError as error:
        raise InputError(f"seeds={text!r} is not a list of integers such as 1,2,3") from error


def _run_and_log_trial(options: GeneratorOptions) -> Trial:
    trial = run_trial(options)
    outcome = "stopped early" if trial.is_stopped_early else format_times(trial.report)
    violation_count = len(trial.report["violations"])
    click.echo(f"seed {options.seed}, {trial.load}/h: {outcome}; {violation_count} violations", err=True)
    return trial


@click.command("capacity")
@click.option("--seeds", default="1,2,3,4,5", show_default=True, help="Seeds, separated by commas.")
@click.option(
    "--start-load", default=4000, show_default=True, help="First load to try, in messages per hour."
)
@click.option(
    "--resolution",
    type=click.FloatRange(min=0),
    default=0.04,
    show_default=True,
    help="Relative gap between a passing and a failing load at which the search ends.",
)
@click.option(
    "--jobs", "job_count", type=click.IntRange(min=1), help="Processes. Default: one per seed or core."
)
@click.option("--json", "as_json", is_flag=True, help="Print the result, with every trial's report, as JSON.")
@page_option
@add_generator_options("seed", "load")
def command(
    seeds: str,
    start_load: int,
    resolution: float,
    job_count: int | None,
    as_json: bool,
    page_file: TextIO | None,
    **options: Any,
) -> None:
    """Find the highest load with 99% on time, by simulation.

    Exits 1 if any trial broke a promise.
    """
    searches = [GeneratorOptions(seed=seed, load=start_load, **options) for seed in _parse_seeds(seeds)]
    with Pool(min(job_count or os.cpu_count() or 1, len(searches))) as pool:
        results = pool.map(partial(find_capacity, resolution=resolution, run=_run_and_log_trial), searches, 1)
    capacities = [result["capacity"] for result in results]
    median, worst = statistics.median(capacities), min(capacities)
    summary = f"capacity: median {median:g}, worst {worst} messages/h"
    if page_file:
        changes = [
            f"{name}={value}" for name, value in options.items() if value != getattr(GeneratorOptions(), name)
        ]
        page_file.write(
            render_capacity_page(
                f"Simulated {summary}. District: {', '.join(changes) or 'default'}.", results
            )
        )
    if as_json:
        click.echo(json.dumps({"median": median, "worst": worst, "seeds": results}, indent=2))
    else:
        for result in results:
            click.echo(f"seed {result['seed']}: {result['capacity']} messages/h")
        click.echo(summary)
    if any(trial["report"]["violations"] for result in results for trial in result["trials"]):
        sys.exit(1)
