"""Roster updates and key replacement in simulated districts."""

from copy import copy
from dataclasses import replace
from random import Random

import pytest
from support.membership import (
    assert_text_is_delivered,
    boot_as,
    create_addition,
    create_district,
    create_update_file,
    ignore_revocation,
    list_frames,
    list_outdated_nodes,
    revoke_node,
    sign_serial_changes,
)

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.key_chain import KeyGrant, derive_district_key, wrap_grant
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import (
    KEY_REPLACEMENT,
    encode_addition,
    encode_revocation,
    get_update,
    sign_change,
)
from ridgemesh.crypto.snapshot import Snapshot
from ridgemesh.crypto.statement import sign_statement
from ridgemesh.messaging.model import MessageStatus
from ridgemesh.node.config import ModemAddress, NodeConfig
from ridgemesh.node.directory import load_node, provision_node
from ridgemesh.node.updates.messages import UpdateType
from ridgemesh.node.updates.radio_distributor import RadioDistributor
from ridgemesh.node.updates.updater import KEY_RETIREMENT_AGE_S, KEY_SWITCH_AGE_S
from ridgemesh.radio.network import RadioNetwork
from ridgemesh.radio.wire.frame import StandaloneType, encode_standalone_frame, parse_frame
from ridgemesh.testbed.sim.authority import publish_changes, publish_roster


def test_district_without_updates_sends_no_update_frame():
    simulation = create_district()
    assert_text_is_delivered(simulation, simulation.handhelds[0], simulation.coordinators[0])
    assert all(parse_frame(frame).update is None for frame in list_frames(simulation))


@pytest.mark.slow
def test_congestion_slows_update_frames_but_a_revocation_still_spreads(monkeypatch):
    frame_counts = []
    for level in 0.0, 5.0:
        monkeypatch.setattr(RadioNetwork, "congestion_level", level)
        simulation = create_district()
        revoke_node(simulation, simulation.handhelds[1])
        simulation.advance_time(60)
        frame_counts.append(sum(parse_frame(frame).update is not None for frame in list_frames(simulation)))
        simulation.advance_time(240)
        assert list_outdated_nodes(simulation) == [simulation.handhelds[1]]
    assert frame_counts[1] < 0.8 * frame_counts[0]


@pytest.mark.slow
@pytest.mark.parametrize(("level", "minimum_s", "maximum_s"), [(0, 8, 16), (3, 17, 30), (7.5, 31, 78)])
def test_advertisements_back_off_and_a_revocation_still_spreads(monkeypatch, level, minimum_s, maximum_s):
    monkeypatch.setattr(RadioNetwork, "congestion_level", level)
    simulation = create_district()
    revoke_node(simulation, simulation.handhelds[1])
    simulation.wait_until(lambda: list_outdated_nodes(simulation) == [simulation.handhelds[1]], timeout_s=600)

    relay, intervals_s = simulation.relays[0].node, []
    for _ in range(50):
        exchange = RadioDistributor(relay.context, relay.updater, lambda: level, list, 0)
        sent_s = exchange.due_s
        assert exchange.take_frame(sent_s)
        intervals_s.append(exchange.due_s - sent_s)
    assert minimum_s <= max(intervals_s) <= maximum_s


