"""The headers of the frames of scheduled cells. docs/internals/cells.md gives the layout.

They follow the first byte, the sender and a relay's advertisement. The items are those of any frame.
"""

import math
import struct
from bisect import bisect_left
from enum import IntEnum
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.wire.addresses import (
    ADDRESS_BITS,
    ADDRESS_MASK,
    encode_compact_address,
    parse_compact_address,
)

CELL_SEQUENCE_MODULUS = 256
SLOT_SEQUENCE_MODULUS = 4
POLL_SEQUENCE_MODULUS = 16
POLL_HISTORY_COUNT = 4
TIMESTAMP_STEP_S = 0.004
TIMESTAMP_MODULUS = 256
LATENESS_STEP_S = 0.03
LATENESS_MAX_S = 511 * LATENESS_STEP_S
PERIOD_STEPS_PER_S = 100
DELAY_MAX_S = 2047
SLOT_COUNT_MAX = GRANT_COUNT_MAX = 31
SLOT_PAYLOAD_BYTES = 3, 20, 32, 44  # An update, a location, a short text and most texts.
GRANT_BYTES = 3
GRANT_BYTES_MAX = 511
# A request is rounded up to one of these sizes. The largest fit two fragments and a few texts.
REQUEST_SIZES_BYTES = (0, *range(12, 74), *range(74, 334, 4))
REQUEST_BYTES_MAX = REQUEST_SIZES_BYTES[-1]
REQUEST_BYTES = 2
SLACK_STEP_S = 4
SLACK_MAX_S = 63 * SLACK_STEP_S
BACKLOG_STEP_BYTES = 2
BACKLOG_BYTES_MAX = 254 * BACKLOG_STEP_BYTES
PACE_PERIODS_S = range(8, 40, 2)
PACE_WAITS_S = range(0, 96, 6)

_CELL = struct.Struct(">BBBBH")  # sequence, timestamp, price, pace, window
_GRANT_SIZE_BITS = 9
_POLL = struct.Struct(
    ">BBBHH"
)  # sequence and history, price, grant, period, lateness with frequency and flags
_RESPONSE = struct.Struct(">BB")  # sequence and history, backlog
_ANNOUNCEMENT = struct.Struct(">BH")  # price, frequency and delay
_PERIOD_MIN_S = 1.0
_NEEDED_PERIOD_STEPS_PER_S = 8
_UNSOLICITED_CODE = 255  # As the backlog of a response.
_PRICE_SCALE = 40  # Scales the square root of a price, which gives low prices a finer resolution.
_RETRY_FLAG, _REQUEST_FLAG = 1, 2  # In a slot's type. The first is the high bit of its `SlotAccess`.
_SIZE_BITS, _SLACK_BITS = 7, 6  # Of its request, after three flags.


class HeaderType(IntEnum):
    """The low three bits of the first byte. A slot uses the two lowest as flags."""

    CELL = 0
    POLL = 1
    RESPONSE = 2
    ANNOUNCEMENT = 3
    SLOT = 4


class SlotAccess(IntEnum):
    """How a handheld obtained its slot. The relay infers the congestion of random access from it."""

    FIRST_ATTEMPT = 0
    GRANTED = 1
    RETRY = 2
    LATE_RETRY = 3  # After several failures in a row.


class Grant(NamedTuple):
    handheld: int
    payload_bytes: int


class Pace(NamedTuple):
    """The period of a cell's tree, and how long its backlog delays a grant. Each is rounded to 4 bits."""

    period_s: float = PACE_PERIODS_S[0]
    wait_s: float = 0


class CellHeader(NamedTuple):
    """Opens a window: a slot for each grant, and then `slot_count` for random access."""

    sequence: int
    timestamp: int  # When the host wrote the frame, in `TIMESTAMP_STEP_S` modulo `TIMESTAMP_MODULUS`.
    price: float
    frequency: int
    slot_payload_bytes: int
    slot_count: int
    grants: tuple[Grant, ...] = ()
    pace: Pace = Pace()


class PollHeader(NamedTuple):
    child: int
    sequence: int
    history: int  # Bit i is set if the response to poll `sequence - 1 - i` was accepted.
    price: float  # Of the path from the sender's end of this link.
    frequency: int
    period_s: float  # From this appointment to the next.
    lateness_s: float  # Since the start of the appointment.
    grant_bytes: int
    has_backlog: bool
    may_continue: bool
    confirms: bool = False  # A further poll follows a response that has packets.

    @property
    def is_probe(self) -> bool:
        """A probe follows a poll without waiting for its response.

        Only a child that missed the poll answers.
        """
        return self.confirms and not self.grant_bytes

    @property
    def needs_response(self) -> bool:
        """Whether a poll without items needs a response, and does not only confirm the last one."""
        return bool(self.grant_bytes or self.may_continue)


