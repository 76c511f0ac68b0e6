"""Merges two histories of a founding roster, forked by a restored backup before release 0.8.0."""

from collections.abc import Sequence
from copy import copy
from functools import partial
from typing import NamedTuple

from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.roster import Member, Roster
from ridgemesh.crypto.roster_changes import (
    KEY_REPLACEMENT,
    encode_abandonment,
    encode_addition,
    encode_proof_key,
    encode_revocation,
    sign_abandonment,
    sign_change,
    sign_command_key,
    undo_changes,
    verify_abandonment,
)
from ridgemesh.node.names import normalize_name


class MergeResult(NamedTuple):
    roster: Roster
    readded_members: list[Member]  # Added in the abandoned history. Their directories need the new roster.
    dropped_members: list[Member]  # Added there under a call sign that the continued history also issued.
    replacement_members: list[Member]  # A revocation by call sign may have been meant for these.
    conflicting_members: Sequence[Member] = ()  # Certified under one short address, and so revoked.
    revoked_members: Sequence[Member] = ()  # Revoked only in the other history.


def is_ancestor(roster: Roster, descendant: Roster) -> bool:
    return descendant.get_signature(roster.number) == roster.get_signature(roster.number)


def find_abandonment(roster: Roster, merged: Roster) -> bytes | None:
    """Return the abandonment in `merged` that applies to `roster`."""
    return next(filter(partial(verify_abandonment, roster), merged.list_abandonments(roster.number)), None)


def find_common_roster(roster: Roster, merged: Roster) -> Roster | None:
    """Return the ancestor of `merged` to which its abandonments lead `roster`, one for each nested fork."""
    while not is_ancestor(roster, merged):
        if not (abandonment := find_abandonment(roster, merged)):
            return None
        roster = undo_changes(roster, abandonment)
    return roster


def is_included(roster: Roster, later: Roster) -> bool:
    """Return whether `later` has every change of `roster`, and a node with `roster` can reach it."""
    return find_common_roster(roster, later) is not None


def merge_rosters(authority: Identity, own: Roster, other: Roster) -> MergeResult:
    """Return a roster with the changes of both, which every node of either history can reach.

    It continues `other`, which comes from the field, unless an earlier merge has abandoned that history.
    """
    if is_included(own, other) or is_included(other, own):
        roster = max(own, other, key=lambda roster: roster.number)
        return MergeResult(roster, [], [], _list_replacement_members(own, roster))
    was_merged = any(map(partial(verify_abandonment, other), own.list_abandonments()))
    continued, abandoned = (own, other) if was_merged else (other, own)
    result = MergeResult(copy(continued), [], [], [])
    roster = result.roster

    for member in abandoned:
        if member.is_revoked and (match := roster.find_member(member.address)):
            sign_change(roster, authority, encode_revocation(match.short_address))
    call_signs = {normalize_name(member.call_sign) for member in roster if not member.is_revoked}
    teams = {normalize_name(member.team): member.team for member in roster if not member.is_revoked} | {
        "": ""
    }
    for member in abandoned:
        if member.is_revoked or roster.find_record(member.address):
            continue
        if normalize_name(member.call_sign) in call_signs:
            result.dropped_members.append(member)
        else:
            member = member._replace(team=teams.get(normalize_name(member.team), member.team))
            sign_change(roster, authority, encode_addition(member))
            result.readded_members.append(member)
    for key in abandoned.list_proof_keys():
        owner = roster.find_member(abandoned.read_record(key.short_address).address)
        if owner and roster.can_add_proof_key(owner.short_address):
            sign_change(roster, authority, encode_proof_key(key._replace(short_address=owner.short_address)))
    # Both histories share the key chains, so each has given its keys to devices that the other revoked.
    while roster.key_epoch <= max(own.key_epoch, other.key_epoch):
        sign_change(roster, authority, KEY_REPLACEMENT)
    _add_revoked_members(authority, roster, abandoned)
    generations = [key.generation for key in (own.get_command_key(), other.get_command_key()) if key]
    sign_command_key(roster, authority, max(generations, default=-1) + 1)
    for abandonment in _list_new_abandonments(authority, continued, abandoned):
        sign_change(roster, authority, encode_abandonment(abandonment))
    for history in own, other:
        result.replacement_members.extend(_list_replacement_members(history, roster))
    return result


def _list_replacement_members(history: Roster, merged: Roster) -> list[Member]:
    """Return the members of `merged` whose call signs `history` has only for other, revoked devices."""
    call_signs = {normalize_name(member.call_sign) for member in history if member.is_revoked}
    call_signs -= {normalize_name(member.call_sign) for member in history if not member.is_revoked}
    return [m for m in merged if not m.is_revoked and normalize_name(m.call_sign) in call_signs]


def _add_revoked_members(authority: Identity, roster: Roster, abandoned: Roster) -> None:
    """Keep the remaining records and proof keys of `abandoned`, for stored messages, alerts and proofs.

    A record also keeps a later merge from adding its device again, so relays and gateways need one too.
    Each is a member between its addition and its revocation. The key epoch of `roster` must therefore be one
    that no node holds, and it is replaced here.
    """
    members = [m for m in abandoned if not roster.find_record(m.address)]
    for member in members:
        sign_change(roster, authority, encode_addition(member))
        if key := abandoned.find_proof_key(member.short_address):
            sign_change(roster, authority, encode_proof_key(key._replace(short_address=len(roster))))
        sign_change(roster, authority, encode_revocation(len(roster)))
    if members:
        sign_change(roster, authority, KEY_REPLACEMENT)


def _list_new_abandonments(authority: Identity, continued: Roster, abandoned: Roster) -> list[bytes]:
    """Each names one exact roster, so that no node undoes a change that the merge has not seen."""
    numbers = [
        number
        for number in range(1, abandoned.number + 1)
        if abandoned.get_signature(number) != continued.get_signature(number)
    ]
    inherited = [item for item in abandoned.list_abandonments() if not verify_abandonment(continued, item)]
    created = [sign_abandonment(abandoned, authority, number, numbers[0] - 1) for number in numbers]
    existing = set(continued.list_abandonments())
    return [item for item in inherited + created if item not in existing]
