"""The message database's schema, as the sequence of its upgrades."""

from ridgemesh.messaging.model import COMMAND_RECIPIENT, EXPIRY_S_MAX
from ridgemesh.messaging.store.checksums import (
    CHECKSUM_COLUMNS_BY_TABLE,
    HAS_MESSAGE_MISMATCH_SQL,
    MESSAGE_CHECKSUM_SQL,
    format_row_checksum_sql,
    format_row_mismatch_sql,
)


def _format_checksum_triggers(table: str, *key_columns: str) -> str:
    """An update renews only a valid `row_checksum`, so that it cannot make a damaged row look intact."""
    condition = " AND ".join(f"{name} = NEW.{name}" for name in key_columns or ["row_id"])
    update = f"UPDATE {table} SET row_checksum = {format_row_checksum_sql(table)} WHERE {condition};"
    columns = ", ".join(CHECKSUM_COLUMNS_BY_TABLE[table])
    return f"""
    CREATE TRIGGER add_{table}_checksum AFTER INSERT ON {table} WHEN NEW.row_checksum IS NULL
        BEGIN {update} END;
    CREATE TRIGGER renew_{table}_checksum AFTER UPDATE OF {columns} ON {table}
        WHEN OLD.row_checksum = {format_row_checksum_sql(table, "OLD.")} BEGIN {update} END;"""


def _format_checksum_migration(table: str, *key_columns: str) -> str:
    return f"""
    ALTER TABLE {table} ADD row_checksum INTEGER;
    UPDATE {table} SET row_checksum = {format_row_checksum_sql(table)};
    {_format_checksum_triggers(table, *key_columns)}"""


def _format_checksum_backfill(table: str) -> str:
    return f"""
    UPDATE {table} SET checksum = coalesce(checksum, {MESSAGE_CHECKSUM_SQL}),
        row_checksum = coalesce(row_checksum, {format_row_checksum_sql(table)})
    WHERE checksum IS NULL OR row_checksum IS NULL;"""


_MESSAGE_COLUMNS = """
    row_id INTEGER PRIMARY KEY,
    message_id BLOB NOT NULL UNIQUE,
    text TEXT, lat REAL, lon REAL, altitude_m NUMERIC, accuracy_m NUMERIC,
    notice_kind TEXT, notice_id BLOB, fix_age_s INTEGER NOT NULL DEFAULT 0, team TEXT,
    created_at_s REAL NOT NULL,
    is_emergency INTEGER NOT NULL"""
ASSIGN_LAST_FIX_KEY = """
    UPDATE outbox SET fix_order_key = CAST(fixed_at_s * 2048 AS INT), written_at_s = created_at_s
    WHERE row_id = (
        SELECT max(row_id) FROM outbox WHERE lat IS NOT NULL AND written_at_s IS NULL
        AND (notice_kind IS NULL OR row_id IN (SELECT first_row_id FROM sent_notices))
    ) AND NOT EXISTS (SELECT 1 FROM outbox WHERE fix_order_key IS NOT NULL)"""
