"""The datagrams that coordinators exchange about the incident log. Each is a MessagePack array."""

from typing import NamedTuple, get_args, get_origin

from ridgemesh.backbone.serialization import pack_value, unpack_value
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.incident.log import LogBatch

# What remains of a 500-byte packet after its header, the member channel and a message's other fields.
DATA_BYTES_MAX = 385


class Announcement(NamedTuple):
    """`digests` are those of prefixes of the sender's log, starting with the whole of it."""

    digests: list[int]
    bodies: list[bytes]  # All entries after the last of `digests`, or none if they do not fit.
    requests_reply: bool


class BatchRequest(NamedTuple):
    """Requests the entries up to `target_digest` that follow the longest prefix among `held_digests`."""

    request_id: int
    target_digest: int
    held_digests: list[int]
    window_size: int  # The response ends with the batch that reaches this number of fragments.


class BatchFragment(NamedTuple):
    """Part of an encoded `LogBatch`."""

    request_id: int
    fragment_index: int  # In the whole response.
    is_batch_end: bool
    data: bytes


class LeaseClaim(NamedTuple):
    """The sender is doing the task that `lease_id` stands for, such as forwarding the log to a map server."""

    lease_id: bytes
    utc_s: int  # For an author's messages, the clock by which they expire. Otherwise the sender's.


class BatchOffer(NamedTuple):
    """The entries between two prefixes of the sender's log follow without a request."""

    start_digest: int
    end_digest: int


class CommitRequest(NamedTuple):
    """Asks which of the entries with `keys` the recipient has, once it has saved `bodies`."""

    request_id: int
    keys: list[bytes]
    bodies: list[bytes]


class CommitReply(NamedTuple):
    request_id: int
    saved_keys: list[bytes]
    can_save: bool


class LeaseClock(NamedTuple):
    """Repeats the clock of a third coordinator's `LeaseClaim`, and claims nothing."""

    lease_id: bytes
    utc_s: int


class CommitFragment(NamedTuple):
    """Part of the entry with `key`, which is too long for a `CommitRequest`."""

    key: bytes
    fragment_index: int
    is_last: bool
    data: bytes


IncidentMessage = (
    Announcement
    | BatchRequest
    | BatchFragment
    | LogBatch
    | LeaseClaim
    | BatchOffer
    | CommitRequest
    | CommitReply
    | LeaseClock
    | CommitFragment
)
_MESSAGE_TYPES: tuple[type[IncidentMessage], ...] = get_args(IncidentMessage)  # The index is the wire value.


def encode_message(message: IncidentMessage) -> bytes:
    return pack_value([_MESSAGE_TYPES.index(type(message)), *message])


@cache_in_simulation(64)
def parse_message(data: bytes) -> IncidentMessage:
    """Decode `data`, or raise `MalformedPacketError`."""
    match unpack_value(data):
        case [int(code), *values] if 0 <= code < len(_MESSAGE_TYPES):
            field_types = _MESSAGE_TYPES[code].__annotations__.values()
            if len(values) == len(field_types) and all(map(_has_type, values, field_types)):
                return _MESSAGE_TYPES[code](*values)
    raise MalformedPacketError(f"incident message of {len(data)} bytes has an unknown layout")


def _has_type(value: object, field_type: type) -> bool:
    if get_origin(field_type) is list:
        (item_type,) = get_args(field_type)
        return isinstance(value, list) and all(_has_type(item, item_type) for item in value)
    return type(value) is field_type and (not isinstance(value, int) or 0 <= value < 2**63)
