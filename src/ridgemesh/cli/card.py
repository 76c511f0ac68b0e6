"""`ridgemesh card`."""

from pathlib import Path
from random import SystemRandom

import click

from ridgemesh.core.errors import InputError


@click.command("card")
@click.argument("key_path", metavar="KEY_FILE", type=click.Path(path_type=Path))
@click.argument("call_sign")
@click.option(
    "--role", default="handheld", show_default=True, help="handheld, relay, gateway or coordinator."
)
@click.option("--team", default="", help="The team to join.")
@click.option(
    "--qr", "qr_path", type=click.Path(path_type=Path), help="Write a QR code: FILE.png, FILE.svg or -."
)
def command(key_path: Path, call_sign: str, role: str, team: str, qr_path: Path | None) -> None:
    """Print a signed contact card, with which to join a district.

    KEY_FILE is created if it is absent. It is secret; the card is not.
    """
    import segno

    from ridgemesh.crypto.identity import Identity, generate_identity
    from ridgemesh.node.files import convert_storage_errors, write_private_file
    from ridgemesh.node.key_files import format_key, read_key_file
    from ridgemesh.provisioning.cards import create_card
    from ridgemesh.provisioning.spreadsheet import create_row

    row = create_row(call_sign, role, team)
    if qr_path and qr_path != Path("-") and qr_path.suffix.lower() not in (".png", ".svg"):
        raise InputError(f"--qr is {str(qr_path)!r}, expected a .png or .svg file, or - for the terminal")
    if not key_path.exists():
        private_key = generate_identity(SystemRandom()).private_key
        with convert_storage_errors(f"write {key_path}"):
            write_private_file(key_path, format_key("identity", private_key).encode())
    identity = Identity(read_key_file(key_path, "identity"))
    card = create_card(identity, row)
    if qr_path == Path("-"):
        segno.make(card).terminal(compact=True)
    elif qr_path:
        with convert_storage_errors(f"write {qr_path}"):
            segno.make(card).save(str(qr_path), scale=8, light="white")
    click.echo(card)
    click.echo(f"Address: {identity.address.hex()}", err=True)
