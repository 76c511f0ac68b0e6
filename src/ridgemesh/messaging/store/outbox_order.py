"""Queries for the order keys that a sender has used."""

from ridgemesh.messaging.model import OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore

STREAMS = ("order_key", "fix_order_key")


def has_sent_key(store: MessageStore, stream: str, key: int, author: bytes | None) -> bool:
    query = f"SELECT 1 FROM outbox WHERE {stream} = ? AND author IS ? LIMIT 1"
    return bool(store.execute_statement(query, key, author))


def list_pending_in_order(store: MessageStore, stream: str, recipient: bytes) -> list[OutboxMessage]:
    clause = (
        f"WHERE status = 'pending' AND +recipient = ? AND +{stream} IS NOT NULL ORDER BY +{stream}, +row_id"
    )
    return store.select_outbox(clause, recipient)


def has_proven_key(store: MessageStore, stream: str, message: OutboxMessage, above_key: int) -> bool:
    query = (
        f"SELECT 1 FROM outbox WHERE {stream} > ? AND +recipient = ? AND author IS ?"
        f" AND signature IS NOT NULL ORDER BY {stream} DESC LIMIT 1"
    )
    return bool(store.execute_statement(query, above_key, message.recipient, message.author))


def is_resend_of_other_author(store: MessageStore, message: OutboxMessage) -> bool:
    query = (
        "SELECT 1 FROM outbox WHERE order_key = ? AND +recipient = ? AND author IS NOT ?"
        " AND +status = 'failed' LIMIT 1"
    )
    return bool(store.execute_statement(query, message.order_key, message.recipient, message.author))
