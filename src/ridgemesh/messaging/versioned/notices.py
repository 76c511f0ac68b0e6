"""Converts between messages and the versioned records that they carry."""

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.messaging.model import Content, Notice, NoticeKind, PayloadType, TypedPayload
from ridgemesh.messaging.versioned.alert_notices import UPDATE_KINDS, convert_alert_notice, describe_alert
from ridgemesh.messaging.versioned.codec import parse_records
from ridgemesh.messaging.versioned.core import VersionedRecord, create_constant
from ridgemesh.messaging.versioned.kinds import MarkerField, RecordKind
from ridgemesh.messaging.versioned.team_notices import convert_unversioned_notice, describe_team


def describe_payload(payload: TypedPayload) -> Content:
    """Return the notice that shows `payload`, or else `payload` itself."""
    match records := _parse_payload(payload):
        case [VersionedRecord(RecordKind.MEMBER, b""), *_]:
            return describe_team(payload.data, records) or payload
        case [VersionedRecord(RecordKind.ALERT) as record]:
            return describe_alert(payload.data, record) or payload
    return payload


def list_records(content: Content) -> tuple[VersionedRecord, ...]:
    """Return the records that a message with `content` carries or implies."""
    match content:
        case TypedPayload():  # An alert changes only through a notice.
            return tuple(record for record in _parse_payload(content) if record.kind != RecordKind.ALERT)
        case Notice(kind=NoticeKind.TEAM):
            records = (
                parse_records(content.records) if content.records else convert_unversioned_notice(content)
            )
            return tuple(record for record in records if record.kind != RecordKind.ALERT)
        case Notice(kind=NoticeKind.MARKER_REMOVAL):
            return (
                VersionedRecord(
                    RecordKind.MARKER, content.notice_id, {MarkerField.REMOVAL: create_constant()}
                ),
            )
        case Notice() if content.kind in UPDATE_KINDS:
            return (convert_alert_notice(content),)
    return ()


def _parse_payload(payload: TypedPayload) -> tuple[VersionedRecord, ...]:
    """A payload that this release cannot read is still saved and proven."""
    try:
        return parse_records(payload.data) if payload.payload_type == PayloadType.RECORDS else ()
    except MalformedPacketError:
        return ()
