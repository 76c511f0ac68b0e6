"""`ridgemesh capacity`."""

import json
import os
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import click
from click.core import ParameterSource

from ridgemesh.cli.number_range import NumberRange
from ridgemesh.cli.output_files import check_output_paths, open_output
from ridgemesh.cli.report_output import describe_radio
from ridgemesh.cli.scenario_options import add_generator_options, html_option
from ridgemesh.core.errors import InputError
from ridgemesh.testbed.report.capacity import (
    Trial,
    TrialRunner,
    create_document,
    find_capacity,
    find_next_uplink,
)
from ridgemesh.testbed.report.capacity_html import format_next_uplink, render_capacity_html
from ridgemesh.testbed.report.summary import format_times
from ridgemesh.testbed.scenario.generator import GeneratorOptions, JsonObject
from ridgemesh.testbed.scenario.model import load_document
from ridgemesh.testbed.scenario.traffic import TRAFFIC_OPTION_NAMES
from ridgemesh.testbed.scenario.uplinks import Topology


def _parse_seeds(text: str) -> list[int]:
    try:
        return list(dict.fromkeys(map(int, text.replace(",", " ").split() or [text])))
    except ValueError as error:
        raise InputError(f"seeds={text!r} is not a list of integers such as 1,2,3") from error


def _load_district(path: Path, options: dict[str, Any]) -> JsonObject:
    """Return the scenario at `path`, and copy its times into the `options` that the user did not give."""
    get_source = click.get_current_context().get_parameter_source
    given_names = {name for name in options if get_source(name) is not ParameterSource.DEFAULT}
    if names := sorted(given_names - TRAFFIC_OPTION_NAMES):
        raise InputError(
            f"--{names[0].replace('_', '-')} applies only to a generated district, not to {path}"
        )
    document, scenario = load_document(path)
    times_s = {"warmup": scenario.warmup_s, "duration": scenario.duration_s, "drain": scenario.drain_s}
    options |= {name: round(time_s) for name, time_s in times_s.items() if name not in given_names}
    topology = Topology(document)
    if names := sorted(topology.handhelds - topology.compute_routes().keys()):
        click.echo(
            f"Warning: {len(names)} handhelds, such as {names[0]!r}, start with no route to a gateway. "
            "Their messages count as late at any load.",
            err=True,
        )
    return document


def _run_and_log_trial(runner: TrialRunner, options: GeneratorOptions, uplink: str | None = None) -> Trial:
    trial = runner.run_trial(options, uplink)
    label = f"seed {options.seed}" + (f", uplink at {uplink}" if uplink else "")
    outcome = "stopped early" if trial.is_stopped_early else format_times(trial.report)
    violation_count = len(trial.report["violations"])
    click.echo(f"{label}, {trial.load}/h: {outcome}; {violation_count} violations", err=True)
    return trial


def _search_seed(
    options: GeneratorOptions, district: JsonObject | None, resolution: float, candidate_count: int
) -> dict[str, Any]:
    run = partial(_run_and_log_trial, TrialRunner(district))
    result = find_capacity(options, resolution, run)
    relays = Topology(create_document(options, district)).rank_uplink_sites()[:candidate_count]
    next_uplink = find_next_uplink(options, resolution, run, relays, result["capacity"]) if relays else None
    return result | {"next_uplink": next_uplink}


def _describe_district(scenario_path: Path | None, options: dict[str, Any]) -> str:
    defaults = GeneratorOptions()
    parts = [scenario_path.name] if scenario_path else []
    parts += (f"{name}={value}" for name, value in options.items() if value != getattr(defaults, name))
    return ", ".join(parts) or "default"


def _list_trials(result: dict[str, Any]) -> list[dict[str, Any]]:
    uplink_trials = result["next_uplink"]["trials"].values() if result["next_uplink"] else ()
    return [trial for trials in (result["trials"], *uplink_trials) for trial in trials]


@click.command("capacity")
@click.argument(
    "scenario_path", metavar="[SCENARIO]", required=False, type=click.Path(dir_okay=False, path_type=Path)
)
@click.option("--seeds", default="1,2,3,4,5", show_default=True, help="Seeds, separated by commas.")
@click.option(
    "--start-load", default=4000, show_default=True, help="First load to try, in messages per hour."
)
@click.option(
    "--resolution",
    type=NumberRange(min=0),
    default=0.04,
    show_default=True,
    help="Relative gap between a passing and a failing load at which the search ends.",
)
@click.option(
    "--uplink-candidates",
    "candidate_count",
    type=click.IntRange(min=0),
    default=3,
    show_default=True,
    help="Relays to simulate as the site of another uplink. 0 takes about half the time.",
)
@click.option(
    "--jobs", "job_count", type=click.IntRange(min=1), help="Processes. Default: one per seed or core."
)
@click.option("--json", "as_json", is_flag=True, help="Print the result, with every trial's report, as JSON.")
@html_option
@add_generator_options("seed", "load")
def command(
    scenario_path: Path | None,
    seeds: str,
    start_load: int,
    resolution: float,
    candidate_count: int,
    job_count: int | None,
    as_json: bool,
    html_path: Path | None,
    **options: Any,
) -> None:
    """Find the highest load with 99% on time, and the relay whose uplink would gain most, by simulation.

    With SCENARIO, such as the output of `plan`, its nodes and links carry the generator's traffic.
    Exits 1 if any trial broke a promise.
    """
    district = _load_district(scenario_path, options) if scenario_path else None
    searches = [GeneratorOptions(seed=seed, load=start_load, **options) for seed in _parse_seeds(seeds)]
    check_output_paths([scenario_path], [html_path])
    html_file = open_output(html_path)
    search = partial(_search_seed, district=district, resolution=resolution, candidate_count=candidate_count)
    with ProcessPoolExecutor(min(job_count or os.cpu_count() or 1, len(searches))) as pool:
        results = list(pool.map(search, searches))
    capacities = [result["capacity"] for result in results]
    median, worst = statistics.median(capacities), min(capacities)
    summary = f"capacity: median {median:g}, worst {worst} messages/h"
    report = results[0]["trials"][0]["report"]
    summary += f" ({'; '.join(filter(None, [describe_radio(report), report.get('plan')]))})"
    if html_file:
        description = _describe_district(scenario_path, options)
        html_file.write(render_capacity_html(f"Simulated {summary}. District: {description}.", results))
    if as_json:
        click.echo(json.dumps({"median": median, "worst": worst, "seeds": results}, indent=2))
    else:
        for result in results:
            click.echo(f"seed {result['seed']}: {result['capacity']} messages/h")
            if result["next_uplink"]:
                click.echo(f"  best next uplink: {format_next_uplink(result['next_uplink'])}")
        click.echo(summary)
    if any(trial["report"]["violations"] for result in results for trial in _list_trials(result)):
        sys.exit(1)
