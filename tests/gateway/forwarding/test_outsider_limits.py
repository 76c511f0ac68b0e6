"""A gateway's limits on outsiders refuse no ordinary message while the radio has room."""

from dataclasses import replace

import pytest
from support.gateway_rig import create_attached_rig
from support.mentions import request_path, send_data

from ridgemesh.backbone.announce import Announce, create_announce
from ridgemesh.backbone.packet import BackbonePacket, Context, DestinationType, PacketType
from ridgemesh.core import payloads
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.identity import NAME_HASH_BYTES, compute_address, generate_identity


def inject_body(rig, handheld, body_bytes, packet_type=PacketType.DATA):
    packet = BackbonePacket(packet_type, rig.identities[handheld].address, rig.random.randbytes(body_bytes))
    return rig.gateways[0].inject_packet(packet)


def is_direct_message_admitted(rig, handheld):
    """Inject the packets of a stock client's link, from its request to its close."""
    gateway, link_id = rig.gateways[0], rig.random.randbytes(16)
    if not inject_body(rig, handheld, 67, PacketType.LINK_REQUEST):
        return False
    gateway.deliver_payload(handheld, payloads.LinkAccept(link_id, bytes(96)))
    sizes = {Context.LINK_RTT: 64, Context.NONE: 176, Context.LINK_IDENTIFY: 192, Context.LINK_CLOSE: 80}
    results = {
        context: gateway.inject_packet(
            BackbonePacket(PacketType.DATA, link_id, bytes(size), DestinationType.LINK, context)
        )
        for context, size in sizes.items()
    }
    gateway.deliver_payload(handheld, payloads.LinkProof(link_id[:4], Context.NONE, bytes(96)))
    gateway.deliver_payload(handheld, payloads.LinkData(link_id[:4], Context.LINK_CLOSE, b""))
    return bool(results[Context.NONE])


def test_burst_of_eight_long_replies_is_admitted():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    send_data(gateway, handheld, generate_identity(rig.random))
    assert all(inject_body(rig, handheld, 384) for _ in range(8))


def test_replies_to_eight_handhelds_all_get_spare_airtime():
    rig, gateway, _ = create_attached_rig(gateway_count=1)
    for handheld in rig.handhelds:
        gateway.attach_handheld(handheld)
        send_data(gateway, handheld, generate_identity(rig.random))
        assert inject_body(rig, handheld, 240)
    assert all(inject_body(rig, rig.handhelds[-1], 240) for _ in range(6))


def test_proven_links_of_a_contact_are_no_flood():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    send_data(gateway, handheld, generate_identity(rig.random))
    for index in range(25):
        assert is_direct_message_admitted(rig, handheld), index
        rig.advance_time(20)


def test_members_leave_capacity_for_a_reply_under_a_duty_cycle():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    send_data(gateway, handheld, generate_identity(rig.random))
    backlog, gateway.is_queue_stalled = gateway.boundary._router._backlog, True
    backlog._parameters = replace(backlog._parameters, duty_cycle_percent=10)
    proof = Packet(PacketKind.PROOF, 1, handheld, bytes(65))
    while not backlog.must_defer(proof, is_from_coordinator=False):
        gateway.radio_packets.append(proof)
    assert inject_body(rig, handheld, 240)


OWN_BACKLOG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="they outpace the radio")


@pytest.mark.parametrize("outsider_bytes", [0, pytest.param(10_000, marks=OWN_BACKLOG)])
def test_contacts_replies_use_the_whole_radio_queue(outsider_bytes):
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    send_data(gateway, handheld, generate_identity(rig.random))
    gateway.queued_bytes, gateway.queued_outsider_bytes = 10_000, outsider_bytes
    assert all(inject_body(rig, handheld, 240) for _ in range(10))


def test_first_proof_and_path_response_pass_a_duty_cycles_backlog():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    replies = [
        mention(gateway, handheld, generate_identity(rig.random)) for mention in (send_data, request_path)
    ]
    backlog, gateway.is_queue_stalled = gateway.boundary._router._backlog, True
    backlog._parameters = replace(backlog._parameters, duty_cycle_percent=10)
    while not backlog.is_drain_time_exceeded():
        gateway.radio_packets.append(Packet(PacketKind.PROOF, 1, handheld, bytes(65)))
    assert all(map(gateway.inject_packet, replies))
    assert not any(map(gateway.inject_packet, replies))


def test_strangers_direct_message_passes_every_two_minutes():
    rig, _, handheld = create_attached_rig(gateway_count=1)
    for index in range(12):
        assert is_direct_message_admitted(rig, handheld), index
        rig.advance_time(120)


def test_second_strangers_message_of_the_same_size_is_admitted():
    rig, _, handheld = create_attached_rig(gateway_count=1)
    for _ in range(2):
        assert inject_body(rig, handheld, 208)
        rig.advance_time(10)


def test_third_strangers_message_of_the_same_size_is_admitted():
    rig, _, handheld = create_attached_rig(gateway_count=1)
    for _ in range(3):
        assert inject_body(rig, handheld, 208)
        rig.advance_time(10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot be told from a retry of the first")
def test_second_strangers_long_message_of_the_same_size_is_admitted():
    rig, _, handheld = create_attached_rig(gateway_count=1)
    for _ in range(2):
        assert inject_body(rig, handheld, 272)
        rig.advance_time(11)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a single packet cannot be told from junk")
def test_contacts_opportunistic_reply_is_admitted_during_a_flood():
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    send_data(gateway, handheld, generate_identity(rig.random))
    for _ in range(60):
        inject_body(rig, handheld, 240)
        rig.advance_time(1)
    assert inject_body(rig, handheld, 240)


@pytest.mark.parametrize("is_lxmf_address", [False, True])
def test_path_responses_that_a_stranger_causes_take_at_most_two_percent(is_lxmf_address):
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    responses = []
    for _ in range(20):
        stranger, name_hash = generate_identity(rig.random), bytes(NAME_HASH_BYTES)
        announce = create_announce(stranger, 1, bytes(320))
        if not is_lxmf_address:
            announce = Announce(
                compute_address(stranger.public_key, name_hash), stranger.public_key, name_hash, *announce[3:]
            )
            announce = announce._replace(signature=stranger.sign(announce.signed_bytes))
        if inject_body(rig, handheld, 176):
            gateway.deliver_payload(handheld, payloads.PathRequest(announce.address))
            responses += gateway.inject_packet(announce.to_packet(is_path_response=True))
        rig.advance_time(80)
    airtime_s = sum(len(packet.payload) for packet in responses) / 125
    assert airtime_s <= 0.02 * 20 * 80 + 12  # With the burst, and the response that exceeds it.


@pytest.mark.parametrize("duty_cycle_percent", [1, 10])
def test_low_duty_cycles_backlog_defers_a_lookup(duty_cycle_percent):
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    backlog, gateway.is_queue_stalled = gateway.boundary.backlog, True
    backlog._parameters = replace(backlog._parameters, duty_cycle_percent=duty_cycle_percent)
    gateway.radio_packets += [Packet(PacketKind.PROOF, 1, handheld, bytes(65))] * 20
    response = request_path(gateway, handheld, generate_identity(rig.random))
    assert bool(gateway.inject_packet(response)) == (duty_cycle_percent == 10)
