"""Routes to outsiders while gateways use hubs that are not connected."""

from functools import partial
from random import Random
from unittest.mock import patch

import pytest
from support.simulation import call_node, create_chain, create_simulation
from support.traffic import (
    assert_delivered,
    assert_two_way_contact,
    is_proven,
    reboot_nodes,
    wait_until_online,
)

RELAYS = [f"relay{index}" for index in range(4)]
TOPOLOGIES = {
    "handheld between gateways": create_chain("gateway0", "handheld0", "gateway1"),
    "handheld between relays": create_chain("gateway0", "relay0", "handheld0", "relay1", "gateway1"),
    "below a common relay": create_chain("gateway0", "relay0", "gateway1")
    + create_chain(*RELAYS[:3], "handheld0"),
    "middle of a chain": create_chain("gateway0", *RELAYS, "gateway1") + create_chain("relay2", "handheld0"),
    "adjacent branch": create_chain("gateway0", "relay0", "gateway1", "relay1", "handheld0")
    + create_chain(*RELAYS[:2]),
}


def test_outsider_on_the_coordinators_hub_is_reached_beside_an_isolated_gateway():
    links = create_chain("gateway0", "handheld0", "relay0", "gateway1")
    simulation = create_simulation(links=links, backbone={"announces_per_s": 0.1}, outsider_count=1)
    simulation.add_hub()
    simulation.runner.backbone.start_outage("gateway0")  # It alone fails over to the added hub.
    simulation.advance_time(500)
    handheld = simulation.handhelds[0]
    message_id = handheld.send_text(simulation.outsiders[0].address, "Send the helicopter", is_emergency=True)
    simulation.advance_time(600)
    assert is_proven(handheld, message_id)


@pytest.mark.slow
def test_handheld_behind_a_relay_of_a_post_reaches_an_outsider():
    links = create_chain("gateway0", "relay0", "relay1", "gateway1") + create_chain("relay0", "handheld0")
    simulation = create_simulation(links=links, backbone={"announces_per_s": 0.1}, outsider_count=1)
    simulation.add_hub()
    for name in "gateway0", "outsider0":  # They fail over to the added hub.
        simulation.runner.backbone.start_outage(name)
    simulation.advance_time(500)
    handheld = simulation.handhelds[0]
    message_id = handheld.send_text(simulation.outsiders[0].address, "Send the helicopter", is_emergency=True)
    simulation.advance_time(600)
    assert is_proven(handheld, message_id)


@pytest.mark.slow
@pytest.mark.parametrize("restarted_gateway", [None, "gateway0", "gateway1"])
@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_handheld_converses_with_a_coordinator_and_outsiders_on_both_hubs(
    topology, restarted_gateway, seed=1
):
    """A restart creates another timebase. The texts need fragments, which must not mix between the trees."""
    simulation = create_simulation(
        seed, links=TOPOLOGIES[topology], backbone={"announces_per_s": 0.1}, outsider_count=2
    )
    simulation.add_hub()
    for name in "gateway0", "outsider0":
        simulation.runner.backbone.start_outage(name)
    if restarted_gateway:
        reboot_nodes(simulation, [simulation.nodes[restarted_gateway]], downtime_s=60)
    simulation.advance_time(1200)
    (handheld,), (coordinator,) = simulation.handhelds, simulation.coordinators
    text = Random(seed).randbytes(110).hex()
    message_ids = [handheld.send_text(peer.address, text) for peer in (coordinator, *simulation.outsiders)]
    simulation.wait_until(lambda: all(is_proven(handheld, message_id) for message_id in message_ids), 600)
    for outsider in simulation.outsiders:
        assert_delivered(simulation, outsider, handheld, 300)
    assert_two_way_contact(simulation, handheld, coordinator, 120)


