"""Endpoints with the real radio network, gateway and hub, in the simulator."""

from itertools import permutations

import pytest
from support.simulation import create_simulation

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.radio.wire.frame import extract_packets


@pytest.fixture
def simulation():
    simulation = create_simulation(relay_count=1, outsider_count=1, startup_s=300)
    yield simulation
    simulation.assert_promises_kept()


def wait_for_proof(simulation, sender, message_id, timeout_s=120):
    simulation.wait_until(lambda: sender.get_status(message_id) in ("delivered", "received"), timeout_s)


def test_every_endpoint_writes_to_every_other(simulation):
    for sender, recipient in permutations(
        simulation.handhelds + simulation.coordinators + simulation.outsiders, 2
    ):
        text = f"{sender.name} to {recipient.name}"
        wait_for_proof(simulation, sender, sender.send_text(recipient.address, text))
        assert recipient.list_inbox_contents().count(text) == 1


@pytest.mark.parametrize(
    ("peer_name", "text"),
    [("coordinator0", "🏔" * 1024), ("outsider0", "x" * 287)],
    ids=["member", "outsider"],
)
def test_longest_text_crosses_two_hops_in_both_directions(simulation, peer_name, text):
    for sender, recipient in permutations([simulation.handhelds[0], simulation.nodes[peer_name]]):
        wait_for_proof(simulation, sender, sender.send_text(recipient.address, text), timeout_s=600)
        assert recipient.list_inbox_contents() == [text]


def test_message_for_a_coordinator_uses_no_airtime_without_an_uplink(simulation):
    handheld = simulation.handhelds[0]
    simulation.apply_event("uplink_outage", node="gateway0", duration_s=900)
    simulation.advance_time(200)
    message_id = handheld.send_text(simulation.coordinators[0].address, "text")
    simulation.crash_node(handheld)
    simulation.restart_node(handheld)
    simulation.advance_time(700)

    frames = [bytes.fromhex(line["frame"]) for line in simulation.read_trace("transmitted")]
    assert PacketKind.MESSAGE not in {packet.kind for frame in frames for packet in extract_packets(frame)}
    wait_for_proof(simulation, handheld, message_id)
