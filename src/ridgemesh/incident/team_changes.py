"""How a coordinator forms, changes and disbands a team of the day. Each change is a notice to its members."""

import zlib
from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import replace

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.core.sizes import NOTICE_ID_BYTES
from ridgemesh.crypto.roster import Member, Role, check_name_size
from ridgemesh.incident.assignments import (
    VERSION_BYTES,
    Assignment,
    decode_members,
    encode_members,
    encode_version,
    find_own_notice,
    list_assigned_members,
    read_assignments,
    read_reported_ids,
)
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    MessageStatus,
    Notice,
    NoticeKind,
    OutboxMessage,
    get_notice,
)
from ridgemesh.messaging.store.conversations import get_steady_time_s
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies
from ridgemesh.messaging.store.teams import get_newest_team_notice_id, list_failed_departures

TEAM_SIZE_MAX = 50
ASSIGNMENT_BYTES_MAX = 1000
TEAM_EXPIRY_S = 12 * 3600


def find_newest_assignment(assignments: Mapping[bytes, Assignment], team: str) -> Assignment | None:
    """After concurrent changes at two coordinators, members of one team can hold different versions."""
    candidates = (assignment for assignment in assignments.values() if assignment.notice.team == team)
    return max(candidates, key=lambda a: (not a.is_text_superseded, a.notice.notice_id), default=None)


def get_assignment_status(assignments: Mapping[bytes, Assignment], member: Member) -> str | None:
    """Return the state of the notice to `member`, or "outdated" if its team has since changed."""
    notice, message, is_outdated, _ = assignments.get(member.address, (None, None, False, False))
    if notice is None or not isinstance(message, OutboxMessage):
        return None
    newest = find_newest_assignment(assignments, notice.team)
    if is_outdated or (newest and newest.notice.text != notice.text):
        return "outdated"
    return MessageStatus.DELIVERED if message.proof else message.status


