"""The state of an SOS in the TAK feed and in exports."""

from unittest.mock import Mock
from xml.etree.ElementTree import fromstring

import pytest
from support.alerts import add_cancelled_alerts, list_states

from ridgemesh.daemon.feeds.cot_feed import CotFeed
from ridgemesh.daemon.feeds.sources import FeedArbiter
from ridgemesh.daemon.feeds.tracks import TrackQuery
from ridgemesh.incident.sos import SOS_EXPIRY_S, SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.store.positions import Position
from ridgemesh.messaging.store.tracks import TrackReader


@pytest.mark.parametrize(("end", "newer_count"), [("cancel", 50), ("close", 0), ("revoke and close", 0)])
def test_tak_gets_the_end_of_an_sos(rig, end, newer_count):
    notice_id = rig.send_alert()
    add_cancelled_alerts(rig.base.messenger, rig.teammate.identity.address, newer_count)
    if end == "revoke and close":
        rig.network.revoke_member(rig.sender)
    if end == "cancel":
        rig.call_service(rig.sender, SosService.cancel_alert, notice_id)
    else:
        rig.call_service(rig.base, SosService.close_alert, notice_id)
    events = [encode_event().decode() for encode_event in create_feed(rig.base)._list_events().values()]
    assert ['type="b-a-o-can"' in event for event in events if notice_id.hex() in event] == [True]


@pytest.mark.slow
@pytest.mark.parametrize("absence_s", [4200, SOS_EXPIRY_S + 1800])
def test_teammate_that_returns_late_gets_the_sos_and_exports_it(rig, absence_s):
    rig.teammate.is_online = False
    rig.alert_team(absence_s)
    rig.teammate.is_online = True
    rig.network.advance_time(1800)
    assert list_states(rig.teammate) == ["open"]
    points = TrackReader(rig.teammate.database, 0, 2**33).generate_labeled_points()
    assert [kind for _, kind, _, _ in points] == ["sos"]


@pytest.mark.parametrize("name", ["other", "base"])
def test_export_has_a_coordinators_own_sos(rig, name):
    rig.send_alert(rig.other, rig.teammate, sender=rig.base)
    exporter = getattr(rig, name)
    query = TrackQuery(exporter.database, bytes.hex, lambda _: True, own_address=exporter.identity.address)
    assert [w.address for w in query.generate_waypoints() if w.kind == "sos"] == [rig.base.identity.address]


def create_feed(endpoint):
    feed = CotFeed(Mock(cot="udp://127.0.0.1:1"), None, endpoint.messenger, FeedArbiter())
    feed._is_log_forwarded = True
    return feed


def list_alert_events(feed):
    """Return the type and the latitude of each event of an SOS."""
    events = (fromstring(encode_event()) for encode_event in feed._list_events().values())
    return [(e.get("type"), float(e.find("point").get("lat"))) for e in events if "b-a-o" in e.get("type")]


@pytest.mark.parametrize("position", [None, Position(b"", Location(46.5, 7.5), 0)])
def test_tak_alert_stays_at_the_newest_position_of_a_revoked_sender(rig, position):
    notice_id = rig.call_service(rig.sender, SosService.send_alert, position)
    rig.sender.messenger.send_message(COMMAND_RECIPIENT, Location(46.75, 7.5), rig.network.now_s)
    rig.network.advance_time(10)
    rig.network.revoke_member(rig.sender)
    assert list_alert_events(create_feed(rig.base)) == [("b-a-o-tbl", pytest.approx(46.75))]
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    assert list_alert_events(create_feed(rig.base)) == [("b-a-o-can", pytest.approx(46.75))]
