"""Merges the readable rows of message databases into a new one, and records what the outbox lost."""

import math
import sqlite3
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median
from typing import Protocol
from zlib import crc32

from ridgemesh.core.errors import InputError
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.messaging.delivery.records import ORDER_KEY_COUNT
from ridgemesh.messaging.model import InboxMessage
from ridgemesh.messaging.store.checkpoints import ClockCheckpoint, write_checkpoint
from ridgemesh.messaging.store.damage import (
    create_message_check,
    is_from_later_release,
    list_mistyped_row_clauses,
    list_tables,
)
from ridgemesh.messaging.store.database import upgrade_schema
from ridgemesh.messaging.store.inbox_order import WrittenOrder, find_other_copy
from ridgemesh.messaging.store.incidents import convert_incident_rows
from ridgemesh.messaging.store.log_rows import REPLAY_COUNTER
from ridgemesh.messaging.store.mesh_offsets import (
    merge_mesh_offsets,
    read_mesh_offsets,
    shift_mesh_offsets,
    write_mesh_offsets,
)
from ridgemesh.messaging.store.message_rows import parse_content
from ridgemesh.messaging.store.messages import (
    DAMAGED_DETAILS_PREFIX,
    DAMAGED_TEXT_PREFIX,
    LOST_MESSAGE_COUNTER,
    LOST_MESSAGE_TEXT,
    RECOVERY_COUNTER,
    ConstraintError,
    EncodedMessage,
    MessageStore,
    format_placeholders,
)
from ridgemesh.messaging.store.pages import PageReader
from ridgemesh.messaging.store.row_repair import (
    Row,
    count_omitted_rows,
    generate_marked_versions,
    generate_rows,
    has_altered_content,
    has_altered_details,
    mark_content,
)
from ridgemesh.messaging.store.schema import ASSIGN_LAST_FIX_KEY, MERGE_SOS_COPIES

# Triggers rebuild the summaries, the log is replayed, and its streams are fetched again.
_DERIVED_TABLES = (
    "contacts",
    "conversations",
    "sent_notices",
    "urgent_messages",
    "incident_log",
    "log_streams",
    "stream_entries",
)
_TIME_COLUMNS = {"inbox": "received_at_s", "outbox": "created_at_s"}
_OUTCOME_COLUMNS = (
    "status",
    "plaintext",
    "proven_at_s",
    "signature",
    "signed_bytes",
    "public_key",
    "signer",
    "scheme",
    "cosigned",
)
_CLOCK_SHIFT_MIN_S = 2.0
_UNRECORDED_PROOFS = """
    SELECT signer, max(proven_at_s) FROM outbox WHERE signer = recipient AND signer NOT IN (
        SELECT address FROM contacts WHERE confirmed_at_s IS NOT NULL
        UNION SELECT address FROM logged_contacts
    ) GROUP BY signer"""
_DELETE_OWN_LOGGED_CONTACTS = """
    DELETE FROM logged_contacts WHERE heard_at_s <= (
        SELECT max(coalesce(heard_at_s, 0), coalesce(confirmed_at_s, 0)) FROM contacts
        WHERE address = logged_contacts.address
    )"""
_CLOCK_SHIFTS = {
    **dict.fromkeys(("inbox", "outbox", "fanouts"), "clock_offset_s = clock_offset_s - ?1"),
    "logged_contacts": "merged_offset_s = merged_offset_s - ?1",
    "conversations": "active_at_s = active_at_s + ?1",
    "contacts": "heard_offset_s = heard_offset_s - ?1, confirmed_offset_s = confirmed_offset_s - ?1,"
    " received_steady_s = received_steady_s + ?1",
}
# The triggers take the last inserted row for the newest, which in a merge it may not be.
_NEWEST_ROWS = "SELECT *, max(received_at_s - clock_offset_s) AS steady_s FROM inbox NOT INDEXED"
_SUMMARIZE_TIMES = (
    "UPDATE contacts SET heard_at_s = received_at_s, heard_offset_s = clock_offset_s"
    f" FROM ({_NEWEST_ROWS} WHERE NOT is_replicated GROUP BY sender) WHERE address = sender",
    "UPDATE contacts SET received_steady_s = steady_s, received_by_s = max(received_at_s, created_at_s)"
    f" FROM ({_NEWEST_ROWS} GROUP BY sender) WHERE address = sender",
    "UPDATE conversations SET active_at_s = max(active_at_s, steady_s)"
    f" FROM ({_NEWEST_ROWS} WHERE NOT is_report GROUP BY sender, is_shared) AS newest"
    " WHERE address = sender AND conversations.is_shared = newest.is_shared",
)


