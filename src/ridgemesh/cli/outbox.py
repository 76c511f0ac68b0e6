"""`ridgemesh outbox`."""

from pathlib import Path

import click

from ridgemesh.cli.listing import print_newest_messages
from ridgemesh.cli.node_options import all_option, json_option, limit_option, node_option
from ridgemesh.cli.output import format_outbox_message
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
@all_option
@json_option
def command(directory: Path, status: str | None, limit: int, should_list_all: bool, as_json: bool) -> None:
    """List sent messages and their states, oldest first."""
    print_newest_messages(
        NodeClient(directory),
        "outbox",
        None if should_list_all else limit,
        format_outbox_message,
        as_json,
        status,
    )
