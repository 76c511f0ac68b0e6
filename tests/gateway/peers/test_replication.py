"""Replicas that are stale, incomplete or damaged."""

import pytest
from support.gateway_rig import LATENCY_S, Rig, create_attached_rig

from ridgemesh.gateway.whitelist.entries import EntryKind, ReplyEntry
from ridgemesh.gateway.whitelist.tables import Mention


def move_handheld(rig, handheld, gateway):
    gateway.attach_handheld(handheld)
    rig.advance_time(12)


def restart_gateway(rig, gateway):
    gateway.crash_node()
    gateway.start_node()
    rig.advance_time(12)


def test_stale_replica_does_not_detach_a_handheld():
    rig, gateway, handheld = create_attached_rig(gateway_count=4)
    rig.gateways[1].crash_node()  # The last gateway takes over its replica.
    move_handheld(rig, handheld, rig.gateways[2])
    restart_gateway(rig, rig.gateways[1])
    move_handheld(rig, handheld, gateway)
    restart_gateway(rig, gateway)
    assert gateway.boundary.get_status()["handhelds"]["attached"] == 1
    rig.assert_reachable_by_outsider(handheld)


def test_stale_replica_that_arrives_after_the_survey_is_corrected_at_once():
    rig, gateway, handheld = create_attached_rig(gateway_count=4)
    rig.gateways[1].crash_node()
    move_handheld(rig, handheld, rig.gateways[2])
    restart_gateway(rig, gateway)
    rig.gateways[1].start_node()
    attached_s = 0
    for _ in range(150):
        rig.advance_time(LATENCY_S)
        attached_s += LATENCY_S * gateway.boundary.get_status()["handhelds"]["attached"]
    assert attached_s < 1
    rig.assert_reachable_by_outsider(handheld)


def restart_with_empty_flash(rig, gateway):
    gateway.crash_node()
    gateway.flash = type(gateway.flash)()
    restart_gateway(rig, gateway)


@pytest.mark.parametrize("lost_index", [0, 1])
def test_lost_replica_is_sent_again(monkeypatch, lost_index):
    rig, gateway, _ = create_attached_rig(gateway_count=2)
    for index in range(2):
        with monkeypatch.context() as patch:
            if index == lost_index:
                patch.setattr(gateway, "send_bytes", lambda data: None)
            mention = Mention(EntryKind.REMOTE, rig.random.randbytes(16), ReplyEntry(7))
            gateway.boundary.whitelist.record_mentions([mention], None, False, gateway.now_s)
    rig.advance_time(12)
    restart_with_empty_flash(rig, gateway)
    assert gateway.get_entry_counts() == [1, 2, 0, 0]


def test_replicas_survive_a_damaged_flash_header_at_their_holder():
    rig = Rig(gateway_count=2)
    (gateway, holder), handheld = rig.gateways, rig.handhelds[0]
    for _ in range(2):
        holder.boundary.whitelist.advance_tick(holder.now_s)
    move_handheld(rig, handheld, gateway)
    gateway.crash_node()
    holder.flash.data[20] ^= 1
    restart_gateway(rig, holder)
    restart_with_empty_flash(rig, gateway)
    rig.assert_reachable(handheld)
