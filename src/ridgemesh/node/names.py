"""Conversion between addresses and the call signs and team names that users type and read."""

import re
import unicodedata

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Member, Roster

# Reticulum tools print addresses in angle brackets.
_ADDRESS_PATTERN = re.compile(r"(?:0x|lxmf@|lxmf//)?<?([0-9a-f]{32})>?")


def normalize_name(name: str) -> str:
    """Return the form in which call signs and team names are compared."""
    folded_name = unicodedata.normalize("NFKC", name).casefold()
    return " ".join(folded_name.replace("_", " ").replace("-", " ").split())


def format_call_sign(address: bytes, roster: Roster | None) -> str | None:
    """Return None for an outsider. A revoked member is marked, because its call sign can be issued again."""
    member = roster.find_record(address) if roster else None
    if member is None:
        return None
    return f"{member.call_sign} (revoked)" if member.is_revoked else member.call_sign


def resolve_address(name: str, roster: Roster | None) -> bytes:
    """Return the address of `name`, a call sign or a hexadecimal address."""
    if match := _ADDRESS_PATTERN.fullmatch(re.sub(r"[\s:-]", "", name.lower())):
        return bytes.fromhex(match[1])
    matches = _match_call_sign(name, roster) if roster else []
    if len(matches) > 1:
        choices = ", ".join(f"{member.call_sign} ({member.address.hex()})" for member in matches[:5])
        raise InputError(f"call sign {name!r} is ambiguous; use one of these addresses: {choices}")
    if not matches:
        similar = _list_similar_names(name, roster.list_call_signs() if roster else [])
        hint = f"; similar call signs: {', '.join(similar)}" if similar else ""
        raise InputError(f"{name!r:.80} is not a known call sign or a 32-digit hexadecimal address{hint}")
    return matches[0].address


def resolve_team(name: str, roster: Roster | None) -> str:
    """Return the roster's spelling of the team `name`, which is matched like a call sign."""
    teams = sorted({member.team for member in roster or () if member.team and not member.is_revoked})
    normalized = normalize_name(name)
    matches = [name] if name in teams else [team for team in teams if normalize_name(team) == normalized]
    if len(matches) != 1:
        similar = matches or _list_similar_names(name, teams)
        hint = f"; similar teams: {', '.join(similar)}" if similar else ""
        raise InputError(f"team {name!r:.80} is {'ambiguous' if matches else 'not in the roster'}{hint}")
    return matches[0]


def _match_call_sign(name: str, roster: Roster) -> list[Member]:
    """Prefer members that are not revoked, and among those the exact spelling."""
    normalized = normalize_name(name)
    matches = [
        roster.read_record(short_address)
        for short_address, call_sign in enumerate(roster.list_call_signs(), 1)
        if normalize_name(call_sign) == normalized
    ]
    matches = [member for member in matches if not member.is_revoked] or matches
    return [member for member in matches if member.call_sign == name] or matches


def _list_similar_names(name: str, names: list[str]) -> list[str]:
    from difflib import get_close_matches  # Only error messages need it.

    spellings = {normalize_name(spelling): spelling for spelling in names}
    return [spellings[match] for match in get_close_matches(normalize_name(name[:80]), spellings)]
