"""Selects the shapes that each handheld needs, and sends it the missing field values."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from ridgemesh.crypto.roster import Member, Role
from ridgemesh.incident.assignments import list_assigned_members
from ridgemesh.incident.search.shapes import COMMON_KINDS, Shape, list_shapes, parse_shape
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import MessageStatus, PayloadType, TypedPayload
from ridgemesh.messaging.store.payloads import list_pending_payloads
from ridgemesh.messaging.store.versioned import read_held_records, read_records
from ridgemesh.messaging.versioned.codec import encode_records
from ridgemesh.messaging.versioned.core import VersionedRecord
from ridgemesh.messaging.versioned.kinds import RecordKind, ShapeField
from ridgemesh.messaging.versioned.notices import list_records

RECORDS_EXPIRY_S = 24 * 3600

_BROADCAST_TIME_S = 60
_MESSAGE_BYTES_MAX = 400  # One window of fragments. A longer record is sent in a separate message.

_HeldRecords = dict[tuple[bytes, bytes], VersionedRecord]  # By holder and key.


def get_team_name(member: Member) -> str:
    """Return the team of `member`, or its call sign if it has no team."""
    return member.team or member.call_sign


def list_handhelds(context: MessagingContext) -> list[Member]:
    return [member for member in list_assigned_members(context) if member.role is Role.HANDHELD]


def list_visible_shapes(context: MessagingContext) -> list[Shape]:
    """Return the shapes to display. A handheld omits the stale shapes of its earlier teams."""
    shapes = list_shapes(context.store)
    if context.incident_log or not shapes:
        return shapes
    teams = [get_team_name(m) for m in list_handhelds(context) if m.short_address == context.short_address]
    return [shape for shape in shapes if shape.kind in COMMON_KINDS or shape.team in teams]


class FieldMaps:
    """A coordinator's shapes, compared with each handheld's proven and pending records."""

    def __init__(self, context: MessagingContext) -> None:
        self._records = read_records(context.store, RecordKind.SHAPE)
        self._members = list_handhelds(context) if self._records else []
        self._keys_by_team: defaultdict[str, set[bytes]] = defaultdict(set)
        self._common_keys = set()
        for key, shape in ((key, parse_shape(record)) for key, record in self._records.items()):
            if shape and shape.team:
                self._keys_by_team[shape.team].add(key)
            if shape and shape.kind in COMMON_KINDS:
                self._common_keys.add(key)
        self._proven = read_held_records(context.store, RecordKind.SHAPE)
        self._expected = dict(self._proven)
        for message in list_pending_payloads(context.store, PayloadType.RECORDS):
            for record in (r for r in list_records(message.content) if r.kind == RecordKind.SHAPE):
                key_pair = message.recipient, record.key
                self._expected[key_pair] = record.merge(self._expected.get(key_pair, record))
        self._held_keys: defaultdict[bytes, set[bytes]] = defaultdict(set)
        for address, key in self._expected:
            self._held_keys[address].add(key)

    def list_statuses(self) -> dict[str, list[tuple[Member, MessageStatus]]]:
        """Return, by the name of each assigned shape, whether each member of its team has it."""
        statuses = defaultdict(list)
        for member in self._members:
            for key in self._keys_by_team.get(get_team_name(member), ()):
                status = MessageStatus.FAILED
                for held, candidate in (
                    (self._expected, MessageStatus.PENDING),
                    (self._proven, MessageStatus.DELIVERED),
                ):
                    status = status if self._subtract_held(member, key, held, True).fields else candidate
                statuses[key.decode(errors="replace")].append((member, status))
        return statuses

    def list_needed_records(self, member: Member) -> list[VersionedRecord]:
        """Return every record that `member` needs, including those that it already has."""
        return [self._records[key] for key in sorted(self._list_needed_keys(member) | self._common_keys)]

    def send_updates(self, messenger: Messenger, now_s: float) -> None:
        """Send each handheld its missing values, starting with its team's shapes without their notes."""
        updates = {member: self._list_updates(member) for member in self._members}
        delayed_members = set[Member]()
        for is_first in True, False:
            groups: defaultdict[tuple[bytes, str], list[Member]] = defaultdict(list)
            for member, records in updates.items():
                parts = (self._select_fields(record, is_first) for record in records)
                for data in _generate_payloads(part for part in parts if part.fields):
                    groups[data, get_team_name(member)].append(member)
            for (data, _), members in groups.items():
                # Other traffic to the team would slow its broadcast, or cancel the further copies.
                delay_s = _BROADCAST_TIME_S * (not delayed_members.isdisjoint(members))
                payload = TypedPayload(PayloadType.RECORDS, data)
                if messenger.fanout.send_records(members, payload, RECORDS_EXPIRY_S, now_s, delay_s):
                    delayed_members.update(members)

    def _list_updates(self, member: Member) -> list[VersionedRecord]:
        needed_keys = self._list_needed_keys(member)
        return [
            self._subtract_held(member, key, self._expected, key in needed_keys or key in self._common_keys)
            for key in sorted((needed_keys | self._held_keys[member.address]) & self._records.keys())
        ]

    def _select_fields(self, record: VersionedRecord, is_first: bool) -> VersionedRecord:
        is_own = record.key not in self._common_keys
        return record._replace(
            fields={f: v for f, v in record.fields.items() if is_first == (is_own and f != ShapeField.NOTE)}
        )

    def _list_needed_keys(self, member: Member) -> set[bytes]:
        keys = self._keys_by_team.get(get_team_name(member), set())
        return keys | self._common_keys if keys else keys

    def _subtract_held(
        self, member: Member, key: bytes, held: _HeldRecords, is_needed: bool
    ) -> VersionedRecord:
        """Return the fields missing from `held`. Unless `is_needed`, only those that hide the shape."""
        record = self._records[key]
        known = held.get((member.address, key), VersionedRecord(record.kind, key))
        fields = {
            field: values for field, values in record.fields.items() if values != known.get_values(field)
        }
        if not is_needed and (shape := parse_shape(known)) and (shape.kind in COMMON_KINDS or shape.team):
            is_removed = not record.get_bytes(ShapeField.GEOMETRY)
            hiding_fields = (ShapeField.GEOMETRY,) if is_removed else (ShapeField.TEAM, ShapeField.KIND)
            is_shown = shape.kind in COMMON_KINDS or shape.team == get_team_name(member)
            return record._replace(
                fields={f: v for f, v in fields.items() if is_shown and f in hiding_fields}
            )
        return record._replace(fields=fields if is_needed else {})


def send_records(
    messenger: Messenger, recipient: bytes, records: Iterable[VersionedRecord], now_s: float
) -> None:
    """Send `records` from `command`, batched into messages of up to `_MESSAGE_BYTES_MAX`."""
    for data in _generate_payloads(records):
        payload = TypedPayload(PayloadType.RECORDS, data)
        messenger.send_message(recipient, payload, now_s, expiry_s=RECORDS_EXPIRY_S, is_private=False)


def _generate_payloads(records: Iterable[VersionedRecord]) -> Iterator[bytes]:
    group: list[VersionedRecord] = []
    for record in records:
        if group and len(encode_records([*group, record])) > _MESSAGE_BYTES_MAX:
            yield encode_records(group)
            group = []
        group.append(record)
    if group:
        yield encode_records(group)
