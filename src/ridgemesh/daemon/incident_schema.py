"""The JSON objects of the incident routes, described in docs/reference/api.md."""

from typing import Any, NotRequired, TypedDict

from ridgemesh.daemon.schema import AnswerFields
from ridgemesh.node.validation import Names, Number, Text


class PeerRecord(TypedDict):
    address: str
    call_sign: str | None


class MemberRecord(PeerRecord):
    role: str
    team: str
    heard_at_s: float | None
    state: str | None  # None for a coordinator.
    has_sos: bool
    assignment_status: str | None
    concurrent_teams: list[str]  # Other coordinators' concurrent assignments of this member.


class ConcurrentAssignment(TypedDict):
    """An assignment that was overridden by a concurrent one."""

    assignment: str
    sent_by: str | None


class TeamRecord(TypedDict):
    name: str
    is_call_sign: bool  # It stands for one handheld that has no team.
    member_count: int
    heard_at_s: float | None
    state: str
    overdue_member_count: int
    assignment: str | None  # None unless it is a team of the day.
    assigned_at_s: float | None
    concurrent_assignments: list[ConcurrentAssignment]


class PositionRecord(PeerRecord):
    location: dict[str, float]
    fixed_at_s: float


class ConversationRecord(PeerRecord):
    """`last_message` is an `InboxRecord` or an `OutboxRecord`."""

    is_private: bool
    unread_count: int
    last_message: Any


class DeliveryRecord(PeerRecord):
    message_id: str
    status: str
    pending_reason: str | None
    held_by: str | None  # The call sign of the node that has custody of a pending message.
    proven_at_s: float | None
    proven_by: str | None  # The call sign of the member that signed.


class GroupRequest(TypedDict):
    text: Text
    team: NotRequired[Text]
    is_to_everyone: NotRequired[bool]
    is_callout: NotRequired[bool]
    expiry_s: NotRequired[Number]
    idempotency_key: NotRequired[Text]


class GroupSummaryRecord(TypedDict):
    notice_id: str
    text: str
    team: str | None
    is_callout: bool
    created_at_s: float
    member_count: int
    proven_count: int
    coming_count: int
    unavailable_count: int
    sent_by: str | None


class AnswerRecord(PeerRecord, AnswerFields):
    answered_at_s: float


class GroupRecord(GroupSummaryRecord):
    deliveries: list[DeliveryRecord]
    answers: list[AnswerRecord]


class FixAge(TypedDict):
    """The age of a fix, independent of the node's wall clock. `age_s` counts after a reboot of its host."""

    boot_id: Text
    host_uptime_s: Number
    age_s: Number


class SosRequest(TypedDict, total=False):
    to: Names
    text: Text
    location: dict[str, Any]
    fix_time_s: Number
    fix_age: FixAge
    expiry_s: Number
    idempotency_key: Text


class AcknowledgementRecord(PeerRecord):
    acknowledged_at_s: float


class SosRecord(PeerRecord):
    notice_id: str
    is_own: bool
    is_private: bool
    state: str
    text: str
    location: dict[str, float] | None
    fix_age_s: int
    created_at_s: float
    received_at_s: float | None
    deliveries: list[DeliveryRecord]
    update_deliveries: list[DeliveryRecord]  # Of the cancellation or the acknowledgement.
    acknowledgements: list[AcknowledgementRecord]
    is_acknowledgement_delivered: bool | None
    cancelled_at_s: float | None
    closed_at_s: float | None
    closed_by: str | None
    heard_at_s: float | None
    is_nearby_alerted: bool


class IncidentRecord(TypedDict):
    incident_id: str
    name: str
    opened_at_s: float
    opened_by: str | None
    closed_at_s: float | None
    closed_by: str | None
    archived_at_s: float | None  # On this node.