class ResponseHeader(NamedTuple):
    parent: int
    sequence: int  # Of the poll.
    history: int  # Bit i is set if the poll `sequence - i` was accepted.
    backlog_bytes: int
    needed_period_s: float = 0  # The longest that a relay of the sender's subtree needs.


class UnsolicitedHeader(NamedTuple):
    """Outside any visit, a relay sends emergencies to `neighbor`, or requests an appointment."""

    neighbor: int
    is_upward: bool
    frequency: int  # The sender's home frequency.


class CellAnnouncement(NamedTuple):
    """In `delay_s`, the sender opens its cell on `frequency`, or returns to contention."""

    price: float
    frequency: int
    delay_s: int
    is_withdrawal: bool = False


class SlotHeader(NamedTuple):
    """A handheld's frame in the window of the cell frame `sequence`, which it thereby confirms."""

    relay: int
    sequence: int  # Modulo `SLOT_SEQUENCE_MODULUS`.
    access: SlotAccess
    request_bytes: int = 0
    is_emergency: bool = False  # Of the request.
    inquiry_age_s: int = 0  # If not 0, the sender has missed a proof that is at most this old.
    is_standing: bool = False  # The request is for expected messages.
    slack_s: int = 0  # How long the requested packets can wait and still be proven in time.

    @property
    def is_granted(self) -> bool:
        return self.access is SlotAccess.GRANTED


RelayHeader = CellHeader | PollHeader | ResponseHeader | UnsolicitedHeader | CellAnnouncement


def _encode_price(price: float) -> int:
    return min(round(_PRICE_SCALE * math.sqrt(price)), 255)


def _parse_price(code: int) -> float:
    return (code / _PRICE_SCALE) ** 2


def _encode_backlog(size_bytes: int) -> int:
    return math.ceil(min(size_bytes, BACKLOG_BYTES_MAX) / BACKLOG_STEP_BYTES)


def _encode_pace(pace: Pace) -> int:
    period, wait = (
        min(max(round((time_s - times_s.start) / times_s.step), 0), len(times_s) - 1)
        for time_s, times_s in zip(pace, (PACE_PERIODS_S, PACE_WAITS_S), strict=True)
    )
    return period << 4 | wait


def _parse_pace(code: int) -> Pace:
    return Pace(PACE_PERIODS_S[code >> 4], PACE_WAITS_S[code & 15])


def encode_relay_header(header: RelayHeader) -> tuple[int, bytes]:
    """Return the type and the bytes of `header`."""
    if isinstance(header, CellHeader):
        window = header.frequency << 2 | SLOT_PAYLOAD_BYTES.index(header.slot_payload_bytes)
        window = (window << 5 | header.slot_count) << 5 | len(header.grants)
        price, pace = _encode_price(header.price), _encode_pace(header.pace)
        fields = _CELL.pack(header.sequence, header.timestamp, price, pace, window)
        return HeaderType.CELL, fields + b"".join(
            (handheld << _GRANT_SIZE_BITS | size_bytes).to_bytes(GRANT_BYTES)
            for handheld, size_bytes in header.grants
        )
    if isinstance(header, CellAnnouncement):
        start = (header.frequency << 1 | header.is_withdrawal) << 11 | header.delay_s
        return HeaderType.ANNOUNCEMENT, _ANNOUNCEMENT.pack(_encode_price(header.price), start)
    if isinstance(header, UnsolicitedHeader):
        fields = _RESPONSE.pack(header.is_upward << 4 | header.frequency, _UNSOLICITED_CODE)
        return HeaderType.RESPONSE, encode_compact_address(header.neighbor) + fields
    feedback = header.sequence << POLL_HISTORY_COUNT | header.history
    if isinstance(header, ResponseHeader):
        fields = _RESPONSE.pack(feedback, _encode_backlog(header.backlog_bytes))
        fields += min(round(header.needed_period_s * _NEEDED_PERIOD_STEPS_PER_S), 255).to_bytes()
        return HeaderType.RESPONSE, encode_compact_address(header.parent) + fields
    lateness = round(min(header.lateness_s, LATENESS_MAX_S) / LATENESS_STEP_S)
    flags = (
        lateness << 7
        | header.confirms << 6
        | header.frequency << 2
        | header.has_backlog << 1
        | header.may_continue
    )
    fields = _POLL.pack(
        feedback,
        _encode_price(header.price),
        _encode_backlog(header.grant_bytes),
        round(header.period_s * PERIOD_STEPS_PER_S),
        flags,
    )
    return HeaderType.POLL, encode_compact_address(header.child) + fields


