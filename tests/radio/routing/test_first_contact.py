"""The first packets of nodes that have just started."""

from itertools import combinations

import pytest
from support.radio_mesh import RadioMesh, create_settled_mesh
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, is_proven, list_transmissions


def test_root_without_an_uplink_forwards_a_packet_once_its_recipient_registers():
    mesh = create_settled_mesh("h1-r0-h2", duration_s=1, loss=0)
    mesh["h2"].power_off()
    mesh.advance_time(60)
    assert mesh["h1"].send_payload(mesh["h2"].short_address, b"text")
    mesh.advance_time(20)
    mesh["h2"].boot()
    mesh.advance_time(80)
    assert mesh["h2"].list_payloads() == [b"text"]


def test_sender_soon_asks_again_if_the_recipient_acknowledges_without_a_proof(monkeypatch):
    simulation = create_simulation(links=create_chain("gateway0", "handheld0", "handheld1", "gateway0"))
    sender, recipient = simulation.handhelds
    with monkeypatch.context() as patch:
        patch.setattr(sender.node.radio, "receive_frame", lambda *arguments: None)
        message_id = sender.send_text(recipient.address, "Radio check")
        simulation.advance_time(2.5)
    assert_delivered(simulation, recipient, simulation.coordinators[0])  # It repeats the acknowledgement.
    simulation.wait_until(lambda: is_proven(sender, message_id), 20)


def test_few_handhelds_of_a_large_roster_register_soon_on_an_idle_channel():
    mesh = RadioMesh(" ".join(f"g0-h{index}" for index in range(600)), loss=0)
    for index in range(4, 600):
        mesh[f"h{index}"].power_off()
    mesh.advance_time(120)
    assert all(mesh["g0"].radio.has_route(mesh[f"h{index}"].short_address) for index in range(4))


@pytest.mark.slow
def test_power_on_of_forty_relays_in_range_of_each_other_leaves_airtime():
    names = [*(f"gateway{index}" for index in range(12)), *(f"relay{index}" for index in range(28))]
    links = [[a, b, 20, 0] for a, b in combinations(names, 2)]
    simulation = create_simulation(links=links, startup_s=180, backbone={"announces_per_s": 0.1})
    assert sum(item.airtime_s for item in list_transmissions(simulation)) < 0.8 * 180
    assert sum(relay.node.radio.has_uplink for relay in simulation.relays) >= 20


def test_handheld_with_a_working_relay_joins_a_gateway_but_not_its_recording():
    simulation = create_simulation(links=create_chain("relay0", "handheld0"), gateway_count=1)
    (handheld,) = simulation.handhelds
    recording = [item.frame for item in list_transmissions(simulation) if item.node == "gateway0"][-1]
    handheld.host.receive_frame(recording, 20)
    simulation.advance_time(30)
    assert not handheld.node.radio.has_uplink
    simulation.apply_event("set_links", node=handheld, links=create_chain("relay0", "handheld0", "gateway0"))
    assert_delivered(simulation, handheld, simulation.coordinators[0])
