"""The table of versioned records, and the rules for which messages may change which row.

A row's `holder` is empty for this node's replica. Otherwise it is the party that has sent or proven those
values. Only `command` writes the replica of a team, and the reader of an alert selects the holders that
count.
"""

from contextlib import AbstractContextManager
from typing import Any, Protocol

from ridgemesh.messaging.model import COMMAND_RECIPIENT, InboxMessage, OutboxMessage
from ridgemesh.messaging.store.checksums import (
    compute_row_checksum,
)
from ridgemesh.messaging.store.errors import DamagedRowError
from ridgemesh.messaging.versioned.codec import encode_records, parse_records
from ridgemesh.messaging.versioned.core import VersionedRecord
from ridgemesh.messaging.versioned.kinds import LOCAL_KINDS, OWN_KEY, RecordKind
from ridgemesh.messaging.versioned.notices import list_records

OWN_REPLICA = b""

_SELECTION = "kind = ? AND holder = ? AND key = ?"


class SqlStore(Protocol):
    def execute_statement(self, statement: str, *parameters: object) -> list[Any]: ...

    def open_transaction(self) -> AbstractContextManager[None]: ...


def read_record(store: SqlStore, kind: int, key: bytes, holder: bytes = OWN_REPLICA) -> VersionedRecord:
    """Return a record without fields if there is none."""
    return _select_records(store, _SELECTION, kind, holder, key).get(
        (holder, key), VersionedRecord(kind, key)
    )


def read_records(store: SqlStore, kind: int) -> dict[bytes, VersionedRecord]:
    """Return this node's records of `kind`, by key."""
    records = _select_records(store, "kind = ? AND holder = ?", kind, OWN_REPLICA)
    return {record.key: record for record in records.values()}


def read_held_records(store: SqlStore, kind: int) -> dict[tuple[bytes, bytes], VersionedRecord]:
    """Return the records of `kind` that members have proven or reported, by holder and key."""
    return _select_records(store, "kind = ? AND holder > ?", kind, OWN_REPLICA)


def read_holders(store: SqlStore, kind: int, key: bytes) -> dict[bytes, VersionedRecord]:
    """Return one record as each holder has it."""
    records = _select_records(store, "kind = ? AND key = ?", kind, key)
    return {holder: record for (holder, _), record in records.items()}


def _select_records(
    store: SqlStore, condition: str, *parameters: object
) -> dict[tuple[bytes, bytes], VersionedRecord]:
    """Merge rows with the same holder and key, which a merge of two databases produces."""
    records: dict[tuple[bytes, bytes], VersionedRecord] = {}
    for *values, checksum in store.execute_statement(f"SELECT * FROM records WHERE {condition}", *parameters):
        if checksum != compute_row_checksum(*values):
            raise DamagedRowError("one of records")
        kind, holder, key, body = values
        record = VersionedRecord(kind, key, parse_records(body)[0].fields)
        records[holder, key] = record.merge(other) if (other := records.get((holder, key))) else record
    return records


def merge_record(store: SqlStore, record: VersionedRecord, holder: bytes = OWN_REPLICA) -> None:
    saved = read_record(store, record.kind, record.key, holder)
    if (merged := saved.merge(record)) != saved:
        values = record.kind, holder, record.key
        body = encode_records(
            [VersionedRecord(0, b"", merged.fields)]
        )  # Equal bodies are then parsed only once.
        with store.open_transaction():
            store.execute_statement(f"DELETE FROM records WHERE {_SELECTION}", *values)
            store.execute_statement("INSERT INTO records VALUES (?, ?, ?, ?, NULL)", *values, body)


def delete_record(store: SqlStore, kind: int, key: bytes) -> None:
    """Only for a kind that is never sent, because any later merge would restore the record."""
    store.execute_statement(f"DELETE FROM records WHERE {_SELECTION}", kind, OWN_REPLICA, key)


def delete_held_records(store: SqlStore, kind: int, key: bytes) -> None:
    """Delete the record at every holder."""
    store.execute_statement("DELETE FROM records WHERE kind = ? AND key = ?", kind, key)


def merge_message(store: SqlStore, message: InboxMessage | OutboxMessage) -> None:
    """Merge the records in `message`. Call it in the transaction that saves the message or its proof."""
    for record in list_records(message.content):
        is_alert = record.kind == RecordKind.ALERT
        if record.kind in LOCAL_KINDS:
            continue
        if record.kind == RecordKind.MARKER:  # Only a party that has a marker knows its id.
            merge_record(store, record)
        elif isinstance(message, InboxMessage):
            if is_alert or message.is_to_command:
                merge_record(store, record, message.sender)
            elif message.sender == COMMAND_RECIPIENT:
                merge_record(store, record)
        elif is_alert or (message.is_shared and message.recipient != COMMAND_RECIPIENT):
            is_recipient = record[:2] == (RecordKind.MEMBER, OWN_KEY)
            merge_record(store, record._replace(key=message.recipient) if is_recipient else record)
            if message.signature:
                merge_record(store, record, message.recipient)
