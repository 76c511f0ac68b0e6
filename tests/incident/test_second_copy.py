"""While a peer is online, nothing is confirmed that is on one coordinator's disk only."""

import asyncio
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from random import Random
from unittest.mock import Mock

import pytest
from support.command import create_command_district, set_disk_failing, submit_message
from support.coordinators import provision_coordinators, wait_for_equal_logs

from ridgemesh.daemon.api import replication
from ridgemesh.messaging.model import COMMAND_RECIPIENT

LONG_TEXT = Random(1).randbytes(500).hex()


def delay_log_messages(simulation, node, delay_s):
    """`node` also misses the gateway's copy of each message."""
    replica = node.node.replica
    receive_datagram = replica.receive_datagram

    def deliver_datagram(sender, content):
        receive_datagram(sender, content, node.host.now_s)
        node.host.schedule_timer()

    node.node._transport.receive_message = Mock()
    replica.receive_datagram = lambda sender, content, now_s: simulation.scheduler.call_at(
        simulation.scheduler.now_s + delay_s, deliver_datagram, sender, content
    )


@pytest.mark.parametrize("text", ["Glove found", LONG_TEXT], ids=["short", "fragmented"])
def test_message_to_command_is_on_two_disks_when_it_is_delivered(text):
    simulation = create_command_district(startup_s=0)
    peer, handheld = simulation.coordinators[1], simulation.handhelds[0]
    simulation.wait_until(lambda: peer.node)
    delay_log_messages(simulation, peer, 4)
    simulation.advance_time(120)
    message_id = submit_message(handheld, COMMAND_RECIPIENT, text)
    simulation.wait_until(lambda: handheld.get_status(message_id) == "delivered")
    assert peer.list_inbox_contents() == [text]


def test_duplicate_is_not_proven_before_a_peer_that_has_since_connected_has_it():
    simulation = create_command_district()
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(peer)
    dispatcher = base.node._transport.dispatcher
    dispatcher.schedule_delivery = Mock()
    receive_packet = base.node._transport._receive_delivery = Mock(
        wraps=base.node._transport._receive_delivery
    )
    submit_message(handheld, COMMAND_RECIPIENT, "Glove found")
    simulation.wait_until(lambda: dispatcher.schedule_delivery.called)
    dispatcher.schedule_delivery.reset_mock()
    simulation.restart_node(peer)
    delay_log_messages(simulation, peer, 1)
    receive_datagram = base.node.replica.receive_datagram = Mock(wraps=base.node.replica.receive_datagram)
    simulation.wait_until(lambda: receive_datagram.called)
    gateway, delivery, _ = receive_packet.call_args.args
    receive_packet(gateway, delivery._replace(delivery_id=1), base.host.now_s)
    base.host.schedule_timer()
    simulation.wait_until(lambda: dispatcher.schedule_delivery.called)
    assert peer.list_inbox_contents() == ["Glove found"]


@pytest.mark.parametrize("fault", ["crash", "disk"])
def test_peer_that_stops_or_cannot_save_blocks_no_proof(fault):
    simulation = create_command_district()
    peer, handheld = simulation.coordinators[1], simulation.handhelds[0]
    (simulation.crash_node if fault == "crash" else set_disk_failing)(peer)
    message_id = submit_message(handheld, COMMAND_RECIPIENT, "Glove found")
    simulation.wait_until(lambda: handheld.get_status(message_id) == "delivered", timeout_s=8)
    assert handheld.get_node_status()["messages"]["attempts"] == 1


def test_response_does_not_wait_for_a_slow_peer_beyond_its_timeout(monkeypatch):
    monkeypatch.setattr(replication, "REPLICA_TIMEOUT_S", 0.01)
    commits, response = Mock(is_any_pending=lambda keys: True), Mock(status_code=200)
    waiter = replication.wait_for_replica(commits, Mock(method="POST"), response)
    assert asyncio.run(asyncio.wait_for(waiter, 10)) is response


@pytest.mark.slow
def test_order_is_confirmed_only_once_a_peer_has_it(tmp_path, resources):
    coordinators, _ = provision_coordinators(tmp_path, resources, 2, 1)
    author, peer = coordinators
    for coordinator in coordinators:
        coordinator.start_node()
    wait_for_equal_logs(coordinators)
    peer.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        request = executor.submit(author.client.send_message, {"to": "handheld0", "text": LONG_TEXT})
        answered_early, _ = wait([request], timeout=0.5)
        peer.process.send_signal(signal.SIGCONT)
        message_id = request.result()["message_id"]
    author.kill_node()
    assert not answered_early and peer.client.get_outbox_message(message_id)["text"] == LONG_TEXT


def test_one_stalled_reply_does_not_delay_proofs_after_its_peer_has_stopped():
    simulation = create_command_district()
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.apply_event("pause", node=peer.name, duration_s=9)
    submit_message(base, handheld.address, "Report")
    simulation.advance_time(14)
    simulation.crash_node(peer)
    message_id = submit_message(handheld, COMMAND_RECIPIENT, "Glove found")
    simulation.wait_until(lambda: handheld.get_status(message_id) == "delivered", 12)


@pytest.mark.parametrize("delay_s", [0, 3, 6])
def test_order_during_a_slow_join_waits_for_the_online_peer(delay_s):
    simulation = create_command_district(latency_s=1)
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(base)
    simulation.advance_time(60)
    simulation.restart_node(base)
    simulation.wait_until(lambda: base.get_node_status()["uplink"]["state"] == "registering")
    simulation.advance_time(delay_s)
    order_id = submit_message(base, handheld.address, "Return")
    simulation.wait_until(lambda: not base.node.replica.commits.list_pending_keys())
    assert peer.store.has_outbox_message(order_id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slow join outlasts the response's wait")
def test_order_during_a_slow_join_has_a_second_copy_when_the_request_returns():
    simulation = create_command_district(latency_s=2)
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(base)
    simulation.restart_node(base)
    order_id = submit_message(base, handheld.address, "Return")
    simulation.advance_time(replication.REPLICA_TIMEOUT_S)
    assert peer.store.has_outbox_message(order_id)
