"""A stock client ignores what a link carries before its round-trip packet, so nothing overtakes that."""

import pytest
from support.simulation import call_node, create_simulation

from ridgemesh.backbone.packet import Context
from ridgemesh.core import payloads


def list_arrival_contexts(seed, is_emergency=False, **options):
    """Return the contexts of the link data that reaches an outsider for a handheld's direct text."""
    simulation = create_simulation(
        seed, handheld_count=1, outsider_count=1, backbone={"announces_per_s": 0.1}, **options
    )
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
def test_emergency_follows_its_link_s_round_trip_packet(relay_count):
    contexts = list_arrival_contexts(1, is_emergency=True, relay_count=relay_count)
    assert contexts == [Context.LINK_RTT, Context.NONE]


@pytest.mark.slow
@pytest.mark.parametrize("relay_count", [0, 1, 2])
def test_text_follows_a_round_trip_packet_that_a_hop_has_to_repeat(relay_count):
    for seed in range(30):
        assert list_arrival_contexts(seed, relay_count=relay_count, loss=0.2)[0] == Context.LINK_RTT, seed
