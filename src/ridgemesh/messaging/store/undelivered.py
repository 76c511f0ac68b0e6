"""A bounded list of undelivered messages, in which the copies of one notice displace no other message."""

from ridgemesh.messaging.model import MessageStatus, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore

_RANKED_ROW_COUNT = 200
_NEWEST_ROW_COUNT = 100
_SCANNED_ROW_COUNT_MAX = 10_000  # Bounds the sort. It holds 16 call-outs that failed for all 600 handhelds.

# It approximates `MessageStore.find_replacement`, and affects only the rank of the row `message`.
_IS_RESENT = """
    iif(notice_kind IS NOT NULL, EXISTS (
        SELECT 1 FROM outbox WHERE notice_kind = message.notice_kind AND notice_id = message.notice_id
        AND recipient = message.recipient AND +row_id > message.row_id
    ), EXISTS (
        SELECT 1 FROM outbox WHERE idempotency_key = 'resend:' || lower(hex(message.message_id))
    ) OR is_shared AND EXISTS (
        SELECT 1 FROM outbox WHERE NOT is_report AND recipient = message.recipient
        AND coalesce(order_key, 0) = +message.order_key AND +row_id > message.row_id
    ))
"""

_IS_UNDELIVERED = "status = ?1 AND (?1 = 'pending' OR NOT is_report AND proven_at_s IS NULL)"

_CLAUSE = f"""
    WHERE row_id IN (
        WITH candidates AS (
            SELECT row_id, notice_kind, iif(is_report, NULL, coalesce(notice_id, row_id)) AS copy_group,
                iif(?1 = 'failed', expires_at_s, row_id) AS recency,
                iif(?1 = 'failed', {_IS_RESENT}, 0) AS is_resent
            FROM outbox AS message
            WHERE {_IS_UNDELIVERED}
            ORDER BY row_id DESC LIMIT ?2
        )
        SELECT * FROM (SELECT row_id FROM candidates ORDER BY is_resent, row_id DESC LIMIT ?3)
        UNION SELECT * FROM (
            SELECT row_id FROM candidates ORDER BY
                is_resent,
                row_number() OVER (PARTITION BY is_resent, notice_kind, copy_group ORDER BY row_id DESC),
                recency DESC
            LIMIT ?4
        )
    ) ORDER BY row_id DESC
"""


_OMITTED_COUNT_QUERY = f"""
    SELECT count(*) FROM outbox AS message
    WHERE {_IS_UNDELIVERED} AND +row_id NOT IN ({{}})
    AND NOT iif(?1 = 'failed', {_IS_RESENT}, 0)
"""


def list_undelivered_messages(
    store: MessageStore, status: MessageStatus, page_count: int = 1
) -> list[OutboxMessage]:
    """Return messages with `status`, newest first, without failed position reports and late proofs.

    It selects one copy of each message, then a second, and so on, and adds the newest rows.
    All position reports count as copies of one message. Later failures rank first, and resent ones last.
    """
    scanned_count, ranked_count = page_count * _SCANNED_ROW_COUNT_MAX, page_count * _RANKED_ROW_COUNT
    return store.select_outbox(_CLAUSE, status, scanned_count, _NEWEST_ROW_COUNT, ranked_count)


def count_omitted_messages(store: MessageStore, status: MessageStatus, listed: list[OutboxMessage]) -> int:
    """Count the undelivered messages with `status` that are not in `listed`, except resent failures."""
    row_ids = ", ".join(str(message.row_id) for message in listed)
    return int(store.execute_statement(_OMITTED_COUNT_QUERY.format(row_ids), status)[0][0])
