"""Nodes in contact agree on the roster and the keys after any revocations, restarts and absences."""

import math
from copy import copy
from dataclasses import replace
from random import Random
from unittest.mock import patch

import pytest
from support.membership import (
    boot_as,
    create_addition,
    create_district,
    create_update_file,
    list_alerts,
    revoke_node,
)
from support.simulation import call_node, create_chain, create_simulation

from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.key_chain import derive_district_key
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, encode_addition, encode_revocation
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, MessageStatus
from ridgemesh.node.config import ModemAddress, NodeConfig
from ridgemesh.node.directory import load_node, provision_node
from ridgemesh.testbed.sim.authority import publish_changes, publish_roster, sign_changes

CELL = [
    *create_chain("gateway0", "handheld0", "handheld1", "gateway0"),
    *create_chain("handheld0", "handheld2"),
]


def restart_node(simulation, node):
    simulation.crash_node(node)
    simulation.restart_node(node)


def replace_key(simulation, count=1):
    publish_changes(simulation.district, simulation.coordinators[0].host, *[KEY_REPLACEMENT] * count)


def is_key_accepted(simulation, node, epoch):
    return derive_district_key(simulation.district.authority, epoch) in node.node.updater.list_district_keys()


def assert_texts_are_exchanged(simulation, first, second, timeout_s=240):
    sent = [(a, a.send_text(b.address, "Radio check")) for a, b in ((first, second), (second, first))]
    simulation.wait_until(
        lambda: all(node.get_status(message_id) is MessageStatus.DELIVERED for node, message_id in sent),
        timeout_s,
    )


def assert_sos_is_shown(simulation, sender, neighbor, timeout_s=200):
    call_node(sender, SosService(sender.node.messenger).send_alert, None, text="Fallen")
    simulation.wait_until(neighbor.list_inbox_contents, timeout_s)


def add_device(simulation, node):
    """Publish a new member, and return its identity and provisioned membership for the host of `node`."""
    identity, host = generate_identity(Random(node.name)), simulation.coordinators[0].host
    member = create_member(0, identity.public_key, node.host.role, f"new {node.name}")
    publish_changes(simulation.district, host, encode_addition(member))
    roster = copy(host.membership.roster)
    return identity, replace(
        simulation.district.get_membership(node.name),
        roster=roster,
        short_address=roster.find_member(identity.address).short_address,
        district_key=host.membership.district_key,
        key_epoch=roster.key_epoch,
        base_epoch=roster.key_epoch,
        is_key_age_known=roster.key_epoch == 0,
    )


@pytest.mark.parametrize("name", ["gateway0", "handheld0", "coordinator0"])
def test_restart_between_two_key_replacements_splits_nothing(name):
    simulation = create_district(links=CELL)
    replace_key(simulation)
    simulation.advance_time(200)
    restart_node(simulation, simulation.nodes[name])
    simulation.advance_time(30)
    replace_key(simulation)
    simulation.advance_time(200)
    assert_texts_are_exchanged(simulation, simulation.handhelds[0], simulation.coordinators[0])


def test_handheld_that_gets_a_second_key_after_its_switch_stays_reachable():
    simulation = create_district(links=CELL)
    handheld = simulation.handhelds[0]
    replace_key(simulation)
    simulation.advance_time(1797)
    replace_key(simulation)
    simulation.wait_until(lambda: handheld.host.membership.key_epoch == 2)
    assert_texts_are_exchanged(simulation, handheld, simulation.coordinators[0])


@pytest.mark.slow
@pytest.mark.parametrize("name", ["gateway0", "handheld0", "coordinator1"])
def test_late_publication_at_a_node_that_was_off_does_not_cut_it_off(name):
    simulation = create_district(links=CELL, coordinator_count=2)
    node, (base, night) = simulation.nodes[name], simulation.coordinators
    simulation.crash_node(node)
    replace_key(simulation)
    simulation.advance_time(3700)
    simulation.restart_node(node)
    publish_roster(simulation.district, node.host, base.host.membership.roster)
    assert_texts_are_exchanged(simulation, simulation.handhelds[0], night)
    assert not is_key_accepted(simulation, node, 0)
    assert not is_key_accepted(simulation, base, 0)


