"""An outsider's reply that is queued at a gateway when another one takes its handheld."""

from random import Random

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, wait_until_online


def assert_unrepeated_reply_arrives(simulation, text):
    (handheld,), (outsider,) = simulation.handhelds, simulation.outsiders
    outsider.send_text(handheld.address, text)
    simulation.advance_time(3)
    simulation.crash_node(outsider)  # It sends no retry.
    simulation.wait_until(lambda: len(handheld.list_inbox_contents()) == 2, 90)


def assert_single_reply_arrives(
    delay_s, text_bytes, seed=1, is_contact_in_outage=False, is_handheld_new=False, upper_relays=()
):
    """gateway0 relays for gateway1 during an outage. The outsider replies `delay_s` after its end."""
    links = create_chain("gateway1", *upper_relays, "gateway0", "relay0", "handheld0")
    simulation = create_simulation(
        seed, links=links, backbone={"announces_per_s": 0.1}, outsider_count=1, startup_s=0
    )
    (handheld,), (outsider,), gateway = simulation.handhelds, simulation.outsiders, simulation.gateways[0]
    if is_handheld_new:
        simulation.crash_node(handheld)
    simulation.advance_time(120)
    if is_contact_in_outage:
        simulation.runner.backbone.start_outage(gateway.name)
    if is_handheld_new:
        simulation.advance_time(60)
        simulation.restart_node(handheld)
    assert_delivered(simulation, handheld, outsider, 300)
    assert_delivered(simulation, outsider, handheld, 300)
    if not is_contact_in_outage:
        simulation.runner.backbone.start_outage(gateway.name)
    simulation.advance_time(70)
    simulation.runner.backbone.end_outage(gateway.name)
    wait_until_online(simulation, gateway)
    simulation.advance_time(delay_s)
    assert_unrepeated_reply_arrives(simulation, Random(seed).randbytes(text_bytes).hex())


@pytest.mark.slow
@pytest.mark.parametrize("is_contact_in_outage", [False, True])
@pytest.mark.parametrize(("delay_s", "text_bytes"), [(0, 5), (8, 100)])
def test_single_reply_arrives_after_the_uplink_of_a_joined_gateway_returns(
    delay_s, text_bytes, is_contact_in_outage
):
    assert_single_reply_arrives(delay_s, text_bytes, 3, is_contact_in_outage)


def test_queued_reply_follows_a_handheld_that_started_during_the_outage():
    assert_single_reply_arrives(8, 5, 1, is_contact_in_outage=True, is_handheld_new=True)


@pytest.mark.slow
def test_reply_in_transit_reaches_a_handheld_that_started_during_the_outage():
    for seed in range(1, 7):
        assert_single_reply_arrives(0, 5, seed, is_contact_in_outage=True, is_handheld_new=True)


@pytest.mark.slow
@pytest.mark.parametrize(("delay_s", "seed"), [(0, 1), (11, 2), (14, 3)])
def test_reply_follows_a_returned_gateway_that_had_joined_through_a_relay(delay_s, seed):
    assert_single_reply_arrives(
        delay_s, 100, seed, is_contact_in_outage=True, is_handheld_new=True, upper_relays=["relay1"]
    )


def assert_relayed_update_moves_no_handheld(delay_s, seed, lower_relays=()):
    """gateway0 relays the handheld's update to gateway1, and its uplink returns `delay_s` after joining."""
    links = create_chain("handheld0", *lower_relays, "gateway0", "relay1", "relay2", "relay3", "gateway1")
    simulation = create_simulation(seed, links=links, backbone={"announces_per_s": 0.1}, outsider_count=1)
    (handheld,), (outsider,), (near, far) = simulation.handhelds, simulation.outsiders, simulation.gateways
    assert_delivered(simulation, handheld, outsider, 300)
    assert_delivered(simulation, outsider, handheld, 300)
    backbone = simulation.runner.backbone
    backbone.start_outage(near.name)
    backbone.start_outage(far.name)
    simulation.advance_time(60)
    backbone.end_outage(far.name)
    simulation.wait_until(lambda: near.node.radio.has_uplink, 200)
    simulation.advance_time(delay_s)
    backbone.end_outage(near.name)
    wait_until_online(simulation, near)
    simulation.advance_time(65)
    assert [gateway.get_node_status()["handhelds"]["attached"] for gateway in (near, far)] == [1, 0]
    assert_unrepeated_reply_arrives(simulation, "reply")


@pytest.mark.slow
@pytest.mark.parametrize(("delay_s", "seed"), [(9, 6), (12, 4), (16, 7)])
def test_update_that_is_still_in_the_former_tree_moves_no_handheld(delay_s, seed):
    assert_relayed_update_moves_no_handheld(delay_s, seed)


def test_update_that_precedes_its_relays_report_moves_no_handheld():
    for delay_s, seed in (12, 16), (8, 4), (0, 8), (16, 5):
        assert_relayed_update_moves_no_handheld(delay_s, seed, ["relay0"])


@pytest.mark.slow
@pytest.mark.parametrize(("delay_s", "seed"), [(3, 1), (6, 2), (15, 5)])
def test_reply_finds_a_handheld_that_restarted_in_another_cell_as_the_uplinks_failed(delay_s, seed):
    links = create_chain("gateway0", "relay0", "handheld0") + create_chain("gateway2", "gateway1", "relay1")
    simulation = create_simulation(seed, links=links, backbone={"announces_per_s": 0.1}, outsider_count=1)
    (handheld,), (outsider,), backbone = (
        simulation.handhelds,
        simulation.outsiders,
        simulation.runner.backbone,
    )
    assert_delivered(simulation, handheld, outsider, 300)
    assert_delivered(simulation, outsider, handheld, 300)
    backbone.start_outage("gateway1")
    simulation.advance_time(70)
    simulation.crash_node(handheld)
    simulation.apply_event("set_links", node=handheld, links=create_chain("handheld0", "gateway1"))
    simulation.advance_time(1)
    simulation.restart_node(handheld)
    simulation.advance_time(delay_s)
    backbone.start_outage("gateway2")
    simulation.advance_time(60)
    backbone.end_outage("gateway1")
    backbone.end_outage("gateway2")
    wait_until_online(simulation, simulation.gateways[1])
    simulation.advance_time(65)
    assert_unrepeated_reply_arrives(simulation, "reply")


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_relay_that_leaves_a_returned_gateway_takes_its_handheld_along(seed):
    """The handheld's emergency precedes the relay's report, and gateway1 remembers the relay's old parent."""
    links = create_chain("handheld0", "relay0", "gateway0", "gateway1", "relay1")
    simulation = create_simulation(seed, links=links, backbone={"announces_per_s": 0.1}, outsider_count=1)
    (handheld,), (outsider,), (old, new) = simulation.handhelds, simulation.outsiders, simulation.gateways
    assert_delivered(simulation, handheld, outsider, 300)
    simulation.runner.backbone.start_outage(old.name)
    simulation.advance_time(90)
    simulation.runner.backbone.end_outage(old.name)
    wait_until_online(simulation, old)
    simulation.advance_time(60)
    simulation.apply_event("set_links", node="relay0", links=create_chain("handheld0", "relay0", "relay1"))
    handheld.send_text(outsider.address, "question", priority="emergency")
    simulation.wait_until(lambda: len(outsider.list_inbox_contents()) == 2, 300)
    simulation.advance_time(1)
    assert [gateway.get_node_status()["handhelds"]["attached"] for gateway in (old, new)] == [0, 1]