class RestorableLog(Protocol):
    def restore_entry(self, key: bytes, body: object, clock_offset_s: float) -> None: ...


@dataclass
class _Source:
    pages: PageReader
    # The new row id of each copied message, by table and old row id.
    row_ids: dict[str, dict[int, int]] = field(default_factory=lambda: {"inbox": {}, "outbox": {}})
    invalid_rows: list[tuple[str, Row]] = field(default_factory=list)
    last_times_s: tuple[float, ...] = ()  # The steady time and the Unix time of its newest message.
    checkpoint: ClockCheckpoint | None = None
    earlier_row_id_max: dict[str, int] = field(default_factory=dict)  # By table. Its other rows follow that.

    def get_end_times_s(self) -> tuple[float, ...]:
        """Return `last_times_s`, advanced to the checkpoint if that is later."""
        if not (self.last_times_s and self.checkpoint):
            return self.last_times_s
        delay_s = max(0.0, self.checkpoint.steady_s - self.last_times_s[0])
        return tuple(time_s + delay_s for time_s in self.last_times_s)


class Salvager:
    """Fills the empty `target` at the Unix time `saved_at_s`. `create_log` returns its incident log."""

    def __init__(
        self,
        target: sqlite3.Connection,
        create_log: Callable[[MessageStore], RestorableLog],
        saved_at_s: float,
    ) -> None:
        upgrade_schema(target)
        self._target = target
        self._store = MessageStore(target)
        self._create_log = create_log
        self._saved_at_s = saved_at_s
        self._is_valid_message = create_message_check(target)
        self._last_times_s: tuple[float, ...] = ()
        self._checkpoint: ClockCheckpoint | None = None
        self._has_marked_rows = False

    def merge_files(self, paths: Sequence[Path], is_damaged: bool) -> None:
        """Copy the databases of one node at `paths`, oldest first. `is_damaged` counts as a recovery."""
        store = self._store
        names = {name for (name,) in store.execute_statement("SELECT name FROM sqlite_master")}
        with ExitStack() as resources, store.open_transaction():
            sources = [_Source(PageReader(path, names, resources)) for path in paths]
            for path, source in zip(paths, sources, strict=True):
                if is_from_later_release(source.pages.schema_version, source.pages.definitions):
                    raise InputError(f"{path} has the schema version of a later release")
                self._copy_source(source)
            steady_s, utc_s = self._restore_clock()
            self._replay_incident_logs(sources, utc_s - steady_s, steady_s)
            for source in reversed(sources):
                self._copy_invalid_messages(source)
            for source in sources:
                self._copy_dismissals(source)
                self._record_lost_messages(source, self._saved_at_s - steady_s)
            self._merge_read_marks(sources)
            store.merge_saved_records()
            convert_incident_rows(store)
            store.execute_statement(ASSIGN_LAST_FIX_KEY)
            for statement in *_SUMMARIZE_TIMES, *MERGE_SOS_COPIES:
                store.execute_statement(statement)
            for signer, proven_at_s in store.execute_statement(_UNRECORDED_PROOFS):
                store.record_contact(signer, proven_at_s, utc_s - steady_s)
            # Unless it has reached 1, this cursor is outdated, because the log's rows are renumbered.
            store.execute_statement("DELETE FROM counters WHERE name = ? AND value != 1", REPLAY_COUNTER)
            self._trim_fanouts()
            if is_damaged or self._has_marked_rows:
                store.advance_counter(RECOVERY_COUNTER, 1)

    def _copy_source(self, source: _Source) -> None:
        store = self._store
        for row in generate_rows(source.pages, "clock"):
            checkpoint = ClockCheckpoint(*(row[name] for name in ClockCheckpoint._fields))
            if None not in checkpoint and row["row_checksum"] in (None, checkpoint.compute_checksum()):
                source.checkpoint = checkpoint
        earlier_end_s = self._merge_clock(source) if self._last_times_s else -math.inf
        offsets_s = read_mesh_offsets(store)
        write_mesh_offsets(store, {})
        for table in _TIME_COLUMNS:
            query = f"SELECT coalesce(max(row_id), 0) FROM {table}"
            source.earlier_row_id_max[table] = store.execute_statement(query)[0][0]
            for row in generate_rows(source.pages, table):
                self._copy_message(source, table, row)
        if not self._last_times_s:
            self._last_times_s, self._checkpoint = source.get_end_times_s(), source.checkpoint
        skipped_tables = *_TIME_COLUMNS, *_DERIVED_TABLES, "clock"
        for table in list_tables(self._target):
            for row in () if table in skipped_tables else generate_rows(source.pages, table):
                if table != "counters" or row["value"] > store.get_counter(row["name"]):
                    with suppress(ConstraintError):
                        self._write_row(f"REPLACE INTO {table}", row)
        if source.last_times_s:  # Otherwise it has no message, and its clock is not used.
            history = read_mesh_offsets(store), source.get_end_times_s()[0]
            offsets_s = merge_mesh_offsets((offsets_s, earlier_end_s), history)
        write_mesh_offsets(store, offsets_s)
        for row in generate_rows(source.pages, "contacts"):
            if row["address"] and row["confirmed_at_s"] and not _has_read_state_in_contacts(source):
                with suppress(ConstraintError):
                    store.record_contact(row["address"], row["confirmed_at_s"], row["confirmed_offset_s"])
        for clause in list_mistyped_row_clauses(self._target):
            store.execute_statement(f"DELETE {clause}")

    def _merge_clock(self, source: _Source) -> float:
        """Move the copied rows to the steady clock of `source`, which differs if its node lost its disk.

        The time between the two databases counts only as far as the steady and the wall times agree on it.
        Return the last steady time of the copied rows.
        """
        for table in _TIME_COLUMNS:
            for row in generate_rows(source.pages, table):
                if not has_altered_details(table, row):
                    _record_time(source, table, row)
        if not source.last_times_s:
            return self._last_times_s[0]
        (steady_s, utc_s), (other_steady_s, other_utc_s) = source.get_end_times_s(), self._last_times_s
        intervals_s = steady_s - other_steady_s, utc_s - other_utc_s
        shift_s = intervals_s[0] - median([0.0, *intervals_s])
        if abs(shift_s) >= _CLOCK_SHIFT_MIN_S:
            other_steady_s += shift_s
            for table, assignments in _CLOCK_SHIFTS.items():
                self._store.execute_statement(f"UPDATE {table} SET {assignments}", shift_s)
            write_mesh_offsets(self._store, shift_mesh_offsets(read_mesh_offsets(self._store), shift_s))
        self._last_times_s = max((steady_s, utc_s), (other_steady_s, other_utc_s))
        # On the same boot, an older checkpoint would add the uptime since then to the age of newer rows.
        if min(intervals_s) > -_CLOCK_SHIFT_MIN_S:
            self._checkpoint = source.checkpoint
        elif abs(shift_s) >= _CLOCK_SHIFT_MIN_S:
            self._checkpoint = None
        return other_steady_s

    def _restore_clock(self) -> tuple[float, ...]:
        """Return the last known steady time and its Unix time."""
        checkpoint, times_s = self._checkpoint, self._last_times_s
        if times_s and not checkpoint:  # The steady clock would restart at UTC, and end the stored lifetimes.
            checkpoint = ClockCheckpoint("", 0.0, times_s[0], times_s[0])
        if checkpoint:
            write_checkpoint(self._store, checkpoint)
        return times_s or (checkpoint.steady_s if checkpoint else self._saved_at_s, self._saved_at_s)

    def _copy_message(self, source: _Source, table: str, row: Row) -> None:
        is_altered = has_altered_content(row)
        has_text = isinstance(row["text"], str)
        if not has_altered_details(table, row) and self._merge_message(
            source, table, mark_content(row) if is_altered and has_text else row
        ):
            self._has_marked_rows |= is_altered
            _record_time(source, table, row)
        else:
            self._has_marked_rows = True
            if has_text:
                source.invalid_rows.append((table, row))

    def _copy_invalid_messages(self, source: _Source) -> None:
        """Keep the text of each invalid row that neither the log nor another source has supplied."""
        for table, row in source.invalid_rows:
            if row["row_id"] in source.row_ids[table] or self._find_message(table, row):
                continue
            for version in generate_marked_versions(table, row, self._saved_at_s):
                if self._merge_message(source, table, version):
                    if version.get("status") != row.get("status"):
                        self._store.advance_counter(LOST_MESSAGE_COUNTER, 1)
                    break

    def _find_message(self, table: str, row: Row) -> Row | None:
        condition, names = "message_id = ?", ["message_id"]
        if table == "inbox":  # A better copy of a notice takes over its row, with another id.
            names += ["row_id", "sender", "notice_kind", "notice_id", "author", "created_at_s"]
            condition += " OR (row_id, sender, notice_kind, notice_id) = (?, ?, ?, ?) AND author IS ?"
            condition += " AND notice_kind NOT IN ('answer', 'team', 'payload')"
            condition += " AND (created_at_s = ? OR notice_kind = 'sos')"
        query = f"SELECT {', '.join(row)} FROM {table} WHERE {condition}"
        return next(map(dict, self._store.execute_statement(query, *map(row.get, names))), None)

    def _find_earlier_copy(self, source: _Source, table: str, row: Row) -> Row | None:
        """Return the row of an earlier source that shows the same received message under another id."""
        if table != "inbox" or not source.earlier_row_id_max[table] or row["assigned_order_key"] is None:
            return None
        with suppress(TypeError, ValueError):  # An invalid row is rejected when it is written.
            fields = row["sender"], parse_content(row), row["created_at_s"], row["received_at_s"]
            details = {name: row[name] for name in ("is_emergency", "author", "is_to_command")}
            message = InboxMessage(0, row["message_id"], *fields, **details)
            order = WrittenOrder(row["assigned_order_key"] % ORDER_KEY_COUNT, None, False)
            copy = find_other_copy(self._store, message, order)
            if copy and copy.row_id <= source.earlier_row_id_max[table]:
                return self._find_message(table, row | {"message_id": copy.message_id})
        return None

    def _merge_message(self, source: _Source, table: str, row: Row) -> bool:
        """Save `row`, under its row id if that is free. Return False if the result would be invalid."""
        store, row_ids, merged = self._store, source.row_ids[table], row
        if successor_row_id := row.get("successor_row_id"):
            merged = row | {"successor_row_id": row_ids.get(successor_row_id, successor_row_id)}
        with suppress(ConstraintError), store.open_transaction():
            if saved := self._find_message(table, row) or self._find_earlier_copy(source, table, row):
                merged = _merge_versions(saved, merged)
                for name in [table, "urgent_messages"] if table == "inbox" else [table]:
                    store.execute_statement(f"DELETE FROM {name} WHERE row_id = ?", saved["row_id"])
            elif row["row_id"] <= source.earlier_row_id_max[table] or store.execute_statement(
                f"SELECT 1 FROM {table} WHERE row_id = ?", row["row_id"]
            ):
                merged = merged | {"row_id": None}
            if key := merged.get("idempotency_key"):  # A node that lost its disk can have used it again.
                store.execute_statement(
                    "UPDATE outbox SET idempotency_key = NULL WHERE idempotency_key = ?", key
                )
            self._write_row(f"INSERT INTO {table}", merged | {"row_checksum": None})
            ((row_id,),) = store.execute_statement("SELECT last_insert_rowid()")
            if not self._is_valid_message(table, row_id):
                raise ConstraintError(f"{row_id=} of {table} is invalid")
            row_ids[row["row_id"]] = row_id
            return True
        return False

    def _write_row(self, command: str, row: Row) -> None:
        self._store.execute_statement(
            f"{command} ({', '.join(row)}) VALUES ({format_placeholders(row)})", *row.values()
        )

    def _merge_read_marks(self, sources: list[_Source]) -> None:
        """A conversation has one mark, which stays before the first message that no source had read."""
        store = self._store
        query = "SELECT row_id, sender, is_shared FROM inbox WHERE NOT is_report"
        unread = {row_id: (sender, is_shared) for row_id, sender, is_shared in store.execute_statement(query)}
        for source in sources:
            marks = _read_marks(source)
            for old_row_id, row_id in source.row_ids["inbox"].items():
                if row_id in unread and old_row_id <= marks.get(unread[row_id], 0):
                    del unread[row_id]
        store.execute_statement(
            "UPDATE conversations SET unread_count = 0,"
            " read_row_id = (SELECT coalesce(max(+row_id), 0) FROM inbox"
            " WHERE sender = address AND NOT is_report AND inbox.is_shared = conversations.is_shared)"
        )
        for row_id, conversation in unread.items():
            store.execute_statement(
                "UPDATE conversations SET unread_count = unread_count + 1,"
                " read_row_id = min(read_row_id, ? - 1) WHERE address = ? AND is_shared = ?",
                row_id,
                *conversation,
            )

    def _copy_dismissals(self, source: _Source) -> None:
        store, pages, row_ids = self._store, source.pages, source.row_ids["inbox"]
        # Otherwise, every urgent message is shown again.
        if pages.is_tree_complete("urgent_messages") and not count_omitted_rows(pages, "urgent_messages"):
            undismissed = {row["row_id"] for row in generate_rows(pages, "urgent_messages")}
            dismissed = {new for old, new in row_ids.items() if old not in undismissed}
            for (row_id,) in store.execute_statement("SELECT row_id FROM urgent_messages"):
                if row_id in dismissed:
                    store.execute_statement("DELETE FROM urgent_messages WHERE row_id = ?", row_id)

    def _replay_incident_logs(
        self, sources: list[_Source], clock_offset_s: float, last_steady_s: float
    ) -> None:
        """Restore the messages of the readable entries. Peers and gateways supply the rest."""
        store = self._store
        log, contacts = self._create_log(store), store.execute_statement("SELECT * FROM logged_contacts")
        for source in reversed(sources):
            for row in generate_rows(source.pages, "incident_log"):
                if not row["body"] or row["checksum"] in (None, crc32(row["body"])):
                    log.restore_entry(row["key"], row["body"], clock_offset_s)
        # An entry does not tell when it was merged, which limited the times of a peer with a fast clock.
        for table, column in _TIME_COLUMNS.items():
            statement = f"UPDATE {table} SET clock_offset_s = {column} - ?1"
            store.execute_statement(f"{statement} WHERE {column} - clock_offset_s > ?1", last_steady_s)
        store.execute_statement(
            "UPDATE logged_contacts SET merged_at_s = min(merged_at_s, ?1),"
            " merged_offset_s = max(merged_offset_s, min(merged_at_s, ?1) - ?2)",
            self._saved_at_s,
            last_steady_s,
        )
        store.execute_statement(_DELETE_OWN_LOGGED_CONTACTS)
        for contact in contacts:
            self._write_row("REPLACE INTO logged_contacts", dict(contact))

    def _trim_fanouts(self) -> None:
        """An earlier copy of a fan-out names recipients that have their outbox rows by now."""
        store = self._store
        store.execute_statement(
            "DELETE FROM fanouts WHERE rowid NOT IN (SELECT max(rowid) FROM fanouts GROUP BY notice_id)"
        )
        for notice_id, data in store.execute_statement("SELECT notice_id, recipients FROM fanouts"):
            query = "SELECT recipient FROM outbox WHERE notice_kind IS NOT NULL AND notice_id = ?"
            saved = {recipient for (recipient,) in store.execute_statement(query, notice_id)}
            recipients = (data[start : start + ADDRESS_BYTES] for start in range(0, len(data), ADDRESS_BYTES))
            remainder = b"".join(recipient for recipient in recipients if recipient not in saved)
            store.execute_statement(
                "UPDATE fanouts SET recipients = ? WHERE notice_id = ?", remainder, notice_id
            )
        store.execute_statement("DELETE FROM fanouts WHERE recipients = x''")

    def _record_lost_messages(self, source: _Source, clock_offset_s: float) -> None:
        """Count the outbox rows that only an index still names. A pending text gets a failed substitute."""
        store = self._store
        for _ in range(count_omitted_rows(source.pages, "fanouts")):
            store.advance_counter(LOST_MESSAGE_COUNTER, 1)
        message_ids = _read_lost_keys(source, "sqlite_autoindex_outbox_1")
        statuses = _read_lost_keys(source, "outbox_by_status")
        recipients = _read_lost_keys(source, "outbox_texts")
        for row_id in sorted({*message_ids, *statuses}):
            message_id, recipient = message_ids.get(row_id), recipients.get(row_id)
            if message_id and store.has_outbox_message(message_id):
                continue
            store.advance_counter(LOST_MESSAGE_COUNTER, 1)
            if message_id and recipient and statuses.get(row_id) not in (b"delivered", b"received"):
                encoded = EncodedMessage(
                    message_id, LOST_MESSAGE_TEXT, self._saved_at_s, False, b"", clock_offset_s=clock_offset_s
                )
                store.add_outbox_message(encoded, recipient, encoded.created_at_s, False, None)
                store.mark_failed(message_id)


