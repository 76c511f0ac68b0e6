"""What the commands that write exports share."""

import os
import re
from collections.abc import Callable, Collection, Iterable, Mapping
from datetime import datetime
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click

from ridgemesh.core.errors import InputError
from ridgemesh.node.files import convert_storage_errors, sync_directory


def create_output_options(format_names: Collection[str], default: str) -> Callable[[Any], Any]:
    """Return a decorator that passes `output_path` and `format_name`. `default` is for standard output."""
    output_option = click.option(
        "-o",
        "--output",
        "output_path",
        type=click.Path(dir_okay=False, path_type=Path),
        help=f"Write to this .{' or .'.join(format_names)} file instead of standard output.",
    )
    format_option = click.option(
        "--format",
        "format_name",
        type=click.Choice(list(format_names), case_sensitive=False),
        help=f"Default: by the output file's suffix, or {default} on standard output.",
    )
    return lambda command: output_option(format_option(command))


def parse_time(option: str, text: str) -> float:
    """A time without a date is today's."""
    value = text.strip().upper()
    if re.fullmatch(r"\d\d?:\d\d(:\d\d)?", value):
        value = f"{datetime.now().date()} {'0' * (value[1] == ':')}{value}"
    try:
        return datetime.fromisoformat(value).timestamp()
    except (ValueError, OverflowError) as error:
        raise InputError(
            f"{option} is {text!r}, expected a time such as 14:30, 2027-01-08 or '2027-01-08 14:30'"
        ) from error


def select_format(name: str | None, path: Path | None, names_by_suffix: Mapping[str, str]) -> str | None:
    """Return `name`, or else the format of `path`, or None without either."""
    if name or path is None:
        return name
    if path.suffix.lower() not in names_by_suffix:
        raise InputError(f"{path} does not end in {' or '.join(names_by_suffix)}; pass --format")
    return names_by_suffix[path.suffix.lower()]


def write_parts(parts: Iterable[str], path: Path | None) -> None:
    """Write to standard output or `path`. A regular file is replaced only by a complete, durable export."""
    with convert_storage_errors(f"write {path or 'standard output'}"):
        if path is None or (path.exists() and not path.is_file()):
            with click.open_file(path or "-", "w", encoding="utf-8") as stream:
                stream.writelines(parts)
            return
        path = path.resolve()
        with TemporaryDirectory(prefix=".export.", dir=path.parent) as staging_directory:
            staging_path = Path(staging_directory, path.name)
            with staging_path.open("w", encoding="utf-8") as file:
                file.writelines(parts)
                file.flush()
                os.fsync(file.fileno())
            staging_path.replace(path)
        sync_directory(path.parent)
