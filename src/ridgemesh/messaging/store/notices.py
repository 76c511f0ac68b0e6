"""Queries that apply to notices of any kind."""

from typing import NamedTuple

from ridgemesh.messaging.model import InboxMessage, Notice, NoticeKind, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore

_COPIES = "WHERE notice_kind = ? AND notice_id = ? ORDER BY +row_id"


class NoticeCopy(NamedTuple):
    """The fields in which the outbox entries of one notice differ."""

    recipient: bytes
    message_id: bytes
    status: str
    proven_at_s: float | None
    signer: bytes | None


def list_deliveries(store: MessageStore, notice: Notice) -> list[NoticeCopy]:
    """Return one outbox entry per recipient: a proven one, else a pending one, else the newest."""
    rows = store.execute_statement(
        "SELECT recipient, message_id, status, proven_at_s, signer FROM outbox"
        " WHERE notice_kind = ? AND notice_id = ? ORDER BY signature IS NOT NULL, status = 'pending', row_id",
        notice.kind,
        notice.notice_id,
    )
    return list({row[0]: NoticeCopy(*row) for row in rows}.values())


def list_sent_copies(store: MessageStore, kind: NoticeKind, notice_id: bytes) -> list[OutboxMessage]:
    """Return the outbox entries of a notice, oldest first."""
    return store.select_outbox(_COPIES, kind, notice_id)


def list_received_copies(store: MessageStore, kind: NoticeKind, notice_id: bytes) -> list[InboxMessage]:
    """Return the inbox entries of a notice, oldest first."""
    return store.select_inbox(_COPIES, kind, notice_id)
