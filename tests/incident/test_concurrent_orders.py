"""Every coordinator marks two orders for one handheld of which neither author knew the other."""

from unittest.mock import Mock

import pytest
from support.command import create_command_district, submit_message
from support.simulation import call_node
from support.stream_log import destroy_disk, get_log_status, start_coordinator

from ridgemesh.cli.output import format_outbox_message
from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.messaging.notices import resend_message


def list_concurrent_texts(node):
    mailbox = Mailbox(node.node, Mock(), node.node.messenger.context.roster, None)
    records = list(map(mailbox.format_outbox_message, node.store.list_outbox()))
    assert all(r["is_concurrent"] == ("CONCURRENT" in format_outbox_message(r)) for r in records)
    return sorted(record["text"] for record in records if record["is_concurrent"])


@pytest.mark.parametrize("clock_error_s", [0, -3600, 3600])
@pytest.mark.parametrize("is_partitioned", [False, True])
def test_only_orders_that_cross_are_concurrent(is_partitioned, clock_error_s):
    simulation = create_command_district(3)
    (first, second, observer), (handheld, other) = simulation.coordinators, simulation.handhelds
    second.host.utc_error_s += clock_error_s
    for author, text in (first, "Report"), (second, "Wait"):
        submit_message(author, handheld.address, text)
        simulation.advance_time(10)
    if is_partitioned:
        simulation.apply_event("uplink_outage", node=second.name, duration_s=100)
    submit_message(first, handheld.address, "Go north")
    simulation.advance_time(60 * is_partitioned)
    submit_message(second, handheld.address, "Go south")
    submit_message(second, other.address, "Stay")
    simulation.advance_time(200)
    submit_message(first, handheld.address, "North is right")
    simulation.advance_time(10)
    destroy_disk(simulation, observer)
    start_coordinator(simulation, observer)
    simulation.advance_time(10)
    assert list(map(list_concurrent_texts, simulation.coordinators)) == [["Go north", "Go south"]] * 3
    assert len({get_log_status(node)["digest"] for node in simulation.coordinators}) == 1


def test_two_resends_of_one_order_are_not_concurrent():
    simulation = create_command_district()
    simulation.crash_node(handheld := simulation.handhelds[0])
    order_id = submit_message(simulation.coordinators[0], handheld.address, "Return", expiry_s=30)
    simulation.advance_time(60)
    for node in simulation.coordinators:
        call_node(node, resend_message, node.node.messenger, node.store.get_outbox_message(order_id))
    simulation.advance_time(10)
    assert list(map(list_concurrent_texts, simulation.coordinators)) == [[], []]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only coordinators have the record")
def test_handheld_learns_that_two_orders_are_concurrent():
    simulation = create_command_district()
    handheld = simulation.handhelds[0]
    for author, text in zip(simulation.coordinators, ("Go north", "Go south"), strict=True):
        submit_message(author, handheld.address, text)
    simulation.advance_time(120)
    orders = [message for message in handheld.store.list_inbox() if isinstance(message.content, str)]
    assert [handheld.store.is_order_concurrent(order.message_id) for order in orders] == [True, True]
