"""Where an arriving message belongs among the earlier ones of its sender.

A sender has two streams, each ordered by its own keys: the fixes of its position, and everything else.
An SOS with a position is in both. A member that has lost its database raises its own keys, as
`delivery/order_recovery.py` describes. An outsider has only its clock. A stored key is therefore the sender's
key plus a multiple of `_EPOCH_KEYS`, which rises when that clock is set back to agree with this node's.
Earlier releases also raised it for members.
"""

from dataclasses import replace
from typing import Any, NamedTuple

from ridgemesh.messaging.delivery.records import ORDER_KEY_COUNT, SEQUENCE_COUNT
from ridgemesh.messaging.model import (
    EXPIRY_S_MAX,
    FIX_AGE_S_MAX,
    Answer,
    Content,
    InboxMessage,
    Location,
    Notice,
    NoticeKind,
    TypedPayload,
    is_position_report,
)
from ridgemesh.messaging.store.checksums import compute_payload_checksum
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.versioned.kinds import NOTICE_SEQUENCE_BYTES

PROMPT_AGE_S_MAX = 600
# A message that follows a key this much higher was overtaken, or else its sender has lost that key.
RESTART_GAP_KEYS = 3 * PROMPT_AGE_S_MAX * SEQUENCE_COUNT
_EPOCH_KEYS = ORDER_KEY_COUNT
_STORED_KEY_MAX = 2**63 - 1
_UNASSIGNED_KEY_ERROR = 2 * SEQUENCE_COUNT  # The key of a row from schema 2 is within 2 s of its creation.
# These notices have a random, unique id.
_SELF_IDENTIFYING_KINDS = (NoticeKind.GROUP, NoticeKind.CALLOUT, NoticeKind.SOS)
_STREAMS = {"order_key": "NOT is_report", "fix_order_key": "fix_order_key IS NOT NULL"}


class WrittenOrder(NamedTuple):
    """`is_prompt` states that the message was sent within `PROMPT_AGE_S_MAX` of being written."""

    key: int
    fix_key: int | None
    is_prompt: bool
    is_key_unique: bool = True  # False if the keys come from a timestamp alone.


def derive_order(message: InboxMessage) -> WrittenOrder:
    """Return the order of a message that has only a timestamp. It is prompt if both clocks agree."""
    key, content = round(message.created_at_s * SEQUENCE_COUNT), message.content
    fix_key = key if isinstance(content, Location) else None
    if isinstance(content, Notice) and content.location:
        fix_key = max(0, key - content.fix_age_s * SEQUENCE_COUNT)
    is_prompt = abs(message.received_at_s - message.created_at_s) <= PROMPT_AGE_S_MAX
    return WrittenOrder(key, fix_key, is_prompt, is_key_unique=False)


def save_inbox_message(
    store: MessageStore, message: InboxMessage, order: WrittenOrder, **columns: Any
) -> InboxMessage | None:
    """Return the new row with `columns`, or the saved one that `message` completes, or None for a duplicate.

    Call it in a transaction.
    """
    if store.merge_duplicate(message):
        return None
    if copy := find_other_copy(store, message, order):
        return _complete_notice(store, copy, message) if isinstance(message.content, Notice) else None
    columns |= compute_order_columns(store, message, order)
    if order.fix_key is not None:  # A later fix of unknown age is at least as new as this one.
        store.execute_statement(  # The next dated fix has done this for those beyond it.
            "UPDATE inbox SET assigned_fixed_at_s = ?1"
            " WHERE sender = ?2 AND fix_order_key > ?3 AND fix_age_s = ?4 AND fixed_at_s < ?1"
            " AND fix_order_key <= coalesce((SELECT fix_order_key FROM inbox WHERE sender = ?2"
            " AND fix_order_key > ?3 AND fix_age_s < ?4 ORDER BY fix_order_key LIMIT 1), ?5)",
            *(columns["assigned_fixed_at_s"], message.sender, columns["assigned_fix_order_key"]),
            *(FIX_AGE_S_MAX, _STORED_KEY_MAX),
        )
    return store.add_inbox_message(message, **columns)


def is_duplicate(store: MessageStore, message: InboxMessage, order: WrittenOrder) -> bool:
    """Return whether `message` is already saved. It first replaces a damaged copy with the same id."""
    return store.merge_duplicate(message) or find_other_copy(store, message, order) is not None


