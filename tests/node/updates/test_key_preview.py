"""The key that a relay sends unrequested when a broadcast follows a revocation."""

import pytest
from support.membership import ignore_revocation, list_frames, revoke_node
from support.simulation import call_node, create_simulation

from ridgemesh.crypto.key_chain import mask_key
from ridgemesh.incident.groups import GroupService
from ridgemesh.node.updates.messages import PREVIEW, UpdateType, parse_message
from ridgemesh.node.updates.updater import KEY_SWITCH_AGE_S
from ridgemesh.radio.wire.frame import parse_frame

RUNNING_COUNT = 13


@pytest.fixture
def simulation():
    """The roster is large, so handhelds spread their requests over minutes. The first handheld is revoked."""
    simulation = create_simulation(handheld_count=200, startup_s=0, backbone={"announces_per_s": 0.1})
    for handheld in simulation.handhelds[RUNNING_COUNT:]:
        simulation.crash_node(handheld)
    simulation.advance_time(300)
    revoke_node(simulation, simulation.handhelds[0])
    return simulation


def list_preview_recipients(simulation):
    bodies = filter(None, (parse_frame(frame).update for frame in list_frames(simulation)))
    messages = (parse_message(body[2:]) for body in bodies)
    payloads = (message.payload for message in messages if message.message_type == UpdateType.KEY_PREVIEW)
    return [address for address, _ in PREVIEW.iter_unpack(b"".join(payloads))]


def send_callout(simulation):
    (base,) = simulation.coordinators
    call_node(base, GroupService(base.node.messenger).send_group_message, None, "Muster", is_callout=True)


@pytest.mark.slow
def test_each_member_of_the_cell_but_the_revoked_one_gets_one_preview_and_later_a_grant(simulation):
    lost, *running = simulation.handhelds[:RUNNING_COUNT]
    for _ in range(2):
        simulation.advance_time(5)
        send_callout(simulation)
        ignore_revocation(lost)
    simulation.advance_time(120)
    memberships = [handheld.host.membership for handheld in running]
    assert list_preview_recipients(simulation) == sorted(member.short_address for member in memberships)
    assert [len(handheld.list_inbox_contents()) for handheld in (lost, *running)] == [0] + [2] * len(running)
    assert any(membership.key_epoch == 0 for membership in memberships)
    simulation.advance_time(KEY_SWITCH_AGE_S / 2)
    assert {(membership.key_epoch, membership.previewed_key) for membership in memberships} == {(1, b"")}


@pytest.mark.slow
def test_no_preview_is_sent_without_a_broadcast_or_for_a_late_one(simulation):
    simulation.advance_time(KEY_SWITCH_AGE_S / 2 + 10)
    send_callout(simulation)
    simulation.advance_time(60)
    assert list_preview_recipients(simulation) == []


def test_preview_must_be_in_the_chain_and_changes_no_radio_key(simulation):
    simulation.wait_until(lambda: simulation.gateways[0].host.membership.key_epoch)
    relay, updater = simulation.gateways[0].node.updater, simulation.handhelds[1].node.updater
    sender, address = relay.membership.short_address, updater.membership.short_address
    radio_keys, message = updater.list_district_keys(), relay.create_preview([address])
    forged_key = mask_key(bytes(32), 1, relay.identity, updater.identity.public_key)
    assert not updater.receive_preview(sender, message._replace(payload=PREVIEW.pack(address, forged_key)), 0)
    assert updater.receive_preview(sender, message, simulation.scheduler.now_s)
    assert updater.membership.list_group_keys()[0] == simulation.coordinators[0].host.membership.group_key
    assert updater.list_district_keys() == radio_keys
