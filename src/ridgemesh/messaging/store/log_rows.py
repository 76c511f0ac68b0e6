"""The rows of the incident log. A body is opaque here, and is empty once its entry is archived."""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple
from zlib import crc32

from ridgemesh.messaging.model import InboxMessage, OutboxMessage
from ridgemesh.messaging.store.messages import DamagedRowError, MessageStore, format_placeholders

REPLAY_COUNTER = "log_replay_row_id"  # The rows before it are still to be applied again. If it is 0, all are.

_KEY_COUNT_MAX = 500  # In one statement.


class LogPosition(NamedTuple):
    row_id: int
    digest: int


class LogRow(NamedTuple):
    row_id: int
    key: bytes
    digest: int
    body: bytes


def add_row(store: MessageStore, row: LogRow) -> bool:
    """Return False if the log already has the key of `row`."""
    statement = "INSERT OR IGNORE INTO incident_log VALUES (?, ?, ?, ?, ?)"
    store.execute_statement(statement, *row, crc32(row.body))
    return store.count_changed_rows() > 0


def replace_body(store: MessageStore, key: bytes, body: bytes) -> None:
    store.execute_statement(
        "UPDATE incident_log SET body = ?, checksum = ? WHERE key = ?", body, crc32(body), key
    )


def is_archived(store: MessageStore, key: bytes) -> bool:
    return bool(store.execute_statement("SELECT 1 FROM incident_log WHERE key = ? AND body = x''", key))


def read_head(store: MessageStore) -> LogPosition:
    rows = store.execute_statement("SELECT row_id, digest FROM incident_log ORDER BY row_id DESC LIMIT 1")
    return LogPosition(*rows[0]) if rows else LogPosition(0, 0)


def list_rows(store: MessageStore, after_row_id: int, last_row_id: int) -> list[LogRow]:
    query = "SELECT * FROM incident_log WHERE row_id > ? AND row_id <= ? ORDER BY row_id"
    return list(map(parse_row, store.execute_statement(query, after_row_id, last_row_id)))


def list_bodies(store: MessageStore, keys: Sequence[bytes]) -> list[bytes]:
    return [row.body for row in find_rows(store, keys)]


def find_rows(store: MessageStore, keys: Sequence[bytes]) -> list[LogRow]:
    rows = []
    for start in range(0, len(keys), _KEY_COUNT_MAX):
        batch = keys[start : start + _KEY_COUNT_MAX]
        query = f"SELECT * FROM incident_log WHERE key IN ({format_placeholders(batch)})"
        rows += store.execute_statement(query, *batch)
    return list(map(parse_row, rows))


def list_undelivered_shared_ids(store: MessageStore) -> list[tuple[bytes, bool]]:
    """Return the id of each pending or failed shared message, and whether it has a late proof."""
    rows = store.execute_statement(
        "SELECT message_id, signature IS NOT NULL FROM outbox"
        " WHERE status IN ('pending', 'failed') AND is_shared"
    )
    return [(message_id, bool(has_proof)) for message_id, has_proof in rows]


def find_logged_reception(store: MessageStore, message_id: bytes) -> InboxMessage | None:
    return next(iter(store.select_inbox("WHERE message_id = ? AND is_to_command", message_id)), None)


def find_concurrent_order(store: MessageStore, order: OutboxMessage) -> bytes | None:
    """Return the id of this node's text that is concurrent with a peer's `order`, or None.

    That is the next text for the same recipient. An order key exceeds all that its author has seen, so
    neither author knew the other's text.
    """
    successors = store.select_outbox(
        "WHERE recipient = ? AND NOT is_report AND coalesce(order_key, 0) >= ? AND +row_id != ? AND is_shared"
        " AND notice_kind IS NULL ORDER BY coalesce(order_key, 0) LIMIT 1",
        *(order.recipient, order.order_key, order.row_id),
    )
    return next((m.message_id for m in successors if not m.author and m.content != order.content), None)


def restore_saved_time(store: MessageStore, message_id: bytes, saved_at_s: float) -> None:
    """Undo the limit that earlier releases set on the time of a replicated row. Its steady time stays."""
    for table, column, assignment, condition in (
        ("inbox", "received_at_s", "", "is_to_command"),
        ("outbox", "created_at_s", ", expires_at_s = expires_at_s + ?2 - created_at_s", "author IS NOT NULL"),
    ):
        store.execute_statement(
            f"UPDATE {table} SET {column} = ?2, clock_offset_s = clock_offset_s + ?2 - {column}{assignment}"
            f" WHERE message_id = ?1 AND {column} < ?2 AND {condition}",
            message_id,
            saved_at_s,
        )


def defer_amendment(store: MessageStore, message_id: bytes, key: bytes) -> None:
    """Record that the entry with `key` changes the message `message_id`, unless that has a row already."""
    store.execute_statement(
        "INSERT OR IGNORE INTO counters (name, value) SELECT ?1, 0 WHERE NOT EXISTS"
        " (SELECT 1 FROM inbox WHERE message_id = ?2 UNION ALL SELECT 1 FROM outbox WHERE message_id = ?2)",
        _get_amendment_prefix(message_id) + key.hex(),
        message_id,
    )


def list_deferred_amendments(store: MessageStore, message_id: bytes) -> list[bytes]:
    """Return the bodies of the entries that `defer_amendment` has recorded for `message_id`."""
    prefix = _get_amendment_prefix(message_id)
    rows = store.execute_statement(
        "SELECT name FROM counters WHERE name BETWEEN ? AND ?", prefix, prefix + "g"
    )
    return list_bodies(store, [bytes.fromhex(name.removeprefix(prefix)) for (name,) in rows])


def _get_amendment_prefix(message_id: bytes) -> str:
    return f"amendment {message_id.hex()} "


def save_replay_cursor(store: MessageStore, row_id: int) -> None:
    store.execute_statement("REPLACE INTO counters (name, value) VALUES (?, ?)", REPLAY_COUNTER, row_id)


def search_bodies(store: MessageStore, substring: bytes) -> Iterator[bytes]:
    """Yield the bodies that contain `substring`, newest first. The scan ends where the caller stops."""
    query = "SELECT * FROM incident_log WHERE row_id < ? AND instr(body, ?) ORDER BY row_id DESC LIMIT 1"
    row_id = math.inf
    while rows := store.execute_statement(query, row_id, substring):
        row_id, _, _, body = parse_row(rows[0])
        yield body


def parse_row(row: Iterable[Any]) -> LogRow:
    row_id, key, digest, body, checksum = row
    if not isinstance(body, bytes) or (body and checksum not in (None, crc32(body))):
        raise DamagedRowError(row_id)
    return LogRow(row_id, key, digest, body)
