"""Received group messages, and the answers to call-outs."""

from typing import NamedTuple

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.groups import GROUP_PAGE_SIZE_DEFAULT
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    ARRIVAL_DELAY_S_MAX,
    CALLOUT_PREFIX_BYTES,
    Answer,
    InboxMessage,
    NoticeKind,
    OutboxMessage,
)
from ridgemesh.messaging.notices import get_notice
from ridgemesh.messaging.store.conversations import dismiss_urgent_message
from ridgemesh.messaging.store.messages import MessageStore

_GROUP_ROWS = "WHERE notice_kind IN ('group', 'callout')"
_ANSWER_ROWS = "WHERE notice_kind = 'answer' AND notice_id = ?"
_REPEAT_INTERVAL_MIN_S = 60


class MemberAnswer(NamedTuple):
    address: bytes
    answered_at_s: float
    arrival_delay_s: int | None  # None means not available.


def list_received_group_messages(
    store: MessageStore, limit: int = GROUP_PAGE_SIZE_DEFAULT, offset: int = 0
) -> list[InboxMessage]:
    """Return one page, newest first."""
    return store.select_inbox(
        f"{_GROUP_ROWS} ORDER BY sent_at_s DESC, row_id DESC LIMIT ? OFFSET ?", limit, offset
    )


def get_received_group_message(store: MessageStore, notice_id: bytes) -> InboxMessage:
    messages = store.select_inbox(f"{_GROUP_ROWS} AND notice_id = ? ORDER BY +row_id", notice_id)
    if not messages:
        raise NotFoundError(f"no received group message has the id {notice_id.hex():.80}")
    return messages[0]


def find_own_answer(store: MessageStore, callout: InboxMessage) -> OutboxMessage | None:
    """Return this node's last answer, in its last resent copy."""
    clause = f"{_ANSWER_ROWS} AND author IS NULL ORDER BY order_key DESC, row_id DESC LIMIT 1"
    return next(iter(store.select_outbox(clause, get_notice(callout).notice_id[:CALLOUT_PREFIX_BYTES])), None)


def answer_callout(
    messenger: Messenger, callout: InboxMessage, arrival_delay_s: float | None, now_s: float
) -> None:
    """Send an answer, unless it repeats one of the last minute, and end the call-out's alarm."""
    notice = get_notice(callout)
    if notice.kind is not NoticeKind.CALLOUT:
        raise InputError(f"group message {notice.notice_id.hex()} is not a call-out and takes no answer")
    if arrival_delay_s is not None and not 0 <= arrival_delay_s <= ARRIVAL_DELAY_S_MAX:
        raise InputError(f"{arrival_delay_s=} is not from 0 to {ARRIVAL_DELAY_S_MAX}")
    delay_s = None if arrival_delay_s is None else 60 * round(arrival_delay_s / 60)
    answer = Answer(notice.notice_id[:CALLOUT_PREFIX_BYTES], delay_s)
    previous = find_own_answer(messenger.store, callout)
    if not (
        previous
        and previous.content == answer
        and abs(messenger.context.get_utc_s() - previous.written_at_s) < _REPEAT_INTERVAL_MIN_S
    ):
        messenger.send_message(callout.sender, answer, now_s)
    dismiss_urgent_message(messenger.store, callout.message_id)


def list_answers(context: MessagingContext, notice_id: bytes) -> list[MemberAnswer]:
    """Return the last answer of each recipient of a call-out that this node sent or has from the log."""
    rows = context.store.execute_statement(
        "SELECT address, time_s, arrival_delay_s, max(order_key) FROM ("
        " SELECT sender AS address, sent_at_s AS time_s, arrival_delay_s, order_key"
        f" FROM inbox {_ANSWER_ROWS}1 UNION ALL"
        f" SELECT ?2, written_at_s, arrival_delay_s, order_key FROM outbox {_ANSWER_ROWS}1 AND author IS NULL"
        ") WHERE address IN (SELECT recipient FROM outbox WHERE notice_kind = 'callout' AND notice_id = ?3)"
        " GROUP BY address",
        notice_id[:CALLOUT_PREFIX_BYTES],
        context.identity.address,
        notice_id,
    )
    return [MemberAnswer(*row[:3]) for row in rows]
