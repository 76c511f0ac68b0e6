"""A retry that is merged into its queued copy gets an attempt."""

import math
from unittest.mock import Mock

import pytest

from ridgemesh.core.arena import Arena
from ridgemesh.radio.link import LinkLayer
from ridgemesh.radio.packet import Packet, PacketKind


def create_link(packet, attempt_count):
    """Return a link layer that has sent `packet` in `attempt_count` slots."""
    link = LinkLayer(1, Mock(get_next_hop=lambda destination, is_upward: destination), Arena(65536))
    link.enqueue_packets([packet], False, 0)
    for _ in range(attempt_count):
        link.take_items(link.queue.list_entries(), 200, 1)
    return link


@pytest.mark.parametrize("kind", [PacketKind.MESSAGE, PacketKind.PROOF])
@pytest.mark.parametrize("attempt_count", [10, 11])
def test_retry_is_sent_after_the_last_attempt_of_its_copy(kind, attempt_count):
    packet = Packet(kind, 2, 3, b"reply")
    link = create_link(packet, attempt_count)
    assert link.enqueue_packets([packet], False, 0.5)
    assert packet.payload in link.take_contention_items(200, 2)


def test_retry_is_sent_after_its_copy_has_stopped_contending():
    packet = Packet(PacketKind.MESSAGE, 2, 3, b"reply")
    link = create_link(packet, 2)
    link.get_contention_delay_s = lambda entry: math.inf if entry.attempt_count >= 2 else 60
    link.expire_entries(2)
    assert not link.take_contention_items(200, 100)
    assert link.enqueue_packets([packet], False, 100)
    assert packet.payload in link.take_contention_items(200, 101)
