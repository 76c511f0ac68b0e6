"""The roster's limits, and merges of its histories."""

from copy import copy
from hashlib import sha256
from random import Random

import pytest
from support.membership import create_addition, create_district, sign_serial_changes

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.key_chain import KEY_EPOCH_MAX
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX, ProofKey, Role, Roster, create_member
from ridgemesh.crypto.roster_changes import (
    KEY_REPLACEMENT,
    ROSTER_NUMBER_MAX,
    UPDATE_BYTES_MAX,
    apply_update,
    encode_addition,
    encode_proof_key,
    encode_revocation,
    get_update,
    sign_change,
    sign_roster,
    undo_changes,
)
from ridgemesh.node.updates.messages import UpdateType
from ridgemesh.provisioning.merge import find_abandonment, find_common_roster, is_ancestor, merge_rosters
from ridgemesh.testbed.sim.authority import publish_roster

AUTHORITY = generate_identity(Random(1))


def create_members(count):
    return [
        create_member(index, index.to_bytes(64), Role.HANDHELD, f"H{index}") for index in range(1, count + 1)
    ]


def create_roster(member_count, number=1):
    return Roster(sign_roster(AUTHORITY, number, create_members(member_count)), AUTHORITY.public_key)


def extend_roster(roster, *changes):
    roster = copy(roster)
    for change in changes:
        sign_change(roster, AUTHORITY, change)
    return roster


def assert_roster_reaches(roster, target):
    """Take the steps that a node takes, each of which verifies a signature."""
    roster = copy(roster)
    while not is_ancestor(roster, target):
        roster = Roster(bytes(undo_changes(roster, find_abandonment(roster, target))), AUTHORITY.public_key)
    while roster.number < target.number:
        update = get_update(target, roster.number + 1)
        assert len(update) <= UPDATE_BYTES_MAX
        roster.replace_data(apply_update(roster, update))
    assert bytes(roster) == bytes(target)


def test_roster_without_a_merge_keeps_the_bytes_of_format_1():
    """Updates sign whole rosters, so stored histories verify only while these bytes stay the same."""
    changes = encode_revocation(1), KEY_REPLACEMENT, encode_addition(create_members(3)[-1])
    digest = sha256(bytes(extend_roster(create_roster(2), *changes))).hexdigest()
    assert digest == "ddc1af1cc70835da3cee4db583efc7ed042fe1ffac658457fa9cf837a13b69a0"


def test_full_roster_refuses_a_member_and_still_revokes():
    *_, last, excess = create_members(MEMBER_COUNT_MAX + 1)
    roster = extend_roster(create_roster(MEMBER_COUNT_MAX - 1), encode_addition(last))
    assert roster.find_member(last.address).short_address == MEMBER_COUNT_MAX < COMMAND_ADDRESS
    assert roster.get_member(COMMAND_ADDRESS) is roster.get_role(COMMAND_ADDRESS) is None
    roster = extend_roster(roster, encode_revocation(MEMBER_COUNT_MAX))
    assert roster.is_revoked(last.address)
    with pytest.raises(MalformedPacketError, match="limited to 8000 members"):
        extend_roster(roster, encode_addition(excess))
    with pytest.raises(InputError, match="exceeding 8000"):
        create_roster(MEMBER_COUNT_MAX + 1)


def test_signed_roster_that_assigns_the_command_address_is_refused(monkeypatch):
    with monkeypatch.context() as patch:
        for module in "roster", "roster_changes":
            patch.setattr(f"ridgemesh.crypto.{module}.MEMBER_COUNT_MAX", COMMAND_ADDRESS)
        data = bytes(create_roster(COMMAND_ADDRESS))
    with pytest.raises(InputError, match="exceeding 8000"):
        Roster(data, AUTHORITY.public_key)


