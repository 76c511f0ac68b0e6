"""The JSON objects of the local API, described in docs/reference/api.md. Byte strings are hexadecimal."""

from typing import Any, NotRequired, TypedDict

from ridgemesh.crypto.stored_proof import ProofFields
from ridgemesh.node.validation import Number, Text

API_HOST = "127.0.0.1"
API_PREFIX = "/api/v1"
STATIC_PREFIX = "/static/"
PAGE_SIZE_MAX = 200
REQUEST_BODY_BYTES_MAX = 32_768
KEEPALIVE_INTERVAL_S = 15


class SendRequest(TypedDict):
    to: Text
    text: NotRequired[Text]
    location: NotRequired[dict[str, Any]]
    fix_time_s: NotRequired[Number]
    expiry_s: NotRequired[Number]
    is_emergency: NotRequired[bool]
    is_direct: NotRequired[bool]
    is_private: NotRequired[bool]
    idempotency_key: NotRequired[Text]


class NoticeRecord(TypedDict):
    kind: str
    notice_id: str
    team: str | None
    fix_age_s: int


class AnswerFields(TypedDict):
    is_coming: bool
    arrives_at_s: float | None


class PayloadFields(TypedDict):
    type: int
    data: str  # Hexadecimal.


class MailboxRecord(TypedDict):
    row_id: int
    message_id: str
    call_sign: str | None
    display_name: NotRequired[str]  # What an outside sender announced; anyone can choose any name.
    text: NotRequired[str]
    location: NotRequired[dict[str, float]]
    is_point_of_interest: NotRequired[bool]  # Present if the message is only a location.
    notice: NotRequired[NoticeRecord]
    marker_kind: NotRequired[str]
    answer: NotRequired[AnswerFields]
    payload: NotRequired[PayloadFields]
    is_delayed: NotRequired[bool]  # Only of a received message.
    created_at_s: float
    is_emergency: bool
    is_private: bool  # It is between a member and one named coordinator.


class InboxRecord(MailboxRecord):
    sender: str
    received_at_s: float
    is_late: bool
    is_to_command: bool
    author: str | None  # The address of the coordinator that wrote a message from `command`,
    sent_by: str | None  # and its call sign.


class ProofRecord(ProofFields):
    proven_at_s: float
    call_sign: str | None  # Of the member that signed.


class OutboxRecord(MailboxRecord):
    recipient: str
    expires_at_s: float
    status: str
    pending_reason: str | None
    held_by: str | None  # The call sign of the node that has custody of a pending message.
    proof: ProofRecord | None
    is_resent: bool
    is_concurrent: bool  # Another coordinator has concurrently written to the same recipient.
    is_shared: bool  # Every coordinator sees it.
    sent_by: str | None  # The author's call sign, if this node has the message only from the incident log.


class EventRecord(TypedDict):
    """`message` is an `InboxRecord` if `kind` is "shown", and an `OutboxRecord` otherwise."""

    kind: str
    message: Any