@pytest.mark.slow
def test_coordinator_whose_clock_stopped_learns_the_age_of_the_key():
    simulation = create_district(links=CELL)
    (base,) = simulation.coordinators
    replace_key(simulation)
    simulation.advance_time(200)
    node, stopped_s = base.node, base.host.now_s
    simulation.crash_node(base)
    simulation.advance_time(3700)
    simulation.restart_node(base)
    base.host.node = node
    base.host._clock_offset_s += stopped_s - base.host.now_s
    base.host._timer_s = math.inf
    base.host.close_connection()
    base.host.handle_closed()
    assert_texts_are_exchanged(simulation, simulation.handhelds[0], base)


@pytest.mark.parametrize("is_gateway_informed", [True, False])
def test_coordinator_catches_up_from_a_gateway_that_its_roster_lacks(is_gateway_informed):
    simulation = create_district(links=CELL, coordinator_count=2)
    (gateway,), (base, night) = simulation.gateways, simulation.coordinators
    simulation.crash_node(night)
    revoke_node(simulation, gateway)
    boot_as(gateway, *add_device(simulation, gateway))
    simulation.advance_time(200 if is_gateway_informed else 0)
    simulation.crash_node(base)
    simulation.restart_node(night)
    simulation.wait_until(lambda: night.host.membership.key_epoch == 1, timeout_s=130)
    assert_texts_are_exchanged(simulation, simulation.handhelds[0], night, timeout_s=400)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_change_reaches_a_coordinator_within_seconds_while_most_peers_are_off(is_restarted):
    simulation = create_district(links=CELL, coordinator_count=12)
    coordinators = sorted(simulation.coordinators, key=lambda node: node.host.membership.short_address)
    publisher, peer = coordinators[5], coordinators[11]
    for node in simulation.nodes.values():
        if node is not publisher and (is_restarted or node is not peer):
            simulation.crash_node(node)
    revoke_node(simulation, simulation.handhelds[2], publisher)
    if is_restarted:
        simulation.advance_time(10)
        simulation.restart_node(peer)
    simulation.wait_until(lambda: peer.host.membership.key_epoch == 1, timeout_s=10)


def test_coordinator_of_another_history_is_told_although_its_short_address_is_taken():
    simulation = create_district(links=CELL, coordinator_count=2)
    district, (base, night) = simulation.district, simulation.coordinators
    identity, other = generate_identity(Random(0)), copy(district.roster)
    publish_changes(district, base.host, create_addition(Role.COORDINATOR))
    sign_changes(
        district, other, encode_addition(create_member(0, identity.public_key, Role.COORDINATOR, "Night"))
    )
    short_address = other.find_member(identity.address).short_address
    simulation.advance_time(10)
    boot_as(night, identity, replace(night.host.membership, roster=other, short_address=short_address))
    simulation.wait_until(lambda: all("forked_roster" in dict(list_alerts(node)) for node in (base, night)))


@pytest.mark.parametrize("is_order", [True, False])
def test_handheld_of_a_large_district_fetches_the_roster_for_a_new_coordinator(is_order):
    simulation = create_district(links=None, handheld_count=3, coordinator_count=2)
    base, night = simulation.coordinators
    with patch("ridgemesh.node.updates.radio_distributor._WINDOW_PER_MEMBER_S", 1000):
        boot_as(night, *add_device(simulation, night))
        simulation.advance_time(20)
        simulation.crash_node(base)
        for handheld in simulation.handhelds:
            sender, address = (night, handheld.address) if is_order else (handheld, COMMAND_RECIPIENT)
            message = call_node(sender, sender.node.messenger.send_message, address, "Leave the gully")
            simulation.advance_time(100)
            assert sender.get_status(message.message_id) is MessageStatus.DELIVERED


