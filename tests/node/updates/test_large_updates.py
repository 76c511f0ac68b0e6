"""Revocations among many other changes, and the revocation of a running router."""

from dataclasses import replace
from itertools import combinations
from random import Random

import pytest
from support.membership import boot_as, create_addition, create_district, create_update_file, revoke_node
from support.simulation import create_chain

from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.key_chain import derive_district_key
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, encode_addition, encode_revocation
from ridgemesh.messaging.model import MessageStatus
from ridgemesh.node.config import ModemAddress, NodeConfig
from ridgemesh.node.directory import load_node, provision_node
from ridgemesh.node.updates.messages import UpdateType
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
    assert (distant.host.membership.key_epoch, lost.host.membership.key_epoch) == (1, 0)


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


@pytest.mark.parametrize("revocation_count", [16, 17, 79])
def test_relay_takes_and_grants_a_key_only_after_the_last_page_of_revocations(revocation_count):
    simulation = create_district(links=None, relay_count=1, handheld_count=revocation_count + 1, startup_s=0)
    (gateway,), (relay,), (member, *lost) = simulation.gateways, simulation.relays, simulation.handhelds
    revocations = (encode_revocation(node.host.membership.short_address) for node in lost)
    publish_changes(simulation.district, gateway.host, *revocations, KEY_REPLACEMENT)

    def create_response(server, node, request):
        response = server.node.updater.create_response(node.host.membership.short_address, request, 80, 0)
        assert response is None or len(response.encode()) <= 88
        return response

    def is_granted_by_relay(node):
        response = create_response(relay, node, node.node.updater.create_key_request(None))
        return response is not None and response.message_type == UpdateType.KEY_GRANT

    def receive_at_relay(response):
        return relay.node.updater.receive_response(gateway.host.membership.short_address, response, 0)

    early_grant = create_response(gateway, relay, relay.node.updater.create_key_request(None))
    while relay.host.membership.roster.number == 1:
        assert not receive_at_relay(early_grant) and not any(map(is_granted_by_relay, (member, *lost)))
        part = create_response(gateway, relay, relay.node.updater.create_request(is_resumed=True))
        if part.message_type == UpdateType.PAGE:
            assert not receive_at_relay(part._replace(payload=part.payload[:-4]))
        assert receive_at_relay(part)
    assert receive_at_relay(early_grant)
    assert is_granted_by_relay(member) and not any(map(is_granted_by_relay, lost))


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
    short_address = membership.roster.find_member(identity.address).short_address
    boot_as(gateway, identity, replace(membership, short_address=short_address))
    simulation.restart_node(handheld)
    simulation.wait_until(lambda: handheld.node.updater.version == base.node.updater.version, timeout_s=240)


def test_restart_keeps_an_early_key_but_grants_it_to_nobody(tmp_path):
    simulation = create_district(startup_s=0)
    district, relay, handheld = simulation.district, simulation.relays[0], simulation.handhelds[0]
    identity, address = relay.node.updater.identity, relay.host.membership.short_address
    update_file = create_update_file(district)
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
