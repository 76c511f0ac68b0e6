"""The parameters of the commands that generate or replay a scenario."""

from collections.abc import Callable
from dataclasses import fields
from pathlib import Path

import click

from ridgemesh.cli.output_files import OUTPUT_FILE
from ridgemesh.core.ports import FREQUENCY_COUNT_MAX
from ridgemesh.testbed.scenario.generator import GeneratorOptions
from ridgemesh.testbed.sim.modems import MODEM_CLASSES

_Callback = Callable[..., None]


def add_generator_options(*excluded_names: str) -> Callable[[_Callback], _Callback]:
    """Return a decorator that adds an option for each field of `GeneratorOptions` but `excluded_names`."""

    def add_options(callback: _Callback) -> _Callback:
        for option in reversed(fields(GeneratorOptions)):
            if option.name not in excluded_names:
                callback = click.option(
                    f"--{option.name.replace('_', '-')}",
                    default=option.default,
                    is_flag=isinstance(option.default, bool) or None,
                    show_default=True,
                    help=option.metadata["description"],
                )(callback)
        return callback

    return add_options


scenario_argument = click.argument(
    "scenario_path", metavar="SCENARIO", type=click.Path(dir_okay=False, path_type=Path)
)
html_option = click.option(
    "--report", "html_path", type=OUTPUT_FILE, help="Write a self-contained HTML page."
)
_REPLAY_PARAMETERS = (
    scenario_argument,
    click.option("--json", "as_json", is_flag=True, help="Print the report as JSON."),
    click.option("--trace", "trace_path", type=OUTPUT_FILE, help="Write a JSON Lines trace."),
    click.option("--breakdown", "has_breakdown", is_flag=True, help="Report where the time to proof goes."),
    click.option("--plain-tnc", "is_plain_tnc", is_flag=True, help="Modems send no READY or signal reports."),
    click.option(
        "--modem",
        type=click.Choice(list(MODEM_CLASSES), case_sensitive=False),
        help="Model this modem's airtime, channel access, queue, latency and reports.",
    ),
    click.option(
        "--frequencies",
        "frequency_count",
        type=click.IntRange(1, FREQUENCY_COUNT_MAX),
        help="The district's number of frequencies. Overrides the scenario's.",
    ),
)


def add_replay_options(callback: _Callback) -> _Callback:
    """Add the parameters that `sim` and `cluster` share."""
    for add_parameter in reversed(_REPLAY_PARAMETERS):
        callback = add_parameter(callback)
    return callback
