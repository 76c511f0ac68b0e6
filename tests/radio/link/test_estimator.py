"""A link is as good as its worse direction."""

import pytest
from support.radio_context import FIRST_HANDHELD, FIRST_RELAY, create_context
from support.simulation import create_chain, create_simulation
from support.traffic import assert_two_way_contact

from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.wire.frame import Frame
from ridgemesh.radio.wire.routing_items import UPTIME_MAX_S, Advertisement, Beacon

NEAR_GATEWAY, FAR_GATEWAY = 1, 2
# The handheld prefers gateway0, and relay1 after that. Both have two relays in range.
LINKS = [
    *create_chain("gateway1", "relay0", "gateway0", "relay1", "relay2", "gateway1"),
    *create_chain("gateway0", "handheld0", margin_db=30),
    *create_chain("relay1", "handheld1", margin_db=30),
    *create_chain("handheld0", "relay2", "handheld1", margin_db=6),
]


def observe_gateways(router, now_s, **fields):
    for gateway, cost in (NEAR_GATEWAY, 0), (FAR_GATEWAY, 15):
        beacon = Beacon(bytes(4), now_s, UPTIME_MAX_S, 32, 0, gateway, b"")
        beacon = beacon._replace(**fields) if gateway == NEAR_GATEWAY else beacon
        router.observe_frame(
            Frame(gateway, advertisement=Advertisement(True, cost), beacon=beacon), 20, now_s
        )


@pytest.mark.parametrize(("ack_interval", "expected_parent"), [(8, NEAR_GATEWAY), (100, FAR_GATEWAY)])
def test_relay_leaves_an_audible_parent_only_if_it_never_acknowledges(ack_interval, expected_parent):
    router = RelayRouter(create_context(FIRST_RELAY), 0)
    for index in range(1, 60):
        observe_gateways(router, 10 * index)
        if index % ack_interval:
            router.record_failure(NEAR_GATEWAY, 10 * index)
        else:
            router.record_ack(NEAR_GATEWAY, NEAR_GATEWAY, 10 * index)
    assert router.parent == expected_parent


def test_handheld_uses_a_gateway_without_relays_until_a_frame_fails_and_again_when_it_hears_one():
    router, parents = HandheldRouter(create_context(FIRST_HANDHELD), 0), []
    for now_s, failure_count, hears_no_relay in (0, 0, True), (10, 2, True), (200, 0, True), (210, 0, False):
        for _ in range(failure_count):
            router.record_failure(NEAR_GATEWAY, now_s)
        observe_gateways(router, now_s, hears_no_relay=hears_no_relay)
        router.record_ack(0, NEAR_GATEWAY, now_s)  # It has sent this handheld a packet.
        router.select_relay(now_s)
        parents.append(router.parent)
    assert parents == [NEAR_GATEWAY, FAR_GATEWAY, FAR_GATEWAY, NEAR_GATEWAY]


def list_faults(simulation):
    (coordinator,) = simulation.coordinators
    records = coordinator.node.list_health_records(coordinator.host.now_s)
    return {record["call_sign"]: record["state"] for record in records if record["state"] != "up"}


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(1, 4))])
@pytest.mark.parametrize("name", ["gateway0", "relay1"])
def test_node_that_receives_nothing_is_avoided_and_named_until_it_recovers(name, seed):
    simulation = create_simulation(seed, links=LINKS, backbone={"announces_per_s": 0.1}, startup_s=900)
    own_links = [link for link in LINKS if name in link]
    one_way_links = [[name, a if b == name else b, *quality, -30, 1] for a, b, *quality in own_links]
    simulation.apply_event("set_links", node=name, links=one_way_links)
    simulation.advance_time(300)
    assert list_faults(simulation) == {name: "receiver_failed"}
    simulation.advance_time(60)
    gateway1 = simulation.nodes["gateway1"]  # The idle handheld0 has left gateway0 without being paged.
    assert name != "gateway0" or gateway1.get_node_status()["handhelds"]["attached"] == 2
    for handheld in simulation.handhelds:
        assert_two_way_contact(simulation, handheld, simulation.coordinators[0], timeout_s=60)
    simulation.apply_event("set_links", node=name, links=own_links)
    simulation.advance_time(300)
    assert list_faults(simulation) == {}
    simulation.assert_promises_kept()


@pytest.mark.parametrize("failure_count", [1, 2])
def test_relay_takes_no_sequence_number_from_a_parent_that_acknowledges_nothing(failure_count):
    context = create_context(FIRST_RELAY)
    context.clock.adopt_timebase(bytes(4), 1000, 1000)
    router = RelayRouter(context, 1000)
    observe_gateways(router, 1000, sequence_age_s=0)
    assert (router.parent, router.create_beacon(1000).sequence_number) == (NEAR_GATEWAY, 1000)
    for _ in range(failure_count):
        router.record_failure(NEAR_GATEWAY, 1010)
    observe_gateways(router, 1030, sequence_age_s=0)
    assert router.create_beacon(1030).sequence_number == (1030 if failure_count == 1 else 1000)
    router.record_ack(NEAR_GATEWAY, NEAR_GATEWAY, 1040)
    assert router.create_beacon(1040).sequence_number == 1030


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its silence toward relays is evidence")
@pytest.mark.parametrize("relay_links", [[], [["gateway0", "relay0", 60, 0]]], ids=["no relay", "near relay"])
def test_gateway_that_cannot_receive_its_handheld_is_named(relay_links):
    links = [*create_chain("gateway1", "relay0", "handheld0", margin_db=6), *relay_links]
    links += create_chain("gateway0", "handheld0", margin_db=30)
    simulation = create_simulation(links=links, backbone={"announces_per_s": 0.1}, startup_s=900)
    one_way_link = ["gateway0", "handheld0", 30, 0, -30, 1]
    simulation.apply_event("set_links", node="gateway0", links=[one_way_link, *relay_links])
    simulation.handhelds[0].send_text(simulation.coordinators[0].address, "Segment 3 clear")
    simulation.advance_time(900)
    assert list_faults(simulation) == {"gateway0": "receiver_failed"}
