"""Detection of damage in a message database: in its pages, its schema, or the values of a row."""

import sqlite3
from collections.abc import Callable, Mapping
from contextlib import closing
from functools import cache, lru_cache

from ridgemesh.backbone.lxmf import parse_message
from ridgemesh.backbone.serialization import unpack_value
from ridgemesh.core.errors import StorageError
from ridgemesh.messaging.delivery.records import ORDER_KEY_COUNT, parse_message_record
from ridgemesh.messaging.model import Content
from ridgemesh.messaging.store.checksums import (
    AUXILIARY_CHECKSUM_COLUMNS,
    HAS_CLOCK_MISMATCH_SQL,
    HAS_LOG_MISMATCH_SQL,
    HAS_MESSAGE_MISMATCH_SQL,
    format_row_mismatch_sql,
    register_checksum_functions,
)
from ridgemesh.messaging.store.conversations import list_conversations, list_urgent_messages
from ridgemesh.messaging.store.database import (
    SCHEMA_VERSION,
    has_baseline_inbox,
    open_database,
    read_schema_version,
)
from ridgemesh.messaging.store.messages import (
    DAMAGED_TEXT_PREFIX,
    DamagedRowError,
    MessageStore,
    is_corruption,
)

_UNDEFERRED_PAGE_COUNT_MAX = 1024  # Checking all of them takes about 0.3 s.
_CONVERSATION_COUNT_MAX = 1000
_IS_VALID_POSITION = (
    "text IS NULL AND notice_kind IS NULL AND abs(lat) <= 90 AND abs(lon) <= 180"
    " AND abs(altitude_m) <= 1e6 AND accuracy_m BETWEEN 0 AND 1e6"
)
# Nearly all rows are positions, which SQL can check much faster than the store can parse them.
_IS_VALID_WITHOUT_PARSING = {
    "inbox": _IS_VALID_POSITION,
    "outbox": f"{_IS_VALID_POSITION} AND status = 'delivered' AND scheme IN ('ed25519', 'bls12381')",
}
_NEWEST_ROW_COUNT = 200
# The rows that a node acts on when it starts: pending records, alerts, and the latest times and order keys.
_WORKING_ROWS = {
    table: f"row_id IN (SELECT * FROM (SELECT row_id FROM {table} ORDER BY 1 DESC LIMIT {_NEWEST_ROW_COUNT})"
    f" UNION ALL SELECT row_id FROM {table} WHERE {condition})"
    for table, condition in {
        "inbox": "notice_kind IN ('sos', 'sos_ack', 'sos_cancel', 'sos_close', 'sos_open')",
        "outbox": "status = 'pending'"
        " OR order_key = (SELECT max(order_key) FROM outbox WHERE order_key IS NOT NULL)"
        " OR fix_order_key = (SELECT max(fix_order_key) FROM outbox WHERE fix_order_key IS NOT NULL)",
        "incident_log": "0",
    }.items()
} | {"stream_entries": "0"}


def _find_damaged_definitions(actual: Mapping[bytes, bytes], schema_version: int) -> dict[bytes, bytes]:
    """Return the SQL, by name, of each object of `schema_version` that `actual` lacks or has altered."""
    return {
        name: sql
        for name, sql in _get_expected_definitions(schema_version).items()
        if sql.split() != actual.get(name, b"").split()
    }


@cache
def _get_expected_definitions(schema_version: int) -> dict[bytes, bytes]:
    with closing(open_database(":memory:", schema_version)) as database:
        return _read_definitions(database)


def _read_definitions(database: sqlite3.Connection) -> dict[bytes, bytes]:
    query = "SELECT CAST(name AS BLOB), CAST(sql AS BLOB) FROM sqlite_master WHERE sql IS NOT NULL"
    return dict(database.execute(query))


