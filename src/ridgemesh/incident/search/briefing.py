"""The current briefing. A change is broadcast, and a member that joins later requests the record."""

import re
from typing import NamedTuple

from ridgemesh.core.errors import InputError
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.search.photos import PhotoProgress, read_photo, request_photo, send_once
from ridgemesh.incident.search.records import get_incident_log, log_records, write_fields
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import COMMAND_RECIPIENT, MessageStatus, PayloadType, TypedPayload, get_notice
from ridgemesh.messaging.store.groups import list_command_group_messages
from ridgemesh.messaging.store.payloads import list_sent_payloads
from ridgemesh.messaging.store.versioned import read_record
from ridgemesh.messaging.text.compression import compress_text
from ridgemesh.messaging.versioned.core import VersionedRecord
from ridgemesh.messaging.versioned.kinds import BriefingField, RecordKind

BRIEFING_BYTES_MAX = 1000
PART_BYTES_MAX = 140  # After compression. A longer group message would need a unicast to each member.

_PHOTO_ID_PREFIX_BYTES = 4
_PREFIX = "Briefing "
_HEADING_PATTERN = re.compile(r"Briefing (\d{1,9})(?:, part (\d\d?) of (\d\d?))?( with a photo)?:\n")
_MISSING_PART_TEXT = " [a part has not arrived yet] "


class Briefing(NamedTuple):
    number: int  # Incremented by each change.
    text: str  # Empty if no briefing exists.
    changed_at_s: float
    photo_id: bytes = b""
    has_photo: bool = False  # A broadcast omits the photo's id.


def read_briefing_record(context: MessagingContext) -> VersionedRecord:
    return read_record(context.store, RecordKind.BRIEFING, b"")


def read_briefing(context: MessagingContext) -> Briefing:
    """Return the stored record, or at a handheld a broadcast with a higher `number`."""
    record = read_briefing_record(context)
    number, photo_id = record.get_data(BriefingField.NUMBER), record.get_bytes(BriefingField.PHOTO)
    text = record.get_text(BriefingField.TEXT)
    saved = Briefing(
        number if isinstance(number, int) else 0, text, record.get_sequence(), photo_id, bool(photo_id)
    )
    broadcast = None if context.incident_log else _read_broadcast(context)
    return broadcast if broadcast and broadcast.number > saved.number else saved


def save_briefing(messenger: Messenger, text: str, photo_id: bytes | None, now_s: float) -> None:
    """Save and broadcast the briefing, unless it is unchanged.

    An empty `text` withdraws the briefing, and `photo_id=None` keeps the current photo.
    """
    context, text = messenger.context, text.strip()
    log, before = get_incident_log(context, "change the briefing"), read_briefing(context)
    if len(text.encode()) > BRIEFING_BYTES_MAX:
        raise InputError(f"the briefing has {len(text.encode())} bytes, exceeding {BRIEFING_BYTES_MAX}")
    if photo_id and not text:
        raise InputError("a briefing with a photo needs a text")
    photo_id = (before.photo_id if photo_id is None else photo_id) if text else b""
    if (text, photo_id) == (before.text, before.photo_id):
        return
    number = before.number + 1
    parts = _split_text(text, _format_heading(number, 10, 10, bool(photo_id)))
    for index, part in enumerate(parts, 1):
        heading = _format_heading(number, index, len(parts), bool(photo_id))
        GroupService(messenger).send_group_message(None, heading + (part or "Withdrawn"), now_s)
    data = {
        BriefingField.NUMBER: number,
        BriefingField.TEXT: text or None,
        BriefingField.PHOTO: photo_id or None,
    }
    log_records(
        log, [[write_fields(context, read_briefing_record(context), {int(k): v for k, v in data.items()})]]
    )


def read_briefing_photo(context: MessagingContext, card: Briefing) -> PhotoProgress:
    if card.photo_id:
        return read_photo(context.store, card.photo_id, COMMAND_RECIPIENT)
    payload = _create_photo_request(context, card)
    requests = list_sent_payloads(context.store, payload.payload_type, payload.data)
    is_requested = any(r.content == payload and r.status is not MessageStatus.FAILED for r in requests)
    return PhotoProgress(None, {}, 0, is_requested)


def request_briefing_photo(messenger: Messenger, card: Briefing, now_s: float) -> None:
    if card.photo_id:
        request_photo(messenger, card.photo_id, COMMAND_RECIPIENT, now_s)
    else:
        send_once(messenger, COMMAND_RECIPIENT, _create_photo_request(messenger.context, card), now_s)


def _create_photo_request(context: MessagingContext, card: Briefing) -> TypedPayload:
    """Request the photo by `briefing.number`, with an id prefix of the previous photo if that is stored."""
    held_id = read_briefing_record(context).get_bytes(BriefingField.PHOTO)
    is_held = held_id and read_photo(context.store, held_id, COMMAND_RECIPIENT).data
    prefix = held_id[:_PHOTO_ID_PREFIX_BYTES] if is_held else b""
    return TypedPayload(PayloadType.BLOB_REQUEST, bytes([card.number % 256]) + prefix)


def _format_heading(number: int, index: int, count: int, has_photo: bool) -> str:
    return f"{_PREFIX}{number}{f', part {index} of {count}' * (count > 1)}{' with a photo' * has_photo}:\n"


def _split_text(text: str, heading: str) -> list[str]:
    """Split `text`, at word boundaries if possible, into parts that fit one broadcast with `heading`."""
    parts = [""]
    for word in re.findall(r"\S{1,16}|\s", text):
        longer = heading + parts[-1] + word
        if len(compress_text(longer) or longer.encode()) > PART_BYTES_MAX:
            parts.append("")
        parts[-1] += word
    return parts


def _read_broadcast(context: MessagingContext) -> Briefing | None:
    matches = [
        (match, message)
        for message in list_command_group_messages(context.store, _PREFIX)
        if (match := _HEADING_PATTERN.match(get_notice(message).text))
    ]
    if not matches:
        return None
    newest, last = max(matches, key=lambda pair: (int(pair[0][1]), pair[1].created_at_s))
    parts = {
        int(match[2] or 1): match.string[match.end() :]
        for match, message in matches
        if (match[1], match[3], message.author) == (newest[1], newest[3], last.author)
    }
    text = "".join(parts.get(index, _MISSING_PART_TEXT) for index in range(1, int(newest[3] or 1) + 1))
    return Briefing(int(newest[1]), text * (text != "Withdrawn"), last.written_at_s, b"", bool(newest[4]))
