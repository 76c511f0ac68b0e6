"""Conversion between addresses and the call signs and team names that users type and read."""

import re
import unicodedata
from collections.abc import Iterable
from functools import lru_cache

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Member, Role, Roster
from ridgemesh.messaging.model import COMMAND_RECIPIENT

# Reticulum tools print addresses in angle brackets.
_ADDRESS_PATTERN = re.compile(r"(?:0x|lxmf@|lxmf//)?<?([0-9a-f]{32})>?")
_COMMAND_NAMES = ("command", "all coordinators")  # A member that has one as its call sign keeps it.


def normalize_name(name: str) -> str:
    """Return the form in which call signs and team names are compared."""
    folded_name = unicodedata.normalize("NFKC", name).casefold()
    return " ".join(folded_name.replace("_", " ").replace("-", " ").split())


def format_call_sign(address: bytes, roster: Roster | None) -> str | None:
    """Return None for an outsider. A revoked member is marked, because its call sign can be issued again."""
    if roster and address == COMMAND_RECIPIENT:
        return _find_command_name(roster, roster.number)
    member = roster.find_record(address) if roster else None
    if member is None:
        return None
    return f"{member.call_sign} (revoked)" if member.is_revoked else member.call_sign


def resolve_address(name: str, roster: Roster | None) -> bytes:
    """Return the address of `name`, a call sign, `command` or a hexadecimal address."""
    if match := _ADDRESS_PATTERN.fullmatch(re.sub(r"[\s:-]", "", name.lower())):
        return bytes.fromhex(match[1])
    matches = _match_call_sign(name, roster) if roster else []
    if len(matches) > 1:
        choices = ", ".join(f"{member.call_sign} ({member.address.hex()})" for member in matches[:5])
        raise InputError(f"call sign {name!r} is ambiguous; use one of these addresses: {choices}")
    if not matches:
        if roster and normalize_name(name) in _COMMAND_NAMES:
            if not roster.list_short_addresses(Role.COORDINATOR):
                raise InputError(
                    f"{name!r:.80} has no address: the roster's coordinators are absent or revoked"
                )
            return COMMAND_RECIPIENT
        similar = _list_similar_names(name, [*dict(roster.enumerate_call_signs()).values()] if roster else [])
        hint = f"; similar call signs: {', '.join(similar)}" if similar else ""
        if roster and roster.request_call_sign(name):
            hint += "; if that member is new, try again in a minute, because this device now asks for it"
        raise InputError(f"{name!r:.80} is not a known call sign or a 32-digit hexadecimal address{hint}")
    return matches[0].address


def has_call_sign(name: str, roster: Roster) -> bool:
    return bool(_list_devices(name, roster))


def resolve_all_addresses(name: str, roster: Roster | None) -> set[bytes]:
    """Return the address of each device that has had the call sign `name`, or else `resolve_address`."""
    devices = _list_devices(name, roster) if roster else []
    return {member.address for member in devices} or {resolve_address(name, roster)}


def match_team(name: str, member_teams: Iterable[str]) -> str:
    """Return the spelling of the team `name` in `member_teams`. It is matched like a call sign."""
    teams = sorted(set(filter(None, member_teams)))
    normalized = normalize_name(name)
    matches = [name] if name in teams else [team for team in teams if normalize_name(team) == normalized]
    if len(matches) != 1:
        similar = matches or _list_similar_names(name, teams)
        hint = f"; similar teams: {', '.join(similar)}" if similar else ""
        cause = "is ambiguous" if matches else "is not in the roster, or has no member now"
        raise InputError(f"team {name!r:.80} {cause}{hint}")
    return matches[0]


@lru_cache(1)
def _find_command_name(roster: Roster, roster_number: int) -> str | None:
    """`roster_number` invalidates the cache, because updates change `roster` in place."""
    return next((name for name in _COMMAND_NAMES if not _match_call_sign(name, roster)), None)


def _match_call_sign(name: str, roster: Roster) -> list[Member]:
    """Prefer members that are not revoked, and among those the exact spelling."""
    matches = _list_devices(name, roster)
    matches = [member for member in matches if not member.is_revoked] or matches
    return [member for member in matches if member.call_sign == name] or matches


def _list_devices(call_sign: str, roster: Roster) -> list[Member]:
    normalized = normalize_name(call_sign)
    return [
        roster.read_record(short_address)
        for short_address, spelling in roster.enumerate_call_signs()
        if normalize_name(spelling) == normalized
    ]


def _list_similar_names(name: str, names: list[str]) -> list[str]:
    from difflib import get_close_matches  # Only error messages need it.

    spellings = {normalize_name(spelling): spelling for spelling in names}
    return [spellings[match] for match in get_close_matches(normalize_name(name[:80]), spellings)]
