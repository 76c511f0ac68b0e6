"""`ridgemesh publish`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import node_option
from ridgemesh.core.errors import InputError
from ridgemesh.daemon.client import NodeClient


@click.command("publish")
@click.argument("update_path", metavar="UPDATE_FILE", type=click.Path(path_type=Path))
@node_option
def command(update_path: Path, directory: Path) -> None:
    """Spread a roster update through the district from a running node."""
    from ridgemesh.node.directory import load_node
    from ridgemesh.provisioning.update_file import read_update_file

    update_file, membership = read_update_file(update_path), load_node(directory).membership
    roster = update_file.roster
    if membership is None or membership.roster.authority_public_key != roster.authority_public_key:
        raise InputError(f"the node in {directory} is not a member of the district of {update_path}")
    if membership.roster.number > roster.number:
        raise InputError(
            f"{update_path} has roster {roster.number}, but the node has {membership.roster.number}"
        )
    if roster.get_update(membership.roster.number) != membership.roster.get_update(membership.roster.number):
        raise InputError(
            f"{update_path} conflicts with the node's roster {membership.roster.number}; delete the district "
            "directory's roster.bin, copy the node's in its place, then repeat the change"
        )
    if roster.get_member(membership.short_address) is None:
        raise InputError(f"{update_path} revokes this node; publish it on another")

    client = NodeClient(directory)
    for number in range(client.get_status()["membership"]["roster_number"] + 1, roster.number + 1):
        client.apply_membership_item("update", roster.get_update(number) or b"")
    client.apply_membership_item("key", update_file.get_wrapped_grant(membership.short_address))
    click.echo(f"The node has roster {roster.number} and key epoch {roster.key_epoch}, and passes them on.")
