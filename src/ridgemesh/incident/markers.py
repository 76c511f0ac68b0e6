"""The clues, hazards and waypoints that a node has sent or received."""

import math
from collections import defaultdict
from collections.abc import Collection
from hashlib import sha256
from itertools import product
from typing import NamedTuple

from ridgemesh.core.errors import NotFoundError
from ridgemesh.core.sizes import NOTICE_ID_BYTES
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.clock import SteadyClock
from ridgemesh.messaging.delivery.field_records import encode_marker
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    DEFAULT_EXPIRY_S,
    InboxMessage,
    Marker,
    Notice,
    NoticeKind,
    OutboxMessage,
)
from ridgemesh.messaging.store.markers import (
    list_marker_messages,
    read_recent_removal_ids,
    read_removed_marker_ids,
)
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies

MARKER_LIFETIME_S = 72 * 3600  # On maps and in live feeds.
REMOVAL_EXPIRY_S = DEFAULT_EXPIRY_S

_NOTE_LENGTH_MAX = 30  # Limits the marker's note that a removal quotes.


class StoredMarker(NamedTuple):
    """`marker_id` is the same at every coordinator, and for a message and its resent copy."""

    marker_id: bytes
    author: bytes
    marker: Marker
    created_at_s: float
    message: InboxMessage | OutboxMessage

    @property
    def saved_at_s(self) -> float:
        return _get_saved_time_s(self.message)


def _create_stored_marker(message: InboxMessage | OutboxMessage, own_address: bytes) -> StoredMarker:
    marker = message.content
    assert isinstance(marker, Marker)
    if isinstance(message, InboxMessage):
        author, created_at_s = message.author or message.sender, message.written_at_s
    else:
        author, created_at_s = message.author or own_address, min(message.written_at_s, message.created_at_s)
    marker_id = sha256(
        author + _get_record_time_s(message).to_bytes(8) + encode_marker(marker, None)
    ).digest()
    return StoredMarker(marker_id[:NOTICE_ID_BYTES], author, marker, created_at_s, message)


def _get_record_time_s(message: InboxMessage | OutboxMessage) -> int:
    return int(message.created_at_s if isinstance(message, InboxMessage) else message.written_at_s)


def _group_copies(
    store: MessageStore, own_address: bytes, since_s: float, since_steady_s: float = math.inf
) -> list[list[StoredMarker]]:
    """Return the copies of each marker, oldest first. Another coordinator's resend has another id."""
    groups: defaultdict[tuple[int, Marker], list[StoredMarker]] = defaultdict(list)
    for message in sorted(list_marker_messages(store, since_s, since_steady_s), key=_get_saved_time_s):
        copy = _create_stored_marker(message, own_address)
        groups[_get_record_time_s(message), copy.marker].append(copy)
    return list(groups.values())


def _get_saved_time_s(message: InboxMessage | OutboxMessage, clock: SteadyClock | None = None) -> float:
    time_s = message.received_at_s if isinstance(message, InboxMessage) else message.created_at_s
    return clock.convert_time_s(time_s, message.clock_offset_s) if clock else time_s


def list_markers(
    store: MessageStore,
    own_address: bytes,
    since_s: float,
    clock: SteadyClock | None = None,
    includes_removed: bool = False,
) -> list[StoredMarker]:
    """Return the markers that were saved from Unix time `since_s` on and not removed, newest first.

    With `clock`, the saved times are corrected for later steps of the wall clock.
    """
    start_s = since_s - MARKER_LIFETIME_S
    start_steady_s = start_s - clock.get_offset_s() if clock else math.inf
    removed_ids = set() if includes_removed else read_removed_marker_ids(store)
    stored_markers = (
        copies[0]._replace(message=copies[-1].message)
        for copies in _group_copies(store, own_address, start_s, start_steady_s)
        if _get_saved_time_s(copies[-1].message, clock) >= since_s
        and removed_ids.isdisjoint(copy.marker_id for copy in copies)
    )
    return sorted(
        stored_markers,
        key=lambda stored_marker: (stored_marker.created_at_s, stored_marker.marker_id),
        reverse=True,
    )


