"""`ridgemesh conversations`."""

from pathlib import Path
from typing import Any

import click

from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import (
    format_content,
    format_inbox_message,
    format_outbox_message,
    format_peer,
    print_records,
)
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.incident_schema import ConversationRecord


def _format_conversation(conversation: ConversationRecord) -> str:
    label = "  PRIVATE" if conversation["is_private"] else ""
    heading = f"{format_peer(conversation)}{label}  {conversation['unread_count']} unread"
    return f"{heading}\n  {format_content(conversation['last_message'])}"


def _format_message(message: Any) -> str:
    return format_inbox_message(message) if "sender" in message else format_outbox_message(message)


@click.command("conversations")
@click.argument("peer", required=False, metavar="[CALL_SIGN]")
@node_option
@click.option(
    "--private/--shared",
    "is_private",
    default=None,
    help="On a coordinator, show only one of its two conversations with CALL_SIGN.",
)
@json_option
def command(peer: str | None, directory: Path, is_private: bool | None, as_json: bool) -> None:
    """List recent conversations, or the newest messages of one."""
    client = NodeClient(directory)
    if peer:
        print_records(
            client.list_conversation_messages(peer, is_private=is_private)[::-1], _format_message, as_json
        )
    else:
        print_records(client.list_conversations(), _format_conversation, as_json)