@pytest.mark.parametrize("is_key_age_known", [True, False])
def test_coordinator_that_was_added_with_a_revocation_reaches_a_handheld(is_key_age_known):
    """8c54041 provisioned a key with a known age, as if all earlier keys were retired."""
    simulation = create_district(links=CELL, coordinator_count=2)
    night, (handheld, _, lost) = simulation.coordinators[1], simulation.handhelds
    revoke_node(simulation, lost)
    identity, membership = add_device(simulation, night)
    boot_as(night, identity, replace(membership, is_key_age_known=is_key_age_known))
    message_id = night.send_text(handheld.address, "Radio check")
    simulation.wait_until(lambda: night.get_status(message_id) is MessageStatus.DELIVERED, timeout_s=240)


def test_long_update_does_not_take_a_round_trip_for_each_change():
    simulation = create_simulation(backbone={"latency_s": 0.3})
    additions = (create_addition(Role.HANDHELD, f"new {index}") for index in range(120))
    publish_changes(simulation.district, simulation.coordinators[0].host, *additions, KEY_REPLACEMENT)
    simulation.wait_until(lambda: simulation.gateways[0].host.membership.key_epoch == 1, timeout_s=20)


@pytest.mark.parametrize("change", [KEY_REPLACEMENT, create_addition(Role.HANDHELD)], ids=["key", "addition"])
@pytest.mark.parametrize("is_restarted", [True, False])
def test_first_change_spreads_from_a_handheld_that_was_out_of_range(change, is_restarted):
    simulation = create_district(links=create_chain("gateway0", "handheld0"))
    (gateway,), (handheld,), (base,) = simulation.gateways, simulation.handhelds, simulation.coordinators
    simulation.crash_node(gateway)
    publish_changes(simulation.district, handheld.host, change)
    simulation.advance_time(900)
    if is_restarted:
        restart_node(simulation, handheld)
    simulation.restart_node(gateway)
    simulation.wait_until(lambda: base.node.updater.version == handheld.node.updater.version, timeout_s=360)
    assert_texts_are_exchanged(simulation, handheld, base)


@pytest.mark.parametrize("replacement_count", [0, 1])
def test_handheld_without_a_relay_shows_the_sos_of_a_member_whose_addition_it_missed(replacement_count):
    simulation = create_district(links=CELL)
    absent, other, added = simulation.handhelds
    for node in absent, other, simulation.gateways[0]:
        simulation.crash_node(node)
    replace_key(simulation, replacement_count)
    boot_as(added, *add_device(simulation, added))
    simulation.restart_node(absent)
    assert_sos_is_shown(simulation, added, absent, timeout_s=420)


@pytest.mark.slow
@pytest.mark.parametrize(("publication_count", "epoch_count"), [(1, 4), (1, 30), (12, 1)])
def test_many_replacements_keep_the_key_in_use(publication_count, epoch_count):
    simulation = create_district(links=CELL, radio={"mtu_bytes": 96})
    for _ in range(publication_count):
        replace_key(simulation, epoch_count)
        simulation.advance_time(60)
    simulation.advance_time(400)
    for node in simulation.gateways[0], simulation.handhelds[0]:
        assert node.host.membership.key_epoch == publication_count * epoch_count
        assert node.node.updater.list_district_keys()[0] == simulation.district.district_key


@pytest.mark.slow
def test_relay_resumes_the_age_of_each_key_from_its_directory(tmp_path):
    simulation = create_district(links=create_chain("relay0", "handheld0"))
    district, (relay,) = simulation.district, simulation.relays
    identity, address = relay.node.updater.identity, relay.host.membership.short_address
    update_file = create_update_file(district)
    config = NodeConfig(Role.RELAY, ModemAddress("kiss+tcp", "127.0.0.1:1"))
    provision_node(tmp_path / "relay", config, identity, update_file.unwrap_credentials(identity, address))
    keys = [derive_district_key(district.authority, epoch) for epoch in range(3)]
    observed_epochs = []
    for index in range(8):
        boot_as(relay, identity, load_node(tmp_path / "relay").membership)
        if index < 2:
            publish_changes(district, relay.host, KEY_REPLACEMENT)
        observed_epochs.append(list(map(keys.index, relay.node.updater.list_district_keys())))
        simulation.advance_time(1000)  # Three checkpoints.
    assert observed_epochs == [[0, 1], [0, 2, 1], [1, 2, 0], [2, 1, 0], [2, 1], [2], [2], [2]]


