"""A stock client ignores what a link carries before its round-trip packet, so nothing overtakes that."""

import pytest
from support.simulation import call_node, create_simulation

from ridgemesh.backbone.packet import Context
from ridgemesh.core import payloads
from ridgemesh.radio.traffic import find_order_key
from ridgemesh.radio.wire.frame import parse_frame


def list_arrival_contexts(seed, is_emergency=False, inject_fault=None, **options):
    """Return the contexts of the link data that reaches an outsider for a handheld's direct text."""
    simulation = create_simulation(
        seed, handheld_count=1, outsider_count=1, backbone={"announces_per_s": 0.1}, **options
    )
    if inject_fault:
        inject_fault(simulation)
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    receive_payload, contexts = outsider.node.messenger.receive_payload, []

    def record_payload(payload, now_s):
        if isinstance(payload, payloads.LinkData):
            contexts.append(payload.context)
        receive_payload(payload, now_s)

    outsider.node.messenger.receive_payload = record_payload
    send_message = handheld.node.messenger.send_message
    call_node(handheld, send_message, outsider.address, "Open", is_direct=True, is_emergency=is_emergency)
    simulation.wait_until(lambda: Context.NONE in contexts, 600)
    return contexts


@pytest.mark.parametrize("relay_count", [0, 2])
def test_emergency_follows_its_links_round_trip_packet(relay_count):
    contexts = list_arrival_contexts(1, is_emergency=True, relay_count=relay_count)
    assert contexts == [Context.LINK_RTT, Context.NONE]


@pytest.mark.slow
@pytest.mark.parametrize("relay_count", [0, 1, 2])
def test_text_follows_a_round_trip_packet_that_a_hop_has_to_repeat(relay_count):
    for seed in range(30):
        assert list_arrival_contexts(seed, relay_count=relay_count, loss=0.2)[0] == Context.LINK_RTT, seed


OVERHEARING_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an overheard frame bypasses the relay's queue"
)


@pytest.mark.parametrize("is_overheard", [False, pytest.param(True, marks=OVERHEARING_XFAIL)])
def test_emergency_follows_a_round_trip_packet_that_waits_at_a_relay(is_overheard):
    def drop_frames(simulation):
        """The gateway misses the round-trip packet for 12 s."""
        host, end_s = simulation.gateways[0].host, None
        receive_frame = host.receive_frame

        def filter_frame(data, margin_db):
            nonlocal end_s
            keys = [find_order_key(hop.packet) for hop in parse_frame(data).hops]
            has_rtt = any(key and key.is_prerequisite for key in keys)
            if has_rtt and end_s is None:
                end_s = host.now_s + 12
            if not has_rtt or host.now_s >= end_s:
                receive_frame(data, margin_db)

        host.receive_frame = filter_frame
        if is_overheard:  # In one direction only, so the route stays through the relay.
            modems = simulation.runner.medium.modems
            modems["handheld0"].links[modems["gateway0"]] = 5, 0, None  # Margin, loss and shadowing.

    contexts = list_arrival_contexts(1, is_emergency=True, inject_fault=drop_frames, relay_count=1)
    assert contexts[0] == Context.LINK_RTT
