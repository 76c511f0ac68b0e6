"""Row checksums. SQLite has none, so a flipped bit that leaves a valid value would be shown as authentic."""

import sqlite3
import struct
from typing import Any
from zlib import crc32

from msgspec import msgpack

# The casts give the function its parameter types even if a row is damaged or its text is not UTF-8.
MESSAGE_CHECKSUM_SQL = (
    "compute_message_checksum(CAST(text AS BLOB), CAST(lat AS REAL), CAST(lon AS REAL),"
    " CAST(altitude_m AS REAL), CAST(accuracy_m AS REAL))"
)
# Until the migration to schema 7, positions and log entries from before schema 5 have no checksum.
HAS_MESSAGE_MISMATCH_SQL = f"iif(checksum IS NULL, 0, checksum != {MESSAGE_CHECKSUM_SQL})"
HAS_LOG_MISMATCH_SQL = "iif(checksum IS NULL OR body = x'', 0, checksum != crc32(CAST(body AS BLOB)))"
HAS_CLOCK_MISMATCH_SQL = "row_checksum != compute_row_checksum(boot_origin_s, boot_start_s, steady_s)"

CHECKED_COLUMNS = "checksum, text, lat, lon, altitude_m, accuracy_m"

_COMMON_COLUMNS = (
    "message_id notice_kind notice_id fix_age_s team members arrival_delay_s created_at_s clock_offset_s"
    " is_emergency is_point author"
)
# What `row_checksum` covers: each stored column of schema 6 but `row_id` and `CHECKED_COLUMNS`. Triggers keep
# it current, and schema 7 adds it to older rows. These lists are part of the stored format.
ROW_CHECKSUM_COLUMNS = {
    "inbox": (
        f"{_COMMON_COLUMNS} sender received_at_s is_to_command is_prompt assigned_order_key"
        " assigned_fix_order_key assigned_fixed_at_s successor_row_id is_replicated"
    ).split(),
    "outbox": (
        f"{_COMMON_COLUMNS} recipient expires_at_s is_lxmf plaintext idempotency_key status proven_at_s"
        " signature signed_bytes public_key signer scheme cosigned written_at_s order_key fix_order_key"
        " key_generation is_shared request_hash command_salt"
    ).split(),
}
# The same for every column of the other tables, from schema 7 on. No row of these may lack its checksum.
AUXILIARY_CHECKSUM_COLUMNS = {
    table: names.split()
    for table, names in {
        "contacts": "address heard_at_s heard_offset_s received_steady_s received_by_s confirmed_at_s"
        " confirmed_offset_s position_row_id is_contacted",
        "conversations": "address is_shared active_at_s read_row_id unread_count",
        "counters": "name value",
        "fanouts": "notice_id plaintext recipients created_at_s expiry_s clock_offset_s",
        "incidents": "incident_id name opened_at_s opened_by closed_at_s closed_by archived_at_s",
        "logged_contacts": "address heard_at_s merged_at_s merged_offset_s",
        "lxmf_attempts": "packet_hash message_id token_mode remaining_part_count",
        "outsider_usage": "period account used_bytes",
        "peers": "address public_key ratchet emitted_at_s fetched_at_s token_mode display_name stamp_cost",
        "records": "kind holder key body",
        "sent_notices": "first_row_id notice_kind notice_id",
        "urgent_messages": "row_id",
    }.items()
}
CHECKSUM_COLUMNS_BY_TABLE = ROW_CHECKSUM_COLUMNS | AUXILIARY_CHECKSUM_COLUMNS

PAYLOAD_CHECKSUM_BYTES = 4  # They end the column `payload`, and also cover `payload_type`.

_POSITION = struct.Struct("<4d")
_encode_values = msgpack.Encoder().encode


def compute_row_checksum(*values: object) -> int:
    """Return the CRC-32 of `values`. Like SQLite's file format, it does not distinguish 1.0 from 1."""
    return crc32(
        _encode_values(
            [int(v) if type(v) is float and v.is_integer() and abs(v) < 2**63 else v for v in values]
        )
    )


def format_row_checksum_sql(table: str, prefix: str = "") -> str:
    """Return the SQL that computes `row_checksum` in `table`. `prefix` qualifies each column."""
    return f"compute_row_checksum({', '.join(prefix + name for name in CHECKSUM_COLUMNS_BY_TABLE[table])})"


def format_row_mismatch_sql(table: str) -> str:
    if table in AUXILIARY_CHECKSUM_COLUMNS:
        return f"row_checksum IS NOT {format_row_checksum_sql(table)}"
    return f"iif({table}.row_checksum IS NULL, 0, {table}.row_checksum != {format_row_checksum_sql(table)})"


def format_checksum_column(table: str) -> str:
    """Return a result column `checksum` that also fails if a column of `row_checksum` is altered."""
    return f"iif({format_row_mismatch_sql(table)}, -1, checksum) AS checksum"


def format_checked_columns(table: str) -> str:
    return CHECKED_COLUMNS.replace("checksum", format_checksum_column(table))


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


def compute_payload_checksum(payload_type: int, data: bytes) -> bytes:
    return compute_row_checksum(payload_type, data).to_bytes(PAYLOAD_CHECKSUM_BYTES)


def has_payload_mismatch(payload_type: object, stored: object) -> bool:
    if not (isinstance(payload_type, int) and isinstance(stored, bytes)):
        return (payload_type, stored) != (None, None)
    data, checksum = stored[:-PAYLOAD_CHECKSUM_BYTES], stored[-PAYLOAD_CHECKSUM_BYTES:]
    return checksum != compute_payload_checksum(payload_type, data)


def register_checksum_functions(database: sqlite3.Connection) -> None:
    """Define the functions that this module's SQL expressions call."""
    database.create_function("compute_message_checksum", 5, compute_message_checksum)
    database.create_function("compute_row_checksum", -1, compute_row_checksum)
    database.create_function("crc32", 1, lambda body: crc32(body or b""))
