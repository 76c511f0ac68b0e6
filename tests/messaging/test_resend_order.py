"""A resent or overtaken order stays older than its countermand, whatever the clocks say."""

import pytest
from support.command import exchange_logs
from support.messaging import MemberNetwork

from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.conversations import list_conversation_messages


@pytest.mark.parametrize("skew_s", [0, 120])
def test_resend_by_another_coordinator_stays_older_than_its_countermand(skew_s):
    network = MemberNetwork(3, overrides={index: {"role": Role.COORDINATOR} for index in (1, 2)})
    handheld, base, post = network.endpoints
    base.clock_error_s = skew_s
    for endpoint in network.endpoints:
        endpoint.reboot_host()
    network.advance_time(10)
    handheld.is_online = False
    order = base.send_message(handheld, "Enter", expiry_s=5)
    network.advance_time(30)
    handheld.is_online = True
    base.send_message(handheld, "Do NOT enter")
    network.advance_time(300)
    exchange_logs(base, post)
    network.advance_time(10)
    resend_message(post.messenger, post.store.get_outbox_message(order.message_id), network.now_s)
    network.advance_time(60)
    messages = reversed(list_conversation_messages(handheld.store, COMMAND_RECIPIENT))
    texts = [(message.content, message.is_late) for message in messages]
    assert texts == [("Enter", True), ("Do NOT enter", False)]


@pytest.mark.parametrize("lag_s", [0, 600])
def test_overtaken_order_stays_older_after_a_reboot_corrects_the_recipients_clock(lag_s):
    network = MemberNetwork(3, overrides={index: {"role": Role.COORDINATOR} for index in (1, 2)})
    handheld, base, post = network.endpoints
    handheld.clock_error_s = -lag_s
    for endpoint in network.endpoints:
        endpoint.reboot_host()
    network.advance_time(10)
    base.has_route = False
    base.send_message(handheld, "Enter")
    network.advance_time(60)
    post.send_message(handheld, "Do NOT enter")
    network.advance_time(60)
    handheld.clock_error_s = 0
    handheld.reboot_host()
    base.has_route = True
    network.advance_time(300)
    messages = reversed(list_conversation_messages(handheld.store, COMMAND_RECIPIENT))
    texts = [(message.content, message.is_late) for message in messages]
    assert texts == [("Enter", True), ("Do NOT enter", False)]


NO_SECOND_CLOCK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no clock spans the downtime")


@pytest.mark.parametrize(
    ("skew_s", "is_base_online"),
    [(3600, True), (900, True), (3600, False), pytest.param(900, False, marks=NO_SECOND_CLOCK)],
)
def test_countermand_from_a_slower_clock_is_newest_at_a_recipient_that_was_off(skew_s, is_base_online):
    network = MemberNetwork(3, overrides={index: {"role": Role.COORDINATOR} for index in (1, 2)})
    handheld, base, post = network.endpoints
    base.clock_error_s = skew_s
    for endpoint in network.endpoints:
        endpoint.reboot_host()
    base.send_message(handheld, "Enter")
    network.advance_time(60)
    handheld.is_online, base.is_online = False, is_base_online
    del network.timer_owners[handheld.short_address]
    network.advance_time(600)
    post.send_message(handheld, "Do NOT enter")
    network.advance_time(600)
    handheld.reboot_host()
    handheld.is_online = True
    network.advance_time(900)
    messages = reversed(list_conversation_messages(handheld.store, COMMAND_RECIPIENT))
    assert [message.content for message in messages] == ["Enter", "Do NOT enter"]


def test_absent_author_delays_the_proof_of_a_countermand_by_no_retry_timeout():
    network = MemberNetwork(3, overrides={index: {"role": Role.COORDINATOR} for index in (1, 2)})
    handheld, base, post = network.endpoints
    base.clock_error_s, post.get_retry_timeout_s = 900, lambda destination: 180
    handheld.reboot_host()
    base.send_message(handheld, "Enter")
    network.advance_time(60)
    base.is_online = False
    countermand = post.send_message(handheld, "Do NOT enter")
    network.now_s += 1200
    handheld.reboot_host()
    network.advance_time(45)
    assert post.get_message_status(countermand) == "delivered"


@pytest.mark.parametrize("lost_time_s", [0, 600])
def test_overtaken_order_stays_older_if_its_authors_clock_stopped_without_power(lost_time_s):
    network = MemberNetwork(3, overrides={index: {"role": Role.COORDINATOR} for index in (1, 2)})
    handheld, base, post = network.endpoints
    for endpoint in network.endpoints:
        endpoint.reboot_host()
    network.advance_time(10)
    base.has_route = False
    base.send_message(handheld, "Enter")
    del network.timer_owners[base.short_address]  # The host is off until `reboot_host`.
    network.advance_time(60)
    post.send_message(handheld, "Do NOT enter")
    network.advance_time(540)
    base.clock_error_s = -lost_time_s
    base.reboot_host()
    base.has_route = True
    network.advance_time(300)
    messages = reversed(list_conversation_messages(handheld.store, COMMAND_RECIPIENT))
    texts = [(message.content, message.is_late) for message in messages]
    assert texts == [("Enter", True), ("Do NOT enter", False)]


def test_delayed_order_stays_older_with_the_clock_readings_of_the_expected_failure():
    """Each event has the same local time as in the case `NO_SECOND_CLOCK`, but the order is reversed."""
    network = MemberNetwork(3, overrides={index: {"role": Role.COORDINATOR} for index in (1, 2)})
    handheld, base, post = network.endpoints
    post.reboot_host()
    post.has_route = False
    network.advance_time(660)
    post.send_message(handheld, "Written first")
    network.advance_time(240)
    handheld.clock_error_s = -900
    handheld.reboot_host()
    base.reboot_host()
    base.send_message(handheld, "Written second")
    network.advance_time(60)
    handheld.is_online = base.is_online = False
    del network.timer_owners[handheld.short_address]
    network.advance_time(300)
    handheld.clock_error_s = 0
    handheld.reboot_host()
    handheld.is_online = post.has_route = True
    network.advance_time(900)
    messages = reversed(list_conversation_messages(handheld.store, COMMAND_RECIPIENT))
    assert [message.content for message in messages] == ["Written first", "Written second"]
