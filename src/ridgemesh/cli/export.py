"""`ridgemesh export`."""

import math
from dataclasses import replace
from functools import partial
from pathlib import Path

import click

from ridgemesh.cli.export_files import create_output_options, parse_time, select_format, write_parts
from ridgemesh.cli.node_options import node_option
from ridgemesh.core.errors import InputError
from ridgemesh.daemon.feeds.geojson import generate_geojson
from ridgemesh.daemon.feeds.gpx import generate_gpx
from ridgemesh.daemon.feeds.tracks import TrackQuery
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.positions import is_position_source
from ridgemesh.messaging.store.snapshot import open_current_snapshot
from ridgemesh.node.directory import load_node
from ridgemesh.node.names import format_call_sign, resolve_all_addresses

_GENERATORS = {"gpx": generate_gpx, "geojson": generate_geojson}
_FORMATS_BY_SUFFIX = {".gpx": "gpx", ".geojson": "geojson", ".json": "geojson"}


@click.command("export")
@node_option
@create_output_options(_GENERATORS, "gpx")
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
    format_name = select_format(format_name, output_path, _FORMATS_BY_SUFFIX) or "gpx"
    since_s = -math.inf if since is None else parse_time("--since", since)
    until_s = math.inf if until is None else parse_time("--until", until)
    if since_s >= until_s:
        raise InputError(f"--since {since!r} is not before --until {until!r}")
    node = load_node(directory, checks_modes=False)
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
        write_parts(_GENERATORS[format_name](query), output_path)
        for member, senders in addresses.items():
            if not any(replace(query, senders=senders).generate_waypoints()):
                click.echo(f"Warning: the export has no position of {member}.", err=True)
