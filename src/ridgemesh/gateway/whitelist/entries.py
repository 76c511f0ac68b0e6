"""Whitelist entries: their bit layouts in memory, and the durable part that flash and peers hold."""

from dataclasses import dataclass
from enum import IntEnum
from typing import ClassVar, NamedTuple, Self

# Lifetimes count ticks of this length. An entry of 7 ticks that is stored just before a tick lasts only six.
# The extra second keeps that above 30 minutes, even if the entry's packet leaves a second later.
TICK_S = 301
REPLY_LIFETIME_TICKS = 7
LOCAL_LIFETIME_TICKS = 63
# Set in a remote address's value if its journal record names a handheld that awaits a path response.
PENDING_REQUEST_FLAG = REPLY_LIFETIME_TICKS + 1


class EntryKind(IntEnum):
    LOCAL = 0
    REMOTE = 1
    PROOF = 2
    LINK = 3


class Record(NamedTuple):
    """The durable part of an entry. A `lifetime_ticks` of 0 deletes the entry."""

    kind: int
    key: bytes
    lifetime_ticks: int
    attributes: int


class ValueLayout(NamedTuple):
    """A table value holds, from its lowest bit: the lifetime, durable attributes, volatile fields."""

    value_bits: int
    lifetime_max: int
    attribute_bits: int

    def create_record(self, kind: int, key: bytes, value: int) -> Record:
        attributes = value >> self.lifetime_max.bit_length() & (1 << self.attribute_bits) - 1
        return Record(kind, key, value & self.lifetime_max, attributes)

    def create_value(self, record: Record) -> int:
        attributes = record.attributes & (1 << self.attribute_bits) - 1
        return attributes << self.lifetime_max.bit_length() | min(record.lifetime_ticks, self.lifetime_max)


LAYOUTS = (  # Indexed by EntryKind.
    ValueLayout(39, LOCAL_LIFETIME_TICKS, 16),
    ValueLayout(4, REPLY_LIFETIME_TICKS, 14),  # In memory, PENDING_REQUEST_FLAG replaces the attributes.
    ValueLayout(18, REPLY_LIFETIME_TICKS, 13),
    ValueLayout(18, REPLY_LIFETIME_TICKS, 14),
)


class PathState(IntEnum):
    """Progress towards a hub path to an attached handheld. `gateway.paths` has the transitions."""

    CONFIRMED = 0
    PROBE_DUE = 1
    PROBE_SENT = 2
    ANNOUNCE_DUE = 3
    REPROBE_DUE = 4
    REPROBE_SENT = 5
    REQUEST_DUE = 6
    PUBLISH_DUE = 7


class _BitFields:
    """Converts between a dataclass and an integer. `_WIDTHS` gives each field's bits, lowest first."""

    _WIDTHS: ClassVar[tuple[int, ...]]

    @classmethod
    def decode(cls, value: int) -> Self:
        fields = []
        for width in cls._WIDTHS:
            fields.append(value & (1 << width) - 1)
            value >>= width
        return cls(*fields)

    def encode(self) -> int:
        value = shift = 0
        for width, field in zip(self._WIDTHS, vars(self).values(), strict=True):
            assert field >> width == 0, f"{field} does not fit {width} bits in {self}"
            value |= field << shift
            shift += width
        return value


@dataclass
class LocalEntry(_BitFields):
    """A handheld that the radio side has mentioned."""

    _WIDTHS = (6, 13, 1, 1, 1, 1, 1, 1, 1, 1, 3, 3, 6)

    lifetime_ticks: int = 0
    # If attached, the other gateway that may own the hub path, or 0. Otherwise the one that serves it.
    peer: int = 0
    is_attached: bool = False
    has_outsider_contact: bool = False
    has_only_stock_contacts: bool = False  # It has a contact, and each one repeats an unproven reply.
    # The remaining fields are volatile.
    is_heard: bool = False  # Since this boot.
    is_observation_due: bool = False
    needs_path: bool = False  # It has requested an outsider's path since its own was last confirmed.
    has_reverse_path: bool = False  # The hub sent the latest outsider's packet for it to this connection.
    is_path_requested: bool = False
    path_state: int = PathState.CONFIRMED
    request_count: int = 0
    quota_usage: int = 0


@dataclass
class ReplyEntry(_BitFields):
    """A remote address, an awaited proof or a link, and the handheld that gets the reply."""

    _WIDTHS = (3, 13, 1, 1)

    lifetime_ticks: int = 0
    handheld: int = 0  # For a remote address, 0 unless a path request is pending.
    is_initiator: bool = False  # For a link, the handheld opened it. See also `ends_with_answer`.
    is_answered: bool = False  # Proofs only; volatile.

    @classmethod
    def create_sender_lookup(cls, handheld: int) -> Self:
        return cls(REPLY_LIFETIME_TICKS, handheld, True)

    @property
    def ends_with_answer(self) -> bool:
        """Whether only a `SenderLookup` has named this remote address. It uses the bit of `is_initiator`."""
        return self.is_initiator
