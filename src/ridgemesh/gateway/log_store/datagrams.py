"""Carries a log message of any size in `LOG` datagrams of the member channel."""

import struct
from collections import OrderedDict
from typing import TypeVar
from zlib import crc32

from msgspec import DecodeError, msgpack

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.gateway.log_store.messages import LogMessage

CONTENT_BYTES_MAX = 407  # What remains of a 500-byte packet after its header and the member channel.

_FRAGMENT_MARKER = 0xC1  # No MessagePack value starts with it.
_FRAGMENT_HEADER = struct.Struct(">BIHH")  # marker, checksum of the message, index, count
_FRAGMENT_DATA_BYTES = CONTENT_BYTES_MAX - _FRAGMENT_HEADER.size
_INCOMPLETE_COUNT_MAX = 256

_Message = TypeVar("_Message")


def encode_datagrams(message: LogMessage) -> list[bytes]:
    data = msgpack.encode(message)
    if len(data) <= CONTENT_BYTES_MAX:
        return [data]
    offsets, checksum = range(0, len(data), _FRAGMENT_DATA_BYTES), crc32(data)
    return [
        _FRAGMENT_HEADER.pack(_FRAGMENT_MARKER, checksum, index, len(offsets))
        + data[offset : offset + _FRAGMENT_DATA_BYTES]
        for index, offset in enumerate(offsets)
    ]


def decode_message(decoder: "msgpack.Decoder[_Message]", data: bytes) -> _Message:
    try:
        return decoder.decode(data)
    except (DecodeError, UnicodeDecodeError) as error:
        raise MalformedPacketError(f"log message of {len(data)} bytes is invalid: {error}") from error


class MessageAssembler:
    """Used by coordinators only. A gateway has no memory for fragments, so each request fits one datagram."""

    def __init__(self) -> None:
        self._fragments: OrderedDict[tuple[int, int, int], dict[int, bytes]] = OrderedDict()

    def add_datagram(self, sender: int, content: bytes) -> bytes | None:
        """Return the encoded message that `content` completes, in whichever order its fragments came."""
        if len(content) < _FRAGMENT_HEADER.size or content[0] != _FRAGMENT_MARKER:
            return content
        _, checksum, index, count = _FRAGMENT_HEADER.unpack_from(content)
        fragments = self._fragments.pop(key := (sender, checksum, count), {})
        fragments[index] = content[_FRAGMENT_HEADER.size :]
        if len(fragments) < count:
            insert_bounded(self._fragments, key, fragments, _INCOMPLETE_COUNT_MAX)
            return None
        data = b"".join(fragment for _, fragment in sorted(fragments.items()))
        return data if crc32(data) == checksum else None
