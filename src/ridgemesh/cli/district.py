"""`ridgemesh district`."""

from pathlib import Path

import click

from ridgemesh.node.files import read_text_file
from ridgemesh.provisioning.cards import CARD_PREFIX, parse_card
from ridgemesh.provisioning.district import Applicant, District, open_district
from ridgemesh.provisioning.spreadsheet import read_spreadsheet
from ridgemesh.provisioning.update_file import compute_district_id

_directory_argument = click.argument("directory", type=click.Path(path_type=Path))


@click.group("district")
def command() -> None:
    """List, add or revoke members, on the authority's computer."""


def _print_publish_step(district: District) -> None:
    roster = district.roster
    click.echo(f"The district has roster {roster.number} and key epoch {roster.key_epoch}.")
    click.echo(f"Copy {district.layout.update_file} to any running member, and run there:")
    click.echo(f"  ridgemesh publish {district.layout.update_file.name} --node DIRECTORY")


@command.command("list")
@_directory_argument
def list_members(directory: Path) -> None:
    """List the members of the district in DIRECTORY."""
    with open_district(directory) as district:
        width = max(len(member.call_sign) for member in district.roster)
        for member in district.roster:
            role = "revoked" if member.is_revoked else member.role.name.lower()
            click.echo(
                f"{member.address.hex()}  {member.call_sign:{width}}  {role:11}  {member.team}".rstrip()
            )


@command.command("add")
@_directory_argument
@click.argument("spreadsheet", metavar="[ROSTER.csv]", required=False, type=click.Path(path_type=Path))
@click.option("--card", "cards", multiple=True, metavar="CARD", help="A contact card's text or file.")
def add_members(directory: Path, spreadsheet: Path | None, cards: list[str]) -> None:
    """Add the new members of a roster, or the owners of contact cards."""
    if spreadsheet is None and not cards:
        raise click.UsageError("expected ROSTER.csv or --card")
    applicants = list(map(Applicant, read_spreadsheet(spreadsheet))) if spreadsheet else []
    for card in cards:
        text = card if CARD_PREFIX in card.upper() else read_text_file(Path(card))
        applicants.append(Applicant(*parse_card(text)))
    with open_district(directory) as district:
        added = district.add_members(applicants)
    for member, node_directory in added:
        origin = node_directory or f"address {member.address.hex()}"
        click.echo(f"Added {member.role.name.lower()} {member.call_sign}: {origin}")
    if not added:
        click.echo("Everyone listed is already a member.")
    _print_publish_step(district)
    if cards:
        click.echo("Send the same file to each card's owner, who runs:")
        click.echo(
            f"  ridgemesh join KEY_FILE {district.layout.update_file.name} DIRECTORY "
            f"--district {compute_district_id(district.roster)}"
        )


@command.command("revoke")
@_directory_argument
@click.argument("call_signs", metavar="CALL_SIGN...", nargs=-1, required=True)
def revoke_members(directory: Path, call_signs: list[str]) -> None:
    """Revoke lost devices permanently, and replace the district key."""
    with open_district(directory) as district:
        members = district.replace_key(call_signs)
    click.echo(f"Revoked {', '.join(m.call_sign for m in members)}." if members else "Already revoked.")
    _print_publish_step(district)


@command.command("replace-key")
@_directory_argument
def replace_key(directory: Path) -> None:
    """Replace the district key without revoking a member."""
    with open_district(directory) as district:
        district.replace_key()
    _print_publish_step(district)