def _has_read_state_in_contacts(source: _Source) -> bool:
    return b"read_row_id" in source.pages.definitions.get(b"contacts", b"")  # Up to schema 3.


def _read_marks(source: _Source) -> dict[tuple[bytes, int], int]:
    """Return the last read row id by address and `is_shared`."""
    if not _has_read_state_in_contacts(source):
        rows = generate_rows(source.pages, "conversations")
        return {(row["address"], row["is_shared"]): row["read_row_id"] for row in rows}
    records = source.pages.generate_records("contacts", has_row_ids=False, includes_orphans=False)
    return {
        (values[0], is_shared): values[4]
        for _, classes, values in records
        for is_shared in (0, 1)
        if classes[4:5] == "i"
    }


def _read_lost_keys(source: _Source, index: str) -> dict[int, bytes]:
    """Return the first column of an index of the outbox, by row id, for the rows that were not copied."""
    return {
        values[-1]: values[0]
        for _, classes, values in source.pages.generate_records(
            index, has_row_ids=False, includes_orphans=False
        )
        if classes[0] in "bt" and classes[-1] == "i" and values[-1] not in source.row_ids["outbox"]
    }


def _is_marked(row: Row) -> bool:
    return str(row["text"]).startswith((DAMAGED_TEXT_PREFIX, DAMAGED_DETAILS_PREFIX, LOST_MESSAGE_TEXT))


