"""Mentions, capacity, write-ahead, and the admission of replies across restarts."""

import pytest
from support.gateway_rig import COORDINATOR, LATENCY_S, Rig, create_attached_rig
from support.mentions import open_link, request_path, send_data

from ridgemesh.core import payloads
from ridgemesh.core.errors import InputError
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.gateway.boundary import RADIO_STATE_BYTES_MIN
from ridgemesh.gateway.peers.hold_queue import REPLICATION_TIMEOUT_S
from ridgemesh.gateway.whitelist.entries import TICK_S
from ridgemesh.testbed.sim.flash import SimulatedFlash


def create_replies(gateway, handheld):
    """Make each kind of mention, and return the packets that answer them."""
    stranger = generate_identity(gateway.rig.random)
    return [mention(gateway, handheld, stranger) for mention in (request_path, send_data, open_link)]


def count_coordinator_packets(gateway):
    return len(gateway.rig.coordinator.member_packets)


@pytest.mark.slow
def test_full_tables_refuse_without_eviction_and_survive_each_kind_of_restart():
    rig = Rig(gateway_count=12, handheld_count=601)
    gateway, handhelds = rig.gateways[0], rig.handhelds[:600]
    for handheld in handhelds:
        gateway.attach_handheld(handheld)
    stale_disk = bytes(gateway.flash.data)
    strangers = [generate_identity(rig.random) for _ in range(2001)]
    replies = [
        mention(gateway, handhelds[index % 600], strangers[index])
        for mention, entry_count in ((request_path, 2000), (send_data, 200), (open_link, 32))
        for index in range(entry_count)
    ]
    assert not gateway.list_payloads(payloads.Refusal)
    gateway.attach_handheld(rig.handhelds[600], sends_announce=False)
    refused_replies = [
        request_path(gateway, handhelds[0], strangers[2000]),
        send_data(gateway, handhelds[0], strangers[0]),
        open_link(gateway, handhelds[0], strangers[0]),
    ]
    assert [r.reason for r in gateway.list_payloads(payloads.Refusal)] == [
        payloads.RefusalReason.TABLE_FULL
    ] * 4
    rig.advance_time(2)
    for flash in gateway.flash, SimulatedFlash(stale_disk), SimulatedFlash():
        gateway.crash_node()
        gateway.flash = flash
        gateway.start_node()
        while not gateway.is_uplink_available:
            assert rig.now_s < 60
            rig.advance_time(0.08)
        assert gateway.get_entry_counts() == [600, 2000, 200, 32]
    assert all(map(gateway.inject_packet, replies))
    assert not any(map(gateway.inject_packet, refused_replies))
    gateway.deliver_packet(Packet(PacketKind.MESSAGE, handhelds[0], COORDINATOR, b"help", is_emergency=True))
    rig.advance_time(1.1 + 2 * LATENCY_S)
    assert count_coordinator_packets(gateway) == 1
    assert gateway.arena.remaining_bytes >= RADIO_STATE_BYTES_MIN


def test_replies_are_admitted_for_thirty_minutes_and_then_expire():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    rig.advance_time(TICK_S - 0.1 - rig.now_s)  # Just before a tick, where the lifetime is shortest.
    timely_replies, late_replies = create_replies(gateway, handheld), create_replies(gateway, handheld)
    rig.advance_time(1800 + REPLICATION_TIMEOUT_S)  # The packet may leave that long after its mention.
    assert all(map(gateway.inject_packet, timely_replies))
    rig.advance_time(10)
    assert not any(map(gateway.inject_packet, late_replies))
    assert gateway.get_entry_counts() == [1, 0, 0, 0]


def test_first_packet_after_restart_is_judged_on_restored_whitelist():
    _, gateway, handheld = create_attached_rig(gateway_count=1)
    replies = create_replies(gateway, handheld)
    gateway.crash_node()
    gateway.start_node()
    assert all(map(gateway.inject_packet, replies))


def test_later_successors_replace_failed_replicas():
    rig, gateway, handheld = create_attached_rig(gateway_count=6)
    for peer in rig.gateways[1:3]:
        peer.crash_node()
    replies = create_replies(gateway, handheld)
    rig.advance_time(10)
    gateway.crash_node()
    gateway.flash = SimulatedFlash()
    gateway.start_node()
    rig.advance_time(5)
    assert all(map(gateway.inject_packet, replies))


