"""The shared outbox and open SOS alerts through shift changes, in a simulated district."""

from collections import Counter
from random import Random
from unittest.mock import patch

import pytest
from support.membership import revoke_node
from support.simulation import call_node, create_chain, create_simulation

from ridgemesh.core.errors import StorageError
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, get_notice
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.conversations import list_conversation_messages
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.node.coordinator import CoordinatorNode
from ridgemesh.testbed.sim.host import create_memory_database

LONG_TEXT = Random(1).randbytes(300).hex()


def create_district(seed=1, coordinator_count=3, **options):
    return create_simulation(
        seed, coordinator_count=coordinator_count, backbone={"announces_per_s": 0.1}, **options
    )


def send_order(author, recipient, text, **options):
    return call_node(author, author.node.messenger.send_message, recipient.address, text, **options)


def count_attempts(node):
    return node.get_node_status()["messages"]["attempts"]


def list_orders(handheld):
    return [message.content for message in list_conversation_messages(handheld.store, COMMAND_RECIPIENT)][
        ::-1
    ]


def get_alert_states(node):
    alerts = SosService(node.node.messenger).list_alerts()
    return {get_notice(alert.message).notice_id: alert.state for alert in alerts}


def test_order_that_expires_during_a_restart_is_not_sent_while_its_failure_cannot_be_saved():
    simulation = create_district(coordinator_count=1)
    (author,), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(handheld)
    order = send_order(author, handheld, "Leave the slope", expiry_s=5)
    simulation.crash_node(author)
    simulation.restart_node(handheld)
    simulation.advance_time(60)
    with patch.object(MessageStore, "mark_failed", side_effect=StorageError("disk is full")):
        simulation.restart_node(author)
        simulation.advance_time(60)
        assert (author.get_status(order.message_id), count_attempts(author)) == ("pending", 0)
    simulation.advance_time(30)
    assert (author.get_status(order.message_id), list_orders(handheld)) == ("failed", [])


@pytest.mark.slow
@pytest.mark.parametrize("text", ["Leave the slope", LONG_TEXT], ids=["short", "fragmented"])
def test_one_coordinator_at_a_time_sends_an_order(text):
    simulation = create_district(coordinator_count=4)
    (author, *others), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(handheld)
    order = send_order(author, handheld, text)
    simulation.advance_time(300)
    assert count_attempts(author) and not any(map(count_attempts, others))
    assert {node.node.messenger.get_pending_reason(order.message_id) for node in others} == {"standby"}

    simulation.crash_node(author)
    simulation.advance_time(300)
    (successor,) = filter(count_attempts, others)
    simulation.restart_node(author)
    simulation.advance_time(20)
    attempt_count = count_attempts(successor)
    simulation.advance_time(300)
    assert count_attempts(author) and count_attempts(successor) == attempt_count

    simulation.crash_node(author)
    simulation.restart_node(handheld)
    simulation.wait_until(
        lambda: {node.get_status(order.message_id) for node in others} == {"delivered"}, 300
    )
    (shown,) = handheld.store.list_inbox()
    assert (shown.message_id, shown.content, shown.author) == (order.message_id, text, author.address)


def test_orders_of_two_authors_are_shown_in_written_order_and_resent_once():
    simulation = create_district()
    (first, second, third), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(handheld)
    first_order = send_order(first, handheld, "Climb", expiry_s=60)
    simulation.advance_time(70)
    simulation.crash_node(first)
    simulation.restart_node(handheld)
    send_order(second, handheld, "Do NOT climb")
    simulation.wait_until(handheld.store.list_inbox, 300)
    failure = second.store.get_outbox_message(first_order.message_id)
    copies = [call_node(node, resend_message, node.node.messenger, failure) for node in (second, third)]
    simulation.wait_until(lambda: {third.store.has_outbox_message(c.message_id) for c in copies} == {True})
    simulation.wait_until(lambda: {third.get_status(c.message_id) for c in copies} == {"delivered"})
    assert list_orders(handheld) == ["Climb", "Do NOT climb"] and handheld.store.list_inbox()[0].is_late


