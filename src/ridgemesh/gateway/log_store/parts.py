"""A sealed record as a gateway stores it: parts that each fit one datagram, with a plaintext entry range."""

import struct
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import ADDRESS_BYTES

INCARNATION_BYTES = 8
STREAM_ID_BYTES = ADDRESS_BYTES + INCARNATION_BYTES
PART_BYTES_MAX = 394

_HEADER = struct.Struct(f">{STREAM_ID_BYTES}sIBHBB")
PART_DATA_BYTES_MAX = PART_BYTES_MAX - _HEADER.size


class RecordPart(NamedTuple):
    stream_id: bytes  # The author's address and its incarnation.
    first_sequence: int
    entry_count: int
    key_generation: int
    part_index: int
    part_count: int
    data: bytes

    @property
    def end_sequence(self) -> int:
        return self.first_sequence + self.entry_count

    def encode(self) -> bytes:
        return _HEADER.pack(*self[:-1]) + self.data


def parse_part(data: bytes) -> RecordPart:
    if not _HEADER.size < len(data) <= PART_BYTES_MAX:
        raise MalformedPacketError(f"record part has an invalid size of {len(data)} bytes")
    return RecordPart._make((*_HEADER.unpack_from(data), data[_HEADER.size :]))
