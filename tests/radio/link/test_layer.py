"""Expiry, retransmission and acknowledgement of the packets in a relay's queue."""

import math
from dataclasses import replace
from unittest.mock import Mock

import pytest
from support.radio_context import FIRST_HANDHELD, FIRST_RELAY, LOADED_ROUTE, create_context

from ridgemesh.backbone.packet import Context
from ridgemesh.core.payloads import PREFIX_BYTES, LinkData, create_outbound_packet
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.radio.access.congestion import CongestionControl
from ridgemesh.radio.fragments import fragment_packet
from ridgemesh.radio.link.builder import select_entries
from ridgemesh.radio.link.feedback import INDICATION_COPY_COUNT, create_indication
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.link.queue import compute_digest
from ridgemesh.radio.wire.frame import Frame, Hop
from ridgemesh.radio.wire.routing_items import Advertisement

CHILD = FIRST_RELAY + 1
MESSAGE = Packet(PacketKind.MESSAGE, FIRST_HANDHELD + 1, FIRST_HANDHELD, b"reply")
PROOF = MESSAGE._replace(kind=PacketKind.PROOF)
ACK_TIMEOUT_S = 1


def create_link(next_hop=CHILD, own_address=FIRST_RELAY, ack_timeout_s=ACK_TIMEOUT_S):
    """Without `next_hop`, each packet goes directly to its destination."""
    routes = Mock(
        get_next_hop=lambda entry: next_hop or entry.destination,
        is_further_along=lambda node, entry: node == next_hop,
        is_unreachable=lambda handheld: False,
        is_silent_relay=lambda next_hop: False,
        needs_secondary_copy=lambda entry: False,
    )
    context = create_context(own_address)
    timing = CongestionControl(context, LOADED_ROUTE, 0)
    timing.get_ack_timeout_s = lambda is_emergency, next_hop, now_s: ack_timeout_s
    return LinkLayer(context, routes, timing)


def enqueue_packet(link, packet, now_s=0, is_upward=False):
    return link.enqueue_hops([Hop(packet, 0, is_upward)], now_s)


def list_sendable_packets(link):
    return list(map(link.queue.read_packet, link.list_sendable_entries(math.inf)))


def start_transmission(link, frame_id, now_s):
    """Send all waiting packets in one frame."""
    link.record_transmission(link.list_sendable_entries(math.inf), frame_id, now_s)
    link.handle_frame_end(now_s)


def transmit_packets(link, frame_id, now_s):
    """Send all waiting packets in one frame, and let its acknowledgement time out."""
    start_transmission(link, frame_id, now_s)
    link.handle_timer(now_s + ACK_TIMEOUT_S)


def receive_frame(link, sender, start_s, **fields):
    link.receive_feedback(Frame(sender, advertisement=Advertisement(), **fields), start_s, start_s + 0.5)


def test_downward_packet_does_not_expire_before_its_first_transmission():
    link = create_link()
    enqueue_packet(link, MESSAGE)
    link.handle_timer(1000)
    assert list_sendable_packets(link) == [MESSAGE]


@pytest.mark.parametrize(("now_s", "expected"), [(30, [PROOF, MESSAGE]), (70, [MESSAGE, PROOF])])
def test_proofs_do_not_starve_a_downward_message(now_s, expected):
    link = create_link()
    enqueue_packet(link, MESSAGE)
    enqueue_packet(link, PROOF, now_s - 10)
    entries = select_entries(create_context(FIRST_RELAY), link, 200, now_s)
    assert list(map(link.queue.read_packet, entries)) == expected


@pytest.mark.parametrize(("now_s", "expected_indexes"), [(110, [0]), (200, [2, 0, 1])])
def test_starved_node_sends_a_reply_first_and_its_probes_in_the_same_frame(now_s, expected_indexes):
    link = create_link(next_hop=0)
    packets = [Packet(PacketKind.GATEWAY_CONTROL, 0, MESSAGE.destination + i, b"ab") for i in (1, 2)]
    packets.append(MESSAGE)
    for queued_s, packet in enumerate(packets):
        enqueue_packet(link, packet, queued_s)
    entries = select_entries(create_context(FIRST_RELAY), link, 200, now_s)
    assert list(map(link.queue.read_packet, entries)) == [packets[index] for index in expected_indexes]


def test_old_reply_precedes_an_older_probe_under_a_low_duty_cycle():
    link = create_link(next_hop=0)
    enqueue_packet(link, Packet(PacketKind.GATEWAY_CONTROL, 0, MESSAGE.destination + 1, b"ab"))
    enqueue_packet(link, MESSAGE, 10)
    context = replace(create_context(FIRST_RELAY), parameters=RadioParameters(duty_cycle_percent=1))
    assert list(map(link.queue.read_packet, select_entries(context, link, 200, 110))) == [MESSAGE]


def test_retries_do_not_starve_a_downward_packet_whose_sender_repeats_it():
    link = create_link()
    enqueue_packet(link, PROOF)
    transmit_packets(link, b"f0", 0)
    enqueue_packet(link, MESSAGE, 10)
    enqueue_packet(link, MESSAGE, 70)
    entries = select_entries(create_context(FIRST_RELAY), link, 200, 80)
    assert list(map(link.queue.read_packet, entries)) == [MESSAGE, PROOF]


