"""The JSON objects for markers, call-out answers and teams, described in docs/reference/api.md."""

from typing import NotRequired, TypedDict

from ridgemesh.daemon.incident_schema import PeerRecord
from ridgemesh.daemon.schema import InboxRecord, OutboxRecord


class MarkerRequest(TypedDict):
    kind: str
    to: NotRequired[str]
    text: NotRequired[str]
    location: NotRequired[dict[str, float]]
    expiry_s: NotRequired[float]
    is_private: NotRequired[bool]
    idempotency_key: NotRequired[str]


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
    name: str
    members: NotRequired[list[str]]
    assignment: NotRequired[str]
