"""The stream replication messages between coordinators.

See `gateway/log_store/messages.py` for conventions.
"""

from typing import Annotated

from msgspec import Meta

from ridgemesh.gateway.log_store.messages import Count, LogMessage, Run
from ridgemesh.gateway.log_store.parts import INCARNATION_BYTES, STREAM_ID_BYTES

Incarnation = Annotated[bytes, Meta(min_length=INCARNATION_BYTES, max_length=INCARNATION_BYTES)]
StreamId = Annotated[bytes, Meta(min_length=STREAM_ID_BYTES, max_length=STREAM_ID_BYTES)]
Sequence = Annotated[int, Meta(ge=1, lt=2**32)]


class Heartbeat(LogMessage, tag=16):
    """Renews the recipient's push credit. A nonzero `request_id` requests a heartbeat in reply."""

    answered_id: Count
    is_joining: bool
    incarnation: Incarnation
    end_sequence: Sequence  # The end of the sender's own stream.
    digest: Count  # Covers the ranges that the sender holds of all streams.
    followed_incarnation: bytes  # The recipient's incarnation, or empty if unknown.
    cursor: Sequence  # The sender's disk has all earlier entries of that stream.


class Push(LogMessage, tag=17):
    """The newest entries of the sender's own stream, if any fit. A `request_id` requests a heartbeat."""

    incarnation: Incarnation
    end_sequence: Sequence
    bodies: list[bytes]
    age_ds: Count = 0  # The queueing delay of the first entry, in tenths of a second.


class InventoryRequest(LogMessage, tag=18):
    bucket_digests: bytes


class Inventory(LogMessage, tag=19):
    """The sender's ranges of the streams in the buckets whose digests differ."""

    runs: list[Run]


class Fetch(LogMessage, tag=20):
    runs: list[Run]
    size_bytes_max: Count


class Entries(LogMessage, tag=21):
    """The newest entries of the requested runs."""

    stream_ids: list[StreamId]
    entries: list[tuple[Count, Sequence, bytes]]  # Index in `stream_ids`, sequence, body.


PeerMessage = Heartbeat | Push | InventoryRequest | Inventory | Fetch | Entries
