"""Expiry and acknowledgement of packets that wait in the transmit queue."""

from unittest.mock import Mock

import pytest
from ridgemesh.radio.queue import compute_digest

from ridgemesh.core.arena import Arena
from ridgemesh.radio.frame import ACK_BYTES, Frame
from ridgemesh.radio.link import LinkLayer
from ridgemesh.radio.packet import Packet, PacketKind


@pytest.mark.parametrize(
    ("arrival_times_s", "expected_expiry_s"), [([0], 150), ([0, 20], 150), ([0, 149], 224)]
)
def test_retry_does_not_expire_with_the_queued_copy(arrival_times_s, expected_expiry_s):
    link = LinkLayer(1, Mock(), Arena(65536))
    packet = Packet(PacketKind.MESSAGE, 2, 3, b"reply")
    for arrival_s in arrival_times_s:
        assert link.enqueue_packets([packet], False, arrival_s)
    link.expire_entries(expected_expiry_s - 1)
    assert len(link.find_packet(packet, False)) == 1
    link.expire_entries(expected_expiry_s + 1)
    assert not link.find_packet(packet, False)


@pytest.mark.parametrize(("acknowledged_index", "expected_count"), [(0, 1), (1, 0)])
def test_late_ack_does_not_cover_a_packet_that_joined_the_retransmission(acknowledged_index, expected_count):
    link = LinkLayer(1, Mock(get_next_hop=Mock(return_value=4)), Arena(65536))
    packets = [Packet(PacketKind.MESSAGE, 2, 3, payload) for payload in (b"old", b"new")]
    for now_s, packet in enumerate(packets):
        link.enqueue_packets([packet], False, now_s)
        link.take_items(link.queue.list_entries(), 200, timeout_s=now_s + 60)
    ack = compute_digest(packets[acknowledged_index], False)[:ACK_BYTES]
    link.receive_frame(Frame(4, 0, {}, [ack], []), 5)
    assert len(link.queue.list_entries()) == len(link.find_packet(packets[1], False)) == expected_count
