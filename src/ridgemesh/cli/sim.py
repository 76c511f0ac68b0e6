"""`ridgemesh sim`, and the options and output that it shares with `ridgemesh cluster`."""

import json
import math
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any, TextIO

import click

from ridgemesh.testbed.pages.run_page import render_run_page
from ridgemesh.testbed.report import format_times
from ridgemesh.testbed.scenario import load_scenario

scenario_argument = click.argument(
    "scenario_path", metavar="SCENARIO", type=click.Path(dir_okay=False, path_type=Path)
)
page_option = click.option(
    "--report",
    "page_file",
    type=click.File("w", "utf-8", lazy=False),
    help="Write a self-contained HTML page.",
)

_PRINTED_VIOLATION_COUNT_MAX = 20
_PRINTED_RADIO_COUNT = 3
_PARAMETERS = (
    scenario_argument,
    click.option("--json", "as_json", is_flag=True, help="Print the report as JSON."),
    click.option("--trace", "trace_file", type=click.File("w", lazy=False), help="Write a JSON Lines trace."),
    click.option("--plain-tnc", "is_plain_tnc", is_flag=True, help="Modems send no READY or signal reports."),
)


def report_options(callback: Callable[..., None]) -> Callable[..., None]:
    """Add the parameters `scenario_path`, `as_json`, `trace_file` and `is_plain_tnc`."""
    for add_parameter in reversed(_PARAMETERS):
        callback = add_parameter(callback)
    return callback


def _format_counts(counts: dict[str, float]) -> str:
    return ", ".join(f"{count:,.0f} {name}" for name, count in counts.items()) or "none"


def format_report(report: dict[str, Any]) -> str:
    rows = {"messages": _format_counts(report["messages"]), "all": format_times(report)}
    for name, group in report["groups"].items():
        has_completion = name.startswith("label:") and group["completion_s"] is not None
        completion = f"; all proven in {group['completion_s']:.0f} s" if has_completion else ""
        rows[f"{name} ({group['measured']})"] = format_times(group) + completion
    for callout in report["callouts"]:
        shown_s, proven_s = (callout[key]["p99"] or math.inf for key in ("time_to_show_s", "time_to_proof_s"))
        rows[f"call-out {callout['index']}"] = f"99% shown in {shown_s:.0f} s, proven in {proven_s:.0f} s"
    if name := report["worst_neighborhood"]:
        group = report["neighborhoods"][name]
        rows["worst_neighborhood"] = f"{name} ({group['measured']}): {format_times(group)}"
    rows["proven_per_hour"] = f"{report['proven_per_hour']:,}"
    for name, times_s in list(report["radio_time_s"].items())[:_PRINTED_RADIO_COUNT]:
        rows[f"seconds at {name}"] = _format_counts(times_s)
    rows |= {name: _format_counts(report[name]) for name in ("airtime_s", "frames", "backbone", "replies")}
    rows |= {name: str(report[name]) for name in ("max_duty_cycle", "peak_state_bytes", "watchdog_resets")}
    rows["violations"] = str(len(report["violations"]))
    lines = [f"{name:<26}{value}" for name, value in rows.items()]
    lines += map(
        "  {promise} at {at_s} s, {node}: {detail}".format_map,
        report["violations"][:_PRINTED_VIOLATION_COUNT_MAX],
    )
    return "\n".join(lines)


def print_report(report: dict[str, Any], as_json: bool) -> None:
    """Print `report`, then exit with status 1 if it has violations."""
    click.echo(json.dumps(report, indent=2) if as_json else format_report(report))
    if report["violations"]:
        sys.exit(1)


@click.command("sim")
@report_options
@page_option
@click.option(
    "--duty-cycle",
    type=click.FloatRange(0.1, 100),
    help="Each radio's airtime limit, in percent of any hour. Overrides the scenario's.",
)
def command(
    scenario_path: Path,
    as_json: bool,
    trace_file: TextIO | None,
    is_plain_tnc: bool,
    page_file: TextIO | None,
    duty_cycle: float | None,
) -> None:
    """Replay SCENARIO (.json or .json.gz) in virtual time.

    Exits 1 if a promise is broken.
    """
    from ridgemesh.testbed.simulator import Simulator

    scenario = load_scenario(scenario_path)
    if duty_cycle is not None:
        scenario = replace(scenario, radio=replace(scenario.radio, duty_cycle_percent=duty_cycle))
    report = Simulator(scenario, trace_file, is_plain_tnc).run_scenario()
    if page_file:
        page_file.write(render_run_page(scenario, report))
    print_report(report, as_json)
