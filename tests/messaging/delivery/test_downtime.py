"""Time without power counts toward an expiry once a second clock confirms it."""

import pytest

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
