"""A bounded list of undelivered messages, in which the copies of one notice displace no other message."""

from ridgemesh.messaging.model import MessageStatus, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore

_LISTED_ROW_COUNT_MAX = 200
_NEWEST_ROW_COUNT = 100
_SCANNED_ROW_COUNT_MAX = 10_000  # Bounds the sort. It holds 16 call-outs that failed for all 600 handhelds.

_CLAUSE = """
    WHERE row_id IN (
        WITH candidates AS (
            SELECT row_id, notice_kind, notice_id FROM outbox
            WHERE status = ?1 AND (?1 = 'pending' OR NOT is_report AND proven_at_s IS NULL)
            ORDER BY row_id DESC LIMIT ?2
        )
        SELECT row_id FROM candidates ORDER BY
            row_id NOT IN (SELECT row_id FROM candidates ORDER BY row_id DESC LIMIT ?3),
            row_number() OVER (PARTITION BY notice_kind, coalesce(notice_id, row_id) ORDER BY row_id DESC),
            row_id DESC
        LIMIT ?4
    ) ORDER BY row_id DESC
"""


def list_undelivered_messages(store: MessageStore, status: MessageStatus) -> list[OutboxMessage]:
    """Return messages with `status`, newest first, without failed position reports and late proofs.

    After the newest `_NEWEST_ROW_COUNT` rows, it selects one copy of each message, then a second, and so on.
    """
    return store.select_outbox(
        _CLAUSE, status, _SCANNED_ROW_COUNT_MAX, _NEWEST_ROW_COUNT, _LISTED_ROW_COUNT_MAX
    )
