"""Terminal formatting of messages and status objects."""

import json
import re
import time
from collections.abc import Iterator, Mapping
from typing import Any

import click

from ridgemesh.daemon.schema import InboxRecord, MessageRecord, OutboxRecord

# Control characters, line separators and bidirectional overrides could forge or hide terminal output.
_UNSAFE_CHARACTERS = re.compile("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")


def escape_text(text: str) -> str:
    return _UNSAFE_CHARACTERS.sub(lambda match: ascii(match[0])[1:-1], text)


def print_json(value: object) -> None:
    click.echo(json.dumps(value, indent=2))


def format_time(unix_time_s: float) -> str:
    try:
        return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(unix_time_s))
    except (OverflowError, OSError, ValueError):  # A sender chooses its message's creation time.
        return f"Unix time {unix_time_s}"


def format_content(message: MessageRecord) -> str:
    if "text" in message:
        return escape_text(message["text"])
    return "location {lat:.5f}, {lon:.5f}, altitude {altitude_m:.0f} m, accuracy {accuracy_m:.0f} m".format(
        **message["location"]
    )


def _format_message(message: MessageRecord, preposition: str, address: str, detail: str) -> str:
    peer = escape_text(message["call_sign"] or address)
    if display_name := message.get("display_name"):
        peer += f" (outsider {escape_text(display_name)})"
    priority = "  EMERGENCY" if message["is_emergency"] else ""
    heading = f"{format_time(message['created_at_s'])}  {preposition} {peer}{priority}  {detail}"
    return f"{heading}\n  {format_content(message)}"


def format_inbox_message(message: InboxRecord) -> str:
    detail = f"received {format_time(message['received_at_s'])}"
    return _format_message(message, "from", message["sender"], detail)


def format_outbox_message(message: OutboxRecord) -> str:
    detail = message["status"]
    if message["proof"]:
        detail += f" (proof after {message['proof']['proven_at_s'] - message['created_at_s']:.1f} s)"
    elif message["pending_reason"]:
        detail += f" ({message['pending_reason'].replace('_', ' ')})"
    return _format_message(message, "to", message["recipient"], detail)


def format_status_lines(status: Mapping[str, Any], indent: str = "") -> Iterator[str]:
    for name, value in status.items():
        if isinstance(value, Mapping) and value:
            yield escape_text(f"{indent}{name}:")
            yield from format_status_lines(value, indent + "  ")
        else:
            yield escape_text(f"{indent}{name}: {value if isinstance(value, str) else json.dumps(value)}")
