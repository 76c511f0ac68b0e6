"""The JSON objects for markers, call-out answers and teams, described in docs/reference/api.md."""

from typing import Any, NotRequired, TypedDict

from ridgemesh.daemon.incident_schema import PeerRecord
from ridgemesh.daemon.schema import InboxRecord, OutboxRecord
from ridgemesh.node.validation import Names, Number, Text

UPLOAD_BYTES_MAX = 16 * 2**20


class MarkerRequest(TypedDict):
    kind: Text
    to: NotRequired[Text]
    text: NotRequired[Text]
    location: NotRequired[dict[str, Any]]
    expiry_s: NotRequired[Number]
    is_private: NotRequired[bool]
    idempotency_key: NotRequired[Text]


class MarkerRecord(PeerRecord):
    """The peer is the author."""

    marker_id: str
    message_id: str
    kind: str
    location: dict[str, float]
    text: str
    created_at_s: float
    status: str | None  # Of the outbox message, if it was sent from this node or as command.


class ReceivedGroupRecord(InboxRecord):
    own_answer: OutboxRecord | None


class TeamRequest(TypedDict):
    name: Text
    members: NotRequired[Names]
    assignment: NotRequired[Text]
