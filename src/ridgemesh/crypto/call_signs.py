"""Matching of call signs as users type them."""

import re
import unicodedata

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Member


def normalize_call_sign(call_sign: str) -> str:
    """Return the form in which call signs are compared."""
    return re.sub(r"[\s_-]+", " ", unicodedata.normalize("NFKC", call_sign).casefold()).strip()


def list_similar_names(name: str, names: list[str]) -> list[str]:
    from difflib import get_close_matches  # Only error messages need it.

    return get_close_matches(name[:80], names)


def find_call_sign(call_sign: str, members: list[Member]) -> Member:
    matches = [member for member in members if member.call_sign == call_sign]
    if not matches:
        normalized = normalize_call_sign(call_sign)
        matches = [member for member in members if normalize_call_sign(member.call_sign) == normalized]
    matches = [member for member in matches if not member.is_revoked] or matches
    if len(matches) > 1:
        choices = ", ".join(f"{member.call_sign} ({member.address.hex()})" for member in matches[:5])
        raise InputError(f"call sign {call_sign!r} is ambiguous; use one of these addresses: {choices}")
    if not matches:
        similar = list_similar_names(call_sign, [member.call_sign for member in members])
        hint = f"; similar call signs: {', '.join(similar)}" if similar else ""
        raise InputError(
            f"{call_sign!r:.80} is not a known call sign or a 32-digit hexadecimal address{hint}"
        )
    return matches[0]
