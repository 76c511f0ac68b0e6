"""Row checksums. SQLite has none, so a flipped bit that leaves a valid value would be shown as authentic."""

import sqlite3
import struct
from typing import Any
from zlib import crc32

# The casts give the function its parameter types even if a row is damaged or its text is not UTF-8.
MESSAGE_CHECKSUM_SQL = (
    "compute_message_checksum(CAST(text AS BLOB), CAST(lat AS REAL), CAST(lon AS REAL),"
    " CAST(altitude_m AS REAL), CAST(accuracy_m AS REAL))"
)
# Positions and log entries that were saved before schema 5 have no checksum.
HAS_MESSAGE_MISMATCH_SQL = f"iif(checksum IS NULL, 0, checksum != {MESSAGE_CHECKSUM_SQL})"
HAS_LOG_MISMATCH_SQL = "iif(checksum IS NULL OR body = x'', 0, checksum != crc32(CAST(body AS BLOB)))"

CHECKED_COLUMNS = "checksum, text, lat, lon, altitude_m, accuracy_m"

_POSITION = struct.Struct("<4d")


def compute_message_checksum(
    text: bytes | None,
    lat: float | None,
    lon: float | None,
    altitude_m: float | None,
    accuracy_m: float | None,
) -> int:
    """Return the CRC-32 of a row's UTF-8 `text` and position. Like SQLite, it does not distinguish -0.0."""
    return crc32(_POSITION.pack(lat or 0, lon or 0, altitude_m or 0, accuracy_m or 0) + (text or b""))


def has_message_mismatch(checksum: object, text: object, *position: Any) -> bool:
    """Evaluate `HAS_MESSAGE_MISMATCH_SQL` on the `CHECKED_COLUMNS` of a row, which may have any type."""
    try:
        encoded_text: Any = text.encode() if isinstance(text, str) else text
        return checksum is not None and checksum != compute_message_checksum(encoded_text, *position)
    except (TypeError, struct.error):
        return True


def register_checksum_functions(database: sqlite3.Connection) -> None:
    """Define the functions that this module's SQL expressions call."""
    database.create_function("compute_message_checksum", 5, compute_message_checksum)
    database.create_function("crc32", 1, lambda body: crc32(body or b""))
