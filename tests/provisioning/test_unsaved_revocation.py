"""A revocation takes effect at a node that cannot save the roster."""

from dataclasses import replace
from mmap import mmap
from unittest.mock import Mock

import pytest
from support.command import create_command_district, submit_message
from support.membership import (
    assert_text_is_delivered,
    boot_as,
    create_addition,
    create_district,
    revoke_node,
)

from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ModemAddress, NodeConfig, TcpAddress
from ridgemesh.node.directory import load_node, provision_node
from ridgemesh.node.spare_roster import SpareRosterFiles
from ridgemesh.node.updates.membership_writer import MembershipWriter
from ridgemesh.node.updates.updater import MembershipUpdater
from ridgemesh.provisioning.update_file import encode_update_file, parse_update_file
from ridgemesh.testbed.sim.authority import publish_changes


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_coordinator_with_a_full_disk_does_not_send_a_revoked_author_s_order(is_disk_full):
    simulation = create_command_district(coordinator_count=3)
    (_, peer, author), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(handheld)
    message_id = submit_message(author, handheld.address, "Abandon the search")
    simulation.advance_time(10)
    simulation.crash_node(author)
    if is_disk_full:
        peer.host.membership.store = Mock(save_roster=Mock(side_effect=StorageError("disk is full")))
    revoke_node(simulation, author)
    simulation.advance_time(120)
    attempt_count = peer.node.messenger.get_status(peer.host.now_s)["attempts"]
    assert (peer.get_status(message_id), attempt_count) == ("failed", 0)


class FullDisk:
    """Wraps a `MembershipStore`, whose writes fail while `is_full`."""

    def __init__(self, store):
        self.store, self.is_full = store, True

    def __getattr__(self, name):
        return Mock(side_effect=StorageError("disk is full")) if self.is_full else getattr(self.store, name)


class FullDiskWithReserve(FullDisk):
    """The space that the node has reserved is still writable."""

    def reserve_roster_space(self):
        self.store.reserve_roster_space()

    def map_unsaved_roster(self, data):
        return self.store.map_unsaved_roster(data)


def boot_on_full_disk(simulation, node, directory, disk_type=FullDisk):
    district, identity = simulation.district, node.node.updater.identity
    update_file = parse_update_file(encode_update_file(district.authority, district.roster))
    credentials = update_file.unwrap_credentials(identity, node.host.membership.short_address)
    config = NodeConfig(node.host.role, ModemAddress("kiss+tcp", "127.0.0.1:1"))
    if config.role is Role.GATEWAY:
        config = replace(config, hubs=(TcpAddress("127.0.0.1", 1),))
    provision_node(directory, config, identity, credentials)
    membership = load_node(directory).membership
    membership.store = disk_type(membership.store)
    boot_as(node, identity, membership)
    return membership.store


