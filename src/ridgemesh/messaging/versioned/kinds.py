"""The kinds of record and their fields, and the notices that show a change of them in a conversation."""

from enum import IntEnum
from zlib import crc32

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.roster_format import NAME_BYTES_MAX
from ridgemesh.messaging.model import TEXT_BYTES_MAX, Content, Notice, NoticeKind, PayloadType, TypedPayload
from ridgemesh.messaging.versioned.codec import encode_records, parse_records
from ridgemesh.messaging.versioned.core import WRITER_BYTES, Value, VersionedRecord

OWN_KEY = b""  # The key of a `MEMBER` record in a message, and at the handheld: that message's handheld.
NOTICE_SEQUENCE_BYTES = 4  # A team notice's id starts with the sequence of its team or assignment.

_UNVERSIONED_WRITER, _UNVERSIONED_LIST_WRITER = bytes(WRITER_BYTES), (1).to_bytes(WRITER_BYTES)


class RecordKind(IntEnum):
    MEMBER = 1  # By address.
    TEAM = 2  # By name, in UTF-8.


class MemberField(IntEnum):
    TEAM = 0  # The name of its team of the day, or an empty text.
    IS_DISPLACED = 1  # 1 if a team of the day without this member has replaced its roster team.


class TeamField(IntEnum):
    MEMBERS = 0  # The two-byte short addresses that its members are told.
    ASSIGNMENT = 1


def create_team_notice(member: VersionedRecord, team: VersionedRecord) -> Notice:
    """Return the notice that carries the record `member`, and `team` if that is the member's team."""
    records = [member._replace(key=OWN_KEY), *([team] if member.get_text(MemberField.TEAM) else [])]
    return _describe_team(encode_records(records), member, team)


def describe_payload(payload: TypedPayload) -> Content:
    """Return the notice that shows `payload`, or else `payload` itself."""
    match _parse_payload(payload):
        case [VersionedRecord(RecordKind.MEMBER, b"") as member, *others]:
            name = member.get_text(MemberField.TEAM).encode()
            team = next(
                (r for r in others if r[:2] == (RecordKind.TEAM, name)),
                VersionedRecord(RecordKind.TEAM, name),
            )
            notice = _describe_team(payload.data, member, team)
            if len(name) <= NAME_BYTES_MAX and len(notice.text.encode()) <= TEXT_BYTES_MAX:
                return notice
    return payload


def _describe_team(data: bytes, member: VersionedRecord, team: VersionedRecord) -> Notice:
    name = member.get_text(MemberField.TEAM)
    team = team if name else VersionedRecord(RecordKind.TEAM, b"")
    text, members = team.get_text(TeamField.ASSIGNMENT), team.get_bytes(TeamField.MEMBERS)
    sequence = max([member.get_sequence(), *(v.sequence for v in team.get_values(TeamField.ASSIGNMENT))])
    notice_id = min(sequence, 256**NOTICE_SEQUENCE_BYTES - 1).to_bytes(NOTICE_SEQUENCE_BYTES)
    notice_id += crc32(name.encode() + members).to_bytes(4)[:2]
    members = members[: len(members) // 2 * 2]
    return Notice(NoticeKind.TEAM, notice_id, text, team=name, members=members, records=data)


def list_records(content: Content) -> tuple[VersionedRecord, ...]:
    """Return the records that a message with `content` carries."""
    match content:
        case TypedPayload():
            return _parse_payload(content)
        case Notice() if content.records:
            return parse_records(content.records)
        case Notice(kind=NoticeKind.TEAM):
            return _convert_unversioned_notice(content)
    return ()


def _parse_payload(payload: TypedPayload) -> tuple[VersionedRecord, ...]:
    """A payload that this release cannot read is still saved and proven."""
    try:
        return parse_records(payload.data) if payload.payload_type == PayloadType.RECORDS else ()
    except MalformedPacketError:
        return ()


def _convert_unversioned_notice(notice: Notice) -> tuple[VersionedRecord, ...]:
    """Up to schema 7, the ids of team notices were a total order. They become the sequences of one writer."""
    version = ((_UNVERSIONED_WRITER, int.from_bytes(notice.notice_id[:NOTICE_SEQUENCE_BYTES])),)
    member = VersionedRecord(RecordKind.MEMBER, OWN_KEY, {MemberField.TEAM: (Value(version, notice.team),)})
    # A change of members raised only the last bytes of an id.
    list_version = *version, (_UNVERSIONED_LIST_WRITER, int.from_bytes(notice.notice_id))
    fields: dict[int, tuple[Value, ...]] = {
        TeamField.MEMBERS: (Value(list_version, notice.members),),
        TeamField.ASSIGNMENT: (Value(version, notice.text),),
    }
    return (
        (member, VersionedRecord(RecordKind.TEAM, notice.team.encode(), fields)) if notice.team else (member,)
    )
