"""Copies what is readable in a damaged message database to a new one, and records what the outbox lost."""

import sqlite3
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from typing import Any, Protocol
from zlib import crc32

from ridgemesh.messaging.store.checksums import HAS_MESSAGE_MISMATCH_SQL, MESSAGE_CHECKSUM_SQL
from ridgemesh.messaging.store.conversations import mark_read
from ridgemesh.messaging.store.damage import (
    find_damaged_definitions,
    is_damage,
    list_mistyped_row_clauses,
    list_tables,
)
from ridgemesh.messaging.store.database import SCHEMA_VERSION, upgrade_schema
from ridgemesh.messaging.store.messages import (
    DAMAGED_TEXT_PREFIX,
    LOST_MESSAGE_COUNTER,
    LOST_MESSAGE_TEXT,
    RECOVERY_COUNTER,
    ConstraintError,
    EncodedMessage,
    MessageStore,
)

# Triggers rebuild the summaries, and the log is replayed.
_DERIVED_TABLES = ("contacts", "conversations", "sent_notices", "urgent_messages", "incident_log")
_CHECKSUM_SCHEMA_VERSION = 5
_UNREADABLE_ROW_COUNT_MAX = 50_000  # In a row. More than one interior page above the leaves can hide.


@contextmanager
def _ignore_damage() -> Iterator[None]:
    try:
        yield
    except (sqlite3.Error, UnicodeDecodeError) as error:
        if not is_damage(error):
            raise


def _mark_altered_texts(store: MessageStore) -> None:
    """Keep a text that fails its checksum, with a warning: a sender with a proof will not repeat it."""
    for table in "inbox", "outbox":
        condition = f"WHERE typeof(text) = 'text' AND {HAS_MESSAGE_MISMATCH_SQL}"
        store.execute_statement(f"UPDATE {table} SET text = ? || text {condition}", DAMAGED_TEXT_PREFIX)
        store.execute_statement(f"UPDATE {table} SET checksum = {MESSAGE_CHECKSUM_SQL} {condition}")


class RestorableLog(Protocol):
    def restore_entry(self, key: bytes, body: object, clock_offset_s: float) -> None: ...


