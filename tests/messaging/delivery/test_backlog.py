"""In an overload, new messages pass the backlog, which neither starves nor loses its order."""

import pytest

from ridgemesh.messaging.delivery.backlog import OVERDUE_AGE_S, WAIT_MAX_S
from ridgemesh.messaging.model import Location

OUTAGE_S = 1200
TEXTS = [f"text {index}" for index in range(4)]
POSITIONS = [Location(46 + index / 100, 7) for index in range(6)]


def create_backlog(network, sender, recipient, contents, **options):
    """Submit `contents` to a radio that is overloaded, and transmits nothing for `OUTAGE_S`."""
    sender.get_overload_age_s, sender.is_queue_stalled = lambda now_s: 0, True
    for content in contents:
        sender.send_message(recipient, content, **options)
        network.advance_time(20)
    network.advance_time(OUTAGE_S)
    while sender.queued_packets:
        network.advance_time(10)
    sender.is_queue_stalled = False


def test_new_position_passes_the_backlog(network, sender, recipient):
    create_backlog(network, sender, recipient, TEXTS + POSITIONS[:-1])
    sender.send_message(recipient, POSITIONS[-1])
    network.advance_time(10)
    assert sender.list_event_contents("delivered") == POSITIONS[-1:]


def test_new_text_follows_the_older_texts_and_passes_the_older_positions(network, sender, recipient):
    create_backlog(network, sender, recipient, POSITIONS + TEXTS[:-1])
    sender.send_message(recipient, TEXTS[-1])
    network.advance_time(20)
    assert sender.list_event_contents("delivered") == POSITIONS[-1:] + TEXTS


def test_emergency_never_waits(network, sender, recipient):
    sender.get_overload_age_s, sender.is_queue_stalled = lambda now_s: 0, True
    message = sender.send_message(recipient, "fallen climber", is_emergency=True)
    for _ in range(20):
        network.advance_time(OVERDUE_AGE_S / 2)
        assert sender.messenger.get_pending_reason(message.message_id) == "transmitting"


@pytest.mark.parametrize(("expiry_s", "timeout_s"), [(86_400, 4 * 2 * WAIT_MAX_S), (3600, 3600)])
def test_backlog_is_delivered_in_an_endless_overload(network, sender, recipient, expiry_s, timeout_s):
    create_backlog(network, sender, recipient, POSITIONS + TEXTS, expiry_s=expiry_s)
    network.advance_time(timeout_s)
    delivered = sender.list_event_contents("delivered")
    assert delivered[:5] == POSITIONS[-1:] + TEXTS
    assert sorted(delivered[5:], key=lambda position: position.lat) == POSITIONS[:-1]


def test_backlog_drains_when_the_overload_has_ended(network, sender, recipient):
    create_backlog(network, sender, recipient, POSITIONS + TEXTS)
    end_s = network.now_s
    sender.get_overload_age_s = lambda now_s: now_s - end_s
    network.advance_time(1500)
    assert len(sender.list_event_contents("delivered")) == len(POSITIONS + TEXTS)


def test_new_position_exceeds_a_window_that_overdue_attempts_fill(network, sender, recipient):
    sender.is_queue_stalled = True
    for text in TEXTS:
        sender.send_message(recipient, text)
    network.advance_time(OVERDUE_AGE_S + 1)
    sender.is_queue_stalled = False
    sender.send_message(recipient, POSITIONS[0])
    network.advance_time(10)
    assert sender.list_event_contents("delivered") == POSITIONS[:1]


def test_only_message_of_a_flow_keeps_trying_for_five_minutes(network, sender, recipient):
    sender.get_overload_age_s, sender.is_queue_stalled = lambda now_s: 0, True
    sender.send_message(recipient, TEXTS[0])
    network.advance_time(299)
    assert sender.queued_packets
    network.advance_time(3)
    assert not sender.queued_packets
