"""Retry timing, windows and backoff, in virtual time."""

from itertools import pairwise

import pytest
from support.messaging import MemberNetwork

from ridgemesh.core.payloads import (
    CompactData,
    PathRequest,
    PathResponse,
    PrefixedData,
    Refusal,
    parse_payload,
)
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.messaging.model import Location
from ridgemesh.messaging.network import BACKBONE_PROFILE
from ridgemesh.messaging.store.inbox_order import PROMPT_AGE_S_MAX


def test_retries_are_identical_and_their_interval_is_capped(network, sender, recipient):
    network.drop_packets(lambda packet: True)
    sender.send_message(recipient, "radio check", expiry_s=3600)
    network.advance_time(3600)

    intervals_s = [second[0] - first[0] for first, second in pairwise(network.transmissions)]
    assert 35 <= intervals_s[0] <= 45 and 120 <= intervals_s[-1] <= max(intervals_s) <= 160
    for is_prompt in True, False:
        assert (
            len({p for time_s, p in network.transmissions if (time_s <= PROMPT_AGE_S_MAX) == is_prompt}) == 1
        )
    assert sender.list_event_contents("failed") == ["radio check"]


def test_timeout_does_not_run_while_the_packet_is_queued(network, sender, recipient):
    sender.is_queue_stalled = True
    message = sender.send_message(recipient, "text", expiry_s=400)
    network.advance_time(300)
    assert len(sender.queued_packets) == 1
    assert sender.messenger.get_pending_reason(message.message_id) == "transmitting"
    network.advance_time(100)
    assert (sender.queued_packets, sender.get_message_status(message)) == ([], "failed")


@pytest.mark.parametrize(
    ("condition", "expected_reason", "outage_s", "is_emergency", "timeout_s"),
    [
        ("has_queue_capacity", "queued", 1000, False, 30),
        ("has_route", "no_route", 1000, True, 30),
        ("has_route", "no_route", 100, False, 30),
        ("has_route", "no_route", 1000, False, 30 + 150),  # The drain is spread over 15% of an outage.
    ],
)
def test_message_waits_in_the_outbox_for_the_network(
    network, sender, recipient, condition, expected_reason, outage_s, is_emergency, timeout_s
):
    setattr(sender, condition, False)
    message = sender.send_message(recipient, "text", is_emergency=is_emergency)
    network.advance_time(outage_s)
    assert network.transmissions == []
    assert sender.messenger.get_pending_reason(message.message_id) == expected_reason
    setattr(sender, condition, True)
    network.advance_time(timeout_s)
    assert sender.get_message_status(message) == "delivered"


def test_newest_location_goes_first_and_none_is_discarded(network, sender, recipient):
    contents = [Location(1, 1), "text", Location(2, 2), Location(3, 3)]
    for content in contents:
        sender.send_message(recipient, content)
    network.advance_time(30)
    assert recipient.list_event_contents("shown") == [contents[index] for index in (3, 1, 0, 2)]


@pytest.mark.slow
@pytest.mark.parametrize("has_route", [False, True])
@pytest.mark.parametrize("report_recipients", [[1], [2, 3]])
def test_text_goes_ahead_of_a_backlog_of_positions(report_recipients, has_route):
    network = MemberNetwork(member_count=4)
    sender, recipient = network.endpoints[:2]
    sender.has_route = has_route
    network.drop_packets(lambda packet: network.now_s <= 3300)
    for index in range(110):
        for endpoint_index in report_recipients:
            sender.send_message(network.endpoints[endpoint_index], Location(46, 7, index), expiry_s=7200)
        network.advance_time(30)
    sender.has_route = True
    while not all(network.endpoints[index].events for index in report_recipients):
        network.advance_time(1)
    sender.send_message(recipient, "Found him")
    network.advance_time(10)
    assert "Found him" in sender.list_event_contents("delivered")
    network.advance_time(3000)
    assert len(sender.list_event_contents("delivered")) == 1 + 110 * len(report_recipients)


def test_resend_pending_repeats_an_attempt_without_a_timeout(network, sender, recipient):
    network.drop_packets(lambda packet: network.now_s < 1)
    message = sender.send_message(recipient, "text")
    network.advance_time(1)
    sender.messenger.resend_pending(recipient.identity.address, network.now_s)
    network.advance_time(4)
    assert sender.get_message_status(message) == "delivered"
    assert sender.messenger.get_status(network.now_s)["timeouts"] == 0


