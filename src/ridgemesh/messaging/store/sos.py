"""Queries for SOS notices."""

import math

from ridgemesh.messaging.model import COMMAND_RECIPIENT, InboxMessage, Notice, NoticeKind, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore

_ANSWER_KINDS = (NoticeKind.SOS_ACK, NoticeKind.SOS_CLOSE)
_NEWEST_ALERTS = """
    SELECT * FROM (
        SELECT notice_id FROM {table} WHERE notice_kind = 'sos'
        GROUP BY notice_id ORDER BY min(row_id) DESC LIMIT ?1
    )"""
_UNENDED_ALERTS = """
    SELECT notice_id FROM (
        SELECT notice_id, sender FROM inbox WHERE notice_kind = 'sos'
        EXCEPT SELECT notice_id, sender FROM inbox WHERE notice_kind = 'sos_cancel'
        EXCEPT SELECT notice_id, recipient FROM outbox WHERE notice_kind = 'sos_close' AND proven_at_s > 0
    ) UNION SELECT notice_id FROM outbox WHERE notice_kind = 'sos'
    AND notice_id NOT IN (SELECT notice_id FROM outbox WHERE notice_kind = 'sos_cancel')"""
_ENDED_ALERTS = """
    SELECT notice_id FROM inbox
    WHERE notice_kind IN ('sos_cancel', 'sos_close') AND received_at_s - clock_offset_s > ?1
    UNION SELECT notice_id FROM outbox
    WHERE notice_kind IN ('sos_cancel', 'sos_close') AND created_at_s - clock_offset_s > ?1
    INTERSECT SELECT * FROM (
        SELECT notice_id FROM inbox WHERE notice_kind = 'sos'
        UNION SELECT notice_id FROM outbox WHERE notice_kind = 'sos'
    )"""

# An acknowledgement has a text only if it follows a closure.
_SENT_ANSWERS = """
    WHERE notice_kind IN ('sos_ack', 'sos_close')
    AND (created_at_s - clock_offset_s > ?1 OR notice_kind = 'sos_ack' AND text != '' AND EXISTS (
        SELECT 1 FROM inbox WHERE notice_kind IN ('sos_cancel', 'sos_close')
        AND notice_id = outbox.notice_id AND received_at_s - clock_offset_s > ?1
    ))
    AND iif(notice_kind = 'sos_ack', text != '', proven_at_s IS NULL OR EXISTS (
        SELECT 1 FROM outbox AS reopening WHERE reopening.notice_kind = 'sos_ack'
        AND reopening.notice_id = outbox.notice_id AND reopening.text != ''
    ))
    AND EXISTS (
        SELECT 1 FROM inbox
        WHERE notice_kind = 'sos' AND notice_id = outbox.notice_id AND +sender = outbox.recipient
    ) AND NOT EXISTS (
        SELECT 1 FROM outbox AS later WHERE later.notice_kind = outbox.notice_kind
        AND later.notice_id = outbox.notice_id AND later.recipient = outbox.recipient
        AND (later.order_key, later.row_id) > (outbox.order_key, outbox.row_id)
    ) ORDER BY +row_id"""


def list_newest_alert_ids(store: MessageStore, limit: int) -> list[bytes]:
    """Return the notice ids of the newest `limit` received alerts, and of as many sent ones."""
    query = " UNION ALL ".join(_NEWEST_ALERTS.format(table=table) for table in ("inbox", "outbox"))
    return _select_ids(store, query, limit)


def list_unended_alert_ids(store: MessageStore) -> list[bytes]:
    """Omit only the alerts that have certainly ended. `SosAlert.state` decides for the others."""
    return _select_ids(store, _UNENDED_ALERTS)


def list_ended_alert_ids(store: MessageStore, after_steady_s: float) -> list[bytes]:
    """Return the alerts with a cancellation or closure from after the steady time `after_steady_s`."""
    return _select_ids(store, _ENDED_ALERTS, after_steady_s)