def list_removed_marker_ids(store: MessageStore, own_address: bytes, after_steady_s: float) -> set[bytes]:
    """Return every id of each marker that was removed after `after_steady_s`."""
    removed_ids = read_recent_removal_ids(store, after_steady_s)
    for copies in _group_copies(store, own_address, 0) if removed_ids else ():
        if removed_ids & (marker_ids := {copy.marker_id for copy in copies}):
            removed_ids |= marker_ids
    return removed_ids


def is_marker_removed(store: MessageStore, own_address: bytes, message: OutboxMessage) -> bool:
    return not _find_copies(store, own_address, _create_stored_marker(message, own_address).marker_id)


def _find_copies(store: MessageStore, own_address: bytes, marker_id: bytes) -> list[StoredMarker]:
    """Return no copy of a removed marker."""
    copies = _list_copies(store, own_address, marker_id)
    return copies if read_removed_marker_ids(store).isdisjoint(copy.marker_id for copy in copies) else []


def _list_copies(store: MessageStore, own_address: bytes, marker_id: bytes) -> list[StoredMarker]:
    groups = _group_copies(store, own_address, 0)
    return next((copies for copies in groups if any(copy.marker_id == marker_id for copy in copies)), [])


def remove_marker(messenger: Messenger, marker_id: bytes, now_s: float) -> OutboxMessage:
    """Remove a marker here, and send the removal of each of its ids in each conversation that has it."""
    context = messenger.context
    copies = _find_copies(context.store, context.identity.address, marker_id)
    if not copies:
        raise NotFoundError(f"no marker has the id {marker_id.hex():.80}, or it was removed")
    conversations = dict.fromkeys(_get_conversation(messenger, copy.message) for copy in copies)
    return _send_removals(messenger, copies, conversations, now_s)


def forward_removal(messenger: Messenger, marker_id: bytes, now_s: float) -> None:
    """Pass a received removal on in each conversation in which the marker was sent and has no removal."""
    store = messenger.store
    copies = _list_copies(store, messenger.context.identity.address, marker_id)
    notified = {
        _get_conversation(messenger, removal)
        for key in {copy.marker_id for copy in copies}
        for list_removals in (list_received_copies, list_sent_copies)
        for removal in list_removals(store, NoticeKind.MARKER_REMOVAL, key)
    }
    if any(is_shared for _, is_shared in notified):  # The incident log has it.
        notified.add((COMMAND_RECIPIENT, True))
    sent = {_get_conversation(messenger, c.message) for c in copies if isinstance(c.message, OutboxMessage)}
    if conversations := sorted(sent - notified):
        _send_removals(messenger, copies, conversations, now_s)


def _send_removals(
    messenger: Messenger,
    copies: list[StoredMarker],
    conversations: Collection[tuple[bytes, bool]],
    now_s: float,
) -> OutboxMessage:
    marker = copies[0].marker
    text = f"{marker.kind} at {marker.location.format_text()} {marker.text[:_NOTE_LENGTH_MAX]}".rstrip()
    notices = dict.fromkeys(Notice(NoticeKind.MARKER_REMOVAL, copy.marker_id, text) for copy in copies)
    with messenger.fanout.open_transaction():
        removals = [
            messenger.send_notice([peer], notice, now_s, REMOVAL_EXPIRY_S, False, is_shared=is_shared)[0]
            for (peer, is_shared), notice in product(conversations, notices)
            if peer != COMMAND_RECIPIENT
        ]
    if (COMMAND_RECIPIENT, True) in conversations and not any(removal.is_shared for removal in removals):
        return messenger.send_message(
            COMMAND_RECIPIENT, next(iter(notices)), now_s, expiry_s=REMOVAL_EXPIRY_S
        )
    return removals[0]


def _get_conversation(messenger: Messenger, message: InboxMessage | OutboxMessage) -> tuple[bytes, bool]:
    """Return the peer, and whether the conversation is shared."""
    peer = message.sender if isinstance(message, InboxMessage) else message.recipient
    member = messenger.context.find_member(peer)
    if message.is_shared and not (member and member.role is Role.HANDHELD):
        peer = COMMAND_RECIPIENT
    return peer, message.is_shared
