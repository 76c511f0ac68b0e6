"""Expiry, retransmission and acknowledgement of the packets in a relay's queue."""

from unittest.mock import Mock

import pytest
from support.frames import create_frame
from support.radio_context import FIRST_HANDHELD, FIRST_RELAY, create_context

from ridgemesh.radio.frame import ACK_COUNT_MAX, encode_acks
from ridgemesh.radio.link.builder import FrameBuilder
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.packet import Packet, PacketKind

CHILD = FIRST_RELAY + 1
MESSAGE = Packet(PacketKind.MESSAGE, FIRST_HANDHELD + 1, FIRST_HANDHELD, b"reply")
PROOF = MESSAGE._replace(kind=PacketKind.PROOF)


def create_link(next_hop=CHILD):
    routes = Mock(
        root=1,
        get_next_hop=lambda entry: next_hop,
        get_location=lambda entry: None,
        is_unreachable=lambda handheld: False,
    )
    return LinkLayer(create_context(FIRST_RELAY), routes)


def list_sendable_packets(link):
    return list(map(link.queue.read_packet, link.list_sendable_entries()))


def transmit_packets(link, frame_id, now_s):
    """Send all waiting packets in one frame, whose acknowledgement times out after 1 s."""
    link.record_transmission(link.list_sendable_entries(), frame_id, now_s)
    link.start_ack_timers(lambda entry, now_s: 1, now_s)
    link.handle_timer(now_s + 1)


@pytest.mark.parametrize("arrival_times_s", [[0], [0, 20], [0, 149]], ids=str)
def test_retry_does_not_expire_with_the_queued_copy(arrival_times_s):
    link = create_link()
    for arrival_s in arrival_times_s:
        assert link.enqueue_packets([MESSAGE], False, arrival_s)
    link.handle_timer(arrival_times_s[-1] + 149)
    assert list_sendable_packets(link) == [MESSAGE]
    assert link.timer_s <= arrival_times_s[-1] + 151
    link.handle_timer(link.timer_s)
    assert not link.queue.list_entries()


@pytest.mark.parametrize(("frame_id", "is_queued"), [(b"f0", True), (b"f1", False)])
def test_late_ack_does_not_cover_a_packet_that_joined_the_retransmission(frame_id, is_queued):
    link = create_link()
    for index, packet in enumerate([PROOF, MESSAGE]):
        link.enqueue_packets([packet], False, index)
        transmit_packets(link, b"f%d" % index, index)
    link.receive_acks(create_frame(CHILD, encode_acks([frame_id])), 5)
    packets = list_sendable_packets(link)
    assert MESSAGE in packets if is_queued else not packets


def test_ack_from_another_neighbor_is_ignored():
    link = create_link()
    link.enqueue_packets([MESSAGE], False, 0)
    transmit_packets(link, b"f0", 0)
    link.receive_acks(create_frame(CHILD + 1, encode_acks([b"f0"])), 2)
    assert list_sendable_packets(link) == [MESSAGE]


@pytest.mark.parametrize("packet", [MESSAGE, PROOF], ids=["message", "proof"])
@pytest.mark.parametrize("next_hop", [CHILD, FIRST_HANDHELD])
def test_retry_is_sent_whichever_attempt_of_its_copy_it_meets(packet, next_hop):
    for attempt_count in range(12):
        link = create_link(next_hop)
        link.enqueue_packets([packet], False, 0)
        for now_s in range(attempt_count):
            transmit_packets(link, b"f0", now_s)
        link.record_transmission(link.list_sendable_entries(), b"f1", 20)
        link.start_ack_timers(lambda entry, now_s: 1, 20)
        assert link.enqueue_packets([packet], False, 20.5)
        link.handle_timer(22)
        assert list_sendable_packets(link) == [packet]


def test_unacknowledged_packet_is_dropped_after_its_attempts():
    link = create_link()
    link.enqueue_packets([MESSAGE], False, 0)
    for now_s in range(20):
        transmit_packets(link, b"f0", now_s)
    assert (link.queue.list_entries(), link.drop_count) == ([], 1)


def test_last_hop_proof_is_repeated_only_on_request():
    link = create_link(FIRST_HANDHELD)
    link.enqueue_packets([PROOF], False, 0)
    transmit_packets(link, b"f0", 0)
    assert not link.resend_proofs(FIRST_HANDHELD + 1, 0, 30)
    assert list_sendable_packets(link) == []
    assert link.resend_proofs(FIRST_HANDHELD, 0, 30)
    transmit_packets(link, b"f1", 30)
    assert list_sendable_packets(link) == [PROOF]


def test_full_queue_refuses_messages_before_proofs_and_emergencies():
    link, accepted_packets = create_link(), []
    for template in MESSAGE, PROOF, MESSAGE._replace(is_emergency=True, source=0):
        packets = [template._replace(payload=index.to_bytes(60)) for index in range(100)]
        packets = [packet for packet in packets if link.enqueue_packets([packet], False, 0)]
        assert 0 < len(packets) < 100
        accepted_packets += packets
    assert sorted(list_sendable_packets(link)) == sorted(accepted_packets)


def test_retained_proofs_do_not_fill_the_queue():
    link = create_link(FIRST_HANDHELD)
    for index in range(80):
        assert link.enqueue_packets([PROOF._replace(payload=index.to_bytes(65))], False, 0)
        transmit_packets(link, b"f0", 0)


@pytest.mark.parametrize("ack_count", [ACK_COUNT_MAX, ACK_COUNT_MAX + 1, 60])
def test_frame_is_complete_only_if_it_has_every_acknowledgement(ack_count):
    link = create_link()
    for index in range(ack_count):
        link.acks.add_ack(FIRST_HANDHELD + index, index.to_bytes(2), True, 0)
    builder = FrameBuilder(link, 400, None, None)
    assert builder.add_feedback() == (len(create_frame(FIRST_RELAY, builder.items).acks) == ack_count)
