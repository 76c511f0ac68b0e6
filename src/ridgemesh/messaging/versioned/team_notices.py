"""The notice that carries a `MEMBER` record and the `TEAM` record that it names."""

from collections.abc import Sequence
from zlib import crc32

from ridgemesh.crypto.roster_format import NAME_BYTES_MAX
from ridgemesh.messaging.model import Notice, NoticeKind
from ridgemesh.messaging.versioned.codec import encode_records
from ridgemesh.messaging.versioned.core import SHARED_WRITER, WRITER_BYTES, Value, VersionedRecord
from ridgemesh.messaging.versioned.kinds import (
    NOTICE_SEQUENCE_BYTES,
    OWN_KEY,
    MemberField,
    RecordKind,
    TeamField,
)

_UNVERSIONED_LIST_WRITER = (1).to_bytes(WRITER_BYTES)


def create_team_notice(member: VersionedRecord, team: VersionedRecord) -> Notice:
    """Return the notice that carries the record `member`, and `team` if that is the member's team."""
    records = [member._replace(key=OWN_KEY), *([team] if member.get_text(MemberField.TEAM) else [])]
    notice = describe_team(encode_records(records), records)
    assert notice is not None
    return notice


def describe_team(data: bytes, records: Sequence[VersionedRecord]) -> Notice | None:
    """`records` start with that of the member, and `data` is their encoding."""
    member, name = records[0], records[0].get_text(MemberField.TEAM)
    unknown = VersionedRecord(RecordKind.TEAM, name.encode())
    team = next((record for record in records if name and record[:2] == unknown[:2]), unknown)
    if len(team.key) > NAME_BYTES_MAX:
        return None
    text, members = team.get_text(TeamField.ASSIGNMENT), team.get_bytes(TeamField.MEMBERS)
    sequence = max([member.get_sequence(), *(v.sequence for v in team.get_values(TeamField.ASSIGNMENT))])
    notice_id = min(sequence, 256**NOTICE_SEQUENCE_BYTES - 1).to_bytes(NOTICE_SEQUENCE_BYTES)
    notice_id += crc32(team.key + members).to_bytes(4)[:2]
    members = members[: len(members) // 2 * 2]
    return Notice(NoticeKind.TEAM, notice_id, text, team=name, members=members, records=data)


def convert_unversioned_notice(notice: Notice) -> tuple[VersionedRecord, ...]:
    """Up to schema 7, the ids of team notices were a total order. They become the sequences of one writer."""
    version = ((SHARED_WRITER, int.from_bytes(notice.notice_id[:NOTICE_SEQUENCE_BYTES])),)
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