def _complete_notice(store: MessageStore, copy: InboxMessage, message: InboxMessage) -> InboxMessage | None:
    """Extend the saved `copy` to the full content of `message`, and share it if that is for `command`."""
    is_longer = not _is_part_of(message.content, copy.content)
    if not is_longer and message.is_to_command <= copy.is_to_command:
        return None
    row = store.update_inbox_message(
        copy.row_id,
        message.content if is_longer else None,
        # A shared row has the id of its entry in the incident log.
        message_id=copy.message_id if copy.is_to_command > message.is_to_command else message.message_id,
        is_to_command=copy.is_to_command or message.is_to_command,
        is_emergency=copy.is_emergency or message.is_emergency,
    )
    if row.is_shared != copy.is_shared:
        _move_to_shared_conversation(store, row)
    return row


def _move_to_shared_conversation(store: MessageStore, message: InboxMessage) -> None:
    store.execute_statement(
        "INSERT INTO conversations (address, is_shared, active_at_s) VALUES (?, 1, ?)"
        " ON CONFLICT DO UPDATE SET active_at_s = max(active_at_s, excluded.active_at_s)",
        message.sender,
        message.received_at_s - message.clock_offset_s,
    )
    selection = "= ?1 AND NOT is_report AND is_shared = conversations.is_shared"
    store.execute_statement(
        f"UPDATE conversations SET unread_count = (SELECT count(*) FROM inbox WHERE sender {selection}"
        " AND +row_id > read_row_id) WHERE address = ?1",
        message.sender,
    )
    store.execute_statement(
        f"DELETE FROM conversations WHERE address = ?1 AND NOT EXISTS (SELECT 1 FROM inbox WHERE sender"
        f" {selection} UNION ALL SELECT 1 FROM outbox WHERE recipient {selection})",
        message.sender,
    )


def find_other_copy(store: MessageStore, message: InboxMessage, order: WrittenOrder) -> InboxMessage | None:
    """Return the row of the same written message, which a resend or another recipient's copy gives a new id.

    This is the only deduplication besides the message id. It requires the same sender, the same full content,
    and the same creation time and sequence, or else the same random notice id.
    """
    content = message.content
    # Neither an epoch nor `raise_order_keys` changes the sequence of a key.
    identity = f"created_at_s = ? AND coalesce((assigned_order_key - ?) % {SEQUENCE_COUNT}, 0) = 0"
    values: tuple[object, ...] = message.created_at_s, order.key
    if isinstance(content, Notice) and content.kind in _SELF_IDENTIFYING_KINDS:
        identity, values = "1", ()
    elif isinstance(content, Location) or not order.is_key_unique:
        return None
    if isinstance(content, Notice):
        selection = "notice_kind = ? AND notice_id = ? AND +sender = ?"
        values = content.kind, content.notice_id, message.sender, *values
    elif isinstance(content, Answer):
        selection = "notice_kind = 'answer' AND notice_id = ? AND +sender = ?"
        values = content.callout_prefix, message.sender, *values
    elif isinstance(content, TypedPayload):
        selection = "notice_kind = 'payload' AND notice_id = ? AND +sender = ?"
        values = compute_payload_checksum(content.payload_type, content.data), message.sender, *values
    else:
        # The index alone rejects most of the later texts, of which a catch-up has many.
        selection = (
            "order_key >= ? AND sender = ? AND NOT is_report"
            f" AND (order_key <= ? OR (order_key - ?) % {SEQUENCE_COUNT} = 0)"
        )
        time_key = int(message.created_at_s) * SEQUENCE_COUNT
        key_min, key_max = min(order.key, time_key) - _UNASSIGNED_KEY_ERROR, time_key + SEQUENCE_COUNT
        values = key_min, message.sender, key_max, order.key, *values
    copies = store.select_inbox(f"WHERE {selection} AND {identity} ORDER BY length(text) DESC", *values)
    matches = (c for c in copies if _is_part_of(content, c.content) or _is_part_of(c.content, content))
    return next(matches, None)


def _is_part_of(part: Content, whole: Content) -> bool:
    """Return whether `whole` includes `part`. A repeated SOS may have a truncated text or no fix."""
    if isinstance(part, Notice) and isinstance(whole, Notice) and part.kind is NoticeKind.SOS:
        whole = replace(whole, text=whole.text[: len(part.text)])
        if part.location is None:
            whole = replace(whole, location=None, fix_age_s=part.fix_age_s)
    return part == whole


