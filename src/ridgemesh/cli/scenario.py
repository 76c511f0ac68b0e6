"""`ridgemesh scenario`."""

import json
from pathlib import Path
from typing import Any

import click

from ridgemesh.cli.output_files import OUTPUT_FILE
from ridgemesh.cli.scenario_options import add_generator_options
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import save_document


@click.command("scenario")
@add_generator_options()
@click.option(
    "-o",
    "--output",
    "output_path",
    type=OUTPUT_FILE,
    help="Write to this .json or .json.gz file instead of standard output.",
)
def command(output_path: Path | None, **options: Any) -> None:
    """Generate a seeded district scenario."""
    document = generate_scenario(GeneratorOptions(**options))
    if output_path is None:
        click.echo(json.dumps(document, separators=(",", ":")), nl=False)
    else:
        save_document(output_path, document)
