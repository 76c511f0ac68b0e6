"""`ridgemesh publish`."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import click

from ridgemesh.cli.node_options import node_option
from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.crypto.certificate import RefusalCause
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.roster import Roster
from ridgemesh.crypto.roster_changes import get_update
from ridgemesh.crypto.snapshot import Snapshot
from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.directory import ProvisionedNode, load_node, replace_credentials
from ridgemesh.node.updates.admission import format_expiry
from ridgemesh.provisioning.guests import open_delegate
from ridgemesh.provisioning.merge import is_ancestor, is_included
from ridgemesh.provisioning.update_file import UpdateFile, describe_roster, read_update_file

# In hexadecimal, each batch fits the body of one request.
_PAGE_BATCH_COUNT = 64
_CERTIFICATE_BATCH_COUNT = 32


def send_certificates(client: NodeClient, certificates: Iterable[bytes]) -> None:
    items = tuple(certificates)
    for start in range(0, len(items), _CERTIFICATE_BATCH_COUNT):
        _send_snapshot(client, Snapshot(certificates=items[start : start + _CERTIFICATE_BATCH_COUNT]))


def _send_snapshot(client: NodeClient, snapshot: Snapshot) -> None:
    with suppress(StorageError):  # The change applies in memory, and `is_saved` reports the failure.
        client.apply_membership_item("snapshot", snapshot.encode())


def _send_statement(client: NodeClient, snapshot: Snapshot, number: int) -> None:
    for end in range(len(snapshot.pages), -1, -_PAGE_BATCH_COUNT):
        if client.get_status()["membership"]["roster_number"] >= number:
            return
        start = max(end - _PAGE_BATCH_COUNT, 0)
        _send_snapshot(client, Snapshot(snapshot.head, (b"",) * start + snapshot.pages[start:end]))


def _read_roster_version(client: NodeClient) -> tuple[int, bytes]:
    status = client.get_status()["membership"]
    return status["roster_number"], bytes.fromhex(status["roster_fingerprint"])


def _send_roster_updates(client: NodeClient, founding: Roster) -> None:
    """Send the changes of an earlier release. Accept an error if a peer has supplied that change."""
    for number in range(_read_roster_version(client)[0] + 1, founding.number + 1):
        try:
            client.apply_membership_item("update", get_update(founding, number) or b"")
        except InputError:
            if _read_roster_version(client)[0] < number:
                raise


def _includes_revocations(roster: CertifiedRoster, other: CertifiedRoster) -> bool:
    get_epoch = roster.statements.get_revocation_epoch
    return roster.key_epoch >= other.key_epoch and all(
        get_epoch(address) >= epoch for address, epoch in other.statements.list_revocations()
    )


def _is_forked(roster: CertifiedRoster, node_roster: CertifiedRoster) -> bool:
    """Return whether neither roster includes the other. Their founding rosters must share one history."""
    has_records = roster.statements.current or not roster.certificates.is_empty
    if has_records and roster.founding.number < node_roster.founding.number:
        return True
    older, newer = sorted((roster, node_roster), key=lambda item: item.number)
    fingerprint = newer.get_fingerprint(older.number)
    return fingerprint not in (b"", older.get_fingerprint()) or not _includes_revocations(newer, older)


def _replace_directory(update_file: UpdateFile, node: ProvisionedNode, short_address: int) -> None:
    try:
        replace_credentials(node, update_file.unwrap_credentials(node.identity, short_address))
    except InputError as error:
        raise InputError(f"stop the node, because its roster or short address changes: {error}") from error
    click.echo(f"The directory has {describe_roster(update_file.roster)}. Start the node.")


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
    """Spread an update through the district from a running node."""
    update_file, node = read_update_file(update_path), load_node(directory)
    roster, snapshot, membership = update_file.roster, update_file.snapshot, node.membership
    if membership is None or membership.roster.authority_public_key != roster.authority_public_key:
        raise InputError(f"the node in {directory} is not a member of the district of {update_path}")
    node_roster, short_address = membership.roster, membership.short_address
    founding, node_founding = roster.founding, node_roster.founding
    has_one_history = is_ancestor(node_founding, founding) or is_ancestor(founding, node_founding)
    # Only a merge replaces a founding roster that has a statement, or that belongs to another history.
    is_replaced = bytes(founding) != bytes(node_founding) and (
        is_included(node_founding, founding) and not (has_one_history and not node_roster.statements.current)
    )
    if is_replaced:
        is_forked = any(member.is_revoked and roster.find_member(member.address) for member in node_roster)
    else:
        is_forked = not has_one_history or _is_forked(roster, node_roster)
    if is_forked:
        raise InputError(
            f"{update_path} conflicts with the node's roster {node_roster.number}; take copies of "
            f"{node.layout.register} and {node.layout.roster.name} to the authority, run `ridgemesh district "
            f"merge DIRECTORY {node.layout.register.name}`, and publish the result"
        )
    if roster.number < node_roster.number and not (
        is_replaced or snapshot.certificates or snapshot.delegations
    ):
        raise InputError(f"{update_path} has roster {roster.number}, but the node has {node_roster.number}")
    member = roster.find_member(node.identity.address)
    if member and (is_replaced or member.short_address != short_address):
        _replace_directory(update_file, node, member.short_address)
        return
    own = node_roster.certificates.get_certificate(short_address)
    refusal = roster.check_certificate(own, 0) if own else roster.get_refusal(short_address)
    if member is None and (is_replaced or refusal is RefusalCause.REVOKED):
        raise InputError(
            f"{update_path} revokes this node; publish it on another. To use this device again, "
            "add it as a new member with `ridgemesh district add`"
        )

    # The statement and the key go first, so that no failure of a certificate delays a revocation.
    client = NodeClient(directory)
    _send_roster_updates(client, founding)
    _send_statement(client, snapshot, roster.number if snapshot.head else 0)
    number, fingerprint = _read_roster_version(client)
    if number != node_roster.number and (number, fingerprint) != (roster.number, roster.get_fingerprint()):
        raise InputError(
            f"{update_path} conflicts with or precedes roster {number}, which the node has just received or "
            "has not saved; free some space if its disk is full, wait 30 s, and publish again"
        )
    if member:
        send_certificates(client, filter(None, [roster.certificates.read_data(short_address)]))
        with suppress(StorageError):
            if wrapped_grant := update_file.get_wrapped_grant(short_address):
                client.apply_membership_item("key", wrapped_grant)
    known = set(node_roster.certificates.list_data())
    send_certificates(client, (data for data in snapshot.certificates if data not in known))
    if snapshot.delegations:
        with open_delegate(node.layout.directory) as delegate:
            for item in delegate.accept_delegations(snapshot.delegations):
                click.echo(
                    f"This node may admit {len(item.addresses)} guests until {format_expiry(item.expiry_s)}."
                )
    newest = max(roster, node_roster, key=lambda item: item.number)
    _report_publication(client, f"{describe_roster(newest)} with {len(snapshot.certificates)} certificates")