@pytest.mark.parametrize("arrival_times_s", [[0], [0, 20], [0, 299]], ids=str)
def test_retry_does_not_expire_with_the_queued_copy(arrival_times_s):
    link = create_link()
    for arrival_s in arrival_times_s:
        assert enqueue_packet(link, MESSAGE, arrival_s, is_upward=True)
    link.handle_timer(arrival_times_s[-1] + 299)
    assert list_sendable_packets(link) == [MESSAGE]
    assert link.timer_s <= arrival_times_s[-1] + 302
    link.handle_timer(link.timer_s)
    assert not link.queue.list_entries()


@pytest.mark.parametrize(("frame_id", "expected"), [(b"f0", [MESSAGE]), (b"f1", [])])
def test_late_ack_does_not_cover_a_packet_that_joined_the_retransmission(frame_id, expected):
    link = create_link()
    for index, packet in enumerate([PROOF, MESSAGE]):
        enqueue_packet(link, packet, index)
        transmit_packets(link, b"f%d" % index, index)
    receive_frame(link, CHILD, 5, acks=[frame_id])
    assert list_sendable_packets(link) == expected


def test_ack_from_a_neighbor_off_the_route_is_ignored():
    link = create_link()
    enqueue_packet(link, MESSAGE)
    transmit_packets(link, b"f0", 0)
    receive_frame(link, CHILD + 1, 2, acks=[b"f0"])
    assert list_sendable_packets(link) == [MESSAGE]


def test_forwarding_by_the_next_hop_is_an_acknowledgement():
    link = create_link()
    enqueue_packet(link, MESSAGE)
    transmit_packets(link, b"f0", 0)
    receive_frame(link, CHILD, 2, hops=[Hop(MESSAGE, FIRST_HANDHELD, False)])
    assert link.queue.list_entries() == []


def test_forwarding_of_an_earlier_attempt_does_not_replace_the_first_transmission():
    link = create_link()
    enqueue_packet(link, MESSAGE)
    receive_frame(link, CHILD, 2, hops=[Hop(MESSAGE, FIRST_HANDHELD, False)])
    assert list_sendable_packets(link) == [MESSAGE]


@pytest.mark.parametrize(
    ("sender", "start_s", "expected"), [(CHILD, 5, [MESSAGE]), (CHILD, 0.2, []), (CHILD + 1, 5, [])]
)
def test_packet_is_retried_when_a_later_frame_of_its_next_hop_lacks_the_ack(sender, start_s, expected):
    link = create_link(ack_timeout_s=100)
    enqueue_packet(link, MESSAGE)
    start_transmission(link, b"f0", 0)
    receive_frame(link, sender, start_s, acks=[b"xx"])
    assert list_sendable_packets(link) == expected
    assert len(link.queue.list_entries()) == 1


@pytest.mark.parametrize("packet", [MESSAGE, PROOF], ids=["message", "proof"])
@pytest.mark.parametrize("next_hop", [CHILD, FIRST_HANDHELD])
def test_retry_is_sent_whichever_attempt_of_its_copy_it_meets(packet, next_hop):
    for attempt_count in range(22):
        link = create_link(next_hop)
        enqueue_packet(link, packet)
        for now_s in range(attempt_count):
            transmit_packets(link, b"f0", now_s)
        start_transmission(link, b"f1", 30)
        assert enqueue_packet(link, packet, 30.5)
        link.handle_timer(32)
        assert list_sendable_packets(link) == [packet]


@pytest.mark.parametrize(("packet", "next_hop"), [(MESSAGE, CHILD), (PROOF, 0)])
def test_frame_that_began_before_a_retry_does_not_end_it(packet, next_hop):
    link = create_link(next_hop)
    enqueue_packet(link, packet)
    link.record_transmission(link.list_sendable_entries(0), b"f0", 0)
    enqueue_packet(link, packet, 0.5)
    link.handle_frame_end(1)
    receive_frame(link, CHILD, 2, acks=[b"f0"])
    assert list_sendable_packets(link) == [packet]


def test_unacknowledged_packet_is_dropped_after_its_attempts():
    link = create_link()
    enqueue_packet(link, MESSAGE)
    for now_s in range(20):
        transmit_packets(link, b"f0", now_s)
    assert (link.queue.list_entries(), link.drop_count) == ([], 1)


def test_last_hop_proof_is_repeated_only_on_request():
    link = create_link(FIRST_HANDHELD)
    enqueue_packet(link, PROOF)
    transmit_packets(link, b"f0", 0)
    link.resend_proofs(FIRST_HANDHELD + 1, 120, 100)
    link.resend_proofs(FIRST_HANDHELD, 1, 100)  # The proof is much older than the handheld's message.
    assert list_sendable_packets(link) == []
    link.resend_proofs(FIRST_HANDHELD, 120, 100)
    assert list_sendable_packets(link) == [PROOF]