@pytest.mark.slow
@pytest.mark.parametrize("relays", [[], RELAYS[:1]])
def test_gateway_on_a_hub_without_a_coordinator_relays_through_its_neighbor(relays, seed=1):
    links = create_chain("gateway1", "gateway0", *relays, "handheld0")
    simulation = create_simulation(seed, links=links, backbone={"announces_per_s": 0.1}, outsider_count=1)
    (handheld,), (coordinator,) = simulation.handhelds, simulation.coordinators
    simulation.add_hub()
    for name in "gateway0", "outsider0":
        simulation.runner.backbone.start_outage(name)
    simulation.advance_time(30)
    assert_delivered(simulation, handheld, coordinator, 330, priority="emergency")
    assert_two_way_contact(simulation, handheld, coordinator)
    assert_delivered(simulation, handheld, simulation.outsiders[0])
    simulation.runner.backbone.end_outage("gateway0")
    simulation.wait_until(lambda: not simulation.gateways[0].node.radio.parent, 500)
    assert_delivered(simulation, coordinator, handheld)


@pytest.mark.slow
@pytest.mark.parametrize("text_bytes", [10, 110])  # The longer text needs fragments.
def test_gateway_that_joins_another_tree_still_reaches_handhelds_on_its_own_hub(text_bytes, seed=1):
    links = create_chain("handheld1", "gateway1", "gateway0", "handheld0")
    links += create_chain("gateway2", "handheld2")
    simulation = create_simulation(seed, links=links, backbone={"announces_per_s": 0.1})
    handheld, *peers = (simulation.nodes[f"handheld{index}"] for index in range(3))
    simulation.add_hub()
    for name in "gateway0", "gateway2":
        simulation.runner.backbone.start_outage(name)
    simulation.advance_time(900)
    assert simulation.nodes["gateway0"].node.radio.parent
    text = Random(seed).randbytes(text_bytes).hex()
    for peer in *peers, *simulation.coordinators:
        for sender, recipient in (handheld, peer), (peer, handheld):
            message_id = sender.send_text(recipient.address, text)
            simulation.wait_until(partial(is_proven, sender, message_id), 120)


def start_joined_gateway(seed, relays):
    """gateway0 has a hub without a coordinator, and has joined gateway1, whose hub has the outsider."""
    links = create_chain("gateway1", "gateway0", *relays, "handheld0")
    simulation = create_simulation(seed, links=links, backbone={"announces_per_s": 0.1}, outsider_count=1)
    isolated_backbone = simulation.add_hub()
    simulation.runner.backbone.start_outage("gateway0")
    simulation.advance_time(600)
    assert simulation.gateways[0].node.radio.parent
    assert_delivered(simulation, *simulation.handhelds, *simulation.outsiders)
    return simulation, isolated_backbone


def assert_order_and_reply_arrive(simulation, timeout_s):
    (handheld,), (coordinator,) = simulation.handhelds, simulation.coordinators
    sends = [
        (peer, peer.send_text(handheld.address, "Return")) for peer in (coordinator, *simulation.outsiders)
    ]
    simulation.wait_until(lambda: all(is_proven(*send) for send in sends), timeout_s)


@pytest.mark.slow
@pytest.mark.parametrize("relays", [[], RELAYS[:1]])
@pytest.mark.parametrize("disk", ["keep", "wipe"])
def test_restarted_gateway_rejoins_the_other_tree_at_once(disk, relays, seed=1):
    simulation, _ = start_joined_gateway(seed, relays)
    reboot_nodes(simulation, simulation.gateways[:1], disk)
    simulation.advance_time(20)
    assert_order_and_reply_arrive(simulation, 60)


def test_reconnected_gateway_stays_in_the_other_tree(seed=1):
    simulation, isolated_backbone = start_joined_gateway(seed, [])
    gateway = simulation.gateways[0]
    isolated_backbone.start_outage(gateway.name)
    simulation.advance_time(90)
    assert gateway.get_node_status()["uplink"]["phase"] == "offline"
    isolated_backbone.end_outage(gateway.name)
    wait_until_online(simulation, gateway)
    simulation.advance_time(10)
    assert_order_and_reply_arrive(simulation, 30)


