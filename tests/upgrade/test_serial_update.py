"""A district that is upgraded while a change of an earlier release's serial roster is still spreading."""

import re
import shutil
from pathlib import Path

import pytest
from support.commands import run_hub, run_line
from support.membership import (
    assert_text_is_delivered,
    create_addition,
    create_district,
    list_alerts,
    list_outdated_nodes,
    sign_serial_changes,
)
from support.process_district import extract_archive
from support.processes import start_command, wait_until
from support.serial_rosters import write_serial_changes, write_serial_revocation

from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, encode_revocation, get_update
from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.directory import load_node
from ridgemesh.testbed.sim.authority import publish_roster, sign_changes


@pytest.mark.parametrize("has_statement", [False, True])
@pytest.mark.parametrize("mtu_bytes", [500, pytest.param(96, marks=pytest.mark.slow)])
def test_nodes_with_different_parts_of_the_changes_converge(mtu_bytes, has_statement):
    simulation = create_district(radio={"mtu_bytes": mtu_bytes})
    district, (member, lost, other), (base,) = (
        simulation.district,
        simulation.handhelds,
        simulation.coordinators,
    )
    additions = (create_addition(role, role.name) for role in (Role.HANDHELD, Role.RELAY, Role.COORDINATOR))
    revocation = encode_revocation(lost.host.membership.short_address)
    roster = sign_serial_changes(district, *additions, revocation, KEY_REPLACEMENT)
    for node, end_number in (simulation.relays[0], 3), (member, 5):
        for number in range(2, end_number):
            node.node.updater.apply_update(get_update(roster.founding, number), node.host.now_s)
        node.host.schedule_timer()
    if has_statement:
        sign_changes(
            district, roster, encode_revocation(other.host.membership.short_address), KEY_REPLACEMENT
        )
    publish_roster(district, base.host, roster)

    revoked = [lost, other][: 1 + has_statement]
    simulation.wait_until(lambda: list_outdated_nodes(simulation, roster.key_epoch) == revoked, timeout_s=900)
    nodes = [node for node in simulation.nodes.values() if node not in revoked]
    simulation.wait_until(lambda: {node.host.membership.roster.number for node in nodes} == {roster.number})
    assert {bytes(node.host.membership.roster) for node in nodes} == {bytes(roster)}
    simulation.wait_until(lambda: lost.host.membership.is_revoked, timeout_s=300)
    assert not any(map(list_alerts, nodes))
    assert_text_is_delivered(simulation, member, base)


@pytest.mark.slow
@pytest.mark.parametrize(
    "archive", sorted((Path(__file__).parent / "data").iterdir()), ids=lambda path: path.name[:7]
)
def test_recorded_directory_takes_an_earlier_update_file_and_then_a_statement(archive, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    extract_archive(archive.read_bytes(), tmp_path)
    write_serial_changes(create_addition(Role.RELAY, "Peak"), directory="district")
    shutil.copy("district/district.update", "serial.update")
    write_serial_revocation("Alpha 1", "district")
    Path("new.csv").write_text("call sign,role\nNew,handheld\n")
    run_line("district add district new.csv")
    run_line("district revoke district saddle")
    directory = Path("district/nodes/base")
    with run_hub() as hub_address:
        config = (directory / "config.toml").read_text()
        (directory / "config.toml").write_text(re.sub(r'(?<=")127\.0\.0\.1:\d{5}', hub_address, config))
        with start_command("run", directory):
            wait_until(NodeClient(directory).is_running)
            for path in "serial.update", "district/district.update":
                assert "passes them on" in run_line(f"publish {path} -n {directory}")

    membership = load_node(directory).membership
    call_signs = {member.call_sign for member in membership.roster if not member.is_revoked}
    assert call_signs == {"Base", "Night", "North", "Peak", "New"} and membership.key_epoch == 2
