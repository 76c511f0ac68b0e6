"""The plaintext of member envelopes: messages, fragments, queries and statuses.

The top three bits of a record's first byte give its type. docs/internals/messaging.md has the layouts.
"""

import struct
from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import NOTICE_ID_BYTES
from ridgemesh.crypto.envelope import TAG_BYTES
from ridgemesh.crypto.identity import KEY_BYTES
from ridgemesh.crypto.roster_format import NAME_BYTES_MAX
from ridgemesh.messaging.delivery.field_records import (
    FIELD_CODE_MIN,
    encode_answer,
    encode_marker,
    encode_payload,
    encode_track_report,
    parse_field_content,
)
from ridgemesh.messaging.delivery.location_codec import (
    COMPACT_LOCATION_BYTES,
    COMPACT_LOCATION_RANGES,
    WIDE_LOCATION,
    create_location,
    encode_location,
    pack_digits,
    parse_location,
    quantize_location,
    unpack_digits,
)
from ridgemesh.messaging.model import (
    TEXT_BYTES_MAX,
    Answer,
    Content,
    Location,
    Marker,
    Notice,
    NoticeKind,
    get_payload,
)
from ridgemesh.messaging.text.compression import compress_text, decompress_text
from ridgemesh.messaging.track_report import TrackReport

ENVELOPE_BYTES_MAX = 120  # The radio carries a payload of this size without fragmenting it.
SEQUENCE_COUNT = 1 << 11
ROUND_COUNT = 1 << 4
ORDER_KEY_COUNT = 1 << 44  # Twice what creation times and sequences can express.
ID_PREFIX_BYTES = 6
CREATED_AT_S_MAX = 2**32 - 1
# A query with this prefix gets a status whose `received_mask` is the Unix time.
CLOCK_QUERY_PREFIX = b"\xff" * ID_PREFIX_BYTES
UNCHANGED_KEYS = (0, 0)  # As an `EnvelopeHeader`'s `order_keys`, it confirms those of the record.

_MESSAGE_HEADER = struct.Struct(">HI")  # type 3, emergency 1, variant 1, sequence 11 bits; creation time
_CONTROL_HEADER = struct.Struct(f">B{ID_PREFIX_BYTES}s")  # type 3, flag 1, round 4 bits; message id prefix
_NOTICE_HEADER = struct.Struct(f">B{NOTICE_ID_BYTES}s")  # kind 4, compressed 1, team 1, location 2 bits; id
_FIX_AGE_BYTES = 3
_NOTICE_OVERHEAD_BYTES_MAX = _NOTICE_HEADER.size + WIDE_LOCATION.size + _FIX_AGE_BYTES + 1 + NAME_BYTES_MAX
_ENVELOPE_HEADER_CODE = 0xF0  # type 3, one 1, has order 1, repetition 1, has salt 1, has author 1 bits
_ORDER_KEY_BYTES = 6
_UNCHANGED_KEYS_CODE = 0xFF  # In place of the count of keys.
# type 3, zero 1, variant 1, point 1, has fix order key 1, has order key 1 bits; the keys
_EXTENSION_BYTES_MAX = 1 + 2 * _ORDER_KEY_BYTES
_MESSAGE_BYTES_MAX = _EXTENSION_BYTES_MAX + _MESSAGE_HEADER.size + _NOTICE_OVERHEAD_BYTES_MAX + TEXT_BYTES_MAX