def test_reconnected_gateway_keeps_a_queued_sos_for_its_parent():
    simulation, _ = start_joined_gateway(1, [])
    (handheld,), gateway = simulation.handhelds, simulation.gateways[0]
    radio = gateway.node.radio
    simulation.advance_time(200)
    call_node(gateway, radio.set_uplink_available, False)
    message_id = handheld.send_text(simulation.coordinators[0].address, "Avalanche", priority="emergency")
    with patch.object(simulation.gateways[1].node.radio, "receive_frame"):  # The first attempt is lost.
        simulation.wait_until(lambda: radio.queued_bytes, 10)
        simulation.advance_time(1.5)
    call_node(gateway, radio.set_uplink_available, True)
    simulation.wait_until(partial(is_proven, handheld, message_id), 12)


def test_restarted_gateway_that_reaches_a_coordinator_is_a_root_at_once():
    simulation = create_simulation(links=create_chain("gateway1", "gateway0", "handheld0"), startup_s=300)
    gateway = simulation.gateways[0]
    reboot_nodes(simulation, [gateway])
    wait_until_online(simulation, gateway)
    for _ in range(60):
        simulation.advance_time(1)
        assert not gateway.node.radio.parent


def start_post_beside_two_gateways(links, seed=1):
    """gateway0 and gateway2, which serves handheld1, share a hub with an outsider but no coordinator."""
    links = links + create_chain("gateway2", "handheld1")
    simulation = create_simulation(seed, links=links, backbone={"announces_per_s": 0.1}, outsider_count=1)
    simulation.add_hub()
    for name in "gateway0", "gateway2", "outsider0":
        simulation.runner.backbone.start_outage(name)
    simulation.advance_time(900)
    return simulation


@pytest.mark.slow
@pytest.mark.parametrize("text_bytes", [10, 110])
@pytest.mark.parametrize(
    "links",
    [
        TOPOLOGIES["handheld between gateways"],
        TOPOLOGIES["adjacent branch"],
        TOPOLOGIES["middle of a chain"],
        create_chain("gateway0", "handheld0", "gateway1", "gateway0"),
    ],
)
def test_handheld_in_the_tree_of_a_post_converses_with_a_handheld_on_the_other_hub(links, text_bytes):
    simulation = start_post_beside_two_gateways(links)
    handheld, peer = simulation.handhelds
    for sender, recipient in (handheld, peer), (peer, handheld):
        message_id = sender.send_text(recipient.address, Random(1).randbytes(text_bytes).hex())
        simulation.wait_until(partial(is_proven, sender, message_id), 180)
    assert_two_way_contact(simulation, handheld, *simulation.coordinators)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a root forwards nothing to another hub")
@pytest.mark.parametrize("recipient", ["outsider0", "handheld1"])
def test_handheld_that_hears_only_the_post_reaches_the_other_hub(recipient):
    simulation = start_post_beside_two_gateways(create_chain("handheld0", "gateway1", "gateway0"))
    assert_delivered(simulation, simulation.handhelds[0], simulation.nodes[recipient], 600)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a handheld's update goes only to its parent")
def test_silent_handheld_of_the_post_is_reached_from_the_other_hub():
    links = create_chain("gateway0", "relay0", margin_db=8) + create_chain("gateway1", "relay0", "handheld0")
    simulation = start_post_beside_two_gateways(links)
    simulation.advance_time(6 * 3600)  # Its lease at gateway0 ends.
    assert_delivered(simulation, *reversed(simulation.handhelds), 600)


def test_status_of_a_handheld_says_that_its_gateway_reaches_no_coordinator():
    links = create_chain("gateway0", "handheld0") + create_chain("gateway1", "handheld1")
    simulation = create_simulation(links=links, backbone={"announces_per_s": 0.1})
    simulation.add_hub()
    simulation.runner.backbone.start_outage("gateway0")  # It alone fails over to the added hub.
    simulation.advance_time(600)
    statuses = [handheld.get_node_status()["radio"] for handheld in simulation.handhelds]
    assert [(status["has_uplink"], status["lacks_command"]) for status in statuses] == [
        (True, True),
        (True, False),
    ]