def list_own_alert_ids(store: MessageStore) -> list[bytes]:
    return _select_ids(store, "SELECT DISTINCT notice_id FROM outbox WHERE notice_kind = 'sos'")


def list_sent_answers(store: MessageStore, after_steady_s: float) -> list[OutboxMessage]:
    """Return each SOS's last reopening, and its last closure if that is unproven or follows a reopening.

    These are the copies for the SOS's sender, from after the steady time `after_steady_s`.
    An older reopening is included if an end of its SOS was received after that time.
    """
    return store.select_outbox(_SENT_ANSWERS, after_steady_s)


def has_sent_group_message(store: MessageStore, after_steady_s: float) -> bool:
    query = (
        "SELECT 1 FROM outbox WHERE notice_kind IN ('group', 'callout')"
        " AND created_at_s - clock_offset_s > ? LIMIT 1"
    )
    return bool(store.execute_statement(query, after_steady_s))


def is_closure_superseded(store: MessageStore, notice_id: bytes) -> bool:
    """Return whether the last answer that `command` has written to the SOS `notice_id` acknowledges it."""
    query = (
        "SELECT notice_kind FROM inbox WHERE notice_kind IN ('sos_ack', 'sos_close') AND notice_id = ?"
        " AND +sender = ? ORDER BY +order_key DESC LIMIT 1"
    )
    rows = store.execute_statement(query, notice_id, COMMAND_RECIPIENT)
    return bool(rows) and rows[0][0] == NoticeKind.SOS_ACK


def record_answer_failures(store: MessageStore, messages: list[OutboxMessage], steady_s: float) -> None:
    """Store the present `steady_s` for each of the newly failed `messages` that answers an SOS.

    The row's own steady time is wrong if it was merged at a slow clock, or after a time without power.
    """
    for message in messages:
        if isinstance(message.content, Notice) and message.content.kind in _ANSWER_KINDS:
            store.advance_counter(_get_failure_counter_name(message), math.floor(steady_s))


def get_answer_failure_time_s(store: MessageStore, answer: OutboxMessage) -> float:
    """Return the steady time at which this node marked `answer` as failed, or infinity if it is unknown."""
    return store.get_counter(_get_failure_counter_name(answer)) or math.inf


def _get_failure_counter_name(answer: OutboxMessage) -> str:
    return f"answer_failure_s {answer.message_id.hex()}"


def mark_closure_lapsed(store: MessageStore, closure: InboxMessage) -> None:
    store.advance_counter(_get_lapse_counter_name(closure), 1)


def is_closure_lapsed(store: MessageStore, closure: InboxMessage) -> bool:
    """Return whether the SOS was repeated after the expiry of `closure`, or its author has reopened it."""
    query = (
        "SELECT 1 FROM inbox AS closure CROSS JOIN inbox AS reopening USING (notice_id)"
        " WHERE closure.row_id = ? AND reopening.notice_kind = 'sos_ack' AND reopening.text != ''"
        " AND +reopening.sender = closure.sender AND +reopening.order_key > closure.order_key"
    )
    return bool(
        store.get_counter(_get_lapse_counter_name(closure)) or store.execute_statement(query, closure.row_id)
    )


def _get_lapse_counter_name(closure: InboxMessage) -> str:
    return f"lapsed_closure {closure.message_id.hex()}"


def _select_ids(store: MessageStore, query: str, *parameters: object) -> list[bytes]:
    return [notice_id for (notice_id,) in store.execute_statement(query, *parameters)]


def count_alert_senders(store: MessageStore, after_steady_s: float) -> int:
    """Return how many members' alerts were received after the steady time `after_steady_s`."""
    query = (
        "SELECT count(DISTINCT sender) FROM inbox WHERE notice_kind = 'sos'"
        " AND received_at_s - clock_offset_s > ?"
    )
    return int(store.execute_statement(query, after_steady_s)[0][0])