def test_proof_waits_for_queue_capacity(network, sender, recipient):
    recipient.has_queue_capacity = False
    message = sender.send_message(recipient, "text")
    network.advance_time(10)
    recipient.has_queue_capacity = True
    network.advance_time(5)
    assert sender.get_message_status(message) == "delivered"


def test_lost_proof_of_a_long_message_costs_a_query(network, sender, recipient):
    network.drop_packets(lambda packet: len(network.transmissions) == 2)
    sender.send_message(recipient, "\u0710\u0790" * 22 + "\u0710")  # 90 incompressible bytes.
    network.advance_time(60)
    assert [len(packet.payload) for _, packet in network.transmissions] == [104, 65, 15, 65]


def test_unreachable_recipient_gets_one_probe_at_a_time_and_blocks_no_other(network, sender, recipient):
    network.drop_packets(lambda packet: packet.destination == 3)
    for index in range(100):
        sender.send_message(network.endpoints[2], str(index))
    for _ in range(100):
        message = sender.send_message(recipient, "text")
        network.advance_time(10)
        assert sender.get_message_status(message) == "delivered"
    assert sum(packet.destination == 3 for packet in network.list_packets(sender)) <= 16

    network.drop_packets(lambda packet: False)
    network.advance_time(300)
    assert len(sender.list_event_contents("delivered")) == 200


def test_emergency_goes_first_and_its_retries_pass_duplicate_filters(network, sender, recipient):
    network.drop_packets(lambda packet: packet.kind == PacketKind.PROOF)
    for index in range(10):
        sender.send_message(recipient, str(index))
    sender.send_message(recipient, "mayday", is_emergency=True)
    network.advance_time(60)

    assert network.list_packets(sender)[0].is_emergency
    assert sum(packet.is_emergency for packet in network.list_packets(sender)) >= 4
    assert recipient.list_event_contents("shown").count("mayday") == 1
    last_times_s = {}
    for time_s, packet in network.transmissions:
        assert time_s - last_times_s.get(packet, -30) >= 30
        last_times_s[packet] = time_s


def test_timeout_adapts_to_slow_proofs(network, sender, recipient):
    network.get_delays_s = lambda packet: [30]
    for _ in range(20):
        sender.send_message(recipient, "text")
        network.advance_time(70)
    assert len(sender.list_event_contents("delivered")) == 20
    assert len(network.list_packets(sender)) <= 22


@pytest.mark.slow
def test_coordinator_paces_a_burst_to_a_bottleneck_of_one_packet_per_second():
    network = MemberNetwork(member_count=61)
    coordinator, *handhelds = network.endpoints
    coordinator.profile = BACKBONE_PROFILE
    coordinator.restart_messenger()
    idle_at_s = 0

    def get_delays_s(packet):
        nonlocal idle_at_s
        if packet.kind == PacketKind.PROOF:
            return [2]
        idle_at_s = max(idle_at_s, network.now_s) + 1
        return [idle_at_s - network.now_s]

    network.get_delays_s = get_delays_s
    for handheld in handhelds * 10:
        coordinator.send_message(handheld, "return to base")
    network.advance_time(660)
    assert len(coordinator.list_event_contents("delivered")) == 600
    assert len(network.list_packets(coordinator)) <= 610


def test_refusal_delays_the_lookup_and_the_key_is_fetched_once(network, sender):
    outsider = generate_identity(network.random)
    message = sender.messenger.send_message(outsider.address, "text", network.now_s)
    network.advance_time(2)
    assert sender.messenger.get_pending_reason(message.message_id) == "awaiting_key"
    sender.messenger.receive_payload(Refusal(0, 300, outsider.address[:4]), network.now_s)
    network.advance_time(299)
    assert (len(network.transmissions), sender.messenger.get_pending_reason(message.message_id)) == (
        1,
        "refused",
    )

    network.advance_time(32)
    assert parse_payload(network.list_packets(sender)[1]) == PathRequest(outsider.address)
    network.transmissions.clear()
    sender.messenger.receive_payload(PathResponse(outsider.public_key), network.now_s)
    sender.restart_messenger()
    network.advance_time(600)
    assert {type(parse_payload(packet)) for packet in network.list_packets(sender)} == {
        PrefixedData,
        CompactData,
    }
