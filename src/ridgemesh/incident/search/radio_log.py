"""Immutable log lines for voice traffic, and for each change of a person's status or a shape's team."""

from collections.abc import Iterator
from contextlib import suppress
from hashlib import sha256
from typing import NamedTuple

from ridgemesh.backbone.serialization import pack_value, unpack_value
from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.incident.search.records import clean_line, get_incident_log, log_records
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import UNIX_TIME_S_MAX
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.versioned import read_record, read_records
from ridgemesh.messaging.versioned.core import VersionedRecord, create_constant
from ridgemesh.messaging.versioned.kinds import RecordKind

VOICE_KIND = "voice"
SHAPE_KIND = "shape"

_ID_BYTES = 8
_PARTY_LENGTH_MAX = 60
_TEXT_LENGTH_MAX = 500
_CLOCK_TOLERANCE_S = 60


class LogLine(NamedTuple):
    """For a status, `kind` is that status, `sender` a call sign, `recipient` a name and `text` a contact.

    For a shape, `sender` is its name, `text` its description, and `team` is empty if it was unassigned.
    """

    time_s: float
    kind: str
    sender: str
    recipient: str
    text: str
    logged_by: str
    team: str = ""


def create_line_record(context: MessagingContext, line: LogLine, key: str | None = None) -> VersionedRecord:
    """A repeated idempotency `key` gives the same record."""
    own = context.get_member(context.short_address)
    line = line._replace(time_s=float(line.time_s), logged_by=own.call_sign if own else "")
    record_key = sha256(key.encode()).digest()[:_ID_BYTES] if key else context.random.randbytes(_ID_BYTES)
    return VersionedRecord(RecordKind.LOG_LINE, record_key, {0: create_constant(pack_value(list(line)))})


def log_voice_traffic(
    context: MessagingContext, sender: str, recipient: str, text: str, time_s: float | None, key: str | None
) -> LogLine:
    log, utc_s = get_incident_log(context, "log voice traffic"), context.get_utc_s()
    if time_s is not None and not 0 <= time_s <= utc_s + _CLOCK_TOLERANCE_S:
        raise InputError("the time of a voice message must be in the past")
    line = LogLine(
        utc_s if time_s is None else time_s,
        VOICE_KIND,
        clean_line("sender", sender, _PARTY_LENGTH_MAX, may_be_empty=False),
        clean_line("recipient", recipient, _PARTY_LENGTH_MAX),
        clean_line("text", text, _TEXT_LENGTH_MAX, may_be_empty=False),
        "",
    )
    record = create_line_record(context, line, key)
    if not (saved := read_record(context.store, record.kind, record.key)).fields:
        log_records(log, [[saved := record]])
    return next(_parse_line(saved))


def list_lines(store: MessageStore) -> list[LogLine]:
    """Return all lines, oldest first."""
    return sorted(
        line for record in read_records(store, RecordKind.LOG_LINE).values() for line in _parse_line(record)
    )


def _parse_line(record: VersionedRecord) -> Iterator[LogLine]:
    with suppress(MalformedPacketError):
        match unpack_value(record.get_bytes(0)):
            case [float(time_s), str(kind), str(sender), str(recipient), str(text), str(author), *rest]:
                if 0 <= time_s < UNIX_TIME_S_MAX:
                    yield LogLine(time_s, kind, sender, recipient, text, author, *map(str, rest[:1]))
