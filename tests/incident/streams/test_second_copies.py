"""Nothing is confirmed that is on one coordinator's disk only, while a gateway or a peer can store it."""

import asyncio
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from functools import partial
from http.client import HTTPConnection
from random import Random
from unittest.mock import Mock, patch

import pytest
from support.command import create_command_district, raise_alert, set_disk_failing, submit_message
from support.coordinators import provision_coordinators, wait_for_equal_logs
from support.membership import revoke_node
from support.simulation import call_node
from support.stream_log import has_second_copy, stop_nodes

from ridgemesh.daemon.api import replication
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.client import NodeClient
from ridgemesh.incident.sos import SosService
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
    assert has_second_copy(simulation, simulation.coordinators[0], message_id)


@pytest.mark.parametrize("fault", ["crash", "disk"])
def test_peer_that_stops_or_cannot_save_blocks_no_proof(fault):
    simulation = create_command_district()
    peer, handheld = simulation.coordinators[1], simulation.handhelds[0]
    (simulation.crash_node if fault == "crash" else set_disk_failing)(peer)
    message_id = submit_message(handheld, COMMAND_RECIPIENT, "Glove found")
    simulation.wait_until(lambda: handheld.get_status(message_id) == "delivered", timeout_s=8)
    assert handheld.get_node_status()["messages"]["attempts"] == 1


