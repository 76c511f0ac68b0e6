"""Detection and repair of a roster that a restored authority backup has forked."""

import shutil
from contextlib import ExitStack
from copy import copy
from dataclasses import replace
from pathlib import Path
from random import Random

import pytest
from support.commands import run_directory, run_line
from support.membership import (
    assert_text_is_delivered,
    boot_as,
    create_addition,
    create_district,
    ignore_revocation,
    list_alerts,
    revoke_node,
)
from support.processes import assert_text_is_delivered as assert_text_reaches_client
from support.processes import reserve_port, start_command, wait_until
from support.serial_rosters import write_serial_changes, write_serial_revocation
from support.simulation import create_chain

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, parse_addition
from ridgemesh.messaging.model import MessageStatus
from ridgemesh.node.directory import load_node
from ridgemesh.provisioning.issuer import Issuer
from ridgemesh.provisioning.update_file import read_update_file
from ridgemesh.testbed.sim.authority import publish_changes, publish_snapshot


def publish_merge(simulation, publisher, own, other):
    issuer = Issuer(simulation.district.authority, copy(own))
    issuer.roster.own_short_address = 0
    issuer.merge_roster(other, publisher.host.get_utc_s())
    publish_snapshot(simulation.district, publisher.host, issuer)
    return issuer.roster


@pytest.mark.slow
@pytest.mark.parametrize("second_name", ["coordinator1", "relay1"])
@pytest.mark.parametrize("addition_count", [1, 2, 3])
@pytest.mark.parametrize("is_revocation_abandoned", [False, True])
def test_fork_is_reported_and_a_merge_excludes_the_revoked_device(
    second_name, addition_count, is_revocation_abandoned
):
    simulation = create_district(coordinator_count=2, radio={"mtu_bytes": 96 if addition_count == 2 else 500})
    base, second, (member, lost, distant) = (
        simulation.coordinators[0],
        simulation.nodes[second_name],
        simulation.handhelds,
    )
    revoke_node(simulation, lost, base)
    additions = [create_addition(Role.HANDHELD, f"New {index}") for index in range(addition_count)]
    publish_changes(simulation.district, second.host, *additions, *[KEY_REPLACEMENT] * addition_count)
    rosters = [copy(node.host.membership.roster) for node in (second, base)]
    simulation.wait_until(lambda: all(map(list_alerts, [*simulation.coordinators, second])), timeout_s=300)
    simulation.advance_time(2 * 3600)
    assert [kind for kind, _ in list_alerts(base)] == ["forked_roster"]

    roster = publish_merge(simulation, base, *rosters[:: -1 if is_revocation_abandoned else 1])
    nodes = [node for node in simulation.nodes.values() if node is not lost]
    simulation.wait_until(
        lambda: {node.node.updater.version for node in nodes} == {(roster.number, roster.key_epoch)},
        timeout_s=1200,
    )
    assert {node.host.membership.roster.statements.current for node in nodes} == {roster.statements.current}
    ignore_revocation(lost)
    message_id = lost.send_text(base.address, "revoked", expiry_s=600)
    assert_text_is_delivered(simulation, member, distant)
    simulation.advance_time(700)
    assert lost.get_status(message_id) is MessageStatus.FAILED
    assert lost.host.membership.key_epoch < roster.key_epoch
    assert not any(map(list_alerts, nodes))


ADDRESS_IS_SHARED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a directory that is copied by hand issues the same addresses"
)


@pytest.mark.parametrize(
    ("is_forked", "is_backup"),
    [(False, False), (True, True), pytest.param(True, False, marks=ADDRESS_IS_SHARED)],
)
def test_gateways_of_two_histories_are_no_duplicate_device(is_forked, is_backup):
    links = create_chain("gateway0", "gateway1", "gateway2", "gateway0", "handheld0")
    simulation = create_district(links=links, gateway_count=3)
    membership = simulation.coordinators[0].host.membership
    computers = {"South": simulation.nodes["gateway1"], "East": simulation.nodes["gateway2"]}
    for copy_index, (call_sign, computer) in enumerate(computers.items()):
        roster = copy(membership.roster)
        issuer = Issuer(simulation.district.authority, roster, copy_index * is_backup)
        for name in [call_sign] if is_forked else computers:
            issuer.certify_member(parse_addition(create_addition(Role.GATEWAY, name), 0))
        identity = generate_identity(Random(call_sign))
        short_address = roster.find_member(identity.address).short_address
        boot_as(
            computer, identity, replace(computer.host.membership, roster=roster, short_address=short_address)
        )
    simulation.advance_time(300)
    assert "duplicate_device" not in [kind for node in computers.values() for kind, _ in list_alerts(node)]