def _record_time(source: _Source, table: str, row: Row) -> None:
    if not str(row["text"]).startswith((DAMAGED_DETAILS_PREFIX, LOST_MESSAGE_TEXT)):
        with suppress(TypeError):
            utc_s = row[_TIME_COLUMNS[table]]
            source.last_times_s = max(source.last_times_s, (utc_s - row["clock_offset_s"], utc_s))


def _merge_versions(earlier: Row, later: Row) -> Row:
    """Return the later version's content unless only the earlier is intact, with the better outcome."""
    merged = earlier if _is_marked(later) and not _is_marked(earlier) else later
    if "status" in merged and later["text"] != LOST_MESSAGE_TEXT:
        best = max(merged, later, earlier, key=_rank_outcome)
        merged = merged | {name: best[name] for name in _OUTCOME_COLUMNS}
    if "status" in merged:  # A row from the incident log does not know its request.
        merged = merged | {
            name: merged[name] or earlier[name] for name in ("idempotency_key", "request_hash")
        }
    elif earlier["message_id"] != later["message_id"] and not (_is_marked(earlier) or _is_marked(later)):
        # A shared row has the id of its entry in the incident log.
        merged = max(later, earlier, key=lambda row: len(row["text"] or ""))
        shared = max(merged, later, earlier, key=lambda row: row["is_to_command"])
        merged = merged | {name: shared[name] for name in ("message_id", "is_to_command")}
        merged["is_emergency"] = earlier["is_emergency"] or later["is_emergency"]
    return merged | {"row_id": earlier["row_id"]}


def _rank_outcome(row: Row) -> tuple[bool, ...]:
    return (
        row["status"] in ("delivered", "received"),
        row["signature"] is not None,
        row["status"] != "pending",
    )
