"""Which fix is a node's newest, and how old the node says it is."""

import pytest

from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import FIX_AGE_S_MAX, Location
from ridgemesh.messaging.store.positions import Position, list_newest_positions, list_track

WEEK_S = 7 * 86_400


def send_alert(sender, recipient, position):
    options = {"recipients": [recipient.identity.address]}
    return SosService(sender.messenger).send_alert(position, sender.network.now_s, **options).message.content


def send_report(sender, recipient, lat, age_s, **options):
    sender.send_message(recipient, Location(lat, 7), fix_time_s=sender.get_utc_s() - age_s, **options)
    sender.network.advance_time(10)


def list_newest_latitudes(sender, recipient):
    positions = sender.messenger.context.find_own_position(), *list_newest_positions(recipient.store)
    return [position.location.lat for position in positions]


@pytest.mark.parametrize(
    ("clock_error_s", "expected_age_s"),
    [(0, WEEK_S + 10), (-WEEK_S, FIX_AGE_S_MAX), (-150 * WEEK_S, FIX_AGE_S_MAX)],
    ids=["correct", "resumed at the shutdown", "reset"],
)
def test_fix_from_before_a_power_cycle_is_never_current(
    network, sender, recipient, clock_error_s, expected_age_s
):
    sender.reboot_host()
    fixed_at_s = network.get_utc_s()
    send_report(sender, recipient, 46, 0)
    network.now_s += WEEK_S
    sender.clock_error_s = clock_error_s
    sender.reboot_host()
    for delay_s in 10, 20:
        network.advance_time(10)
        notice = send_alert(sender, recipient, sender.messenger.context.find_own_position())
        assert (notice.location.lat, notice.fix_age_s) == (46, min(expected_age_s + delay_s, FIX_AGE_S_MAX))
    network.advance_time(10)
    assert list_newest_positions(recipient.store)[0].fixed_at_s == fixed_at_s


@pytest.mark.parametrize("is_sos", [False, True])
def test_older_fix_never_becomes_the_newest(network, sender, recipient, is_sos):
    for age_s in 0, 10:
        send_report(sender, recipient, 47, age_s, idempotency_key="report")
    sender.send_message(recipient, Location(47, 7), idempotency_key="report")
    if is_sos:
        send_alert(sender, recipient, Position(b"", Location(46, 7), sender.get_utc_s() - 3600))
        network.advance_time(10)
    else:
        send_report(sender, recipient, 46, 3600)
    network.advance_time(60)
    assert len(sender.list_event_contents("delivered")) == 2
    assert list_newest_latitudes(sender, recipient) == [47, 47]


def test_future_fix_time_does_not_freeze_the_position(sender, recipient):
    send_report(sender, recipient, 45, -7200)
    for lat in 46, 47:
        send_report(sender, recipient, lat, 5)
        assert list_newest_latitudes(sender, recipient) == [lat, lat]


def test_sos_from_a_fast_clock_does_not_backdate_the_gps_track(network, sender, recipient):
    sender.clock_error_s, sender.has_route, start_s = 86_400, False, network.get_utc_s()
    for lat in 45, 46:
        send_report(sender, recipient, lat, sender.clock_error_s, is_fix_current=True)
    assert send_alert(sender, recipient, sender.messenger.context.find_own_position()).fix_age_s == 10
    sender.has_route = True
    network.advance_time(60)
    track = list_track(recipient.store, sender.identity.address)
    assert [point.fixed_at_s - start_s for point in track[:2]] == [0, 10]


def test_position_for_an_outsider_keeps_its_accuracy_for_an_sos(network, sender):
    sender.messenger.send_message(bytes(16), Location(46, 7, 0, 3000), network.now_s)
    assert sender.messenger.context.find_own_position().location.accuracy_m == 3000


def test_sos_with_a_fix_of_unknown_age_backdates_no_pending_report(network, sender, recipient):
    sender.reboot_host()
    sender.has_route, start_s = False, network.get_utc_s()
    for lat in 45, 46:
        send_report(sender, recipient, lat, 0)
    sender.reboot_host()
    assert (
        send_alert(sender, recipient, sender.messenger.context.find_own_position()).fix_age_s == FIX_AGE_S_MAX
    )
    sender.has_route = True
    network.advance_time(60)
    track = list_track(recipient.store, sender.identity.address)
    assert [point.fixed_at_s - start_s for point in track] == [0, 10, 10]


def test_older_fix_does_not_become_the_newest_after_a_short_power_cycle(sender, recipient):
    sender.reboot_host()
    send_report(sender, recipient, 47, 0)
    sender.reboot_host()
    send_report(sender, recipient, 46, 3600)
    assert list_newest_latitudes(sender, recipient) == [47, 47]
