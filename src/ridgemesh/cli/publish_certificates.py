"""`ridgemesh publish` in a district with certificates."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import click

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.crypto.certificate import RefusalCause
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.snapshot import Snapshot
from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.certificates.admission import format_expiry
from ridgemesh.node.directory import ProvisionedNode, replace_credentials
from ridgemesh.provisioning.guests import open_delegate
from ridgemesh.provisioning.update_file import UpdateFile, describe_roster

# As hexadecimal, either fits the body of one request.
_PAGE_BATCH_COUNT = 64
_CERTIFICATE_BATCH_COUNT = 32


def send_certificates(client: NodeClient, certificates: Iterable[bytes]) -> None:
    items = tuple(certificates)
    for start in range(0, len(items), _CERTIFICATE_BATCH_COUNT):
        _send_snapshot(client, Snapshot(certificates=items[start : start + _CERTIFICATE_BATCH_COUNT]))


def _send_snapshot(client: NodeClient, snapshot: Snapshot) -> None:
    with suppress(StorageError):  # It is in force anyway, and `is_saved` reports the failure.
        client.apply_membership_item("snapshot", snapshot.encode())


def _send_statement(client: NodeClient, snapshot: Snapshot, number: int) -> None:
    for end in range(len(snapshot.pages), -1, -_PAGE_BATCH_COUNT):
        if client.get_status()["membership"]["roster_number"] >= number:
            return
        start = max(end - _PAGE_BATCH_COUNT, 0)
        _send_snapshot(client, Snapshot(snapshot.head, (b"",) * start + snapshot.pages[start:end]))


def _is_forked(roster: CertifiedRoster, node_roster: CertifiedRoster) -> bool:
    """Return whether `roster` would replace a statement or a roster that it does not include."""
    if roster.number <= node_roster.number:
        return node_roster.get_fingerprint(roster.number) not in (b"", roster.get_fingerprint())
    get_epoch = roster.statements.get_revocation_epoch
    return (
        roster.key_epoch < node_roster.key_epoch
        or any(get_epoch(address) < epoch for address, epoch in node_roster.statements.list_revocations())
        or any(member.is_revoked and roster.find_member(member.address) for member in node_roster.founding)
    )


def publish_certificates(update_path: Path, update_file: UpdateFile, node: ProvisionedNode) -> str | None:
    """Return what the running node now has, or None if the directory of a stopped one has changed.

    The statement and the key go first, so that no failure of a certificate delays a revocation.
    """
    assert node.membership is not None
    roster, snapshot, node_roster = update_file.roster, update_file.snapshot, node.membership.roster
    if not isinstance(node_roster, CertifiedRoster):
        raise InputError(f"{update_path} has certificates; restart the node with RIDGEMESH_CERTIFICATES=1")
    if snapshot is None or not isinstance(roster, CertifiedRoster):
        raise InputError(
            f"{update_path} predates the node's statement {node_roster.number}; use the newest file"
        )
    if _is_forked(roster, node_roster):
        raise InputError(
            f"{update_path} conflicts with the node's roster {node_roster.number}; take a copy of "
            f"{node.layout.register} to the authority, run `ridgemesh district merge DIRECTORY "
            f"{node.layout.register.name}`, and publish the result"
        )
    member, short_address = roster.find_member(node.identity.address), node.membership.short_address
    if member and member.short_address != short_address:
        try:
            replace_credentials(node, update_file.unwrap_credentials(node.identity, member.short_address))
        except InputError as error:
            raise InputError(f"stop the node, because it gets another short address: {error}") from error
        click.echo(f"The directory has {describe_roster(roster)}. Start the node.")
        return None
    own = node_roster.certificates.get_certificate(short_address)
    refusal = roster.check_certificate(own, 0) if own else roster.get_refusal(short_address)
    if member is None and refusal is RefusalCause.REVOKED:
        raise InputError(f"{update_path} revokes this node; publish it on another")
    client = NodeClient(node.layout.directory)
    _send_statement(client, snapshot, roster.number if snapshot.head else 0)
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
    return f"{describe_roster(newest)} with {len(snapshot.certificates)} certificates"
