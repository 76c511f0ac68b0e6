"""`ridgemesh outbox`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import json_option, limit_option, node_option
from ridgemesh.cli.output import format_outbox_message, print_json
from ridgemesh.daemon.client import NodeClient
from ridgemesh.messaging.model import MessageStatus


@click.command("outbox")
@node_option
@click.option(
    "--status",
    type=click.Choice([status.value for status in MessageStatus], case_sensitive=False),
    help="List only messages in this state.",
)
@limit_option
@json_option
def command(directory: Path, status: str | None, limit: int | None, as_json: bool) -> None:
    """List sent messages and their states, oldest first."""
    messages = NodeClient(directory).list_outbox(limit, status)
    if as_json:
        print_json(messages)
    else:
        click.echo("\n".join(map(format_outbox_message, messages)) or "No messages.")
