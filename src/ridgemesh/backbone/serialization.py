"""MessagePack encoding, and decoding of untrusted input."""

from typing import Any

from ridgemesh.core.errors import MalformedPacketError


def pack_value(value: object) -> bytes:
    import msgpack  # Lazy: relays and gateways never need it.

    return bytes(msgpack.packb(value))


def repack_value(value: object) -> bytes:
    """Encode a decoded `value`, or raise `MalformedPacketError`. The encoder allows less nesting."""
    try:
        return pack_value(value)
    except (ValueError, RecursionError) as error:
        raise MalformedPacketError(f"MessagePack value cannot be encoded again: {error}") from error


def unpack_value(data: bytes) -> Any:
    """Decode exactly one value, or raise `MalformedPacketError`."""
    import msgpack

    try:
        return msgpack.unpackb(data, strict_map_key=False)
    except (ValueError, TypeError, msgpack.UnpackException) as error:
        raise MalformedPacketError(f"invalid MessagePack value of {len(data)} bytes: {error}") from error
