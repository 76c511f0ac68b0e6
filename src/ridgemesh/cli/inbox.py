"""`ridgemesh inbox`."""

from pathlib import Path

import click

from ridgemesh.cli.listing import print_newest_messages
from ridgemesh.cli.node_options import all_option, json_option, limit_option, node_option
from ridgemesh.cli.output import format_inbox_message
from ridgemesh.daemon.client import NodeClient


@click.command("inbox")
@node_option
@limit_option
@all_option
@json_option
def command(directory: Path, limit: int, should_list_all: bool, as_json: bool) -> None:
    """List received messages, oldest first."""
    print_newest_messages(
        NodeClient(directory), "inbox", None if should_list_all else limit, format_inbox_message, as_json
    )
