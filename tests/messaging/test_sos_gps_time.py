"""The position in an SOS is dated by the GPS receiver if the sender's clock is slow."""

import pytest
from support.messaging import MemberNetwork

from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import Location
from ridgemesh.messaging.store.positions import Position, list_newest_positions


@pytest.mark.parametrize("delay_s", [0, 900])
def test_slow_clock_does_not_age_the_fix_of_an_sos(delay_s):
    network = MemberNetwork(2)
    sender, recipient = network.endpoints
    sender.clock_error_s = -7200
    sender.reboot_host()
    sender.messenger.confirm_clock(network.get_utc_s(), network.now_s)
    sender.send_message(recipient, Location(46, 7), fix_time_s=network.get_utc_s(), is_fix_current=True)
    network.advance_time(185)
    service, fix_time_s, sender.has_route = SosService(sender.messenger), network.get_utc_s(), not delay_s
    position = Position(sender.identity.address, Location(47, 7), sender.get_utc_s())
    alert = service.send_alert(position, network.now_s, recipients=[recipient.identity.address])
    network.advance_time(delay_s)
    sender.has_route = True
    network.advance_time(30)
    (newest,), notice_id = list_newest_positions(recipient.store), alert.message.content.notice_id
    assert (newest.location.lat, newest.fixed_at_s) == (47, fix_time_s)
    assert SosService(recipient.messenger).get_alert(notice_id).message.created_at_s == fix_time_s
    assert sender.messenger._members.records.is_prompt(alert.message) == (not delay_s)
    service.cancel_alert(notice_id, network.now_s)
    network.advance_time(30)
    assert SosService(recipient.messenger).get_alert(notice_id).state == "cancelled"


def test_slow_clock_does_not_age_an_sos_before_the_first_3d_fix():
    network = MemberNetwork(2)
    sender, recipient = network.endpoints
    sender.clock_error_s = -7200
    sender.reboot_host()
    sender.send_message(recipient, Location(46, 7), fix_time_s=network.get_utc_s(), is_fix_current=True)
    network.advance_time(185)
    fix_time_s = network.get_utc_s()
    position = Position(sender.identity.address, Location(47, 7), sender.get_utc_s())
    SosService(sender.messenger).send_alert(position, network.now_s, recipients=[recipient.identity.address])
    network.advance_time(30)
    (newest,) = list_newest_positions(recipient.store)
    assert (newest.location.lat, newest.fixed_at_s) == (47, fix_time_s)


def test_wrong_time_of_a_2d_fix_yields_to_a_trusted_time_and_expires_no_message():
    network = MemberNetwork(2)
    sender, recipient = network.endpoints
    sender.reboot_host()
    sender.has_route, clock = False, sender.messenger.context.clock
    message = sender.send_message(recipient, "Segment 3 clear", expiry_s=600)
    wrong_fix = {"fix_time_s": network.get_utc_s() + 86_400, "is_fix_current": True}
    sender.send_message(recipient, Location(46, 7), **wrong_fix)
    network.advance_time(30)
    assert sender.store.get_outbox_message(message.message_id).status == "pending"
    sender.messenger.confirm_clock(network.get_utc_s(), network.now_s)
    sender.send_message(recipient, Location(46, 7), **wrong_fix)
    assert clock.estimate_utc_s() == network.get_utc_s()
