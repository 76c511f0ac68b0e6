"""Queries for SOS notices."""

from ridgemesh.messaging.model import InboxMessage, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore

# Selects the rows of SOS notices in `table` that are recent, or may still need a person.
_LISTED_ALERTS = """
    WHERE notice_kind = 'sos' AND (
        notice_id IN (SELECT notice_id FROM {table} WHERE notice_kind = 'sos'
                      GROUP BY notice_id ORDER BY min(row_id) DESC LIMIT ?)
        OR notice_id NOT IN (SELECT notice_id FROM inbox WHERE notice_kind IN ('sos_ack', 'sos_close'))
        AND notice_id NOT IN (SELECT notice_id FROM outbox WHERE notice_kind IN ('sos_ack', 'sos_close')
                              AND (status != 'failed' OR signature IS NOT NULL OR expires_at_s >= (
                                  SELECT max(coalesce(heard_at_s, 0), coalesce(confirmed_at_s, 0))
                                  FROM contacts WHERE address = recipient)))
        AND ({key}) NOT IN (SELECT {key} FROM {table} WHERE notice_kind = 'sos_cancel')
    ) ORDER BY +row_id DESC"""
_UNCANCELLED_ALERTS = """
    SELECT DISTINCT notice_id FROM outbox WHERE notice_kind = 'sos'
    AND notice_id NOT IN (SELECT notice_id FROM outbox WHERE notice_kind = 'sos_cancel')"""


def list_alert_messages(store: MessageStore, limit: int) -> list[InboxMessage | OutboxMessage]:
    """Return the copies of every open alert, and of the newest `limit` sent and received ones."""
    return [
        *store.select_inbox(_LISTED_ALERTS.format(table="inbox", key="notice_id, sender"), limit),
        *store.select_outbox(_LISTED_ALERTS.format(table="outbox", key="notice_id"), limit),
    ]


def list_uncancelled_alert_ids(store: MessageStore) -> list[bytes]:
    """Return the notice ids of the alerts in the outbox that have no cancellation there."""
    return [notice_id for (notice_id,) in store.execute_statement(_UNCANCELLED_ALERTS)]


def count_alert_senders(store: MessageStore, after_steady_s: float) -> int:
    """Return how many members' alerts were received after the steady time `after_steady_s`."""
    query = (
        "SELECT count(DISTINCT sender) FROM inbox WHERE notice_kind = 'sos'"
        " AND received_at_s - clock_offset_s > ?"
    )
    return int(store.execute_statement(query, after_steady_s)[0][0])
