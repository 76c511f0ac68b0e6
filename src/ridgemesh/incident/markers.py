"""The clues, hazards and waypoints that a node has sent or received."""

from hashlib import sha256
from typing import NamedTuple

from ridgemesh.messaging.field_records import encode_marker
from ridgemesh.messaging.model import InboxMessage, Marker, MarkerKind, OutboxMessage
from ridgemesh.messaging.store import MessageStore

MARKER_LIFETIME_S = 72 * 3600  # On maps and in live feeds.

_MARKER_ID_BYTES = 8
_MARKER_ROWS = f"WHERE notice_kind IN ({', '.join(repr(kind.value) for kind in MarkerKind)})"


class MarkerReport(NamedTuple):
    """`marker_id` is the same at every coordinator, and for a message and its resent copy."""

    marker_id: bytes
    author: bytes
    marker: Marker
    created_at_s: float
    message: InboxMessage | OutboxMessage


def _create_report(message: InboxMessage | OutboxMessage, own_address: bytes) -> MarkerReport:
    marker = message.content
    assert isinstance(marker, Marker)
    if isinstance(message, InboxMessage):
        author, written_at_s, saved_at_s = (
            message.author or message.sender,
            message.created_at_s,
            message.received_at_s,
        )
    else:
        author, written_at_s, saved_at_s = (
            message.author or own_address,
            message.written_at_s,
            message.created_at_s,
        )
    marker_id = sha256(author + int(written_at_s).to_bytes(8) + encode_marker(marker, None)).digest()
    return MarkerReport(marker_id[:_MARKER_ID_BYTES], author, marker, min(written_at_s, saved_at_s), message)


def list_markers(store: MessageStore, own_address: bytes, since_s: float) -> list[MarkerReport]:
    """Return the markers that were saved from Unix time `since_s` on, newest first."""
    messages: list[InboxMessage | OutboxMessage] = [
        *store.select_inbox(f"{_MARKER_ROWS} AND received_at_s >= ?", since_s),
        *store.select_outbox(f"{_MARKER_ROWS} AND created_at_s >= ? ORDER BY +row_id", since_s),
    ]
    reports = (_create_report(message, own_address) for message in messages)
    unique_reports = {report.marker_id: report for report in reports}.values()
    return sorted(unique_reports, key=lambda report: (report.created_at_s, report.marker_id), reverse=True)
