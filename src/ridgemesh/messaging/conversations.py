"""Queries for conversations: the texts and notices exchanged with one peer, without location reports."""

import heapq
from collections.abc import Sequence
from itertools import islice
from typing import NamedTuple

from ridgemesh.messaging.model import InboxMessage, OutboxMessage
from ridgemesh.messaging.store import PAGE_SIZE_DEFAULT, MessageStore

ROW_ID_MAX = 2**63 - 1


class Conversation(NamedTuple):
    peer: bytes
    unread_count: int
    last_message: InboxMessage | OutboxMessage


def _get_local_time_s(message: InboxMessage | OutboxMessage) -> float:
    """Return when this node saved `message`."""
    return message.received_at_s if isinstance(message, InboxMessage) else message.created_at_s


def list_conversations(
    store: MessageStore, *, limit: int = PAGE_SIZE_DEFAULT, offset: int = 0
) -> list[Conversation]:
    """Return one page: conversations with unread messages first, then the most recently active."""
    rows = store.execute_statement(
        "SELECT address, unread_count FROM contacts WHERE active_at_s IS NOT NULL"
        " ORDER BY unread_count > 0 DESC, active_at_s DESC, address LIMIT ? OFFSET ?",
        limit,
        offset,
    )
    return [
        Conversation(peer, unread_count, list_conversation_messages(store, peer, limit=1)[0])
        for peer, unread_count in rows
    ]


def list_conversation_messages(
    store: MessageStore,
    peer: bytes,
    *,
    limit: int = PAGE_SIZE_DEFAULT,
    before_inbox_row_id: int = ROW_ID_MAX,
    before_outbox_row_id: int = ROW_ID_MAX,
) -> list[InboxMessage | OutboxMessage]:
    """Return one page of both directions, newest first."""
    page = "= ? AND text IS NOT NULL AND row_id < ? ORDER BY row_id DESC LIMIT ?"
    directions: list[Sequence[InboxMessage | OutboxMessage]] = [
        store.select_inbox(f"WHERE sender {page}", peer, before_inbox_row_id, limit),
        store.select_outbox(f"WHERE recipient {page}", peer, before_outbox_row_id, limit),
    ]
    return list(islice(heapq.merge(*directions, key=_get_local_time_s, reverse=True), limit))


def mark_read(store: MessageStore, peer: bytes, row_id: int) -> None:
    """Mark the saved messages from `peer` up to inbox row `row_id` as read."""
    store.execute_statement(
        "UPDATE contacts SET read_row_id = min(?2, (SELECT coalesce(max(row_id), 0) FROM inbox)),"
        " unread_count = (SELECT count(*) FROM inbox WHERE sender = ?1 AND text IS NOT NULL AND row_id > ?2)"
        " WHERE address = ?1 AND read_row_id < ?2",
        peer,
        row_id,
    )


def count_unread_messages(store: MessageStore) -> int:
    return int(store.execute_statement("SELECT total(unread_count) FROM contacts")[0][0])


def list_urgent_messages(store: MessageStore) -> list[InboxMessage]:
    """Return the newest call-outs and emergency messages, other than SOS notices, that are not dismissed."""
    newest_rows = "SELECT row_id FROM urgent_messages ORDER BY row_id DESC LIMIT ?"
    return store.select_inbox(f"WHERE row_id IN ({newest_rows}) ORDER BY row_id DESC", PAGE_SIZE_DEFAULT)


def dismiss_urgent_message(store: MessageStore, message_id: bytes) -> None:
    statement = "DELETE FROM urgent_messages WHERE row_id = (SELECT row_id FROM inbox WHERE message_id = ?)"
    store.execute_statement(statement, message_id)


def get_heard_times(store: MessageStore) -> dict[bytes, float]:
    """Return the creation time of each sender's newest message, capped at its reception time."""
    rows = store.execute_statement("SELECT address, heard_at_s FROM contacts WHERE heard_at_s IS NOT NULL")
    return {row["address"]: row["heard_at_s"] for row in rows}
