"""A sender's command key, wrapped for each coordinator so that none has to request it.

    marker 4, generation 2, tag 8, 16 bytes for each coordinator

A key is masked with a pad from the pairwise secret and the generation. A generation has one key, so no pad
masks two values. The slots have no addresses: a coordinator tries each against the tag.
"""

import hmac
import struct
from collections.abc import Sequence

from ridgemesh.crypto.envelope import TAG_BYTES, MessageKey

COMMAND_KEY_BYTES = 16
WRAPPED_KEYS_MARKER = b"\xc7key"

_HEADER = struct.Struct(f">{len(WRAPPED_KEYS_MARKER)}sH{TAG_BYTES}s")


def wrap_key(
    key: bytes, generation: int, pairwise_keys: Sequence[MessageKey], size_bytes_max: int
) -> list[bytes]:
    """Return payloads of at most `size_bytes_max`, with one slot for each of `pairwise_keys`."""
    header = _HEADER.pack(WRAPPED_KEYS_MARKER, generation, _compute_tag(key))
    slots = [_apply_pad(key, generation, pairwise_key) for pairwise_key in pairwise_keys]
    slot_count = (size_bytes_max - _HEADER.size) // COMMAND_KEY_BYTES
    return [
        header + b"".join(slots[start : start + slot_count]) for start in range(0, len(slots), slot_count)
    ]


def unwrap_key(payload: bytes, pairwise_key: MessageKey) -> tuple[int, bytes] | None:
    """Return the generation and the key, or None if `payload` has no slot for `pairwise_key`."""
    for end in range(_HEADER.size + COMMAND_KEY_BYTES, len(payload) + 1, COMMAND_KEY_BYTES):
        _, generation, tag = _HEADER.unpack_from(payload)
        key = _apply_pad(payload[end - COMMAND_KEY_BYTES : end], generation, pairwise_key)
        if hmac.compare_digest(tag, _compute_tag(key)):
            return generation, key
    return None


def _compute_tag(key: bytes) -> bytes:
    return hmac.digest(key, b"ridgemesh wrapped key tag 1", "sha256")[:TAG_BYTES]


def _apply_pad(key: bytes, generation: int, pairwise_key: MessageKey) -> bytes:
    pad = hmac.digest(pairwise_key.wrapping_key, generation.to_bytes(2), "sha256")[:COMMAND_KEY_BYTES]
    return (int.from_bytes(key) ^ int.from_bytes(pad)).to_bytes(COMMAND_KEY_BYTES)
