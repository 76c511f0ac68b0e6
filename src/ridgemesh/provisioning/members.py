"""Creates members and their identities from the rows of a roster spreadsheet, or from cards."""

import re
import unicodedata
from collections.abc import Sequence
from random import SystemRandom
from typing import NamedTuple
from unicodedata import category

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.bls import BlsKey
from ridgemesh.crypto.identity import Identity, generate_identity
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, ProofKey, Role, Roster, create_member
from ridgemesh.node.names import normalize_name
from ridgemesh.provisioning.spreadsheet import RosterRow
from ridgemesh.radio.wire.addresses import get_address_rank


class PendingMember(NamedTuple):
    """A future member. Without a `public_key`, it gets a new key and a node directory."""

    row: RosterRow
    public_key: bytes | None = None
    proof_key: bytes = b""  # The BLS public key on the card of a handheld or coordinator.


def check_guest_roles(pending_members: Sequence[PendingMember]) -> None:
    if names := [item.row.call_sign for item in pending_members if item.row.role is not Role.HANDHELD]:
        raise InputError(f"only a handheld can be a guest, but not {', '.join(map(repr, names))}")


def collect_proof_keys(
    members: Sequence[Member], pending_members: Sequence[PendingMember], identities: dict[Member, Identity]
) -> list[ProofKey]:
    """Return the proof keys of the endpoints in `members` that have a card or a new identity."""
    keys = {
        pending_member.public_key: pending_member.proof_key
        for pending_member in pending_members
        if pending_member.proof_key
    }
    endpoints = [member for member in members if member.role in MEMBER_ENDPOINT_ROLES]
    keys |= {m.public_key: BlsKey(identities[m]).public_key for m in endpoints if m in identities}
    return [ProofKey(m.short_address, keys[m.public_key]) for m in endpoints if m.public_key in keys]


def _normalize_team(team: str) -> str:
    """Return `normalize_name(team)`, or "" if that has only spaces and Unicode dashes."""
    name = normalize_name(team)
    is_blank = all(character in " \N{MINUS SIGN}" or category(character) == "Pd" for character in name)
    return "" if is_blank else name


def _check_existing_member(member: Member, row: RosterRow, card_key: bytes | None) -> None:
    """A member's own card, which only supplies its proof key, may omit the team."""
    if card_key not in (None, member.public_key):
        raise InputError(
            f"{member.call_sign!r} is already a member with another key; use another call sign or, if that "
            "device is lost, revoke it first, which is permanent"
        )
    is_same_team = _normalize_team(row.team) == _normalize_team(member.team) or (card_key and not row.team)
    if row.role is not member.role or not is_same_team:
        raise InputError(
            f"{member.call_sign!r} is already a member with the role {member.role.name.lower()} and the team "
            f"{member.team!r}; repeat those or use another call sign"
        )


def create_members(
    roster: Roster, pending_members: Sequence[PendingMember]
) -> tuple[list[Member], dict[Member, Identity]]:
    """Return those of `pending_members` that `roster` lacks, and new identities for those without a card."""
    active = {normalize_name(m.call_sign): m for m in roster if not m.is_revoked}
    # A cell such as "-" is normalized to "", which means no team.
    teams = {_normalize_team(member.team): member.team for member in active.values()} | {"": ""}
    public_keys = {member.public_key for member in roster}
    members: list[Member] = []
    identities = {}
    for row, card_key, _ in sorted(
        pending_members, key=lambda pending_member: get_address_rank(pending_member.row.role)
    ):
        team = teams.setdefault(_normalize_team(row.team), row.team)
        if existing := active.get(normalize_name(row.call_sign)):
            _check_existing_member(existing, row._replace(team=team), card_key)
            continue
        if card_key in public_keys:
            raise InputError(f"the key of {row.call_sign!r} is in use or revoked; create a new key and card")
        identity = generate_identity(SystemRandom())
        short_address = len(roster) + len(members) + 1
        member = create_member(short_address, card_key or identity.public_key, row.role, row.call_sign, team)
        members.append(member)
        active[normalize_name(row.call_sign)] = member
        public_keys.add(member.public_key)
        if card_key is None:
            identities[member] = identity
    return members, identities


def format_directory_name(member: Member) -> str:
    """Return a name that is also a valid systemd instance name."""
    ascii_name = unicodedata.normalize("NFKD", member.call_sign.casefold()).encode("ascii", "ignore").decode()
    return "-".join(re.findall("[a-z0-9]+", ascii_name)) or member.role.name.lower()
