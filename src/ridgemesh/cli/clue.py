"""`ridgemesh clue`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import escape_text, format_location, format_time, print_record, print_records
from ridgemesh.cli.photo_options import describe_photo, output_argument, photo_option, save_photo
from ridgemesh.core.errors import InputError
from ridgemesh.daemon.search_client import JsonObject, SearchClient

_STATUSES = "new", "checking", "relevant", "ruled-out"


def _format_clue(clue: JsonObject) -> str:
    parts = (
        clue["number"] and f"Clue {clue['number']}, {clue['status'].replace('_', ' ')}",
        f"{format_time(clue['created_at_s'])}  marker {clue['marker_id']} from {clue['call_sign']}",
        format_location(clue["location"]),
        "[removed from the map]" * clue["is_removed"],
        describe_photo(clue["photo"]),
    )
    lines = "  ".join(filter(None, parts)), clue["text"], clue["note"] and f"action: {clue['note']}"
    return "\n  ".join(map(escape_text, filter(None, lines)))


def _resolve_path(client: SearchClient, name: str) -> str:
    clues = client.get_resource("/clues")["clues"]
    ids = [
        clue["marker_id"]
        for clue in clues
        if name.lower().lstrip("#") in (str(clue["number"]), clue["marker_id"])
    ]
    if len(ids) != 1:
        raise InputError(
            f"{len(ids)} clues have the number or marker id {name!r:.80}; see `ridgemesh clue list`"
        )
    return f"/clues/{ids[0]}"


@click.group("clue")
def command() -> None:
    """Keep the clue log. `marker send clue` reports a new clue."""


@command.command("list")
@node_option
@json_option
def list_clues(directory: Path, as_json: bool) -> None:
    """List the clues of the present incident."""
    print_records(SearchClient(directory).get_resource("/clues")["clues"], _format_clue, as_json, "No clues.")


@command.command("set")
@click.argument("name", metavar="CLUE")
@node_option
@click.option("--status", type=click.Choice(_STATUSES, case_sensitive=False))
@click.option("--note", metavar="TEXT", help="What was done about it.")
@photo_option
@json_option
def change_clue(name: str, directory: Path, photo_path: Path | None, as_json: bool, **fields: object) -> None:
    """Change the clue with this number or marker id. A handheld can only add a photo to its own."""
    client = SearchClient(directory)
    path = _resolve_path(client, name)
    result = client.post_resource(path, upload_id=photo_path and client.upload_file(photo_path), **fields)
    print_record(result, _format_clue, as_json)


@command.command("photo")
@click.argument("name", metavar="CLUE")
@output_argument
@node_option
def fetch_photo(name: str, path: Path, directory: Path) -> None:
    """Save a clue's photo, or request it from the handheld that took it."""
    client = SearchClient(directory)
    save_photo(client.post_resource(f"{_resolve_path(client, name)}/fetch-photo")["photo"], path)
