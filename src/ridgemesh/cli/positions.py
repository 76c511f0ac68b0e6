"""`ridgemesh positions`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import format_location, format_peer, format_time, print_records
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.incident_schema import PositionRecord


def _format_position(position: PositionRecord) -> str:
    fix_time = format_time(position["fixed_at_s"])
    return f"{fix_time}  {format_peer(position)}  {format_location(position['location'])}"


@click.command("positions")
@click.argument("peer", required=False, metavar="[CALL_SIGN]")
@node_option
@json_option
def command(peer: str | None, directory: Path, as_json: bool) -> None:
    """List each member's newest position, or one member's track."""
    client = NodeClient(directory)
    positions = client.list_track(peer) if peer else client.list_positions()
    if not peer:
        positions.sort(key=lambda position: position["fixed_at_s"])
    print_records(positions, _format_position, as_json, "No positions.")
