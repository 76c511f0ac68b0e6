"""Who sends a stopped author's orders and feeds the maps, with failing disks and wrong clocks."""

from collections import Counter
from random import Random
from unittest.mock import Mock

import pytest
from support.command import (
    create_command_district,
    restart_with_steady_clock,
    set_disk_failing,
    submit_message,
)
from support.simulation import call_node

from ridgemesh.daemon.feeds.sources import FeedArbiter
from ridgemesh.incident.groups import GroupService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, get_notice


def test_holder_that_cannot_save_leaves_the_orders_to_a_healthy_peer():
    simulation = create_command_district(3)
    (failing, healthy, author), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(simulation.gateways[0])
    submit_message(author, handheld.address, "Wait")
    simulation.advance_time(5)
    set_disk_failing(failing)
    order_id = submit_message(author, handheld.address, "Leave the slope")
    simulation.advance_time(5)
    for node in author, healthy:
        simulation.crash_node(node)
    simulation.advance_time(60)
    for node in healthy, simulation.gateways[0]:
        simulation.restart_node(node)
    simulation.wait_until(lambda: healthy.get_status(order_id) == "delivered", 300)


def test_lone_coordinator_that_cannot_save_keeps_sending():
    simulation = create_command_district()
    (failing, author), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(simulation.gateways[0])
    submit_message(author, handheld.address, "Leave the slope")
    simulation.advance_time(5)
    set_disk_failing(failing)
    submit_message(author, handheld.address, "Report")
    simulation.advance_time(5)
    simulation.crash_node(author)
    simulation.restart_node(simulation.gateways[0])
    simulation.wait_until(lambda: handheld.list_inbox_contents() == ["Leave the slope"], 80)


def test_holder_that_cannot_save_leaves_a_feed_to_a_healthy_peer():
    simulation = create_command_district()
    failing, healthy = sorted(simulation.coordinators, key=lambda node: node.host.membership.short_address)
    arbiters = [FeedArbiter(n.node.replica, lambda n=n: n.host.now_s) for n in (failing, healthy)]

    def poll_feeds(duration_s):
        for _ in range(duration_s):
            simulation.advance_time(1)
            results = [arbiter.acquire_feed("server") for arbiter in arbiters]
        return results

    assert poll_feeds(5) == [True, False]
    set_disk_failing(failing)
    submit_message(healthy, simulation.handhelds[0].address, "Report")
    assert poll_feeds(15) == [False, True]


@pytest.mark.slow
@pytest.mark.parametrize("clock_error_s", [3600, -3600])
@pytest.mark.parametrize("source", ["author", "restart", "standby peer"])
def test_order_keeps_its_lifetime_at_a_coordinator_with_another_clock(clock_error_s, source):
    simulation = create_command_district(3)
    (author, successor, third), handheld = simulation.coordinators, simulation.handhelds[0]
    successor.host.utc_error_s += clock_error_s
    restart_with_steady_clock(simulation, successor)
    simulation.advance_time(20)
    simulation.crash_node(handheld)
    if source == "standby peer":
        successor.host.power_off()
    order_id = submit_message(author, handheld.address, "Return", expiry_s=300)
    simulation.advance_time(1)
    simulation.crash_node(author)
    if source == "standby peer":
        restart_with_steady_clock(simulation, successor)
    simulation.advance_time(19)
    simulation.crash_node(third)
    if source == "restart":
        restart_with_steady_clock(simulation, successor)
    simulation.advance_time(279)
    assert successor.get_status(order_id) == "pending" and successor.get_node_status()["messages"]["attempts"]
    simulation.advance_time(6)
    assert successor.get_status(order_id) == "failed"


def test_next_shift_resends_a_callout_whose_copy_for_itself_has_failed():
    simulation = create_command_district()
    (day, night), handheld = simulation.coordinators, simulation.handhelds[0]
    for node in night, handheld:
        simulation.crash_node(node)
    send_group_message = GroupService(day.node.messenger).send_group_message
    callout = call_node(day, send_group_message, None, "Muster", is_callout=True, expiry_s=30)
    simulation.advance_time(400)
    simulation.restart_node(night)
    simulation.advance_time(30)
    groups, notice_id = GroupService(night.node.messenger), get_notice(callout.message).notice_id
    call_node(night, groups.resend_group_message, notice_id)
    simulation.restart_node(handheld)
    simulation.wait_until(lambda: groups.get_group_message(notice_id).proven_count == 2, 300)


def test_gateway_repeats_a_message_that_the_only_online_coordinator_could_not_save():
    simulation = create_command_district()
    (failing, healthy), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(healthy)
    set_disk_failing(failing)
    submit_message(handheld, COMMAND_RECIPIENT, "Glove found")
    simulation.wait_until(lambda: failing.get_node_status()["messages"]["storage_errors"])
    simulation.crash_node(handheld)
    simulation.restart_node(healthy)
    simulation.wait_until(healthy.list_inbox_contents, timeout_s=30)


def test_orders_from_before_and_after_a_clock_correction_keep_their_lifetimes_at_a_peer():
    simulation = create_command_district()
    (author, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(handheld)
    restart_with_steady_clock(simulation, author)
    order_ids = []
    for author.host.utc_error_s in -7200, 0:
        simulation.advance_time(15)
        order_ids.append(submit_message(author, handheld.address, "Return", expiry_s=600))
    simulation.advance_time(5)
    restart_with_steady_clock(simulation, peer)
    simulation.advance_time(30)
    simulation.crash_node(author)
    for duration_s, expected in (540, "pending"), (35, "failed"):
        simulation.advance_time(duration_s)
        assert set(map(peer.get_status, order_ids)) == {expected}


def test_long_submission_is_not_uploaded_for_coordinators_that_are_off():
    simulation = create_command_district(3)
    author, peer, absent = simulation.coordinators
    for node in absent, author:
        simulation.crash_node(node)
    simulation.restart_node(author)
    simulation.advance_time(20)
    send_datagram = author.node._channel.send_message = Mock(wraps=author.node._channel.send_message)
    submit_message(author, simulation.handhelds[0].address, Random(1).randbytes(2000).hex())
    simulation.advance_time(5)
    datagrams = [call.args for call in send_datagram.call_args_list]
    sizes_bytes = Counter()
    for recipient, _, data, _ in datagrams:
        sizes_bytes[recipient] += len(data)
    assert (
        sizes_bytes[absent.host.membership.short_address]
        < 500
        < sizes_bytes[peer.host.membership.short_address]
    )


def test_resumed_peer_with_a_fast_clock_takes_over_an_order_from_its_pause():
    simulation = create_command_district()
    (author, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    peer.host.utc_error_s += 3600
    restart_with_steady_clock(simulation, peer)
    simulation.advance_time(20)
    simulation.crash_node(handheld)
    simulation.apply_event("pause", node=peer.name, duration_s=55)
    simulation.advance_time(30)
    order_id = submit_message(author, handheld.address, "Return", expiry_s=3600)
    simulation.advance_time(30)
    simulation.crash_node(author)
    simulation.advance_time(60)
    assert peer.get_status(order_id) == "pending"
    simulation.restart_node(handheld)
    simulation.wait_until(lambda: peer.get_status(order_id) == "delivered", 600)