def parse_relay_header(header_type: int, body: bytes, offset: int) -> tuple[RelayHeader, int]:
    """Return the header at `offset` and the offset after it. May raise `IndexError` or `struct.error`."""
    if header_type == HeaderType.CELL:
        sequence, timestamp, price, pace, window = _CELL.unpack_from(body, offset)
        start = offset + _CELL.size
        end = start + GRANT_BYTES * (window & GRANT_COUNT_MAX)
        codes = (
            int.from_bytes(body[index : index + GRANT_BYTES]) for index in range(start, end, GRANT_BYTES)
        )
        grants = tuple(
            Grant(code >> _GRANT_SIZE_BITS & ADDRESS_MASK, code & GRANT_BYTES_MAX) for code in codes
        )
        slots = SLOT_PAYLOAD_BYTES[window >> 10 & 3], window >> 5 & SLOT_COUNT_MAX
        fields = sequence, timestamp, _parse_price(price), window >> 12
        return CellHeader(*fields, *slots, grants, _parse_pace(pace)), end
    if header_type == HeaderType.ANNOUNCEMENT:
        price, start = _ANNOUNCEMENT.unpack_from(body, offset)
        announcement = CellAnnouncement(
            _parse_price(price), start >> 12, start & DELAY_MAX_S, bool(start >> 11 & 1)
        )
        return announcement, offset + _ANNOUNCEMENT.size
    neighbor, offset = parse_compact_address(body, offset)
    sequence, history = divmod(body[offset], 1 << POLL_HISTORY_COUNT)
    if header_type == HeaderType.RESPONSE:
        if body[offset + 1] == _UNSOLICITED_CODE:
            return UnsolicitedHeader(neighbor, bool(sequence & 1), history), offset + _RESPONSE.size
        backlog_bytes = body[offset + 1] * BACKLOG_STEP_BYTES
        end = offset + _RESPONSE.size
        period_s = body[end] / _NEEDED_PERIOD_STEPS_PER_S
        return ResponseHeader(neighbor, sequence, history, backlog_bytes, period_s), end + 1
    _, price, grant, period, flags = _POLL.unpack_from(body, offset)
    poll = PollHeader(
        neighbor,
        sequence,
        history,
        price=_parse_price(price),
        frequency=flags >> 2 & 15,
        period_s=max(period / PERIOD_STEPS_PER_S, _PERIOD_MIN_S),
        lateness_s=(flags >> 7) * LATENESS_STEP_S,
        grant_bytes=grant * BACKLOG_STEP_BYTES,
        has_backlog=bool(flags & 2),
        may_continue=bool(flags & 1),
        confirms=bool(flags & 1 << 6),
    )
    return poll, offset + _POLL.size


def create_slot_id(handheld: int, header: SlotHeader) -> bytes:
    """Return the two bytes that name the sender of a slot's frame, and that acknowledge the frame."""
    return ((header.sequence << 1 | header.access & 1) << ADDRESS_BITS | handheld).to_bytes(2)


def encode_slot_header(handheld: int, header: SlotHeader) -> tuple[int, bytes]:
    """Return the type and the bytes of `header`, which start with the sender."""
    fields = create_slot_id(handheld, header) + encode_compact_address(header.relay)
    header_type = HeaderType.SLOT | header.access >> 1
    if not (header.request_bytes or header.inquiry_age_s):
        return header_type, fields
    flags = header.is_emergency << 2 | header.is_standing << 1 | bool(header.inquiry_age_s)
    request = (flags << _SIZE_BITS | bisect_left(REQUEST_SIZES_BYTES, header.request_bytes)) << _SLACK_BITS
    fields += (request | header.slack_s // SLACK_STEP_S).to_bytes(REQUEST_BYTES)
    return header_type | _REQUEST_FLAG, fields + header.inquiry_age_s.to_bytes() * bool(header.inquiry_age_s)


def parse_slot_header(header_type: int, body: bytes) -> tuple[int, SlotHeader, int]:
    """Return the sender, the header, and the offset after it. May raise `IndexError`."""
    slot_id, (relay, offset) = body[1] << 8 | body[2], parse_compact_address(body, 3)
    sequence, access = divmod(slot_id >> ADDRESS_BITS, 2)
    header = SlotHeader(relay, sequence, SlotAccess((header_type & _RETRY_FLAG) << 1 | access))
    if header_type & _REQUEST_FLAG:
        request, slack = divmod(body[offset] << 8 | body[offset + 1], 1 << _SLACK_BITS)
        flags, size = divmod(request, 1 << _SIZE_BITS)
        header = header._replace(
            request_bytes=REQUEST_SIZES_BYTES[size],
            is_emergency=bool(flags & 4),
            inquiry_age_s=body[offset + REQUEST_BYTES] if flags & 1 else 0,
            is_standing=bool(flags & 2),
            slack_s=slack * SLACK_STEP_S,
        )
        if not (header.request_bytes or header.inquiry_age_s):
            raise MalformedPacketError(f"slot has {request=:#x}, which asks for nothing")
        offset += REQUEST_BYTES + (flags & 1)
    return slot_id & ADDRESS_MASK, header, offset