def post_order(commits, advance_time):
    """Return the status of a POST request. `advance_time()` runs once for each interim response."""
    server = HttpServer("token", "")

    @server.post("/api/v1/outbox")
    async def accept_order(request):
        restart_timeout = server.restart_timeout
        server.restart_timeout = lambda writer: (advance_time(), restart_timeout(writer))
        return {}

    def send_request(port):
        with closing(HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
            connection.request("POST", "/api/v1/outbox", headers={"Authorization": "Bearer token"})
            with connection.getresponse() as response:
                return response.status

    async def serve_request():
        server.after_request(partial(replication.wait_for_replica, commits))
        try:
            return await asyncio.to_thread(send_request, await server.start_listening(0))
        finally:
            server.stop_listening()

    with patch.object(replication, "INTERIM_RESPONSE_INTERVAL_S", 0.01):
        return asyncio.run(serve_request())


@pytest.mark.slow
def test_order_on_a_slow_uplink_outlasts_the_timeouts_and_has_a_second_copy(tmp_path, resources):
    (author, peer), _ = provision_coordinators(tmp_path, resources, 2, 1, latency_s=0)
    author.proxy._latency_s = 2.5
    peer.start_node()
    author.start_node()
    client = NodeClient(author.layout.directory, timeout_s=replication.INTERIM_RESPONSE_INTERVAL_S + 5)
    message_id = client.send_message({"to": "handheld0", "text": "Return"})["message_id"]
    author.kill_node()
    assert [message["message_id"] for message in peer.client.list_outbox()] == [message_id]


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
def test_order_during_a_slow_join_waits_for_a_second_copy(delay_s):
    simulation = create_command_district(latency_s=1)
    base, handheld = simulation.coordinators[0], simulation.handhelds[0]
    simulation.crash_node(base)
    simulation.advance_time(60)
    simulation.restart_node(base)
    simulation.wait_until(lambda: base.get_node_status()["uplink"]["state"] == "registering")
    simulation.advance_time(delay_s)
    order_id = submit_message(base, handheld.address, "Return")
    simulation.wait_until(lambda: not base.node.replica.commits.list_pending_keys())
    assert has_second_copy(simulation, base, order_id)


@pytest.mark.parametrize("is_peer_online", [True, False])
def test_order_during_a_slow_join_has_a_second_copy_when_the_request_returns(is_peer_online):
    simulation = create_command_district(latency_s=2)
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    if not is_peer_online:
        simulation.crash_node(peer)
    simulation.crash_node(base)
    simulation.restart_node(base)
    order_id, start_s = submit_message(base, handheld.address, "Return"), simulation.scheduler.now_s
    assert post_order(base.node.replica.commits, partial(simulation.advance_time, 1)) == 200
    assert has_second_copy(simulation, base, order_id)
    assert simulation.scheduler.now_s < start_s + 60


def test_long_orders_have_a_second_copy_while_a_peers_fetch_makes_no_progress():
    simulation = create_command_district()
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    peer.node.replica.follower.receive_response = Mock()
    order_ids = [submit_message(base, handheld.address, LONG_TEXT * 4) for _ in range(40)]
    simulation.wait_until(lambda: not base.node.replica.commits.list_pending_keys())
    assert all(has_second_copy(simulation, base, order_id) for order_id in order_ids)


def submit_after_restart(simulation, timeout_s=60):
    """Return the id of the first coordinator's order, once its request would return."""
    base = simulation.coordinators[0]
    simulation.restart_node(base)
    order_id = submit_message(base, simulation.handhelds[0].address, "Return")
    simulation.wait_until(lambda: not base.node.replica.commits.list_pending_keys(), timeout_s)
    return order_id


def test_restarted_coordinator_gets_a_second_copy_beside_a_slow_peer_also_after_it_was_off():
    simulation = create_command_district(startup_s=0)
    base, peer = simulation.coordinators
    simulation.wait_until(lambda: peer.node)
    delay_log_messages(simulation, peer, 9)
    simulation.advance_time(120)
    simulation.crash_node(base)
    assert has_second_copy(simulation, base, submit_after_restart(simulation))
    simulation.crash_node(peer)
    for timeout_s in 60, 35:
        simulation.crash_node(base)
        submit_after_restart(simulation, timeout_s)
    simulation.crash_node(base)
    simulation.restart_node(peer)
    delay_log_messages(simulation, peer, 9)
    simulation.advance_time(70)
    assert has_second_copy(simulation, base, submit_after_restart(simulation))


def test_restarted_coordinator_gets_a_second_copy_beside_a_slow_peer_that_it_has_not_measured():
    simulation = create_command_district()
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(base)
    delay_log_messages(simulation, peer, 9)
    simulation.restart_node(base)
    order_id = submit_message(base, handheld.address, "Return")
    simulation.wait_until(lambda: not base.node.replica.commits.list_pending_keys())
    assert has_second_copy(simulation, base, order_id)


def test_restarted_coordinator_gets_a_second_copy_beside_a_slow_peer_if_the_fast_one_stops():
    simulation = create_command_district(3)
    base, fast_peer, slow_peer = simulation.coordinators
    simulation.crash_node(base, "empty")
    delay_log_messages(simulation, slow_peer, 18)  # A first reply takes three round trips of 6 s.
    simulation.advance_time(7)
    simulation.restart_node(base)
    simulation.wait_until(lambda: base.node.replica.publisher.list_online_peers(base.host.now_s))
    simulation.advance_time(3)
    simulation.crash_node(fast_peer)
    order_id = submit_message(base, simulation.handhelds[0].address, "Return")
    simulation.wait_until(lambda: not base.node.replica.commits.list_pending_keys())
    assert has_second_copy(simulation, base, order_id)


def test_lone_coordinator_whose_uplink_keeps_reconnecting_confirms_an_order():
    simulation = create_command_district()
    base, peer = simulation.coordinators
    for node in base, peer:
        simulation.crash_node(node)
    simulation.restart_node(base)
    submit_message(base, simulation.handhelds[0].address, "Return")
    for _ in range(3):
        simulation.advance_time(20)
        simulation.apply_event("uplink_outage", node=base.name, duration_s=1)
    simulation.wait_until(lambda: not base.node.replica.commits.list_pending_keys(), 15)


def test_lone_coordinator_sends_an_order_and_an_acknowledgement_while_it_waits_for_a_second_copy():
    simulation = create_command_district()
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    notice_id = raise_alert(simulation, handheld)
    for node in base, peer:
        simulation.crash_node(node)
    simulation.restart_node(base)
    base.node.replica.writer.receive_result = Mock()
    call_node(base, SosService(base.node.messenger).acknowledge_alert, notice_id)
    submit_message(base, handheld.address, "Stay there")
    simulation.wait_until(lambda: len(handheld.list_inbox_contents()) == 2, 15)
    assert base.node.replica.commits.list_pending_keys()


def reset_uplink(node):
    node.host.close_connection()
    node.node.handle_uplink_closed(node.host.now_s)
    node.host.schedule_timer()


@pytest.mark.parametrize(
    ("latency_s", "interval_s"), [(0.08, 2), (0.08, 5), (0.08, 16), (0.5, 12), (0.5, 16)]
)
def test_lone_coordinator_whose_uplink_is_reset_at_intervals_proves_a_message(latency_s, interval_s):
    simulation = create_command_district(latency_s=latency_s)
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(peer)
    simulation.advance_time(100)
    message_id = submit_message(handheld, COMMAND_RECIPIENT, "Glove found")
    for _ in range(400 // interval_s):
        reset_uplink(base)
        simulation.advance_time(interval_s)
    assert handheld.get_status(message_id) == "delivered"


def test_coordinator_with_an_unstable_uplink_gets_a_second_copy_beside_a_slow_peer_that_it_has_not_heard():
    simulation = create_command_district()
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    for node in base, peer:
        simulation.crash_node(node)
    simulation.restart_node(base)
    for _ in range(6):
        simulation.advance_time(15)
        reset_uplink(base)
    base.host.close_connection()
    with patch.object(base.host, "open_connection"):
        simulation.restart_node(peer)
        delay_log_messages(simulation, peer, 9)
        simulation.advance_time(5)
    reset_uplink(base)
    simulation.wait_until(lambda: base.node.has_uplink)
    order_id = submit_message(base, handheld.address, "Return")
    simulation.wait_until(lambda: not base.node.replica.commits.list_pending_keys())
    assert has_second_copy(simulation, base, order_id)


def disconnect_uplink(simulation, node, duration_s):
    """The node notices the outage only after it has given up on its peers."""
    node.host.close_connection()
    with patch.object(node.host, "open_connection"):
        simulation.advance_time(duration_s)


def wait_for_uplink_state(simulation, node, state):
    simulation.wait_until(lambda: node.get_node_status()["uplink"]["state"] == state)


@pytest.mark.parametrize("is_started_offline", [False, True])
def test_order_during_the_registration_after_an_outage_waits_for_a_second_copy(is_started_offline):
    simulation = create_command_district(latency_s=1)
    base, handheld = simulation.coordinators[0], simulation.handhelds[0]
    if is_started_offline:
        simulation.crash_node(base)
        simulation.restart_node(base)
        simulation.wait_until(lambda: base.node)
    submit_message(base, handheld.address, "Report")
    disconnect_uplink(simulation, base, 40)
    wait_for_uplink_state(simulation, base, "registering")
    order_id = submit_message(base, handheld.address, "Return")
    assert post_order(base.node.replica.commits, partial(simulation.advance_time, 1)) == 200
    assert has_second_copy(simulation, base, order_id)


def test_order_is_confirmed_while_the_hub_accepts_connections_and_does_not_answer():
    simulation = create_command_district()
    base = simulation.coordinators[0]
    base.host.send_bytes = Mock()
    for _ in range(4):
        wait_for_uplink_state(simulation, base, "registering")
        submit_message(base, simulation.handhelds[0].address, "Return")
        simulation.wait_until(lambda: not base.node.replica.commits.list_pending_keys(), 20)


@pytest.mark.parametrize(
    ("outage_count", "text"),
    [
        (1, "Glove found"),
        (1, LONG_TEXT),
        (2, "Glove found"),
    ],
    ids=["short", "fragmented", "proof_after_two_outages"],
)
def test_proof_that_an_outage_has_delayed_waits_for_a_second_copy(outage_count, text):
    simulation = create_command_district(startup_s=0)
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.wait_until(lambda: peer.node)
    delay_log_messages(simulation, peer, 4)
    simulation.advance_time(120)
    transport = base.node._transport

    def lose_connection(*arguments):
        del transport._send_proof
        base.host.close_connection()
        transport._send_proof(*arguments)

    transport._send_proof = lose_connection
    message_id = submit_message(handheld, COMMAND_RECIPIENT, text)
    simulation.wait_until(lambda: transport._send_proof is not lose_connection)
    disconnect_uplink(simulation, base, 30)
    if outage_count == 2:
        with patch.object(peer.node.replica, "receive_datagram"):
            wait_for_uplink_state(simulation, base, "ready")
            disconnect_uplink(simulation, base, 40)
    simulation.wait_until(lambda: handheld.get_status(message_id) == "delivered")
    assert has_second_copy(simulation, simulation.coordinators[0], message_id)


@pytest.mark.parametrize(
    ("uptime_s", "outage_s", "delay_s_max"),
    [
        (1, 0, 80),
        (4, 0, 80),
        (30, 0, 80),
        (20, 3, 80),
        (28, 5, 80),
        (1, 10, 90),
        (10, 40, 120),
        (20, 200, 480),
    ],
)
def test_lone_coordinator_with_an_unstable_uplink_proves_an_sos_in_bounded_time(
    uptime_s, outage_s, delay_s_max
):
    simulation = create_command_district()
    (base, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(peer)
    reset_uplink(base)
    wait_for_uplink_state(simulation, base, "ready")
    message = call_node(handheld, SosService(handheld.node.messenger).send_alert, None).message
    simulation.wait_until(base.list_inbox_contents, 20)
    deadline_s = simulation.scheduler.now_s + delay_s_max
    while handheld.get_status(message.message_id) != "delivered":
        assert simulation.scheduler.now_s < deadline_s
        with patch.object(base.host, "open_connection"):
            reset_uplink(base)
            simulation.advance_time(outage_s)
        wait_for_uplink_state(simulation, base, "ready")
        simulation.advance_time(uptime_s)


@pytest.mark.parametrize("is_revoked", [False, True], ids=["member", "revoked"])
def test_message_that_only_one_coordinator_has_proven_reaches_its_peer(is_revoked):
    simulation = create_command_district()
    (day, night), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(night)
    message_id = submit_message(handheld, COMMAND_RECIPIENT, "Glove found")
    simulation.wait_until(lambda: handheld.get_status(message_id) == "delivered")
    simulation.crash_node(day)
    simulation.restart_node(night)
    simulation.advance_time(60)
    if is_revoked:
        revoke_node(simulation, day, publisher=night)
        simulation.advance_time(60)
    simulation.restart_node(day)
    simulation.advance_time(900)
    assert night.store.find_inbox_id(handheld.address, message_id) == message_id


@pytest.mark.parametrize(("is_peer_online", "timeout_s"), [(True, 2), (False, 10)])
def test_first_order_does_not_wait_long_for_a_gateway_that_is_off(is_peer_online, timeout_s):
    simulation = create_command_district(startup_s=0)
    base, peer = simulation.coordinators
    simulation.wait_until(lambda: all(node.node for node in (base, peer, *simulation.gateways)))
    stop_nodes(simulation, *simulation.gateways, *[peer] * (not is_peer_online))
    simulation.wait_until(lambda: all(node.node.has_uplink for node in (base, peer) if node.node))
    order_id = submit_message(base, simulation.handhelds[0].address, "Return")
    simulation.wait_until(lambda: not base.node.replica.commits.list_pending_keys(), timeout_s)
    assert has_second_copy(simulation, base, order_id) == is_peer_online


@pytest.mark.parametrize("duration_s", [2, 12])
def test_order_waits_for_a_gateway_that_stalls(duration_s):
    simulation = create_command_district(1)
    (base,), (gateway,) = simulation.coordinators, simulation.gateways
    simulation.apply_event("pause", node=gateway.name, duration_s=duration_s)
    order_id = submit_message(base, simulation.handhelds[0].address, "Return")
    simulation.wait_until(lambda: not base.node.replica.commits.list_pending_keys(), 30)
    assert has_second_copy(simulation, base, order_id)
