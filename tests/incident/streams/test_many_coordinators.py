"""Traffic that must not grow with the product of coordinators and gateways, or of authors and peers."""

from collections import Counter
from contextlib import contextmanager
from unittest.mock import patch

import pytest
from support.command import create_command_district, raise_alert, submit_message
from support.stream_log import deliver_message, get_log_status, start_coordinator, stop_nodes

from ridgemesh.backbone.member_channel import MemberChannel, MessageType
from ridgemesh.incident.leases import get_outbox_lease_id
from ridgemesh.messaging.model import COMMAND_RECIPIENT


@contextmanager
def count_datagrams():
    """Yield a counter by message type."""
    counts, send_message = Counter(), MemberChannel.send_message

    def count_message(channel, recipient, message_type, content, now_s):
        counts[message_type] += 1
        return send_message(channel, recipient, message_type, content, now_s)

    with patch.object(MemberChannel, "send_message", count_message):
        yield counts


@pytest.mark.slow
@pytest.mark.parametrize(("stopped_successor_count", "timeout_s"), [(0, 45), (3, 45), (4, 335)])
def test_few_peers_get_every_claim_and_any_takes_over(stopped_successor_count, timeout_s):
    simulation = create_command_district(10)
    author, *peers = sorted(simulation.coordinators, key=lambda node: node.host.membership.short_address)
    handheld, gateway = simulation.handhelds[0], simulation.gateways[0]
    simulation.crash_node(gateway)
    order_id = submit_message(author, handheld.address, "Return")
    with count_datagrams() as counts:
        simulation.advance_time(400)
    assert counts[MessageType.INCIDENT] <= 4 * 41 + 5 * 5
    assert {node.node.messenger.get_pending_reason(order_id) for node in peers} == {"standby"}
    stop_nodes(simulation, author, *peers[:stopped_successor_count])
    peers = peers[stopped_successor_count:]
    simulation.advance_time(timeout_s)
    assert sum(node.node.messenger.get_pending_reason(order_id) != "standby" for node in peers) == 1
    simulation.restart_node(gateway)
    simulation.wait_until(lambda: all(node.get_status(order_id) == "delivered" for node in peers), 200)


def test_only_successors_repeat_the_authors_clocks_to_a_newcomer():
    simulation = create_command_district(10)
    newcomer, *authors = simulation.coordinators
    stop_nodes(simulation, newcomer, simulation.gateways[0])
    for author in authors:
        submit_message(author, simulation.handhelds[0].address, "Return")
    simulation.advance_time(41)
    with count_datagrams() as counts:
        start_coordinator(simulation, newcomer)
    assert counts[MessageType.INCIDENT] <= 9 + 4 * 8
    leases, now_s = newcomer.node.replica.leases, newcomer.host.now_s
    lease_ids = [get_outbox_lease_id(author.host.membership.short_address) for author in authors]
    assert all(leases.get_lease_time_s(lease_id, 0, now_s) for lease_id in lease_ids)


@pytest.fixture
def region():
    return create_command_district(24, gateway_count=22, handheld_count=6, startup_s=130)


@pytest.mark.slow
def test_timeouts_do_not_multiply_routine_packets_by_the_roster(region):
    for handheld in region.handhelds:
        deliver_message(region, handheld, "Starting")
    with count_datagrams() as counts:
        for node in region.coordinators:
            region.apply_event("pause", node=node.name, duration_s=9)
        for handheld in region.handhelds:
            submit_message(handheld, COMMAND_RECIPIENT, "Glove found")
        region.advance_time(9)
    assert counts[MessageType.DELIVERY] <= 6 * 3  # At 0, 1.5 and 4.5 s.
    region.advance_time(30)
    with count_datagrams() as counts:
        for node in region.gateways:
            region.apply_event("pause", node=node.name, duration_s=9)
        for handheld in region.handhelds:
            submit_message(region.coordinators[0], handheld.address, "Return")
        region.advance_time(9)
    assert counts[MessageType.DELIVERY] <= 6 * 3 + 22
    region.wait_until(lambda: all(node.list_inbox_contents() == ["Return"] for node in region.handhelds))


@pytest.mark.slow
def test_last_coordinator_of_a_large_roster_proves_an_sos_and_a_text(region):
    survivor = max(region.coordinators, key=lambda node: node.node.replica.get_turn_index(node.host.now_s))
    stop_nodes(region, *(node for node in region.coordinators if node is not survivor))
    start_s = region.scheduler.now_s
    raise_alert(region, region.handhelds[0])
    assert region.scheduler.now_s < start_s + 30
    deliver_message(region, region.handhelds[1], "Glove found", timeout_s=120)
    assert get_log_status(survivor)["entry_count"] == 2
