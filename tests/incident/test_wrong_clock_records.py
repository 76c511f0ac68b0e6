"""Markers and answers from a sender with a wrong clock have the recipient's time."""

from unittest.mock import Mock

import pytest

from ridgemesh.daemon.api.mailbox import create_inbox_record
from ridgemesh.daemon.feeds.cot_feed import CotFeed
from ridgemesh.incident.callouts import answer_callout, list_answers
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.markers import list_markers
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import Location, Marker, MarkerKind, get_notice
from ridgemesh.messaging.store.positions import Position

pytestmark = pytest.mark.parametrize("clock_error_s", [-3 * 365 * 86_400, -7200, 7200])


def test_marker_has_the_time_of_its_reception(network, sender, recipient, clock_error_s):
    sender.clock_error_s = clock_error_s
    sender.send_message(recipient, Marker(MarkerKind.CLUE, Location(46, 7)))
    network.advance_time(10)
    (marker,) = list_markers(recipient.store, recipient.identity.address, 0)
    assert marker.created_at_s == pytest.approx(recipient.get_utc_s(), abs=10)


def test_arrival_time_counts_from_the_reception_of_the_answer(network, sender, recipient, clock_error_s):
    recipient.clock_error_s = clock_error_s
    GroupService(sender.messenger).send_group_message(None, "Muster", network.now_s, is_callout=True)
    network.advance_time(10)
    (callout,) = recipient.store.list_inbox()
    answer_callout(recipient.messenger, callout, 1800, network.now_s)
    network.advance_time(10)
    (answer,) = list_answers(sender.messenger.context, get_notice(callout).notice_id)
    arrives_at_s = create_inbox_record(sender.store.list_inbox()[0])["answer"]["arrives_at_s"]
    assert [answer.answered_at_s, arrives_at_s - 1800] == pytest.approx([sender.get_utc_s()] * 2, abs=10)


def test_old_fix_of_an_sos_is_old_in_the_tak_feed(network, sender, recipient, clock_error_s):
    sender.clock_error_s = clock_error_s
    position = Position(sender.identity.address, Location(46, 7), sender.get_utc_s() - 3600)
    SosService(sender.messenger).send_alert(position, network.now_s, recipients=[recipient.identity.address])
    network.advance_time(10)
    service = SosService(recipient.messenger)
    fix = CotFeed._get_fix(Mock(_sos=service), service.list_alerts()[0])
    assert fix.fixed_at_s == pytest.approx(recipient.get_utc_s() - 3600, abs=10)
