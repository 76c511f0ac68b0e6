"""`ridgemesh publish`."""

from contextlib import suppress
from pathlib import Path

import click

from ridgemesh.cli.node_options import node_option
from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.roster import Roster
from ridgemesh.crypto.roster_changes import get_update
from ridgemesh.daemon.client import NodeClient, NodeUnavailableError


def _read_roster_version(client: NodeClient) -> tuple[int, bytes]:
    status = client.get_status()["membership"]
    return status["roster_number"], bytes.fromhex(status["roster_fingerprint"])


def _apply_update(client: NodeClient, roster: Roster, number: int) -> None:
    """Accept an error if the node has roster `number` anyway: from a peer, or in force but unsaved."""
    try:
        client.apply_membership_item("update", get_update(roster, number) or b"")
    except (InputError, StorageError):
        node_number, fingerprint = _read_roster_version(client)
        if node_number < number or roster.get_fingerprint(node_number) != fingerprint:
            raise


def _undo_conflicting_changes(client: NodeClient, roster: Roster, update_path: Path) -> None:
    """Bring the running node to an ancestor of `roster`. On a full disk, its roster.bin is obsolete."""
    number, fingerprint = _read_roster_version(client)
    if roster.get_fingerprint(number) == fingerprint:
        return None
    for abandonment in roster.list_abandonments(number):
        try:
            client.apply_membership_item("abandonment", abandonment)
        except StorageError:
            if _read_roster_version(client)[0] == number:  # Otherwise it is in force, but unsaved.
                raise
        except NodeUnavailableError:
            raise
        except InputError:  # The node refuses the abandonment of another history.
            continue
        if _read_roster_version(client)[0] < number:
            return _undo_conflicting_changes(client, roster, update_path)  # Forks can be nested.
    raise InputError(
        f"{update_path} conflicts with or precedes roster {number}, which the node uses but has not saved; "
        "free some space, wait 30 s, and publish again"
    )


def _report_publication(client: NodeClient, description: str) -> None:
    status = client.get_status()["membership"]
    if not status.get("is_saved", True):
        raise StorageError(
            f"the node uses and passes on {description}, but a restart would discard them: "
            f"{status['last_update_error']}; free some space, or also publish on another node"
        )
    click.echo(f"The node has {description}, and passes them on.")


@click.command("publish")
@click.argument("update_path", metavar="UPDATE_FILE", type=click.Path(path_type=Path))
@node_option
def command(update_path: Path, directory: Path) -> None:
    """Spread a roster update through the district from a running node."""
    from ridgemesh.node.directory import load_node, replace_credentials
    from ridgemesh.provisioning.merge import find_common_roster, is_included
    from ridgemesh.provisioning.update_file import describe_roster, read_update_file

    update_file, node = read_update_file(update_path), load_node(directory)
    roster, membership = update_file.roster, node.membership
    if membership is None or membership.roster.authority_public_key != roster.authority_public_key:
        raise InputError(f"the node in {directory} is not a member of the district of {update_path}")
    node_roster = membership.roster
    if update_file.snapshot or (isinstance(node_roster, CertifiedRoster) and node_roster.statements.current):
        from ridgemesh.cli.publish_certificates import publish_certificates

        if description := publish_certificates(update_path, update_file, node):
            _report_publication(NodeClient(directory), description)
        return
    if node_roster.number > roster.number and is_included(roster, node_roster):
        raise InputError(f"{update_path} has roster {roster.number}, but the node has {node_roster.number}")
    common_roster = find_common_roster(node_roster, roster)
    if common_roster is None:
        raise InputError(
            f"{update_path} conflicts with the node's roster {node_roster.number}; take a copy of "
            f"{node.layout.roster} to the authority, run `ridgemesh district merge DIRECTORY "
            f"{node.layout.roster.name}`, and publish the result"
        )
    member = roster.find_member(node.identity.address)
    if member is None:
        raise InputError(
            f"{update_path} revokes this node; publish it on another. To use this device again, "
            "add it as a new member with `ridgemesh district add`"
        )

    if not common_roster.get_member(membership.short_address):
        # The node was added in the abandoned history, and cannot change its short address while it runs.
        try:
            replace_credentials(node, update_file.unwrap_credentials(node.identity, member.short_address))
        except InputError as error:
            raise InputError(f"stop the node, because its whole roster must be replaced: {error}") from error
        click.echo(f"The directory has {describe_roster(roster)}. Start the node.")
        return
    client = NodeClient(directory)
    _undo_conflicting_changes(client, roster, update_path)
    for number in range(_read_roster_version(client)[0] + 1, roster.number + 1):
        _apply_update(client, roster, number)
    with suppress(StorageError):  # The key is in force anyway, and `is_saved` reports the failure.
        client.apply_membership_item("key", update_file.get_wrapped_grant(member.short_address))
    _report_publication(client, describe_roster(roster))
