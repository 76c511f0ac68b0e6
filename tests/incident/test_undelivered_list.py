"""Copies, position reports and resent failures displace no message from the list of undelivered ones."""

import pytest
from support.messaging import MemberNetwork

from ridgemesh.crypto.roster import Role
from ridgemesh.incident.groups import GroupService
from ridgemesh.messaging.model import Location, MessageStatus
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.undelivered import count_omitted_messages, list_undelivered_messages


@pytest.fixture
def network():
    """Every packet is lost. The first endpoint is a coordinator."""
    network = MemberNetwork(member_count=31, overrides={0: {"role": Role.COORDINATOR}})
    network.drop_packets(lambda packet: True)
    return network


def send_texts(network, text, count=1, **options):
    for _ in range(count):
        network.endpoints[0].send_message(network.endpoints[1], text, **{"expiry_s": 1} | options)


def send_callouts(network, count):
    groups = GroupService(network.endpoints[0].messenger)
    for _ in range(count):
        groups.send_group_message(None, "Muster", network.now_s, is_callout=True, expiry_s=1)


def list_contents(network, status):
    return [message.content for message in list_undelivered_messages(network.endpoints[0].store, status)]


@pytest.mark.slow
def test_copies_of_callouts_do_not_hide_the_101st_failure(network):
    send_texts(network, "Leave the gully")
    send_texts(network, "Check in", 100)
    send_callouts(network, 4)
    network.advance_time(2)
    contents = list_contents(network, MessageStatus.FAILED)
    assert (contents.count("Leave the gully"), contents.count("Check in")) == (1, 100)


@pytest.mark.slow
def test_pending_reports_do_not_hide_a_pending_text(network):
    send_texts(network, "Leave the gully")
    for index in range(300):
        send_texts(network, Location(46, 7), fix_time_s=network.get_utc_s() - 300 + index)
    assert "Leave the gully" in list_contents(network, MessageStatus.PENDING)


@pytest.mark.slow
def test_latest_failure_is_listed_although_it_was_sent_first(network):
    send_texts(network, "Leave the gully", expiry_s=5)
    send_texts(network, "Check in", 300)
    network.advance_time(6)
    assert "Leave the gully" in list_contents(network, MessageStatus.FAILED)


@pytest.mark.slow
@pytest.mark.parametrize("status", [MessageStatus.PENDING, MessageStatus.FAILED])
@pytest.mark.parametrize("scanned_count", [10_000, 150])
def test_messages_beyond_the_first_page_are_counted_and_listed(network, monkeypatch, status, scanned_count):
    monkeypatch.setattr("ridgemesh.messaging.store.undelivered._SCANNED_ROW_COUNT_MAX", scanned_count)
    store = network.endpoints[0].store
    send_texts(network, "Check in", 430, is_private=True)
    network.advance_time(2 if status is MessageStatus.FAILED else 0)
    for page_count in 1, 2, 3:
        messages = list_undelivered_messages(store, status, page_count)
        ranked_count = page_count * min(scanned_count, 200)
        assert min(ranked_count, 430) <= len(messages) <= ranked_count + 100
        assert count_omitted_messages(store, status, messages) == 430 - len(messages)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["private", "shared", "callout"])
def test_resending_the_listed_failures_reveals_the_others(network, kind):
    sender = network.endpoints[0]
    if kind == "callout":
        send_callouts(network, 11)
    else:
        send_texts(network, "Check in", 330, is_private=kind == "private")
    network.advance_time(2)
    resent_ids = set()
    for _ in range(2):
        for message in list_undelivered_messages(sender.store, MessageStatus.FAILED):
            resend_message(sender.messenger, message, network.now_s)
            resent_ids.add(message.message_id)
    assert len(resent_ids) == 330
    assert count_omitted_messages(sender.store, MessageStatus.FAILED, []) == 0