def test_erasing_every_disk_in_turn_loses_no_entry():
    rig, gateway, handheld = create_attached_rig()
    replies = create_replies(gateway, handheld)
    for erased_gateway in reversed(rig.gateways):
        erased_gateway.crash_node()
        erased_gateway.flash = SimulatedFlash()
        erased_gateway.start_node()
        rig.advance_time(8)
    assert all(map(gateway.inject_packet, replies))


@pytest.mark.parametrize(("is_peer_dead", "expected_count"), [(False, 1), (True, 0)])
def test_first_packet_waits_for_replication_or_timeout(is_peer_dead, expected_count):
    rig, gateway, handheld = create_attached_rig()
    if is_peer_dead:
        rig.gateways[1].crash_node()
    assert gateway.deliver_packet(Packet(PacketKind.MESSAGE, handheld, COORDINATOR, bytes(560)))
    rig.advance_time(2 * LATENCY_S)  # The way to the coordinator.
    assert count_coordinator_packets(gateway) == 0
    rig.advance_time(0.5)
    assert count_coordinator_packets(gateway) == expected_count
    rig.advance_time(0.6)
    assert count_coordinator_packets(gateway) == 1


def test_packet_is_not_acknowledged_without_uplink():
    rig, gateway, handheld = create_attached_rig()
    rig.restart_hub()
    assert not gateway.is_uplink_available
    assert not gateway.deliver_packet(Packet(PacketKind.MESSAGE, handheld, COORDINATOR, b"text"))


def test_flash_failure_refuses_new_mentions_of_outsiders():
    rig, gateway, handheld = create_attached_rig()
    gateway.flash.is_failing, address = True, rig.random.randbytes(16)
    gateway.deliver_payload(handheld, payloads.OutboundData(address, bytes(96)))
    rig.advance_time(2)
    assert address not in [packet.destination for packet in gateway.sent_packets]
    assert gateway.list_payloads(payloads.Refusal)[0].reason == payloads.RefusalReason.STORAGE_FAILED
    rig.assert_reachable(handheld)


def test_one_member_cannot_fill_a_table():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    stranger = generate_identity(rig.random)
    for _ in range(250):
        send_data(gateway, handheld, stranger)
    refusal = gateway.list_payloads(payloads.Refusal)[-1]
    assert (refusal.reason, refusal.prefix) == (payloads.RefusalReason.QUOTA_EXCEEDED, stranger.address[:4])
    assert gateway.inject_packet(send_data(gateway, handheld + 1, stranger))
    rig.advance_time(refusal.retry_after_s)
    assert gateway.inject_packet(send_data(gateway, handheld, stranger))


def test_verified_path_response_reaches_each_requester_once():
    rig, gateway, _ = create_attached_rig()
    stranger = generate_identity(rig.random)
    for handheld in rig.handhelds[:3]:
        response = request_path(gateway, handheld, stranger)
    assert not gateway.inject_packet(response._replace(body=response.body[:-64] + bytes(64)))
    assert [packet.destination for packet in gateway.inject_packet(response)] == list(rig.handhelds[:3])
    assert not gateway.inject_packet(response)
    assert set(gateway.list_payloads(payloads.PathResponse)) == {(stranger.public_key,)}


@pytest.mark.parametrize("budget_bytes", [23_000, 32_768, 1_000_000])
def test_tables_scale_with_budget(budget_bytes):
    rig, gateway, handheld = create_attached_rig(budget_bytes=budget_bytes)
    assert gateway.arena.remaining_bytes >= RADIO_STATE_BYTES_MIN
    rig.assert_reachable(handheld)


def test_insufficient_budget_is_refused():
    with pytest.raises(InputError, match="state_budget_bytes=12000"):
        Rig(budget_bytes=12_000)


@pytest.mark.slow
def test_capacity_and_replication_traffic_are_independent_of_gateway_count():
    results = []
    for gateway_count in 20, 40:
        rig, gateway, handheld = create_attached_rig(gateway_count=gateway_count)
        rig.advance_time(100)  # The announce slots of the cold start would fall into the count.
        gateway.sent_packets.clear()
        create_replies(gateway, handheld)
        rig.advance_time(1)
        results.append((len(gateway.sent_packets), gateway.boundary.get_status()["whitelist"]))
    assert results[0] == results[1]
