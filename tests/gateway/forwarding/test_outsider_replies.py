"""P5 for ordinary LXMF clients, whose packets carry no member tag."""

from itertools import product
from random import Random

import pytest
from support.gateway_rig import create_attached_rig
from support.mentions import open_link, request_path, send_data

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.packet import BackbonePacket, Context, DestinationType, PacketType
from ridgemesh.core import payloads
from ridgemesh.core.arena import Arena
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.gateway.forwarding.limiter import RateLimiter
from ridgemesh.gateway.forwarding.retries import RetryDetector

STOCK_ATTEMPT_TIMES_S = (0, 11, 17, 27, 39)
FULL_BACKLOG_BYTES = 4600
PROOF = payloads.OutboundProof(bytes(16), bytes(64))


def is_data_admitted(rig, handheld, body_bytes=96):
    packet = BackbonePacket(
        PacketType.DATA, rig.identities[handheld].address, rig.random.randbytes(body_bytes)
    )
    return bool(rig.gateways[0].inject_packet(packet))


def accept_link(gateway, handheld):
    """Return a packet of a link that `handheld` has accepted."""
    link_id = gateway.random.randbytes(16)
    gateway.deliver_payload(handheld, payloads.LinkAccept(link_id, bytes(96)))
    return BackbonePacket(PacketType.DATA, link_id, bytes(64), DestinationType.LINK)


@pytest.mark.parametrize("mention", [send_data, open_link])
@pytest.mark.parametrize("is_link_closed", [False, True])
def test_replies_of_equal_size_are_admitted_at_minute_29(mention, is_link_closed):
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    reply = mention(gateway, handheld, generate_identity(rig.random))
    if is_link_closed:
        gateway.deliver_payload(handheld, payloads.LinkData(reply.destination[:4], Context.LINK_CLOSE, b""))
        assert gateway.get_entry_counts()[3] == 0
    rig.advance_time(29 * 60)
    gateway.queued_bytes = gateway.queued_outsider_bytes = FULL_BACKLOG_BYTES
    for _ in range(4):
        assert is_data_admitted(rig, handheld)
        rig.advance_time(11)
    assert gateway.inject_packet(accept_link(gateway, handheld))


@pytest.mark.parametrize("mention", [send_data, open_link])
def test_replies_keep_their_guaranteed_share_on_a_congested_radio(mention):
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    mention(gateway, handheld, generate_identity(rig.random))
    gateway.queued_bytes = gateway.queued_outsider_bytes = FULL_BACKLOG_BYTES
    for expected_count in 5, 1, 1, 1:
        assert sum(is_data_admitted(rig, handheld, 240) for _ in range(10)) == expected_count
        gateway.deliver_payload(handheld, PROOF)
        rig.advance_time(101)


@pytest.mark.parametrize(("mention", "burst_count"), [(send_data, 15), (open_link, 15), (request_path, 3)])
def test_unproven_packets_fall_back_to_the_guaranteed_share(mention, burst_count):
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    mention(gateway, handheld, generate_identity(rig.random))
    for expected_count in burst_count, *[1] * 6:
        assert sum(is_data_admitted(rig, handheld, 240) for _ in range(20)) == expected_count
        rig.advance_time(50.5)
        assert not is_data_admitted(
            rig, handheld, 97
        )  # A packet of an invalid size shows that the flood goes on.
        rig.advance_time(50.5)


def test_replies_have_spare_airtime_again_a_minute_after_a_flood():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    send_data(gateway, handheld, generate_identity(rig.random))
    for expected_count in 15, 7, 7:
        assert sum(is_data_admitted(rig, handheld, 240) for _ in range(50)) == expected_count
        rig.advance_time(60)


def test_proven_replies_leave_most_of_the_channel_to_members():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    send_data(gateway, handheld, generate_identity(rig.random))
    admissions = []
    for _ in range(300):  # Each takes 2 s.
        admissions.append(is_data_admitted(rig, handheld, 240))
        gateway.deliver_payload(handheld, PROOF)
        rig.advance_time(2)
    assert all(admissions[:40])
    assert 33 <= sum(admissions[-100:]) <= 37


