"""An update that takes the radio longer than a key replacement, and the revocation of a running router."""

from dataclasses import replace
from itertools import combinations
from random import Random

import pytest
from support.membership import boot_as, create_addition, create_district, revoke_node
from support.simulation import create_chain

from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.key_chain import derive_district_key
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, encode_addition, encode_revocation
from ridgemesh.messaging.model import MessageStatus
from ridgemesh.node.config import ModemAddress, NodeConfig
from ridgemesh.node.directory import load_node, provision_node
from ridgemesh.node.updates.messages import UpdateType
from ridgemesh.provisioning.update_file import encode_update_file, parse_update_file
from ridgemesh.testbed.sim.authority import publish_changes


def assert_order_is_delivered(simulation, handheld, timeout_s):
    (base,) = simulation.coordinators
    message_id = base.send_text(handheld.address, "Leave the gully")
    simulation.wait_until(lambda: base.get_status(message_id) is MessageStatus.DELIVERED, timeout_s)


@pytest.fixture(autouse=True)
def spread_requests_as_in_a_large_district(monkeypatch):
    monkeypatch.setattr("ridgemesh.node.updates.radio_distributor._WINDOW_PER_MEMBER_S", 1000)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 13, 31])
def test_key_overtakes_a_long_update_but_reaches_no_revoked_device(seed):
    simulation = create_district(seed, radio={"duty_cycle_percent": 10}, startup_s=600)
    (distant, lost, near), (base,) = simulation.handhelds, simulation.coordinators
    additions = (create_addition(Role.HANDHELD, f"new {index}") for index in range(120))
    publish_changes(simulation.district, base.host, *additions)
    revoke_node(simulation, lost)
    for _ in range(13):
        simulation.advance_time(300)
        assert_order_is_delivered(simulation, near, timeout_s=60)
        assert_order_is_delivered(simulation, distant, timeout_s=120)
    assert distant.host.membership.roster.number < base.host.membership.roster.number
    assert (distant.host.membership.key_epoch, lost.host.membership.key_epoch) == (1, 0)


@pytest.mark.parametrize(("revocation_count", "expected_epoch"), [(16, 1), (17, 0)])
def test_relay_passes_an_early_key_on_only_if_it_knows_every_revocation(revocation_count, expected_epoch):
    simulation = create_district(links=None, relay_count=1, handheld_count=18, startup_s=0)
    (gateway,), (relay,), (member, *others) = simulation.gateways, simulation.relays, simulation.handhelds
    lost = others[:revocation_count]
    revocations = (encode_revocation(node.host.membership.short_address) for node in lost)
    publish_changes(simulation.district, gateway.host, *revocations, KEY_REPLACEMENT)
    for server, node in (gateway, relay), (relay, member), *((relay, node) for node in lost):
        updater, server_updater = node.node.updater, server.node.updater
        for request_type in UpdateType.EARLY_KEY_REQUEST, UpdateType.REQUEST:
            request = updater.create_request()._replace(message_type=request_type)
            address = updater.membership.short_address
            if response := server_updater.create_response(address, request, 1, server.host.now_s):
                assert len(response.encode()) <= 88
                updater.receive_response(server_updater.membership.short_address, response, node.host.now_s)
    assert (relay.host.membership.key_epoch, member.host.membership.key_epoch) == (1, expected_epoch)
    assert not any(node.host.membership.key_epoch for node in lost)


def test_handheld_needs_only_the_chunk_that_it_missed():
    simulation = create_district(startup_s=0)
    gateway, handheld = simulation.gateways[0], simulation.handhelds[0]
    publish_changes(simulation.district, gateway.host, *[KEY_REPLACEMENT] * 3)
    for number in 3, 4, 2:
        chunk = gateway.node.updater.create_chunk(number, 0, 74)
        handheld.node.updater.receive_response(0, chunk, handheld.host.now_s)
    assert handheld.host.membership.roster.number == 4