@pytest.mark.slow
@pytest.mark.parametrize("publisher", ["coordinator0", "handheld0"])
def test_revoked_handheld_is_excluded_while_others_keep_delivering(publisher):
    simulation = create_district()
    (member, lost, distant), (base,) = simulation.handhelds, simulation.coordinators
    for handheld in simulation.handhelds:
        assert_text_is_delivered(simulation, handheld, base)
    revoke_node(simulation, lost, simulation.nodes[publisher])
    simulation.wait_until(lambda: list_outdated_nodes(simulation) == [lost], timeout_s=600)

    simulation.wait_until(lambda: lost.get_node_status()["membership"]["is_revoked"], timeout_s=600)
    assert lost.send_text(base.address, "refused") is None
    ignore_revocation(lost)
    refused_ids = [lost.send_text(peer.address, "revoked", expiry_s=600) for peer in (base, member)]
    for _ in range(KEY_RETIREMENT_AGE_S // 300 + 1):
        assert_text_is_delivered(simulation, member, distant)
        assert_text_is_delivered(simulation, base, member)
        simulation.advance_time(300)

    assert {lost.get_status(message_id) for message_id in refused_ids} == {MessageStatus.FAILED}
    assert "revoked" not in base.list_inbox_contents() + member.list_inbox_contents()
    new_key = derive_district_key(simulation.district.authority, 1)
    assert simulation.relays[1].host.membership.list_district_keys() == [new_key]
    assert (
        member.host.membership.group_key == base.host.membership.group_key != lost.host.membership.group_key
    )
    assert not any(new_key in frame for frame in list_frames(simulation))
    simulation.assert_promises_kept()


@pytest.mark.slow
def test_revoked_handheld_that_claims_another_address_gets_no_key_and_no_route():
    simulation = create_district()
    absent, lost, _ = simulation.handhelds
    simulation.crash_node(absent)
    simulation.crash_node(lost)
    revoke_node(simulation, lost)
    simulation.advance_time(KEY_RETIREMENT_AGE_S + 60)
    lost.host.membership = replace(lost.host.membership, short_address=absent.host.membership.short_address)
    simulation.restart_node(lost)
    simulation.advance_time(600)

    status = lost.get_node_status()
    assert (status["membership"]["roster_number"], status["membership"]["key_epoch"]) == (2, 0)
    assert status["membership"]["last_update_error"] == "envelope failed authentication"
    assert status["radio"]["frames_received"] == 0


@pytest.mark.slow
@pytest.mark.parametrize("mtu_bytes", [96, 500])
def test_member_that_was_off_and_wiped_routers_rejoin_after_two_epochs(mtu_bytes):
    simulation = create_district(radio={"mtu_bytes": mtu_bytes})
    (absent, lost, _), (base,) = simulation.handhelds, simulation.coordinators
    simulation.crash_node(absent)
    revoke_node(simulation, lost)
    simulation.advance_time(200)
    publish_changes(simulation.district, base.host, create_addition(Role.HANDHELD), KEY_REPLACEMENT)
    simulation.advance_time(KEY_RETIREMENT_AGE_S + 60)
    for router in (simulation.gateways[0], *simulation.relays):
        simulation.crash_node(router, disk="empty")
        simulation.restart_node(router)
        assert router.node.updater.version == (1, 0)
    simulation.restart_node(absent)

    assert_text_is_delivered(simulation, absent, base)
    assert list_outdated_nodes(simulation, key_epoch=2) == [lost]
    assert absent.host.membership.roster.statements.current == base.host.membership.roster.statements.current
    simulation.assert_promises_kept()


@pytest.mark.slow
def test_wiped_gateway_restores_its_whitelist_before_it_goes_online():
    simulation = create_district()
    gateway, (base,) = simulation.gateways[1], simulation.coordinators
    additions = [create_addition(Role.HANDHELD, f"new {index}") for index in range(20)]
    publish_changes(simulation.district, base.host, *additions, KEY_REPLACEMENT)
    simulation.advance_time(KEY_RETIREMENT_AGE_S + 60)
    assert_text_is_delivered(simulation, simulation.handhelds[2], base)

    simulation.crash_node(simulation.handhelds[2])
    simulation.crash_node(gateway, disk="empty")
    simulation.restart_node(gateway)
    simulation.wait_until(lambda: gateway.get_node_status()["uplink"]["phase"] == "online")
    assert gateway.node.boundary.whitelist.get_local(simulation.handhelds[2].address)
    simulation.assert_promises_kept()


@pytest.mark.slow
def test_gateways_can_be_added_and_revoked():
    simulation = create_district(gateway_count=3)
    (base,) = simulation.coordinators
    publish_changes(simulation.district, base.host, create_addition(Role.GATEWAY))
    revoke_node(simulation, simulation.gateways[2])
    simulation.advance_time(KEY_RETIREMENT_AGE_S + 60)
    assert list_outdated_nodes(simulation) == [simulation.gateways[2]]
    assert_text_is_delivered(simulation, simulation.handhelds[0], simulation.handhelds[2])
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("key_age_s", [200, KEY_SWITCH_AGE_S + 200])
def test_relay_that_restarts_during_the_transition_forwards_and_retires_the_old_key(key_age_s):
    simulation = create_district()
    relay = simulation.relays[0]
    revoke_node(simulation, simulation.handhelds[1])
    simulation.advance_time(key_age_s)
    simulation.crash_node(relay)
    simulation.restart_node(relay)
    assert_text_is_delivered(simulation, simulation.handhelds[0], simulation.coordinators[0])
    assert relay.get_node_status()["membership"]["accepts_old_key"]
    simulation.advance_time(KEY_RETIREMENT_AGE_S / 2)
    assert not relay.get_node_status()["membership"]["accepts_old_key"]


def provision_replacement(simulation, node, directory):
    """Add a member as `district add` does, publish it, and run it on the computer of `node`."""
    role, identity, host = node.host.role, generate_identity(Random(0)), simulation.coordinators[0].host
    addition = encode_addition(create_member(0, identity.public_key, role, "Replacement"))
    publish_changes(simulation.district, host, addition)
    roster = host.membership.roster
    update_file = create_update_file(simulation.district, roster)
    config = NodeConfig(role, ModemAddress("kiss+tcp", "127.0.0.1:1"))
    short_address = roster.find_member(identity.address).short_address
    provision_node(directory, config, identity, update_file.unwrap_credentials(identity, short_address))
    simulation.restart_node(node)
    boot_as(node, identity, load_node(directory).membership)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["handheld1", "relay1"])
