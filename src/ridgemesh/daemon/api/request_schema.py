"""The bodies and query parameters that the API accepts, except those in the public `schema` modules."""

from typing import Annotated, Required, TypedDict

from msgspec import Meta

from ridgemesh.daemon.schema import PAGE_SIZE_MAX
from ridgemesh.node.validation import Number, Text

Unsigned = Annotated[int, Meta(ge=0, le=2**63 - 1)]  # SQLite has no larger integer.
PageSize = Annotated[int, Meta(ge=1, le=PAGE_SIZE_MAX)]


class NoFields(TypedDict):
    pass


class AnswerRequest(TypedDict, total=False):
    is_coming: Required[bool]
    arrival_delay_s: Number


class MarkReadRequest(TypedDict, total=False):
    row_id: Required[Unsigned]
    is_private: bool


class DisbandRequest(TypedDict):
    name: Text


class OpenIncidentRequest(TypedDict, total=False):
    name: Text
    opened_at_s: Number


class CloseIncidentRequest(TypedDict, total=False):
    closed_at_s: Number


class MembershipRequest(TypedDict):
    hex: Text


class CommandRequest(TypedDict, total=False):
    to: Required[Text]
    settings: Text


class TraceRequest(TypedDict):
    to: Text


class LimitQuery(TypedDict, total=False):
    limit: PageSize


class UndeliveredQuery(TypedDict, total=False):
    page_count: PageSize


class OffsetQuery(LimitQuery, total=False):
    offset: Unsigned


class _RowQuery(LimitQuery, total=False):
    before_row_id: Unsigned
    after_row_id: Unsigned


class InboxQuery(_RowQuery, total=False):
    is_written_order: bool


class OutboxQuery(_RowQuery, total=False):
    status: str
    idempotency_key: str


class ConversationQuery(LimitQuery, total=False):
    before_inbox_row_id: Unsigned
    before_outbox_row_id: Unsigned
    is_private: bool


class AdmissionQuery(TypedDict):
    address: str


class CoordinatesQuery(TypedDict):
    text: str


class SinceQuery(TypedDict, total=False):
    since_s: Unsigned


class TimelineQuery(TypedDict, total=False):
    search: str
    has_positions: bool
    has_private: bool


class TimelinePageQuery(TimelineQuery, LimitQuery, total=False):
    offset: Annotated[int, Meta(ge=0, le=2**31 - 1)]
