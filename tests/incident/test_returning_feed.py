"""A coordinator that missed the end of an SOS leaves no false alert on TAK."""

from functools import partial
from unittest.mock import Mock
from xml.etree.ElementTree import fromstring

import pytest
from support.command import create_command_district, raise_alert, submit_message
from support.simulation import call_node

from ridgemesh.daemon.feeds.cot import STALE_AFTER_S
from ridgemesh.daemon.feeds.cot_feed import CotFeed
from ridgemesh.daemon.feeds.sources import FeedArbiter
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location


def miss_cancellation(latency_s, absence_s):
    """Return the simulation, a coordinator that has just restarted without the cancellation, and its feed."""
    simulation = create_command_district(latency_s=latency_s)
    day, handheld = simulation.coordinators[0], simulation.handhelds[0]
    submit_message(handheld, COMMAND_RECIPIENT, Location(46.5, 7.8))
    simulation.advance_time(30)
    notice_id = raise_alert(simulation, handheld)
    simulation.wait_until(lambda: SosService(day.node.messenger).list_active_alerts())
    simulation.crash_node(day)
    call_node(handheld, SosService(handheld.node.messenger).cancel_alert, notice_id)
    simulation.advance_time(absence_s)
    simulation.restart_node(day)
    arbiter = FeedArbiter(day.node.replica, lambda: day.host.now_s)
    return simulation, day, CotFeed(Mock(cot="udp://127.0.0.1:1"), None, day.node.messenger, arbiter)


def list_event_types(feed, is_log_forwarded):
    feed._is_log_forwarded = is_log_forwarded
    event_types = (fromstring(encode_event()).get("type") for encode_event in feed._list_events().values())
    return [event_type for event_type in event_types if event_type.startswith("b-a")]


@pytest.mark.parametrize("latency_s", [1, 2])
def test_coordinator_on_a_slow_uplink_does_not_raise_a_cancelled_sos(latency_s):
    simulation, _, feed = miss_cancellation(latency_s, absence_s=120)
    event_types = set()
    for _ in range(120):
        event_types.update(list_event_types(feed, feed._arbiter.acquire_feed(None)))
        simulation.advance_time(0.5)
    assert event_types == {"b-a-o-can"}


def test_feed_cancels_its_own_alert_however_long_ago_the_sos_ended():
    simulation, day, feed = miss_cancellation(latency_s=0.08, absence_s=STALE_AFTER_S + 120)
    assert list_event_types(feed, is_log_forwarded=True) == ["b-a-o-tbl"]  # As if no peer had answered.
    simulation.wait_until(lambda: not SosService(day.node.messenger).list_active_alerts())
    assert list_event_types(feed, is_log_forwarded=False) == ["b-a-o-can"]


@pytest.mark.parametrize(("stable_s", "delay_s_max"), [(60, 10), (0, 55)])
def test_flapping_uplink_does_not_silence_the_feed_of_a_lone_coordinator(stable_s, delay_s_max):
    simulation = create_command_district(latency_s=1)
    day, night = simulation.coordinators
    for node in day, night:
        simulation.crash_node(node)
    simulation.restart_node(day)
    arbiter, replica = FeedArbiter(day.node.replica, lambda: day.host.now_s), day.node.replica
    delay_s = 0
    for second in range(stable_s + 120):
        if second >= stable_s and second % 12 in (0, 2):  # A connection, and its registration 2 s later.
            handle_ready = partial(replica.handle_uplink_ready, 2)
            call_node(day, handle_ready if second % 12 else replica.handle_uplink_connected)
        simulation.advance_time(1)
        delay_s = 0 if arbiter.acquire_feed(None) else delay_s + 1
        assert second < stable_s or delay_s <= delay_s_max