def get_membership(client):
    return client.get_status()["membership"]


@pytest.mark.slow
def test_fork_is_reported_and_repaired_between_real_processes():
    Path("roster.csv").write_text(
        "call sign,role\nEast,coordinator\nWest,coordinator\nLost,coordinator\nNorth,gateway\n"
    )
    Path("new.csv").write_text("call sign,role\nNew,coordinator\n")
    with ExitStack() as stack:
        hub_address = f"127.0.0.1:{stack.enter_context(reserve_port())}"
        modem_url = f"kiss+tcp://127.0.0.1:{stack.enter_context(reserve_port())}"
        run_line(f"provision roster.csv d --hub {hub_address} --modem {modem_url}")
        run_line("district backup d backup")
        run_line("district revoke d lost")
        run_line("district add backup new.csv")
        run_line("district install backup new --to d/nodes")
        log_file = stack.enter_context(Path("west.log").open("w"))
        east = stack.enter_context(run_directory("east"))
        west = stack.enter_context(run_directory("west", stderr=log_file))
        assert "roster 2" in run_line("publish d/district.update -n d/nodes/east")
        assert "roster 2" in run_line("publish backup/district.update -n d/nodes/west")
        stack.enter_context(start_command("hub", "--listen", hub_address))
        gateway = stack.enter_context(run_directory("north"))
        wait_until(lambda: all(get_membership(client)["alerts"] for client in (east, west)))
        assert "forked_roster" in run_line("status -n d/nodes/east")
        assert "two conflicting rosters" in Path("west.log").read_text()
        assert "district merge" in run_line("publish backup/district.update -n d/nodes/east", 2)

        assert "Lost is no longer a member" in run_line("district merge backup d/nodes/east/roster.bin")
        run_line("publish backup/district.update -n d/nodes/west")
        new, lost = (stack.enter_context(run_directory(name)) for name in ("new", "lost"))
        clients = east, west, gateway, new
        wait_until(lambda: all(get_membership(client)["key_epoch"] == 2 for client in clients))
        assert len({get_membership(client)["roster_fingerprint"] for client in clients}) == 1
        assert not any(get_membership(client)["alerts"] for client in clients)
        assert_text_reaches_client(new, east, "merged")
        wait_until(lambda: get_membership(lost)["is_revoked"])
        with pytest.raises(InputError, match="is revoked"):
            lost.send_message({"to": "west", "text": "revoked"})


def test_publish_repairs_two_nested_forks():
    run_line("provision roster.csv d --hub 127.0.0.1:1")
    run_line("district backup d first")
    run_line("district replace-key d")
    run_line("district backup d second")
    run_line("district revoke d lost")
    run_line("district revoke second north")
    run_line("district revoke first alpha-1")
    with run_directory("base") as client:
        run_line("publish d/district.update -n d/nodes/base")
        run_line("district merge d second/roster.bin")
        run_line("district merge d first/roster.bin")
        run_line("publish d/district.update -n d/nodes/base")
        expected = read_update_file(Path("d/district.update")).roster.get_fingerprint().hex()
        assert get_membership(client)["roster_fingerprint"] == expected


@pytest.mark.parametrize("has_statement", [False, True])
def test_fork_of_an_earlier_release_is_merged_and_published_on_the_stopped_node(
    nodes_directory, has_statement
):
    shutil.copytree("d", "other")
    write_serial_revocation("Lost")
    write_serial_changes(create_addition(Role.RELAY, "Peak"), directory="other")
    if has_statement:
        run_line("district revoke d alpha-1")
    with run_directory("base"):
        run_line("publish d/district.update -n d/nodes/base")
        assert "conflicts" in run_line("publish other/district.update -n d/nodes/base", 2)
        run_line("district merge d other/roster.bin")
        assert "stop the node" in run_line("publish d/district.update -n d/nodes/base", 2)
    assert "Start the node" in run_line("publish d/district.update -n d/nodes/base")

    membership = load_node(nodes_directory / "base").membership
    call_signs = {member.call_sign for member in membership.roster if not member.is_revoked}
    assert call_signs == {"Base", "North", "Peak"} | (set() if has_statement else {"Alpha 1"})
    assert membership.key_epoch == membership.roster.key_epoch > 1 + has_statement
