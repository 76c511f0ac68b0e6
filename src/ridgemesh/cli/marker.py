"""`ridgemesh marker`."""

from pathlib import Path

import click

from ridgemesh.cli.locations import parse_location
from ridgemesh.cli.node_options import expiry_option, json_option, node_option
from ridgemesh.cli.output import (
    escape_text,
    format_outbox_message,
    format_peer,
    format_time,
    print_record,
    print_records,
)
from ridgemesh.cli.text_command import TextCommand
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.field_schema import MarkerRecord, MarkerRequest
from ridgemesh.messaging.model import MarkerKind


def _format_marker(marker: MarkerRecord) -> str:
    heading = (
        f"{format_time(marker['created_at_s'])}  {marker['kind']} {marker['marker_id']}"
        f" from {format_peer(marker)}  {marker['location']['lat']:.5f}, {marker['location']['lon']:.5f}"
    )
    return f"{heading}\n  {escape_text(marker['text'])}".rstrip()


@click.group("marker")
def command() -> None:
    """Send, list or remove clues, hazards and waypoints."""


@command.command("send", cls=TextCommand)
@click.argument("kind", type=click.Choice([kind.value for kind in MarkerKind], case_sensitive=False))
@click.argument("words", nargs=-1, metavar="[NOTE]...")
@node_option
@click.option("--to", "recipient", metavar="CALL_SIGN", help="[default: command]")
@click.option(
    "--location", metavar="COORDINATES", help="USNG/MGRS, UTM or degrees.  [default: this device's position]"
)
@click.option("--private/--shared", "is_private", default=None, help="As for `send`.")
@expiry_option
@json_option
def send_marker(
    kind: str,
    words: tuple[str, ...],
    directory: Path,
    recipient: str | None,
    location: str | None,
    is_private: bool | None,
    expiry_s: float,
    as_json: bool,
) -> None:
    """Send a point with a note. It moves nobody's position."""
    request = MarkerRequest(kind=kind, text=" ".join(words), expiry_s=expiry_s)
    if recipient is not None:
        request["to"] = recipient
    if location is not None:
        request["location"] = parse_location(location)
    if is_private is not None:
        request["is_private"] = is_private
    print_record(NodeClient(directory).send_marker(request), format_outbox_message, as_json)


@command.command("list")
@node_option
@click.option("--all", "should_list_all", is_flag=True, help="Include those older than 72 hours.")
@json_option
def list_markers(directory: Path, should_list_all: bool, as_json: bool) -> None:
    """List the sent and received markers, newest first."""
    markers = NodeClient(directory).list_markers(0 if should_list_all else None)
    print_records(markers, _format_marker, as_json, "No markers.")


@command.command("remove")
@click.argument("marker_id", metavar="ID")
@node_option
@json_option
def remove_marker(marker_id: str, directory: Path, as_json: bool) -> None:
    """Remove a marker from the maps of its sender and its recipients."""
    print_record(NodeClient(directory).remove_marker(marker_id), format_outbox_message, as_json)
