"""Explains to an operator which backbone packets for an address the whitelist admits."""

from typing import Any

from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.gateway.whitelist.entries import TICK_S, EntryKind, LocalEntry, PathState
from ridgemesh.gateway.whitelist.tables import Whitelist

_REPLY_REASONS = {
    EntryKind.REMOTE: "{} has requested its path, so its next valid announce is admitted.",
    EntryKind.PROOF: "It is the hash of a packet from {}, so that packet's proof is admitted.",
    EntryKind.LINK: "It is the id of a link of {}, so link traffic is admitted.",
}
_CONTACT_REASON = (
    "A handheld has contacted it. Its replies are admitted under that handheld's address, "
    "and its announces are dropped until a handheld requests its path."
)


def explain_admission(whitelist: Whitelist, roster: Roster, address: bytes, now_s: float) -> dict[str, Any]:
    """Return the whitelist table that lists `address`, the entry's remaining lifetime, and the effect."""

    def create_explanation(kind: EntryKind, lifetime_ticks: int, reason: str) -> dict[str, Any]:
        expires_in_s = round(whitelist.next_tick_s - now_s + (lifetime_ticks - 1) * TICK_S)
        return {
            "is_admitted": True,
            "table": kind.name.lower(),
            "expires_in_s": expires_in_s,
            "reason": reason,
        }

    if roster.is_revoked(address):
        return {"is_admitted": False, "reason": "This member is revoked."}
    if local := whitelist.get_local(address):
        return create_explanation(EntryKind.LOCAL, local.lifetime_ticks, _describe_local_entry(roster, local))
    for kind, template in _REPLY_REASONS.items():
        if entry := whitelist.get_reply(kind, address):
            call_sign = roster.get_call_sign(entry.handheld) or "a revoked handheld"
            reason = template.format(call_sign) if entry.handheld else _CONTACT_REASON
            return create_explanation(kind, entry.lifetime_ticks, reason)
    member = roster.find_member(address)
    if member and member.role is Role.HANDHELD:
        return {
            "is_admitted": False,
            "reason": "This handheld has not attached here, or its lease has expired.",
        }
    return {
        "is_admitted": False,
        "reason": "No handheld has mentioned it here in the last 30 minutes, so its announces and packets "
        "for it are dropped. Its messages to a handheld are judged by that handheld's address.",
    }


def _describe_local_entry(roster: Roster, entry: LocalEntry) -> str:
    peer = roster.get_call_sign(entry.peer) or "another gateway"
    if not entry.is_attached:
        return f"This handheld has moved to {peer}, to which its packets are forwarded."
    if entry.path_state != PathState.CONFIRMED:
        return "This handheld is attached here, but the hub's path to it is not confirmed yet."
    owner = peer if entry.peer else "this gateway"
    return f"This handheld is attached here, and the hub routes its packets to {owner}."
