"""Queries for the order keys that a sender has used."""

from ridgemesh.messaging.model import OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore

STREAMS = ("order_key", "fix_order_key")


def has_sent_key(store: MessageStore, stream: str, key: int) -> bool:
    return bool(store.execute_statement(f"SELECT 1 FROM outbox WHERE {stream} = ? LIMIT 1", key))


def list_pending_in_order(store: MessageStore, stream: str, recipient: bytes) -> list[OutboxMessage]:
    clause = (
        f"WHERE status = 'pending' AND +recipient = ? AND +{stream} IS NOT NULL ORDER BY +{stream}, +row_id"
    )
    return store.select_outbox(clause, recipient)


def has_proven_key(store: MessageStore, stream: str, recipient: bytes, above_key: int) -> bool:
    query = (
        f"SELECT 1 FROM outbox WHERE {stream} > ? AND +recipient = ? AND signature IS NOT NULL"
        f" ORDER BY {stream} DESC LIMIT 1"
    )
    return bool(store.execute_statement(query, above_key, recipient))