def test_relay_refuses_a_device_within_minutes_of_a_revocation_that_follows_many_additions():
    simulation = create_district()
    lost, roster = simulation.handhelds[1], simulation.relays[0].host.membership.roster
    additions = (create_addition(Role.HANDHELD, f"new {index}") for index in range(120))
    publish_changes(simulation.district, simulation.coordinators[0].host, *additions)
    revoke_node(simulation, lost)
    simulation.advance_time(600)
    assert roster.is_revoked(lost.address)


@pytest.mark.slow
@pytest.mark.parametrize(("addition_count", "delay_s", "percent"), [(6, 0, 10), (120, 200, 100)])
def test_revocation_overtakes_additions_at_every_relay(addition_count, delay_s, percent):
    simulation = create_district(radio={"duty_cycle_percent": percent})
    (member, lost, _), (base,) = simulation.handhelds, simulation.coordinators
    additions = (create_addition(Role.HANDHELD, f"new {index}") for index in range(addition_count))
    publish_changes(simulation.district, base.host, *additions)
    simulation.advance_time(delay_s)
    revoke_node(simulation, lost)
    simulation.advance_time(180)
    assert all(relay.host.membership.roster.is_revoked(lost.address) for relay in simulation.relays)
    lost.send_text(member.address, "Abandon the search")
    simulation.advance_time(180)
    assert not member.list_inbox_contents()


@pytest.mark.slow
@pytest.mark.parametrize("revocation_count", [42, 43, 130])
def test_dozens_of_revocations_overtake_additions(revocation_count):
    simulation = create_district(links=None, relay_count=1, handheld_count=revocation_count, startup_s=0)
    for handheld in simulation.handhelds:
        simulation.crash_node(handheld)
    changes = [create_addition(Role.HANDHELD, f"new {index}") for index in range(40)]
    changes += (encode_revocation(node.host.membership.short_address) for node in simulation.handhelds)
    publish_changes(simulation.district, simulation.coordinators[0].host, *changes, KEY_REPLACEMENT)
    simulation.advance_time(180)
    assert all(
        simulation.relays[0].host.membership.roster.is_revoked(n.address) for n in simulation.handhelds
    )


def test_relay_grants_an_early_key_only_after_the_last_page_of_revocations():
    simulation = create_district(links=None, relay_count=1, handheld_count=80, startup_s=0)
    (gateway,), (relay,), (member, *lost) = simulation.gateways, simulation.relays, simulation.handhelds
    revocations = (encode_revocation(node.host.membership.short_address) for node in lost)
    publish_changes(simulation.district, gateway.host, *revocations, KEY_REPLACEMENT)

    def request_early_key(node, server):
        updater, address = node.node.updater, node.host.membership.short_address
        return server.node.updater.create_response(address, updater.create_early_request(1), 1, 0)

    def receive_at_relay(response):
        return relay.node.updater.receive_response(gateway.host.membership.short_address, response, 0)

    assert receive_at_relay(request_early_key(relay, gateway))
    for _ in range(3):
        assert not any(request_early_key(node, relay) for node in (member, *lost))
        page = request_early_key(relay, gateway)
        assert len(page.encode()) <= 88
        assert not receive_at_relay(page._replace(payload=bytes(2) + page.payload[4:]))
        assert receive_at_relay(page) and not receive_at_relay(page)
    assert request_early_key(member, relay)
    assert not any(request_early_key(node, relay) for node in lost)


def test_signed_updates_end_a_suspension_that_a_captured_member_has_invented():
    simulation = create_district()
    gateway, relay, handheld = simulation.gateways[0], simulation.relays[1], simulation.handhelds[0]
    forged_list = b"\1" + handheld.host.membership.short_address.to_bytes(2)
    gateway.node.updater._encode_revocations = lambda first_number, free_bytes: forged_list
    additions = (create_addition(Role.HANDHELD, f"new {index}") for index in range(9))
    publish_changes(simulation.district, simulation.coordinators[0].host, *additions, KEY_REPLACEMENT)
    simulation.wait_until(lambda: relay.host.membership.roster.is_revoked(handheld.address))
    simulation.wait_until(lambda: relay.node.updater.version == gateway.node.updater.version, timeout_s=900)
    assert_order_is_delivered(simulation, handheld, timeout_s=600)


