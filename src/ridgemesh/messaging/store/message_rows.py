"""Converts between messages and the rows of the inbox and outbox tables, and verifies their checksums."""

import sqlite3
import struct
from operator import itemgetter
from typing import Any

from ridgemesh.crypto.bls import BLS_PUBLIC_KEY_BYTES, Statement
from ridgemesh.crypto.proof import SHARE_ID_BYTES, get_share_signed_bytes
from ridgemesh.crypto.stored_proof import ProofScheme
from ridgemesh.messaging.model import (
    Answer,
    Content,
    InboxMessage,
    Location,
    Marker,
    MarkerKind,
    MessageStatus,
    Notice,
    NoticeKind,
    OutboxMessage,
    PayloadType,
    TypedPayload,
    get_payload,
)
from ridgemesh.messaging.store.checksums import (
    CHECKED_COLUMNS,
    PAYLOAD_CHECKSUM_BYTES,
    ROW_CHECKSUM_COLUMNS,
    compute_message_checksum,
    compute_payload_checksum,
    compute_row_checksum,
    has_message_mismatch,
    has_payload_mismatch,
)
from ridgemesh.messaging.store.errors import ConstraintError as ConstraintError
from ridgemesh.messaging.store.errors import DamagedRowError as DamagedRowError
from ridgemesh.messaging.track_report import TrackReport

LOCATION_COLUMNS = ("lat", "lon", "altitude_m", "accuracy_m")
COSIGNED_STATEMENT = struct.Struct(
    f"{BLS_PUBLIC_KEY_BYTES}s{len(get_share_signed_bytes(bytes(SHARE_ID_BYTES)))}s"
)
_get_checked_values = itemgetter(*CHECKED_COLUMNS.split(", "))
_ROW_VALUE_GETTERS = {table: itemgetter(*names) for table, names in ROW_CHECKSUM_COLUMNS.items()}


def verify_row(row: sqlite3.Row) -> sqlite3.Row:
    """Return `row`, which has `row_id` and `CHECKED_COLUMNS`, or raise `DamagedRowError`."""
    if has_message_mismatch(*_get_checked_values(row)):
        raise DamagedRowError(row["row_id"])
    return row


def encode_row_content(content: Content) -> dict[str, Any]:
    values = encode_content(content)
    payload = get_payload(content)
    if isinstance(content, TrackReport):  # Its newest fix has the columns of a position.
        payload = TypedPayload(PayloadType.TRACK_REPORT, content.trail)
    if payload:
        values |= {"payload_type": payload.payload_type}
        values |= {"payload": payload.data + compute_payload_checksum(payload.payload_type, payload.data)}
    text = values.get("text", "").encode()
    return values | {"checksum": compute_message_checksum(text, *map(values.get, LOCATION_COLUMNS))}


def encode_content(content: Content) -> dict[str, Any]:
    if isinstance(content, str):
        return {"text": content}
    if isinstance(content, Location):
        return {name: getattr(content, name) for name in LOCATION_COLUMNS}
    if isinstance(content, Marker):
        return encode_content(content.location) | {
            "notice_kind": content.kind,
            "text": content.text,
            "is_point": True,
        }
    if isinstance(content, TypedPayload):  # The id lets the index find a resend.
        notice_id = compute_payload_checksum(content.payload_type, content.data)
        return {"notice_kind": "payload", "notice_id": notice_id}
    if isinstance(content, Answer):  # Without a text it stays out of conversations, like a position report.
        return {
            "notice_kind": "answer",
            "notice_id": content.callout_prefix,
            "arrival_delay_s": content.arrival_delay_s,
        }
    values = {name: getattr(content, name) for name in ("notice_id", "text", "fix_age_s", "team", "members")}
    location_values = encode_content(content.location) if content.location else {}
    return values | location_values | {"notice_kind": content.kind}


def parse_content(row: sqlite3.Row | dict[str, Any]) -> Content:
    location = None if row["lat"] is None else Location(*(row[name] for name in LOCATION_COLUMNS))
    text: str = row["text"]
    data = (row["payload"] or b"")[:-PAYLOAD_CHECKSUM_BYTES]
    if row["notice_kind"] is None:
        if location and row["payload_type"] == PayloadType.TRACK_REPORT:
            return TrackReport(location.lat, location.lon, location.altitude_m, location.accuracy_m, data)
        return location or text
    if row["notice_kind"] == "payload":
        return TypedPayload(row["payload_type"], data)
    if row["notice_kind"] == "answer":
        return Answer(row["notice_id"], row["arrival_delay_s"])
    if location and row["is_point"]:
        return Marker(MarkerKind(row["notice_kind"]), location, text)
    return Notice(
        NoticeKind(row["notice_kind"]),
        row["notice_id"],
        text,
        location,
        row["fix_age_s"],
        row["team"],
        row["members"],
        data,
    )


def _parse_message_row(table: str, row: sqlite3.Row, *extra_columns: str) -> dict[str, Any]:
    checksum = row["row_checksum"]
    if checksum is not None and checksum != compute_row_checksum(*_ROW_VALUE_GETTERS[table](row)):
        raise DamagedRowError(row["row_id"])
    if has_payload_mismatch(row["payload_type"], row["payload"]):
        raise DamagedRowError(row["row_id"])
    names = "row_id", "message_id", "created_at_s", "clock_offset_s", *extra_columns
    fields = {name: row[name] for name in names} | {"content": parse_content(verify_row(row))}
    return fields | {name: bool(row[name]) for name in ("is_emergency", "is_point")}


def parse_inbox_row(row: sqlite3.Row) -> InboxMessage:
    return InboxMessage(
        **_parse_message_row("inbox", row, "sender", "received_at_s", "author"),
        is_to_command=bool(row["is_to_command"]),
        is_prompt=None if row["assigned_order_key"] is None else bool(row["is_prompt"]),
        is_late=row["successor_row_id"] is not None,
    )


def parse_outbox_row(row: sqlite3.Row) -> OutboxMessage:
    names = "recipient", "expires_at_s", "proven_at_s", "order_key", "fix_order_key", "key_generation"
    return OutboxMessage(
        **_parse_message_row(
            "outbox", row, *names, "signature", "signed_bytes", "public_key", "signer", "author"
        ),
        request_hash=row["request_hash"],
        command_salt=row["command_salt"],
        is_shared=bool(row["is_shared"]),
        scheme=ProofScheme(row["scheme"]),
        cosigned=tuple(map(Statement._make, COSIGNED_STATEMENT.iter_unpack(row["cosigned"]))),
        status=MessageStatus(row["status"]),
        written_at_s=row["created_at_s" if row["written_at_s"] is None else "written_at_s"],
    )
