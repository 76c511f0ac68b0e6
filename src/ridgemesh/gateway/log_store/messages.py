"""The messages between coordinators and a gateway's store. Each is a tagged MessagePack array.

A response echoes `request_id`, which is the requester's clock, and has all the context needed to apply it.
"""

from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

Count = Annotated[int, Meta(ge=0, lt=2**62)]

RESPONSE_BYTES_MAX = 16_384  # A gateway writes a response in one call, so it must fit the socket's buffer.
RUN_COUNT_MAX = 9  # In a request, which must fit in one datagram.
CHUNK_BYTES_MAX = 368


class Run(NamedTuple):
    """The entries of one stream in the half-open range from `first_sequence` to `end_sequence`."""

    stream_id: bytes
    first_sequence: Count
    end_sequence: Count


class CheckpointLabel(NamedTuple):
    checkpoint_id: Count = 0  # Greater than that of any checkpoint that its author knew. 0 means none.
    entry_count: Count = 0  # The size of the author's whole log.
    size_bytes: Count = 0


class LogMessage(Struct, array_like=True):
    request_id: Count  # 0 requests no response.


class Poll(LogMessage, tag=0):
    """Requests the store's state, and a summary of the newest parts between two positions."""

    can_own: bool  # Whether the sender offers to prove messages for `command`.
    boot_id: Count  # The positions are valid only during this boot of the gateway.
    held_position: Count  # The sender has saved the entries of all parts before this position.
    start_position: Count
    end_position: Count  # 0 means the end of the store.


class Summary(LogMessage, tag=1):
    """`runs` include every entry in the parts from `start_position` to `end_position`."""

    boot_id: Count
    is_owner: bool
    can_store: bool
    checkpoint: CheckpointLabel
    checkpoint_bytes_max: Count
    store_start_position: Count
    store_end_position: Count
    start_position: Count
    end_position: Count
    runs: list[Run]
    retained_percent: Count = 0  # The share of the ring that is retained until a second coordinator has it.


class Read(LogMessage, tag=2):
    """Requests the newest parts between two positions that overlap `runs`, or any if `runs` is empty."""

    start_position: Count
    end_position: Count
    runs: list[Run]
    size_bytes_max: Count


class Parts(LogMessage, tag=3):
    """All requested parts from `start_position` to `end_position`, newest first."""

    boot_id: Count
    start_position: Count
    end_position: Count
    stream_ids: list[bytes]  # Deduplicated, since an id is a tenth of a part and most parts share one.
    parts: list[tuple[Count, bytes]]  # An index in `stream_ids`, and the rest of the part.

    def list_parts(self) -> list[bytes]:
        return [self.stream_ids[index] + data for index, data in self.parts if index < len(self.stream_ids)]


class Write(LogMessage, tag=4):
    part: bytes


class Written(LogMessage, tag=5):
    is_stored: bool


class ReadCheckpoint(LogMessage, tag=6):
    offset: Count
    size_bytes_max: Count


class CheckpointChunk(LogMessage, tag=7):
    """From a gateway, a chunk of its newest checkpoint. From a coordinator, one to store."""

    label: CheckpointLabel
    offset: Count
    data: bytes


class CheckpointProgress(LogMessage, tag=8):
    checkpoint_id: Count
    size_bytes: Count  # The bytes received without a gap.


StoreRequest = Poll | Read | Write | ReadCheckpoint | CheckpointChunk
StoreResponse = Summary | Parts | Written | CheckpointChunk | CheckpointProgress
