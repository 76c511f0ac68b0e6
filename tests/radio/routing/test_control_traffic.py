"""Limits on paging requests, reports and first announces."""

import pytest
from support.radio_context import FIRST_HANDHELD, FIRST_RELAY, create_context

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.link.estimator import NEIGHBOR_COUNT_MAX
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.last_hops import LastHopMonitor
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.wire.frame import Frame, Hop
from ridgemesh.radio.wire.routing_items import UPTIME_MAX_S, Advertisement, Beacon

GATEWAY = 1


def create_beacon_frame(sender, path=b"", cost=0, interval_s=32):
    beacon = Beacon(bytes(4), 0, UPTIME_MAX_S, interval_s, 0, GATEWAY, path)
    return Frame(sender, advertisement=Advertisement(True, cost), beacon=beacon)


def create_last_hop_frame(kind):
    hop = Hop(Packet(kind, UPLINK_ADDRESS, FIRST_HANDHELD, b"text"), FIRST_HANDHELD, False)
    return Frame(GATEWAY, [hop], advertisement=Advertisement(True))


@pytest.mark.parametrize(
    ("is_near", "kind", "expected"),
    [(True, PacketKind.MESSAGE, [3, 6]), (False, PacketKind.MESSAGE, []), (True, PacketKind.PROOF, [])],
)
def test_only_a_near_relay_pages_a_handheld_that_does_not_answer(is_near, kind, expected):
    monitor = LastHopMonitor(create_context(FIRST_RELAY))
    monitor.observe_frame(Frame(FIRST_HANDHELD if is_near else FIRST_HANDHELD + 1))
    attempts = [count for count in range(1, 300) if monitor.observe_frame(create_last_hop_frame(kind))]
    assert attempts == expected


def test_handheld_that_answers_is_not_paged():
    monitor = LastHopMonitor(create_context(FIRST_RELAY))
    for _ in range(10):
        monitor.observe_frame(Frame(FIRST_HANDHELD))
        assert monitor.observe_frame(create_last_hop_frame(PacketKind.MESSAGE)) == []


@pytest.mark.parametrize(("interval_s", "expected_count"), [(30, 3), (100, 2), (300, 2)])
def test_old_paging_request_gets_no_further_copy(interval_s, expected_count):
    router, copy_count = RelayRouter(create_context(GATEWAY), 0), 0
    router.request_handheld_paging([FIRST_HANDHELD], 0)
    for now_s in range(0, 5 * interval_s, interval_s):
        copy_count += len(router.create_beacon(now_s).paging_requests)
        router.beacons.record_frame(True, now_s)
    assert copy_count == expected_count


@pytest.mark.parametrize(("cost", "is_moving"), [(4, True), (30, False)])
def test_relay_with_a_costly_path_needs_a_larger_gain_to_move(cost, is_moving):
    router, parents = RelayRouter(create_context(FIRST_RELAY), 0), (FIRST_RELAY + 1, FIRST_RELAY + 2)
    router.observe_frame(create_beacon_frame(parents[0], cost=cost), 20, 0)
    router.observe_frame(create_beacon_frame(parents[1], cost=cost - 3), 20, 0)
    assert router.parent == parents[is_moving]


@pytest.mark.parametrize(("interval_s", "expected_s"), [(32, 100), (800, 800)])
def test_new_neighbor_in_a_dense_district_gets_the_interval_of_the_others(interval_s, expected_s):
    context = create_context(FIRST_HANDHELD)
    router = HandheldRouter(context, 0)
    for index in range(NEIGHBOR_COUNT_MAX[context.role]):
        router.observe_frame(create_beacon_frame(FIRST_RELAY + 1 + index, interval_s=interval_s), 20, 0)
    router.observe_frame(Frame(FIRST_RELAY, advertisement=Advertisement(True)), 20, 1)
    assert router.neighbors.get_neighbor(FIRST_RELAY).interval_s == expected_s


@pytest.mark.parametrize(
    ("hop_count", "boot_s", "is_deferred"), [(8, 0, False), (9, 0, True), (9, 1000, False)]
)
def test_deep_handheld_of_a_starting_district_awaits_the_announce_request(hop_count, boot_s, is_deferred):
    """The roster has 50 handhelds for each gateway."""
    router = HandheldRouter(create_context(FIRST_HANDHELD), boot_s)
    router.observe_frame(create_beacon_frame(FIRST_RELAY, path=bytes(hop_count - 2)), 20, 2000)
    assert router.is_announce_deferred(2000) == is_deferred
