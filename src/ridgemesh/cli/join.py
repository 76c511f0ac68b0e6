"""`ridgemesh join`."""

import re
from pathlib import Path

import click

from ridgemesh.cli.setting_options import add_setting_options, format_settings, warn_of_default_modem
from ridgemesh.core.errors import InputError


@click.command("join")
@click.argument("key_path", metavar="KEY_FILE", type=click.Path(path_type=Path))
@click.argument("update_path", metavar="UPDATE_FILE", type=click.Path(path_type=Path))
@click.argument("directory", type=click.Path(path_type=Path))
@click.option("--district", "district_id", required=True, metavar="ID", help="As printed by `district add`.")
@add_setting_options
def command(
    key_path: Path,
    update_path: Path,
    directory: Path,
    district_id: str,
    hubs: list[str],
    modem: str,
    assignments: list[str],
) -> None:
    """Create a node directory after its contact card was accepted."""
    from ridgemesh.crypto.identity import Identity
    from ridgemesh.node.config_file import parse_shared_config
    from ridgemesh.node.directory import provision_node
    from ridgemesh.node.key_files import read_key_file
    from ridgemesh.provisioning.airtime import check_duty_cycle
    from ridgemesh.provisioning.recipients import check_report_recipient
    from ridgemesh.provisioning.update_file import compute_district_id, read_update_file

    identity, update_file = Identity(read_key_file(key_path, "identity")), read_update_file(update_path)
    if re.sub(r"\W", "", district_id.lower()) != compute_district_id(update_file.roster):
        raise InputError(f"{update_path} was not signed by district {district_id}")
    member = update_file.roster.find_member(identity.address)
    if member is None:
        raise InputError(f"{update_path} does not list address {identity.address.hex()}, or revokes it")
    config = parse_shared_config(format_settings(hubs, modem, assignments, [member.role]), member.role)
    check_report_recipient(config, update_file.roster)
    check_duty_cycle(config)
    warn_of_default_modem(config)
    provision_node(
        directory, config, identity, update_file.unwrap_credentials(identity, member.short_address)
    )
    click.echo(f"Joined as {member.call_sign}. Delete {key_path}, then: ridgemesh run {directory}")
