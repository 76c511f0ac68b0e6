"""Acceptance of an authenticated message: it is saved once, then shown, and only then proven."""

import math
from contextlib import nullcontext
from dataclasses import replace

from ridgemesh.crypto.envelope import Label
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Content, EventKind, InboxMessage, MessageEvent
from ridgemesh.messaging.store.contacts import keep_last_reception
from ridgemesh.messaging.store.inbox_order import (
    WrittenOrder,
    derive_order,
    is_duplicate,
    save_inbox_message,
)
from ridgemesh.messaging.store.quota import charge_quota

_CARRIED_S_MAX = 2 * 86_400  # A sender's slow clock must not make its team inactive instead of overdue.


def accept_message(
    context: MessagingContext,
    message_id: bytes,
    sender: bytes,
    content: Content,
    created_at_s: float,
    is_emergency: bool,
) -> bool:
    """Save and show a verified LXMF message, which may then be proven. Return False for a duplicate.

    Raises `QuotaError` if `sender` is outside the roster and may use no more space.
    """
    message = InboxMessage(0, message_id, sender, content, created_at_s, context.get_utc_s(), is_emergency)
    return _show_message(context, _save_message(context, message, derive_order(message)))


def accept_record(
    context: MessagingContext,
    message_id: bytes,
    author: bytes,
    record: MessageRecord,
    label: Label,
    is_to_command: bool = False,
    is_from_command: bool = False,
    plaintext: bytes = b"",
    is_carried: bool = False,
) -> bool:
    """Do the same as `accept_message` for the authenticated `record` of the member `author`.

    `plaintext` is `record` as it has arrived, which saves a second compression of its text.
    A message that `is_carried` by another node shows only that `author` was there when it wrote it.
    """
    fields = record.content, record.created_at_s, context.get_utc_s(), record.is_emergency
    message = InboxMessage(0, message_id, author, *fields, record.is_point, is_to_command)
    order = WrittenOrder(record.get_order_key(), record.get_fix_order_key(), label is Label.PROMPT)
    order = derive_order(message) if label is Label.UNSALTED else order
    if is_from_command:
        if is_duplicate(context.store, message, order):  # An earlier release saved it under its author.
            return False
        message = replace(message, sender=COMMAND_RECIPIENT, author=author)
    carried_s = int(min(message.received_at_s - message.sent_at_s, _CARRIED_S_MAX)) if is_carried else 0
    with context.store.open_transaction():
        if is_to_command and context.incident_log:
            if context.incident_log.is_archived(message):
                return False
            context.incident_log.append_reception(
                message, record, plaintext or encode_record(record), order.is_prompt, carried_s
            )
        with keep_last_reception(context.store, author) if carried_s else nullcontext():
            saved_message = _save_message(context, message, order)
        is_private_contact = not is_to_command and (order.is_prompt or not is_from_command)
        if saved_message and (is_private_contact or (carried_s and is_to_command)):
            context.record_contact(author, message.received_at_s - carried_s, message.is_shared)
    return _show_message(context, saved_message)


def _show_message(context: MessagingContext, message: InboxMessage | None) -> bool:
    if message:
        context.emit_event(MessageEvent(EventKind.SHOWN, message))
    return message is not None


def _save_message(
    context: MessagingContext, message: InboxMessage, order: WrittenOrder
) -> InboxMessage | None:
    """Return None for a duplicate."""
    store = context.store
    message = replace(message, clock_offset_s=context.clock.get_offset_s())
    with store.open_transaction():
        is_from_outsider = message.author is None and context.find_member(message.sender) is None
        if is_from_outsider and not is_duplicate(store, message, order):
            free_bytes = context.host.get_free_bytes() if context.host else math.inf
            charge_quota(store, message.sender, message.content, context.clock.get_steady_s(), free_bytes)
        return save_inbox_message(store, message, order)