def test_order_of_a_revoked_author_is_not_shown_and_fails():
    simulation = create_district()
    (base, stolen, _), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(handheld)
    order = send_order(stolen, handheld, "Climb", expiry_s=1200)
    simulation.advance_time(10)
    simulation.crash_node(stolen)
    simulation.crash_node(simulation.coordinators[2])
    revoke_node(simulation, stolen)
    simulation.advance_time(10)
    simulation.restart_node(handheld)
    simulation.advance_time(1200)
    assert (base.get_status(order.message_id), list_orders(handheld)) == ("failed", [])


def test_revoked_authors_order_fails_at_once_and_is_shown_only_if_it_is_resent(monkeypatch):
    """The handheld never learns of the revocation, so only the coordinators can withhold the order."""
    simulation = create_district()
    (base, stolen, other), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(simulation.gateways[0])
    order = send_order(stolen, handheld, "Climb")
    simulation.advance_time(10)
    simulation.crash_node(stolen)
    simulation.advance_time(60)
    revoke_node(simulation, stolen)
    simulation.wait_until(lambda: base.get_status(order.message_id) == "failed", timeout_s=3)
    simulation.wait_until(lambda: other.get_status(order.message_id) == "failed", timeout_s=90)
    monkeypatch.setattr(handheld.node.updater, "is_behind", lambda message: False)
    simulation.restart_node(simulation.gateways[0])
    simulation.advance_time(600)
    assert list_orders(handheld) == []

    call_node(base, resend_message, base.node.messenger, base.store.get_outbox_message(order.message_id))
    simulation.wait_until(handheld.store.list_inbox, 300)
    (shown,) = handheld.store.list_inbox()
    assert (shown.content, shown.author) == ("Climb", base.address)


@pytest.mark.parametrize("downtime_s", [1, 10, 35])
def test_order_fails_at_its_expiry_while_its_sender_is_down(downtime_s):
    simulation = create_district()
    for node in simulation.coordinators:
        node.host.utc_error_s = 0
    (author, *others), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(handheld)
    order = send_order(author, handheld, "Return", expiry_s=60)
    simulation.advance_time(60 - downtime_s)
    simulation.crash_node(author)
    for duration_s, expected_status in (downtime_s - 0.5, "pending"), (4.5, "failed"):
        simulation.advance_time(duration_s)
        assert {node.get_status(order.message_id) for node in others} == {expected_status}


def test_coordinator_whose_clock_is_ahead_leaves_the_expiry_to_the_sender():
    simulation = create_district(coordinator_count=2)
    (author, other), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(handheld)
    other.host.utc_error_s += 7200
    order = send_order(author, handheld, "Return", expiry_s=120)
    for duration_s, expected_status in (119, "pending"), (5, "failed"):
        simulation.advance_time(duration_s)
        assert {node.get_status(order.message_id) for node in (author, other)} == {expected_status}


def test_coordinator_that_returns_after_the_expiry_never_shows_a_delivered_order_as_failed():
    simulation = create_district(coordinator_count=2)
    (author, other), handheld = simulation.coordinators, simulation.handhelds[0]
    order = send_order(author, handheld, "Return", expiry_s=120)
    simulation.crash_node(simulation.gateways[0])
    simulation.advance_time(2)
    assert other.get_status(order.message_id) == "pending"
    simulation.crash_node(other)
    simulation.restart_node(simulation.gateways[0])
    simulation.advance_time(180)
    simulation.restart_node(other)
    while other.get_status(order.message_id) == "pending":
        simulation.advance_time(0.01)
    assert other.get_status(order.message_id) == "delivered"


