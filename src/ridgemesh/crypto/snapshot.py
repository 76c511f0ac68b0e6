"""The signed records of a district, serialized for files. Each is verified on import."""

from contextlib import suppress

import msgspec

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.certificate import CertificateError
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.roster import Roster


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    head: bytes = b""
    pages: tuple[bytes, ...] = ()  # Oldest first. A request of the API may leave some empty.
    certificates: tuple[bytes, ...] = ()
    delegations: tuple[bytes, ...] = ()

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)


def parse_snapshot(data: bytes) -> Snapshot:
    try:
        return msgspec.msgpack.decode(data, type=Snapshot)
    except (msgspec.DecodeError, RecursionError) as error:
        raise MalformedPacketError(f"list of certificates is damaged: {error}") from error


def export_snapshot(roster: CertifiedRoster, delegations: tuple[bytes, ...] = ()) -> Snapshot:
    statement = roster.statements.current
    return Snapshot(
        statement.data if statement else b"",
        tuple(map(roster.statements.read_page, range(statement.page_count if statement else 0))),
        tuple(roster.certificates.list_data()),
        delegations,
    )


def import_statement(roster: CertifiedRoster, snapshot: Snapshot) -> None:
    """Import the statement of `snapshot` if it is newer, stopping at the first omitted page."""
    if snapshot.head:
        roster.receive_head(snapshot.head)
    statements = roster.statements
    while statements.pending and statements.pending.data == snapshot.head and statements.missing_page:
        index = statements.missing_page[0]
        if index >= len(snapshot.pages) or not snapshot.pages[index]:
            return
        if not roster.receive_page(snapshot.pages[index]):
            raise MalformedPacketError(f"page {index} of the statement is damaged")


def import_snapshot(roster: CertifiedRoster, snapshot: Snapshot, is_strict: bool = True) -> None:
    """Unless `is_strict`, skip each certificate that `roster` refuses."""
    import_statement(roster, snapshot)
    for data in snapshot.certificates:
        with suppress(*() if is_strict else (CertificateError,)):
            roster.store_certificate(data)


def restore_roster(founding: Roster, snapshot: Snapshot) -> CertifiedRoster:
    """Return the roster that `snapshot` was exported from, or raise `MalformedPacketError`."""
    roster = CertifiedRoster(founding)
    import_snapshot(roster, snapshot)
    if roster.statements.pending:
        raise MalformedPacketError("the statement lacks a page")
    return roster
