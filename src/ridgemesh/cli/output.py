"""Terminal formatting of messages and status objects."""

import json
import re
import time
from collections.abc import Callable, Iterator, Mapping
from typing import Any, TypeVar

import click

from ridgemesh.daemon.incident_schema import DeliveryRecord, PeerRecord
from ridgemesh.daemon.schema import InboxRecord, MailboxRecord, OutboxRecord
from ridgemesh.messaging.model import Location

# Control characters, line separators and bidirectional overrides could forge or hide terminal output.
_UNSAFE_CHARACTERS = re.compile("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")
_NOTICE_LABELS = {
    "group": "[to {team}]",
    "callout": "[CALL-OUT to {team}]",
    "team": "[TEAM {team}]",
    "sos": "[SOS]",
    "sos_ack": "[SOS acknowledged]",
    "sos_cancel": "[SOS cancelled]",
    "marker_removal": "[marker removed]",
    "sos_open": "[SOS open again]",
    "sos_close": "[SOS closed]",
}

RecordT = TypeVar("RecordT")

_CUSTODY_TEXTS = {
    "forwarded": "passed on by {}, not confirmed yet",
    "carried": "carried by {}",
    "at_gateway": "waiting at a gateway, {}",
}


def escape_text(text: str) -> str:
    return _UNSAFE_CHARACTERS.sub(lambda match: ascii(match[0])[1:-1], text)


def print_json(value: object) -> None:
    click.echo(json.dumps(value, indent=2))


def print_record(record: RecordT, format_record: Callable[[RecordT], str], as_json: bool) -> None:
    if as_json:
        print_json(record)
    else:
        click.echo(format_record(record))


def print_records(
    records: list[RecordT],
    format_record: Callable[[RecordT], str],
    as_json: bool,
    empty_text: str = "No messages.",
) -> None:
    print_record(records, lambda records: "\n".join(map(format_record, records)) or empty_text, as_json)


def format_time(unix_time_s: float) -> str:
    try:
        return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(unix_time_s))
    except (OverflowError, OSError, ValueError):  # A sender chooses its message's creation time.
        return f"Unix time {unix_time_s}"


def format_location(location: dict[str, float]) -> str:
    return f"location {Location(**location).format_text()}"


def format_content(message: MailboxRecord) -> str:
    parts = []
    if notice := message.get("notice"):
        team = notice["team"] or ("ended" if notice["kind"] == "team" else "everyone")
        parts.append(_NOTICE_LABELS[notice["kind"]].format(team=team))
    if label := message.get("marker_kind") or ("answer" in message and "call-out answer"):
        parts.append(f"[{label}]")
    if text := message.get("text"):
        parts.append(text)
    if message.get("is_point_of_interest"):
        parts.append("[point of interest]")
    if location := message.get("location"):
        parts.append(format_location(location))
    return escape_text("  ".join(parts))


def format_peer(peer: PeerRecord) -> str:
    return escape_text(peer["call_sign"] or peer["address"])


def format_delivery(delivery: DeliveryRecord) -> str:
    signer = _format_signer(delivery["proven_by"], delivery["call_sign"])
    return f"{format_peer(delivery)}: {_format_status(delivery)}{signer}"


def _format_signer(signer: str | None, recipient: str | None) -> str:
    """Name the coordinator that answered for `command`."""
    return f", signed by {escape_text(signer)}" if signer and signer != recipient else ""


def _format_status(message: DeliveryRecord | OutboxRecord) -> str:
    reason = message["pending_reason"]
    if reason in _CUSTODY_TEXTS:
        return (
            f"{message['status']} ({_CUSTODY_TEXTS[reason].format(escape_text(message['held_by'] or '?'))})"
        )
    return f"{message['status']} ({reason.replace('_', ' ')})" if reason else message["status"]


def _format_message(message: MailboxRecord, preposition: str, address: str, detail: str) -> str:
    peer = escape_text(message["call_sign"] or address)
    if display_name := message.get("display_name"):
        peer += f" (outsider {escape_text(display_name)})"
    priority = "  EMERGENCY" if message["is_emergency"] else ""
    peer += "  PRIVATE" if message["is_private"] else ""
    heading = f"{format_time(message['created_at_s'])}  {preposition} {peer}{priority}  {detail}"
    return f"{heading}\n  {format_content(message)}"


def format_inbox_message(message: InboxRecord) -> str:
    detail = f"received {format_time(message['received_at_s'])}"
    if message["is_to_command"]:
        detail = f"to command  {detail}"
    if message["sent_by"]:
        detail = f"sent by {escape_text(message['sent_by'])}  {detail}"
    if message.get("is_delayed"):
        detail += "  DELAYED"
    if message["is_late"]:
        detail += "  ARRIVED LATE"
    return _format_message(message, "from", message["sender"], detail)


def format_outbox_message(message: OutboxRecord) -> str:
    detail = "CONCURRENT  " * message["is_concurrent"] + _format_status(message)
    if message["proof"]:
        detail += f" (proof after {message['proof']['proven_at_s'] - message['created_at_s']:.1f} s)"
        detail += _format_signer(message["proof"]["call_sign"], message["call_sign"])
    if message["sent_by"]:
        detail += f"  sent by {escape_text(message['sent_by'])}"
    return _format_message(message, "to", message["recipient"], detail)


def format_status_lines(status: Mapping[str, Any], indent: str = "") -> Iterator[str]:
    for name, value in status.items():
        if isinstance(value, Mapping) and value:
            yield escape_text(f"{indent}{name}:")
            yield from format_status_lines(value, indent + "  ")
        elif isinstance(value, list) and value and isinstance(value[0], Mapping):
            yield escape_text(f"{indent}{name}:")
            yield from (f"{indent}  - {', '.join(format_status_lines(item))}" for item in value)
        else:
            yield escape_text(f"{indent}{name}: {value if isinstance(value, str) else json.dumps(value)}")
