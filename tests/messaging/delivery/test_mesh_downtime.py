"""The mesh clock measures a host's time without power, whatever happens to its wall clock."""

from dataclasses import replace
from unittest.mock import Mock

import pytest
from support.simulation import call_node, create_chain, create_simulation

from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.messaging.store.conversations import list_conversation_messages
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the order precedes the mesh time")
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
