"""Selects the shared messages that define the current state, for a checkpoint of the incident log."""

from collections.abc import Iterator

from ridgemesh.messaging.model import GROUP_NOTICE_KINDS
from ridgemesh.messaging.store.messages import MessageStore

_RECENT_TEXT_COUNT = 100

_GROUP_KINDS = ", ".join(repr(kind.value) for kind in GROUP_NOTICE_KINDS)
_SHARED_NOTICES = """
    SELECT notice_id, notice_kind, message_id, received_at_s AS time_s FROM inbox
    WHERE notice_kind IS NOT NULL AND is_shared
    UNION ALL SELECT notice_id, notice_kind, message_id, created_at_s FROM outbox
    WHERE notice_kind IS NOT NULL AND is_shared"""
_PENDING_NOTICE_IDS = "SELECT notice_id FROM outbox WHERE status = 'pending' AND notice_id IS NOT NULL"


def _format_notice_query(condition: str) -> str:
    return (
        f"SELECT group_concat(hex(message_id)) FROM ({_SHARED_NOTICES}) WHERE {condition}"
        " GROUP BY notice_id ORDER BY max(time_s) DESC"
    )


_QUERIES = (
    _format_notice_query("notice_kind GLOB 'sos*'"),
    "SELECT hex(message_id) FROM outbox WHERE status = 'pending' AND is_shared AND notice_kind IS NULL",
    "SELECT hex(message_id) FROM contacts JOIN inbox ON row_id = position_row_id ORDER BY received_at_s DESC",
    _format_notice_query(
        "notice_kind NOT GLOB 'sos*'"
        f" AND (notice_kind NOT IN ({_GROUP_KINDS}) OR notice_id IN ({_PENDING_NOTICE_IDS}))"
    ),
    *(
        f"SELECT hex(message_id) FROM {table} WHERE is_shared AND NOT is_report AND notice_kind IS NULL"
        f" ORDER BY row_id DESC LIMIT {_RECENT_TEXT_COUNT}"
        for table in ("inbox", "outbox")
    ),
)


def iterate_current_message_ids(store: MessageStore) -> Iterator[list[bytes]]:
    """Yield groups of message ids, the most important first. An SOS and its answers are one group."""
    for query in _QUERIES:
        for (text,) in store.execute_statement(query):
            yield list(map(bytes.fromhex, text.split(",")))


def list_rows_of_other_kinds(store: MessageStore, after_row_id: int, kinds: bytes) -> list[int]:
    """Return the ids of the later log rows whose kind, the second byte of a body, is not in `kinds`."""
    query = (
        "SELECT row_id FROM incident_log WHERE row_id > ? AND body != x''"
        " AND instr(?, substr(body, 2, 1)) = 0"
    )
    return [row_id for (row_id,) in store.execute_statement(query, after_row_id, kinds)]
