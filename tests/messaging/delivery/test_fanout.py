"""A group message that is saved in batches omits no member."""

import pytest
from support.messaging import MemberNetwork

from ridgemesh.incident.groups import GroupService

RECIPIENT_COUNT = 7


@pytest.fixture
def network(monkeypatch):
    monkeypatch.setattr("ridgemesh.messaging.delivery.fanout.BATCH_SIZE", 2)
    return MemberNetwork(member_count=RECIPIENT_COUNT + 1)


def start_group_message(sender):
    groups = GroupService(sender.messenger)
    return groups.start_group_message(
        None, "Muster", sender.network.now_s, expiry_s=600, idempotency_key="key"
    )


def assert_each_member_has_one_copy(network, sender):
    network.advance_time(60)
    assert [len(endpoint.store.list_inbox()) for endpoint in network.endpoints[1:]] == [1] * RECIPIENT_COUNT
    assert [message.status for message in sender.store.list_outbox()] == ["delivered"] * RECIPIENT_COUNT
    assert sender.store.execute_statement("SELECT * FROM fanouts") == []


@pytest.mark.parametrize("batch_count", range(4))
def test_restart_after_any_batch_completes_the_message(network, sender, batch_count):
    start_group_message(sender)
    for _ in range(batch_count):
        assert sender.messenger.fanout.save_next_batch(network.now_s)
    sender.restart_messenger()
    assert start_group_message(sender).member_count == RECIPIENT_COUNT
    assert_each_member_has_one_copy(network, sender)


def test_batch_is_retried_after_a_storage_error(network, sender):
    start_group_message(sender)
    sender.database.execute(
        "CREATE TRIGGER fail BEFORE INSERT ON fanouts BEGIN SELECT RAISE(ABORT, 'disk full'); END"
    )
    network.advance_time(60)
    assert GroupService(sender.messenger).list_group_messages()[0][1:] == (RECIPIENT_COUNT, 2)
    sender.database.execute("DROP TRIGGER fail")
    assert_each_member_has_one_copy(network, sender)


def test_every_member_fails_if_the_restart_follows_the_expiry(network, sender):
    start_group_message(sender)
    network.now_s += 601
    sender.restart_messenger()
    network.advance_time(1)
    assert (len(sender.list_event_contents("failed")), network.transmissions) == (RECIPIENT_COUNT, [])


def test_overlapping_batches_resend_once_to_each_failed_member(network, sender):
    sender.has_route = False
    group_message, groups = start_group_message(sender), GroupService(sender.messenger)
    network.advance_time(601)
    recipients = groups.list_failed_recipients(group_message)
    for end in 2, RECIPIENT_COUNT:
        groups.resend_group_message(group_message.message.content.notice_id, network.now_s, recipients[:end])
        pending = sender.store.list_outbox(status="pending")
        assert (
            sorted(message.recipient for message in pending) == sorted(recipients[:end])
            and len(pending) == end
        )
