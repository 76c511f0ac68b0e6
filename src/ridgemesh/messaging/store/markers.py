"""Queries for markers and their removals."""

import math

from ridgemesh.messaging.model import InboxMessage, MarkerKind, NoticeKind, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.versioned import read_records
from ridgemesh.messaging.versioned.kinds import MarkerField, RecordKind

_MARKER_ROWS = f"WHERE notice_kind IN ({', '.join(repr(kind.value) for kind in MarkerKind)})"


def list_marker_messages(
    store: MessageStore, since_s: float, since_steady_s: float = math.inf
) -> list[InboxMessage | OutboxMessage]:
    """Return the received and then the sent markers saved since Unix time `since_s` or `since_steady_s`."""
    clause = _MARKER_ROWS + " AND ({0} >= ? OR {0} - clock_offset_s >= ?)"
    return [
        *store.select_inbox(clause.format("received_at_s"), since_s, since_steady_s),
        *store.select_outbox(clause.format("created_at_s") + " ORDER BY +row_id", since_s, since_steady_s),
    ]


def read_removed_marker_ids(store: MessageStore) -> set[bytes]:
    return {
        key
        for key, record in read_records(store, RecordKind.MARKER).items()
        if MarkerField.REMOVAL in record.fields
    }


def read_recent_removal_ids(store: MessageStore, after_steady_s: float) -> set[bytes]:
    query = " UNION ".join(
        f"SELECT notice_id FROM {table} WHERE notice_kind = ?1 AND {column} - clock_offset_s > ?2"
        for table, column in (("inbox", "received_at_s"), ("outbox", "created_at_s"))
    )
    return {row[0] for row in store.execute_statement(query, NoticeKind.MARKER_REMOVAL, after_steady_s)}