def test_retries_of_a_stranger_are_dropped_until_the_proof():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    admissions = []
    for delay_s in 0, 11, 6, 10, 12, 20, 11:
        rig.advance_time(delay_s)
        admissions.append(is_data_admitted(rig, handheld, 272))  # Two exceed half of the burst.
    assert admissions == [True, False, False, False, True, True, False]
    gateway.deliver_payload(handheld, PROOF)
    assert is_data_admitted(rig, handheld, 272)


def test_retry_detector_passes_an_attempt_of_every_stock_message():
    """Packets of the same size arrive at every phase, and none is proven."""
    for interval_s, start_s in product(range(1, 60), range(120)):
        detector = RetryDetector(RateLimiter(Arena(100), "limits", 2))
        attempt_times_s = {start_s + delay_s + 0.5 for delay_s in STOCK_ATTEMPT_TIMES_S}
        admitted_times_s = set()
        for now_s in sorted({*range(0, 160, interval_s), *attempt_times_s}):
            if not detector.is_retry(1, 96, now_s):
                detector.record_packet(1, 96, now_s)
                admitted_times_s.add(now_s)
        assert attempt_times_s & admitted_times_s, (interval_s, start_s)


def test_accepted_links_leave_capacity_for_other_links_and_expire_unless_used():
    rig, gateway, target = create_attached_rig(gateway_count=1)
    flood_packets = [accept_link(gateway, target) for _ in range(40)]
    used_link = accept_link(gateway, target + 1)
    gateway.deliver_payload(
        target + 1, payloads.LinkProof(used_link.destination[:4], Context.NONE, bytes(96))
    )
    for handheld in list(rig.handhelds) * 10:
        accept_link(gateway, handheld)
    assert gateway.inject_packet(open_link(gateway, target, generate_identity(rig.random)))
    rig.advance_time(1200)
    assert not gateway.inject_packet(flood_packets[0])
    assert gateway.inject_packet(used_link)


def test_forged_close_does_not_end_a_link():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    reply = open_link(gateway, handheld, generate_identity(rig.random))
    gateway.inject_packet(reply._replace(packet_type=PacketType.DATA, context=Context.LINK_CLOSE))
    rig.advance_time(700)
    assert gateway.inject_packet(reply)


def test_path_owner_forwards_replies_of_equal_size_to_a_moved_handheld():
    rig, _, handheld = create_attached_rig()
    server = rig.gateways[1]
    server.attach_handheld(handheld)
    rig.advance_time(12)
    send_data(server, handheld, generate_identity(Random("stranger")))  # `rig.random` also made the members.
    for _ in range(3):
        is_data_admitted(rig, handheld)
        rig.advance_time(11)
    assert len(server.list_payloads(payloads.InboundData)) == 3


def test_burst_of_forged_proofs_leaves_airtime_for_the_real_one():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    proof = send_data(gateway, handheld, generate_identity(rig.random))
    forgeries = (proof._replace(body=rig.random.randbytes(64)) for _ in range(200))
    assert sum(len(gateway.inject_packet(packet)) for packet in forgeries) == 9
    rig.advance_time(6)
    assert gateway.inject_packet(proof)


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize("has_written", [False, True])
def test_answer_to_a_sender_lookup_is_admitted_for_30_minutes(has_written, has_restarted):
    """An uplink outage can delay the answer. The entry ends with it, unless the handheld has written too."""
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    stranger = generate_identity(rig.random)
    gateway.deliver_payload(handheld, payloads.SenderLookup(stranger.address))
    if has_written:
        send_data(gateway, handheld, stranger)
    for _ in range(6):  # Each tick takes 301 s.
        gateway.boundary.whitelist.advance_tick(gateway.now_s)
    if has_restarted:
        gateway.start_node()
        rig.advance_time(12)
    assert gateway.inject_packet(create_announce(stranger, 1).to_packet(is_path_response=True))
    assert gateway.get_entry_counts()[1] == has_written
