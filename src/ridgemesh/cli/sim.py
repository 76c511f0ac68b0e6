"""`ridgemesh sim`."""

from dataclasses import replace
from pathlib import Path
from typing import TextIO

import click

from ridgemesh.cli.report_output import print_report
from ridgemesh.cli.scenario_options import add_replay_options, page_option
from ridgemesh.testbed.pages.run_page import render_run_page
from ridgemesh.testbed.scenario import load_scenario


@click.command("sim")
@add_replay_options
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
    modem: str | None,
    page_file: TextIO | None,
    duty_cycle: float | None,
) -> None:
    """Replay SCENARIO (.json or .json.gz) in virtual time.

    Exits 1 if a promise is broken.
    """
    from ridgemesh.testbed.simulator import Simulator

    scenario = load_scenario(scenario_path, modem)
    if duty_cycle is not None:
        scenario = replace(scenario, radio=replace(scenario.radio, duty_cycle_percent=duty_cycle))
    report = Simulator(scenario, trace_file, is_plain_tnc).run_scenario()
    if page_file:
        page_file.write(render_run_page(scenario, report))
    print_report(report, as_json)
