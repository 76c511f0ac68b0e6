"""`ridgemesh district`."""

from pathlib import Path

import click

from ridgemesh.cli.applicant_options import HOUR_RANGE, add_applicant_options, read_applicants
from ridgemesh.node.files import convert_storage_errors, write_private_file
from ridgemesh.node.names import normalize_name
from ridgemesh.node.updates.admission import format_expiry
from ridgemesh.provisioning.district import District, open_district
from ridgemesh.provisioning.installation import (
    back_up_district,
    index_node_directories,
    install_node,
    list_obsolete_directories,
    remove_node_directories,
    select_node_directories,
)
from ridgemesh.provisioning.update_file import compute_district_id, describe_roster

_directory_argument = click.argument("directory", type=click.Path(path_type=Path))
_call_signs_argument = click.argument("call_signs", metavar="[CALL_SIGN]...", nargs=-1)
_all_option = click.option("--all", "is_all", is_flag=True, help="Every device whose keys are still here.")


@click.group("district")
def command() -> None:
    """List, add, install or revoke members, on the authority's computer."""


def _print_publish_step(district: District) -> None:
    click.echo(f"The district has {describe_roster(district.roster)}.")
    click.echo(f"Copy {district.layout.update_file} to any running member, and run there:")
    click.echo(f"  ridgemesh publish {district.layout.update_file.name} --node DIRECTORY")


def _select_directories(district: District, call_signs: list[str], is_all: bool) -> list[Path]:
    if is_all == bool(call_signs):
        raise click.UsageError("expected either CALL_SIGN or --all")
    return select_node_directories(district, call_signs)


def _print_remaining_count(district: District) -> None:
    count = len(index_node_directories(district.layout))
    click.echo(f"Devices whose keys are still in {district.layout.directory}: {count}")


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
@add_applicant_options
@click.option("--hours", "hour_count", type=HOUR_RANGE, help="Admit them as guests, for this long.")
def add_members(directory: Path, spreadsheet: Path | None, cards: list[str], hour_count: int | None) -> None:
    """Add the new members of a roster, or the owners of contact cards."""
    pending_members = read_applicants(spreadsheet, cards)
    with open_district(directory) as district:
        proof_key_count = district.roster.proof_key_count
        added = district.add_members(pending_members, hour_count and 3600 * hour_count)
    revoked_names = {normalize_name(member.call_sign) for member in district.roster if member.is_revoked}
    for member, node_directory in added:
        origin = node_directory or f"address {member.address.hex()}"
        click.echo(f"Added {member.role.name.lower()} {member.call_sign}: {origin}")
        if normalize_name(member.call_sign) in revoked_names:
            click.echo(
                f"{member.call_sign} was revoked, so this is a replacement with a new address. "
                "If it has no new device, revoke it again and delete its row."
            )
    if not added:
        click.echo("Everyone listed is already a member.")
    for key in district.roster.list_proof_keys()[proof_key_count:]:
        click.echo(f"Listed the proof key of {district.roster.get_call_sign(key.short_address)}.")
    _print_publish_step(district)
    if cards:
        click.echo("Send the same file to each card's owner, who runs:")
        click.echo(
            f"  ridgemesh join KEY_FILE {district.layout.update_file.name} DIRECTORY "
            f"--district {compute_district_id(district.roster)}"
        )


@command.command("delegate")
@_directory_argument
@click.argument("call_sign")
@click.option("--guests", "guest_count", default=200, show_default=True, help="How many it may admit.")
@click.option(
    "--hours", "hour_count", type=HOUR_RANGE, default=168, show_default=True, help="No guest outlasts this."
)
def delegate_guests(directory: Path, call_sign: str, guest_count: int, hour_count: int) -> None:
    """Let the coordinator CALL_SIGN admit guests without the authority's key."""
    with open_district(directory) as district:
        delegation = district.delegate_guests(call_sign, guest_count, 3600 * hour_count)
    click.echo(f"{call_sign} may admit {guest_count} guests until {format_expiry(delegation.expiry_s)}.")
    click.echo(f"Copy {district.layout.update_file} to that coordinator, and run there:")
    click.echo(f"  ridgemesh publish {district.layout.update_file.name} --node DIRECTORY")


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


@command.command("upgrade")
@_directory_argument
def upgrade_roster(directory: Path) -> None:
    """Bring the roster of an earlier release up to date. Upgrade every node first."""
    with open_district(directory) as district:
        district.upgrade_roster()
    _print_publish_step(district)


