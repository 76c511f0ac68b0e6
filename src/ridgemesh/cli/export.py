"""`ridgemesh export`."""

import math
from collections.abc import Iterable
from dataclasses import replace
from datetime import datetime
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import click

from ridgemesh.cli.node_options import node_option
from ridgemesh.core.errors import InputError
from ridgemesh.feeds.geojson import generate_geojson
from ridgemesh.feeds.gpx import generate_gpx
from ridgemesh.feeds.tracks import TrackQuery
from ridgemesh.messaging.positions import is_position_source
from ridgemesh.messaging.snapshot import open_current_snapshot
from ridgemesh.messaging.store import MessageStore
from ridgemesh.node.directory import load_node
from ridgemesh.node.files import convert_storage_errors
from ridgemesh.node.names import format_call_sign, resolve_all_addresses

_GENERATORS = {"gpx": generate_gpx, "geojson": generate_geojson}
_FORMATS_BY_SUFFIX = {".gpx": "gpx", ".geojson": "geojson", ".json": "geojson"}


def _parse_time(option: str, text: str) -> float:
    try:
        return datetime.fromisoformat(text.strip().upper()).timestamp()
    except (ValueError, OverflowError) as error:
        raise InputError(
            f"{option} is {text!r}, expected a time such as 2027-01-08 or '2027-01-08 14:30'"
        ) from error


def _write_parts(parts: Iterable[str], path: Path | None) -> None:
    """Write to standard output or `path`. A regular file is replaced only by a complete export."""
    if path is None or (path.exists() and not path.is_file()):
        with click.open_file(path or "-", "w", encoding="utf-8") as stream:
            stream.writelines(parts)
        return
    path = path.resolve()
    with TemporaryDirectory(prefix=".export.", dir=path.parent) as staging_directory:
        staging_path = Path(staging_directory, path.name)
        with staging_path.open("w", encoding="utf-8") as file:
            file.writelines(parts)
        staging_path.replace(path)


@click.command("export")
@node_option
@click.option(
    "-o",
    "--output",
    "output_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Write to this .gpx or .geojson file instead of standard output.",
)
@click.option(
    "--format",
    "format_name",
    type=click.Choice(list(_GENERATORS), case_sensitive=False),
    help="Default: by the output file's suffix, or gpx on standard output.",
)
@click.option("--member", "members", multiple=True, help="Only this call sign or address; repeatable.")
@click.option(
    "--since", metavar="TIME", help="Only fixes from this ISO 8601 time on; local unless it has a zone."
)
@click.option("--until", metavar="TIME", help="Only fixes before this time.")
def command(
    directory: Path,
    output_path: Path | None,
    format_name: str | None,
    members: tuple[str, ...],
    since: str | None,
    until: str | None,
) -> None:
    """Write received positions as GPX 1.1 or GeoJSON.

    The node may be running or stopped.
    """
    format_name = format_name or (
        _FORMATS_BY_SUFFIX.get(output_path.suffix.lower()) if output_path else "gpx"
    )
    if format_name is None:
        raise InputError(f"{output_path} does not end in {' or '.join(_FORMATS_BY_SUFFIX)}; pass --format")
    since_s = -math.inf if since is None else _parse_time("--since", since)
    until_s = math.inf if until is None else _parse_time("--until", until)
    if since_s >= until_s:
        raise InputError(f"--since {since!r} is not before --until {until!r}")
    node = load_node(directory)
    if not node.layout.database.exists():
        raise InputError(f"{directory} has no inbox: it is a relay or gateway, or has never run")
    roster = node.membership.roster if node.membership else None
    addresses = {member: resolve_all_addresses(member, roster) for member in members}
    with open_current_snapshot(node.layout.database) as database:
        store = MessageStore(database)
        query = TrackQuery(
            database,
            partial(format_call_sign, roster=roster),
            partial(is_position_source, store, roster),
            set().union(*addresses.values()),
            since_s,
            until_s,
            node.identity.address,
        )
        with convert_storage_errors(f"write {output_path or 'standard output'}"):
            _write_parts(_GENERATORS[format_name](query), output_path)
        for member, senders in addresses.items():
            if not any(replace(query, senders=senders).generate_waypoints()):
                click.echo(f"Warning: the export has no position of {member}.", err=True)
