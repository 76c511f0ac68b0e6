"""`ridgemesh scenario`."""

import gzip
import json
from pathlib import Path
from typing import Any

import click

from ridgemesh.cli.scenario_options import add_generator_options
from ridgemesh.core.errors import StorageError
from ridgemesh.testbed.generator import GeneratorOptions, generate_scenario


@click.command("scenario")
@add_generator_options()
@click.option(
    "-o",
    "--output",
    "output_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Write to this .json or .json.gz file instead of standard output.",
)
def command(output_path: Path | None, **options: Any) -> None:
    """Generate a seeded district scenario."""
    text = json.dumps(generate_scenario(GeneratorOptions(**options)), separators=(",", ":"))
    if output_path is None:
        click.echo(text, nl=False)
        return
    data = gzip.compress(text.encode(), mtime=0) if output_path.suffix.lower() == ".gz" else text.encode()
    try:
        output_path.write_bytes(data)
    except OSError as error:
        raise StorageError(f"cannot write {output_path}: {error.strerror}") from error
