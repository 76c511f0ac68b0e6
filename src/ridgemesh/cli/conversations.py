"""`ridgemesh conversations`."""

from pathlib import Path
from typing import Any

import click

from ridgemesh.cli.listing import fetch_newest_records
from ridgemesh.cli.node_options import all_option, json_option, limit_option, node_option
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
@limit_option
@all_option
@json_option
def command(
    peer: str | None,
    directory: Path,
    is_private: bool | None,
    limit: int,
    should_list_all: bool,
    as_json: bool,
) -> None:
    """List recent conversations, or the newest messages of one."""
    client, count_max = NodeClient(directory), None if should_list_all else limit
    if not peer:
        conversations: list[ConversationRecord] = fetch_newest_records(
            lambda size, records: client.list_conversations(size, len(records)), count_max, "conversations"
        )
        print_records(conversations, _format_conversation, as_json)
        return

    def fetch_page(size: int, messages: list[Any]) -> list[Any]:
        row_ids = {"sender" in message: message["row_id"] for message in messages}  # The last of each table.
        return client.list_conversation_messages(
            peer, size, row_ids.get(True), row_ids.get(False), is_private
        )

    print_records(fetch_newest_records(fetch_page, count_max)[::-1], _format_message, as_json)