def test_frames_after_a_last_hop_proof_name_its_handheld():
    link = create_link(FIRST_HANDHELD)
    enqueue_packet(link, PROOF)
    transmit_packets(link, b"f0", 0)
    for now_s in range(INDICATION_COPY_COUNT):
        assert list(link.feedback.list_indications()) == [create_indication(FIRST_HANDHELD)]
        transmit_packets(link, b"f1", now_s)
    assert link.feedback.list_indications() == b""


@pytest.mark.parametrize(
    ("named_handheld", "has_proof", "expected"),
    [(MESSAGE.source, False, [MESSAGE]), (MESSAGE.source, True, []), (MESSAGE.source + 1, False, [])],
)
def test_handheld_repeats_its_message_if_an_indication_shows_a_missed_proof(
    named_handheld, has_proof, expected
):
    link = create_link(FIRST_RELAY, own_address=MESSAGE.source)
    enqueue_packet(link, MESSAGE, is_upward=True)
    link.expect_proof(compute_digest(MESSAGE, True))
    start_transmission(link, b"f0", 0)
    receive_frame(link, FIRST_RELAY, 2, acks=[b"f0"])
    if has_proof:  # Of an earlier message.
        link.record_proof(Frame(FIRST_RELAY, sequence=1), 5)
    receive_frame(link, FIRST_RELAY, 9, sequence=2, indications=bytes([create_indication(named_handheld)]))
    assert list_sendable_packets(link) == expected


def test_full_queue_refuses_messages_before_proofs_and_emergencies():
    link, accepted_packets = create_link(), []
    for template in MESSAGE, PROOF, MESSAGE._replace(is_emergency=True, source=0):
        packets = [template._replace(payload=index.to_bytes(60)) for index in range(100)]
        packets = [packet for packet in packets if enqueue_packet(link, packet)]
        assert 0 < len(packets) < 100
        accepted_packets += packets
    assert sorted(list_sendable_packets(link)) == sorted(accepted_packets)


def test_retained_proofs_do_not_fill_the_queue():
    link = create_link(FIRST_HANDHELD)
    for index in range(80):
        assert enqueue_packet(link, PROOF._replace(payload=index.to_bytes(65)))
        transmit_packets(link, b"f0", 0)


def test_frame_to_a_cell_has_proofs_first_and_only_one_handheld_that_answers():
    link = create_link(next_hop=0)
    packets = [
        packet._replace(destination=FIRST_HANDHELD + index)
        for index, packet in enumerate([MESSAGE, MESSAGE, PROOF, PROOF])
    ]
    for packet in packets:
        enqueue_packet(link, packet)
    entries = select_entries(create_context(FIRST_RELAY), link, 200, 0)
    assert list(map(link.queue.read_packet, entries)) == [*packets[2:], packets[0]]


def test_answers_precede_messages_at_each_priority():
    link = create_link()
    emergencies = [packet._replace(payload=b"SOS", is_emergency=True) for packet in (MESSAGE, PROOF)]
    for packet in MESSAGE, PROOF, *emergencies:
        enqueue_packet(link, packet)
    link.is_expedited = lambda is_emergency, now_s: False  # As in a burst.
    entries = select_entries(create_context(FIRST_RELAY), link, 200, 0)
    assert list(map(link.queue.read_packet, entries)) == [*reversed(emergencies), PROOF, MESSAGE]


@pytest.mark.parametrize("payload_bytes_max", [100, 300])
@pytest.mark.parametrize("is_same_link", [False, True])
def test_emergency_waits_only_for_the_round_trip_packet_of_its_own_link(is_same_link, payload_bytes_max):
    link, prefix = create_link(), bytes(PREFIX_BYTES)
    rtt_data = LinkData(prefix if is_same_link else b"\1" * PREFIX_BYTES, Context.LINK_RTT, bytes(64))
    emergency = create_outbound_packet(FIRST_HANDHELD, LinkData(prefix, Context.NONE, bytes(208)), True)
    parts = fragment_packet(emergency, payload_bytes_max)
    for packet in create_outbound_packet(FIRST_HANDHELD, rtt_data), *parts:
        enqueue_packet(link, packet, is_upward=True)
    held_parts = [part for part in parts if part not in list_sendable_packets(link)]
    assert len(held_parts) == is_same_link


ROUND_TRIP_STAYS_ROUTINE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a queued round-trip packet keeps its priority"
)


@pytest.mark.parametrize("is_emergency", [True, pytest.param(False, marks=ROUND_TRIP_STAYS_ROUTINE)])
def test_emergency_behind_a_queued_handshake_may_use_the_airtime_reserve(is_emergency):
    link, prefix = create_link(), bytes(PREFIX_BYTES)
    for context, has_priority in (Context.LINK_RTT, is_emergency), (Context.NONE, True):
        packet = create_outbound_packet(FIRST_HANDHELD, LinkData(prefix, context, bytes(64)), has_priority)
        enqueue_packet(link, packet, is_upward=True)
    assert link.emergency_due_s < math.inf
