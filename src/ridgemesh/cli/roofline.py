"""`ridgemesh roofline`."""

import json
from importlib.util import find_spec
from pathlib import Path

import click

from ridgemesh.cli.scenario_options import scenario_argument
from ridgemesh.core.errors import InputError
from ridgemesh.testbed.scenario.model import load_scenario


@click.command("roofline")
@scenario_argument
@click.option("--json", "as_json", is_flag=True, help="Print the result as JSON.")
def command(scenario_path: Path, as_json: bool) -> None:
    """Estimate the load that an ideal schedule carries in SCENARIO."""
    if find_spec("scipy") is None:
        raise InputError("roofline requires scipy; install ridgemesh with its 'roofline' extra")
    from ridgemesh.testbed.report.roofline import compute_roofline

    scenario = load_scenario(scenario_path)
    results = {
        "one_packet_per_frame": compute_roofline(scenario, has_full_frames=False),
        "full_frames": compute_roofline(scenario, has_full_frames=True),
    }
    lines = (
        "{name}: ideal schedule {ideal_schedule_limit:,}/h, busiest radio {busiest_radio_limit:,}/h; "
        "{hops_per_message} hops and {airtime_per_message_s} s per message".format(name=name, **result)
        for name, result in results.items()
    )
    click.echo(json.dumps(results, indent=2) if as_json else "\n".join(lines))
