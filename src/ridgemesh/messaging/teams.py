"""When each field team was last heard, and whether it is overdue."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from enum import StrEnum
from typing import NamedTuple

from ridgemesh.crypto.roster import Member, Role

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


def list_team_statuses(
    members: Iterable[Member], heard_times_s: Mapping[bytes, float], utc_s: float, overdue_after_s: float
) -> list[TeamStatus]:
    """Return the teams of handhelds by name. A handheld with no team is listed under its call sign."""
    teams: defaultdict[tuple[str, bool], list[bytes]] = defaultdict(list)
    for member in members:
        if member.role is Role.HANDHELD:
            teams[member.team or member.call_sign, not member.team].append(member.address)
    statuses = []
    for (name, _), addresses in sorted(teams.items()):
        heard_at_s = max(
            (heard_times_s[address] for address in addresses if address in heard_times_s), default=None
        )
        if heard_at_s is None or utc_s - heard_at_s > INACTIVE_AFTER_S:
            state = TeamState.INACTIVE
        else:
            state = TeamState.OVERDUE if utc_s - heard_at_s > overdue_after_s else TeamState.ACTIVE
        statuses.append(TeamStatus(name, len(addresses), heard_at_s, state))
    return statuses
