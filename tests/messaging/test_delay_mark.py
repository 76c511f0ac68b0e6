"""A report has the time of the GPS receiver, which says nothing about how long it has waited."""

from ridgemesh.daemon.api.mailbox import create_inbox_record
from ridgemesh.messaging.model import Location


def test_current_fix_from_a_fast_clock_is_not_marked_as_delayed(network, sender, recipient):
    gps_time_s = sender.messenger.context.get_utc_s() - 900
    sender.send_message(recipient, Location(46.5, 7.25), fix_time_s=gps_time_s, is_fix_current=True)
    network.advance_time(60)
    (message,) = recipient.store.select_inbox("")
    assert not create_inbox_record(message, "Alpha")["is_delayed"]
