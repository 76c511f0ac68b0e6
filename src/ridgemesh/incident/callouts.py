"""Received group messages, and the answers to call-outs."""

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    ARRIVAL_DELAY_S_MAX,
    CALLOUT_PREFIX_BYTES,
    Answer,
    InboxMessage,
    NoticeKind,
    get_notice,
)
from ridgemesh.messaging.store import groups
from ridgemesh.messaging.store.conversations import dismiss_urgent_message
from ridgemesh.messaging.store.groups import MemberAnswer, find_own_answer
from ridgemesh.messaging.store.messages import MessageStore

_REPEAT_INTERVAL_MIN_S = 60


def get_received_group_message(store: MessageStore, notice_id: bytes) -> InboxMessage:
    message = groups.find_received_message(store, notice_id)
    if message is None:
        raise NotFoundError(f"no received group message has the id {notice_id.hex():.80}")
    return message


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
    previous = find_own_answer(messenger.store, messenger.context.identity.address, callout)
    if not (
        previous
        and previous.content == answer
        and abs(messenger.context.get_utc_s() - previous.written_at_s) < _REPEAT_INTERVAL_MIN_S
    ):
        messenger.send_message(callout.sender, answer, now_s, is_private=not callout.is_shared)
    dismiss_urgent_message(messenger.store, callout.message_id)


def list_answers(context: MessagingContext, notice_id: bytes) -> list[MemberAnswer]:
    """Return each member's last answer to a call-out that this node sent or has from the log."""
    return groups.list_last_answers(context.store, context.identity.address, notice_id)