@pytest.mark.slow
def test_key_epochs_and_roster_numbers_end_with_an_error():
    roster = extend_roster(create_roster(1), *[KEY_REPLACEMENT] * KEY_EPOCH_MAX)
    with pytest.raises(MalformedPacketError, match="4095 key replacements"):
        extend_roster(roster, KEY_REPLACEMENT)
    roster = extend_roster(create_roster(1, ROSTER_NUMBER_MAX - 1), KEY_REPLACEMENT)
    with pytest.raises(MalformedPacketError, match="65535 rosters"):
        extend_roster(roster, KEY_REPLACEMENT)


@pytest.mark.parametrize("seed", range(30))
def test_every_roster_of_three_random_histories_reaches_their_merge(seed):
    random, rosters, tips = Random(seed), [create_roster(12)], []
    for _ in range(3):
        roster = random.choice(rosters)
        for _ in range(random.randint(1, 3)):
            revocation = encode_revocation(random.choice(roster.list_short_addresses(Role.HANDHELD)))
            addition = create_addition(Role.HANDHELD, f"New {len(rosters)}")
            roster = extend_roster(roster, random.choice([revocation, addition, KEY_REPLACEMENT]))
            rosters.append(roster)
        tips.append(roster)
    merged = tips[0]
    for tip in tips[1:]:
        merged = merge_rosters(AUTHORITY, *random.sample([merged, tip], 2)).roster
        rosters.append(merged)

    members = [member for tip in tips for member in tip]
    expected_addresses = {m.address for m in members} - {m.address for m in members if m.is_revoked}
    assert {member.address for member in merged if not member.is_revoked} == expected_addresses
    for roster in rosters:
        assert_roster_reaches(roster, merged)
        assert bytes(merge_rosters(AUTHORITY, merged, roster).roster) == bytes(merged)


def test_merge_with_part_of_a_nested_merge_is_reachable_from_both():
    base = create_roster(6)
    shared = extend_roster(base, encode_revocation(1))
    inner, sibling = (extend_roster(shared, encode_revocation(index)) for index in (2, 3))
    outer = extend_roster(base, encode_revocation(4))
    merged = merge_rosters(AUTHORITY, merge_rosters(AUTHORITY, inner, sibling).roster, outer).roster
    while outer.number < merged.number:  # A node applies one update at a time.
        outer.replace_data(apply_update(outer, get_update(merged, outer.number + 1)))
        result = merge_rosters(AUTHORITY, inner, outer).roster
        assert all(find_common_roster(roster, result) for roster in (inner, shared, outer))


def test_revocation_that_the_merge_has_not_seen_is_not_undone():
    own = extend_roster(create_roster(3), encode_revocation(1), KEY_REPLACEMENT)
    other = extend_roster(create_roster(3), encode_revocation(2), KEY_REPLACEMENT)
    merged, unseen = merge_rosters(AUTHORITY, own, other).roster, extend_roster(own, encode_revocation(3))
    assert merged.key_epoch == 2
    for abandonment in merged.list_abandonments():
        for roster in unseen, other, merged:
            with pytest.raises(MalformedPacketError, match="has not abandoned"):
                undo_changes(roster, abandonment)

    final = merge_rosters(AUTHORITY, merged, unseen).roster
    assert is_ancestor(merged, final) and final.get_member(3) is None and final.key_epoch == 3
    assert_roster_reaches(unseen, final)


@pytest.mark.parametrize("is_revoked", [True, False])
def test_merge_keeps_the_record_and_proof_key_of_a_revoked_or_dropped_member(is_revoked):
    key = ProofKey(2, bytes(range(96)))
    changes = (
        create_addition(Role.HANDHELD, "new"),
        encode_proof_key(key),
        *[encode_revocation(2)] * is_revoked,
    )
    own = extend_roster(create_roster(1), *changes)
    other = extend_roster(create_roster(1), create_addition(Role.HANDHELD, "other" if is_revoked else "NEW"))
    merged = merge_rosters(AUTHORITY, own, other).roster
    member = own.read_record(2)
    assert merged.find_record(member.address) == member._replace(short_address=3, is_revoked=True)
    assert merged.find_proof_key(3).public_key == key.public_key
    assert not merged.has_revocation_since_key_replacement()
    for roster in own, other:
        assert_roster_reaches(roster, merged)


