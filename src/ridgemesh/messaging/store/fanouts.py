"""The recipients of a large group's notice that have no outbox entry yet."""

from collections.abc import Sequence
from typing import NamedTuple

from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.messaging.store.messages import MessageStore


class StoredFanout(NamedTuple):
    plaintext: bytes
    recipients: Sequence[bytes]
    created_at_s: float
    expiry_s: float
    clock_offset_s: float


def list_fanouts(store: MessageStore) -> list[StoredFanout]:
    """Return the oldest first."""
    query = "SELECT plaintext, recipients, created_at_s, expiry_s, clock_offset_s FROM fanouts ORDER BY rowid"
    return [
        StoredFanout(plaintext, _split_addresses(recipients), *times_s)
        for plaintext, recipients, *times_s in store.execute_statement(query)
    ]


def add_fanout(store: MessageStore, notice_id: bytes, fanout: StoredFanout) -> None:
    plaintext, recipients, *times_s = fanout
    statement = (
        f"INSERT INTO fanouts (notice_id, {', '.join(StoredFanout._fields)}) VALUES (?, ?, ?, ?, ?, ?)"
    )
    store.execute_statement(statement, notice_id, plaintext, b"".join(recipients), *times_s)


def delete_fanout(store: MessageStore, notice_id: bytes) -> None:
    store.execute_statement("DELETE FROM fanouts WHERE notice_id = ?", notice_id)


def _split_addresses(data: bytes) -> list[bytes]:
    return [data[start : start + ADDRESS_BYTES] for start in range(0, len(data), ADDRESS_BYTES)]
