"""The person assigned to each handheld, and that person's status."""

from collections.abc import Iterator, Sequence
from enum import StrEnum
from typing import NamedTuple

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Member, Role, Roster
from ridgemesh.incident.assignments import list_assigned_members
from ridgemesh.incident.search.radio_log import LogLine, create_line_record
from ridgemesh.incident.search.records import clean_line, get_incident_log, log_records, write_fields
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    UNIX_TIME_S_MAX,
    OutboxMessage,
    PayloadType,
    TypedPayload,
    get_notice,
)
from ridgemesh.messaging.store.groups import find_last_sent_callout
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.payloads import list_received_payloads
from ridgemesh.messaging.store.versioned import merge_record, read_held_records, read_record, read_records
from ridgemesh.messaging.versioned.codec import encode_records
from ridgemesh.messaging.versioned.core import AUTHOR_PREFIX_BYTES, Data, Value, VersionedRecord, merge_values
from ridgemesh.messaging.versioned.kinds import OWN_KEY, PersonField, RecordKind
from ridgemesh.messaging.versioned.notices import list_records

ROLL_CALL_TEXT = "Roll call"

_TEXT_LENGTH_MAX = 80
_STATUS_COUNT_MAX = 8
_REPORT_EXPIRY_S = 12 * 3600


class PersonStatus(StrEnum):
    """The index of a status in this list is its stored value."""

    SIGNED_OUT = "signed_out"
    SIGNED_IN = "signed_in"  # At the command post.
    DEPLOYED = "deployed"
    RETURNING = "returning"


FIELD_STATUSES = PersonStatus.DEPLOYED, PersonStatus.RETURNING  # A handheld may report only these.


class Person(NamedTuple):
    name: str
    contact: str
    status: PersonStatus
    changed_at_s: float
    is_self_reported: bool = False
    earlier_roll_call_id: bytes = b""  # Answers to this roll call precede the person's sign-in.

    @property
    def is_out(self) -> bool:
        return self.status in FIELD_STATUSES


def read_people(store: MessageStore) -> dict[bytes, Person]:
    """Return each person by handheld address. A handheld stores its own person under `OWN_KEY`."""
    records, held = read_records(store, RecordKind.PERSON), read_held_records(store, RecordKind.PERSON)
    people = {}
    for address in {*records, *(holder for holder, key in held if key == OWN_KEY)}:
        record = records.get(address, VersionedRecord(RecordKind.PERSON, address))
        logged = record.get_values(PersonField.STATUS)
        if values := _merge_statuses(record, held.get((address, OWN_KEY))).get_values(PersonField.STATUS):
            texts = map(record.get_text, (PersonField.NAME, PersonField.CONTACT))
            people[address] = Person(
                next(texts),
                next(texts),
                *_parse_status(values[0]),
                values[0] not in logged,
                record.get_bytes(PersonField.EARLIER_ROLL_CALL),
            )
    return people


def change_people(
    context: MessagingContext,
    addresses: Sequence[bytes],
    status: PersonStatus | None,
    name: str | None = None,
    contact: str | None = None,
) -> None:
    """Set the fields that are not None. A vacant handheld requires `name`, and defaults to `SIGNED_IN`."""
    log, people = get_incident_log(context, "sign people in and out"), read_people(context.store)
    if len(addresses) != 1 and (name, contact) != (None, None):
        raise InputError(f"a name or contact is for one handheld, but {len(addresses)} are given")
    groups, roll_call = [], find_last_sent_callout(context.store, ROLL_CALL_TEXT)
    teams = {member.address: member.team for member in list_assigned_members(context)}
    for member in (_get_handheld(context, address) for address in dict.fromkeys(addresses)):
        before = people.get(member.address, Person("", "", PersonStatus.SIGNED_OUT, 0))
        person = _apply_change(member, before, status, name, contact)._replace(
            changed_at_s=context.get_utc_s()
        )
        data: dict[int, Data] = {PersonField.NAME: person.name, PersonField.CONTACT: person.contact or None}
        record = read_record(context.store, RecordKind.PERSON, member.address)
        record = _merge_statuses(
            record, read_record(context.store, RecordKind.PERSON, OWN_KEY, member.address)
        )
        if person.status is not before.status:
            data[PersonField.STATUS] = _encode_status(person.status, person.changed_at_s)
        if roll_call and (before.status is PersonStatus.SIGNED_OUT or before.name not in ("", person.name)):
            data[PersonField.EARLIER_ROLL_CALL] = get_notice(roll_call).notice_id
        if person[:3] != before[:3]:
            team = teams.get(member.address, member.team)
            line = LogLine(person.changed_at_s, person.status.value, member.call_sign, *person[:2], "", team)
            groups.append([write_fields(context, record, data), create_line_record(context, line)])
    log_records(log, groups)


