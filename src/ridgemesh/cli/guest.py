"""`ridgemesh guest`."""

from pathlib import Path

import click

from ridgemesh.cli.applicant_options import HOUR_RANGE, add_applicant_options, read_applicants
from ridgemesh.cli.node_options import node_option
from ridgemesh.cli.publish import send_certificates
from ridgemesh.cli.setting_options import add_setting_options, format_settings, warn_of_default_modem
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.client import NodeClient, NodeUnavailableError
from ridgemesh.node.config_file import parse_shared_config
from ridgemesh.node.updates.admission import format_expiry
from ridgemesh.provisioning.airtime import check_duty_cycle
from ridgemesh.provisioning.guests import UPDATE_FILE_NAME, Delegate, open_delegate
from ridgemesh.provisioning.recipients import check_report_recipient
from ridgemesh.provisioning.spreadsheet import create_row
from ridgemesh.provisioning.update_file import compute_district_id

_hours_option = click.option(
    "--hours",
    "hour_count",
    type=HOUR_RANGE,
    default=24,
    show_default=True,
    help="The admission ends after this, or with the delegation.",
)


@click.group("guest")
def command() -> None:
    """Admit guests on a coordinator that the authority has delegated to."""


def _publish_guests(directory: Path, delegate: Delegate) -> None:
    try:
        send_certificates(NodeClient(directory), delegate.export_guests().certificates)
    except NodeUnavailableError:
        click.echo("This coordinator is not running. It tells the gateways when it starts.")


@command.command("add")
@add_applicant_options
@node_option
@_hours_option
@click.option(
    "--to",
    "output_directory",
    required=True,
    type=click.Path(path_type=Path),
    help="A new directory for the guests' node directories and update file.",
)
@add_setting_options
def add_guests(
    spreadsheet: Path | None,
    cards: list[str],
    directory: Path,
    hour_count: int,
    output_directory: Path,
    hubs: list[str],
    modem: str,
    assignments: list[str],
) -> None:
    """Admit the handhelds of a roster, or the owners of contact cards."""
    pending_members = read_applicants(spreadsheet, cards)
    config = parse_shared_config(format_settings(hubs, modem, assignments, [Role.HANDHELD]), Role.HANDHELD)
    check_duty_cycle(config)
    if config.https_listen:
        raise click.UsageError("console.https_listen needs a certificate, which only the authority can issue")
    with open_delegate(directory) as delegate:
        check_report_recipient(config, delegate.roster)
        guests = delegate.add_guests(pending_members, 3600 * hour_count, config, output_directory)
    for certificate, node_directory in guests:
        origin = node_directory or f"address {certificate.member.address.hex()}"
        click.echo(
            f"Admitted {certificate.member.call_sign} until {format_expiry(certificate.expiry_s)}: {origin}"
        )
    if any(node_directory for _, node_directory in guests):
        warn_of_default_modem(config)
    if not guests:
        click.echo("Everyone listed is already a member.")
    if cards:
        click.echo(f"Give {output_directory / UPDATE_FILE_NAME} to each card's owner, who runs:")
        district_id = compute_district_id(delegate.roster)
        click.echo(f"  ridgemesh join KEY_FILE {UPDATE_FILE_NAME} DIRECTORY --district {district_id}")
    _publish_guests(directory, delegate)


@command.command("issue")
@click.argument("call_sign")
@click.argument("person")
@node_option
@_hours_option
@click.option("--team", help="Replace the radio's team.")
@click.option(
    "-o",
    "--output",
    "update_path",
    default=UPDATE_FILE_NAME,
    show_default=True,
    type=click.Path(path_type=Path),
)
def issue_radio(
    call_sign: str, person: str, directory: Path, hour_count: int, team: str | None, update_path: Path
) -> None:
    """Renew the guest CALL_SIGN, such as a spare radio, for PERSON. That name is never transmitted."""
    if update_path.suffix != ".update":  # It replaces the file, which must not be a key.
        raise click.UsageError(f"--output is {str(update_path)!r}, expected a .update file")
    row = create_row(person, Role.HANDHELD.name, team or "", "name")
    with open_delegate(directory) as delegate:
        certificate = delegate.issue_radio(
            call_sign, row.call_sign, team and row.team, 3600 * hour_count, update_path
        )
    click.echo(
        f"{row.call_sign} has {certificate.member.call_sign} until {format_expiry(certificate.expiry_s)}."
    )
    click.echo(f"If that radio had expired, run on it: ridgemesh publish {update_path.name} --node DIRECTORY")
    _publish_guests(directory, delegate)


@command.command("list")
@node_option
def list_guests(directory: Path) -> None:
    """List the guests that this coordinator knows, and who was issued each."""
    with open_delegate(directory) as delegate:
        roster, holders = delegate.roster, delegate.read_holders()
    for member in roster:
        certificate = roster.certificates.get_certificate(member.short_address)
        if certificate and certificate.is_guest:
            refusal = roster.get_refusal(member.short_address)
            state = refusal.name.lower() if refusal else f"until {format_expiry(certificate.expiry_s)}"
            click.echo(f"{member.call_sign:20}  {state:26}  {holders.get(member.address.hex(), '')}".rstrip())
