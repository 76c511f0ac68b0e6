"""Teams of the day, as they follow from the saved `TEAM` notices.

A handheld belongs to the team of the newest notice that was addressed to it. A notice's id starts with a
version, so the result is the same for any order of arrival.
"""

import math
import struct
from collections import defaultdict
from typing import NamedTuple

from ridgemesh.crypto.roster import Member, Role
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    InboxMessage,
    Notice,
    NoticeKind,
    OutboxMessage,
    get_notice,
)
from ridgemesh.messaging.store.notices import list_received_copies
from ridgemesh.messaging.store.teams import (
    list_member_team_notices,
    list_received_team_notices,
    list_sent_team_notices,
    read_reported_notice_ids,
)

VERSION_BYTES = 4

_REPORTED_LEAD_S_MAX = 366 * 86_400  # So that a handheld cannot use up the versions.
_SHORT_ADDRESS = struct.Struct(">H")


class Assignment(NamedTuple):
    """`message` is the member's outbox entry at a coordinator, and the received message at a handheld."""

    notice: Notice
    message: InboxMessage | OutboxMessage
    is_outdated: bool = False  # The member has another list of teammates, or has reported a newer notice.
    is_text_superseded: bool = False  # Its author repeated the team's text without knowing of a later one.


def encode_members(members: list[Member]) -> bytes:
    return b"".join(map(_SHORT_ADDRESS.pack, sorted(member.short_address for member in members)))


def decode_members(context: MessagingContext, notice: Notice) -> list[bytes]:
    """Return the addresses that the present roster gives the members of `notice`, without revoked ones."""
    data = notice.members[: len(notice.members) // 2 * 2]
    members = (context.get_member(address) for (address,) in _SHORT_ADDRESS.iter_unpack(data))
    return [member.address for member in members if member]


def encode_version(version: float) -> bytes:
    return min(max(int(version), 0), 256**VERSION_BYTES - 1).to_bytes(VERSION_BYTES)


def read_reported_ids(context: MessagingContext) -> dict[bytes, bytes]:
    return read_reported_notice_ids(context.store, encode_version(context.get_utc_s() + _REPORTED_LEAD_S_MAX))


def read_assignments(context: MessagingContext) -> dict[bytes, Assignment]:
    """Return the assignment of each member of a team of the day. A handheld knows only its own team."""
    return _read_sent_assignments(context) if context.incident_log else _read_own_assignment(context)


def list_assigned_members(context: MessagingContext) -> list[Member]:
    """Return the members that are not revoked, this endpoint included, with their present `team`.

    A team of the day replaces the roster's team of the same name.
    """
    teams = {address: value.notice.team for address, value in read_assignments(context).items()}
    replaced_teams = set(teams.values())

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
        teams.append(decode_members(context, notice) if notice.team else roster_team)
    return [[other for other in team if other != address] for team in teams]


def _read_sent_assignments(context: MessagingContext) -> dict[bytes, Assignment]:
    reported_ids, assignments = read_reported_ids(context), {}
    messages = list_sent_team_notices(context.store)
    for address in sorted(reported_ids.keys() - {message.recipient for message in messages}):
        if unreleased := _find_unreleased_notice(context, address, reported_ids[address]):
            messages.append(unreleased)
    messages = [message for message in messages if context.find_member(message.recipient)]
    teams: defaultdict[str, set[bytes]] = defaultdict(set)
    for message in messages:
        teams[get_notice(message).team].add(message.recipient)
    current_notices = {
        n for n in set(map(get_notice, messages)) if {*decode_members(context, n)} == teams[n.team]
    }
    superseded_notices = _find_superseded_notices(context, {m.recipient: get_notice(m) for m in messages})
    for message in messages:
        notice = get_notice(message)
        is_replaced = reported_ids.get(message.recipient, b"") > notice.notice_id
        assignments[message.recipient] = Assignment(
            notice, message, is_replaced or notice not in current_notices, notice in superseded_notices
        )
    return assignments


def _find_superseded_notices(context: MessagingContext, notices: dict[bytes, Notice]) -> set[Notice]:
    """Return those that list a teammate whose own notice has a lower id and another text.

    The author would have sent the text to that teammate too, so the other text is a later one that it lacked.
    """
    return {
        notice
        for notice in set(notices.values())
        for address in decode_members(context, notice)
        if (other := notices.get(address))
        and other.team == notice.team
        and other.notice_id < notice.notice_id
        and other.text != notice.text
    }


def _find_unreleased_notice(
    context: MessagingContext, address: bytes, reported_id: bytes
) -> OutboxMessage | None:
    """Return the last notice that put `address` in a team, if it has ignored its release as older."""
    sent = list_member_team_notices(context.store, address)
    reports = list_received_copies(context.store, NoticeKind.TEAM, reported_id)
    is_in_team = any(report.sender == address and get_notice(report).team for report in reports)
    if is_in_team and sent and get_notice(sent[-1]).notice_id < reported_id:
        return next((message for message in reversed(sent) if get_notice(message).team), None)
    return None


def find_own_notice(context: MessagingContext) -> InboxMessage | None:
    """Return the newest team notice from a coordinator, which may release this member from its team."""
    for message in list_received_team_notices(context.store):
        sender = context.find_member(message.sender)
        if message.sender == COMMAND_RECIPIENT or (sender and sender.role is Role.COORDINATOR):
            return message if isinstance(message.content, Notice) else None
    return None


def _read_own_assignment(context: MessagingContext) -> dict[bytes, Assignment]:
    message = find_own_notice(context)
    if message is None or not (notice := get_notice(message)).team:
        return {}
    addresses = [context.identity.address, *decode_members(context, notice)]
    return dict.fromkeys(addresses, Assignment(notice, message))
