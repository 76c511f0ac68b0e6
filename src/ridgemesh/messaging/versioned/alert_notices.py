"""The `ALERT` record of an SOS, and the notices that carry it.

Its answer goes through rounds of open, acknowledged and closed. The version is derived from the answer alone,
so coordinators that reopen an SOS independently write the same value, and a closure wins within its round.
"""

import re
from dataclasses import replace
from typing import NamedTuple

from ridgemesh.core.sizes import NOTICE_ID_BYTES
from ridgemesh.crypto.identity import Identity, verify_signature
from ridgemesh.messaging.model import Notice, NoticeKind
from ridgemesh.messaging.versioned.codec import SEQUENCE_MAX, encode_records, parse_records
from ridgemesh.messaging.versioned.core import SHARED_WRITER, Data, Value, VersionedRecord
from ridgemesh.messaging.versioned.kinds import AlertField, RecordKind

ANSWER_KINDS = NoticeKind.SOS_OPEN, NoticeKind.SOS_ACK, NoticeKind.SOS_CLOSE
UPDATE_KINDS = *ANSWER_KINDS, NoticeKind.SOS_CANCEL

_CANCELLATION_DOMAIN = b"ridgemesh sos cancellation 1"
# Up to schema 7, the round of an answer was encoded only in its text.
_UNVERSIONED_ROUND = re.compile(r" is (?:open|closed) again(?: \((\d{1,9})\))?$")


class AlertAnswer(NamedTuple):
    round_number: int = 0
    kind: NoticeKind = NoticeKind.SOS_OPEN

    @property
    def sequence(self) -> int:
        return min(len(ANSWER_KINDS) * self.round_number + ANSWER_KINDS.index(self.kind), SEQUENCE_MAX)


def get_record_answer(record: VersionedRecord) -> AlertAnswer:
    sequence = next((value.sequence for value in record.get_values(AlertField.ANSWER)), 0)
    round_number, index = divmod(sequence, len(ANSWER_KINDS))
    return AlertAnswer(round_number, ANSWER_KINDS[index])


def get_notice_answer(notice: Notice) -> AlertAnswer:
    return get_record_answer(convert_alert_notice(notice))


def create_alert_notice(kind: NoticeKind, notice_id: bytes, text: str = "", round_number: int = 0) -> Notice:
    """A notice of the first round implies its record, and so takes no bytes for it."""
    notice = Notice(kind, notice_id, text)
    if not round_number:
        return notice
    return replace(notice, records=encode_records([_create_record(notice, round_number, False, text)]))


def create_cancellation(identity: Identity, notice_id: bytes, is_nearby_alerted: bool) -> Notice:
    """Return a signed cancellation, because a coordinator can log unsigned messages under any author."""
    notice = Notice(NoticeKind.SOS_CANCEL, notice_id)
    signature = identity.sign(_CANCELLATION_DOMAIN + notice_id)
    return replace(notice, records=encode_records([_create_record(notice, 0, is_nearby_alerted, signature)]))


def is_cancellation_signed(notice: Notice, public_key: bytes) -> bool:
    values = parse_records(notice.records)[0].get_values(AlertField.CANCELLATION) if notice.records else ()
    signatures = (value.data for value in values if isinstance(value.data, bytes))
    return any(
        verify_signature(public_key, data, _CANCELLATION_DOMAIN + notice.notice_id) for data in signatures
    )


def describe_alert(data: bytes, record: VersionedRecord) -> Notice | None:
    field = AlertField.CANCELLATION if AlertField.CANCELLATION in record.fields else AlertField.ANSWER
    kind = NoticeKind.SOS_CANCEL if field is AlertField.CANCELLATION else get_record_answer(record).kind
    is_valid = len(record.key) == NOTICE_ID_BYTES and field in record.fields
    return Notice(kind, record.key, record.get_text(field), records=data) if is_valid else None


def convert_alert_notice(notice: Notice) -> VersionedRecord:
    """Return the record that `notice`, which is of `UPDATE_KINDS`, states. Its text stays in the message."""
    if notice.records:
        record = parse_records(notice.records)[0]
        is_nearby_alerted = AlertField.IS_NEARBY_ALERTED in record.fields
        return _create_record(notice, get_record_answer(record).round_number, is_nearby_alerted, None)
    match = _UNVERSIONED_ROUND.search(notice.text)
    return _create_record(notice, int(match[1] or 1) if match else 0, False, None)


def _create_record(notice: Notice, round_number: int, is_nearby_alerted: bool, data: Data) -> VersionedRecord:
    values: dict[int, tuple[int, Data]] = (
        {AlertField.IS_NEARBY_ALERTED: (0, None)} if is_nearby_alerted else {}
    )
    if notice.kind is NoticeKind.SOS_CANCEL:
        values[AlertField.CANCELLATION] = 0, data
    else:
        values[AlertField.ANSWER] = AlertAnswer(round_number, notice.kind).sequence, data
    if notice.kind is NoticeKind.SOS_CLOSE and data is None:
        values[AlertField.CLOSURE] = 0, None
    fields = {field: (Value(((SHARED_WRITER, number),), item),) for field, (number, item) in values.items()}
    return VersionedRecord(RecordKind.ALERT, notice.notice_id, fields)
