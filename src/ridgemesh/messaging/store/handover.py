"""The proven messages to `command`, and how far a sender has checked them, as rows of `counters`."""

from ridgemesh.messaging.model import COMMAND_RECIPIENT, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore

_ROW_ID_END = 2**48  # A recovery keeps a counter's greatest value, so a cursor is stored as the difference.


def list_command_signers(store: MessageStore) -> list[bytes]:
    query = "SELECT DISTINCT signer FROM outbox WHERE +recipient = ? AND signer IS NOT NULL ORDER BY signer"
    return [signer for (signer,) in store.execute_statement(query, COMMAND_RECIPIENT)]


def find_proven_message(
    store: MessageStore, signer: bytes, is_position: bool, before_row_id: int, proven_after_s: float
) -> OutboxMessage | None:
    """Return the newest match. `is_position` selects routine position reports, or else all other messages."""
    clause = (
        "WHERE row_id < ? AND +recipient = ? AND signer = ? AND proven_at_s > ?"
        " AND (is_report AND lat IS NOT NULL AND NOT is_emergency) = ? ORDER BY row_id DESC LIMIT 1"
    )
    parameters = before_row_id, COMMAND_RECIPIENT, signer, proven_after_s, is_position
    return next(iter(store.select_outbox(clause, *parameters)), None)


def read_cursor(store: MessageStore, name: str) -> int:
    """Return the lowest row id that was saved under `name`, or a value above every row id."""
    return _ROW_ID_END - store.get_counter(name)


def lower_cursor(store: MessageStore, name: str, row_id: int) -> None:
    if row_id < read_cursor(store, name):
        store.advance_counter(name, _ROW_ID_END - row_id)
