"""Queries for the messages that are typed payloads."""

from collections.abc import Sequence

from ridgemesh.messaging.model import InboxMessage, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore, format_placeholders

_OF_TYPE = "notice_kind = 'payload' AND payload_type = ?"


def list_pending_payloads(store: MessageStore, payload_type: int) -> list[OutboxMessage]:
    return store.select_outbox(f"WHERE status = 'pending' AND +{_OF_TYPE}", payload_type)


def list_sent_payloads(store: MessageStore, payload_type: int, prefix: bytes = b"") -> list[OutboxMessage]:
    """Return the sent payloads whose data starts with `prefix`, oldest first."""
    clause = f"WHERE {_OF_TYPE} AND substr(payload, 1, ?) = ? ORDER BY +row_id"
    return store.select_outbox(clause, payload_type, len(prefix), prefix)


def list_received_payloads(store: MessageStore, payload_type: int, prefix: bytes = b"") -> list[InboxMessage]:
    """Return the received payloads whose data starts with `prefix`, oldest first."""
    clause = f"WHERE {_OF_TYPE} AND substr(payload, 1, ?) = ? ORDER BY +row_id"
    return store.select_inbox(clause, payload_type, len(prefix), prefix)


def list_direct_payloads(
    store: MessageStore, payload_types: Sequence[int], after_row_id: int, after_steady_s: float
) -> list[InboxMessage]:
    """Return the newer payloads to or from `command` that were not replicated from another coordinator."""
    clause = (
        f"WHERE notice_kind = 'payload' AND payload_type IN ({format_placeholders(payload_types)})"
        " AND is_shared AND NOT is_replicated AND +row_id > ? AND received_at_s - clock_offset_s > ?"
        " ORDER BY +row_id"
    )
    return store.select_inbox(clause, *payload_types, after_row_id, after_steady_s)
