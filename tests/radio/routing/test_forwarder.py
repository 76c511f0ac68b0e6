"""Which node takes a packet, and what it acknowledges."""

from unittest.mock import patch

import pytest
from support.radio_mesh import create_settled_mesh
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, list_transmissions

from ridgemesh.core.radio_packet import NEARBY_ADDRESS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.wire.frame import get_frame_id, parse_frame
from ridgemesh.testbed.sim.medium import RadioLink


def list_frames(mesh, sender, payload=b""):
    return [frame for name, frame in mesh.frames if name == sender and payload in frame]


def list_acks(mesh, sender):
    return [ack for frame in list_frames(mesh, sender) for ack in parse_frame(frame).acks]


def test_each_new_attempt_of_a_sender_passes_the_duplicate_filters():
    mesh = create_settled_mesh("g0-r1-h2", loss=0)
    for _ in range(4):
        mesh["h2"].send_payload(UPLINK_ADDRESS, b"report")
        mesh.advance_time(40)
    assert mesh["g0"].list_payloads() == [b"report"] * 4


@pytest.mark.parametrize(("sender", "recipient"), [("g0", "h1"), ("h1", "g0")])
def test_ack_without_other_traffic_precedes_the_timeout(sender, recipient):
    mesh = create_settled_mesh("g0-h1", loss=0)
    assert mesh.transfer_payload(sender, recipient)
    assert len(list_frames(mesh, sender, mesh[recipient].list_payloads()[0])) == 1


def test_retransmissions_differ_on_the_air_and_are_delivered_once():
    mesh = create_settled_mesh("g0-h1", loss=0)
    gateway = mesh["g0"]
    with patch.object(mesh["h1"], "receive_frame"):
        mesh["h1"].send_payload(UPLINK_ADDRESS, b"report", is_emergency=True)
        mesh.advance_time(60)
    frames = list_frames(mesh, "h1", b"report")
    # A frame that repeats another within one period of the tag is padded, or it would count as a replay.
    assert any(parse_frame(frame).indications for frame in frames)
    assert len(set(frames)) == len(frames)
    assert gateway.radio.get_status(gateway.get_time_s())["frames_rejected"] == 0
    assert gateway.list_payloads() == [b"report"]


def test_refused_packet_is_not_acknowledged_and_arrives_later():
    mesh = create_settled_mesh("g0-h1", loss=0)
    mesh["g0"].accepts_packets = False
    mesh["h1"].send_payload(UPLINK_ADDRESS, b"report")
    mesh.advance_time(60)
    frame_ids = set(map(get_frame_id, list_frames(mesh, "h1", b"report")))
    assert frame_ids and frame_ids.isdisjoint(list_acks(mesh, "g0"))
    mesh["g0"].accepts_packets = True
    mesh.advance_time(120)
    assert mesh["g0"].list_payloads() == [b"report"]
    assert mesh["h1"].radio.queued_bytes == 0


def test_gateway_with_a_backlog_refuses_new_messages_but_no_emergency():
    mesh = create_settled_mesh("h1-g0-h2 g0-h3", loss=0)
    gateway = mesh["g0"]
    mesh["h3"].power_off()
    for _ in range(14):
        assert gateway.send_payload(mesh["h3"].short_address, mesh.random.randbytes(100))
    with patch.object(gateway.modem, "transmit_frame"):  # The backlog does not occupy the channel.
        mesh["h1"].send_payload(UPLINK_ADDRESS, b"report")
        mesh["h2"].send_payload(UPLINK_ADDRESS, b"emergency", is_emergency=True)
        mesh.advance_time(40)
    assert len(list_frames(mesh, "h1", b"report")) > 1
    assert gateway.list_payloads() == [b"emergency"]
    mesh.advance_time(600)
    assert gateway.list_payloads() == [b"emergency", b"report"]


@pytest.mark.parametrize(
    ("sender", "recipient", "next_hop", "listener"), [("h3", "g0", "r2", "r1"), ("g0", "h3", "r1", "r2")]
)
def test_node_further_along_takes_a_packet_that_its_next_hop_misses(sender, recipient, next_hop, listener):
    mesh = create_settled_mesh("g0-r1-r2-h3", 600, loss=0)
    mesh.frames.clear()
    while len({name for name, _ in mesh.frames}) < 3:  # No beacon then collides with the first attempt.
        mesh.frames.clear()
        mesh.advance_time(15)
    mesh.medium.set_links(sender, [RadioLink(sender, listener, 15, 0)])
    mesh.frames.clear()
    assert mesh.transfer_payload(sender, recipient, timeout_s=30)
    payload = mesh[recipient].list_payloads()[-1]
    next_hops = {parse_frame(frame).hops[0].next_hop for frame in list_frames(mesh, sender, payload)}
    assert next_hops == {mesh[next_hop].short_address}
    assert list_frames(mesh, next_hop, payload) == []
    (packet,) = (packet for packet in mesh[recipient].packets if packet.payload == payload)
    assert not mesh[sender].radio.is_queued(packet)


def test_gateway_passes_on_a_frame_that_it_overhears_from_another_tree():
    links = create_chain("gateway0", "relay0", "handheld0") + create_chain("gateway1", "handheld1")
    simulation = create_simulation(links=links, startup_s=600)
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    # From now on the handheld hears only relay0, and only gateway1 hears the handheld.
    one_way_links = [["handheld0", "gateway1", 20, 0, -30, 1], ["relay0", "handheld0", 20, 0, -30, 1]]
    simulation.apply_event("set_links", node=handheld, links=one_way_links)
    assert_delivered(simulation, handheld, coordinator, 30)
    transmissions = list_transmissions(simulation, 600)
    senders = {
        item.node for item in transmissions for hop in item.hops if hop.packet.kind is PacketKind.MESSAGE
    }
    assert senders == {"handheld0"}
    simulation.assert_promises_kept()


@pytest.mark.parametrize(("has_uplink", "expected"), [(True, {"h2"}), (False, {"h2", "h3"})])
@pytest.mark.parametrize("size_bytes", [110, 200])
def test_nearby_packet_is_sent_once_and_repeated_by_a_relay_without_uplink(size_bytes, has_uplink, expected):
    mesh = create_settled_mesh("g0-h1-h2-g0-h3", loss=0)
    mesh["g0"].set_uplink_available(has_uplink)
    mesh.advance_time(60)
    sender, payload = mesh["h1"], mesh.random.randbytes(size_bytes)
    assert sender.send_packet(Packet(PacketKind.GROUP, sender.short_address, NEARBY_ADDRESS, payload, True))
    mesh.advance_time(200)
    recipients = {
        name for name in ("h2", "h3") if payload in [packet.payload for packet in mesh[name].packets]
    }
    assert recipients == expected
    assert [len(list_frames(mesh, name, payload[:50])) for name in ("h1", "g0")] == [1, not has_uplink]


def test_relays_do_not_repeat_each_others_copies_of_a_nearby_packet():
    mesh = create_settled_mesh("h0-r1-r2-r3", loss=0)
    mesh["h0"].send_packet(Packet(PacketKind.GROUP, mesh["h0"].short_address, NEARBY_ADDRESS, b"alert", True))
    mesh.advance_time(600)
    assert [name for name, frame in mesh.frames if b"alert" in frame] == ["h0", "r1"]