MESSAGE_HEADER_BYTES = _MESSAGE_HEADER.size
FRAGMENT_DATA_BYTES = ENVELOPE_BYTES_MAX - TAG_BYTES - _CONTROL_HEADER.size - 2
FRAGMENT_COUNT_MAX = -(-_MESSAGE_BYTES_MAX // FRAGMENT_DATA_BYTES)

_NOTICE_LOCATION_SIZES = (0, COMPACT_LOCATION_BYTES, WIDE_LOCATION.size)
_NOTICE_KINDS = tuple(NoticeKind)[:FIELD_CODE_MIN]
# The usual location record is 5 flag bits and one number, whose last digits are an accuracy of up to 85 m,
# a creation time from 2026 to 2061, and sequence 0. Its size tells it from the general form.
_SHORT_LOCATION_RECORD_BYTES = 13
_SHORT_LOCATION_BITS = 8 * _SHORT_LOCATION_RECORD_BYTES - 5
_SHORT_LOCATION_RANGES = (
    *COMPACT_LOCATION_RANGES[:3],
    range(86),
    range(1_767_225_600, 2_903_299_200),
    range(1),
)


class _RecordType(IntEnum):
    LOCATION = 0
    TEXT = 1
    COMPRESSED_TEXT = 2
    FRAGMENT = 3
    QUERY = 4
    FRAGMENT_STATUS = 5
    NOTICE = 6
    EXTENSION = 7  # Rare fields that precede a message, or an `EnvelopeHeader`.


_MESSAGE_TYPES = (_RecordType.LOCATION, _RecordType.TEXT, _RecordType.COMPRESSED_TEXT, _RecordType.NOTICE)


class MessageRecord(NamedTuple):
    created_at_s: int
    sequence: int
    is_emergency: bool
    content: Content
    variant: int = 0  # Outside the id. An emergency alternates it; a routine retry requests Ed25519 by it.
    is_point: bool = False  # `content` is a point of interest.
    order_key: int | None = None  # None if it follows from the other fields.
    fix_order_key: int | None = None  # The same, for the position in a notice.

    def get_order_key(self) -> int:
        return (
            self.created_at_s * SEQUENCE_COUNT + self.sequence if self.order_key is None else self.order_key
        )

    def get_fix_order_key(self) -> int | None:
        """Return the order among the sender's own fixes, or None if the message has none."""
        match self.content:
            case Location() if not self.is_point:
                return self.get_order_key()
            case Notice(location=Location(), fix_age_s=fix_age_s):
                implied_key = max(0, self.created_at_s - fix_age_s) * SEQUENCE_COUNT
                return implied_key if self.fix_order_key is None else self.fix_order_key
        return None


class FragmentRecord(NamedTuple):
    """Part of an encoded `MessageRecord`."""

    id_prefix: bytes
    round_number: int
    requests_status: bool
    fragment_index: int
    fragment_count: int
    data: bytes


class QueryRecord(NamedTuple):
    """Requests the proof of a message, or a `FragmentStatusRecord` if the message is not saved."""

    id_prefix: bytes
    round_number: int


class FragmentStatusRecord(NamedTuple):
    """States that a message is not saved. Bit i of `received_mask` is set if fragment i is held."""

    id_prefix: bytes
    round_number: int
    received_mask: int


class KeyAge(NamedTuple):
    """An order key, and the time since the message with that key was received."""

    key: int = 0
    age_s: int = 0


class OrderStatusRecord(NamedTuple):
    """States that a message is saved far below its sender's newest order key, fix order key, or both."""

    id_prefix: bytes
    round_number: int
    newest_keys: tuple[KeyAge, ...]


Record = MessageRecord | FragmentRecord | QueryRecord | FragmentStatusRecord | OrderStatusRecord


class EnvelopeHeader(NamedTuple):
    """Rare fields of one attempt, outside the message id. With the defaults, it takes no bytes."""

    author: int = 0  # The short address of the author of a message from `command`, if another transmits it.
    salt: bytes = b""  # That of the id of a message to `command`, if it is not the envelope key's.
    is_repetition: bool = False  # The sender needs no proof.
    # The final order key and fix order key, after an `OrderStatusRecord`. With no keys, it requests one.
    order_keys: tuple[int, ...] | None = None

    def encode(self) -> bytes:
        if self == EnvelopeHeader(order_keys=UNCHANGED_KEYS):  # The most frequent header has no flags.
            return bytes([_ENVELOPE_HEADER_CODE])
        fields = self.author, self.salt, self.is_repetition, self.order_keys is not None
        flags = sum(bool(value) << index for index, value in enumerate(fields))
        author = self.author.to_bytes(2) if self.author else b""
        keys = b""
        if self.order_keys == UNCHANGED_KEYS:
            keys = bytes([_UNCHANGED_KEYS_CODE])
        elif self.order_keys is not None:
            keys = bytes([len(self.order_keys)]) + _pack_keys(self.order_keys)
        return bytes([_ENVELOPE_HEADER_CODE | flags]) + author + self.salt + keys if flags else b""


def split_envelope_header(plaintext: bytes) -> tuple[EnvelopeHeader, bytes]:
    """Return the header and the encoded record, which is empty if the header is truncated or invalid."""
    if not plaintext or plaintext[0] < _ENVELOPE_HEADER_CODE:
        return EnvelopeHeader(), plaintext
    if plaintext[0] == _ENVELOPE_HEADER_CODE:
        return EnvelopeHeader(order_keys=UNCHANGED_KEYS), plaintext[1:]
    flags = plaintext[0]
    salt_start = 1 + 2 * (flags & 1)
    salt_end = salt_start + KEY_BYTES * (flags >> 1 & 1)
    author = int.from_bytes(plaintext[1:salt_start])
    header = EnvelopeHeader(author, plaintext[salt_start:salt_end], bool(flags & 4))
    body = plaintext[salt_end:]
    if not (flags & 8 and body):
        return header, body
    if body[0] == _UNCHANGED_KEYS_CODE:
        return header._replace(order_keys=UNCHANGED_KEYS), body[1:]
    keys_end = 1 + body[0] * _ORDER_KEY_BYTES
    keys = _unpack_keys(body[1:keys_end])
    is_valid = body[0] in (0, 2) and all(key < ORDER_KEY_COUNT for key in keys)
    return header._replace(order_keys=keys), body[keys_end:] if is_valid else b""


def _pack_keys(values: Iterable[int]) -> bytes:
    return b"".join(value.to_bytes(_ORDER_KEY_BYTES) for value in values)


def _unpack_keys(data: bytes) -> tuple[int, ...]:
    starts = range(0, len(data), _ORDER_KEY_BYTES)
    return tuple(int.from_bytes(data[start : start + _ORDER_KEY_BYTES]) for start in starts)


def encode_canonical_message(message: MessageRecord) -> bytes:
    """Return the bytes that the message id covers: no compression, and variant 0."""
    return _encode_extension(message) + _encode_plain_message(message._replace(variant=0))


def _encode_plain_message(message: MessageRecord) -> bytes:
    if payload := get_payload(message.content):
        return _encode_message_header(_RecordType.NOTICE, message) + encode_payload(payload)
    if isinstance(message.content, TrackReport):
        return _encode_message_header(_RecordType.NOTICE, message) + encode_track_report(message.content)
    if isinstance(message.content, Location):
        return _encode_message_header(_RecordType.LOCATION, message) + encode_location(message.content)
    if isinstance(message.content, Notice):
        return _encode_message_header(_RecordType.NOTICE, message) + _encode_notice(message.content, None)
    if isinstance(message.content, Marker):
        return _encode_message_header(_RecordType.NOTICE, message) + encode_marker(message.content, None)
    if isinstance(message.content, Answer):
        return _encode_message_header(_RecordType.NOTICE, message) + encode_answer(message.content)
    assert isinstance(message.content, str)
    return _encode_message_header(_RecordType.TEXT, message) + message.content.encode()


def set_variant(encoded_message: bytes, variant: int) -> bytes:
    """Return `encoded_message` with its variant set to the low bit of `variant`."""
    return bytes([encoded_message[0] & 0xF7 | (variant & 1) << 3]) + encoded_message[1:]


def encode_record(record: Record) -> bytes:
    match record:
        case MessageRecord():
            encoded = _encode_extension(record) + _encode_shortest_message(record._replace(variant=0))
            return set_variant(encoded, record.variant)
        case FragmentRecord():
            flags = _RecordType.FRAGMENT << 5 | record.requests_status << 4
            body = bytes([record.fragment_index, record.fragment_count]) + record.data
        case QueryRecord():
            flags, body = _RecordType.QUERY << 5, b""
        case OrderStatusRecord():
            flags, body = _RecordType.QUERY << 5 | 1 << 4, b"".join(map(_pack_keys, record.newest_keys))
        case FragmentStatusRecord():
            flags = _RecordType.FRAGMENT_STATUS << 5
            body = record.received_mask.to_bytes((record.received_mask.bit_length() + 7) // 8)
    return _CONTROL_HEADER.pack(flags | record.round_number, record.id_prefix) + body


def parse_record(plaintext: bytes) -> Record:
    try:
        record_type = _RecordType(plaintext[0] >> 5)
        if plaintext[0] >= _ENVELOPE_HEADER_CODE:
            raise ValueError(f"first byte {plaintext[0]:#x} starts no record")
        if record_type is _RecordType.EXTENSION:
            return _parse_extended_message(plaintext)
        if record_type in _MESSAGE_TYPES:
            return _parse_message(record_type, plaintext)
        return _parse_control_record(record_type, plaintext)
    except (IndexError, ValueError, struct.error) as error:
        raise MalformedPacketError(f"invalid record of {len(plaintext)} bytes: {error}") from error


def parse_message_record(plaintext: bytes) -> MessageRecord:
    record = parse_record(plaintext)
    if not isinstance(record, MessageRecord):
        raise MalformedPacketError(f"record is a {type(record).__name__}, expected a MessageRecord")
    return record


def encode_compressed_text(created_at_s: int, sequence: int, compressed: bytes) -> bytes:
    """Return the record of a routine text."""
    message = MessageRecord(created_at_s, sequence, False, "")
    return _encode_message_header(_RecordType.COMPRESSED_TEXT, message) + compressed


def _encode_shortest_message(message: MessageRecord) -> bytes:
    match message.content:
        case str(text) if compressed := compress_text(text):
            return _encode_message_header(_RecordType.COMPRESSED_TEXT, message) + compressed
        case Notice(records=b"") as notice if compressed := compress_text(notice.text):
            return _encode_message_header(_RecordType.NOTICE, message) + _encode_notice(notice, compressed)
        case Marker() as marker if compressed := compress_text(marker.text):
            return _encode_message_header(_RecordType.NOTICE, message) + encode_marker(marker, compressed)
        case TrackReport():
            pass
        case Location() as location if encoded := encode_short_location(message, location):
            return encoded
    return _encode_plain_message(message)


def _encode_extension(message: MessageRecord) -> bytes:
    keys = message.order_key, message.fix_order_key
    flags = message.is_point << 2 | sum(1 << index for index, key in enumerate(keys) if key is not None)
    encoded_keys = _pack_keys(key for key in keys if key is not None)
    return bytes([_RecordType.EXTENSION << 5 | flags]) + encoded_keys if flags else b""


def _parse_extended_message(plaintext: bytes) -> MessageRecord:
    flags, body = plaintext[0], plaintext[1:]
    keys: list[int | None] = [None, None]
    for index in range(len(keys)):
        if flags >> index & 1:
            key, body = int.from_bytes(body[:_ORDER_KEY_BYTES]), body[_ORDER_KEY_BYTES:]
            if key >= ORDER_KEY_COUNT:
                raise ValueError(f"order {key=} is not below {ORDER_KEY_COUNT}")
            keys[index] = key
    record_type = _RecordType(body[0] >> 5)
    if record_type not in _MESSAGE_TYPES:
        raise ValueError(f"extension precedes {record_type=}, expected a message")
    return _parse_message(record_type, body)._replace(
        variant=flags >> 3 & 1, is_point=bool(flags & 4), order_key=keys[0], fix_order_key=keys[1]
    )


def _encode_message_header(record_type: _RecordType, message: MessageRecord) -> bytes:
    flags = record_type << 13 | message.is_emergency << 12 | message.variant << 11 | message.sequence
    return _MESSAGE_HEADER.pack(flags, message.created_at_s)


def _parse_message(record_type: _RecordType, plaintext: bytes) -> MessageRecord:
    if record_type is _RecordType.LOCATION and len(plaintext) == _SHORT_LOCATION_RECORD_BYTES:
        return _parse_short_location(plaintext)
    flags, created_at_s = _MESSAGE_HEADER.unpack_from(plaintext)
    body = plaintext[_MESSAGE_HEADER.size :]
    content: Content
    if record_type is _RecordType.LOCATION:
        content = parse_location(body)
    elif record_type is _RecordType.NOTICE:
        content = (
            _parse_notice(body) if body[0] >> 4 < FIELD_CODE_MIN else parse_field_content(body, _parse_text)
        )
    else:
        content = _parse_text(body, record_type is _RecordType.COMPRESSED_TEXT)
    return MessageRecord(
        created_at_s, flags % SEQUENCE_COUNT, bool(flags >> 12 & 1), content, flags >> 11 & 1
    )


def _parse_text(body: bytes, is_compressed: bool) -> str:
    text = decompress_text(body) if is_compressed else body.decode()
    if len(text.encode()) > TEXT_BYTES_MAX:
        raise ValueError(f"text exceeds {TEXT_BYTES_MAX} bytes")
    return text


def _encode_notice(notice: Notice, compressed_text: bytes | None) -> bytes:
    body = encode_location(notice.location) if notice.location else b""
    flags = _NOTICE_KINDS.index(notice.kind) << 4 | bool(compressed_text) << 3 | bool(notice.team) << 2
    flags |= _NOTICE_LOCATION_SIZES.index(len(body))
    if notice.location:
        body += notice.fix_age_s.to_bytes(_FIX_AGE_BYTES)
    if team := notice.team.encode():
        body += bytes([len(team)]) + team
    if notice.kind is NoticeKind.TEAM:
        body += bytes([len(notice.members)]) + notice.members
    return _NOTICE_HEADER.pack(flags, notice.notice_id) + body + (compressed_text or notice.text.encode())


def _parse_notice(body: bytes) -> Notice:
    flags, notice_id = _NOTICE_HEADER.unpack_from(body)
    offset = _NOTICE_HEADER.size
    location, fix_age, team = None, b"", b""
    if location_bytes := _NOTICE_LOCATION_SIZES[flags & 3]:
        encoded_location, fix_age = struct.unpack_from(f"{location_bytes}s{_FIX_AGE_BYTES}s", body, offset)
        location = parse_location(encoded_location)
        offset += location_bytes + _FIX_AGE_BYTES
    if flags & 4:
        (team,) = struct.unpack_from(f"x{body[offset]}s", body, offset)
        offset += 1 + len(team)
    kind, members = _NOTICE_KINDS[flags >> 4], b""
    if kind is NoticeKind.TEAM:
        (members,) = struct.unpack_from(f"x{body[offset]}s", body, offset)
        offset += 1 + len(members)
    text = _parse_text(body[offset:], bool(flags & 8))
    return Notice(kind, notice_id, text, location, int.from_bytes(fix_age), team.decode(), members)


def _parse_control_record(record_type: _RecordType, plaintext: bytes) -> Record:
    flags, id_prefix = _CONTROL_HEADER.unpack_from(plaintext)
    round_number, body = flags % ROUND_COUNT, plaintext[_CONTROL_HEADER.size :]
    if record_type is _RecordType.QUERY and flags >> 4 & 1:
        key, age_s, fix_key, fix_age_s = _unpack_keys(body)
        return OrderStatusRecord(id_prefix, round_number, (KeyAge(key, age_s), KeyAge(fix_key, fix_age_s)))
    if record_type is _RecordType.QUERY:
        return QueryRecord(id_prefix, round_number)
    if record_type is _RecordType.FRAGMENT_STATUS:
        return FragmentStatusRecord(id_prefix, round_number, int.from_bytes(body))
    index, count, data = body[0], body[1], body[2:]
    if not index < count <= FRAGMENT_COUNT_MAX or len(data) > FRAGMENT_DATA_BYTES:
        raise ValueError(f"fragment {index=}, {count=} or size {len(data)} is out of range")
    return FragmentRecord(id_prefix, round_number, bool(flags >> 4 & 1), index, count, data)


def encode_short_location(message: MessageRecord, location: Location) -> bytes | None:
    values = *quantize_location(location), message.created_at_s, message.sequence
    number = pack_digits(values, _SHORT_LOCATION_RANGES)
    if number is None:
        return None
    flags = _RecordType.LOCATION << 2 | message.is_emergency << 1 | message.variant
    return (flags << _SHORT_LOCATION_BITS | number).to_bytes(_SHORT_LOCATION_RECORD_BYTES)


def _parse_short_location(plaintext: bytes) -> MessageRecord:
    flags, number = divmod(int.from_bytes(plaintext), 1 << _SHORT_LOCATION_BITS)
    *values, created_at_s, sequence = unpack_digits(number, _SHORT_LOCATION_RANGES)
    return MessageRecord(created_at_s, sequence, bool(flags & 2), create_location(values), flags & 1)