def is_from_later_release(version: int, definitions: Mapping[bytes, bytes]) -> bool:
    """Every migration changes a definition, so without such a change, one bit of `version` has flipped."""
    return version > SCHEMA_VERSION and not any(
        (version ^ known).bit_count() == 1
        and definitions.keys() == _get_expected_definitions(known).keys()
        and not _find_damaged_definitions(definitions, known)
        for known in range(1, SCHEMA_VERSION + 1)
    )


def has_structural_damage(database: sqlite3.Connection) -> bool:
    """Check the pages, indexes and schema of any version. A later release's database counts as intact."""
    try:
        version, definitions = read_schema_version(database), _read_definitions(database)
        if version > SCHEMA_VERSION:
            return not is_from_later_release(version, definitions)
        rebuilt_names = {b"inbox", b"summarize_inbox"} if has_baseline_inbox(database) else set()
        return (
            database.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]
            or (version <= 0 and bool(definitions))
            or bool(_find_damaged_definitions(definitions, version).keys() - rebuilt_names)
        )
    except (sqlite3.Error, UnicodeDecodeError) as error:
        if not is_damage(error):
            raise
        return True


def can_defer_check(database: sqlite3.Connection) -> bool:
    """Return whether a node may start while another process checks the whole of `database`.

    That requires a large file that needs no upgrade, and whose schema, free list, small tables and
    `_WORKING_ROWS` are intact. The store verifies the checksum of any other row that it reads.
    """
    try:
        register_checksum_functions(database)
        return (
            read_schema_version(database) == SCHEMA_VERSION
            and database.execute("PRAGMA page_count").fetchone()[0] > _UNDEFERRED_PAGE_COUNT_MAX
            and database.execute("PRAGMA locking_mode").fetchall() == [("normal",)]
            and not _find_damaged_definitions(_read_definitions(database), SCHEMA_VERSION)
            and database.execute("PRAGMA quick_check(sqlite_master)").fetchall() == [("ok",)]
            and not has_invalid_rows(database, _WORKING_ROWS)
        )
    except (sqlite3.Error, UnicodeDecodeError):
        return False


def is_damage(error: Exception) -> bool:
    """Return whether `error` follows from the file or its sectors, and not from a full disk or a lock."""
    if isinstance(error, StorageError):
        cause = error.__cause__
        return isinstance(error, DamagedRowError) or (isinstance(cause, Exception) and is_damage(cause))
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR)  # A decoding error has none.
    is_invalid_value = code & 0xFF in (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_TOOBIG)
    return is_corruption(error) or is_invalid_value or code == sqlite3.SQLITE_IOERR_READ


def create_message_check(database: sqlite3.Connection) -> Callable[[str, int], bool]:
    """Return a function of a table and a row id that tells whether that message is readable and unaltered."""
    queries = {
        table: _format_message_query(database, table, "row_id = ?") for table in _IS_VALID_WITHOUT_PARSING
    }
    return lambda table, row_id: _are_messages_valid(database, table, queries[table], row_id)


def _format_message_query(database: sqlite3.Connection, table: str, condition: str) -> str:
    """Return the query for the rows of `condition` that SQL alone does not find valid."""
    is_intact = f"{_format_type_check(database, table)} AND NOT {HAS_MESSAGE_MISMATCH_SQL}"
    is_intact += f" AND NOT {format_row_mismatch_sql(table)}"
    if table == "outbox":  # New keys continue from the greatest.
        is_intact += f" AND max(coalesce(order_key, 0), coalesce(fix_order_key, 0)) < {ORDER_KEY_COUNT}"
    return (
        f"SELECT row_id, {is_intact} AS is_intact FROM {table}"
        f" WHERE {condition} AND NOT (coalesce({_IS_VALID_WITHOUT_PARSING[table]}, 0) AND is_intact)"
    )


def _are_messages_valid(database: sqlite3.Connection, table: str, query: str, *parameters: object) -> bool:
    store, rows = MessageStore(database), database.execute(query, parameters)
    return all(is_intact and _can_parse_message(store, table, row_id) for row_id, is_intact in rows)


