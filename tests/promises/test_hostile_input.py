"""Floods, forgeries and replays against simulated districts."""

from random import Random
from typing import get_args

import pytest
from support.simulation import create_simulation
from support.traffic import (
    assert_delivered,
    assert_two_way_contact,
    inject_bytes,
    inject_packet,
    is_proven,
    list_radio_packets,
    list_transmissions,
    reboot_nodes,
    wait_until_online,
)

from ridgemesh.backbone.framing import FLAG, encode_frame
from ridgemesh.backbone.packet import BackbonePacket, PacketType, create_proof
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.testbed.scenario.schema import FloodKind

FLOOD_AIRTIME_SHARE_MAX = 0.05
MEMBER_KINDS = {PacketKind.MESSAGE, PacketKind.PROOF}


def record_uplink_packets(simulation):
    """Return a list that receives every later (packet, is_outbound) of the gateways' uplinks."""
    packets, observer = [], simulation.runner.backbone.observer
    record_packet = observer.record_uplink_packet

    def append_packet(name, packet, is_outbound):
        packets.append((packet, is_outbound))
        record_packet(name, packet, is_outbound)

    observer.record_uplink_packet = append_packet
    return packets


def measure_flood_share(simulation, since_s):
    """Return the share of time that gateway0 spent on flood frames, less the members' bytes in them."""
    airtime_s = 0
    for item in list_transmissions(simulation, since_s):
        if item.node == "gateway0" and {hop.packet.kind for hop in item.hops} - MEMBER_KINDS:
            member_bytes = sum(
                len(hop.packet.payload) for hop in item.hops if hop.packet.kind in MEMBER_KINDS
            )
            airtime_s += item.airtime_s - 8 * member_bytes / simulation.scenario.radio.bitrate_bps
    return airtime_s / (simulation.scheduler.now_s - since_s)


@pytest.mark.slow
@pytest.mark.parametrize("target", [None, "handheld0", "gateway0", "coordinator0", "outsider0"])
def test_messages_stay_on_time_under_every_flood_kind(target):
    simulation = create_simulation(outsider_count=1)
    handheld = simulation.handhelds[0]
    for kind in get_args(FloodKind):
        simulation.apply_event("backbone_flood", kind=kind, rate_per_s=50, duration_s=600, target=target)
    simulation.advance_time(10)
    assert_two_way_contact(simulation, handheld, simulation.coordinators[0])
    assert_delivered(simulation, handheld, simulation.outsiders[0])
    assert_delivered(simulation, simulation.outsiders[0], simulation.handhelds[1])
    simulation.assert_promises_kept()


@pytest.mark.parametrize("rate_per_s", [1, pytest.param(5000, marks=pytest.mark.slow)])
@pytest.mark.parametrize("kind", ["data", "link_request"])
@pytest.mark.parametrize("condition", ["lossless", "lossy", "powered_off"])
def test_targeted_flood_takes_at_most_five_percent_of_airtime(condition, kind, rate_per_s):
    simulation = create_simulation(loss=0.2 * (condition == "lossy"), startup_s=300)
    target, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    if condition == "powered_off":  # No transmission is acknowledged.
        simulation.crash_node(target)
    simulation.apply_event("backbone_flood", kind=kind, rate_per_s=rate_per_s, duration_s=900, target=target)
    for end_s in range(450, 1201, 150):
        assert_two_way_contact(simulation, simulation.handhelds[condition == "powered_off"], coordinator)
        simulation.scheduler.run_until(end_s)
    assert 0 < measure_flood_share(simulation, 300) <= FLOOD_AIRTIME_SHARE_MAX
    assert simulation.gateways[0].get_node_status()["whitelist"]["remote_addresses"]["count"] == 1
    simulation.assert_promises_kept()


def test_flood_stays_within_five_percent_after_a_contact_with_an_outsider():
    simulation = create_simulation(outsider_count=1)
    target = simulation.handhelds[0]
    target.send_text(simulation.outsiders[0].address, "Status?")
    simulation.scheduler.run_until(300)
    simulation.crash_node(target)
    simulation.apply_event("backbone_flood", kind="data", rate_per_s=1, duration_s=900, target=target)
    simulation.advance_time(900)
    assert 0 < measure_flood_share(simulation, 300) <= FLOOD_AIRTIME_SHARE_MAX


def test_retransmissions_do_not_use_the_allowance_for_an_outsiders_reply():
    simulation = create_simulation(outsider_count=1)
    gateway, handheld = simulation.gateways[0], simulation.handhelds[0]
    assert_delivered(simulation, handheld, simulation.outsiders[0])
    simulation.crash_node(handheld)  # No transmission is acknowledged.
    for index in range(8):
        reply = BackbonePacket(PacketType.DATA, handheld.address, bytes([index]) * 224)
        inject_packet(simulation, gateway, reply)
        simulation.advance_time(30)
    assert gateway.get_node_status()["radio"]["retransmissions"] > 0
    assert gateway.get_node_status()["backbone"]["drops"]["rate_limited"] == 0


