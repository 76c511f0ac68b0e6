"""The clue log: each clue marker of an incident, with a number and a status."""

from enum import StrEnum
from itertools import count
from typing import NamedTuple

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.incident.markers import StoredMarker, list_markers
from ridgemesh.incident.search.photos import send_once
from ridgemesh.incident.search.records import clean_line, get_incident_log, log_records, write_fields
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import COMMAND_RECIPIENT, MarkerKind, PayloadType, TypedPayload
from ridgemesh.messaging.store.incidents import list_incidents
from ridgemesh.messaging.store.markers import read_removed_marker_ids
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.versioned import merge_record, read_held_records, read_record, read_records
from ridgemesh.messaging.versioned.codec import encode_records
from ridgemesh.messaging.versioned.core import Data, VersionedRecord
from ridgemesh.messaging.versioned.kinds import ClueField, RecordKind

_NOTE_LENGTH_MAX = 300


class ClueStatus(StrEnum):
    NEW = "new"
    CHECKING = "checking"
    RELEVANT = "relevant"
    RULED_OUT = "ruled_out"


class Clue(NamedTuple):
    number: int
    report: StoredMarker
    saved_at_s: float
    status: ClueStatus
    note: str
    photo_id: bytes
    is_removed: bool  # Removed from the map. The clue keeps its number and its log line.


def list_clues(store: MessageStore, own_address: bytes, time_s: float) -> list[Clue]:
    """Return the clues of the last incident opened before Unix time `time_s`, sorted by number.

    Numbers follow `saved_at_s`, on which coordinators agree. The first change of a clue freezes its number
    and all lower ones, so that clues merged after a partition get higher numbers.
    """
    starts_s = [incident.opened_at_s for incident in list_incidents(store)]
    start_s = max((s for s in starts_s if s <= time_s), default=0)
    end_s = min((s for s in starts_s if s > time_s), default=float("inf"))
    markers = list_markers(store, own_address, start_s, includes_removed=True)
    reports = sorted(
        (report.saved_at_s, report.marker_id, report)
        for report in markers
        if report.marker.kind is MarkerKind.CLUE and report.message.is_shared and report.saved_at_s < end_s
    )
    records, held = read_records(store, RecordKind.CLUE), read_held_records(store, RecordKind.CLUE)
    fixed = {
        key: n
        for _, key, _ in reports
        if key in records and isinstance(n := records[key].get_data(ClueField.NUMBER), int)
    }
    fixed_numbers = set(fixed.values())
    free_numbers = (number for number in count(1) if number not in fixed_numbers)
    removed_ids, clues = read_removed_marker_ids(store), []
    for saved_at_s, key, report in reports:
        record = records.get(key, VersionedRecord(RecordKind.CLUE, key))
        status = record.get_text(ClueField.STATUS)
        photo_id = record.get_bytes(ClueField.PHOTO) or held.get((report.author, key), record).get_bytes(
            ClueField.PHOTO
        )
        clues.append(
            Clue(
                fixed.get(key) or next(free_numbers),
                report,
                saved_at_s,
                ClueStatus(status) if status in list(ClueStatus) else ClueStatus.NEW,
                record.get_text(ClueField.NOTE),
                photo_id,
                key in removed_ids,
            )
        )
    return sorted(clues, key=lambda clue: (clue.number, clue.saved_at_s))


def list_current_clues(context: MessagingContext) -> list[Clue]:
    return list_clues(context.store, context.identity.address, float("inf"))


def get_clue(context: MessagingContext, marker_id: bytes) -> Clue:
    for clue in list_current_clues(context):
        if clue.report.marker_id == marker_id:
            return clue
    raise NotFoundError(f"no clue of the present incident has the marker id {marker_id.hex():.80}")


def change_clue(context: MessagingContext, clue: Clue, status: ClueStatus | None, note: str | None) -> None:
    """Set `status` and `note`. A value of None leaves that field unchanged."""
    log, groups = get_incident_log(context, "change the clue log"), []
    for other in (other for other in list_current_clues(context) if other.number <= clue.number):
        data: dict[int, Data] = {ClueField.NUMBER: other.number}
        if other.report.marker_id == clue.report.marker_id:
            data |= {ClueField.STATUS: status.value} if status else {}
            data |= {} if note is None else {ClueField.NOTE: clean_line("note", note, _NOTE_LENGTH_MAX)}
        groups.append(
            [write_fields(context, read_record(context.store, RecordKind.CLUE, other.report.marker_id), data)]
        )
    log_records(log, groups)


def attach_photo(messenger: Messenger, clue: Clue, photo_id: bytes, now_s: float) -> None:
    """Link `photo_id` to `clue`. A handheld sends only the id to `command`."""
    context = messenger.context
    record = read_record(context.store, RecordKind.CLUE, clue.report.marker_id)
    change = write_fields(context, record, {ClueField.PHOTO: photo_id})
    if context.incident_log:
        log_records(get_incident_log(context, "change the clue log"), [[change]])
    elif clue.report.author != context.identity.address:
        raise InputError("a handheld can add a photo only to a clue that it has reported")
    elif change.fields:
        send_once(
            messenger, COMMAND_RECIPIENT, TypedPayload(PayloadType.RECORDS, encode_records([change])), now_s
        )
        merge_record(context.store, change)