@pytest.mark.parametrize(
    ("key_age_s", "key_epoch"),
    [(60, 1), (60, 3), (60, 5), (KEY_SWITCH_AGE_S + 60, 1), (KEY_RETIREMENT_AGE_S + 60, 1)],
)
def test_device_added_after_a_revocation_gets_a_route_and_accepts_the_keys_that_its_peers_do(
    tmp_path, name, key_age_s, key_epoch
):
    simulation = create_district()
    node, (base,) = simulation.nodes[name], simulation.coordinators
    simulation.crash_node(node)
    revoke_node(simulation, node)
    publish_changes(simulation.district, base.host, *[KEY_REPLACEMENT] * (key_epoch - 1))
    simulation.advance_time(key_age_s)
    provision_replacement(simulation, node, tmp_path / "new")
    membership = node.host.membership
    assert membership.list_district_keys() == [base.host.membership.district_key]

    simulation.wait_until(lambda: node.get_node_status()["radio"]["has_uplink"], timeout_s=420)
    simulation.wait_until(lambda: node.node.updater.version == base.node.updater.version, timeout_s=660)
    assert membership.list_district_keys() == base.host.membership.list_district_keys()
    assert load_node(tmp_path / "new").membership.list_district_keys() == membership.list_district_keys()
    assert_text_is_delivered(simulation, simulation.handhelds[0], base)


def test_serial_update_is_applied_only_after_it_is_stored():
    class FullDisk:
        def save_roster(self, data):
            raise StorageError("disk is full")

    simulation = create_district()
    relay = simulation.relays[0]
    relay.host.membership.store = FullDisk()
    revocation = encode_revocation(simulation.handhelds[1].host.membership.short_address)
    roster = sign_serial_changes(simulation.district, revocation, KEY_REPLACEMENT)
    publish_roster(simulation.district, simulation.coordinators[0].host, roster)
    simulation.wait_until(lambda: relay.node.updater.get_status()["last_update_error"] == "disk is full")
    assert relay.node.updater.version == (1, 0)
    relay.host.membership.store = None
    simulation.wait_until(lambda: relay.node.updater.version == (3, 1), timeout_s=900)


def test_update_or_key_that_the_authority_did_not_issue_is_refused():
    simulation = create_district(startup_s=0)
    district, updater, forger = (
        simulation.district,
        simulation.relays[0].node.updater,
        simulation.relays[1].node.updater,
    )
    forged_roster, roster = copy(district.roster.founding), copy(district.roster.founding)
    sign_change(forged_roster, forger.identity, KEY_REPLACEMENT)
    sign_change(roster, district.authority, KEY_REPLACEMENT)
    with pytest.raises(MalformedPacketError):
        updater.apply_update(get_update(forged_roster, 2), 0)
    fields = {"number": 2, "key_epoch": 1, "merge_number": 0, "issued_at_s": 0}
    head, _ = sign_statement(forger.identity, district.roster.founding, None, [], **fields)
    with pytest.raises(MalformedPacketError):
        updater.apply_snapshot(Snapshot(head).encode(), 0)
    updater.apply_update(get_update(roster, 2), 0)
    with pytest.raises(MalformedPacketError):
        updater.apply_update(get_update(roster, 2), 0)

    nonce, key = updater.create_request().payload[1:], derive_district_key(district.authority, 1)
    for granted_key, granted_nonce, expected_epoch in (
        (bytes(32), nonce, 0),
        (key, b"old!", 0),
        (key, nonce, 1),
    ):
        payload = wrap_grant(
            forger.identity, updater.identity.public_key, KeyGrant(granted_key, 1), granted_nonce
        )
        updater.receive_response(
            forger.membership.short_address, forger.create_message(UpdateType.KEY_GRANT, payload), 0
        )
        assert updater.version == (2, expected_epoch)


def test_malformed_update_frames_do_not_block_a_later_update():
    simulation, random = create_district(), Random(1)
    relay = simulation.relays[0]
    for _ in range(3000):
        fields = bytes(
            [
                0,
                random.randrange(9),
                random.randrange(max(UpdateType) + 2),
                0,
                random.randrange(4),
                0,
                0,
                *random.choice([relay.host.membership.roster.get_fingerprint(), bytes(3)]),
                0,
                2,
                random.randrange(2),
            ]
        )
        content = (fields + random.randbytes(80))[: random.choice([12, random.randrange(90)])]
        body = encode_standalone_frame(StandaloneType.UPDATE, random.randrange(80), content)
        relay.host.receive_frame(body + relay.node.updater.compute_tag(body)[:4], 20)
        simulation.advance_time(0.1)
    assert relay.node.updater.version == (1, 0)
    revoke_node(simulation, simulation.handhelds[1])
    simulation.wait_until(lambda: relay.node.updater.version == (2, 1), timeout_s=900)