class TeamService:
    def __init__(self, messenger: Messenger) -> None:
        self._messenger = messenger
        self._context = messenger.context

    def save_team(
        self, name: str, addresses: Collection[bytes] | None, text: str | None, now_s: float
    ) -> None:
        """Give the team `name` the members `addresses` and the assignment `text`. None keeps the present one.

        Only members whose last notice differs or has failed get a new one, so a repeated call sends nothing.
        """
        self._check_role()
        check_name_size("team", name)
        if not (name and name.isprintable()):
            raise InputError(f"team name {name!r} is blank or has a control character")
        if text is not None and len(text.encode()) > ASSIGNMENT_BYTES_MAX:
            raise InputError(f"assignment has {len(text.encode())} bytes, exceeding {ASSIGNMENT_BYTES_MAX}")
        previous_members = self._list_members(name)
        members = previous_members if addresses is None else list(map(self._get_handheld, set(addresses)))
        if not 0 < len(members) <= TEAM_SIZE_MAX:
            raise InputError(
                f"team {name!r} would have {len(members)} members, expected 1 to {TEAM_SIZE_MAX}"
            )
        assignments, kept_addresses = read_assignments(self._context), {member.address for member in members}
        source_teams = {assignments[address].notice.team for address in kept_addresses & assignments.keys()}
        has_other_members = kept_addresses != {member.address for member in previous_members}
        with self._messenger.fanout.open_transaction():
            self._notify_members(name, members, text, has_other_members, now_s)
            self._notify_departure(
                name, [m for m in previous_members if m.address not in kept_addresses], now_s
            )
            for team in sorted(source_teams - {name}):
                if find_newest_assignment(read_assignments(self._context), team):
                    self._send_member_list(assignments, team, self._list_members(team), now_s)

    def disband_team(self, name: str, now_s: float) -> None:
        """Return the members of the team of the day `name` to their teams in the roster."""
        self._check_role()
        is_present = find_newest_assignment(read_assignments(self._context), name) is not None
        if not (is_present or self._list_failed_departures(name)):
            raise NotFoundError(f"{name!r:.80} is not a team of the day")
        self._notify_departure(name, self._list_members(name) if is_present else [], now_s)

    def renumber_members(self, now_s: float) -> None:
        """Send the member list again to each team in which a roster merge has changed a short address."""
        context = self._context
        assignments = read_assignments(context)
        teams = {
            a.notice.team for key, a in assignments.items() if key not in decode_members(context, a.notice)
        }
        if not teams or context.is_own_device_revoked():
            return
        with self._messenger.fanout.open_transaction():
            for team in sorted(teams):
                self._send_member_list(assignments, team, self._list_members(team), now_s)

    def report_newer_assignment(self, notice: Notice, now_s: float) -> None:
        """At a handheld, tell `command` which notice prevails, once for each received `notice`."""
        context = self._context
        own_message = find_own_notice(context)
        received = list_received_copies(context.store, NoticeKind.TEAM, notice.notice_id)
        if not (own_message and any(map(context.is_from_coordinator, received))):
            return
        own = get_notice(own_message)
        reports = list_sent_copies(context.store, NoticeKind.TEAM, own.notice_id)
        if replace(notice, notice_id=own.notice_id) != own and all(
            report.status is MessageStatus.FAILED
            or get_steady_time_s(report) < get_steady_time_s(received[0])
            for report in reports
        ):
            self._send_notice([COMMAND_RECIPIENT], own, now_s)

    def _check_role(self) -> None:
        if self._context.incident_log is None:
            raise InputError("only a coordinator can change teams")

    def _list_members(self, team: str) -> list[Member]:
        members = list_assigned_members(self._context)
        return [member for member in members if member.team == team and member.role is Role.HANDHELD]

    def _get_handheld(self, address: bytes) -> Member:
        member = self._context.find_member(address)
        if member is None or member.role is not Role.HANDHELD:
            name = repr(member.call_sign) if member else address.hex()
            raise InputError(f"team member {name} is not a handheld in the roster, or is revoked")
        return member

    def _notify_members(
        self, team: str, members: list[Member], text: str | None, has_other_members: bool, now_s: float
    ) -> None:
        assignments = read_assignments(self._context)
        newest = find_newest_assignment(assignments, team)
        is_list_change = has_other_members and text is None
        if text is None:
            text = newest.notice.text if newest else ""
        notice = Notice(NoticeKind.TEAM, self._draw_id(), text, team=team, members=encode_members(members))
        if is_list_change:
            self._send_member_list(assignments, team, members, now_s)
            recipients = [
                member.address
                for member in members
                if member.address not in assignments or assignments[member.address].notice.team != team
            ]
        else:
            recipients = [
                member.address
                for member in members
                if get_assignment_status(assignments, member) in (None, MessageStatus.FAILED, "outdated")
                or replace(assignments[member.address].notice, notice_id=notice.notice_id) != notice
            ]
        self._send_notice(recipients, notice, now_s)

    def _send_member_list(
        self, assignments: Mapping[bytes, Assignment], team: str, members: list[Member], now_s: float
    ) -> None:
        """Send `members` and the present text of `team` to those of them that `assignments` has in it.

        Each id closely follows the member's last one, so a later change prevails even if this log lacks it.
        The step depends on the list, so that two coordinators' different lists get different ids.
        """
        newest, encoded_members = find_newest_assignment(assignments, team), encode_members(members)
        id_step = 1 + zlib.crc32(encoded_members) % 256
        recipients: defaultdict[Notice, list[bytes]] = defaultdict(list)
        for member in members:
            if newest and (own := assignments.get(member.address)) and own.notice.team == team:
                last_id = own.notice.notice_id
                if own.notice.text != newest.notice.text:
                    last_id = max(last_id, newest.notice.notice_id)
                number = min(int.from_bytes(last_id) + id_step, 256**NOTICE_ID_BYTES - 1)
                notice_id = number.to_bytes(NOTICE_ID_BYTES)
                notice = replace(newest.notice, notice_id=notice_id, members=encoded_members)
                recipients[notice].append(member.address)
        for notice, addresses in recipients.items():
            self._send_notice(addresses, notice, now_s)

    def _notify_departure(self, team: str, members: list[Member], now_s: float) -> None:
        addresses = dict.fromkeys([member.address for member in members] + self._list_failed_departures(team))
        self._send_notice(list(addresses), Notice(NoticeKind.TEAM, self._draw_id()), now_s)

    def _list_failed_departures(self, team: str) -> list[bytes]:
        return list(filter(self._context.find_member, list_failed_departures(self._context.store, team)))

    def _send_notice(self, recipients: list[bytes], notice: Notice, now_s: float) -> None:
        self._messenger.send_notice(recipients, notice, now_s, TEAM_EXPIRY_S, False, is_shared=True)

    def _draw_id(self) -> bytes:
        """The version is the Unix time, unless a known notice has a later one, as after a clock error."""
        context = self._context
        newest_id = max([get_newest_team_notice_id(context.store), *read_reported_ids(context).values()])
        version = max(context.get_utc_s(), int.from_bytes(newest_id[:VERSION_BYTES]) + 1)
        return encode_version(version) + context.random.randbytes(NOTICE_ID_BYTES - VERSION_BYTES)
