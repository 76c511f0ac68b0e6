"""Submission and delivery state of notices, which have one outbox entry and one proof per recipient."""

from collections.abc import Callable, Sequence
from dataclasses import replace

from ridgemesh.core.errors import InputError
from ridgemesh.core.sizes import NOTICE_ID_BYTES
from ridgemesh.messaging.lxmf.transfer import is_direct_transfer
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    EXPIRY_S_MAX,
    FIX_AGE_S_MAX,
    Location,
    MessageStatus,
    Notice,
    OutboxMessage,
    get_notice,
)
from ridgemesh.messaging.store.messages import LOST_MESSAGE_TEXT, get_resend_key


def clamp_fix_age_s(age_s: float) -> int:
    return min(max(round(age_s), 0), FIX_AGE_S_MAX)


def submit_notice(
    messenger: Messenger, notice: Notice, idempotency_key: str | None, save_notice: Callable[[Notice], object]
) -> bytes:
    """Call `save_notice` with `notice` under a new id, and return the id.

    A call that repeats `idempotency_key` returns the first call's id.
    """
    if idempotency_key is not None and (previous := messenger.store.find_by_idempotency_key(idempotency_key)):
        match previous.content:
            case Notice(kind=notice.kind, text=notice.text, team=notice.team):
                return previous.content.notice_id
        raise InputError(f"{idempotency_key=} was already used for a different message")
    notice = replace(notice, notice_id=messenger.context.random.randbytes(NOTICE_ID_BYTES))
    save_notice(notice)
    return notice.notice_id


def resend_notice(
    messenger: Messenger, message: OutboxMessage, recipients: Sequence[bytes], now_s: float
) -> list[OutboxMessage]:
    """Submit the notice of `message` again, with the same notice id, time, lifetime and priority."""
    notice, lifetime_s = get_notice(message), _get_lifetime_s(message)
    is_shared = message.is_shared and message.recipient != COMMAND_RECIPIENT
    return messenger.send_notice(
        recipients, notice, now_s, lifetime_s, message.is_emergency, original=message, is_shared=is_shared
    )


def resend_message(messenger: Messenger, message: OutboxMessage, now_s: float) -> OutboxMessage:
    """Submit the failed `message` again, once. A member that already has it proves it and shows no copy."""
    if message.status is not MessageStatus.FAILED:
        raise InputError(f"message is {message.status}; only a failed message can be resent")
    if isinstance(message.content, Location):
        raise InputError("a position report cannot be resent; send the current location")
    if message.content == LOST_MESSAGE_TEXT:
        raise InputError("the text of this message was lost to database damage; write it again")
    # After a clock was set back, the last resend can precede an earlier one in the order of replacements.
    last_copy = max([message, *messenger.store.list_other_copies(message)], key=lambda copy: copy.row_id)
    replacement = messenger.store.find_replacement(message)
    if replacement and (replacement.status is not MessageStatus.FAILED or last_copy is not message):
        return replacement
    if isinstance(message.content, Notice):
        return resend_notice(messenger, message, [message.recipient], now_s)[0]
    return messenger.send_message(
        message.recipient,
        message.content,
        now_s,
        expiry_s=_get_lifetime_s(message),
        is_emergency=message.is_emergency,
        is_direct=is_direct_transfer(messenger.store.get_plaintext(message.message_id)),
        idempotency_key=get_resend_key(last_copy),  # No resend has this key yet.
        is_private=not message.is_shared,
        original=message,
    )


def _get_lifetime_s(message: OutboxMessage) -> float:
    return min(message.expires_at_s - message.created_at_s, EXPIRY_S_MAX)
