"""Control traffic that a district's start, or a lost frame, must not cause."""

import pytest
from support.radio_context import FIRST_HANDHELD, FIRST_RELAY, create_context
from support.simulation import create_simulation
from support.traffic import list_radio_packets, list_transmissions

from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.wire.frame import Frame, Hop, parse_frame
from ridgemesh.radio.wire.routing_items import UPTIME_MAX_S, Advertisement, Beacon

DENSE_INTERVAL_S = 1016


def test_copy_of_a_first_announce_is_no_restart():
    simulation = create_simulation(startup_s=300)
    handheld = simulation.handhelds[0]
    address = simulation.district.short_addresses[handheld.name]
    announce = next(
        packet
        for packet in list_radio_packets(simulation)
        if (packet.kind, packet.source) == (PacketKind.GATEWAY_CONTROL, address)
    )
    assert handheld.node.radio.send_packet(announce, handheld.host.now_s)
    handheld.host.schedule_timer()
    simulation.advance_time(120)
    assert announce in list_radio_packets(simulation, 300)
    assert not any(parse_frame(item.frame).update for item in list_transmissions(simulation, 300))


def test_handhelds_do_not_announce_together_when_congestion_ends():
    simulation = create_simulation(handheld_count=60, startup_s=0)
    radios = [(node.node.radio, node.host.now_s) for node in simulation.handhelds]
    for radio, now_s in radios:
        radio._congestion.follow_level(2.01, True, now_s)
        assert not radio.permit_announce(now_s)
    assert sum(radio.permit_announce(now_s + 2) for radio, now_s in radios) <= 15
    assert all(radio.permit_announce(now_s + 30) for radio, now_s in radios)


@pytest.mark.parametrize(("age_s", "expected_requests"), [(200, (FIRST_HANDHELD,)), (900, ())])
def test_outdated_paging_request_is_not_sent(age_s, expected_requests):
    router = RelayRouter(create_context(FIRST_RELAY), 0)
    router.request_handheld_paging([FIRST_HANDHELD], 0)
    router.handle_timer(age_s)
    assert router.create_beacon(age_s).paging_requests == expected_requests


def test_one_lost_frame_in_a_dense_district_is_no_fade():
    router = HandheldRouter(create_context(FIRST_HANDHELD), 0)
    beacon = Beacon(bytes(4), 0, UPTIME_MAX_S, DENSE_INTERVAL_S, 0, FIRST_RELAY, b"")
    frame = Frame(FIRST_RELAY, advertisement=Advertisement(True), beacon=beacon)
    router.observe_frame(frame, 15, 0)
    neighbor = router.neighbors.get_neighbor(FIRST_RELAY)
    first_cost, later_cost = (router.neighbors.compute_link_cost(neighbor, now_s) for now_s in (0, 1800))
    assert later_cost == first_cost


@pytest.mark.parametrize("is_answered", [False, True])
def test_relay_that_overhears_a_failing_last_hop_pages_the_handheld(is_answered):
    router, sender = RelayRouter(create_context(FIRST_RELAY), 0), FIRST_RELAY + 1
    message = Hop(Packet(PacketKind.MESSAGE, 0, FIRST_HANDHELD, b"text"), FIRST_HANDHELD, False)
    proof = Hop(Packet(PacketKind.PROOF, FIRST_HANDHELD, 0, b"proof"), 1, True, sender)
    router.observe_frame(Frame(FIRST_HANDHELD), 10, 0)
    for hop in [message, *[proof] * is_answered] * 3:
        router.observe_frame(Frame(sender, [hop], advertisement=Advertisement(True)), 20, 1)
    assert router.create_beacon(1).paging_requests == (() if is_answered else (FIRST_HANDHELD,))
