"""Prints the inbox or the outbox in constant memory."""

import json
from collections.abc import Callable, Iterable
from textwrap import indent
from typing import Any, Literal

import click

from ridgemesh.daemon.client import NodeClient


def _print_json_array(records: Iterable[object]) -> None:
    is_empty = True
    for record in records:
        click.echo(("[\n" if is_empty else ",\n") + indent(json.dumps(record, indent=2), "  "), nl=False)
        is_empty = False
    click.echo("[]" if is_empty else "\n]")


def print_newest_messages(
    client: NodeClient,
    mailbox: Literal["inbox", "outbox"],
    limit: int | None,
    format_message: Callable[[Any], str],
    as_json: bool,
    status: str | None = None,
) -> None:
    """Print the newest `limit` messages, or all. Report on standard error if older ones are omitted."""
    messages, is_truncated = client.stream_messages(mailbox, limit, status)
    if is_truncated:
        click.echo(f"Listing the newest {limit} messages; use --limit or --all for more.", err=True)
    if as_json:
        _print_json_array(messages)
        return
    lines = map(format_message, messages)
    click.echo(next(lines, "No messages."))
    for line in lines:
        click.echo(line)
