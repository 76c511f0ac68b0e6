"""When each member and each present team was last heard."""

from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, Role
from ridgemesh.incident.assignments import list_other_assigned_members
from ridgemesh.incident.team_status import (
    TeamState,
    TeamStatus,
    list_callout_times_s,
    list_last_contacts,
    list_team_statuses,
)
from ridgemesh.messaging.context import MessagingContext


class MemberStatus(NamedTuple):
    member: Member
    heard_at_s: float | None
    state: TeamState | None  # As a team of one. None for a coordinator.
    has_sos: bool


class Accountability:
    """A snapshot. `sos_senders` are the addresses whose SOS has not ended."""

    def __init__(
        self, context: MessagingContext, overdue_after_s: float, sos_senders: Collection[bytes]
    ) -> None:
        self._contacts = list_last_contacts(context)
        self._callout_times_s = list_callout_times_s(context)
        self._utc_s = context.get_utc_s()
        self._overdue_after_s = overdue_after_s
        self.members = [
            MemberStatus(
                member,
                self._contacts[member.address].heard_at_s if member.address in self._contacts else None,
                self._compute_state(member, member.address in sos_senders),
                member.address in sos_senders,
            )
            for member in list_other_assigned_members(context)
            if member.role in MEMBER_ENDPOINT_ROLES
        ]

    def list_teams(self) -> list[tuple[TeamStatus, list[MemberStatus]]]:
        """Return the teams by name. One is overdue while a member with an SOS is, whoever else reports."""
        groups: defaultdict[tuple[str, bool], list[MemberStatus]] = defaultdict(list)
        for status in self.members:
            if status.state:
                groups[status.member.team or status.member.call_sign, not status.member.team].append(status)
        teams = []
        for _, statuses in sorted(groups.items()):
            team = self._compute_status([status.member for status in statuses])
            if any(status.has_sos and status.state is TeamState.OVERDUE for status in statuses):
                team = team._replace(state=TeamState.OVERDUE)
            teams.append((team, statuses))
        return teams

    def _compute_state(self, member: Member, has_sos: bool) -> TeamState | None:
        if member.role is not Role.HANDHELD:
            return None
        state = self._compute_status([member]).state
        return TeamState.OVERDUE if has_sos and state is not TeamState.ACTIVE else state

    def _compute_status(self, members: list[Member]) -> TeamStatus:
        return list_team_statuses(
            members, self._contacts, self._utc_s, self._overdue_after_s, self._callout_times_s
        )[0]
