"""`ridgemesh inbox`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import json_option, limit_option, node_option
from ridgemesh.cli.output import format_inbox_message, print_json
from ridgemesh.daemon.client import NodeClient


@click.command("inbox")
@node_option
@limit_option
@json_option
def command(directory: Path, limit: int | None, as_json: bool) -> None:
    """List received messages, oldest first."""
    messages = NodeClient(directory).list_inbox(limit)
    if as_json:
        print_json(messages)
    else:
        click.echo("\n".join(map(format_inbox_message, messages)) or "No messages.")
