"""Queries for conversations: all that was exchanged with one peer, except position reports.

What is shared with `command` is a conversation of its own. An `is_shared` of None selects both.
"""

import heapq
from collections.abc import Sequence
from itertools import chain, islice
from typing import NamedTuple

from ridgemesh.core.errors import NotFoundError
from ridgemesh.messaging.model import InboxMessage, OutboxMessage
from ridgemesh.messaging.store.messages import PAGE_SIZE_DEFAULT, MessageStore, format_placeholders

ROW_ID_MAX = 2**63 - 1
# The incident log adds rows out of order, so row ids only break ties. LXMF and schema 2 have no order keys.
OUTBOX_ORDER = "coalesce(order_key, 0)"


class Conversation(NamedTuple):
    peer: bytes
    is_shared: bool
    unread_count: int
    last_message: InboxMessage | OutboxMessage


def get_steady_time_s(message: InboxMessage | OutboxMessage) -> float:
    """Return when this node saved `message`, by its steady clock."""
    return _get_utc_s(message) - message.clock_offset_s


def _get_utc_s(message: InboxMessage | OutboxMessage) -> float:
    return message.received_at_s if isinstance(message, InboxMessage) else message.created_at_s


def list_conversations(
    store: MessageStore, *, limit: int = PAGE_SIZE_DEFAULT, offset: int = 0, excluded_peer: bytes = b""
) -> list[Conversation]:
    """Return one page: conversations with unread messages first, then the most recently active.

    Among the unread ones, those of outsiders that this node never wrote to come last.
    """
    rows = store.execute_statement(
        "SELECT address, is_shared, unread_count FROM conversations LEFT JOIN contacts USING (address)"
        " WHERE address != ? ORDER BY unread_count > 0 DESC,"
        " unread_count > 0 AND NOT is_contacted AND address IN (SELECT address FROM peers),"
        " active_at_s DESC, address, is_shared LIMIT ? OFFSET ?",
        excluded_peer,
        limit,
        offset,
    )
    return [
        Conversation(peer, bool(is_shared), unread_count, message)
        for peer, is_shared, unread_count in rows
        for message in list_conversation_messages(store, peer, limit=1, is_shared=is_shared)
    ]


def list_conversation_messages(
    store: MessageStore,
    peer: bytes,
    *,
    limit: int = PAGE_SIZE_DEFAULT,
    before_inbox_row_id: int = ROW_ID_MAX,
    before_outbox_row_id: int = ROW_ID_MAX,
    is_shared: bool | None = None,
) -> list[InboxMessage | OutboxMessage]:
    """Return one page of both directions, newest first. Each direction is in written order."""
    cursors = store.execute_statement(
        "SELECT order_key, row_id FROM inbox WHERE row_id = ? AND sender = ? AND NOT is_report",
        before_inbox_row_id,
        peer,
    )
    columns, values = (
        ("order_key, row_id", tuple(cursors[0])) if cursors else ("+row_id", (before_inbox_row_id,))
    )
    selection = f"NOT is_report AND {_select_conversation(is_shared)}"
    directions: list[Sequence[InboxMessage | OutboxMessage]] = [
        store.select_inbox(
            f"WHERE sender = ? AND {selection} AND ({columns}) < ({format_placeholders(values)})"
            " ORDER BY order_key DESC, row_id DESC LIMIT ?",
            peer,
            *values,
            limit,
        ),
        store.select_outbox(
            f"WHERE recipient = ?1 AND {selection} AND coalesce(({OUTBOX_ORDER}, row_id) <"
            f" (SELECT {OUTBOX_ORDER}, row_id FROM outbox WHERE row_id = ?2), row_id < ?2)"
            f" ORDER BY {OUTBOX_ORDER} DESC, row_id DESC LIMIT ?3",
            peer,
            before_outbox_row_id,
            limit,
        ),
    ]
    # The steady clock stops without power, so it cannot order what other coordinators logged meanwhile.
    get_time_s = _get_utc_s if any(map(_is_replicated, chain(*directions))) else get_steady_time_s
    return list(islice(heapq.merge(*directions, key=get_time_s, reverse=True), limit))


def _is_replicated(message: InboxMessage | OutboxMessage) -> bool:
    return message.is_to_command if isinstance(message, InboxMessage) else message.author is not None


def _select_conversation(is_shared: bool | None, column: str = "is_shared") -> str:
    return "1" if is_shared is None else f"{column} = {int(is_shared)}"


def mark_read(store: MessageStore, peer: bytes, row_id: int, is_shared: bool | None = None) -> None:
    """Mark the saved messages from `peer` up to inbox row `row_id` as read."""
    store.execute_statement(
        "UPDATE conversations SET read_row_id = min(?2, (SELECT coalesce(max(row_id), 0) FROM inbox)),"
        " unread_count = (SELECT count(*) FROM inbox WHERE sender = ?1 AND NOT is_report AND +row_id > ?2"
        " AND inbox.is_shared = conversations.is_shared)"
        f" WHERE address = ?1 AND read_row_id < ?2 AND {_select_conversation(is_shared)}",
        peer,
        row_id,
    )


def list_unread_row_ids(store: MessageStore, peer: bytes, is_shared: bool | None = None) -> list[int]:
    """Return the inbox rows of the unread messages from `peer`, in order of arrival."""
    query = (
        "SELECT row_id FROM conversations CROSS JOIN inbox"
        " ON sender = address AND inbox.is_shared = conversations.is_shared"
        f" WHERE address = ? AND {_select_conversation(is_shared, 'conversations.is_shared')}"
        " AND unread_count > 0 AND NOT is_report AND +row_id > read_row_id ORDER BY +row_id"
    )
    return [row_id for (row_id,) in store.execute_statement(query, peer)]


def count_unread_messages(store: MessageStore) -> int:
    return int(store.execute_statement("SELECT total(unread_count) FROM conversations")[0][0])


def list_urgent_messages(store: MessageStore) -> list[InboxMessage]:
    """Return the newest call-outs and emergency messages, other than SOS notices, that are not dismissed."""
    newest_rows = "SELECT row_id FROM urgent_messages ORDER BY row_id DESC LIMIT ?"
    clause = f"WHERE row_id IN ({newest_rows}) ORDER BY +list_row_id DESC, order_key DESC"
    return store.select_inbox(clause, PAGE_SIZE_DEFAULT)


def dismiss_urgent_message(store: MessageStore, message_id: bytes) -> None:
    if not store.execute_statement("SELECT 1 FROM inbox WHERE message_id = ?", message_id):
        raise NotFoundError(f"the inbox has no message {message_id.hex():.80}")
    statement = "DELETE FROM urgent_messages WHERE row_id = (SELECT row_id FROM inbox WHERE message_id = ?)"
    store.execute_statement(statement, message_id)


def has_private_message(store: MessageStore, sender: bytes) -> bool:
    """Return whether `sender` has written to this node alone. Position reports do not count."""
    clause = (
        "WHERE sender = ? AND NOT is_report AND NOT is_to_command"
        " AND coalesce(notice_kind, '') NOT IN ('group', 'callout') LIMIT 1"
    )
    return bool(store.select_inbox(clause, sender))
