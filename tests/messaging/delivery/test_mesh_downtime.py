"""The mesh clock measures a host's time without power, whatever happens to its wall clock."""

from dataclasses import replace
from unittest.mock import Mock

import pytest
from support.simulation import call_node, create_chain, create_simulation

from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.messaging.store.conversations import list_conversation_messages
from ridgemesh.node.coordinator import CoordinatorNode
from ridgemesh.node.factory import create_node


def create_district():
    """Return a simulation in which each start of an endpoint is a boot of its host."""

    def boot_host(context, now_s):
        if context.endpoint:
            host, boot_id = context.endpoint.get_utc_s.__self__, str(now_s)
            port = Mock(
                get_boot_id=lambda: boot_id,
                get_uptime_s=lambda: host.now_s - now_s,
                get_free_bytes=lambda: 10**12,
            )
            context = replace(context, endpoint=replace(context.endpoint, host=port))
        return create_node(context, now_s)

    options = {"handheld_count": 2, "coordinator_count": 2, "backbone": {"announces_per_s": 0.1}}
    return create_simulation(node_factory=boot_host, **options)


def send_text(sender, recipient, text, **options):
    return call_node(
        sender, sender.node.messenger.send_message, recipient.address, text, **options
    ).message_id


def list_orders(handheld):
    return [message.content for message in list_conversation_messages(handheld.store, COMMAND_RECIPIENT)][
        ::-1
    ]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("sender_name", "downtime_s", "errors_s", "expected_status"),
    [
        ("handheld1", 10, (-7200, 0), "delivered"),
        ("coordinator0", 10, (-7200, 0), "delivered"),
        ("handheld1", 900, (0, -900), "failed"),
        ("coordinator0", 900, (0, -900), "failed"),
        ("coordinator0", 900, (-7200, 0), "failed"),
    ],
)
def test_expiry_ignores_a_clock_step_during_a_reboot(sender_name, downtime_s, errors_s, expected_status):
    simulation = create_district()
    sender, recipient = simulation.nodes[sender_name], simulation.handhelds[0]
    for node in recipient, simulation.coordinators[1]:
        simulation.crash_node(node)
    sender.host.utc_error_s, recipient.host.utc_error_s = errors_s[0], 0
    message_id = send_text(sender, recipient, "Cross the river now", expiry_s=600)
    simulation.crash_node(sender)
    simulation.restart_node(recipient)
    simulation.advance_time(downtime_s)
    sender.host.utc_error_s = errors_s[1]
    simulation.restart_node(sender)
    call_node(sender, sender.node.messenger.confirm_clock, recipient.host.get_utc_s())  # A GPS report.
    simulation.advance_time(200)
    assert sender.get_status(message_id) == expected_status
    assert len(recipient.list_inbox_contents()) == (expected_status == "delivered")


@pytest.mark.slow
@pytest.mark.parametrize("is_clock_stopped", [False, True])
@pytest.mark.parametrize("rebooted_name", ["handheld0", "coordinator1"])
def test_countermand_of_the_next_shift_is_newest_after_a_reboot(rebooted_name, is_clock_stopped):
    simulation = create_district()
    (base, post), handheld = simulation.coordinators, simulation.handhelds[0]
    rebooted = simulation.nodes[rebooted_name]
    simulation.crash_node(post)
    base.host.utc_error_s, post.host.utc_error_s, handheld.host.utc_error_s = 400, 0, 0
    order_id = send_text(base, handheld, "Enter")
    simulation.wait_until(lambda: base.get_status(order_id) == "delivered")
    simulation.crash_node(base)
    if rebooted is handheld:
        simulation.crash_node(handheld)
    simulation.restart_node(post)
    simulation.advance_time(250)
    countermand_id = send_text(post, handheld, "Do NOT enter")
    if rebooted is post:
        simulation.crash_node(post)
    simulation.advance_time(250)
    rebooted.host.utc_error_s = -is_clock_stopped * (500 if rebooted is handheld else 250)
    simulation.restart_node(rebooted)
    simulation.wait_until(lambda: post.get_status(countermand_id) == "delivered", timeout_s=300)
    assert list_orders(handheld) == ["Enter", "Do NOT enter"]


def set_connected(simulation, node, is_connected):
    if node in simulation.handhelds:
        links = create_chain("gateway0", node.name) if is_connected else []
        simulation.apply_event("set_links", node=node, links=links)
    elif is_connected:
        simulation.runner.end_fault("uplink_outage", node.name)
    else:
        simulation.runner.start_fault("uplink_outage", node.name)


