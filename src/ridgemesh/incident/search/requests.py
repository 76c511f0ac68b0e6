"""A handheld's request for the current search state, and the responses to update and photo requests."""

from hashlib import sha256

from ridgemesh.incident.search.briefing import read_briefing_record
from ridgemesh.incident.search.field_maps import FieldMaps, list_handhelds, send_records
from ridgemesh.incident.search.photos import PHOTO_ID_BYTES, answer_photo_request, send_once
from ridgemesh.incident.search.team_views import create_view_record
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import COMMAND_RECIPIENT, OutboxMessage, PayloadType, TypedPayload
from ridgemesh.messaging.store.payloads import list_pending_payloads
from ridgemesh.messaging.store.versioned import read_records
from ridgemesh.messaging.versioned.codec import encode_records
from ridgemesh.messaging.versioned.core import VersionedRecord
from ridgemesh.messaging.versioned.kinds import BriefingField, RecordKind

_PENDING_COUNT_MAX = 20  # Limits the pending responses to one handheld.
_DIGEST_BYTES = 3
_DIGEST_COUNT_MAX = 40


def request_update(messenger: Messenger, now_s: float) -> OutboxMessage:
    """Request an update, with a digest of each stored record so that the response can omit it."""
    context = messenger.context
    shapes = sorted(read_records(context.store, RecordKind.SHAPE).values(), key=lambda r: -r.get_sequence())
    records = [read_briefing_record(context), *shapes[:_DIGEST_COUNT_MAX]]
    data = b"".join(_compute_digest(record) for record in records if record.fields)
    return send_once(messenger, COMMAND_RECIPIENT, TypedPayload(PayloadType.UPDATE_REQUEST, data), now_s)


def answer_request(messenger: Messenger, requester: bytes, payload: TypedPayload, now_s: float) -> None:
    """Respond to a new request between a handheld and `command`, at the node that saved it first."""
    context = messenger.context
    if payload.payload_type == PayloadType.BLOB_REQUEST:
        request = payload.data
        if (
            len(request) < PHOTO_ID_BYTES
            and (briefing := read_briefing_record(context)).fields
            and context.incident_log
        ):
            send_records(messenger, requester, [briefing], now_s)  # A broadcast has omitted the photo's id.
            held_prefix, request = request[1:], briefing.get_bytes(BriefingField.PHOTO)
            if held_prefix and request.startswith(held_prefix):
                return
        answer_photo_request(messenger, requester, request, now_s)
    if payload.payload_type != PayloadType.UPDATE_REQUEST or context.incident_log is None:
        return
    member = next((member for member in list_handhelds(context) if member.address == requester), None)
    pending = list_pending_payloads(context.store, PayloadType.RECORDS)
    if member is None or sum(message.recipient == requester for message in pending) > _PENDING_COUNT_MAX:
        return
    digests = {payload.data[i : i + _DIGEST_BYTES] for i in range(0, len(payload.data), _DIGEST_BYTES)}
    records = [read_briefing_record(context), *FieldMaps(context).list_needed_records(member)]
    missing = [record for record in records if record.fields and _compute_digest(record) not in digests]
    send_records(messenger, requester, [create_view_record(context, member), *missing], now_s)


def _compute_digest(record: VersionedRecord) -> bytes:
    return sha256(encode_records([record])).digest()[:_DIGEST_BYTES]