@pytest.mark.slow
@pytest.mark.parametrize("name", ["relay1", "handheld0"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_revocation_applies_on_a_full_disk_and_is_saved_later(tmp_path, name, is_restarted):
    simulation = create_district()
    node, lost, directory = simulation.nodes[name], simulation.handhelds[1], tmp_path / "node"
    disk = boot_on_full_disk(simulation, node, directory)
    revoke_node(simulation, lost)
    simulation.wait_until(lambda: node.host.membership.key_epoch == 1, timeout_s=300)
    if is_restarted:
        boot_as(node, node.node.updater.identity, replace(load_node(directory).membership, store=disk))
        simulation.wait_until(lambda: node.host.membership.key_epoch == 1, timeout_s=300)
    status = node.node.updater.get_status()
    assert node.host.membership.roster.is_revoked(lost.address)
    assert (status["is_saved"], status["last_update_error"]) == (False, "disk is full")

    disk.is_full = False
    simulation.advance_time(400)
    stored = load_node(directory).membership
    assert (stored.roster.number, stored.key_epoch, stored.base_epoch) == (3, 1, 0)
    status = node.node.updater.get_status()
    assert (status["is_saved"], status["last_update_error"]) == (True, None)


def test_handheld_saves_its_own_revocation_once_it_has_space(tmp_path):
    simulation = create_district()
    lost = simulation.handhelds[1]
    disk = boot_on_full_disk(simulation, lost, tmp_path / "node")
    revoke_node(simulation, lost)
    simulation.wait_until(lambda: lost.host.membership.is_revoked, timeout_s=300)
    disk.is_full = False
    simulation.advance_time(31)
    assert load_node(tmp_path / "node").membership.is_revoked


@pytest.mark.slow
@pytest.mark.parametrize("name", ["gateway0", "relay0", "relay1", "coordinator0"])
def test_full_disk_on_the_path_cuts_off_only_the_revoked_handheld(name):
    simulation = create_district()
    (handheld, lost, _), (base,) = simulation.handhelds, simulation.coordinators
    simulation.nodes[name].host.membership.store = FullDisk(None)
    revoke_node(simulation, lost)
    simulation.advance_time(300)
    for node in base, *simulation.gateways, *simulation.relays:
        assert node.host.membership.roster.is_revoked(lost.address)
    simulation.advance_time(3600)
    assert_text_is_delivered(simulation, handheld, base)
    assert_text_is_delivered(simulation, base, handheld)
    assert lost.host.membership.key_epoch == 0


@pytest.mark.slow
@pytest.mark.parametrize("name", ["gateway0", "relay1"])
def test_router_with_a_full_disk_accepts_additions_and_forwards_the_roster(tmp_path, name):
    simulation = create_district()
    router, (handheld, lost, _), (base,) = (
        simulation.nodes[name],
        simulation.handhelds,
        simulation.coordinators,
    )
    disk = boot_on_full_disk(simulation, router, tmp_path / "node", FullDiskWithReserve)
    publish_changes(simulation.district, base.host, create_addition(Role.HANDHELD))
    revoke_node(simulation, lost)
    simulation.advance_time(900)
    expected = bytes(base.host.membership.roster)
    assert bytes(handheld.host.membership.roster) == bytes(router.host.membership.roster) == expected
    assert not router.node.updater.get_status()["is_saved"]
    assert isinstance(router.host.membership.roster._data, mmap)

    disk.is_full = False
    simulation.advance_time(31)
    assert (tmp_path / "node/roster.bin").read_bytes() == expected


@pytest.mark.parametrize(("free_kib", "expected_kib"), [(300, 0), (400, 258)])
def test_reserve_leaves_space_for_a_saved_roster(tmp_path, monkeypatch, free_kib, expected_kib):
    monkeypatch.setattr("os.statvfs", lambda path: Mock(f_bavail=free_kib, f_frsize=1024))
    SpareRosterFiles(tmp_path).reserve_space(1024)
    assert sum(path.stat().st_size for path in tmp_path.glob("*.spare-*")) == expected_kib * 1024


def test_failed_write_to_the_reserve_leaves_the_roster_in_use_intact(tmp_path):
    files = SpareRosterFiles(tmp_path)
    files.reserve_space(0)
    first = files.map_data(b"first")
    (tmp_path / "roster.spare-1").unlink()
    for _ in range(2):
        with pytest.raises(FileNotFoundError):
            files.map_data(b"other")
    assert first[:] == b"first"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a roster exceeds a router's state budget")
def test_relay_whose_disk_refuses_every_write_passes_the_roster_on():
    simulation = create_district()
    simulation.relays[1].host.membership.store = FullDisk(None)
    revoke_node(simulation, simulation.handhelds[1])
    simulation.advance_time(900)
    assert simulation.handhelds[0].host.membership.roster.number == 3


def test_relay_fetches_the_roster_after_a_grant_that_lists_no_revocations(tmp_path, monkeypatch):
    encode_revocations = Mock(return_value=b"\xff")  # As for more revocations than fit one frame.
    monkeypatch.setattr(MembershipUpdater, "_encode_revocations", encode_revocations)
    simulation = create_district()
    relay = simulation.relays[1]
    disk = boot_on_full_disk(simulation, relay, tmp_path / "node")
    revoke_node(simulation, simulation.handhelds[1])
    simulation.wait_until(lambda: relay.host.membership.key_epoch == 1, timeout_s=300)
    encode_revocations.reset_mock()
    simulation.advance_time(45)
    repeated_grant_count = encode_revocations.call_count
    disk.is_full = False
    simulation.advance_time(200)
    assert (relay.host.membership.roster.number, repeated_grant_count) == (3, 0)


def test_failed_key_write_does_not_postpone_the_retry_of_the_roster():
    writer = MembershipWriter(Mock(store=FullDisk(None)), is_router=True)
    with pytest.raises(StorageError):
        writer.replace_roster(b"", 0)
    writer.save_key(20)
    writer.handle_timer(30)
    assert (writer.is_roster_blocked, writer.retry_due_s) == (False, 60)