def has_invalid_rows(database: sqlite3.Connection, conditions: Mapping[str, str] = {}) -> bool:
    """Check the values in every table, or in the rows that match its SQL in `conditions`.

    The schema is current.
    """
    try:
        clauses = list_mistyped_row_clauses(database, conditions)
        clauses.append(
            f"FROM incident_log WHERE {conditions.get('incident_log', 1)} AND {HAS_LOG_MISMATCH_SQL}"
        )
        clauses += (
            f"FROM {name} WHERE {format_row_mismatch_sql(name)}" for name in AUXILIARY_CHECKSUM_COLUMNS
        )
        has_invalid_row = any(database.execute(f"SELECT 1 {clause}").fetchall() for clause in clauses)
        if has_invalid_row or not all(
            _are_messages_valid(
                database, table, _format_message_query(database, table, conditions.get(table, "1"))
            )
            for table in _IS_VALID_WITHOUT_PARSING
        ):
            return True
        list_conversations(MessageStore(database), limit=_CONVERSATION_COUNT_MAX)
        list_urgent_messages(MessageStore(database))
        return False
    except (IndexError, TypeError, ValueError):  # A summary names a message that is missing or invalid.
        return True
    except (sqlite3.Error, StorageError) as error:
        if not is_damage(error):
            raise
        return True


def list_mistyped_row_clauses(database: sqlite3.Connection, conditions: Mapping[str, str] = {}) -> list[str]:
    """Return FROM and WHERE clauses for the invalid rows of each table but the inbox and outbox."""
    return [
        f"FROM {table} WHERE {conditions.get(table, 1)} AND NOT ({_format_type_check(database, table)})"
        for table in list_tables(database)
        if table not in _IS_VALID_WITHOUT_PARSING
    ] + [f"FROM clock WHERE {HAS_CLOCK_MISMATCH_SQL}"]


def list_tables(database: sqlite3.Connection) -> list[str]:
    query = "SELECT name FROM sqlite_master WHERE type = 'table' AND name NOT LIKE 'sqlite%' ORDER BY rowid"
    return [name for (name,) in database.execute(query)]


def _format_type_check(database: sqlite3.Connection, table: str) -> str:
    """Return an SQL condition on the columns that hold text or bytes. A number may be of either class."""
    conditions = [
        f"typeof({name}) IN ('null', '{kind.lower()}')"
        if kind in ("TEXT", "BLOB")
        else f"typeof({name}) NOT IN ('text', 'blob')"
        for name, kind in database.execute("SELECT name, type FROM pragma_table_info(?)", (table,))
        if kind
    ]
    return " AND ".join(conditions) or "1"


@lru_cache(1)  # The copies of a group message are consecutive.
def _has_content(plaintext: bytes, content: Content) -> bool:
    """A flipped bit in a compressed record would be sent, and shown, as a different but authentic text."""
    is_content_salvaged = any(
        mark in str(content) for mark in (DAMAGED_TEXT_PREFIX, "\N{REPLACEMENT CHARACTER}")
    )
    return is_content_salvaged or parse_message_record(plaintext).content == content


def _can_parse_message(store: MessageStore, table: str, row_id: int) -> bool:
    select_messages = store.select_inbox if table == "inbox" else store.select_outbox
    query = "SELECT plaintext, is_lxmf FROM outbox WHERE row_id = ? AND status = 'pending'"
    try:
        messages = select_messages("WHERE row_id = ?", row_id)
        for plaintext, is_lxmf in store.execute_statement(query, row_id) if table == "outbox" else ():
            if is_lxmf:
                list(map(parse_message, unpack_value(plaintext)[1]))
            elif plaintext and not _has_content(plaintext, messages[0].content):
                return False
    except StorageError as error:
        if not is_damage(error):
            raise
        return False
    except Exception:  # A flipped bit can make a parser fail in any way.
        return False
    return any(message.content is not None for message in messages)
