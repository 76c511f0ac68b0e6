"""Queries for SOS notices."""

import math
from collections.abc import Iterator
from contextlib import contextmanager

from ridgemesh.messaging.model import InboxMessage, Notice, NoticeKind, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore, format_placeholders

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
    ) UNION SELECT notice_id FROM inbox WHERE notice_kind = 'sos' AND notice_id IN (
        SELECT notice_id FROM inbox WHERE notice_kind = 'sos_open'
        UNION ALL SELECT notice_id FROM outbox WHERE notice_kind = 'sos_open'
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

_UPDATED_ALERTS = """
    SELECT notice_id FROM outbox WHERE notice_kind IN ('sos_ack', 'sos_close', 'sos_open', 'sos_cancel')
    AND created_at_s - clock_offset_s > ?1 AND (notice_kind != 'sos_ack' OR text != '')
    UNION SELECT notice_id FROM inbox
    WHERE notice_kind IN ('sos_cancel', 'sos_close') AND received_at_s - clock_offset_s > ?1
    INTERSECT SELECT notice_id FROM inbox WHERE notice_kind = 'sos'"""
_UNPROVEN_ANSWERS = f"""
    SELECT notice_id FROM outbox WHERE notice_kind IN ('sos_ack', 'sos_close') AND proven_at_s IS NULL
    INTERSECT SELECT * FROM ({_UNENDED_ALERTS})"""
_LAPSE_COUNTERS = "FROM counters WHERE name BETWEEN 'lapsed_closure ' AND 'lapsed_closure g'"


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


def list_updated_alert_ids(store: MessageStore, after_steady_s: float) -> list[bytes]:
    """Return the received alerts that ended or reopened after the steady time `after_steady_s`."""
    return _select_ids(store, _UPDATED_ALERTS, after_steady_s)


def list_unproven_answer_ids(store: MessageStore) -> list[bytes]:
    """Return the alerts that may not have ended, and that have an answer without a proof."""
    return _select_ids(store, _UNPROVEN_ANSWERS)


def list_foreign_ends(store: MessageStore, after_steady_s: float) -> list[InboxMessage | OutboxMessage]:
    """Return the other nodes' closures and logged cancellations, if they or their SOS are that recent."""
    is_recent = (
        "({} - clock_offset_s > ?1 OR notice_id IN"
        " (SELECT notice_id FROM inbox WHERE notice_kind = 'sos' AND received_at_s - clock_offset_s > ?1))"
    )
    received = "notice_kind IN ('sos_close', 'sos_cancel') AND (is_replicated OR notice_kind = 'sos_close')"
    sent = "notice_kind = 'sos_close' AND author IS NOT NULL"
    return [
        *store.select_inbox(f"WHERE {received} AND {is_recent.format('received_at_s')}", after_steady_s),
        *store.select_outbox(f"WHERE {sent} AND {is_recent.format('created_at_s')}", after_steady_s),
    ]


def count_alert_ends(store: MessageStore) -> int:
    query = "SELECT count(*) FROM {} WHERE notice_kind IN ('sos_cancel', 'sos_close')"
    return sum(store.execute_statement(query.format(table))[0][0] for table in ("inbox", "outbox"))


def list_relayable_cancellation_ids(store: MessageStore, after_steady_s: float) -> list[bytes]:
    """Only a cancellation that states its record can request a relay."""
    query = "SELECT DISTINCT notice_id FROM inbox WHERE notice_kind = 'sos_cancel' AND payload IS NOT NULL"
    return _select_ids(store, f"{query} AND received_at_s - clock_offset_s > ?", after_steady_s)


def has_sent_group_message(store: MessageStore, after_steady_s: float) -> bool:
    query = (
        "SELECT 1 FROM outbox WHERE notice_kind IN ('group', 'callout')"
        " AND created_at_s - clock_offset_s > ? LIMIT 1"
    )
    return bool(store.execute_statement(query, after_steady_s))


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


@contextmanager
def take_lapsed_closures(store: MessageStore) -> Iterator[list[InboxMessage]]:
    """Yield the closures that a database of schema 7 had marked as lapsed, and then delete those marks."""
    names = _select_ids(store, f"SELECT name {_LAPSE_COUNTERS}")
    ids = [bytes.fromhex(str(name).split()[1]) for name in names]
    yield store.select_inbox(f"WHERE message_id IN ({format_placeholders(ids)})", *ids)
    if names:
        store.execute_statement(f"DELETE {_LAPSE_COUNTERS}")


def _select_ids(store: MessageStore, query: str, *parameters: object) -> list[bytes]:
    return [notice_id for (notice_id,) in store.execute_statement(query, *parameters)]


def count_alert_senders(store: MessageStore, after_steady_s: float) -> int:
    """Return how many members' alerts were received after the steady time `after_steady_s`."""
    query = (
        "SELECT count(DISTINCT sender) FROM inbox WHERE notice_kind = 'sos'"
        " AND received_at_s - clock_offset_s > ?"
    )
    return int(store.execute_statement(query, after_steady_s)[0][0])
