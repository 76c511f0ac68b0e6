"""Time without power counts toward an expiry once a second clock confirms it."""

import pytest
from support.command import list_log_bodies
from support.messaging import MemberNetwork

from ridgemesh.crypto.roster import Role
from ridgemesh.incident.sos import SosService

WEEK_S = 7 * 86_400


def submit_messages(sender, recipient, expiry_s=3600):
    sender.has_route = False
    order = sender.send_message(recipient, "Cross the river now", expiry_s=expiry_s)
    options = {"recipients": [recipient.identity.address]}
    return order, SosService(sender.messenger).send_alert(None, sender.network.now_s, **options).message


def cycle_power(sender, duration_s, clock_error_s):
    sender.network.now_s += duration_s
    sender.clock_error_s, sender.has_route = clock_error_s, True
    sender.reboot_host()
    sender.network.advance_time(30)


@pytest.mark.parametrize("expiry_s", [90, 3600])
@pytest.mark.parametrize("source", ["member", "gps"])
def test_order_fails_unsent_after_a_week_without_power_but_an_sos_leaves(
    network, sender, recipient, source, expiry_s
):
    sender.reboot_host()
    order, alert = submit_messages(sender, recipient, expiry_s)
    cycle_power(sender, WEEK_S, 0)
    assert recipient.list_event_contents("shown") == [alert.content]
    if source == "gps":
        sender.messenger.confirm_clock(network.get_utc_s(), network.now_s)
    else:
        recipient.send_message(sender, "Radio check")
    network.advance_time(300)
    assert sender.get_message_status(order) == "failed"
    assert recipient.list_event_contents("shown") == [alert.content]


@pytest.mark.parametrize("clock_errors_s", [(0, WEEK_S), (-WEEK_S, 0)], ids=["now ahead", "was behind"])
def test_wrong_clock_at_a_reboot_fails_no_message(network, sender, recipient, clock_errors_s):
    sender.clock_error_s = clock_errors_s[0]
    sender.reboot_host()
    recipient.send_message(sender, "Before")
    network.advance_time(30)
    messages = submit_messages(sender, recipient)
    cycle_power(sender, 10, clock_errors_s[1])
    recipient.send_message(sender, "After")
    network.advance_time(100)
    assert list(map(sender.get_message_status, messages)) == ["delivered"] * 2


def test_silent_recipient_is_asked_for_its_clock_before_an_expired_order(network, sender, recipient):
    sender.reboot_host()
    order, alert = submit_messages(sender, recipient)
    cycle_power(sender, WEEK_S, 0)
    network.advance_time(300)
    assert sender.get_message_status(order) == "failed"
    assert recipient.list_event_contents("shown") == [alert.content]


@pytest.mark.parametrize("author_lag_s", [0, 7200])
@pytest.mark.parametrize(("downtime_s", "expected_status"), [(10, "delivered"), (WEEK_S, "failed")])
def test_downtime_counts_for_a_replicated_order(downtime_s, expected_status, author_lag_s):
    network = MemberNetwork(3, overrides={index: {"role": Role.COORDINATOR} for index in (1, 2)})
    handheld, author, peer = network.endpoints
    author.has_route, author.clock_error_s = False, -author_lag_s
    peer.reboot_host()
    order = author.send_message(handheld, "Cross the river now")
    peer.messenger.log.merge_entries(list_log_bodies(author.store), peer.get_utc_s(), 0)
    arbiter = peer.messenger._shared_outbox._arbiter
    peer.messenger._shared_outbox._arbiter = arbiter._replace(get_author_time_s=lambda *_: author.get_utc_s())
    network.advance_time(70)
    cycle_power(peer, downtime_s, 0)
    peer.messenger._shared_outbox._arbiter = arbiter._replace(acquire_outbox_lease=lambda *_: True)
    network.advance_time(300)
    assert peer.get_message_status(order) == expected_status
    assert len(handheld.events) == (expected_status == "delivered")


def test_clock_correction_before_a_reboot_is_no_downtime(network, sender, recipient):
    sender.clock_error_s = -7200
    sender.reboot_host()
    network.advance_time(1)
    order, _ = submit_messages(sender, recipient)
    sender.clock_error_s = 0
    network.advance_time(5)
    cycle_power(sender, 10, 0)
    recipient.send_message(sender, "Radio check")
    network.advance_time(30)
    assert sender.get_message_status(order) == "delivered"


def test_one_members_fast_clock_extends_no_lifetime(network, sender, recipient):
    sender.reboot_host()
    network.endpoints[2].clock_error_s = 86_400
    network.endpoints[2].send_message(sender, "Radio check")
    network.advance_time(30)
    order, _ = submit_messages(sender, recipient)
    cycle_power(sender, 8 * 3600, 0)
    network.advance_time(300)
    assert sender.get_message_status(order) == "failed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot be told from time without power")
def test_clock_correction_during_a_reboot_is_no_downtime(network, sender, recipient):
    sender.clock_error_s = -7200
    sender.reboot_host()
    order, _ = submit_messages(sender, recipient)
    cycle_power(sender, 10, 0)
    network.advance_time(300)
    assert sender.get_message_status(order) == "delivered"


def test_delayed_confirmation_postpones_no_expiry(network, sender, recipient):
    sender.reboot_host()
    order, _ = submit_messages(sender, recipient, expiry_s=600)
    recipient.is_online = False
    cycle_power(sender, 300, 0)
    network.get_delays_s = lambda packet: [41]
    recipient.send_message(sender, "Radio check")
    network.advance_time(269)
    assert sender.get_message_status(order) == "pending"
    network.advance_time(2)
    assert sender.get_message_status(order) == "failed"
