"""The output files of the planning and testbed commands."""

from collections.abc import Sequence
from pathlib import Path
from typing import TextIO, cast

import click

from ridgemesh.core.errors import InputError
from ridgemesh.node.files import convert_storage_errors

OUTPUT_FILE = click.Path(dir_okay=False, path_type=Path)


def check_output_paths(input_paths: Sequence[Path | None], output_paths: Sequence[Path | None]) -> None:
    """Raise `InputError` if an output would overwrite an input or another output. None is ignored."""
    resolved_paths = [path.resolve() for path in (*input_paths, *output_paths) if path]
    for path in output_paths:
        if path and resolved_paths.count(path.resolve()) > 1:
            raise InputError(f"output {path} is also an input or the other output")


def open_output(path: Path | None) -> TextIO | None:
    """Truncate `path`, or take standard output for "-", until the command ends.

    Call it after validating the inputs, and before the run: neither mistake should cost a result.
    """
    if path is None:
        return None
    with convert_storage_errors(f"write {path}"):
        file = click.open_file(path, "w", encoding="utf-8")
    return cast(TextIO, click.get_current_context().with_resource(file))
