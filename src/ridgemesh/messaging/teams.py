"""When each field team was last heard, and whether it is overdue."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from enum import StrEnum
from typing import NamedTuple

from ridgemesh.crypto.roster import Member, Role
from ridgemesh.messaging.context import MessagingContext

INACTIVE_AFTER_S = 72 * 3600  # A longer silence is attributed to the end of an incident.


class TeamState(StrEnum):
    OVERDUE = "overdue"
    ACTIVE = "active"
    INACTIVE = "inactive"


class TeamStatus(NamedTuple):
    name: str
    member_count: int
    heard_at_s: float | None
    state: TeamState


class LastContact(NamedTuple):
    heard_at_s: float  # When the sender's newest message was written, by this node's wall clock.
    confirmed_silence_s: float  # The time since the last reception that no single wall clock can inflate.


def list_last_contacts(context: MessagingContext) -> dict[bytes, LastContact]:
    """Return each sender's last contact. The steady clock confirms a silence, as do two wall clocks."""
    clock = context.clock
    recent_messages = (m for m in context.store.list_inbox(limit=20) if context.find_member(m.sender))
    confirmed_utc_s = next((min(m.created_at_s, m.received_at_s) for m in recent_messages), 0.0)
    rows = context.store.execute_statement(
        "SELECT address, heard_at_s, heard_offset_s, received_steady_s, received_by_s FROM contacts"
        " WHERE heard_at_s IS NOT NULL"
    )
    steady_s = clock.get_steady_s()
    return {
        address: LastContact(
            clock.convert_time_s(heard_at_s, offset_s),
            max(steady_s - received_steady_s, confirmed_utc_s - received_by_s),
        )
        for address, heard_at_s, offset_s, received_steady_s, received_by_s in rows
    }


def list_team_statuses(
    members: Iterable[Member], contacts: Mapping[bytes, LastContact], utc_s: float, overdue_after_s: float
) -> list[TeamStatus]:
    """Return the teams of handhelds by name. A handheld with no team is listed under its call sign."""
    teams: defaultdict[tuple[str, bool], list[bytes]] = defaultdict(list)
    for member in members:
        if member.role is Role.HANDHELD:
            teams[member.team or member.call_sign, not member.team].append(member.address)
    statuses = []
    for (name, _), addresses in sorted(teams.items()):
        team_contacts = [contacts[address] for address in addresses if address in contacts]
        heard_at_s = max((contact.heard_at_s for contact in team_contacts), default=None)
        if heard_at_s is None or all(c.confirmed_silence_s > INACTIVE_AFTER_S for c in team_contacts):
            state = TeamState.INACTIVE
        else:
            state = TeamState.OVERDUE if utc_s - heard_at_s > overdue_after_s else TeamState.ACTIVE
        statuses.append(TeamStatus(name, len(addresses), heard_at_s, state))
    return statuses