@pytest.mark.slow
@pytest.mark.parametrize("sender_name", ["handheld1", "coordinator0"])
@pytest.mark.parametrize(
    ("downtime_s", "errors_s", "expected_status"),
    [
        (10, (-7200, 0), "delivered"),
        (10, (-1600, 0), "delivered"),
        (7200, (0, 0), "failed"),
        (7200, (0, -7200), "failed"),
    ],
)
def test_mesh_clock_decides_however_late_it_is_heard(sender_name, downtime_s, errors_s, expected_status):
    simulation = create_district()
    sender, recipient = simulation.nodes[sender_name], simulation.handhelds[0]
    simulation.crash_node(simulation.coordinators[1])
    set_connected(simulation, sender, False)
    sender.host.utc_error_s, recipient.host.utc_error_s = errors_s[0], 0
    message_id = send_text(sender, recipient, "Cross the river now", expiry_s=1800)
    simulation.crash_node(sender)
    simulation.advance_time(downtime_s)
    sender.host.utc_error_s = errors_s[1]
    simulation.restart_node(sender)
    call_node(sender, sender.node.messenger.confirm_clock, recipient.host.get_utc_s())
    simulation.advance_time(400)
    set_connected(simulation, sender, True)
    simulation.advance_time(300)
    assert sender.get_status(message_id) == expected_status
    assert len(recipient.list_inbox_contents()) == (expected_status == "delivered")


def test_message_fails_by_the_steady_clock_if_the_mesh_is_never_heard():
    simulation = create_district()
    sender, recipient = simulation.handhelds
    set_connected(simulation, sender, False)
    message_id = send_text(sender, recipient, "Cross the river now", expiry_s=600)
    simulation.crash_node(sender)
    simulation.advance_time(900)
    simulation.restart_node(sender)
    call_node(sender, sender.node.messenger.confirm_clock, recipient.host.get_utc_s())
    simulation.advance_time(601)
    assert sender.get_status(message_id) == "failed"


def test_coordinator_whose_clock_stopped_sends_no_expired_order_when_a_gateway_returns():
    simulation = create_district()
    sender, recipient = simulation.coordinators[0], simulation.handhelds[0]
    simulation.crash_node(simulation.coordinators[1])
    set_connected(simulation, simulation.gateways[0], False)
    send_text(sender, recipient, "Cross the river now", expiry_s=600)
    simulation.crash_node(sender)
    simulation.advance_time(900)
    sender.host.utc_error_s -= 900
    simulation.restart_node(sender)
    simulation.advance_time(130)
    set_connected(simulation, simulation.gateways[0], True)
    simulation.advance_time(200)
    assert recipient.list_inbox_contents() == []


def reboot_before_the_gateway_returns(simulation, downtime_s, errors_s):
    """Return the id of an order that its coordinator has had for 130 s since the reboot."""
    sender, recipient = simulation.coordinators[0], simulation.handhelds[0]
    simulation.crash_node(simulation.coordinators[1])
    set_connected(simulation, simulation.gateways[0], False)
    sender.host.utc_error_s, recipient.host.utc_error_s = errors_s[0], 0
    message_id = send_text(sender, recipient, "Cross the river now", expiry_s=600)
    simulation.crash_node(sender)
    simulation.advance_time(downtime_s)
    sender.host.utc_error_s = errors_s[1]
    simulation.restart_node(sender)
    call_node(sender, sender.node.messenger.confirm_clock, recipient.host.get_utc_s())
    simulation.advance_time(130)
    return message_id


@pytest.mark.parametrize(
    ("downtime_s", "errors_s", "expected_status"),
    [(10, (0, 0), "delivered"), (10, (-7200, 0), "delivered"), (900, (0, 0), "failed")],
)
def test_mesh_clock_decides_for_a_coordinator_that_reaches_its_hub_first(
    downtime_s, errors_s, expected_status
):
    simulation = create_district()
    message_id = reboot_before_the_gateway_returns(simulation, downtime_s, errors_s)
    set_connected(simulation, simulation.gateways[0], True)
    simulation.advance_time(90)
    assert simulation.coordinators[0].get_status(message_id) == expected_status
    assert len(simulation.handhelds[0].list_inbox_contents()) == (expected_status == "delivered")


def test_order_from_before_a_reboot_waits_only_briefly_for_a_gateway_that_tells_no_time(monkeypatch):
    simulation = create_district()
    monkeypatch.setattr(CoordinatorNode, "_receive_mesh_time", lambda *arguments: None)
    reboot_before_the_gateway_returns(simulation, 10, (0, 0))
    set_connected(simulation, simulation.gateways[0], True)
    simulation.wait_until(lambda: simulation.gateways[0].get_node_status()["uplink"]["phase"] == "online")
    simulation.wait_until(simulation.handhelds[0].list_inbox_contents, timeout_s=45)


def test_order_from_before_a_reboot_fails_at_its_expiry_without_any_gateway():
    simulation = create_district()
    message_id = reboot_before_the_gateway_returns(simulation, 10, (0, 0))
    simulation.advance_time(475)
    assert simulation.coordinators[0].get_status(message_id) == "failed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it needs no gateway, so it awaits none")
def test_coordinator_whose_clock_stopped_sends_a_peer_no_expired_text_without_a_gateway():
    simulation = create_district()
    sender, recipient = simulation.coordinators
    simulation.crash_node(recipient)
    set_connected(simulation, simulation.gateways[0], False)
    send_text(sender, recipient, "Take over now", expiry_s=600)
    simulation.crash_node(sender)
    simulation.advance_time(900)
    sender.host.utc_error_s -= 900
    for node in sender, recipient:
        simulation.restart_node(node)
    simulation.advance_time(200)
    assert recipient.list_inbox_contents() == []
