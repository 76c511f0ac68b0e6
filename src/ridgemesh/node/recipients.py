"""Resolves the call signs, addresses and team names that users type."""

import re

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.call_signs import find_call_sign, list_similar_names, normalize_call_sign
from ridgemesh.crypto.roster import Roster
from ridgemesh.node.config import ENDPOINT_ROLES

# Reticulum tools print addresses in angle brackets.
_ADDRESS_PATTERN = re.compile(r"(?:0x|lxmf@|lxmf//)?<?([0-9a-f]{32})>?")


def resolve_address(name: str, roster: Roster | None) -> bytes:
    """Return the address of `name`, a call sign or a hexadecimal address."""
    if match := _ADDRESS_PATTERN.fullmatch(re.sub(r"[\s:-]", "", name.lower())):
        return bytes.fromhex(match[1])
    return find_call_sign(name, list(roster or ())).address


def resolve_recipient(recipient: str, roster: Roster | None) -> bytes:
    """Like `resolve_address`, but refuse a member that cannot receive messages."""
    address = resolve_address(recipient, roster)
    member = roster.find_member(address) if roster else None
    if member is None:
        return address
    if member.is_revoked:
        raise InputError(f"member {member.call_sign!r} is revoked")
    if member.role not in ENDPOINT_ROLES:
        raise InputError(f"{member.call_sign!r} is a {member.role.name.lower()} and has no inbox")
    return member.address


def resolve_team(name: str, roster: Roster | None) -> str:
    """Return the roster's spelling of the team `name`, which is matched like a call sign."""
    teams = sorted({member.team for member in roster or () if member.team and not member.is_revoked})
    matches = (
        [name]
        if name in teams
        else [team for team in teams if normalize_call_sign(team) == normalize_call_sign(name)]
    )
    if len(matches) != 1:
        similar = matches or list_similar_names(name, teams)
        hint = f"; similar teams: {', '.join(similar)}" if similar else ""
        raise InputError(f"team {name!r:.80} is {'ambiguous' if matches else 'not in the roster'}{hint}")
    return matches[0]