@pytest.mark.parametrize("is_forked", [True, False])
def test_merge_reports_the_device_that_a_revocation_by_call_sign_has_missed(is_forked):
    own = extend_roster(create_roster(2), encode_revocation(1))
    changes = *[KEY_REPLACEMENT] * is_forked, encode_revocation(1), create_addition(Role.HANDHELD, "h1")
    other = extend_roster(create_roster(2), *changes)
    result = merge_rosters(AUTHORITY, own, other)
    assert result.replacement_members == [other.get_member(3)]
    assert not merge_rosters(AUTHORITY, result.roster, own).replacement_members


def test_call_sign_that_both_histories_issued_stays_unique():
    own = extend_roster(create_roster(1), create_addition(Role.HANDHELD, "new"))
    other = extend_roster(create_roster(1), create_addition(Role.HANDHELD, "NEW"))
    result = merge_rosters(AUTHORITY, own, other)
    assert [member.call_sign for member in result.roster if not member.is_revoked] == ["H1", "NEW"]
    assert [member.call_sign for member in result.dropped_members] == ["new"]


def test_revoked_member_gets_no_key_from_a_node_that_has_only_part_of_a_merge():
    simulation = create_district()
    district, base = simulation.district, simulation.coordinators[0]
    address, updater = len(district.roster) + 1, base.node.updater
    own = sign_serial_changes(
        district, create_addition(Role.HANDHELD), encode_revocation(address), KEY_REPLACEMENT
    )
    revocation = encode_revocation(simulation.handhelds[0].host.membership.short_address)
    roster = sign_serial_changes(district, revocation, KEY_REPLACEMENT)
    publish_roster(district, base.host, roster)  # The added member never held this key of epoch 1.
    merged = merge_rosters(district.authority, own.founding, roster.founding).roster
    assert merged.read_record(address).is_revoked
    for number in range(roster.number + 1, merged.number + 1):
        updater.apply_update(get_update(merged, number), base.host.now_s)
        request = updater.create_request()._replace(version=(number, 0))
        response = updater.create_response(address, request, 74, base.host.now_s)
        assert response is None or response.message_type == UpdateType.CERTIFICATE_DEMAND
        assert not updater.create_preview([address]).payload
        relay_address = simulation.relays[0].host.membership.short_address
        assert updater.create_response(relay_address, request, 74, base.host.now_s)


@pytest.mark.parametrize("role", [Role.GATEWAY, Role.RELAY, Role.HANDHELD])
def test_second_merge_does_not_readmit_a_member_that_the_abandoned_history_revoked(role):
    backup = extend_roster(create_roster(1), create_addition(role, "lost"))
    other = extend_roster(create_roster(1), create_addition(Role.HANDHELD, "first"))
    merged = merge_rosters(AUTHORITY, extend_roster(backup, encode_revocation(2)), other).roster
    restored = extend_roster(backup, create_addition(Role.HANDHELD, "second"))
    result = merge_rosters(AUTHORITY, restored, merged)
    assert [member.call_sign for member in result.roster if not member.is_revoked] == [
        "H1",
        "first",
        "second",
    ]
    for roster in other, backup, merged, restored:
        assert_roster_reaches(roster, result.roster)


def test_merge_gives_a_team_one_spelling():
    def add_handhelds(*rows):
        members = (
            create_member(0, name.encode().ljust(64), Role.HANDHELD, name, team) for name, team in rows
        )
        return extend_roster(create_roster(1), *map(encode_addition, members))

    own = add_handhelds(("dog-2", "Dog team"), ("rope-1", "Rope"), ("lone", ""))
    other = add_handhelds(("dog-1", "Dog Team"), ("dash", "-"))
    teams = {member.call_sign: member.team for member in merge_rosters(AUTHORITY, own, other).roster}
    assert [teams[name] for name in ("dog-1", "dog-2", "rope-1", "lone")] == [
        "Dog Team",
        "Dog Team",
        "Rope",
        "",
    ]
