"""A revocation that follows many additions, of which a handheld knows more than its relay."""

import pytest
from support.busy_district import create_links, run_traffic
from support.membership import create_addition, create_district, revoke_node
from support.simulation import create_chain

from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT
from ridgemesh.node.updates.messages import UpdateType, parse_message
from ridgemesh.node.updates.radio_distributor import RadioDistributor
from ridgemesh.radio.wire.frame import parse_frame
from ridgemesh.testbed.sim.authority import publish_changes, publish_roster


def revoke_after_additions(margin_db):
    """handheld0 has the additions before its relay, as after a visit to a gateway. handheld1 is revoked."""
    links = create_chain("gateway0", "relay0", "handheld1")
    simulation = create_district(links=links + create_chain("relay0", "handheld0", margin_db=margin_db))
    (member, lost), (base,) = simulation.handhelds, simulation.coordinators
    additions = (create_addition(Role.HANDHELD, f"new {index}") for index in range(60))
    publish_changes(simulation.district, base.host, *additions)
    publish_roster(simulation.district, member.host, base.host.membership.roster)
    simulation.advance_time(60)
    revoke_node(simulation, lost)
    return simulation


def test_relay_takes_a_revocation_from_its_parent_beside_a_stronger_handheld():
    simulation = revoke_after_additions(margin_db=30)
    membership, lost = simulation.relays[0].host.membership, simulation.handhelds[1]
    simulation.wait_until(lambda: membership.roster.is_revoked(lost.address), 300)


@pytest.mark.slow
@pytest.mark.parametrize("margin_db", [10, 30])
def test_handheld_takes_the_key_from_a_relay_that_lacks_the_additions(margin_db):
    simulation = revoke_after_additions(margin_db)
    member, lost = simulation.handhelds
    simulation.wait_until(lambda: member.host.membership.key_epoch == 1, 420)
    simulation.advance_time(300)
    assert lost.host.membership.key_epoch == 0


def test_relay_grants_no_key_to_a_revoked_handheld_with_a_newer_roster():
    simulation = revoke_after_additions(margin_db=10)
    (member, lost), (relay,) = simulation.handhelds, simulation.relays
    simulation.wait_until(lambda: relay.host.membership.key_epoch == 1, 300)
    for node in member, lost:
        request = node.node.updater.create_request()._replace(version=(61, 0))
        address = node.host.membership.short_address
        response = relay.node.updater.create_response(address, request, 74, relay.host.now_s)
        assert (response is None) == (node is lost)


@pytest.mark.parametrize("name", ["relay0", "handheld0"])
def test_key_overtakes_the_additions_after_eight_lost_grants(name):
    simulation = create_district(links=create_chain(name, "gateway0", "handheld1"))
    node, (gateway,), (base,) = simulation.nodes[name], simulation.gateways, simulation.coordinators
    updater, lost_grants = gateway.node.updater, []
    create_response = updater.create_response

    def lose_grants(*arguments):
        response = create_response(*arguments)
        if response and response.message_type == UpdateType.KEY_GRANT and len(lost_grants) < 8:
            lost_grants.append(response)
            return None
        return response

    updater.create_response = lose_grants
    additions = (create_addition(Role.HANDHELD, f"new {index}") for index in range(120))
    publish_changes(simulation.district, base.host, *additions)
    revoke_node(simulation, simulation.nodes["handheld1"])
    simulation.wait_until(lambda: node.host.membership.key_epoch == 1, 400)
    assert len(lost_grants) == 8


@pytest.mark.parametrize("seed", range(3))
def test_handheld_learns_its_revocation_behind_four_additions_in_two_minutes(seed):
    simulation = create_district(seed, links=create_chain("gateway0", "handheld0"), modem="plain")
    (lost,), (base,) = simulation.handhelds, simulation.coordinators
    additions = (create_addition(Role.HANDHELD, f"new {index}") for index in range(4))
    publish_changes(simulation.district, base.host, *additions)
    revoke_node(simulation, lost)
    simulation.wait_until(lambda: lost.host.membership.is_revoked, 120)
    assert lost.host.membership.key_epoch == 0


@pytest.mark.parametrize(
    ("name", "expected_type"),
    [
        ("handheld0", UpdateType.HEAD_CHUNK),
        ("handheld1", UpdateType.KEY_GRANT),
        ("relay0", UpdateType.HEAD_CHUNK),
    ],
)
def test_only_a_revoked_member_gets_the_statement_for_a_key_request(name, expected_type):
    simulation = create_district(startup_s=0)
    gateway, requester, now_s = simulation.gateways[0], simulation.nodes[name], 0.0
    publish_changes(simulation.district, gateway.host, create_addition(Role.HANDHELD), KEY_REPLACEMENT)
    for node in simulation.handhelds[0], simulation.relays[0]:
        revoke_node(simulation, node, gateway)
    server, client = (
        RadioDistributor(node.node.context, node.node.updater, lambda: 0, list, now_s)
        for node in (gateway, requester)
    )
    request = requester.node.updater.create_key_request(None)
    data = client._encode_frame(gateway.host.membership.short_address, request)
    assert server.receive_frame(parse_frame(data), data, None, now_s)
    response = server.take_frame(now_s)
    assert (response and parse_message(parse_frame(response).update[2:]).message_type) == expected_type


@pytest.mark.slow
def test_revocation_crosses_a_busy_chain_of_relays_in_five_minutes():
    links = create_links([4, 6, 6, 4], ["gateway0", "relay0", "relay1", "relay2"], loss=0.05)
    for seed in range(20):
        simulation = create_district(seed, links=links, startup_s=300, modem="plain")
        additions = (create_addition(Role.HANDHELD, f"new {index}") for index in range(16))
        publish_changes(simulation.district, simulation.coordinators[0].host, *additions)
        run_traffic(simulation, 120, 600)
        revoke_node(simulation, simulation.handhelds[0])
        run_traffic(simulation, 300, 600)
        assert all(relay.host.membership.key_epoch for relay in simulation.relays)
