"""The message database's schema and its upgrades."""

import os
import sqlite3
from contextlib import suppress
from os import PathLike

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.messaging.model import EXPIRY_S_MAX

_MESSAGE_COLUMNS = """
    row_id INTEGER PRIMARY KEY,
    message_id BLOB NOT NULL UNIQUE,
    text TEXT, lat REAL, lon REAL, altitude_m NUMERIC, accuracy_m NUMERIC,
    notice_kind TEXT, notice_id BLOB, fix_age_s INTEGER NOT NULL DEFAULT 0, team TEXT,
    created_at_s REAL NOT NULL,
    is_emergency INTEGER NOT NULL"""
# Entry i upgrades schema version i to i + 1. Append to this list; never edit a released entry.
_MIGRATIONS = (
    f"""
    CREATE TABLE inbox (
        {_MESSAGE_COLUMNS},
        sender BLOB NOT NULL,
        received_at_s REAL NOT NULL,
        -- No message is retried for longer than this, so a greater age means that a clock is wrong.
        sent_at_s REAL AS (
            iif(received_at_s - created_at_s BETWEEN 0 AND {EXPIRY_S_MAX}, created_at_s, received_at_s)
        ),
        fixed_at_s REAL AS (sent_at_s - fix_age_s)
    );
    CREATE INDEX inbox_by_sender ON inbox (sender);
    CREATE INDEX inbox_texts ON inbox (sender) WHERE text IS NOT NULL;
    CREATE INDEX inbox_positions ON inbox (sender, fixed_at_s) WHERE lat IS NOT NULL;
    CREATE INDEX inbox_notices ON inbox (notice_kind, notice_id) WHERE notice_kind IS NOT NULL;
    CREATE TABLE outbox (
        {_MESSAGE_COLUMNS},
        recipient BLOB NOT NULL,
        expires_at_s REAL NOT NULL,
        is_lxmf INTEGER NOT NULL,
        plaintext BLOB,
        idempotency_key TEXT,
        status TEXT NOT NULL DEFAULT 'pending',
        proven_at_s REAL, signature BLOB, signed_bytes BLOB, public_key BLOB,
        fixed_at_s REAL AS (created_at_s - fix_age_s)
    );
    CREATE INDEX outbox_by_recipient ON outbox (recipient);
    CREATE INDEX outbox_texts ON outbox (recipient) WHERE text IS NOT NULL;
    CREATE INDEX outbox_positions ON outbox (row_id) WHERE lat IS NOT NULL;
    CREATE INDEX outbox_notices ON outbox (notice_kind, notice_id, recipient, proven_at_s)
        WHERE notice_kind IS NOT NULL;
    CREATE INDEX outbox_by_status ON outbox (status);
    CREATE INDEX outbox_unproven ON outbox (message_id) WHERE signature IS NULL;
    CREATE UNIQUE INDEX outbox_by_key ON outbox (idempotency_key) WHERE idempotency_key IS NOT NULL;
    CREATE TABLE peers (
        address BLOB PRIMARY KEY,
        public_key BLOB NOT NULL,
        ratchet BLOB,
        emitted_at_s INTEGER NOT NULL,
        fetched_at_s REAL NOT NULL,
        token_mode INTEGER,
        display_name TEXT,
        stamp_cost INTEGER NOT NULL
    ) WITHOUT ROWID;
    CREATE TABLE lxmf_attempts (
        packet_hash BLOB PRIMARY KEY,
        message_id BLOB NOT NULL,
        token_mode INTEGER,
        remaining_part_count INTEGER NOT NULL
    ) WITHOUT ROWID;
    CREATE INDEX lxmf_attempts_by_message ON lxmf_attempts (message_id);
    CREATE TABLE counters (name TEXT PRIMARY KEY, value INTEGER NOT NULL) WITHOUT ROWID;
    CREATE TRIGGER delete_proven_attempts AFTER UPDATE OF signature ON outbox BEGIN
        DELETE FROM lxmf_attempts WHERE message_id = NEW.message_id;
    END;

    -- Triggers keep these summaries in the same commit as the messages.
    CREATE TABLE contacts (
        address BLOB PRIMARY KEY,
        heard_at_s REAL,  -- Creation of the newest message from the address.
        active_at_s REAL,  -- The newest text or notice in either direction, except sent group messages.
        position_row_id INTEGER,
        read_row_id INTEGER NOT NULL DEFAULT 0,
        unread_count INTEGER NOT NULL DEFAULT 0
    ) WITHOUT ROWID;
    CREATE TABLE sent_notices (
        first_row_id INTEGER PRIMARY KEY, notice_kind TEXT, notice_id BLOB, UNIQUE (notice_id, notice_kind)
    );
    CREATE TABLE urgent_messages (row_id INTEGER PRIMARY KEY);  -- Inbox rows that await a person.
    CREATE TRIGGER summarize_inbox AFTER INSERT ON inbox BEGIN
        INSERT INTO urgent_messages SELECT NEW.row_id
            WHERE NEW.notice_kind = 'callout' OR NEW.is_emergency AND NEW.notice_kind IS NULL;
        INSERT OR IGNORE INTO contacts (address) VALUES (NEW.sender);
        UPDATE contacts SET
            heard_at_s = max(coalesce(heard_at_s, 0), NEW.sent_at_s),
            active_at_s = iif(NEW.text IS NULL, active_at_s, NEW.received_at_s),
            unread_count = unread_count + (NEW.text IS NOT NULL),
            position_row_id = (
                SELECT row_id FROM inbox WHERE sender = NEW.sender AND lat IS NOT NULL
                ORDER BY fixed_at_s DESC, row_id DESC LIMIT 1
            )
        WHERE address = NEW.sender;
    END;
    CREATE TRIGGER summarize_outbox AFTER INSERT ON outbox WHEN NEW.text IS NOT NULL BEGIN
        INSERT INTO contacts (address, active_at_s) SELECT NEW.recipient, NEW.created_at_s
            WHERE coalesce(NEW.notice_kind, '') NOT IN ('group', 'callout')
            ON CONFLICT DO UPDATE SET active_at_s = NEW.created_at_s;
        INSERT OR IGNORE INTO sent_notices
            SELECT NEW.row_id, NEW.notice_kind, NEW.notice_id WHERE NEW.notice_kind IS NOT NULL;
    END;
    """,
    # Each index with random keys costs a group message one page write per member (journal/large-groups.md).
    """
    DROP INDEX inbox_by_sender;
    DROP INDEX outbox_by_recipient;
    DROP INDEX outbox_unproven;
    CREATE INDEX outbox_unproven_failures ON outbox (message_id, recipient)
        WHERE status = 'failed' AND signature IS NULL AND NOT is_lxmf;
    CREATE INDEX inbox_emergencies ON inbox (row_id) WHERE is_emergency;
    CREATE TABLE fanouts (
        notice_id BLOB NOT NULL,
        plaintext BLOB NOT NULL,
        recipients BLOB NOT NULL,  -- The concatenated addresses that have no outbox row yet.
        created_at_s REAL NOT NULL,
        expiry_s REAL NOT NULL
    );
    """,
)
SCHEMA_VERSION = len(_MIGRATIONS)


def open_database(path: str | PathLike[str]) -> sqlite3.Connection:
    """Open or create the message database at `path` (or ":memory:") and upgrade its schema."""
    try:
        # A killed process can leave a commit that is readable but unsynced. Its duplicate would get a proof.
        with suppress(FileNotFoundError), open(f"{path}-wal", "rb") as log_file:
            os.fsync(log_file.fileno())
        database = sqlite3.connect(path, isolation_level=None)
        try:
            _prepare_database(database, path)
        except BaseException:
            database.close()
            raise
    except (sqlite3.Error, OSError) as error:
        raise StorageError(f"cannot open message database {path}: {error}") from error
    return database


def _prepare_database(database: sqlite3.Connection, path: str | PathLike[str]) -> None:
    (version,) = database.execute("PRAGMA user_version").fetchone()
    if version > SCHEMA_VERSION:
        raise InputError(f"{path} has schema version {version}; this release reads up to {SCHEMA_VERSION}")
    database.executescript("PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; PRAGMA cache_size=-512;")
    for next_version, script in enumerate(_MIGRATIONS[version:], version + 1):
        database.executescript(f"BEGIN IMMEDIATE; {script} PRAGMA user_version={next_version}; COMMIT;")