def compute_order_columns(store: MessageStore, message: InboxMessage, order: WrittenOrder) -> dict[str, Any]:
    """Return the inbox columns that sort the new `message`."""
    columns: dict[str, Any] = {"is_prompt": order.is_prompt}
    sender, is_clock_correct = message.sender, order.is_prompt and not order.is_key_unique
    if order.fix_key is not None:
        fix_key = _add_epoch(store, sender, "fix_order_key", order.fix_key, is_clock_correct)
        columns["assigned_fix_order_key"] = fix_key
        columns["assigned_fixed_at_s"] = _compute_fix_time_s(store, message, fix_key)
    if is_position_report(message):
        stream, key = "fix_order_key", fix_key
    else:
        stream, key = "order_key", _add_epoch(store, sender, "order_key", order.key, is_clock_correct)
    notice = message.content
    if isinstance(notice, Notice) and notice.kind is NoticeKind.TEAM and not message.is_to_command:
        # An assignment that has lost to a later version must not read as the one in force.
        query = "SELECT order_key - 1 FROM inbox WHERE notice_kind = 'team' AND notice_id > ? AND +sender = ?"
        id_max = (
            notice.notice_id[:NOTICE_SEQUENCE_BYTES] + b"\xff\xff" if notice.records else notice.notice_id
        )
        key_max = min([key, *(row[0] for row in store.execute_statement(query, id_max, sender))])
        key = key_max - (key_max - key) % SEQUENCE_COUNT  # The sequence identifies the message.
    successor = _find_neighbor(store, sender, stream, key, is_successor=True)
    return columns | {"assigned_order_key": key, "successor_row_id": successor and successor.list_row_id}


class NewestKey(NamedTuple):
    key: int
    received_at_s: float
    clock_offset_s: float
    created_at_s: float
    author: bytes | None  # Only a message from `command` has one.


def list_conflicting_keys(store: MessageStore, message_id: bytes) -> list[NewestKey | None]:
    """Return each stream's newest key, if it arrived before `message_id` and is far above that message's.

    Any distance counts for a key that is ahead of its time, because the sender's clock will not catch up.
    It also counts between two authors, each of which has its own clock.
    """
    query = (
        "SELECT newest.{stream} % ?1, newest.received_at_s, newest.clock_offset_s, newest.created_at_s,"
        " newest.author FROM inbox AS saved"
        " CROSS JOIN inbox AS newest ON newest.row_id = (SELECT row_id FROM inbox WHERE sender = saved.sender"
        " AND {condition} ORDER BY {stream} DESC, row_id DESC LIMIT 1) WHERE saved.message_id = ?2"
        " AND newest.row_id < saved.row_id AND newest.{stream} - saved.{stream}"
        " > iif(saved.{stream} % ?1 / ?4 > saved.created_at_s OR saved.author IS NOT newest.author, 0, ?3)"
        " AND EXISTS (SELECT 1 FROM inbox WHERE row_id = saved.row_id AND {condition})"
    )
    queries = (query.format(stream=stream, condition=condition) for stream, condition in _STREAMS.items())
    parameters = _EPOCH_KEYS, message_id, RESTART_GAP_KEYS, SEQUENCE_COUNT
    results = (store.execute_statement(query, *parameters) for query in queries)
    return [NewestKey(*rows[0]) if rows else None for rows in results]


def raise_order_keys(store: MessageStore, message_id: bytes, key: int, fix_key: int) -> bool:
    """Give an outbox message, or a late inbox message, the later keys that its sender has chosen.

    Return whether a row changed. Call it in a transaction.
    """
    if sent := store.get_outbox_message(message_id):
        changed_count = 0
        for stream, new_key in zip(_STREAMS, (key, fix_key), strict=True):
            store.execute_statement(  # An original and its resends keep equal keys.
                f"UPDATE outbox SET {stream} = ?1 WHERE {stream} = ?2 AND ?2 < ?1 AND +recipient = ?3",
                *(new_key, getattr(sent, stream), sent.recipient),
            )
            changed_count += store.count_changed_rows()
        return changed_count > 0
    messages = store.select_inbox("WHERE message_id = ?", message_id)
    return any(_raise_inbox_keys(store, message, key, fix_key) for message in messages)


