"""`ridgemesh briefing`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import escape_text, format_time, print_record
from ridgemesh.cli.photo_options import describe_photo, output_argument, photo_option, save_photo
from ridgemesh.daemon.search_client import JsonObject, SearchClient


def _format_briefing(briefing: JsonObject) -> str:
    if not briefing["text"]:
        return "No briefing."
    heading = f"Briefing {briefing['number']}, {format_time(briefing['changed_at_s'])}"
    heading += f"  {describe_photo(briefing['photo'])}"
    return "\n  ".join([heading.rstrip(), *map(escape_text, briefing["text"].splitlines())])


@click.group("briefing")
def command() -> None:
    """Pin one card on every handheld, or show it."""


@command.command("set")
@click.argument("words", nargs=-1, required=True, metavar="TEXT")
@node_option
@photo_option
@click.option("--no-photo", "is_photo_removed", is_flag=True, help="Remove the present photo.")
@json_option
def save_briefing(
    words: tuple[str, ...], directory: Path, photo_path: Path | None, is_photo_removed: bool, as_json: bool
) -> None:
    """Broadcast and pin TEXT. An empty one withdraws the briefing."""
    client = SearchClient(directory)
    upload_id = photo_path and client.upload_file(photo_path)
    result = client.post_resource(
        "/briefing", text=" ".join(words), upload_id=upload_id, has_photo=not is_photo_removed
    )
    print_record(result, _format_briefing, as_json)


@command.command("show")
@node_option
@json_option
def show_briefing(directory: Path, as_json: bool) -> None:
    """Show the briefing that this node has."""
    print_record(SearchClient(directory).get_resource("/briefing"), _format_briefing, as_json)


@command.command("fetch")
@node_option
def request_update(directory: Path) -> None:
    """At a handheld, ask command for the briefing, the team's shapes and positions, and markers nearby."""
    SearchClient(directory).post_resource("/team-view")
    click.echo("The request is in the outbox.")


@command.command("photo")
@output_argument
@node_option
def fetch_photo(path: Path, directory: Path) -> None:
    """Save the briefing's photo, or request it."""
    save_photo(SearchClient(directory).post_resource("/briefing/fetch-photo")["photo"], path)
