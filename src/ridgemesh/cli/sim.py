"""`ridgemesh sim`."""

import math
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import click

from ridgemesh.cli.number_range import NumberRange
from ridgemesh.cli.output_files import check_output_paths, open_output
from ridgemesh.cli.report_output import print_report
from ridgemesh.cli.scenario_options import add_replay_options, html_option
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import RADIO_ROLES
from ridgemesh.testbed.report.battery import Battery
from ridgemesh.testbed.report.run_html import render_run_html
from ridgemesh.testbed.scenario.model import configure_radio, load_scenario


def _parse_batteries(values: Sequence[tuple[str, float, float, float]]) -> dict[Role, Battery]:
    for _, *numbers in values:
        if not all(0 < number < math.inf for number in numbers):
            raise click.BadParameter(f"{numbers} are not three positive numbers", param_hint="--battery")
    return {Role[role.upper()]: Battery(*numbers) for role, *numbers in values}


@click.command("sim")
@add_replay_options
@html_option
@click.option(
    "--duty-cycle",
    type=NumberRange(0.1, 100),
    help="Each radio's airtime limit, in percent of any hour. Overrides the scenario's.",
)
@click.option(
    "--battery",
    "batteries",
    type=(
        click.Choice([role.name.lower() for role in RADIO_ROLES], case_sensitive=False),
        float,
        float,
        float,
    ),
    multiple=True,
    metavar="ROLE MAH RECEIVE_MA TRANSMIT_MA",
    callback=lambda context, parameter, values: _parse_batteries(values),
    help="A role's battery capacity and currents, for the battery life in the report. May be repeated.",
)
def command(
    scenario_path: Path,
    as_json: bool,
    trace_path: Path | None,
    has_breakdown: bool,
    is_plain_tnc: bool,
    modem: str | None,
    frequency_count: int | None,
    html_path: Path | None,
    duty_cycle: float | None,
    batteries: dict[Role, Battery],
) -> None:
    """Replay SCENARIO (.json or .json.gz) in virtual time.

    Exits 1 if a promise is broken.
    """
    from ridgemesh.testbed.sim.simulator import Simulator

    scenario = replace(load_scenario(scenario_path, modem), batteries=batteries, has_breakdown=has_breakdown)
    scenario = configure_radio(scenario, is_plain_tnc, frequency_count, duty_cycle)
    check_output_paths([scenario_path], [trace_path, html_path])
    trace_file, html_file = open_output(trace_path), open_output(html_path)
    report = Simulator(scenario, trace_file, is_plain_tnc).run_scenario()
    if html_file:
        html_file.write(render_run_html(scenario, report))
    print_report(report, as_json)
