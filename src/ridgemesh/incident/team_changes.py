"""How a coordinator forms, changes and disbands a team of the day.

A change writes only the fields that it alters, and sends each affected member its records.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator
from contextlib import contextmanager

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.crypto.roster import Member, Role, check_name_size
from ridgemesh.incident.assignments import (
    decode_members,
    encode_members,
    list_assigned_members,
    read_assignment,
    read_team,
    read_team_names,
)
from ridgemesh.incident.team_snapshot import OUTDATED, TeamSnapshot
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import COMMAND_RECIPIENT, DEFAULT_EXPIRY_S, MessageStatus, Notice, NoticeKind
from ridgemesh.messaging.store.conversations import get_steady_time_s
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies
from ridgemesh.messaging.store.versioned import merge_record, read_record
from ridgemesh.messaging.versioned.core import Data, VersionedRecord, merge_values
from ridgemesh.messaging.versioned.kinds import MemberField, RecordKind, TeamField
from ridgemesh.messaging.versioned.team_notices import create_team_notice

TEAM_SIZE_MAX = 50
ASSIGNMENT_BYTES_MAX = 1000
TEAM_EXPIRY_S = DEFAULT_EXPIRY_S


class _Change:
    """The writes of one request, which share a sequence number, and the members to notify."""

    def __init__(self, context: MessagingContext) -> None:
        self.before = TeamSnapshot(context)
        self.recipients: set[bytes] = set()
        self._context = context
        self._sequence = self.before.get_next_sequence()

    def write_member(self, address: bytes, field: MemberField, data: Data) -> None:
        self._write_field(read_record(self._context.store, RecordKind.MEMBER, address), field, data)
        self.recipients.add(address)

    def write_team(self, name: str, field: TeamField, data: Data, members: list[Member]) -> None:
        self._write_field(read_team(self._context, name), field, data)
        self.recipients.update(member.address for member in members)

    def repair_team(self, name: str, members: list[Member], text: str) -> None:
        """Rewrite each conflicting field, and send the records to each member that lacks them."""
        held = {member.address: self.before.get_held_assignment(member.address, name) for member in members}
        for address, assignment in held.items():
            if self.before.get_status(address) in (MessageStatus.FAILED, OUTDATED):
                self.recipients.add(address)
            if _is_disputed(self.before.members[address], [assignment.member], MemberField.TEAM, name):
                self.write_member(address, MemberField.TEAM, name)
        team, held_teams = read_team(self._context, name), [assignment.team for assignment in held.values()]
        for field, data in (TeamField.MEMBERS, encode_members(members)), (TeamField.ASSIGNMENT, text):
            if _is_disputed(team, held_teams, field, data):
                self.write_team(name, field, data, members)

    def _write_field(self, record: VersionedRecord, field: int, data: Data) -> None:
        context = self._context
        merge_record(context.store, record.write(field, data, context.get_writer(), self._sequence))


def _is_disputed(record: VersionedRecord, held: list[VersionedRecord], field: int, data: Data) -> bool:
    """Return whether `field` differs from `data` in `record`, or in a later value of `held`."""
    own = record.get_values(field)
    values = merge_values(value for other in (record, *held) for value in other.get_values(field))
    return not own or {value.data for value in (*own, values[0])} != {data}


class TeamService:
    def __init__(self, messenger: Messenger) -> None:
        self._messenger = messenger
        self._context = messenger.context

    def save_team(
        self, name: str, addresses: Collection[bytes] | None, text: str | None, now_s: float
    ) -> None:
        """Give the team `name` the members `addresses` and the assignment `text`. None keeps the present one.

        A repeated call sends only to the members that are failed or outdated, and settles concurrent values.
        """
        self._check_role()
        check_name_size("team", name)
        if not (name and name.isprintable()):
            raise InputError(f"team name {name!r} is blank or has a control character")
        if text is not None and len(text.encode()) > ASSIGNMENT_BYTES_MAX:
            raise InputError(f"assignment has {len(text.encode())} bytes, exceeding {ASSIGNMENT_BYTES_MAX}")
        members = self._list_members(name) if addresses is None else [*map(self._get_handheld, {*addresses})]
        if not 0 < len(members) <= TEAM_SIZE_MAX:
            raise InputError(
                f"team {name!r} would have {len(members)} members, expected 1 to {TEAM_SIZE_MAX}"
            )
        with self._open_change(name, now_s) as change:
            before, kept = change.before, {member.address for member in members}
            previous = before.addresses[name]
            team = read_team(self._context, name)
            present_text = team.get_text(TeamField.ASSIGNMENT)
            # An order lists all its members, so it also supersedes an earlier, concurrent release.
            is_order = not previous or (text is not None and (text, kept) != (present_text, previous))
            if is_order:
                change.write_team(name, TeamField.ASSIGNMENT, text or "", members)
            if kept != previous or team.get_bytes(TeamField.MEMBERS) != encode_members(members):
                change.write_team(name, TeamField.MEMBERS, encode_members(members), members)
            if kept == previous and not is_order:
                change.repair_team(name, members, present_text)
            for address in kept if is_order else kept - previous:
                change.write_member(address, MemberField.TEAM, name)
            for address in {*previous, *before.list_failed_releases(name)} - kept:
                change.write_member(address, MemberField.TEAM, "")
            for source in {before.names.get(address, name) for address in kept} - {name}:
                self._update_member_list(change, source)

    def disband_team(self, name: str, now_s: float) -> None:
        """Return the members of the team of the day `name` to their teams in the roster."""
        self._check_role()
        with self._open_change(name, now_s) as change:
            addresses = [*change.before.addresses[name], *change.before.list_failed_releases(name)]
            if not addresses:
                raise NotFoundError(f"{name!r:.80} is not a team of the day")
            for address in addresses:
                change.write_member(address, MemberField.TEAM, "")

    def renumber_members(self, now_s: float) -> None:
        """Send the member list again to each team in which a short address has changed its holder.

        A roster merge can do that to any member, and a key replacement frees a certified member's address.
        """
        context, roster = self._context, self._context.roster
        if not (roster and (roster.get_last_merge_number() or roster.key_epoch)):
            return
        names = read_team_names(context)
        for name in () if context.is_own_device_revoked() else sorted(set(names.values())):
            listed = decode_members(context, read_team(context, name).get_bytes(TeamField.MEMBERS))
            assigned = {address for address in names if names[address] == name}
            others = filter(None, map(context.find_member, {*listed} - assigned))
            is_renumbered = roster.get_last_merge_number() and not assigned.issubset(listed)
            if is_renumbered or any(other.short_address > len(roster) for other in others):
                with self._open_change(name, now_s) as change:
                    self._update_member_list(change, name)

    def report_newer_assignment(self, notice: Notice, now_s: float) -> None:
        """Send a handheld's records to `command`, once for each `notice` that they supersede."""
        store = self._context.store
        own = create_team_notice(*read_assignment(self._context))
        copies = list_received_copies(store, NoticeKind.TEAM, notice.notice_id)
        times_s = [
            get_steady_time_s(c) for c in copies if c.sender == COMMAND_RECIPIENT and c.content == notice
        ]
        if not times_s or (own.team, own.members, own.text) == (notice.team, notice.members, notice.text):
            return
        if all(
            report.status is MessageStatus.FAILED or get_steady_time_s(report) < times_s[-1]
            for report in list_sent_copies(store, NoticeKind.TEAM, own.notice_id)
        ):
            self._send_notice([COMMAND_RECIPIENT], own, now_s)

    @contextmanager
    def _open_change(self, name: str, now_s: float) -> Iterator[_Change]:
        """Commit the enclosed writes to the team `name` together with their notices."""
        context = self._context
        with self._messenger.fanout.open_transaction():
            yield (change := _Change(context))
            self._update_displaced_members(change, name)
            recipients: defaultdict[Notice, list[bytes]] = defaultdict(list)
            for address in sorted(change.recipients):
                recipients[create_team_notice(*read_assignment(context, address))].append(address)
            for notice in sorted(recipients, key=lambda notice: (notice.team != name, notice.team)):
                self._send_notice(recipients[notice], notice, now_s)

    def _update_displaced_members(self, change: _Change, name: str) -> None:
        """Set `IS_DISPLACED` for each handheld whose roster team is replaced by a team of the day."""
        names = read_team_names(self._context)
        present_names = set(names.values())
        changed_names = {name, *change.before.names.values()} - (present_names - {name})
        for member in self._context.list_other_members():
            is_affected = member.team in changed_names or member.address in change.recipients
            if is_affected and member.role is Role.HANDHELD and member.address not in names:
                record = read_record(self._context.store, RecordKind.MEMBER, member.address)
                is_displaced = member.team in present_names
                if bool(record.get_data(MemberField.IS_DISPLACED)) != is_displaced:
                    change.write_member(member.address, MemberField.IS_DISPLACED, int(is_displaced))

    def _update_member_list(self, change: _Change, name: str) -> None:
        if name in read_team_names(self._context).values():
            members = self._list_members(name)
            change.write_team(name, TeamField.MEMBERS, encode_members(members), members)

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

    def _send_notice(self, recipients: list[bytes], notice: Notice, now_s: float) -> None:
        self._messenger.send_notice(recipients, notice, now_s, TEAM_EXPIRY_S, False, is_shared=True)