def report_own_status(messenger: Messenger, status: PersonStatus, now_s: float) -> OutboxMessage:
    """Send `status`, one of `FIELD_STATUSES`, to `command`. Only a coordinator can set another status."""
    context = messenger.context
    if context.incident_log or status not in FIELD_STATUSES:
        raise InputError(f"only a handheld reports its own status, and only as {' or '.join(FIELD_STATUSES)}")
    data = {int(PersonField.STATUS): _encode_status(status, context.get_utc_s())}
    record = read_record(context.store, RecordKind.PERSON, OWN_KEY)
    record = record._replace(fields=write_fields(context, record, data).fields or record.fields)
    payload = TypedPayload(PayloadType.RECORDS, encode_records([record]))
    message = messenger.send_message(COMMAND_RECIPIENT, payload, now_s, expiry_s=_REPORT_EXPIRY_S)
    merge_record(context.store, record)
    return message


def generate_reported_lines(store: MessageStore, roster: Roster) -> Iterator[LogLine]:
    """Yield a line without a name for each status that a handheld has reported."""
    for message in list_received_payloads(store, PayloadType.RECORDS):
        member = roster.find_record(message.sender)
        for record in (r for r in list_records(message.content) if r.kind == RecordKind.PERSON):
            for status, _ in map(_parse_status, record.get_values(PersonField.STATUS)[:1]):
                if member and member.role is Role.HANDHELD and status in FIELD_STATUSES:
                    time_s = min(message.written_at_s, message.received_at_s)
                    yield LogLine(
                        time_s, status.value, member.call_sign, "", "", member.call_sign, member.team
                    )


def _apply_change(
    member: Member, before: Person, status: PersonStatus | None, name: str | None, contact: str | None
) -> Person:
    is_vacant = before.status is PersonStatus.SIGNED_OUT
    status = status or (PersonStatus.SIGNED_IN if is_vacant else before.status)
    name = before.name if name is None else clean_line("name", name, _TEXT_LENGTH_MAX, may_be_empty=False)
    if not name and is_vacant and status is not PersonStatus.SIGNED_OUT:
        raise InputError(f"nobody has signed in with {member.call_sign!r}; give the person's name")
    if before.is_out and before.name not in ("", name):
        raise InputError(
            f"{before.name!r} is still out with {member.call_sign!r}; sign that person out first"
        )
    if contact is None:
        contact = before.contact if name == before.name or not is_vacant else ""
    return Person(name, clean_line("contact", contact, _TEXT_LENGTH_MAX), status, 0)


def _get_handheld(context: MessagingContext, address: bytes) -> Member:
    """Return the handheld at `address`, even if revoked, because its person must still be signed out."""
    member = context.roster.find_record(address) if context.roster else None
    if member is None or member.role is not Role.HANDHELD:
        raise InputError(
            f"{repr(member.call_sign) if member else address.hex()} is not a handheld in the roster"
        )
    return member


def _merge_statuses(record: VersionedRecord, held: VersionedRecord | None) -> VersionedRecord:
    """Merge the self-reported statuses in `held`. They cannot supersede a coordinator's value."""
    reported = (
        Value(
            tuple(entry for entry in value.version if entry[0].startswith(record.key[:AUTHOR_PREFIX_BYTES])),
            value.data,
        )
        for value in (held.get_values(PersonField.STATUS) if held else ())
        if record.key.startswith(value.author_prefix) and _parse_status(value)[0] in FIELD_STATUSES
    )
    values = merge_values([*record.get_values(PersonField.STATUS), *reported])
    return record._replace(fields={**record.fields, PersonField.STATUS: values} if values else record.fields)


def _encode_status(status: PersonStatus, utc_s: float) -> int:
    return max(0, int(utc_s)) * _STATUS_COUNT_MAX + list(PersonStatus).index(status)


def _parse_status(value: Value) -> tuple[PersonStatus, float]:
    """Return the status and its Unix time. An unknown status is read as `DEPLOYED`."""
    time_s, index = divmod(value.data if isinstance(value.data, int) else -1, _STATUS_COUNT_MAX)
    return dict(enumerate(PersonStatus)).get(index, PersonStatus.DEPLOYED), min(
        max(time_s, 0), UNIX_TIME_S_MAX
    )
