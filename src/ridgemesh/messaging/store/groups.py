"""Queries for group messages, call-outs and their answers."""

from typing import NamedTuple

from ridgemesh.messaging.model import (
    CALLOUT_PREFIX_BYTES,
    PROMPT_DELAY_S_MAX,
    InboxMessage,
    Notice,
    OutboxMessage,
    get_notice,
)
from ridgemesh.messaging.store.conversations import OUTBOX_ORDER
from ridgemesh.messaging.store.messages import MessageStore

GROUP_PAGE_SIZE_DEFAULT = 20

_SENT_ROWS = "SELECT first_row_id FROM sent_notices WHERE notice_kind IN ('group', 'callout')"
_RECEIVED_ROWS = "WHERE notice_kind IN ('group', 'callout')"
_ANSWER_ROWS = "WHERE notice_kind = 'answer' AND notice_id = ?"
_WRITTEN_TIME = (
    f"iif(is_prompt AND received_at_s - sent_at_s > {PROMPT_DELAY_S_MAX}, received_at_s, sent_at_s)"
)
_IS_OWN = "coalesce(author, ?2) = ?2"  # An own row has an author if it was refilled from the incident log.


class MemberAnswer(NamedTuple):
    address: bytes
    answered_at_s: float
    arrival_delay_s: int | None  # None means not available.


def find_sent_message(store: MessageStore, notice_id: bytes) -> OutboxMessage | None:
    """Return the first member's outbox entry."""
    clause = f"WHERE row_id = ({_SENT_ROWS} AND notice_id = ?)"
    return next(iter(store.select_outbox(clause, notice_id)), None)


def list_sent_messages(store: MessageStore, limit: int, offset: int) -> list[OutboxMessage]:
    """Return one page, newest first, with the first member's outbox entry of each group message."""
    clause = f"WHERE row_id IN ({_SENT_ROWS}) ORDER BY {OUTBOX_ORDER} DESC, row_id DESC LIMIT ? OFFSET ?"
    return store.select_outbox(clause, limit, offset)


def count_proofs(store: MessageStore, notice: Notice) -> tuple[int, int]:
    """Return how many recipients of `notice` have an outbox entry, and how many of them have proven one."""
    ((member_count, proven_count),) = store.execute_statement(
        "SELECT count(*), count(proven_at_s) FROM (SELECT min(proven_at_s) AS proven_at_s FROM outbox"
        " WHERE notice_kind = ? AND notice_id = ? GROUP BY recipient)",
        notice.kind,
        notice.notice_id,
    )
    return member_count, proven_count


def find_received_message(store: MessageStore, notice_id: bytes) -> InboxMessage | None:
    clause = f"{_RECEIVED_ROWS} AND notice_id = ? ORDER BY +row_id"
    return next(iter(store.select_inbox(clause, notice_id)), None)


def list_received_group_messages(
    store: MessageStore, limit: int = GROUP_PAGE_SIZE_DEFAULT, offset: int = 0
) -> list[InboxMessage]:
    """Return one page, newest first."""
    clause = f"{_RECEIVED_ROWS} ORDER BY sent_at_s DESC, row_id DESC LIMIT ? OFFSET ?"
    return store.select_inbox(clause, limit, offset)


def find_own_answer(store: MessageStore, own_address: bytes, callout: InboxMessage) -> OutboxMessage | None:
    """Return this node's last answer, in its last resent copy."""
    clause = f"{_ANSWER_ROWS}1 AND {_IS_OWN} ORDER BY order_key DESC, row_id DESC LIMIT 1"
    prefix = get_notice(callout).notice_id[:CALLOUT_PREFIX_BYTES]
    return next(iter(store.select_outbox(clause, prefix, own_address)), None)


def list_last_answers(store: MessageStore, own_address: bytes, notice_id: bytes) -> list[MemberAnswer]:
    """Return each member's last answer to the call-out `notice_id`, which may include this node's.

    A member that was added to the roster later has no outbox entry, but gets the broadcast's repetitions.
    """
    rows = store.execute_statement(
        "SELECT address, time_s, arrival_delay_s, max(order_key) FROM ("
        f" SELECT sender AS address, {_WRITTEN_TIME} AS time_s, arrival_delay_s, order_key"
        f" FROM inbox {_ANSWER_ROWS}1 UNION ALL"
        f" SELECT ?2, written_at_s, arrival_delay_s, order_key FROM outbox {_ANSWER_ROWS}1 AND {_IS_OWN}"
        ") WHERE EXISTS (SELECT 1 FROM outbox WHERE notice_kind = 'callout' AND notice_id = ?3)"
        " GROUP BY address",
        notice_id[:CALLOUT_PREFIX_BYTES],
        own_address,
        notice_id,
    )
    return [MemberAnswer(*row[:3]) for row in rows]


def read_callout_times_s(store: MessageStore, after_s: float) -> dict[bytes, float]:
    """Return when each member was first called out after the Unix time `after_s`."""
    rows = store.execute_statement(
        "SELECT recipient, min(written_at_s) FROM outbox WHERE notice_kind = 'callout' AND notice_id IN ("
        " SELECT sent_notices.notice_id FROM sent_notices CROSS JOIN outbox ON row_id = first_row_id"
        " WHERE sent_notices.notice_kind = 'callout' AND written_at_s > ?) GROUP BY recipient",
        after_s,
    )
    return {row["recipient"]: row[1] for row in rows}


def find_last_sent_callout(store: MessageStore, text: str) -> OutboxMessage | None:
    clause = f"WHERE row_id IN ({_SENT_ROWS}) AND notice_kind = 'callout' AND text = ?"
    return next(iter(store.select_outbox(f"{clause} ORDER BY {OUTBOX_ORDER} DESC LIMIT 1", text)), None)


def list_command_group_messages(store: MessageStore, prefix: str) -> list[InboxMessage]:
    """Return the received messages from `command` to everyone whose text starts with `prefix`."""
    clause = "WHERE notice_kind = 'group' AND author IS NOT NULL AND team = '' AND substr(text, 1, ?) = ?"
    return store.select_inbox(clause, len(prefix), prefix)


def list_declining_members(store: MessageStore, after_s: float) -> dict[bytes, float]:
    """Return the time of each member's last answer after Unix time `after_s`, if it is "not available"."""
    rows = store.execute_statement(
        "SELECT sender, received_at_s, arrival_delay_s, max(order_key) FROM inbox"
        " WHERE notice_kind = 'answer' AND received_at_s > ? GROUP BY +sender",
        after_s,
    )
    return {sender: time_s for sender, time_s, delay_s, _ in rows if delay_s is None}
