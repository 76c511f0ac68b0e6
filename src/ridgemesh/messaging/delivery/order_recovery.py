"""Both ends of the exchange by which a sender that has lost its order keys continues above them.

A recipient cannot tell whether a message far below its sender's newest key was overtaken, or follows the loss
of a database. It shows the message as late, and answers with that key instead of a proof. Only a sender that
does not know the key, and wrote the message after the key's arrival, raises its pending keys. Its next
attempt states the final keys, and gets the proof.
"""

from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.key_ages import KeyAges
from ridgemesh.messaging.delivery.records import (
    ID_PREFIX_BYTES,
    ORDER_KEY_COUNT,
    ROUND_COUNT,
    SEQUENCE_COUNT,
    KeyAge,
    OrderStatusRecord,
)
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Notice, OutboxMessage
from ridgemesh.messaging.store.inbox_order import (
    PROMPT_AGE_S_MAX,
    RESTART_GAP_KEYS,
    list_conflicting_keys,
    raise_order_keys,
)
from ridgemesh.messaging.store.outbox_order import (
    STREAMS,
    has_sent_key,
    is_resend_of_other_author,
    list_pending_in_order,
)

_ADOPTED_KEY_MAX = ORDER_KEY_COUNT // 2 - 2**32  # A recipient must not be able to exhaust a sender's keys.


def create_order_status(
    context: MessagingContext, message_id: bytes, key_ages: KeyAges
) -> OrderStatusRecord | None:
    """Return the reply to the saved `message_id` if its sender has to confirm its order."""
    conflicts = list_conflicting_keys(context.store, message_id)
    if not any(conflicts):
        return None
    newest_keys = tuple(
        KeyAge(newest.key, round(key_ages.estimate_age_s(newest))) if newest else KeyAge()
        for newest in conflicts
    )
    return OrderStatusRecord(message_id[:ID_PREFIX_BYTES], context.random.randrange(ROUND_COUNT), newest_keys)


def save_order_keys(context: MessagingContext, message_id: bytes, is_shared: bool, *keys: int) -> None:
    """Give a sent or received message its final order key and fix order key."""
    with context.store.open_transaction():
        if raise_order_keys(context.store, message_id, *keys) and is_shared and context.incident_log:
            context.incident_log.append_order(message_id, *keys)


def raise_pending_keys(context: MessagingContext, recipient: bytes, status: OrderStatusRecord) -> None:
    """Move the pending messages for `recipient` above each key in `status` that their authors lacked."""
    with context.store.open_transaction():
        for stream, newest in zip(STREAMS, status.newest_keys, strict=True):
            if newest.key > _ADOPTED_KEY_MAX:
                continue
            last_key = newest.key
            for message in list_pending_in_order(context.store, stream, recipient):
                key = getattr(message, stream)
                if key <= last_key and (last_key > newest.key or _is_newer(context, message, stream, newest)):
                    last_key = (last_key // SEQUENCE_COUNT + 1) * SEQUENCE_COUNT + key % SEQUENCE_COUNT
                    keys = (last_key if name == stream else 0 for name in STREAMS)
                    save_order_keys(context, message.message_id, message.is_shared, *keys)


def _is_newer(context: MessagingContext, message: OutboxMessage, stream: str, newest: KeyAge) -> bool:
    """Return False for a resend, an old fix, or a message from a backup, if `newest` arrived after it."""
    if has_sent_key(context.store, stream, newest.key, message.author):
        return False  # Another coordinator's key proves nothing, because the logs may have merged since.
    if is_resend_of_other_author(context.store, message):
        return False  # Its `written_at_s` is by another clock, so its age is unknown.
    is_from_command = message.is_shared and message.recipient != COMMAND_RECIPIENT
    clock, times_s = context.clock, (message.created_at_s, message.clock_offset_s)
    if message.author is None and (downtime_s := clock.measure_downtime_s(*times_s)) is not None:
        age_s = clock.measure_age_s(*times_s) + downtime_s
    elif is_from_command and clock.is_age_unknown(*times_s):
        return False  # Another coordinator may have written while this host was off.
    else:
        age_s = clock.estimate_age_s(*times_s)
    age_s += max(0, message.created_at_s - message.written_at_s)
    if stream == "fix_order_key" and isinstance(message.content, Notice):
        age_s += message.content.fix_age_s
    # The margin covers the transit of the status. Another coordinator may have written within it.
    has_margin = not is_from_command and newest.key - getattr(message, stream) > RESTART_GAP_KEYS
    return age_s < newest.age_s + (PROMPT_AGE_S_MAX if has_margin else 0)
