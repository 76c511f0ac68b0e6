"""When each field team was last heard, and whether it is overdue."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from enum import StrEnum
from typing import NamedTuple

from ridgemesh.crypto.roster import Member, Role
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.store.contacts import list_last_confirmations, list_last_receptions
from ridgemesh.messaging.store.groups import read_callout_times_s
from ridgemesh.messaging.store.logged_contacts import list_logged_contacts

INACTIVE_AFTER_S = 72 * 3600  # A longer silence is attributed to the end of an incident.

_TIME_TOLERANCE_S = 1.0  # A prompt message is recorded in both ways, and its inbox row says more.


class TeamState(StrEnum):
    OVERDUE = "overdue"
    ACTIVE = "active"
    CALLED_OUT = "called_out"  # It was inactive, and has not been heard since a call-out.
    INACTIVE = "inactive"


class TeamStatus(NamedTuple):
    name: str
    member_count: int
    heard_at_s: float | None
    state: TeamState


class LastContact(NamedTuple):
    # When the sender's newest message or proof arrived, by this node's wall clock.
    heard_at_s: float
    confirmed_silence_s: float  # The time since the last reception that no single wall clock can inflate.


def list_last_contacts(context: MessagingContext, address: bytes | None = None) -> dict[bytes, LastContact]:
    """Return the last contact of each sender, or only that of `address`.

    The steady clock confirms a silence, as do two wall clocks.
    """
    clock = context.clock
    recent_messages = (m for m in context.store.list_inbox(limit=20) if context.find_member(m.sender))
    confirmed_utc_s = next((min(m.created_at_s, m.received_at_s) for m in recent_messages), 0.0)
    rows = list_last_receptions(context.store, address)
    steady_s = clock.get_steady_s()
    silences_s = {row.address: steady_s - (row.heard_at_s - row.clock_offset_s) for row in rows}
    contacts = {
        address: LastContact(
            clock.convert_time_s(heard_at_s, offset_s),
            max(steady_s - received_steady_s, confirmed_utc_s - received_by_s),
        )
        for address, heard_at_s, offset_s, received_steady_s, received_by_s in rows
    }
    confirmations = list_last_confirmations(context.store, address)
    logged_contacts = list_logged_contacts(context.store, address)
    for address, time_s, offset_s in confirmations:
        silence_s = steady_s - (time_s - offset_s)
        if silence_s < silences_s.get(address, math.inf) - _TIME_TOLERANCE_S:
            silence_s = max(silence_s, confirmed_utc_s - time_s)
            contacts[address] = LastContact(clock.convert_time_s(time_s, offset_s), silence_s)
    for address, time_s, merged_at_s, offset_s in logged_contacts:
        time_s_max = clock.convert_time_s(merged_at_s, offset_s)
        time_s = min(time_s, time_s_max)
        if address not in contacts or time_s > contacts[address].heard_at_s + _TIME_TOLERANCE_S:
            silence_s = clock.measure_age_s(merged_at_s, offset_s) + max(
                min(time_s_max, merged_at_s) - time_s, 0
            )
            contacts[address] = LastContact(time_s, max(silence_s, confirmed_utc_s - time_s))
    return contacts


def list_callout_times_s(context: MessagingContext) -> dict[bytes, float]:
    """Return when each member was first called out, within `INACTIVE_AFTER_S`."""
    return read_callout_times_s(context.store, context.get_utc_s() - INACTIVE_AFTER_S)


def list_team_statuses(
    members: Iterable[Member],
    contacts: Mapping[bytes, LastContact],
    utc_s: float,
    overdue_after_s: float,
    callout_times_s: Mapping[bytes, float] | None = None,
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
            called_at_s = max(filter(None, map((callout_times_s or {}).get, addresses)), default=None)
            if called_at_s is None:
                state = TeamState.INACTIVE
            else:
                state = TeamState.OVERDUE if utc_s - called_at_s > overdue_after_s else TeamState.CALLED_OUT
        else:
            state = TeamState.OVERDUE if utc_s - heard_at_s > overdue_after_s else TeamState.ACTIVE
        statuses.append(TeamStatus(name, len(addresses), heard_at_s, state))
    return statuses
