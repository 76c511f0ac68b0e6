"""Reads lists that the API returns in pages, and prints the inbox or the outbox in constant memory."""

import json
from collections.abc import Callable, Iterable
from textwrap import indent
from typing import Any, Literal, TypeVar

import click

from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.schema import PAGE_SIZE_MAX

RecordT = TypeVar("RecordT")


def _report_truncation(limit: int | None, noun: str) -> None:
    click.echo(f"Listing the newest {limit} {noun}; use --limit or --all for more.", err=True)


def fetch_newest_records(
    fetch_page: Callable[[int, list[RecordT]], list[RecordT]], limit: int | None, noun: str = "messages"
) -> list[RecordT]:
    """Return the first `limit` records, or all. `fetch_page(size, records)` continues after `records`."""
    records: list[RecordT] = []
    while limit is None or len(records) <= limit:
        size = PAGE_SIZE_MAX if limit is None else min(PAGE_SIZE_MAX, limit + 1 - len(records))
        page = fetch_page(size, records)
        records += page
        if len(page) < size:
            return records
    _report_truncation(limit, noun)
    return records[:limit]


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
        _report_truncation(limit, "messages")
    if as_json:
        _print_json_array(messages)
        return
    lines = map(format_message, messages)
    click.echo(next(lines, "No messages."))
    for line in lines:
        click.echo(line)
