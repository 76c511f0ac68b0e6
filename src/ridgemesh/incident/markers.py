"""The clues, hazards and waypoints that a node has sent or received."""

from hashlib import sha256
from typing import NamedTuple

from ridgemesh.core.errors import NotFoundError
from ridgemesh.core.sizes import NOTICE_ID_BYTES
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.delivery.field_records import encode_marker
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    InboxMessage,
    Marker,
    Notice,
    NoticeKind,
    OutboxMessage,
)
from ridgemesh.messaging.store.markers import list_marker_messages, read_removed_marker_ids
from ridgemesh.messaging.store.messages import MessageStore

MARKER_LIFETIME_S = 72 * 3600  # On maps and in live feeds.
REMOVAL_EXPIRY_S = 12 * 3600


class StoredMarker(NamedTuple):
    """`marker_id` is the same at every coordinator, and for a message and its resent copy."""

    marker_id: bytes
    author: bytes
    marker: Marker
    created_at_s: float
    message: InboxMessage | OutboxMessage


def _create_stored_marker(message: InboxMessage | OutboxMessage, own_address: bytes) -> StoredMarker:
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
    return StoredMarker(marker_id[:NOTICE_ID_BYTES], author, marker, min(written_at_s, saved_at_s), message)


def list_markers(store: MessageStore, own_address: bytes, since_s: float) -> list[StoredMarker]:
    """Return the markers that were saved from Unix time `since_s` on and not removed, newest first."""
    messages = list_marker_messages(store, since_s)
    stored_markers = (_create_stored_marker(message, own_address) for message in messages)
    removed_ids = read_removed_marker_ids(store)
    unique_markers = {r.marker_id: r for r in stored_markers if r.marker_id not in removed_ids}.values()
    return sorted(
        unique_markers,
        key=lambda stored_marker: (stored_marker.created_at_s, stored_marker.marker_id),
        reverse=True,
    )


def remove_marker(messenger: Messenger, marker_id: bytes, now_s: float) -> OutboxMessage:
    """Remove a marker here, and send the removal in the conversation that has the marker."""
    context = messenger.context
    stored_markers = list_markers(context.store, context.identity.address, 0)
    stored_marker = next(
        (stored_marker for stored_marker in stored_markers if stored_marker.marker_id == marker_id), None
    )
    if stored_marker is None:
        raise NotFoundError(f"no marker has the id {marker_id.hex():.80}, or it was removed")
    message = stored_marker.message
    peer = message.sender if isinstance(message, InboxMessage) else message.recipient
    member = context.find_member(peer)
    if message.is_shared and not (member and member.role is Role.HANDHELD):
        peer = COMMAND_RECIPIENT
    notice = Notice(NoticeKind.MARKER_REMOVAL, marker_id, stored_marker.marker.kind.value)
    return messenger.send_message(
        peer, notice, now_s, expiry_s=REMOVAL_EXPIRY_S, is_private=not message.is_shared
    )
