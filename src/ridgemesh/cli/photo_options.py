"""Options and output shared by the commands that send or show a photo."""

from base64 import b64decode
from pathlib import Path

import click

from ridgemesh.daemon.search_client import JsonObject

photo_option = click.option(
    "--photo",
    "photo_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="A JPEG, PNG or WebP file. It is reduced to 3 KB, without its metadata.",
)
output_argument = click.argument("path", type=click.Path(dir_okay=False, path_type=Path), metavar="FILE.webp")


def describe_photo(photo: JsonObject | None) -> str:
    if photo is None or photo["webp"]:
        return "[photo]" * bool(photo)
    if not photo["is_requested"]:
        return "[photo, not fetched]"
    return f"[photo requested, with {photo['received_part_count']} of {photo['part_count'] or 'its'} parts]"


def save_photo(photo: JsonObject, path: Path) -> None:
    """Exit with 1 if the photo is not complete yet."""
    if not photo["webp"]:
        raise click.ClickException(f"{describe_photo(photo)} Run this command again in some minutes.")
    path.write_bytes(b64decode(photo["webp"]))