@command.command("downgrade")
@_directory_argument
@click.confirmation_option(prompt="Members that were added with this release are removed. Continue?")
def downgrade_roster(directory: Path) -> None:
    """Convert the revocations and keys for a return to a release before 0.8.0."""
    with open_district(directory) as district:
        members = district.downgrade_roster()
    for member in members:
        click.echo(f"{member.call_sign} is no longer a member. Add it again with the earlier release.")
    _print_publish_step(district)


@command.command("install")
@_directory_argument
@_call_signs_argument
@_all_option
@click.option(
    "--to",
    "parent_directory",
    required=True,
    type=click.Path(path_type=Path),
    help="Where to put the node directories, such as the device's mounted card or a USB stick.",
)
def install_devices(directory: Path, call_signs: list[str], is_all: bool, parent_directory: Path) -> None:
    """Move devices' directories, with their secrets, out of the district directory."""
    with open_district(directory) as district:
        skipped_directories = list_obsolete_directories(district) if is_all else []
        for node_directory in _select_directories(district, call_signs, is_all):
            if node_directory in skipped_directories:
                click.echo(f"Skipped {node_directory}, which is revoked. `remove-secrets` deletes it.")
                continue
            destination = install_node(district.layout, node_directory, parent_directory)
            click.echo(f"Moved {node_directory} to {destination}")
        _print_remaining_count(district)


@command.command("certify")
@_directory_argument
@click.argument("call_sign")
@click.option(
    "-o", "--output", "path", default="console.pem", show_default=True, type=click.Path(path_type=Path)
)
def certify_console(directory: Path, call_sign: str, path: Path) -> None:
    """Create or renew the secret file with which a device serves its console as HTTPS."""
    if path.suffix != ".pem":  # It replaces the file, which must not be another key.
        raise click.UsageError(f"--output is {str(path)!r}, expected a .pem file")
    with open_district(directory) as district, convert_storage_errors(f"write {path}"):
        write_private_file(path, district.certify_console(call_sign))
    click.echo(f"Move {path} into the device's directory as console.pem, and restart the node.")


@command.command("remove-secrets")
@_directory_argument
@_call_signs_argument
@_all_option
def remove_secrets(directory: Path, call_signs: list[str], is_all: bool) -> None:
    """Delete the originals of directories that were copied to their devices by hand."""
    with open_district(directory) as district:
        remove_node_directories(_select_directories(district, call_signs, is_all))
        _print_remaining_count(district)


@command.command("backup")
@_directory_argument
@click.argument("destination", type=click.Path(path_type=Path))
def create_backup(directory: Path, destination: Path) -> None:
    """Copy the district without any device's keys. DESTINATION must be absent or empty."""
    with open_district(directory) as district:
        back_up_district(district.layout, destination)
    click.echo(f"{destination} has {describe_roster(district.roster)}. Keep it offline.")


@command.command("merge")
@_directory_argument
@click.argument("roster_path", metavar="ROSTER_FILE", type=click.Path(path_type=Path))
def merge_roster(directory: Path, roster_path: Path) -> None:
    """Take in a node's members.bin, and its roster.bin if that is beside it, after a restore or a fork."""
    with open_district(directory) as district:
        number, member_count = district.roster.number, len(list(district.roster))
        result = district.merge_roster(roster_path)
    if district.roster.number == number and len(list(district.roster)) == member_count:
        click.echo(f"The district already has every change of {roster_path}.")
    if roster_path.name == "roster.bin" and not roster_path.with_name("members.bin").exists():
        click.echo("A node keeps the changes since release 0.8.0 in members.bin. Merge that file too.")
    for member in result.revoked_members:
        click.echo(f"{member.call_sign} is no longer a member.")
    for member in result.readded_members:
        click.echo(f"{member.call_sign} was added again: stop that device, and publish on its directory too.")
    for member in result.dropped_members:
        click.echo(
            f"{member.call_sign} was added in both histories. The device with address "
            f"{member.address.hex()} is no longer a member; add it under another call sign."
        )
    for member in result.conflicting_members:
        click.echo(
            f"{member.call_sign} is revoked, because its short address was issued twice. Add it again."
        )
    for member in result.replacement_members:
        click.echo(
            f"{member.call_sign} is still a member, because the revocation applied to an earlier device. "
            f"If the device with address {member.address.hex()} is lost, revoke the call sign again."
        )
    _print_publish_step(district)
