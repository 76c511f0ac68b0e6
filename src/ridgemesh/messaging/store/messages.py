"""The SQLite inbox, outbox and outsider keys. Every write is durable when its method returns."""

import sqlite3
from collections.abc import Callable, Iterator, Sequence, Sized
from contextlib import contextmanager, suppress
from dataclasses import replace
from typing import Any, Literal, NamedTuple, TypeVar

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.crypto.stored_proof import StoredProof
from ridgemesh.messaging.model import Content, InboxMessage, MessageStatus, Notice, OutboxMessage
from ridgemesh.messaging.store.checksums import (
    CHECKED_COLUMNS,
    HAS_MESSAGE_MISMATCH_SQL,
    format_row_mismatch_sql,
)
from ridgemesh.messaging.store.errors import DAMAGE_HINT
from ridgemesh.messaging.store.errors import ConstraintError as ConstraintError
from ridgemesh.messaging.store.errors import DamagedRowError as DamagedRowError
from ridgemesh.messaging.store.message_rows import (
    COSIGNED_STATEMENT,
    encode_content,
    encode_row_content,
    parse_inbox_row,
    parse_outbox_row,
    verify_row,
)
from ridgemesh.messaging.store.versioned import merge_message, read_record
from ridgemesh.messaging.versioned.kinds import RecordKind

PAGE_SIZE_DEFAULT = 100
RECOVERY_COUNTER = "database_recoveries"
LOST_MESSAGE_COUNTER = "lost_outbox_messages"
LOST_MESSAGE_TEXT = "[This message was lost to database damage, and may not have arrived. Write it again.]"
DAMAGED_TEXT_PREFIX = "[Damaged on disk: the text or position may be wrong.] "
DAMAGED_DETAILS_PREFIX = "[Damaged on disk: the sender, recipient, time or state may be wrong.] "
UNUSED_PEER_COUNT_MAX = 512

_INBOX_COLUMNS = (
    "message_id",
    "sender",
    "created_at_s",
    "received_at_s",
    "clock_offset_s",
    "is_emergency",
    "is_point",
    "is_to_command",
    "author",
)
_COPIED_COLUMNS = (
    "text, lat, lon, altitude_m, accuracy_m, notice_kind, notice_id, fix_age_s, team, members,"
    " payload_type, payload,"
    " created_at_s, expires_at_s, is_emergency, is_lxmf, plaintext,"
    " written_at_s, clock_offset_s, order_key, fix_order_key, key_generation, command_salt, checksum"
)
_Message = TypeVar("_Message", InboxMessage, OutboxMessage)
_RECORD_CARRIERS = "('payload', 'team', 'sos_ack', 'sos_cancel', 'sos_close', 'sos_open', 'marker_removal')"
_WRITTEN_ORDER = ("list_row_id", "order_key", "row_id")
_EMPTY_CONTENT = dict.fromkeys(CHECKED_COLUMNS.split(", "))


class EncodedMessage(NamedTuple):
    """A message in its wire format before encryption. `content` is as the recipient will decode it."""

    message_id: bytes
    content: Content
    created_at_s: float
    is_lxmf: bool
    plaintext: bytes
    is_point: bool = False
    written_at_s: float | None = None
    clock_offset_s: float = 0
    order_key: int | None = None
    fix_order_key: int | None = None
    key_generation: int | None = None
    is_shared: bool = False
    author: bytes | None = None
    request_hash: bytes | None = None
    command_salt: bytes | None = None


class Peer(NamedTuple):
    """An LXMF correspondent's announced keys, and the `TokenMode` that it last used or proved."""

    address: bytes
    public_key: bytes
    ratchet: bytes | None
    emitted_at_s: int
    fetched_at_s: float
    token_mode: int | None
    display_name: str | None = None
    stamp_cost: int = 0


