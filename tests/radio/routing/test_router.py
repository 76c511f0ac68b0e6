"""A parent that channel access has chosen."""

import pytest
from support.radio_context import FIRST_HANDHELD, FIRST_RELAY, create_context

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.link.estimator import NEIGHBOR_COUNT_MAX
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.wire.frame import UNKNOWN_SEQUENCE, Frame
from ridgemesh.radio.wire.routing_items import UPTIME_MAX_S, Advertisement, Beacon

GATEWAY, PREFERRED_RELAY = 1, 9


def create_router(own_address):
    context = create_context(own_address)
    return (HandheldRouter if context.role is Role.HANDHELD else RelayRouter)(context, 0)


def observe_beacon(router, sender, margin_db, now_s=0, sequence=0):
    beacon = Beacon(bytes(4), now_s, UPTIME_MAX_S, 32, 0, GATEWAY, b"")
    frame = Frame(sender, advertisement=Advertisement(True), sequence=sequence, beacon=beacon)
    router.observe_frame(frame, margin_db, now_s)


@pytest.mark.parametrize("own_address", [FIRST_RELAY, FIRST_HANDHELD])
def test_preferred_parent_is_kept_despite_cost_silence_and_a_full_table(own_address):
    router = create_router(own_address)
    router.set_preferred_parent(PREFERRED_RELAY, 0)
    observe_beacon(router, GATEWAY, 30)
    assert router.parent == 0
    observe_beacon(router, PREFERRED_RELAY, 1)
    for index in range(max(NEIGHBOR_COUNT_MAX.values())):
        observe_beacon(router, 10 + index, 30, 5000)
    router.handle_timer(5000)
    assert router.parent == PREFERRED_RELAY
    router.set_preferred_parent(0, 5000)
    assert router.parent not in (0, PREFERRED_RELAY)


@pytest.mark.parametrize(("is_acknowledged", "expected_count"), [(False, 1), (True, 0)])
def test_handheld_registers_at_a_new_preferred_parent(is_acknowledged, expected_count):
    router = create_router(FIRST_HANDHELD)
    for relay in GATEWAY, PREFERRED_RELAY:
        observe_beacon(router, relay, 20)
    router.record_ack(GATEWAY, GATEWAY, 0)
    router.set_preferred_parent(PREFERRED_RELAY, 1)
    assert router.take_route_change()
    if is_acknowledged:
        router.record_ack(PREFERRED_RELAY, PREFERRED_RELAY, 2)
    kinds = [packet.kind for now_s in range(2, 100) for packet in router.handle_timer(now_s)]
    assert kinds == [PacketKind.ATTACH] * expected_count


def test_unknown_frame_sequence_counts_no_loss():
    router = create_router(FIRST_RELAY)
    for sequence in 3, UNKNOWN_SEQUENCE, UNKNOWN_SEQUENCE, 6:
        observe_beacon(router, GATEWAY, 20, sequence=sequence)
    assert router.neighbors.interference == pytest.approx(0)
    assert router.neighbors.get_neighbor(GATEWAY).reception > 0.7
