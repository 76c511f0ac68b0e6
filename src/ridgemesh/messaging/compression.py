"""Compression of short texts."""

import smaz

from ridgemesh.core.errors import MalformedPacketError


def compress_text(text: str) -> bytes | None:
    """Return `text` compressed, or None unless that is shorter than its UTF-8 and round-trips."""
    try:
        compressed: bytes = smaz.compress(text)
        is_usable = len(compressed) < len(text.encode()) and smaz.decompress(compressed) == text
    except ValueError:  # smaz rejects NUL characters.
        return None
    return compressed if is_usable else None


def decompress_text(compressed: bytes) -> str:
    try:
        text: str = smaz.decompress(compressed)
    except ValueError as error:
        raise MalformedPacketError(f"invalid compressed text: {error}") from error
    return text