@pytest.mark.slow
def test_sos_of_a_handheld_that_was_off_at_the_retirement_reaches_only_members():
    simulation = create_district(links=CELL)
    sender, neighbor, lost = simulation.handhelds
    simulation.crash_node(lost)
    revoke_node(simulation, lost)
    simulation.advance_time(600)
    simulation.crash_node(sender)
    simulation.advance_time(3300)
    simulation.crash_node(simulation.gateways[0])
    simulation.restart_node(sender)
    simulation.restart_node(lost)
    assert_sos_is_shown(simulation, sender, neighbor, timeout_s=60)
    simulation.wait_until(lambda: not is_key_accepted(simulation, sender, 0), timeout_s=300)
    assert not lost.list_inbox_contents()


@pytest.mark.slow
def test_later_replacements_and_restarts_do_not_prolong_the_first_key():
    simulation = create_district(links=CELL)
    for duration_s in 1500, 1500, 700:
        replace_key(simulation)
        simulation.advance_time(duration_s - 450)
        restart_node(simulation, simulation.gateways[0])
        simulation.advance_time(450)
    assert not any(is_key_accepted(simulation, node, 0) for node in simulation.nodes.values())


def apply_random_history(simulation, nodes, roster, random):
    """Publish, restart and switch off at random. All `nodes` run afterward."""
    district = simulation.district
    addresses = (node.host.membership.short_address for node in simulation.handhelds if node not in nodes)
    lost = list(filter(roster.get_member, addresses))
    for _ in range(6):
        node, action = (
            random.choice(nodes),
            random.choice(["revoke", "revoke", "add", "publish", "restart", "stop"]),
        )
        if node.node is None:
            simulation.restart_node(node)
        if action == "revoke" and lost:
            revocation = encode_revocation(lost.pop())
            sign_changes(district, roster, revocation, *[KEY_REPLACEMENT] * random.choice([1, 1, 5]))
        elif action == "add":
            sign_changes(district, roster, create_addition(Role.HANDHELD, f"new {len(list(roster))}"))
        if action == "restart":
            restart_node(simulation, node)
        elif action != "stop":
            publish_roster(district, node.host, roster)
        if action == "stop" or random.random() < 0.2:
            simulation.crash_node(node)
        simulation.advance_time(random.choice([1, 20, 200, 1000, 1900]))
    for node in nodes:
        if node.node is None:
            simulation.restart_node(node)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(20))
def test_nodes_in_contact_exchange_messages_after_any_history(seed):
    links = [
        *create_chain("gateway0", "relay0", "handheld0", "handheld1", "relay0", loss=0.05),
        *(link for index in range(2, 9) for link in create_chain("gateway1", f"handheld{index}", loss=0.05)),
    ]
    simulation, random = create_district(seed, links, coordinator_count=2), Random(seed)
    for node in simulation.handhelds[3:]:
        simulation.crash_node(node)
    nodes, roster = (
        [node for node in simulation.nodes.values() if node.node],
        copy(simulation.district.roster),
    )
    for round_index in range(9):
        if round_index < 3:
            apply_random_history(simulation, nodes, roster, random)
        simulation.wait_until(lambda: len({node.node.updater.version for node in nodes}) == 1, timeout_s=900)
        for handheld in simulation.handhelds[:3]:
            assert_texts_are_exchanged(simulation, handheld, random.choice(simulation.coordinators), 600)
        simulation.advance_time(550)
    assert not any(node.node.updater.get_status()["accepts_old_key"] for node in nodes)
