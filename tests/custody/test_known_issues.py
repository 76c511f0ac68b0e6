"""The open rows of "Dead zones" in docs/known-issues.md."""

from random import Random

import pytest
from support.canyon import create_canyon, create_team, move_node, submit_message, wait_for_delivery
from support.simulation import create_simulation

from ridgemesh.custody.store import MEMBER_QUOTA
from ridgemesh.testbed.sim.host import create_memory_database


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("a bundle is one packet")
def test_long_text_is_forwarded():
    simulation = create_canyon()
    hidden = simulation.handhelds[-1]
    message_id = submit_message(simulation, hidden, to="command", text=Random(1).randbytes(600).hex())
    simulation.advance_time(600)
    assert hidden.get_status(message_id) == "delivered"


@expect_failure("a low duty cycle leaves no airtime for routine bundles")
def test_text_is_forwarded_under_a_low_duty_cycle():
    simulation = create_canyon(radio={"duty_cycle_percent": 1})
    hidden = simulation.handhelds[-1]
    message_id = submit_message(simulation, hidden, to="command", text="Found a boot")
    simulation.advance_time(1800)
    assert hidden.get_status(message_id) == "delivered"


@expect_failure("a text is deposited only after a timeout")
def test_text_waits_although_its_sender_is_switched_off_after_a_minute():
    simulation = create_simulation(gateway_count=1, backbone={"announces_per_s": 0})
    sender, recipient = simulation.handhelds
    simulation.crash_node(recipient)
    sender.send_text(recipient.address, "Meet at the saddle")
    simulation.advance_time(60)
    simulation.crash_node(sender)
    simulation.advance_time(900)
    simulation.restart_node(recipient)
    simulation.advance_time(600)
    assert recipient.list_inbox_contents() == ["Meet at the saddle"]


@expect_failure("gateways pass a report on only once")
def test_restarted_coordinator_soon_knows_who_is_reached_through_a_handheld():
    simulation = create_canyon()
    coordinator = simulation.coordinators[0]
    simulation.crash_node(coordinator)
    simulation.restart_node(coordinator)
    simulation.advance_time(120)
    assert coordinator.get_node_status()["messages"]["reached_through_handhelds"]


@expect_failure("the district key does not identify the sender of a frame")
def test_handheld_that_forges_link_addresses_stays_within_its_quota():
    simulation, (carrier, modified, absent) = create_team(3)
    simulation.crash_node(absent)
    submit_message(simulation, modified, to="command", text="Found a boot")
    simulation.advance_time(180)
    store, now_s = carrier.node.custody.store, carrier.host.now_s
    bundle = store.read_bundle(store.list_entries()[0], now_s)
    for node in modified, absent:
        depositor = simulation.district.short_addresses[node.name]
        for index in range(MEMBER_QUOTA):
            forgery = bundle._replace(body=bytes([depositor, index]))
            carrier.node.custody._accept_bundle(forgery, depositor, False, now_s)
    assert carrier.get_node_status()["custody"]["held"] <= MEMBER_QUOTA


@expect_failure("no order status reaches a sender that is out of range")
def test_carried_text_of_a_wiped_sender_is_newest():
    simulation, (carrier, source) = create_team(2)
    coordinator = simulation.coordinators[0]
    move_node(simulation, source, simulation.gateways[0])
    wait_for_delivery(simulation, source, submit_message(simulation, source, to="command", text="First"), 300)
    move_node(simulation, source, carrier)
    simulation.crash_node(source, "empty")
    source.host.database, source.host.utc_error_s = create_memory_database(), -3600
    simulation.restart_node(source)
    submit_message(simulation, source, to="command", text="Second")
    simulation.advance_time(300)
    move_node(simulation, carrier, simulation.gateways[0])
    simulation.advance_time(300)
    messages = coordinator.node.messenger.store.list_inbox()
    assert [(message.content, message.is_late) for message in messages] == [
        ("Second", False),
        ("First", False),
    ]