@pytest.mark.parametrize("name", ["gateway0", "relay0"])
def test_handheld_leaves_a_router_that_knows_of_its_revocation(name):
    chain = ["gateway0", "handheld0"] if name == "gateway0" else ["gateway0", "relay0", "handheld0"]
    simulation = create_district(links=create_chain(*chain, "gateway1"), startup_s=0)
    router, spare = simulation.nodes[name], simulation.gateways[1]
    simulation.crash_node(spare)
    simulation.advance_time(300)
    simulation.restart_node(spare)
    simulation.advance_time(120)
    revoke_node(simulation, router)
    simulation.wait_until(lambda: router.host.membership.is_revoked)
    revoked_s = simulation.scheduler.now_s
    simulation.advance_time(5)
    status = router.get_node_status()["radio"]
    assert not status["has_uplink"]
    assert_order_is_delivered(
        simulation, simulation.handhelds[0], revoked_s + 300 - simulation.scheduler.now_s
    )
    assert router.get_node_status()["radio"]["frames_sent"] == status["frames_sent"]
    simulation.crash_node(router)
    simulation.restart_node(router)
    simulation.advance_time(120)
    assert router.get_node_status()["radio"]["frames_sent"] == 0


def test_handheld_catches_up_promptly_from_a_gateway_that_it_cannot_take_a_key_from():
    simulation = create_district(links=create_chain("gateway0", "handheld0"))
    (gateway,), (handheld,), (base,) = simulation.gateways, simulation.handhelds, simulation.coordinators
    simulation.crash_node(handheld)
    identity = generate_identity(Random(0))
    additions = [create_addition(Role.HANDHELD, f"new {index}") for index in range(8)]
    additions.append(encode_addition(create_member(0, identity.public_key, Role.GATEWAY, "Spare")))
    publish_changes(simulation.district, base.host, KEY_REPLACEMENT, *additions)
    membership = base.host.membership
    boot_as(gateway, identity, replace(membership, short_address=len(membership.roster)))
    simulation.restart_node(handheld)
    simulation.wait_until(lambda: handheld.node.updater.version == base.node.updater.version, timeout_s=240)


def test_restart_keeps_an_early_key_but_grants_it_to_nobody(tmp_path):
    simulation = create_district(startup_s=0)
    district, relay, handheld = simulation.district, simulation.relays[0], simulation.handhelds[0]
    identity, address = relay.node.updater.identity, relay.host.membership.short_address
    update_file = parse_update_file(encode_update_file(district.authority, district.roster))
    config = NodeConfig(Role.RELAY, ModemAddress("kiss+tcp", "127.0.0.1:1"))
    provision_node(tmp_path / "relay", config, identity, update_file.unwrap_credentials(identity, address))
    key = derive_district_key(district.authority, 1)
    load_node(tmp_path / "relay").membership.store.save_district_key(key, 1, 1, ())
    boot_as(relay, identity, load_node(tmp_path / "relay").membership)
    assert relay.node.updater.list_district_keys() == [key]
    requester, request = handheld.host.membership.short_address, handheld.node.updater.create_request()
    assert relay.node.updater.create_response(requester, request, 74, relay.host.now_s) is None


def test_gateway_that_has_just_started_carries_orders_during_a_long_update():
    names = ["gateway0", *(f"handheld{index}" for index in range(6))]
    links = [[a, b, 20, 0] for a, b in combinations(names, 2)]
    simulation = create_district(links=links, radio={"duty_cycle_percent": 10}, startup_s=4)
    additions = (create_addition(Role.HANDHELD, f"new {index}") for index in range(80))
    publish_changes(simulation.district, simulation.coordinators[0].host, *additions)
    for handheld in simulation.handhelds:
        simulation.advance_time(75)
        assert_order_is_delivered(simulation, handheld, timeout_s=90)