def test_proofs_of_a_broadcast_reach_the_next_coordinator_which_also_gets_its_own_copy():
    simulation = create_district(coordinator_count=2, handheld_count=10, startup_s=240)
    author, successor = simulation.coordinators
    simulation.crash_node(successor)
    call_node(author, GroupService(author.node.messenger).send_group_message, None, "Muster", is_callout=True)
    simulation.wait_until(simulation.handhelds[0].store.list_inbox)
    author.node.send_packet = lambda packet, now_s: True  # Only the incident log still leaves this node.
    simulation.restart_node(successor)
    groups = GroupService(successor.node.messenger)
    simulation.wait_until(groups.list_group_messages)
    simulation.wait_until(lambda: successor.get_node_status()["incident_log"]["state"] == "current")
    simulation.crash_node(author)
    simulation.wait_until(lambda: groups.list_group_messages()[0].proven_count == 11, 300)
    assert all(len(node.store.list_inbox()) == 1 for node in (successor, *simulation.handhelds))


@pytest.mark.parametrize("seed", [pytest.param(seed, marks=pytest.mark.slow) for seed in range(1, 31)])
def test_no_sos_or_order_is_lost_in_three_shifts(seed, monkeypatch):
    """A shift can start with an empty disk, and before, after or apart from the last one."""
    random, isolated_nodes, send_datagram = Random(seed), set(), CoordinatorNode._send_incident_message

    def send_unless_partitioned(self, peer, message, now_s):
        if isolated_nodes.isdisjoint({peer, self.messenger.context.short_address}):
            send_datagram(self, peer, message, now_s)

    monkeypatch.setattr(CoordinatorNode, "_send_incident_message", send_unless_partitioned)
    links = create_chain("gateway0", "relay0", loss=0.05)
    for index in range(6):
        links += create_chain("relay0", f"handheld{index}", loss=0.05)
    simulation = create_district(seed, links=links)
    coordinators, handhelds = simulation.coordinators, simulation.handhelds
    casualties, searchers = handhelds[:3], handhelds[3:]
    orders, open_alerts, stopped_searchers = [], set(), set()

    def start_coordinator(node):
        if random.random() < 0.5:
            node.host.database = create_memory_database()
        simulation.restart_node(node)
        simulation.wait_until(lambda: open_alerts <= get_alert_states(node).keys(), timeout_s=180)

    for node in coordinators:
        simulation.crash_node(node)
    for previous, node, casualty in zip([None, *coordinators], coordinators, casualties, strict=False):
        has_overlap = previous and random.random() < 0.6
        if previous and not has_overlap:
            simulation.crash_node(previous)
            simulation.advance_time(random.uniform(0, 600))
        isolated_nodes.clear()
        if random.random() < 0.3:
            isolated_nodes.add(node.host.membership.short_address)
        start_coordinator(node)
        alert = call_node(casualty, SosService(casualty.node.messenger).send_alert, None)
        open_alerts.add(get_notice(alert.message).notice_id)
        for step in range(12):
            searcher = random.choice(searchers)
            if random.random() < 0.4:
                (simulation.restart_node if searcher in stopped_searchers else simulation.crash_node)(
                    searcher
                )
                stopped_searchers ^= {searcher}
            author = random.choice([node, previous]) if has_overlap and step < 4 else node
            text, expiry_s = f"Order {len(orders)}", random.choice([60, 600, 3600])
            orders.append((searcher, send_order(author, searcher, text, expiry_s=expiry_s)))
            simulation.advance_time(random.uniform(0, 90))
            if has_overlap and step == 3:
                simulation.crash_node(previous)
            elif step > 3 and random.random() < 0.15:
                simulation.crash_node(node)
                start_coordinator(node)
    isolated_nodes.clear()
    for node in *coordinators[:2], *sorted(stopped_searchers, key=lambda node: node.name):
        simulation.restart_node(node)
    simulation.advance_time(3700)

    statuses = Counter()
    for searcher, order in orders:
        copies = [node.store.get_outbox_message(order.message_id) for node in coordinators]
        shown_count = list_orders(searcher).count(order.content)
        (status,) = {copy and copy.status for copy in copies}  # None if its only disk was erased.
        assert status != "pending" and (status == "delivered") <= shown_count <= 1
        statuses[status] += 1
    assert statuses["delivered"]
    assert all(get_alert_states(node) == dict.fromkeys(open_alerts, "open") for node in coordinators)
