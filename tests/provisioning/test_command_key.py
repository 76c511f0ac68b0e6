"""The key of `command` in rosters and their updates."""

from copy import copy
from pathlib import Path
from random import Random

import pytest
from support.commands import ROSTER, run_line
from support.membership import omit_command_key

from ridgemesh.crypto.command_key import unwrap_command_keys
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, Roster, create_member
from ridgemesh.crypto.roster_changes import (
    KEY_REPLACEMENT,
    UPDATE_BYTES_MAX,
    apply_update,
    encode_addition,
    encode_revocation,
    get_update,
    sign_change,
    sign_command_key,
    sign_roster,
    undo_changes,
)
from ridgemesh.node.directory import load_node
from ridgemesh.provisioning.merge import find_abandonment, merge_rosters
from ridgemesh.provisioning.update_file import read_update_file

AUTHORITY, *IDENTITIES = (generate_identity(Random(seed)) for seed in range(23))
MEMBERS = [
    create_member(index, identity.public_key, Role.HANDHELD if index == 1 else Role.COORDINATOR, str(index))
    for index, identity in enumerate(IDENTITIES, 1)
]


@pytest.fixture
def roster():
    """A handheld and 20 coordinators."""
    return Roster(sign_roster(AUTHORITY, 1, MEMBERS[:21]), AUTHORITY.public_key)


def sign_changes(roster, *changes):
    for change in changes:
        sign_change(roster, AUTHORITY, change)
    sign_command_key(roster, AUTHORITY)


def list_public_keys(roster, identity, short_address):
    keys = unwrap_command_keys(
        identity, short_address, roster.authority_public_key, roster.list_command_keys()
    )
    return [key.public_key().public_bytes_raw() for key in keys]


def list_holders(public_key, *rosters):
    return [
        short_address
        for short_address, identity in enumerate(IDENTITIES, 1)
        if any(public_key in list_public_keys(roster, identity, short_address) for roster in rosters)
    ]


def test_only_coordinators_hold_the_key(roster):
    public_key = roster.get_command_key().public_key
    assert list_holders(public_key, roster) == list(range(2, 22))
    assert public_key not in list_public_keys(roster, IDENTITIES[0], 2)


def test_only_the_revocation_of_a_coordinator_replaces_the_key(roster):
    first_key, follower = roster.get_command_key().public_key, copy(roster)
    sign_changes(roster, encode_revocation(1), KEY_REPLACEMENT)
    assert (roster.number, roster.get_command_key().public_key) == (3, first_key)
    sign_changes(roster, encode_revocation(2), KEY_REPLACEMENT)
    sign_changes(roster, encode_addition(MEMBERS[21]))
    assert list_holders(roster.get_command_key().public_key, roster) == list(range(3, 23))
    assert list_holders(first_key, roster) == list(range(2, 23))
    while update := get_update(roster, follower.number + 1):
        assert len(update) <= UPDATE_BYTES_MAX
        follower.replace_data(apply_update(follower, update))
    assert bytes(follower) == bytes(roster)


def test_coordinator_that_is_revoked_after_a_merge_holds_no_later_key(roster):
    backup, common = copy(roster), bytes(roster)
    sign_changes(roster, encode_addition(MEMBERS[21]))
    sign_changes(roster, encode_revocation(22), KEY_REPLACEMENT)
    sign_changes(backup, KEY_REPLACEMENT)
    merged = merge_rosters(AUTHORITY, copy(roster), backup).roster
    assert bytes(undo_changes(roster, find_abandonment(roster, merged))) == common
    assert list_holders(merged.get_command_key().public_key, roster, merged) == list(range(2, 22))
    sign_changes(merged, encode_revocation(2), KEY_REPLACEMENT)
    assert list_holders(merged.get_command_key().public_key, roster, merged) == list(range(3, 22))


@pytest.mark.parametrize("line", ["upgrade d", "replace-key d", "add d roster.csv"])
def test_any_change_adds_the_key_to_the_roster_of_an_earlier_release(line):
    with omit_command_key():
        run_line("provision roster.csv d --hub 127.0.0.1:4242")
    node = load_node(Path("d/nodes/base"))
    assert node.membership.roster.get_command_key() is None
    Path("roster.csv").write_text(ROSTER + "Desk,handheld,\n")
    assert "ridgemesh publish" in run_line(f"district {line}")
    roster = read_update_file(Path("d/district.update")).roster
    expected_keys = [roster.get_command_key().public_key]
    assert list_public_keys(roster, node.identity, node.membership.short_address) == expected_keys
