"""Photos of at most `PHOTO_BYTES_MAX`. A record refers to a photo by id, and the data is sent on request.

Each part is a separate bulk message, so a transfer resumes after a restart of either endpoint.
"""

from hashlib import sha256
from typing import NamedTuple

from ridgemesh.incident.search.records import get_incident_log, log_records
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import MessageStatus, OutboxMessage, PayloadType, TypedPayload
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.payloads import (
    list_pending_payloads,
    list_received_payloads,
    list_sent_payloads,
)
from ridgemesh.messaging.store.versioned import merge_record, read_record
from ridgemesh.messaging.versioned.core import VersionedRecord, create_constant
from ridgemesh.messaging.versioned.kinds import RecordKind

PHOTO_BYTES_MAX = 3000
PHOTO_ID_BYTES = 8
PHOTO_EXPIRY_S = 12 * 3600

_PART_BYTES = 375  # With its header, one window of fragments.
_PART_COUNT_MAX = PHOTO_BYTES_MAX // _PART_BYTES


class PhotoProgress(NamedTuple):
    data: bytes | None  # None until all parts are received.
    parts: dict[int, bytes]  # The received parts, by index.
    part_count: int  # 0 until the first part is received.
    is_requested: bool


def compute_photo_id(data: bytes) -> bytes:
    return sha256(data).digest()[:PHOTO_ID_BYTES]


def save_photo(context: MessagingContext, data: bytes) -> bytes:
    """Save the downscaled photo `data`, and return its id. Coordinators replicate it through the log."""
    record = VersionedRecord(RecordKind.PHOTO, compute_photo_id(data), {0: create_constant(data)})
    if context.incident_log:
        log_records(get_incident_log(context, "log a photo"), [[record]])
    else:
        merge_record(context.store, record)
    return record.key


def read_photo(store: MessageStore, photo_id: bytes, holder: bytes) -> PhotoProgress:
    """Return the stored photo, or the parts from `holder`, whose concatenation must hash to `photo_id`."""
    if data := read_record(store, RecordKind.PHOTO, photo_id).get_bytes(0):
        return PhotoProgress(data, {}, 0, False)
    parts, part_count = {}, 0
    for message in list_received_payloads(store, PayloadType.BLOB, photo_id):
        body = _get_data(message.content)[PHOTO_ID_BYTES:]
        if message.sender == holder and body and body[0] % 16 < body[0] // 16 <= _PART_COUNT_MAX:
            part_count, parts[body[0] % 16] = body[0] // 16, body[1:]
    data = b"".join(parts[index] for index in sorted(parts))
    requests = list_sent_payloads(store, PayloadType.BLOB_REQUEST, photo_id)
    is_requested = bool(parts) or any(request.status is not MessageStatus.FAILED for request in requests[-1:])
    return PhotoProgress(
        data if compute_photo_id(data) == photo_id else None, parts, part_count, is_requested
    )


def request_photo(messenger: Messenger, photo_id: bytes, holder: bytes, now_s: float) -> None:
    """Ask `holder` for the missing parts, unless the same request is still pending."""
    progress = read_photo(messenger.store, photo_id, holder)
    received_mask = sum(1 << index for index in progress.parts) * (len(progress.parts) < progress.part_count)
    if progress.data is None:
        send_once(
            messenger,
            holder,
            TypedPayload(PayloadType.BLOB_REQUEST, photo_id + bytes([received_mask])),
            now_s,
        )


def answer_photo_request(messenger: Messenger, requester: bytes, request: bytes, now_s: float) -> None:
    photo_id, received_mask = request[:PHOTO_ID_BYTES], int.from_bytes(request[PHOTO_ID_BYTES:])
    data = read_record(messenger.store, RecordKind.PHOTO, photo_id).get_bytes(0)[:PHOTO_BYTES_MAX]
    parts = [data[start : start + _PART_BYTES] for start in range(0, len(data), _PART_BYTES)]
    for index, part in enumerate(parts):
        if not received_mask >> index & 1:
            payload = TypedPayload(PayloadType.BLOB, photo_id + bytes([16 * len(parts) + index]) + part)
            send_once(messenger, requester, payload, now_s)


def send_once(messenger: Messenger, recipient: bytes, payload: TypedPayload, now_s: float) -> OutboxMessage:
    """Send `payload` to or from `command`, unless a pending message already has it. Return the message."""
    for message in list_pending_payloads(messenger.store, payload.payload_type):
        if (message.recipient, message.content) == (recipient, payload):
            return message
    return messenger.send_message(recipient, payload, now_s, expiry_s=PHOTO_EXPIRY_S, is_private=False)


def _get_data(content: object) -> bytes:
    assert isinstance(content, TypedPayload)
    return content.data