class LxmfAttempt(NamedTuple):
    """One encryption of an LXMF message. The recipient's proof signs `packet_hash`."""

    packet_hash: bytes
    message_id: bytes
    token_mode: int | None  # None on a link, whose mode says nothing about single packets.
    remaining_part_count: int  # Parts of a long text that follow this one.


class MessageStore:
    """Queries on a connection from `open_database`. Any SQLite failure raises `StorageError`."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self.rollback_count = 0  # A cached value may be outdated once this has changed.
        self.failure_count = 0  # Of the statements that failed, except by a constraint.
        self._database = database
        self._replace_cursor()
        self._saved_peer_count = 0
        self._transaction_depth = 0
        self._commit_callbacks: list[Callable[[], None]] = []

    def list_inbox(
        self,
        *,
        limit: int = PAGE_SIZE_DEFAULT,
        before_row_id: int | None = None,
        after_row_id: int | None = None,
        is_written_order: bool = False,
    ) -> list[InboxMessage]:
        """Return one page: newest first, or oldest first if `after_row_id` is given.

        The order is that of arrival. With `is_written_order`, a late message precedes those that overtook it.
        """
        order = _WRITTEN_ORDER if is_written_order else ("row_id",)
        rows = self._select_page("inbox", limit, before_row_id, after_row_id, {}, order)
        return list(map(parse_inbox_row, rows))

    def list_outbox(
        self,
        *,
        limit: int = PAGE_SIZE_DEFAULT,
        before_row_id: int | None = None,
        after_row_id: int | None = None,
        status: MessageStatus | None = None,
    ) -> list[OutboxMessage]:
        """Return one page, ordered as in `list_inbox`, with the other coordinators' shared messages."""
        filters = {"status = ?": status}
        rows = self._select_page("outbox", limit, before_row_id, after_row_id, filters)
        return list(map(parse_outbox_row, rows))

    def select_inbox(self, clause: str, *parameters: object) -> list[InboxMessage]:
        """Return the messages that the SQL `clause`, which follows "FROM inbox", selects."""
        rows = self.execute_statement(f"SELECT inbox.* FROM inbox {clause}", *parameters)
        return list(map(parse_inbox_row, rows))

    def select_outbox(self, clause: str, *parameters: object) -> list[OutboxMessage]:
        """Return the messages that the SQL `clause`, which follows "FROM outbox", selects."""
        rows = self.execute_statement(f"SELECT outbox.* FROM outbox {clause}", *parameters)
        return list(map(parse_outbox_row, rows))

    @contextmanager
    def open_transaction(self) -> Iterator[None]:
        """Commit the enclosed writes together on exit, or none of them after an exception. It can nest."""
        is_nested, callback_count = self._database.in_transaction, len(self._commit_callbacks)
        self.execute_statement("SAVEPOINT nested" if is_nested else "BEGIN IMMEDIATE")
        self._transaction_depth += 1
        try:
            yield
            self.execute_statement("RELEASE nested" if is_nested else "COMMIT")
        except BaseException:
            self.rollback_count += 1
            del self._commit_callbacks[callback_count:]
            if self._database.in_transaction:  # SQLite ends it by itself after some errors.
                for statement in ("ROLLBACK TO nested", "RELEASE nested") if is_nested else ("ROLLBACK",):
                    self.execute_statement(statement)
            raise
        finally:
            self._transaction_depth -= 1
        if not self._transaction_depth:
            callbacks, self._commit_callbacks = self._commit_callbacks, []
            for callback in callbacks:
                callback()

    def call_after_commit(self, callback: Callable[[], None]) -> None:
        """Call `callback` now, or after the commit of the enclosing `open_transaction`, if that succeeds."""
        if self._transaction_depth:
            self._commit_callbacks.append(callback)
        else:
            callback()

    def get_outbox_message(self, message_id: bytes) -> OutboxMessage | None:
        rows = self.execute_statement("SELECT * FROM outbox WHERE message_id = ?", message_id)
        return parse_outbox_row(rows[0]) if rows else None

    def find_outbox_message(self, id_prefix: bytes) -> OutboxMessage | None:
        clause = "WHERE message_id BETWEEN ? AND ? LIMIT 1"
        return next(iter(self.select_outbox(clause, id_prefix, _get_upper_bound(id_prefix))), None)

    def has_outbox_message(self, message_id: bytes) -> bool:
        return bool(self.execute_statement("SELECT 1 FROM outbox WHERE message_id = ?", message_id))

    def is_order_concurrent(self, message_id: bytes) -> bool:
        return bool(read_record(self, RecordKind.CONCURRENT_ORDER, message_id).fields)

    def get_plaintext(self, message_id: bytes) -> bytes:
        """Return the record of a pending message, what `mark_failed` has kept, or no bytes."""
        rows = self.execute_statement("SELECT plaintext FROM outbox WHERE message_id = ?", message_id)
        return bytes(rows[0][0] or b"") if rows else b""

    def get_last_order_key(self, column: Literal["order_key", "fix_order_key"]) -> int:
        """Return the greatest value of `column` in the outbox, or -1."""
        query = f"SELECT coalesce(max({column}), -1) FROM outbox WHERE {column} IS NOT NULL"
        return int(self.execute_statement(query)[0][0])

    def has_pending_message(self, recipient: bytes, written_before_s: float) -> bool:
        query = (
            "SELECT 1 FROM outbox WHERE status = 'pending' AND +recipient = ? AND written_at_s < ? LIMIT 1"
        )
        return bool(self.execute_statement(query, recipient, written_before_s))

    def find_by_idempotency_key(self, idempotency_key: str) -> OutboxMessage | None:
        rows = self.execute_statement("SELECT * FROM outbox WHERE idempotency_key = ?", idempotency_key)
        return parse_outbox_row(rows[0]) if rows else None

    def find_replacement(self, message: OutboxMessage) -> OutboxMessage | None:
        """Return the message that was created by resending `message`, here or by another coordinator."""
        order = _get_resend_order(message)
        for copy in self.list_other_copies(message):
            if copy.status is not MessageStatus.FAILED or _get_resend_order(copy) > order:
                return copy
        return None

    def list_other_copies(self, message: OutboxMessage) -> list[OutboxMessage]:
        """Return the original and the resends of `message` in the order of their rows, the failed ones last.

        For a private text, that is only its own resend.
        """
        content = message.content
        values: tuple[object, ...]
        if isinstance(content, Notice):
            clause, values = "notice_kind = ? AND notice_id = ?", (content.kind, content.notice_id)
        elif message.is_shared and message.order_key is not None:
            clause, values = "order_key = ?", (message.order_key,)
        else:
            return list(filter(None, [self.find_by_idempotency_key(get_resend_key(message))]))
        clause = f"WHERE {clause} AND +recipient = ? AND +row_id != ? ORDER BY status = 'failed', +row_id"
        copies = self.select_outbox(clause, *values, message.recipient, message.row_id)
        return [copy for copy in copies if copy.content == content]

    def list_pending_messages(self, includes_shared: bool = True) -> list[tuple[OutboxMessage, bool, bytes]]:
        """Return each pending message with its `is_lxmf` and `plaintext`, oldest first."""
        query = "SELECT * FROM outbox WHERE status = 'pending' AND (? OR NOT is_shared) ORDER BY row_id"
        rows = self.execute_statement(query, includes_shared)
        return [(parse_outbox_row(row), bool(row["is_lxmf"]), row["plaintext"]) for row in rows]

    def list_pending_shared_ids(self) -> list[bytes]:
        """Return the ids in written order."""
        query = (
            "SELECT message_id FROM outbox WHERE status = 'pending' AND is_shared ORDER BY order_key, row_id"
        )
        return [message_id for (message_id,) in self.execute_statement(query)]

    def list_unproven_failures(
        self, first_byte_min: int, first_byte_max: int, recipients: Sequence[bytes], limit: int
    ) -> list[OutboxMessage]:
        """Return the newest failed member messages with no proof, by the first byte of the message id.

        An empty `recipients` selects all.
        """
        condition = f"recipient IN ({format_placeholders(recipients)})" if recipients else "1"
        rows = self.execute_statement(
            "SELECT * FROM outbox INDEXED BY outbox_unproven_failures WHERE message_id BETWEEN ? AND ?"
            " AND status = 'failed' AND signature IS NULL AND NOT is_lxmf"
            f" AND {condition} ORDER BY row_id DESC LIMIT ?",
            bytes([first_byte_min]),
            _get_upper_bound(bytes([first_byte_max])),
            *recipients,
            limit,
        )
        return list(map(parse_outbox_row, rows))

    def add_outbox_message(
        self,
        encoded: EncodedMessage,
        recipient: bytes,
        expires_at_s: float,
        is_emergency: bool,
        idempotency_key: str | None,
        fix_age_s: int = 0,
    ) -> OutboxMessage:
        """Save a message. `fix_age_s` is the age of a position report's fix; a notice has its own."""
        values: dict[str, Any] = encoded._asdict() | {"fix_age_s": fix_age_s}
        values |= encode_row_content(values.pop("content"))
        values |= {"recipient": recipient, "expires_at_s": expires_at_s}
        values |= {"is_emergency": is_emergency, "idempotency_key": idempotency_key}
        return self._merge_records(parse_outbox_row(self._write_row("INSERT INTO outbox", values)[0]))

    def merge_saved_records(self) -> None:
        """Merge the versioned records of every intact message, after a migration or a recovery."""
        for table, select_messages in ("inbox", self.select_inbox), ("outbox", self.select_outbox):
            is_intact = f"NOT {HAS_MESSAGE_MISMATCH_SQL} AND NOT {format_row_mismatch_sql(table)}"
            for message in select_messages(f"WHERE notice_kind IN {_RECORD_CARRIERS} AND {is_intact}"):
                merge_message(self, message)

    def _merge_records(self, message: _Message) -> _Message:
        merge_message(self, message)
        return message

    def copy_outbox_message(
        self, message: OutboxMessage, copies: Sequence[tuple[bytes, bytes, bool]]
    ) -> list[OutboxMessage]:
        """Save the newest row, `message`, again for each (message id, recipient, is_shared) of `copies`."""
        statement = (
            f"INSERT INTO outbox (row_id, message_id, recipient, is_shared, {_COPIED_COLUMNS})"
            f" SELECT ?, ?, ?, ?, {_COPIED_COLUMNS} FROM outbox WHERE row_id = ?"
        )
        messages = []
        for row_id, (message_id, recipient, is_shared) in enumerate(copies, message.row_id + 1):
            self.execute_statement(statement, row_id, message_id, recipient, is_shared, message.row_id)
            messages.append(
                replace(
                    message, row_id=row_id, message_id=message_id, recipient=recipient, is_shared=is_shared
                )
            )
        return list(map(self._merge_records, messages))

    def mark_failed(self, message_id: bytes) -> OutboxMessage:
        """End the pending message `message_id` as failed.

        The first two bytes of an LXMF plaintext state its delivery method, which a resend needs.
        """
        assignments = (
            "plaintext = iif(is_lxmf, substr(plaintext, 1, 2), NULL),"
            " status = iif(status = 'pending', 'failed', status)"
        )
        return self._update_outbox_row(message_id, assignments)

    def _update_outbox_row(self, message_id: bytes, assignments: str, *values: object) -> OutboxMessage:
        # RETURNING would give the `row_checksum` from before its trigger.
        self.execute_statement(f"UPDATE outbox SET {assignments} WHERE message_id = ?", *values, message_id)
        if (message := self.get_outbox_message(message_id)) is None:
            raise StorageError(f"message database failed: it lacks message {message_id.hex()}{DAMAGE_HINT}")
        return message

    def set_status(self, message_id: bytes, status: MessageStatus) -> None:
        """Replace even a final status, with the outcome that another coordinator has logged."""
        self.execute_statement("UPDATE outbox SET status = ? WHERE message_id = ?", status, message_id)

    def save_proof(self, message_id: bytes, proof: StoredProof, proven_at_s: float) -> OutboxMessage:
        """Store `proof`. A pending message becomes delivered or received; a failed one stays failed."""
        message = self._update_outbox_row(
            message_id,
            "signature = ?, signed_bytes = ?, public_key = ?, signer = ?, scheme = ?,"
            " cosigned = ?, proven_at_s = ?,"
            " status = iif(status = 'pending', iif(is_lxmf, 'received', 'delivered'), status),"
            " plaintext = NULL",
            *proof[:-1],
            b"".join(COSIGNED_STATEMENT.pack(*statement) for statement in proof.cosigned),
            proven_at_s,
        )
        return self._merge_records(message)

    def add_inbox_message(self, message: InboxMessage, **order_columns: Any) -> InboxMessage:
        """Save the new `message` and return it with its assigned `row_id`."""
        values = {name: getattr(message, name) for name in _INBOX_COLUMNS}
        values |= encode_row_content(message.content) | order_columns
        return self._merge_records(parse_inbox_row(self._write_row("INSERT INTO inbox", values)[0]))

    def update_inbox_message(
        self, row_id: int, content: Content | None = None, **columns: Any
    ) -> InboxMessage:
        """Change `columns` of an existing row, and its `content` unless that is None."""
        if content is not None:
            columns |= _EMPTY_CONTENT | encode_row_content(content)
        return parse_inbox_row(self._update_row("inbox", row_id, columns))

    def update_outbox_message(self, row_id: int, **columns: Any) -> OutboxMessage:
        """Change `columns` of an existing row, other than its text and position."""
        return parse_outbox_row(self._update_row("outbox", row_id, columns))

    def _update_row(self, table: str, row_id: int, values: dict[str, Any]) -> sqlite3.Row:
        statement = (
            f"UPDATE {table} SET ({', '.join(values)}) = ({format_placeholders(values)}) WHERE row_id = ?"
        )
        self.execute_statement(statement, *values.values(), row_id)
        return self.execute_statement(f"SELECT * FROM {table} WHERE row_id = ?", row_id)[0]

    def find_inbox_id(self, sender: bytes, id_prefix: bytes) -> bytes | None:
        """Return the id of an undamaged message from `sender` that starts with `id_prefix`."""
        row = self._find_inbox_row(sender, id_prefix)
        return row["message_id"] if row and not _has_damage_warning(row) else None

    def merge_duplicate(self, message: InboxMessage) -> bool:
        """Return whether the id of `message` is saved, and restore its content if a recovery marked it."""
        row = self._find_inbox_row(message.sender, message.message_id)
        if row and _has_damage_warning(row):
            text = encode_content(message.content).get("text", "")
            # An outsider can write the warning itself, and a longer text would exceed its charged quota.
            if len(text.encode()) <= len(row["text"].encode()):
                self.update_inbox_message(row["row_id"], message.content)
        return row is not None

    def _find_inbox_row(self, sender: bytes, id_prefix: bytes) -> sqlite3.Row | None:
        # The unary plus excludes the sender index, which is the less selective one.
        rows = self.execute_statement(
            f"SELECT message_id, row_id, {CHECKED_COLUMNS} FROM inbox"
            " WHERE message_id BETWEEN ? AND ? AND +sender = ? LIMIT 1",
            id_prefix,
            _get_upper_bound(id_prefix),
            sender,
        )
        return verify_row(rows[0]) if rows else None

    def record_contact(self, address: bytes, heard_at_s: float, clock_offset_s: float) -> None:
        """Note a sign of the member at `address` that may have no inbox row, such as a proof."""
        self.execute_statement(
            "INSERT INTO contacts (address, confirmed_at_s, confirmed_offset_s) VALUES (?1, ?2, ?3)"
            " ON CONFLICT DO UPDATE SET confirmed_at_s = ?2, confirmed_offset_s = ?3"
            " WHERE coalesce(confirmed_at_s - confirmed_offset_s < ?2 - ?3, 1)",
            address,
            heard_at_s,
            clock_offset_s,
        )

    def get_contact_time_s(self, address: bytes) -> float:
        """Return the steady time of the newest `record_contact` for `address`, or 0."""
        query = "SELECT total(confirmed_at_s - confirmed_offset_s) FROM contacts WHERE address = ?"
        return float(self.execute_statement(query, address)[0][0])

    def get_peer(self, address: bytes) -> Peer | None:
        """Return None for a damaged row too, so that a new lookup replaces it."""
        condition = f"address = ? AND NOT {format_row_mismatch_sql('peers')}"
        rows = self.execute_statement(
            f"SELECT {', '.join(Peer._fields)} FROM peers WHERE {condition}", address
        )
        return Peer(*rows[0]) if rows else None

    def save_peer(self, peer: Peer) -> None:
        """Save `peer`. Anyone can cause a lookup, so the keys of peers with no message are limited."""
        if self._saved_peer_count % UNUSED_PEER_COUNT_MAX == 0:
            self.execute_statement("DELETE FROM peers WHERE address NOT IN (SELECT address FROM contacts)")
        self._saved_peer_count += 1
        self._write_row("REPLACE INTO peers", peer._asdict())

    def is_contacted(self, address: bytes) -> bool:
        """Return whether this node has ever written to the outsider `address`."""
        return bool(
            self.execute_statement("SELECT 1 FROM contacts WHERE address = ? AND is_contacted", address)
        )

    def add_lxmf_attempt(self, attempt: LxmfAttempt) -> None:
        self._write_row("REPLACE INTO lxmf_attempts", attempt._asdict())

    def find_lxmf_attempt(self, hash_prefix: bytes) -> LxmfAttempt | None:
        """Return None for a damaged row too, so that the message gets another attempt."""
        query = (
            f"SELECT {', '.join(LxmfAttempt._fields)} FROM lxmf_attempts WHERE packet_hash BETWEEN ? AND ?"
            f" AND NOT {format_row_mismatch_sql('lxmf_attempts')} LIMIT 1"
        )
        rows = self.execute_statement(query, hash_prefix, _get_upper_bound(hash_prefix))
        return LxmfAttempt(*rows[0]) if rows else None

    def get_counter(self, name: str) -> int:
        return int(self.execute_statement("SELECT total(value) FROM counters WHERE name = ?", name)[0][0])

    def advance_counter(self, name: str, minimum: int) -> int:
        """Return a value of at least `minimum` that exceeds every earlier result for `name`."""
        rows = self.execute_statement(
            "INSERT INTO counters (name, value) VALUES (?, ?)"
            " ON CONFLICT DO UPDATE SET value = max(value + 1, excluded.value) RETURNING value",
            name,
            minimum,
        )
        return int(rows[0][0])

    def _select_page(
        self,
        table: str,
        limit: int,
        before_row_id: int | None,
        after_row_id: int | None,
        filters: dict[str, Any],
        order_columns: Sequence[str] = ("row_id",),
    ) -> list[sqlite3.Row]:
        for name, number in (
            ("limit", limit),
            ("before_row_id", before_row_id),
            ("after_row_id", after_row_id),
        ):
            if number is not None and not 0 <= number < 2**63:
                raise InputError(f"{name}={number} is not from 0 to 2**63 - 1")
        columns, cursor = ", ".join(order_columns), "?"
        if len(order_columns) > 1:  # A row id that no message has, such as 0, stands for itself.
            values = ", ".join(f"coalesce({column}, cursor_id)" for column in order_columns)
            cursor = f"(SELECT {values} FROM (SELECT ? AS cursor_id) LEFT JOIN {table} ON row_id = cursor_id)"
        filters = filters | {
            f"({columns}) < {cursor}": before_row_id,
            f"({columns}) > {cursor}": after_row_id,
        }
        filters = {condition: value for condition, value in filters.items() if value is not None}
        order = ", ".join(f"{column} {'DESC' if after_row_id is None else 'ASC'}" for column in order_columns)
        query = f"SELECT * FROM {table} WHERE {' AND '.join(filters) or 1} ORDER BY {order} LIMIT ?"
        return self.execute_statement(query, *filters.values(), limit)

    def _write_row(self, command: str, values: dict[str, Any]) -> list[sqlite3.Row]:
        statement = f"{command} ({', '.join(values)}) VALUES ({format_placeholders(values)}) RETURNING *"
        return self.execute_statement(statement, *values.values())

    def enlarge_cache(self) -> None:
        """Use 16 MiB of memory and of WAL. Each merged entry touches a random leaf of several indexes."""
        for setting in "cache_size=-16384", "temp_store=MEMORY", "wal_autocheckpoint=4000":
            self.execute_statement(f"PRAGMA {setting}")

    def count_changes(self) -> int:
        """Return how many rows this connection has ever changed."""
        return self._database.total_changes

    def count_changed_rows(self) -> int:
        """Return how many rows the last statement changed. RETURNING would create a temporary table."""
        return self._cursor.rowcount

    def execute_statement(self, statement: str, *parameters: object) -> list[sqlite3.Row]:
        """Run `statement`. Outside `open_transaction`, it commits when the last row is fetched."""
        try:
            return self._cursor.execute(statement, parameters).fetchall()
        except (sqlite3.IntegrityError, OverflowError) as error:
            self._replace_cursor()
            raise ConstraintError(f"message database failed: {error}") from error
        except sqlite3.Error as error:
            self._replace_cursor()
            self.failure_count += 1
            if getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_IOERR:
                self._overwrite_failed_commit()
            error_hint = DAMAGE_HINT if is_corruption(error) else ""
            raise StorageError(f"message database failed: {error}{error_hint}") from error

    def _replace_cursor(self) -> None:
        """A cursor retains a failed statement, and with that a closed connection keeps its file locks."""
        with suppress(sqlite3.ProgrammingError):  # The connection is closed.
            self._cursor = self._database.cursor()
            self._cursor.row_factory = sqlite3.Row

    def _overwrite_failed_commit(self) -> None:
        """After a failed sync the commit is still in the write-ahead log, and the next start would apply it.

        The next commit takes its offset, even if that one is not synced either, so this makes an empty one.
        """
        if not self._database.in_transaction:
            with suppress(sqlite3.Error):
                (version,) = self._database.execute("PRAGMA user_version").fetchone()
                self._database.execute(f"PRAGMA user_version={version}")


def format_placeholders(values: Sized) -> str:
    return ", ".join("?" * len(values))


def is_corruption(error: Exception) -> bool:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)


def _get_resend_order(message: OutboxMessage) -> tuple[bool, float, bytes]:
    """Return a sort key that is equal at all coordinators, whose logs add the rows in any order.

    By any clock, the original is first: it was saved within a second of its writing.
    """
    if not message.is_shared:
        return False, message.row_id, b""
    return abs(message.created_at_s - message.written_at_s) > 1, message.created_at_s, message.message_id


def get_resend_key(message: OutboxMessage) -> str:
    """Return the idempotency key under which the text of `message` is resent."""
    return f"resend:{message.message_id.hex()}"


def _has_damage_warning(row: sqlite3.Row) -> bool:
    return str(row["text"]).startswith(DAMAGED_TEXT_PREFIX)


def _get_upper_bound(hash_prefix: bytes) -> bytes:
    return hash_prefix.ljust(32, b"\xff")