class Salvager:
    """Reads `source`. `create_log` returns the incident log of the new database, for the replay."""

    def __init__(
        self, source: sqlite3.Connection, create_log: Callable[[MessageStore], RestorableLog]
    ) -> None:
        self._source = source
        self._create_log = create_log
        source.text_factory = lambda data: data.decode(errors="replace")
        self._schema_version = SCHEMA_VERSION
        with _ignore_damage():
            self._repair_schema()

    def copy_tables(self, target: sqlite3.Connection, invalid_rows: Collection[tuple[str, int]]) -> None:
        """Fill the empty `target`, without the messages of `invalid_rows`, and upgrade its schema."""
        store = MessageStore(target)
        upgrade_schema(target, self._schema_version)
        with store.open_transaction():
            for table in list_tables(target):
                if table not in _DERIVED_TABLES:
                    self._copy_table(store, table, invalid_rows)
        upgrade_schema(target)
        _mark_altered_texts(store)

    def restore_derived_state(self, target: sqlite3.Connection, saved_at_s: float) -> None:
        """`saved_at_s` is the Unix time that substitutes for lost messages get."""
        store = MessageStore(target)
        with store.open_transaction():
            for clause in list_mistyped_row_clauses(target):
                store.execute_statement(f"DELETE {clause}")
            self._copy_read_state(store)
            self._replay_incident_log(store)
            self._record_lost_messages(store, saved_at_s)
            store.advance_counter(RECOVERY_COUNTER, 1)

    def _repair_schema(self) -> None:
        """Restore altered definitions in a transaction that is never committed."""
        source = self._source
        source.execute("PRAGMA writable_schema=ON")  # SQLite then also accepts a truncated file.
        # The version in the header may be damaged too.
        candidates = {
            number: find_damaged_definitions(source, number) for number in range(1, SCHEMA_VERSION + 1)
        }
        self._schema_version = min(candidates, key=lambda number: (len(candidates[number]), -number))
        source.execute("BEGIN")
        for name, sql in candidates[self._schema_version].items():
            source.execute("UPDATE sqlite_master SET sql = ? WHERE name = ?", (sql.decode(), name.decode()))
        source.execute("PRAGMA writable_schema=RESET")
        source.execute("PRAGMA writable_schema=ON")

    def _copy_table(self, store: MessageStore, table: str, invalid_rows: Collection[tuple[str, int]]) -> None:
        names = [row["name"] for row in store.execute_statement(f"PRAGMA table_info({table})")]
        columns = ", ".join(names)
        statement = f"INSERT OR IGNORE INTO {table} ({columns}) VALUES ({', '.join('?' * len(names))})"
        for row in self._read_rows(table, names):
            if (table, row[0]) not in invalid_rows:
                with suppress(ConstraintError):
                    store.execute_statement(statement, *row)

    def _copy_read_state(self, store: MessageStore) -> None:
        for peer, row_id in self._read_rows("contacts", ["address", "read_row_id"]):
            mark_read(store, peer, row_id)  # Up to schema 3.
        for peer, is_shared, row_id in self._read_rows(
            "conversations", ["address", "is_shared", "read_row_id"]
        ):
            mark_read(store, peer, row_id, bool(is_shared))
        with _ignore_damage():  # Without the whole list, every urgent message is shown again.
            undismissed = set(self._source.execute("SELECT row_id FROM urgent_messages"))
            for (row_id,) in store.execute_statement("SELECT row_id FROM urgent_messages"):
                if (row_id,) not in undismissed:
                    store.execute_statement("DELETE FROM urgent_messages WHERE row_id = ?", row_id)

    def _replay_incident_log(self, store: MessageStore) -> None:
        """Restore the messages of the readable entries. The digests are new, so peers supply the rest."""
        log = self._create_log(store)
        offsets = store.execute_statement("SELECT clock_offset_s FROM inbox ORDER BY row_id DESC LIMIT 1")
        checksum_column = "checksum" if self._schema_version >= _CHECKSUM_SCHEMA_VERSION else "NULL"
        for _, key, body, checksum in self._read_rows(
            "incident_log", ["row_id", "key", "body", checksum_column]
        ):
            if not (body and isinstance(body, bytes)) or checksum in (None, crc32(body)):
                log.restore_entry(key, body, offsets[0][0] if offsets else 0.0)

    def _record_lost_messages(self, store: MessageStore, saved_at_s: float) -> None:
        """Count the outbox rows that only an index still names. A pending text gets a failed substitute."""
        message_ids = self._read_outbox_index("sqlite_autoindex_outbox_1", "message_id")
        statuses = self._read_outbox_index("outbox_by_status", "status")
        recipients = self._read_outbox_index("outbox_texts", "recipient")
        copied_row_ids = {row_id for (row_id,) in store.execute_statement("SELECT row_id FROM outbox")}
        for row_id in sorted({*message_ids, *statuses}):
            message_id, recipient = message_ids.get(row_id), recipients.get(row_id)
            if store.has_outbox_message(message_id) if message_id else row_id in copied_row_ids:
                continue
            store.advance_counter(LOST_MESSAGE_COUNTER, 1)
            is_identified = isinstance(message_id, bytes) and isinstance(recipient, bytes)
            if is_identified and statuses.get(row_id) not in ("delivered", "received"):
                assert message_id is not None and recipient is not None
                encoded = EncodedMessage(message_id, LOST_MESSAGE_TEXT, saved_at_s, False, b"")
                store.add_outbox_message(encoded, recipient, encoded.created_at_s, False, None)
                store.mark_failed(message_id)

    def _read_outbox_index(self, index: str, column: str) -> dict[int, Any]:
        """Return `column` by row id, without reading the table."""
        with _ignore_damage():
            for (definition,) in self._source.execute(
                "SELECT sql FROM sqlite_master WHERE name = ?", [index]
            ):
                condition = (definition or "").partition("WHERE")[2] or "1"
                query = f"SELECT {column}, row_id FROM outbox INDEXED BY {index} WHERE {condition}"
                return {row_id: value for value, row_id in self._scan_from_both_ends(query)}
        return {}

    def _read_rows(self, table: str, names: list[str]) -> Iterator[tuple[Any, ...]]:
        """Yield every readable row, some twice. The first column must be the table's key."""
        query = f"SELECT {', '.join(names)} FROM {table} NOT INDEXED"
        if names[0] != "row_id":
            yield from self._scan_from_both_ends(query)
            return
        row_id, is_defined = 0, False
        with _ignore_damage():
            is_defined = not self._source.execute(f"{query} LIMIT 0").fetchall()
            for row in self._source.execute(query):
                row_id = min(row[0], row_id + _UNREADABLE_ROW_COUNT_MAX)
                yield row
            return
        failure_count = 0  # A scan ends at the first damaged page, so each later id is looked up.
        while is_defined and (failure_count := failure_count + 1) <= _UNREADABLE_ROW_COUNT_MAX:
            row_id += 1
            with _ignore_damage():
                rows = self._source.execute(f"{query} WHERE row_id >= ? LIMIT 1", [row_id]).fetchall()
                if not rows:
                    return
                if rows[0][0] >= row_id:
                    row_id, failure_count = rows[0][0], 0
                yield rows[0]
        # A node can save new rows before it finds the damage, and the last page leads to those.
        first_row_id = None
        with _ignore_damage():
            for row in self._source.execute(f"{query} WHERE row_id > ? ORDER BY row_id DESC", [row_id]):
                first_row_id = row[0]
        with _ignore_damage():
            yield from self._source.execute(f"{query} WHERE row_id >= ?", [first_row_id])

    def _scan_from_both_ends(self, query: str) -> Iterator[tuple[Any, ...]]:
        for direction in "ASC", "DESC":
            with _ignore_damage():
                yield from self._source.execute(f"{query} ORDER BY 1 {direction}")
                return
