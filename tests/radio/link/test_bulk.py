"""The bulk class, in both access modes and across the backbone."""

import pytest
from support.cells import create_cell_mesh
from support.gateway_rig import COORDINATOR, create_attached_rig
from support.radio_mesh import create_settled_mesh
from support.simulation import call_node, create_simulation

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.wire.frame import extract_packets


@pytest.fixture(params=["contention", "cells"])
def mesh(request):
    if request.param == "cells":
        return create_cell_mesh("g0-r1-h2", {"r1": "g0"}, {"g0": 1, "r1": 2}, loss=0)
    return create_settled_mesh("g0-r1-h2", loss=0)


def create_packet(mesh, is_upward, payload, kind=PacketKind.MESSAGE, is_bulk=True):
    addresses = mesh["h2"].short_address, UPLINK_ADDRESS
    return Packet(kind, *addresses[:: 1 if is_upward else -1], payload, is_bulk=is_bulk)


def get_endpoints(mesh, is_upward):
    return (mesh["h2"], mesh["g0"])[:: 1 if is_upward else -1]


@pytest.mark.parametrize("is_upward", [True, False])
def test_later_texts_precede_bulk_packets(mesh, is_upward):
    sender, recipient = get_endpoints(mesh, is_upward)
    bulk_packets = [
        create_packet(mesh, is_upward, bytes(300), PacketKind.BUNDLE),
        create_packet(mesh, is_upward, bytes(20)),
    ]
    texts = [create_packet(mesh, is_upward, index.to_bytes(40), is_bulk=False) for index in range(3)]
    assert all(map(sender.send_packet, bulk_packets + texts))
    mesh.advance_time(240)
    received = [packet for packet in recipient.packets if packet in bulk_packets + texts]
    assert sorted(received[:3]) == sorted(texts) and sorted(received[3:]) == sorted(bulk_packets)


@pytest.mark.parametrize(("is_upward", "interval_s"), [(True, 120), (False, 30)])
def test_bulk_packets_progress_slowly_behind_a_permanent_backlog(mesh, is_upward, interval_s):
    (sender, recipient), start_index = get_endpoints(mesh, is_upward), len(mesh.frames)
    for index in range(300):
        while sender.radio.queued_bytes < 400:
            sender.send_packet(create_packet(mesh, is_upward, mesh.random.randbytes(40), is_bulk=False))
        sender.send_packet(create_packet(mesh, is_upward, index.to_bytes(100)))
        mesh.advance_time(2)
    frames = [data for name, data in mesh.frames[start_index:] if name == sender.name]
    assert sum(packet.is_bulk for data in frames for packet in extract_packets(data)) <= 600 / interval_s
    assert sum(packet.is_bulk for packet in recipient.packets) >= 600 / interval_s / 2


def test_upward_bulk_packets_take_no_capacity_from_texts():
    text_counts = []
    for bulk_count in 0, 20:
        mesh = create_settled_mesh("g0-h2")
        packets = [create_packet(mesh, True, index.to_bytes(100)) for index in range(100)]
        assert sum(map(mesh["h2"].send_packet, packets[:bulk_count])) == min(bulk_count, 6)
        assert mesh["h2"].radio.queued_bytes == 0
        text_counts.append(sum(mesh["h2"].send_packet(packet._replace(is_bulk=False)) for packet in packets))
    assert 10 < text_counts[0] == text_counts[1] < 100


def test_class_crosses_the_backbone():
    rig, gateway, handheld = create_attached_rig()
    packet = Packet(PacketKind.MESSAGE, COORDINATOR, handheld, b"photo", is_bulk=True)
    rig.coordinator.transport.dispatcher.send_packet(packet, rig.now_s)
    rig.advance_time(2)
    assert gateway.radio_packets[-1] == packet


def test_admitted_downward_bulk_packets_are_never_evicted():
    mesh = create_settled_mesh("g0-h2", loss=0)
    packets = [create_packet(mesh, False, index.to_bytes(100)) for index in range(100)]
    admitted = list(filter(mesh["g0"].send_packet, packets))
    for packet in packets:
        mesh["g0"].send_packet(packet._replace(is_bulk=False, is_emergency=True))
    assert not mesh["g0"].send_packet(create_packet(mesh, False, b"refused"))
    mesh.advance_time(400)
    assert admitted and [packet for packet in mesh["h2"].packets if packet.is_bulk] == admitted


@pytest.mark.slow
def test_bulk_replies_that_wait_behind_texts_keep_p5():
    simulation = create_simulation(handheld_count=4, backbone={"announces_per_s": 0.1})
    coordinator, (first, *others) = simulation.coordinators[0], simulation.handhelds
    first.send_text(coordinator.address, "Send the photo")
    simulation.advance_time(30)
    source, destination = (simulation.district.short_addresses[node.name] for node in (coordinator, first))
    for index in range(100):
        coordinator.send_text(others[index % 3].address, f"Order {index}: " + "go north " * 10)
        if 10 <= index < 18:
            part = Packet(PacketKind.MESSAGE, source, destination, bytes([index]) * 100, is_bulk=True)
            call_node(coordinator, coordinator.node.messenger.context.network.send_packet, part)
        simulation.runner.request_statuses()
        simulation.advance_time(3)
    simulation.advance_time(600)
    assert simulation.create_report()["violations"] == []