_IS_INTACT_SOS = (
    f"notice_kind = 'sos' AND NOT {HAS_MESSAGE_MISMATCH_SQL} AND NOT {format_row_mismatch_sql('inbox')}"
)
_CONVERSATION_ROWS = "= address AND NOT is_report AND is_shared = conversations.is_shared"
# Up to schema 5, the whole text of an SOS got a second row after a truncated copy. The last row stays,
# because SQLite would issue its id again. A shared row has the id of its entry in the incident log.
MERGE_SOS_COPIES = (
    f"""CREATE TABLE sos_copies AS SELECT * FROM (
        SELECT row_id, message_id, sender, is_to_command, is_emergency, received_at_s, clock_offset_s, (
            SELECT row_id FROM inbox WHERE {_IS_INTACT_SOS} AND notice_id = copy.notice_id
            AND +sender = copy.sender AND +row_id > copy.row_id AND text != copy.text
            AND instr(text, copy.text) = 1 ORDER BY length(text) DESC
        ) AS complete_row_id FROM (SELECT * FROM inbox WHERE {_IS_INTACT_SOS}) AS copy
    ) WHERE complete_row_id IS NOT NULL""",
    "DELETE FROM inbox WHERE row_id IN (SELECT row_id FROM sos_copies)",
    """UPDATE inbox SET message_id = copy.message_id, is_to_command = 1 FROM sos_copies AS copy
    WHERE inbox.row_id = complete_row_id AND copy.is_to_command > inbox.is_to_command""",
    """UPDATE inbox SET received_at_s = copy.received_at_s, clock_offset_s = copy.clock_offset_s,
        is_emergency = max(inbox.is_emergency, copy.is_emergency)
    FROM (SELECT *, min(row_id) FROM sos_copies GROUP BY complete_row_id) AS copy
    WHERE inbox.row_id = complete_row_id""",
    f"""UPDATE conversations SET unread_count = (
        SELECT count(*) FROM inbox WHERE sender {_CONVERSATION_ROWS} AND +row_id > read_row_id
    ) WHERE address IN (SELECT sender FROM sos_copies)""",
    f"""DELETE FROM conversations WHERE address IN (SELECT sender FROM sos_copies) AND NOT EXISTS (
        SELECT 1 FROM inbox WHERE sender {_CONVERSATION_ROWS}
        UNION ALL SELECT 1 FROM outbox WHERE recipient {_CONVERSATION_ROWS}
    )""",
    "UPDATE contacts SET position_row_id = complete_row_id FROM sos_copies WHERE position_row_id = row_id",
    "DROP TABLE sos_copies",
)
# Entry i upgrades schema version i to i + 1. Append to this list; never edit a released entry.
# Each entry must change a definition, for `is_from_later_release`. A recovery reads old rows without it.
MIGRATIONS = (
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
    # Written order, the steady clock, `command`, the incident log and the outsiders' quota. Existing rows
    # are not rewritten: their order keys follow from their times, at 2,048 keys a second.
    """
    DROP TRIGGER summarize_inbox;
    DROP TRIGGER summarize_outbox;
    DROP INDEX inbox_texts;
    DROP INDEX inbox_positions;
    DROP INDEX outbox_texts;
    DROP INDEX outbox_positions;
    ALTER TABLE inbox DROP COLUMN fixed_at_s;
    ALTER TABLE inbox ADD is_point INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE inbox ADD is_to_command INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE inbox ADD is_prompt INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE inbox ADD clock_offset_s REAL NOT NULL DEFAULT 0.0;
    ALTER TABLE inbox ADD assigned_order_key INTEGER;
    ALTER TABLE inbox ADD assigned_fix_order_key INTEGER;
    ALTER TABLE inbox ADD assigned_fixed_at_s REAL;
    ALTER TABLE inbox ADD successor_row_id INTEGER;
    ALTER TABLE inbox ADD is_report INTEGER AS (text IS NULL AND NOT is_point);
    ALTER TABLE inbox ADD list_row_id INTEGER AS (coalesce(successor_row_id, row_id));
    ALTER TABLE inbox ADD fixed_at_s REAL AS (coalesce(assigned_fixed_at_s, sent_at_s - fix_age_s));
    ALTER TABLE inbox ADD order_key INTEGER AS (coalesce(assigned_order_key, CAST(sent_at_s * 2048 AS INT)));
    ALTER TABLE inbox ADD fix_order_key INTEGER AS (
        iif(lat IS NULL OR is_point, NULL, coalesce(assigned_fix_order_key, CAST(fixed_at_s * 2048 AS INT)))
    );
    CREATE INDEX inbox_texts ON inbox (sender, order_key) WHERE NOT is_report;
    CREATE INDEX inbox_positions ON inbox (sender, fix_order_key) WHERE fix_order_key IS NOT NULL;
    CREATE INDEX inbox_written_order ON inbox (list_row_id, order_key);

    ALTER TABLE outbox ADD signer BLOB;
    ALTER TABLE outbox ADD scheme TEXT NOT NULL DEFAULT 'ed25519';
    -- The public key and the signed bytes of each other share of an aggregate signature.
    ALTER TABLE outbox ADD cosigned BLOB NOT NULL DEFAULT x'';
    ALTER TABLE outbox ADD is_point INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE outbox ADD written_at_s REAL;
    ALTER TABLE outbox ADD clock_offset_s REAL NOT NULL DEFAULT 0.0;
    ALTER TABLE outbox ADD order_key INTEGER;
    ALTER TABLE outbox ADD fix_order_key INTEGER;
    ALTER TABLE outbox ADD key_generation INTEGER;
    ALTER TABLE outbox ADD is_shared INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE outbox ADD author BLOB;  -- Set if the row came from the incident log. It is never sent.
    ALTER TABLE outbox ADD is_report INTEGER AS (text IS NULL AND NOT is_point);
    CREATE INDEX outbox_texts ON outbox (recipient) WHERE NOT is_report;
    CREATE INDEX outbox_order_keys ON outbox (order_key) WHERE order_key IS NOT NULL;
    CREATE INDEX outbox_positions ON outbox (fix_order_key) WHERE fix_order_key IS NOT NULL;
    ALTER TABLE fanouts ADD clock_offset_s REAL NOT NULL DEFAULT 0.0;

    ALTER TABLE contacts ADD heard_offset_s REAL NOT NULL DEFAULT 0.0;
    -- The last reception, by the steady clock and by the later of both ends' wall clocks.
    ALTER TABLE contacts ADD received_steady_s REAL;
    ALTER TABLE contacts ADD received_by_s REAL;
    ALTER TABLE contacts ADD is_contacted INTEGER NOT NULL DEFAULT 0;
    UPDATE contacts SET received_steady_s = heard_at_s, received_by_s = heard_at_s;
    INSERT INTO contacts (address, is_contacted) SELECT DISTINCT recipient, 1 FROM outbox WHERE is_lxmf
        ON CONFLICT DO UPDATE SET is_contacted = 1;

    CREATE TABLE clock (
        row_id INTEGER PRIMARY KEY, boot_id TEXT, boot_origin_s REAL, boot_start_s REAL, steady_s REAL
    );
    CREATE TABLE command_keys (sender BLOB PRIMARY KEY, generation INTEGER, key BLOB) WITHOUT ROWID;
    CREATE TABLE incident_log (
        row_id INTEGER PRIMARY KEY, key BLOB NOT NULL UNIQUE, digest INTEGER NOT NULL, body BLOB NOT NULL
    );
    CREATE INDEX incident_log_digests ON incident_log (digest);
    CREATE TABLE outsider_usage (
        period INTEGER, account BLOB, used_bytes INTEGER, PRIMARY KEY (period, account)
    ) WITHOUT ROWID;

    CREATE TRIGGER summarize_inbox AFTER INSERT ON inbox BEGIN
        INSERT INTO urgent_messages SELECT NEW.row_id
            WHERE NEW.notice_kind = 'callout' OR NEW.is_emergency AND NEW.notice_kind IS NULL;
        INSERT OR IGNORE INTO contacts (address) VALUES (NEW.sender);
        UPDATE contacts SET
            received_steady_s = NEW.received_at_s - NEW.clock_offset_s,
            received_by_s = max(NEW.received_at_s, NEW.created_at_s)
        WHERE address = NEW.sender AND NOT (  -- The incident log also adds earlier receptions.
            NEW.is_to_command AND coalesce(received_steady_s > NEW.received_at_s - NEW.clock_offset_s, 0)
        );
        UPDATE contacts SET
            active_at_s = iif(
                NEW.is_report OR NEW.is_to_command AND active_at_s > NEW.received_at_s - NEW.clock_offset_s,
                active_at_s,
                NEW.received_at_s - NEW.clock_offset_s
            ),
            unread_count = unread_count + (NOT NEW.is_report),
            position_row_id = (
                SELECT row_id FROM inbox WHERE sender = NEW.sender AND fix_order_key IS NOT NULL
                ORDER BY fix_order_key DESC, row_id DESC LIMIT 1
            )
        WHERE address = NEW.sender;
        UPDATE contacts SET
            heard_at_s = iif(NEW.is_prompt, NEW.received_at_s, NEW.sent_at_s),
            heard_offset_s = NEW.clock_offset_s
        WHERE address = NEW.sender AND (
            heard_at_s IS NULL OR NEW.is_prompt
            OR heard_at_s - heard_offset_s < NEW.sent_at_s - NEW.clock_offset_s
        );
    END;
    CREATE TRIGGER summarize_outbox AFTER INSERT ON outbox WHEN NOT NEW.is_report BEGIN
        INSERT INTO contacts (address, active_at_s)
            SELECT NEW.recipient, NEW.created_at_s - NEW.clock_offset_s
            WHERE coalesce(NEW.notice_kind, '') NOT IN ('group', 'callout')
            ON CONFLICT DO UPDATE SET active_at_s = excluded.active_at_s
            WHERE NEW.author IS NULL OR coalesce(active_at_s, 0) < excluded.active_at_s;
        INSERT OR IGNORE INTO sent_notices
            SELECT NEW.row_id, NEW.notice_kind, NEW.notice_id WHERE NEW.notice_kind IS NOT NULL;
    END;
    CREATE TRIGGER mark_contacted AFTER INSERT ON outbox WHEN NEW.is_lxmf BEGIN
        INSERT INTO contacts (address, is_contacted) VALUES (NEW.recipient, 1)
            ON CONFLICT DO UPDATE SET is_contacted = 1;
    END;
    """,
    # Call-out answers, teams of the day, and `command` as one party. A peer has one conversation that is
    # shared with `command`, and one that is not.
    f"""
    ALTER TABLE inbox ADD arrival_delay_s INTEGER;
    ALTER TABLE outbox ADD arrival_delay_s INTEGER;
    ALTER TABLE inbox ADD members BLOB NOT NULL DEFAULT x'';
    ALTER TABLE outbox ADD members BLOB NOT NULL DEFAULT x'';

    DROP TRIGGER summarize_inbox;
    DROP TRIGGER summarize_outbox;
    DROP TABLE command_keys;
    DROP INDEX outbox_texts;
    CREATE INDEX outbox_texts ON outbox (recipient, coalesce(order_key, 0)) WHERE NOT is_report;
    UPDATE outbox SET is_shared = 1 WHERE recipient = x'{COMMAND_RECIPIENT.hex()}' AND NOT is_shared;
    UPDATE outbox SET key_generation = 0 WHERE author IS NOT NULL;
    ALTER TABLE inbox ADD author BLOB;  -- Set if the sender is `command`.
    ALTER TABLE inbox ADD is_shared INTEGER AS (is_to_command OR author IS NOT NULL);

    CREATE TABLE conversations (
        address BLOB NOT NULL,
        is_shared INTEGER NOT NULL,
        active_at_s REAL NOT NULL,  -- Steady time of the newest message, except sent group messages.
        read_row_id INTEGER NOT NULL DEFAULT 0,
        unread_count INTEGER NOT NULL DEFAULT 0,
        PRIMARY KEY (address, is_shared)
    ) WITHOUT ROWID;
    INSERT INTO conversations SELECT peer, is_shared, max(time_s), coalesce(read_row_id, 0),
        total(row_id > coalesce(read_row_id, 0))
    FROM (
        SELECT sender AS peer, is_shared, received_at_s - clock_offset_s AS time_s, row_id
            FROM inbox WHERE NOT is_report
        UNION ALL SELECT recipient, is_shared, created_at_s - clock_offset_s, 0
            FROM outbox WHERE NOT is_report AND coalesce(notice_kind, '') NOT IN ('group', 'callout')
    ) LEFT JOIN contacts ON address = peer GROUP BY peer, is_shared;
    CREATE TABLE new_contacts (
        address BLOB PRIMARY KEY,
        heard_at_s REAL,  -- Creation of the newest message from the address.
        heard_offset_s REAL NOT NULL DEFAULT 0.0,
        received_steady_s REAL,  -- The last reception, by the steady clock,
        received_by_s REAL,  -- and by the later of both ends' wall clocks.
        confirmed_at_s REAL,  -- The newest other sign of a member, such as a proof.
        confirmed_offset_s REAL NOT NULL DEFAULT 0.0,
        position_row_id INTEGER,
        is_contacted INTEGER NOT NULL DEFAULT 0
    ) WITHOUT ROWID;
    INSERT INTO new_contacts SELECT address, heard_at_s, heard_offset_s, received_steady_s, received_by_s,
        NULL, 0.0, position_row_id, is_contacted FROM contacts;
    DROP TRIGGER mark_contacted;
    DROP TABLE contacts;
    ALTER TABLE new_contacts RENAME TO contacts;

    CREATE TRIGGER summarize_inbox AFTER INSERT ON inbox BEGIN
        INSERT INTO urgent_messages SELECT NEW.row_id
            WHERE NEW.notice_kind = 'callout' OR NEW.is_emergency AND NEW.notice_kind IS NULL;
        INSERT INTO conversations (address, is_shared, active_at_s, unread_count)
            SELECT NEW.sender, NEW.is_shared, NEW.received_at_s - NEW.clock_offset_s, 1
            WHERE NOT NEW.is_report
            ON CONFLICT DO UPDATE SET
                active_at_s = max(excluded.active_at_s, iif(NEW.is_to_command, active_at_s, 0)),
                unread_count = unread_count + 1;
        INSERT OR IGNORE INTO contacts (address) VALUES (NEW.sender);
        UPDATE contacts SET
            received_steady_s = NEW.received_at_s - NEW.clock_offset_s,
            received_by_s = max(NEW.received_at_s, NEW.created_at_s)
        WHERE address = NEW.sender AND NOT (  -- The incident log also adds earlier receptions.
            NEW.is_to_command AND coalesce(received_steady_s > NEW.received_at_s - NEW.clock_offset_s, 0)
        );
        UPDATE contacts SET position_row_id = (
            SELECT row_id FROM inbox WHERE sender = NEW.sender AND fix_order_key IS NOT NULL
            ORDER BY fix_order_key DESC, row_id DESC LIMIT 1
        ) WHERE address = NEW.sender;
        UPDATE contacts SET
            heard_at_s = iif(NEW.is_prompt, NEW.received_at_s, NEW.sent_at_s),
            heard_offset_s = NEW.clock_offset_s
        WHERE address = NEW.sender AND (
            heard_at_s IS NULL OR NEW.is_prompt
            OR heard_at_s - heard_offset_s < NEW.sent_at_s - NEW.clock_offset_s
        );
    END;
    CREATE TRIGGER summarize_outbox AFTER INSERT ON outbox WHEN NOT NEW.is_report BEGIN
        INSERT INTO conversations (address, is_shared, active_at_s)
            SELECT NEW.recipient, NEW.is_shared, NEW.created_at_s - NEW.clock_offset_s
            WHERE coalesce(NEW.notice_kind, '') NOT IN ('group', 'callout')
            ON CONFLICT DO UPDATE SET active_at_s = excluded.active_at_s
            WHERE NEW.author IS NULL OR active_at_s < excluded.active_at_s;
        INSERT OR IGNORE INTO sent_notices
            SELECT NEW.row_id, NEW.notice_kind, NEW.notice_id WHERE NEW.notice_kind IS NOT NULL;
    END;
    CREATE TRIGGER mark_contacted AFTER INSERT ON outbox WHEN NEW.is_lxmf BEGIN
        INSERT INTO contacts (address, is_contacted) VALUES (NEW.recipient, 1)
            ON CONFLICT DO UPDATE SET is_contacted = 1;
    END;
    CREATE TABLE incidents (
        incident_id BLOB PRIMARY KEY, name TEXT NOT NULL, opened_at_s REAL NOT NULL, opened_by BLOB NOT NULL,
        closed_at_s REAL, closed_by BLOB, archived_at_s REAL
    ) WITHOUT ROWID;
    -- Schema 3 gave no key to the last own fix from schema 2. A resent SOS has an old one, and is skipped.
    {ASSIGN_LAST_FIX_KEY};
    """,
    # Checksums. Only existing texts get one, because rewriting every row would need as much free space again.
    f"""
    ALTER TABLE inbox ADD checksum INTEGER;
    ALTER TABLE outbox ADD checksum INTEGER;
    ALTER TABLE incident_log ADD checksum INTEGER;
    UPDATE inbox SET checksum = {MESSAGE_CHECKSUM_SQL} WHERE text IS NOT NULL;
    UPDATE outbox SET checksum = {MESSAGE_CHECKSUM_SQL} WHERE text IS NOT NULL;
    """,
    # Checksums of the other columns, the identity of a request, and the sources of a member's last contact.
    f"""
    ALTER TABLE inbox ADD row_checksum INTEGER;
    ALTER TABLE inbox ADD is_replicated INTEGER NOT NULL DEFAULT 0;  -- It is from another coordinator's log.
    ALTER TABLE outbox ADD row_checksum INTEGER;
    ALTER TABLE outbox ADD request_hash BLOB;
    ALTER TABLE outbox ADD command_salt BLOB;
    ALTER TABLE clock ADD row_checksum INTEGER;
    -- Each member's newest contact in the other coordinators' log entries.
    CREATE TABLE logged_contacts (
        address BLOB PRIMARY KEY,
        heard_at_s REAL NOT NULL, merged_at_s REAL NOT NULL, merged_offset_s REAL NOT NULL
    ) WITHOUT ROWID;
    DROP TRIGGER summarize_inbox;
    CREATE TRIGGER summarize_inbox AFTER INSERT ON inbox BEGIN
        INSERT INTO urgent_messages SELECT NEW.row_id
            WHERE NEW.notice_kind = 'callout' OR NEW.is_emergency AND NEW.notice_kind IS NULL;
        INSERT INTO conversations (address, is_shared, active_at_s, unread_count)
            SELECT NEW.sender, NEW.is_shared, NEW.received_at_s - NEW.clock_offset_s, 1
            WHERE NOT NEW.is_report
            ON CONFLICT DO UPDATE SET
                active_at_s = max(excluded.active_at_s, iif(NEW.is_to_command, active_at_s, 0)),
                unread_count = unread_count + 1;
        INSERT OR IGNORE INTO contacts (address) VALUES (NEW.sender);
        UPDATE contacts SET
            received_steady_s = NEW.received_at_s - NEW.clock_offset_s,
            received_by_s = max(NEW.received_at_s, NEW.created_at_s)
        WHERE address = NEW.sender AND NOT (  -- The incident log also adds earlier receptions.
            NEW.is_to_command AND coalesce(received_steady_s > NEW.received_at_s - NEW.clock_offset_s, 0)
        );
        UPDATE contacts SET position_row_id = (
            SELECT row_id FROM inbox WHERE sender = NEW.sender AND fix_order_key IS NOT NULL
            ORDER BY fix_order_key DESC, row_id DESC LIMIT 1
        ) WHERE address = NEW.sender;
        UPDATE contacts SET heard_at_s = NEW.received_at_s, heard_offset_s = NEW.clock_offset_s
        WHERE address = NEW.sender AND NOT NEW.is_replicated;
    END;
    {_format_checksum_triggers("inbox")}
    {_format_checksum_triggers("outbox")}
    """,
    # Checksums for every table, and for the rows of earlier schemas. One row for each SOS.
    f"""
    DROP TRIGGER summarize_inbox;
    DROP TRIGGER summarize_outbox;
    {_format_checksum_backfill("inbox")}
    {_format_checksum_backfill("outbox")}
    UPDATE incident_log SET checksum = crc32(CAST(body AS BLOB)) WHERE checksum IS NULL;
    {"; ".join(MERGE_SOS_COPIES)};
    {_format_checksum_migration("contacts", "address")}
    {_format_checksum_migration("conversations", "address", "is_shared")}
    {_format_checksum_migration("counters", "name")}
    {_format_checksum_migration("fanouts", "rowid")}
    {_format_checksum_migration("incidents", "incident_id")}
    {_format_checksum_migration("logged_contacts", "address")}
    {_format_checksum_migration("lxmf_attempts", "packet_hash")}
    {_format_checksum_migration("outsider_usage", "period", "account")}
    {_format_checksum_migration("peers", "address")}
    {_format_checksum_migration("sent_notices", "first_row_id")}
    {_format_checksum_migration("urgent_messages")}
    CREATE TRIGGER summarize_inbox AFTER INSERT ON inbox BEGIN
        INSERT INTO urgent_messages (row_id) SELECT NEW.row_id
            WHERE NEW.notice_kind = 'callout' OR NEW.is_emergency AND NEW.notice_kind IS NULL;
        INSERT INTO conversations (address, is_shared, active_at_s, unread_count)
            SELECT NEW.sender, NEW.is_shared, NEW.received_at_s - NEW.clock_offset_s, 1
            WHERE NOT NEW.is_report
            ON CONFLICT DO UPDATE SET
                active_at_s = max(excluded.active_at_s, iif(NEW.is_to_command, active_at_s, 0)),
                unread_count = unread_count + 1;
        INSERT OR IGNORE INTO contacts (address) VALUES (NEW.sender);
        UPDATE contacts SET
            received_steady_s = NEW.received_at_s - NEW.clock_offset_s,
            received_by_s = max(NEW.received_at_s, NEW.created_at_s)
        WHERE address = NEW.sender AND NOT (  -- The incident log also adds earlier receptions.
            NEW.is_to_command AND coalesce(received_steady_s > NEW.received_at_s - NEW.clock_offset_s, 0)
        );
        UPDATE contacts SET
            heard_at_s = iif(NEW.is_replicated, heard_at_s, NEW.received_at_s),
            heard_offset_s = iif(NEW.is_replicated, heard_offset_s, NEW.clock_offset_s),
            position_row_id = (
                SELECT row_id FROM inbox WHERE sender = NEW.sender AND fix_order_key IS NOT NULL
                ORDER BY fix_order_key DESC, row_id DESC LIMIT 1
            )
        WHERE address = NEW.sender;
    END;
    CREATE TRIGGER summarize_outbox AFTER INSERT ON outbox WHEN NOT NEW.is_report BEGIN
        INSERT INTO conversations (address, is_shared, active_at_s)
            SELECT NEW.recipient, NEW.is_shared, NEW.created_at_s - NEW.clock_offset_s
            WHERE coalesce(NEW.notice_kind, '') NOT IN ('group', 'callout')
            ON CONFLICT DO UPDATE SET active_at_s = excluded.active_at_s
            WHERE NEW.author IS NULL OR active_at_s < excluded.active_at_s;
        INSERT OR IGNORE INTO sent_notices (first_row_id, notice_kind, notice_id)
            SELECT NEW.row_id, NEW.notice_kind, NEW.notice_id WHERE NEW.notice_kind IS NOT NULL;
    END;
    """,
    # Typed payloads and versioned records. `upgrade_schema` then merges the saved notices into the records.
    f"""
    ALTER TABLE inbox ADD payload_type INTEGER;
    ALTER TABLE inbox ADD payload BLOB;
    ALTER TABLE outbox ADD payload_type INTEGER;
    ALTER TABLE outbox ADD payload BLOB;
    CREATE TABLE records (
        kind INTEGER NOT NULL, holder BLOB NOT NULL, key BLOB NOT NULL, body BLOB NOT NULL,
        row_checksum INTEGER
    );
    CREATE INDEX records_by_key ON records (kind, key, holder);
    {_format_checksum_triggers("records", "rowid")}
    """,
    # The streams of the incident log, which are derived data. Some databases of schema 8 have these tables.
    """
    DROP TABLE IF EXISTS log_streams;
    DROP TABLE IF EXISTS stream_entries;
    CREATE TABLE log_streams (
        stream_number INTEGER PRIMARY KEY, stream_id BLOB NOT NULL, bounds BLOB NOT NULL, checksum INTEGER
    );
    -- `body` is NULL unless the row has another coordinator's version of the entry.
    CREATE TABLE stream_entries (
        stream_number INTEGER, sequence INTEGER, row_id INTEGER, body BLOB, checksum INTEGER,
        PRIMARY KEY (stream_number, sequence)
    ) WITHOUT ROWID;
    """,
    # This index is unused, and costs a page write for each entry.
    """
    DROP INDEX IF EXISTS incident_log_digests;
    """,
)
