"""Teams of the day, as the `MEMBER` and `TEAM` records state them. A handheld knows only its own team."""

import math
import struct
from typing import NamedTuple

from ridgemesh.crypto.roster import Member, Role
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import get_notice
from ridgemesh.messaging.store.teams import list_member_team_notices
from ridgemesh.messaging.store.versioned import read_held_records, read_record, read_records
from ridgemesh.messaging.versioned.core import Data, Value, VersionedRecord
from ridgemesh.messaging.versioned.kinds import OWN_KEY, MemberField, RecordKind, TeamField

_SHORT_ADDRESS = struct.Struct(">H")


class Assignment(NamedTuple):
    """The two records from which a member's team, teammates and assignment follow."""

    member: VersionedRecord
    team: VersionedRecord

    @property
    def name(self) -> str:
        return self.member.get_text(MemberField.TEAM)

    @property
    def text(self) -> str:
        return self.team.get_text(TeamField.ASSIGNMENT)

    def list_values(self) -> list[Value | None]:
        """Return the winning value of each field that the member needs."""
        fields = (
            [(self.team, f) for f in TeamField] if self.name else [(self.member, MemberField.IS_DISPLACED)]
        )
        return [next(iter(r.get_values(f)), None) for r, f in ((self.member, MemberField.TEAM), *fields)]

    def list_data(self) -> list[Data]:
        return [value.data or None if value else None for value in self.list_values()]

    def merge(self, records: tuple[VersionedRecord, ...]) -> "Assignment":
        """Return the state of a member that has also received `records`."""
        member, team = self
        for record in records:
            member = member.merge(record) if record[:2] == (RecordKind.MEMBER, OWN_KEY) else member
            team = team.merge(record) if record[:2] == team[:2] else team
        return Assignment(member, team)


def read_team(context: MessagingContext, name: str) -> VersionedRecord:
    return read_record(context.store, RecordKind.TEAM, name.encode())


def read_assignment(context: MessagingContext, key: bytes = OWN_KEY) -> Assignment:
    """At a coordinator, `key` is a member's address."""
    member = read_record(context.store, RecordKind.MEMBER, key)
    return Assignment(member, read_team(context, member.get_text(MemberField.TEAM)))


def encode_members(members: list[Member]) -> bytes:
    return b"".join(map(_SHORT_ADDRESS.pack, sorted(member.short_address for member in members)))


def decode_members(context: MessagingContext, data: bytes) -> list[bytes]:
    """Return the addresses that the present roster gives the members in `data`, without revoked ones."""
    data = data[: len(data) // 2 * 2]
    members = (context.get_member(address) for (address,) in _SHORT_ADDRESS.iter_unpack(data))
    return [member.address for member in members if member]


def read_team_names(context: MessagingContext) -> dict[bytes, str]:
    """Return the team of each member of a team of the day."""
    if context.incident_log is None:
        own = read_assignment(context)
        teammates = decode_members(context, own.team.get_bytes(TeamField.MEMBERS))
        return dict.fromkeys([context.identity.address, *teammates], own.name) if own.name else {}
    names, held = {}, read_held_records(context.store, RecordKind.MEMBER)
    for address, record in read_records(context.store, RecordKind.MEMBER).items():
        name = record.get_text(MemberField.TEAM)
        if not name and record.merge(held.get((address, OWN_KEY), record)).get_text(MemberField.TEAM):
            # The release was superseded by a value that this log lacks, so use the last notified team.
            notices = map(get_notice, reversed(list_member_team_notices(context.store, address)))
            name = next((notice.team for notice in notices if notice.team), "")
        if name and context.find_member(address):
            names[address] = name
    return names


def list_assigned_members(context: MessagingContext) -> list[Member]:
    """Return the members that are not revoked, this endpoint included, with their present `team`.

    A team of the day replaces the roster's team of the same name.
    """
    teams = read_team_names(context)
    replaced_teams = set(teams.values())
    if not teams and context.roster and read_assignment(context).member.get_data(MemberField.IS_DISPLACED):
        replaced_teams.add(context.roster.read_record(context.short_address).team)

    def assign_team(member: Member) -> Member:
        if member.role is Role.HANDHELD and (member.address in teams or member.team in replaced_teams):
            return member._replace(team=teams.get(member.address, ""))
        return member

    return [assign_team(member) for member in context.roster or () if not member.is_revoked]


def list_other_assigned_members(context: MessagingContext) -> list[Member]:
    members = list_assigned_members(context)
    return [member for member in members if member.short_address != context.short_address]


def list_teammates(context: MessagingContext) -> list[Member]:
    """Return the other members of this endpoint's present team."""
    members = {member.short_address: member for member in list_assigned_members(context)}
    own_member = members.pop(context.short_address, None)
    if own_member is None or not own_member.team:
        return []
    return [member for member in members.values() if member.team == own_member.team]


def list_possible_teams(
    context: MessagingContext, address: bytes, after_steady_s: float
) -> list[list[bytes]]:
    """At a coordinator, return each list of teammates that `address` may have had since `after_steady_s`.

    That member may be revoked, and may have missed any notice that it has not proven.
    """
    member = context.roster.find_record(address) if context.roster else None
    if member is None or member.role is not Role.HANDHELD:
        return []
    handhelds = (m for m in context.roster or () if m.role is Role.HANDHELD and not m.is_revoked)
    roster_team = [m.address for m in handhelds if member.team and m.team == member.team]
    teams = [roster_team]
    for message in list_member_team_notices(context.store, address):
        if (message.proven_at_s or math.inf) - message.clock_offset_s < after_steady_s:
            teams.clear()
        notice = get_notice(message)
        teams.append(decode_members(context, notice.members) if notice.team else roster_team)
    return [[other for other in team if other != address] for team in teams]