@pytest.mark.slow
@pytest.mark.parametrize("kind", get_args(FloodKind))
def test_gateway_restarts_and_catches_up_while_its_address_is_flooded(kind):
    simulation = create_simulation(gateway_count=3)
    gateway, handheld, coordinator = (
        simulation.gateways[0],
        simulation.handhelds[0],
        simulation.coordinators[0],
    )
    assert_delivered(simulation, handheld, coordinator)
    simulation.apply_event("backbone_flood", kind=kind, rate_per_s=200, duration_s=600, target=gateway)
    reboot_nodes(simulation, [gateway], "empty")
    wait_until_online(simulation, gateway)
    assert gateway.get_node_status()["whitelist"]["remote_addresses"]["count"] == 1
    assert_two_way_contact(simulation, handheld, coordinator)
    simulation.assert_promises_kept()


def test_forged_proofs_neither_deliver_a_message_nor_block_the_real_proof():
    simulation = create_simulation(outsider_count=1)
    gateway, handheld, outsider = simulation.gateways[0], simulation.handhelds[0], simulation.outsiders[0]
    assert_delivered(simulation, handheld, outsider)
    old_signature = bytes.fromhex(simulation.read_trace("delivered")[0]["signature"])
    packets = record_uplink_packets(simulation)
    simulation.runner.start_fault("pause", outsider.name)
    message_id = handheld.send_text(outsider.address, "Segment 3 clear")
    simulation.wait_until(lambda: any(packet.destination == outsider.address for packet, _ in packets))
    packet = next(packet for packet, _ in packets if packet.destination == outsider.address)
    for signature in [old_signature, *(Random(index).randbytes(64) for index in range(200))]:
        inject_packet(simulation, gateway, create_proof(packet.compute_hash(), signature))
    simulation.advance_time(20)
    assert not is_proven(handheld, message_id)
    simulation.runner.end_fault("pause", outsider.name)
    simulation.wait_until(lambda: is_proven(handheld, message_id))
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("disk", [None, "keep", "empty"])
def test_replayed_uplink_traffic_never_reaches_the_radio(disk):
    simulation = create_simulation(gateway_count=3, outsider_count=1)
    gateway, handheld = simulation.gateways[0], simulation.handhelds[0]
    packets = record_uplink_packets(simulation)
    for peer in simulation.handhelds[1], simulation.coordinators[0]:
        assert_two_way_contact(simulation, handheld, peer)
    simulation.wait_until(lambda: not any(n.node.radio.queued_bytes for n in (gateway, handheld)))
    recording = [packet for packet, is_outbound in packets if not is_outbound]
    if disk:
        reboot_nodes(simulation, [gateway], disk, downtime_s=0)
        wait_until_online(simulation, gateway)
    replayed_at_s = simulation.scheduler.now_s
    for _ in range(30):
        for packet in recording:
            gateway.host.receive_bytes(encode_frame(packet.encode()))  # The checker would expect admission.
        simulation.advance_time(2)
    assert not {packet.kind for packet in list_radio_packets(simulation, replayed_at_s)} & MEMBER_KINDS
    assert_two_way_contact(simulation, handheld, simulation.coordinators[0])
    simulation.assert_promises_kept()


def test_recorded_and_altered_radio_frames_teach_wiped_nodes_nothing():
    simulation, random = create_simulation(relay_count=1, outsider_count=1), Random(1)
    assert_two_way_contact(simulation, simulation.handhelds[0], simulation.outsiders[0])
    recording = list_transmissions(simulation)
    for handheld in simulation.handhelds:
        simulation.crash_node(handheld)
    routers = simulation.gateways + simulation.relays
    reboot_nodes(simulation, routers, "empty")
    replayed_at_s = simulation.scheduler.now_s
    for item in recording * 3:
        altered_frame = bytearray(item.frame)
        altered_frame[random.randrange(len(item.frame))] ^= 1 << random.randrange(8)
        for router in routers:
            router.host.receive_frame(item.frame, 20)
            router.host.receive_frame(bytes(altered_frame), 20)
        simulation.advance_time(item.airtime_s)
    assert not any(table["count"] for table in routers[0].get_node_status()["whitelist"].values())
    assert {packet.kind for packet in list_radio_packets(simulation, replayed_at_s)} <= {PacketKind.ROUTING}
    assert not any(router.node.radio.list_routes() for router in routers)


@pytest.mark.parametrize("name", ["gateway0", "coordinator0"])
def test_oversized_and_endless_backbone_frames_are_discarded(name):
    simulation = create_simulation()
    node, handheld = simulation.nodes[name], simulation.handhelds[0]
    for size_bytes in 1000, 70_000, 3_000_000:
        for address in node.address, handheld.address:
            inject_bytes(simulation, node, FLAG + bytes(2) + address + bytes(size_bytes))
    assert_two_way_contact(simulation, handheld, simulation.coordinators[0])
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("sender_name", ["handheld0", "coordinator1"])
def test_member_that_sends_without_pause_delays_nobody_else(sender_name):
    simulation = create_simulation(handheld_count=3, coordinator_count=2, relay_count=1)
    sender, coordinator = simulation.nodes[sender_name], simulation.coordinators[0]
    recipient = coordinator if sender in simulation.handhelds else simulation.handhelds[0]
    for index in range(500):
        last_message_id = sender.send_text(recipient.address, f"Segment {index} done, nothing found")
    for handheld in simulation.handhelds[1:] * 2:
        simulation.advance_time(30)
        assert_two_way_contact(simulation, handheld, coordinator)
    assert_delivered(simulation, sender, recipient, priority="emergency")
    assert not is_proven(sender, last_message_id)
    simulation.assert_promises_kept()
