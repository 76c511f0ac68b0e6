"""The bodies and query parameters that the API accepts. `SendRequest`, which clients use, is in `schema`."""

from typing import Annotated, Any, Required, TypedDict

from msgspec import Meta

from ridgemesh.daemon.schema import PAGE_SIZE_MAX
from ridgemesh.node.validation import Number, Text

Unsigned = Annotated[int, Meta(ge=0, le=2**63 - 1)]  # SQLite has no larger integer.
PageSize = Annotated[int, Meta(ge=1, le=PAGE_SIZE_MAX)]


class LocationFields(TypedDict, total=False):
    lat: Required[Number]
    lon: Required[Number]
    altitude_m: Number
    accuracy_m: Number


class _Submission(TypedDict, total=False):
    expiry_s: Number
    idempotency_key: Text


class GroupRequest(_Submission, total=False):
    text: Required[Text]
    team: Text
    is_to_everyone: bool
    is_callout: bool


class SosRequest(_Submission, total=False):
    to: list[Text]
    text: Text
    location: dict[str, Any]
    fix_time_s: Number


class MarkerRequest(_Submission, total=False):
    kind: Text
    to: Text
    text: Text
    location: dict[str, Any]
    is_private: bool


class AnswerRequest(TypedDict, total=False):
    is_coming: Required[bool]
    arrival_delay_s: Number


class MarkReadRequest(TypedDict, total=False):
    row_id: Required[Unsigned]
    is_private: bool


class TeamRequest(TypedDict, total=False):
    name: Required[Text]
    members: list[Text]
    assignment: Text


class DisbandRequest(TypedDict):
    name: Text


class OpenIncidentRequest(TypedDict, total=False):
    name: Text
    opened_at_s: Number


class CloseIncidentRequest(TypedDict, total=False):
    closed_at_s: Number


class MembershipRequest(TypedDict):
    hex: Text


class TraceRequest(TypedDict):
    to: Text


class LimitQuery(TypedDict, total=False):
    limit: PageSize


class OffsetQuery(LimitQuery, total=False):
    offset: Unsigned


class _RowQuery(LimitQuery, total=False):
    before_row_id: Unsigned
    after_row_id: Unsigned


class InboxQuery(_RowQuery, total=False):
    is_written_order: bool


class OutboxQuery(_RowQuery, total=False):
    status: str


class ConversationQuery(LimitQuery, total=False):
    before_inbox_row_id: Unsigned
    before_outbox_row_id: Unsigned
    is_private: bool


class SinceQuery(TypedDict, total=False):
    since_s: Unsigned


class TimelineQuery(TypedDict, total=False):
    search: str
    has_positions: bool
    has_private: bool


class TimelinePageQuery(TimelineQuery, LimitQuery, total=False):
    offset: Annotated[int, Meta(ge=0, le=2**31 - 1)]
