"""A revocation takes effect at a node that cannot save the roster."""

from dataclasses import replace
from functools import partial
from unittest.mock import Mock

import pytest
from support.command import create_command_district, submit_message
from support.membership import (
    assert_text_is_delivered,
    boot_as,
    create_addition,
    create_district,
    create_update_file,
    revoke_node,
)

from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ModemAddress, NodeConfig, TcpAddress
from ridgemesh.node.directory import load_node, provision_node
from ridgemesh.node.updates.membership_writer import MembershipWriter
from ridgemesh.testbed.sim.authority import publish_changes


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_coordinator_with_a_full_disk_does_not_send_a_revoked_authors_order(is_disk_full):
    simulation = create_command_district(coordinator_count=3)
    (_, peer, author), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(handheld)
    message_id = submit_message(author, handheld.address, "Abandon the search")
    simulation.advance_time(10)
    simulation.crash_node(author)
    if is_disk_full:
        fill_disk(peer.host.membership)
    revoke_node(simulation, author)
    simulation.advance_time(120)
    attempt_count = peer.node.messenger.get_status(peer.host.now_s)["attempts"]
    assert (peer.get_status(message_id), attempt_count) == ("failed", 0)


class FullDisk:
    """Wraps the `MembershipStore` and the register's file of a node. Their writes fail while `is_full`."""

    def __init__(self):
        self.is_full = True

    def wrap_storage(self, storage, method_names):
        def call_method(name, *arguments):
            if self.is_full:
                raise StorageError("disk is full")
            return getattr(storage, name)(*arguments)

        return Mock(wraps=storage, **{name: partial(call_method, name) for name in method_names})


def fill_disk(membership, disk=None, has_reserve=False):
    """With `has_reserve`, the space that the register has reserved is still writable."""
    disk, register = disk or FullDisk(), membership.roster.register
    membership.store = disk.wrap_storage(
        membership.store, ["save_roster", "save_district_key", "save_revocation"]
    )
    if not has_reserve:
        register._flash = disk.wrap_storage(
            register._flash or Mock(read=lambda _, size: bytes(size)), ["write", "sync"]
        )
    return disk


def boot_on_full_disk(simulation, node, directory, has_reserve=False):
    district, identity = simulation.district, node.node.updater.identity
    update_file = create_update_file(district)
    credentials = update_file.unwrap_credentials(identity, node.host.membership.short_address)
    config = NodeConfig(node.host.role, ModemAddress("kiss+tcp", "127.0.0.1:1"))
    if config.role is Role.GATEWAY:
        config = replace(config, hubs=(TcpAddress("127.0.0.1", 1),))
    provision_node(directory, config, identity, credentials)
    membership = load_node(directory).membership
    disk = fill_disk(membership, has_reserve=has_reserve)
    boot_as(node, identity, membership)
    return disk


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
        membership = load_node(directory).membership
        fill_disk(membership, disk)
        boot_as(node, node.node.updater.identity, membership)
        simulation.wait_until(lambda: node.host.membership.key_epoch == 1, timeout_s=300)
    status = node.node.updater.get_status()
    assert node.host.membership.roster.is_revoked(lost.address)
    assert (status["is_saved"], status["last_update_error"]) == (False, "disk is full")

    disk.is_full = False
    simulation.advance_time(400)
    stored = load_node(directory).membership
    assert (stored.roster.number, stored.key_epoch, stored.base_epoch) == (2, 1, 0)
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
    fill_disk(simulation.nodes[name].host.membership)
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
    disk = boot_on_full_disk(simulation, router, tmp_path / "node", has_reserve=True)
    publish_changes(simulation.district, base.host, create_addition(Role.HANDHELD))
    revoke_node(simulation, lost)
    simulation.advance_time(900)
    expected = base.host.membership.roster.statements.current
    assert [node.host.membership.roster.statements.current for node in (handheld, router)] == [expected] * 2
    assert not router.node.updater.get_status()["is_saved"]
    assert router.host.membership.roster.register.is_saved
    assert router.host.membership.roster.get_role(list(base.host.membership.roster)[-1].short_address)

    disk.is_full = False
    simulation.advance_time(31)
    stored = load_node(tmp_path / "node").membership
    assert (stored.roster.statements.current, stored.key_epoch) == (expected, 1)


def test_relay_whose_disk_refuses_every_write_passes_the_roster_on():
    simulation = create_district()
    fill_disk(simulation.relays[1].host.membership)
    revoke_node(simulation, simulation.handhelds[1])
    simulation.advance_time(900)
    assert simulation.handhelds[0].host.membership.roster.number == 2


def test_failed_key_write_does_not_postpone_the_retry_of_the_statement():
    membership = Mock()
    fill_disk(membership)
    writer = MembershipWriter(membership)
    writer.save_register(Mock(save_changes=Mock(side_effect=StorageError("disk is full"))), True, 0)
    writer.save_key(20)
    assert writer.retry_due_s == 30
    writer.handle_timer(30)
    assert writer.retry_due_s == 60
