"""Which of a coordinator's own messages enter the incident log."""

from collections.abc import Sequence
from dataclasses import replace

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    GROUP_NOTICE_KINDS,
    Notice,
    NoticeKind,
    OutboxMessage,
    is_position_report,
)
from ridgemesh.messaging.store import EncodedMessage


def is_message_shared(
    context: MessagingContext, recipient: bytes, message: EncodedMessage, is_private: bool | None
) -> bool:
    """If `is_private` is None, a message to a handheld is shared unless it answers a private one."""
    if recipient == COMMAND_RECIPIENT:
        if is_private:
            raise InputError("a message to command cannot be private; name one coordinator")
        return context.incident_log is not None
    if context.incident_log is None or is_position_report(message) or not _is_handheld(context, recipient):
        return False
    if is_private is not None:
        return not is_private
    clause = (
        "WHERE sender = ? AND NOT is_report AND coalesce(notice_kind, '') NOT IN ('group', 'callout')"
        " ORDER BY order_key DESC LIMIT 1"
    )
    return all(newest.is_to_command for newest in context.store.select_inbox(clause, recipient))


def share_notice(
    context: MessagingContext, messages: Sequence[OutboxMessage], plaintext: bytes
) -> list[OutboxMessage]:
    """Log the shared ones among the new outbox entries of one notice. Return `messages`, updated."""
    log, store, notice = context.incident_log, context.store, messages[0].content
    assert isinstance(notice, Notice)
    if log is None:
        return list(messages)
    is_for_field = notice.kind in (NoticeKind.CALLOUT, NoticeKind.TEAM) or (
        notice.kind in GROUP_NOTICE_KINDS and any(_is_handheld(context, copy.recipient) for copy in messages)
    )
    messages = [
        replace(copy, is_shared=is_for_field or copy.recipient == COMMAND_RECIPIENT) for copy in messages
    ]
    shared = [message for message in messages if message.is_shared]
    for message in shared:
        store.execute_statement("UPDATE outbox SET is_shared = 1 WHERE row_id = ?", message.row_id)
    alert_clause = "WHERE notice_kind = 'sos' AND notice_id = ? AND is_to_command"
    if (
        notice.kind is NoticeKind.SOS_ACK
        and not shared
        and store.select_inbox(alert_clause, notice.notice_id)
    ):
        # There is nobody else to notify, but a coordinator that is added later must not see an open SOS.
        shared = [replace(messages[0], recipient=COMMAND_RECIPIENT)]
    log.append_submission(shared, plaintext)
    return messages


def _is_handheld(context: MessagingContext, address: bytes) -> bool:
    member = context.find_member(address)
    return member is not None and member.role is Role.HANDHELD
