"""`ridgemesh record`."""

from pathlib import Path

import click

from ridgemesh.cli.export_files import parse_time, write_parts
from ridgemesh.cli.node_options import node_option
from ridgemesh.daemon.search_client import SearchClient

_FORM_NAMES = "204", "211", "214", "309", "clues"


def _parse_optional_time(option: str, text: str | None) -> int | None:
    return None if text is None else max(0, int(parse_time(option, text)))


@click.group("record")
def command() -> None:
    """Log voice traffic, and print the ICS forms."""


@command.command("voice")
@click.argument("sender")
@click.argument("words", nargs=-1, required=True, metavar="TEXT")
@node_option
@click.option("--to", "recipient", default="command", show_default=True, metavar="NAME")
@click.option("--at", "time_text", metavar="TIME", help="When it was said.  [default: now]")
def log_voice_traffic(
    sender: str, words: tuple[str, ...], directory: Path, recipient: str, time_text: str | None
) -> None:
    """Log what SENDER said by voice radio or phone, for every coordinator."""
    time_s = _parse_optional_time("--at", time_text)
    SearchClient(directory).post_resource(
        "/voice-log", sender=sender, recipient=recipient, text=" ".join(words), time_s=time_s
    )


@command.command("form")
@click.argument("name", type=click.Choice(_FORM_NAMES, case_sensitive=False))
@node_option
@click.option(
    "-o", "--output", "output_path", type=click.Path(dir_okay=False, path_type=Path), help="An .html file."
)
@click.option("--incident", metavar="NAME", help="[default: the open one, or else the newest]")
@click.option(
    "--since", metavar="TIME", help="The start of the operational period.  [default: that of the incident]"
)
@click.option("--until", metavar="TIME", help="Its end.")
def print_form(
    name: str,
    directory: Path,
    output_path: Path | None,
    incident: str | None,
    since: str | None,
    until: str | None,
) -> None:
    """Write a printable page with the contents of an ICS form, or the clue log."""
    period = {
        "since_s": _parse_optional_time("--since", since),
        "until_s": _parse_optional_time("--until", until),
    }
    text = SearchClient(directory, timeout_s=None).get_document(f"/forms/{name}", incident=incident, **period)
    write_parts([text], output_path)
