"""Expiry of packets that wait in the transmit queue."""

from unittest.mock import Mock

import pytest

from ridgemesh.core.arena import Arena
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
