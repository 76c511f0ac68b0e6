"""Endpoints' BLS keys in rosters, contact cards and updates."""

from copy import copy
from pathlib import Path
from random import Random
from unittest.mock import patch

import pytest
from support.commands import ROSTER, run_directory, run_hub, run_line
from support.membership import (
    assert_text_is_delivered,
    create_addition,
    create_district,
    omit_command_key,
    sign_serial_changes,
)

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.bls import BlsKey
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import ProofKey, Role, Roster, create_member
from ridgemesh.crypto.roster_changes import (
    UPDATE_BYTES_MAX,
    apply_update,
    encode_proof_key,
    get_update,
    sign_change,
    sign_roster,
    undo_changes,
)
from ridgemesh.node.directory import load_node
from ridgemesh.provisioning.merge import find_abandonment, merge_rosters
from ridgemesh.testbed.sim.authority import publish_roster

AUTHORITY = generate_identity(Random(1))


def create_key(short_address):
    return ProofKey(short_address, short_address.to_bytes(96))


def create_roster(member_count, key_count=0):
    """The last member is a relay, and all others are coordinators."""
    roles = [Role.COORDINATOR] * (member_count - 1) + [Role.RELAY]
    members = [
        create_member(index, generate_identity(Random(-index)).public_key, role, str(index))
        for index, role in enumerate(roles, 1)
    ]
    keys = list(map(create_key, range(1, key_count + 1)))
    return Roster(sign_roster(AUTHORITY, 1, members, keys), AUTHORITY.public_key)


def has_listed_key(directory):
    node = load_node(Path(directory))
    key = node.membership.short_address, BlsKey(node.identity).public_key
    return key == node.membership.roster.find_proof_key(node.membership.short_address)


@pytest.mark.parametrize("role", ["coordinator", "handheld"])
def test_provisioned_added_and_joining_endpoints_have_listed_keys(nodes_directory, role):
    Path("roster.csv").write_text(ROSTER + f"Desk,{role},\n")
    Path("card.txt").write_text(run_line(f"card own.key Air --role {role}"))
    output = run_line("district add d roster.csv --card card.txt")
    run_line(f"join own.key d/district.update air --hub 127.0.0.1:4242 --district {output.split()[-1]}")
    assert all(map(has_listed_key, ["d/nodes/base", "d/nodes/desk", "air"]))


@pytest.mark.slow
def test_card_of_an_existing_coordinator_upgrades_a_roster_of_format_1():
    with run_hub() as hub_address:
        with (
            patch("ridgemesh.provisioning.district.collect_proof_keys", return_value=[]),
            omit_command_key(),
        ):
            run_line(f"provision roster.csv d --hub {hub_address}")
        assert Path("d/roster.bin").read_bytes()[16] == 1 and not has_listed_key("d/nodes/base")
        card = run_line("card d/nodes/base/identity.key Base --role coordinator").splitlines()[0]
        assert "Listed the proof key of Base" in run_line(f"district add d --card {card}")
        assert "proof key" not in run_line(f"district add d --card {card}")
        with run_directory("base"):
            run_line("publish d/district.update -n d/nodes/base")
    assert has_listed_key("d/nodes/base")


@pytest.mark.parametrize(
    "change",
    [
        *(encode_proof_key(create_key(address)) for address in (0, 1, 3, 4)),
        encode_proof_key(create_key(2))[:-1],
    ],
)
def test_only_an_endpoint_without_a_key_gets_one(change):
    with pytest.raises(MalformedPacketError):
        sign_change(create_roster(3, key_count=1), AUTHORITY, change)


def test_signer_ids_fit_one_byte():
    roster = create_roster(300, key_count=299)
    assert (roster.find_signer_id(256), roster.find_signer_id(257)) == (255, None)
    assert roster.get_proof_key(255) == create_key(256) and roster.get_proof_key(256) is None


def test_handhelds_keys_take_no_signer_ids():
    roster = create_roster(3, key_count=1)
    for change in create_addition(Role.HANDHELD, "Alpha"), *(encode_proof_key(create_key(n)) for n in (4, 2)):
        sign_change(roster, AUTHORITY, change)
    assert list(map(roster.find_signer_id, (1, 2, 4))) == [0, 1, None]
    assert (roster.get_proof_key(1), roster.find_proof_key(4)) == (create_key(2), create_key(4))


def test_merge_keeps_the_keys_of_both_histories():
    abandoned, continued = create_roster(2), create_roster(2)
    for change in create_addition(Role.COORDINATOR, "Desk"), encode_proof_key(create_key(3)):
        sign_change(abandoned, AUTHORITY, change)
    for change in encode_proof_key(create_key(1)), create_addition(Role.RELAY, "Peak"):
        sign_change(continued, AUTHORITY, change)
    merged = merge_rosters(AUTHORITY, copy(abandoned), continued).roster
    assert merged.list_proof_keys() == [create_key(1), create_key(3)._replace(short_address=4)]
    roster = undo_changes(abandoned, find_abandonment(abandoned, merged))
    assert bytes(roster) == bytes(create_roster(2))
    while update := get_update(merged, roster.number + 1):
        assert len(update) <= UPDATE_BYTES_MAX
        roster.replace_data(apply_update(roster, update))
    assert bytes(roster) == bytes(merged)


def test_published_key_switches_a_running_district_to_aggregate_proofs():
    with patch(
        "ridgemesh.testbed.scenario.district.sign_roster", lambda *arguments: sign_roster(*arguments[:3])
    ):
        simulation = create_district()
    handheld, coordinator, district = simulation.handhelds[0], simulation.coordinators[0], simulation.district
    assert_text_is_delivered(simulation, handheld, coordinator)
    public_key = BlsKey(district.identities[coordinator.name]).public_key
    key = ProofKey(district.short_addresses[coordinator.name], public_key)
    publish_roster(district, coordinator.host, sign_serial_changes(district, encode_proof_key(key)))
    simulation.wait_until(lambda: handheld.host.membership.roster.proof_key_count, timeout_s=900)
    assert_text_is_delivered(simulation, handheld, coordinator)
    assert [message.scheme for message in handheld.store.list_outbox(after_row_id=0)] == [
        "ed25519",
        "bls12381",
    ]


def test_adding_a_key_does_not_parse_the_listed_keys():
    """Otherwise `district add` takes the product of the new and the listed keys in time."""
    roster = create_roster(202, key_count=200)
    with patch.object(Roster, "read_proof_key", autospec=True, side_effect=Roster.read_proof_key) as read_key:
        sign_change(roster, AUTHORITY, encode_proof_key(create_key(201)))
    assert read_key.call_count == 0
    assert roster.list_proof_keys() == list(map(create_key, range(1, 202)))