def _raise_inbox_keys(store: MessageStore, message: InboxMessage, key: int, fix_key: int) -> bool:
    query = "SELECT order_key % ?1, fix_order_key % ?1, is_prompt FROM inbox WHERE row_id = ?2"
    order = saved_order = WrittenOrder(*store.execute_statement(query, _EPOCH_KEYS, message.row_id)[0])
    is_report = is_position_report(message)
    if message.is_late:
        order = order._replace(key=max(order.key, fix_key if is_report else key))
    if order.fix_key is not None and (message.is_late or not is_report):
        order = order._replace(fix_key=max(order.fix_key, fix_key))
    if order == saved_order:
        return False
    columns = compute_order_columns(store, message, order)
    list_row_id = min(columns["successor_row_id"] or message.row_id, message.row_id)
    columns["successor_row_id"] = list_row_id if list_row_id < message.row_id else None
    store.update_inbox_message(message.row_id, **columns)
    stream = "fix_order_key" if is_report else "order_key"
    store.execute_statement(
        f"UPDATE inbox SET successor_row_id = ?1 WHERE sender = ?2 AND {_STREAMS[stream]}"
        f" AND {stream} < ?3 AND is_report = ?4 AND list_row_id > ?1",
        *(list_row_id, message.sender, columns["assigned_order_key"], is_report),
    )
    store.execute_statement(
        "UPDATE contacts SET position_row_id = (SELECT row_id FROM inbox WHERE sender = ?1"
        " AND fix_order_key IS NOT NULL ORDER BY fix_order_key DESC, row_id DESC LIMIT 1) WHERE address = ?1",
        message.sender,
    )
    return True


class _Neighbor(NamedTuple):
    key: int
    list_row_id: int
    fixed_at_s: float
    sender_fixed_at_s: float
    is_report: bool


def _find_neighbor(
    store: MessageStore, sender: bytes, stream: str, key: int, *, is_successor: bool, condition: str = "1"
) -> _Neighbor | None:
    operator, direction = (">", "ASC") if is_successor else ("<=", "DESC")
    rows = store.execute_statement(
        f"SELECT {stream}, list_row_id, fixed_at_s, created_at_s - fix_age_s, is_report FROM inbox"
        f" WHERE sender = ? AND {_STREAMS[stream]} AND {stream} {operator} ? AND {condition}"
        f" ORDER BY {stream} {direction}, row_id {direction} LIMIT 1",
        sender,
        key,
    )
    return _Neighbor(*rows[0]) if rows else None


def _add_epoch(store: MessageStore, sender: bytes, stream: str, key: int, is_clock_correct: bool) -> int:
    newest = _find_neighbor(store, sender, stream, _STORED_KEY_MAX, is_successor=False)
    epoch, newest_key = divmod(max(newest.key, 0) if newest else 0, _EPOCH_KEYS)
    epoch += is_clock_correct and newest_key - key > RESTART_GAP_KEYS
    return min(epoch * _EPOCH_KEYS + key, _STORED_KEY_MAX)


def _compute_fix_time_s(store: MessageStore, message: InboxMessage, fix_key: int) -> float:
    """Return the sender's time of the fix, limited by the reception and by the adjacent fixes."""
    fix_age_s = message.content.fix_age_s if isinstance(message.content, Notice) else 0
    sender_time_s = message.created_at_s - fix_age_s
    time_s = message.sent_at_s - fix_age_s
    is_dated = f"fix_age_s < {FIX_AGE_S_MAX}"
    if successor := _find_neighbor(
        store, message.sender, "fix_order_key", fix_key, is_successor=True, condition=is_dated
    ):
        # A report has the time of the GPS receiver, and an SOS that of the sender's clock.
        is_comparable = successor.is_report == is_position_report(message) or time_s != sender_time_s
        interval_s = successor.sender_fixed_at_s - sender_time_s if is_comparable else 0
        time_s = min(time_s, successor.fixed_at_s - (interval_s if 0 < interval_s <= EXPIRY_S_MAX else 0))
    if predecessor := _find_neighbor(store, message.sender, "fix_order_key", fix_key, is_successor=False):
        time_s = max(time_s, min(predecessor.fixed_at_s, message.received_at_s))
    return time_s
