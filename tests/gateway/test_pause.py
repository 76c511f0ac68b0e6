"""A gateway that resumes after its peers have stopped repeating the packets in its socket."""

import pytest
from support.gateway_rig import create_attached_rig

from ridgemesh.backbone.packet import BackbonePacket, PacketType


def hand_reply_to_paused_gateway(pause_s, restarts_server=False):
    """Return the serving gateway, the reply's body and the bytes that waited in that gateway's socket."""
    rig, owner, handheld = create_attached_rig()
    server, body, socket_buffer = rig.gateways[1], rig.random.randbytes(96), []
    server.attach_handheld(handheld)
    rig.advance_time(12)
    boundary, server.boundary, server.receive_bytes = server.boundary, None, socket_buffer.append
    owner.inject_packet(BackbonePacket(PacketType.DATA, rig.identities[handheld].address, body))
    rig.coordinator.send_message(handheld, b"Its outbox repeats this")
    rig.advance_time(pause_s)
    server.boundary = boundary
    del server.receive_bytes
    if restarts_server:
        server.start_node()
        server.open_connection()
        rig.advance_time(12)
    server.receive_bytes(b"".join(socket_buffer))
    rig.advance_time(12)
    return server, body, b"".join(socket_buffer)


def count_transmissions(gateway, body):
    return sum(body[:32] in packet.payload for packet in gateway.radio_packets)


@pytest.mark.parametrize("pause_s", [20, 50, 100, 200])
def test_outsiders_reply_from_a_peer_is_transmitted_once(pause_s):
    server, body, _ = hand_reply_to_paused_gateway(pause_s)
    assert count_transmissions(server, body) == 1


def test_members_message_keeps_its_age_limit():
    server, _, _ = hand_reply_to_paused_gateway(200)
    assert server.list_messages() == []


def test_replay_of_a_late_reply_is_not_transmitted():
    server, body, recording = hand_reply_to_paused_gateway(200)
    for _ in range(20):  # They displace the id of the reply's delivery.
        server.rig.assert_reachable(server.rig.handhelds[0])
    server.receive_bytes(recording)
    server.rig.advance_time(12)
    assert count_transmissions(server, body) == 1


def test_late_reply_is_not_transmitted_without_its_replay_window():
    server, body, _ = hand_reply_to_paused_gateway(200, restarts_server=True)
    assert count_transmissions(server, body) == 0
