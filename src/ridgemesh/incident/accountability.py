"""When each member and each present team was last heard."""

import math
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, Role
from ridgemesh.incident.assignments import list_other_assigned_members
from ridgemesh.incident.search.people import PersonStatus, read_people
from ridgemesh.incident.team_status import (
    INACTIVE_AFTER_S,
    TeamState,
    TeamStatus,
    list_callout_times_s,
    list_last_contacts,
    list_team_statuses,
)
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.store.groups import list_declining_members

_DEPARTURE_S_MAX = 2 * 3600  # A handheld may transmit for this long after its person signs out.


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
        self.people = read_people(context.store) if context.incident_log else {}
        self._declined_times_s = list_declining_members(context.store, self._utc_s - INACTIVE_AFTER_S)
        if any(person.status is not PersonStatus.SIGNED_OUT for person in self.people.values()):
            self._callout_times_s = {}  # A handheld without a signed-in person is not in use.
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

    def list_overdue_people(self) -> list[tuple[bytes, str, float]]:
        """Return the address, name and last contact time of each person in the field who is overdue."""
        silences = ((a, p.name, self._get_silence_start_s(a)) for a, p in self.people.items() if p.is_out)
        return sorted(item for item in silences if self._utc_s - item[2] > self._overdue_after_s)

    def _compute_state(self, member: Member, has_sos: bool) -> TeamState | None:
        if member.role is not Role.HANDHELD:
            return None
        state = self._compute_status([member]).state
        return TeamState.OVERDUE if has_sos and state is not TeamState.ACTIVE else state

    def _compute_status(self, members: list[Member]) -> TeamStatus:
        """Derive the state from the members in the field, or else from those not accounted for."""
        (team,) = self._list_statuses(members)
        times_s = [self._get_silence_start_s(m.address) for m in members if self._is_out(m.address)]
        if times_s:
            is_overdue = self._utc_s - max(times_s) > self._overdue_after_s
            return team._replace(state=TeamState.OVERDUE if is_overdue else TeamState.ACTIVE)
        others = [member for member in members if not self._is_accounted_for(member.address)]
        if team.state is TeamState.ACTIVE or len(others) == len(members):
            return team
        return team._replace(state=self._list_statuses(others)[0].state if others else TeamState.INACTIVE)

    def _list_statuses(self, members: list[Member]) -> list[TeamStatus]:
        return list_team_statuses(
            members, self._contacts, self._utc_s, self._overdue_after_s, self._callout_times_s
        )

    def _is_out(self, address: bytes) -> bool:
        return address in self.people and self.people[address].is_out

    def _is_accounted_for(self, address: bytes) -> bool:
        """Return whether a silence is expected: the person is at base, signed out, or declined a call-out.

        A handheld that transmits `_DEPARTURE_S_MAX` after the sign-out or refusal may have another user.
        """
        person, contact = self.people.get(address), self._contacts.get(address)
        if person and person.status is PersonStatus.SIGNED_IN:
            return True
        left_at_s = max(
            person.changed_at_s if person else -math.inf, self._declined_times_s.get(address, -math.inf)
        )
        if contact is None:
            return left_at_s > self._callout_times_s.get(address, -math.inf)
        return contact.heard_at_s < left_at_s + _DEPARTURE_S_MAX

    def _get_silence_start_s(self, address: bytes) -> float:
        """Return the time of the last contact, or of a coordinator's later change of the status."""
        person, contact = self.people[address], self._contacts.get(address)
        changed_at_s = (
            0 if person.is_self_reported or person.changed_at_s > self._utc_s + 60 else person.changed_at_s
        )
        return max(changed_at_s, contact.heard_at_s if contact else 0)
