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

_CLAUSE = f"""
    WHERE row_id IN (
        WITH candidates AS (
            SELECT row_id, notice_kind, iif(is_report, NULL, coalesce(notice_id, row_id)) AS copy_group,
                iif(?1 = 'failed', expires_at_s, row_id) AS recency,
                iif(?1 = 'failed', {_IS_RESENT}, 0) AS is_resent
            FROM outbox AS message
            WHERE status = ?1 AND (?1 = 'pending' OR NOT is_report AND proven_at_s IS NULL)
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


def list_undelivered_messages(store: MessageStore, status: MessageStatus) -> list[OutboxMessage]:
    """Return messages with `status`, newest first, without failed position reports and late proofs.

    It selects one copy of each message, then a second, and so on, and adds the newest rows.
    All position reports count as copies of one message. Later failures rank first, and resent ones last.
    """
    return store.select_outbox(_CLAUSE, status, _SCANNED_ROW_COUNT_MAX, _NEWEST_ROW_COUNT, _RANKED_ROW_COUNT)
