"""`ridgemesh status`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import format_status_lines, print_json
from ridgemesh.daemon.client import NodeClient


@click.command("status")
@node_option
@json_option
def command(directory: Path, as_json: bool) -> None:
    """Show a running node's connections, tables and counters."""
    status = NodeClient(directory).get_status()
    if as_json:
        print_json(status)
    else:
        click.echo("\n".join(format_status_lines(status)))
