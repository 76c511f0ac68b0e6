"""The one encoding of records, for the radio, the incident log and the disk.

It is the MessagePack array [base sequence, writers, record...]. docs/internals/incident-log.md has more.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import Any

from ridgemesh.backbone.serialization import pack_value, unpack_value
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.messaging.text.compression import compress_text, decompress_text
from ridgemesh.messaging.versioned.core import WRITER_BYTES, Data, Value, VersionedRecord, merge_values

SEQUENCE_MAX = 2**48

_NUMBER_MAX = 2**16  # Of a kind or a field.
_compress_text = lru_cache(64)(compress_text)  # Each member of a team gets the same text.


def encode_records(records: Sequence[VersionedRecord]) -> bytes:
    base = max((record.get_sequence() for record in records), default=0)
    writers: dict[bytes, int] = {}

    def encode_value(field: int, value: Value) -> list[object]:
        compressed = _compress_text(value.data) if isinstance(value.data, str) else None
        is_shorter = compressed and len(compressed) + 2 < len(str(value.data).encode())
        items: list[object] = [field, [compressed] if is_shorter else value.data]
        for writer, sequence in value.version:
            items += writers.setdefault(writer, len(writers)), base - sequence
        return items

    items = [
        [kind, key, *(encode_value(field, value) for field in sorted(fields) for value in fields[field])]
        for kind, key, fields in records
    ]
    return pack_value([base, b"".join(writers), *items])


@lru_cache(4096)
def parse_records(data: bytes) -> tuple[VersionedRecord, ...]:
    """Decode `data`, or raise `MalformedPacketError`. Unknown kinds and fields are kept."""
    match unpack_value(data):
        case [int(base), bytes(joined), *items] if len(joined) % WRITER_BYTES == 0:
            writers = [joined[start : start + WRITER_BYTES] for start in range(0, len(joined), WRITER_BYTES)]
            return tuple(_parse_record(item, base, writers) for item in items)
    raise MalformedPacketError(f"records of {len(data)} bytes have an unknown layout")


def _parse_record(item: object, base: int, writers: list[bytes]) -> VersionedRecord:
    match item:
        case [int(kind), bytes(key), *items] if 0 <= kind < _NUMBER_MAX:
            fields: dict[int, list[Value]] = {}
            for field, value in (_parse_value(item, base, writers) for item in items):
                fields.setdefault(field, []).append(value)
            return VersionedRecord(
                kind, key, {field: merge_values(values) for field, values in fields.items()}
            )
    raise MalformedPacketError(f"record {item!r:.80} has an unknown layout")


def _parse_value(item: Any, base: int, writers: list[bytes]) -> tuple[int, Value]:
    match item:
        case [int(field), data, *numbers] if all(type(number) is int for number in numbers):
            version = {
                writers[index]: base - distance
                for index, distance in zip(numbers[::2], numbers[1::2], strict=False)
                if 0 <= index < len(writers) and 0 <= base - distance <= SEQUENCE_MAX
            }
            if 0 <= field < _NUMBER_MAX and 0 < 2 * len(version) == len(numbers):
                return field, Value(tuple(version.items()), _parse_data(data))
    raise MalformedPacketError(f"value {item!r:.80} has an unknown layout")


def _parse_data(data: object) -> Data:
    match data:
        case [bytes(compressed)]:
            return decompress_text(compressed)
        case str() | bytes() | int() | None if not isinstance(data, bool):
            return data
    raise MalformedPacketError(f"data {data!r:.80} is not text, bytes, integer or nil")
