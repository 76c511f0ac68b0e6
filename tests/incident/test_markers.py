"""A marker is on every map until one party removes it, and then on none."""

from unittest.mock import Mock, patch

import pytest
from support.command import create_command_district, exchange_logs, restart_with_steady_clock, submit_message
from support.messaging import MemberNetwork

from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.feeds.cot_feed import CotFeed
from ridgemesh.daemon.feeds.sources import FeedArbiter
from ridgemesh.incident.markers import list_markers, remove_marker
from ridgemesh.messaging.model import Location, Marker, MarkerKind
from ridgemesh.messaging.notices import resend_message

HAZARD = Marker(MarkerKind.HAZARD, Location(46.5, 7.5), "Cornice")


@pytest.fixture
def district():
    return MemberNetwork(4, overrides={index: {"role": Role.COORDINATOR} for index in range(2)})


def list_marker_ids(endpoint):
    return [marker.marker_id for marker in list_markers(endpoint.store, endpoint.identity.address, 0)]


def list_event_keys(messenger):
    feed = CotFeed(Mock(cot="udp://127.0.0.1:1"), None, messenger, FeedArbiter())
    feed._is_log_forwarded = True
    return list(feed._list_events())


def test_sender_forwards_one_recipients_removal_to_the_others(district):
    base, _, alpha, bravo = district.endpoints
    for member in alpha, bravo:
        base.send_message(member, HAZARD)
    district.advance_time(10)
    remove_marker(alpha.messenger, list_marker_ids(alpha)[0], district.now_s)
    district.advance_time(60)
    assert list_marker_ids(base) == list_marker_ids(bravo) == []
    assert [len(node.store.list_outbox()) for node in (base, alpha, bravo)] == [3, 1, 0]


def test_tak_gets_the_removal_of_a_marker_that_another_coordinator_resent(district):
    day, night, alpha, _ = district.endpoints
    alpha.is_online = False
    day.send_message(alpha, HAZARD, expiry_s=10)
    district.advance_time(20)
    alpha.is_online = True
    exchange_logs(day, night)
    resend_message(night.messenger, night.store.list_outbox()[0], district.now_s)
    district.advance_time(10)
    (marker_id,) = list_marker_ids(night)
    remove_marker(alpha.messenger, list_marker_ids(alpha)[0], district.now_s)
    district.advance_time(10)
    assert ("removal", marker_id) in list_event_keys(night.messenger)


@pytest.mark.parametrize("was_off", [False, True])
def test_marker_ages_while_its_host_is_off_but_not_with_a_clock_step(was_off):
    simulation = create_command_district(1)
    (base,), handheld = simulation.coordinators, simulation.handhelds[0]
    restart_with_steady_clock(simulation, base)
    simulation.advance_time(10)
    submit_message(base, handheld.address, HAZARD)
    simulation.advance_time(10)
    base.host.utc_error_s += 7 * 86_400
    if was_off:
        restart_with_steady_clock(simulation, base, "second")
    (marker,) = list_markers(base.store, base.address, 0)
    with patch("ridgemesh.daemon.feeds.cot_feed.time.time", base.host.get_utc_s):
        assert (marker.marker_id in list_event_keys(base.node.messenger)) != was_off
