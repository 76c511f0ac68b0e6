"""A feed that fails, or that does not forward the log, does not keep current items from the map."""

import asyncio
import socket
import struct
import time
from contextlib import suppress
from datetime import datetime
from email.utils import formatdate
from itertools import product
from pathlib import Path
from unittest.mock import AsyncMock, Mock, call, patch
from urllib.parse import parse_qs
from xml.etree.ElementTree import fromstring

import pytest
from support.command import create_command_district, raise_alert, submit_message
from support.messaging import MemberNetwork
from support.simulation import call_node

from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.feeds.caltopo_feed import CalTopoFeed
from ridgemesh.daemon.feeds.cot_feed import CotFeed
from ridgemesh.daemon.feeds.sources import FeedArbiter
from ridgemesh.incident.markers import list_markers, remove_marker
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, Marker, MarkerKind
from ridgemesh.messaging.store.positions import Position
from ridgemesh.node.config import NodeConfig


def test_tak_feed_whose_connections_are_closed_stops_claiming_its_lease():
    arbiter = Mock()

    async def connect_repeatedly():
        async with await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", 0) as server:
            config = NodeConfig(Role.COORDINATOR, cot=f"tcp://127.0.0.1:{server.sockets[0].getsockname()[1]}")
            feed = CotFeed(config, Path(), MemberNetwork().endpoints[0].messenger, arbiter)
            for _ in range(3):
                with suppress(OSError):
                    await feed._serve_tcp()

    claims = []
    arbiter.acquire_feed = lambda server_name, is_working=True: claims.append(is_working)
    asyncio.run(connect_repeatedly())
    assert claims == [True, False, False]


@pytest.mark.parametrize("has_peer", [False, True])
def test_tak_feed_claims_no_lease_while_its_server_acknowledges_nothing(monkeypatch, has_peer):
    """After a takeover, the unsent events are discarded, because they could follow the peer's newer ones."""
    retransmission_counts, claims = [0, 1, 3, 0], []

    def acquire_feed(server_name, is_working):
        claims.append(is_working)
        if len(claims) == len(retransmission_counts):
            raise ConnectionResetError
        return is_working or not has_peer

    writer = Mock()
    writer.get_extra_info().getpeername.return_value = "127.0.0.1", 1
    writer.get_extra_info().getsockopt = lambda *_: bytes([1, 0, retransmission_counts[len(claims)]])
    streams = Mock(read=lambda size_bytes: asyncio.Future()), writer
    monkeypatch.setattr("ridgemesh.daemon.feeds.cot_feed.open_tcp_streams", AsyncMock(return_value=streams))
    monkeypatch.setattr("ridgemesh.daemon.feeds.cot_feed.POLL_INTERVAL_S", 0)
    config, messenger = (
        NodeConfig(Role.COORDINATOR, cot="tcp://127.0.0.1:1"),
        MemberNetwork().endpoints[0].messenger,
    )
    with suppress(ConnectionError):
        asyncio.run(CotFeed(config, Path(), messenger, Mock(acquire_feed=acquire_feed))._serve_tcp())
    assert claims == ([True, True, False] if has_peer else [True, True, False, True])
    linger_call = call(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    assert writer.get_extra_info().setsockopt.mock_calls == [linger_call] * has_peer


def list_events(messenger, arbiter, is_log_forwarded=True):
    feed = CotFeed(NodeConfig(Role.COORDINATOR, cot="tcp://127.0.0.1:1"), Path(), messenger, arbiter)
    arbiter.acquire_feed, events = Mock(side_effect=[is_log_forwarded, ConnectionResetError]), []

    async def record_event(event):
        events.append(fromstring(event))

    with suppress(ConnectionResetError), patch("ridgemesh.daemon.feeds.cot_feed.POLL_INTERVAL_S", 0):
        asyncio.run(feed._send_changes(record_event, "server"))
    return events


def test_tak_is_told_that_a_marker_was_removed():
    base, member = MemberNetwork().endpoints
    base.send_message(member, Marker(MarkerKind.CLUE, Location(46.5, 7.5)))
    (marker,) = list_markers(base.store, base.identity.address, 0)
    remove_marker(base.messenger, marker.marker_id, 0)
    events = list_events(base.messenger, FeedArbiter())
    expected = [("t-x-d-d", f"ridgemesh-marker-{marker.marker_id.hex()}")]
    assert [(event.get("type"), event.find("detail/link").get("uid")) for event in events] == expected


def create_arbiter(acquire_feed):
    return Mock(wraps=FeedArbiter(), acquire_feed=acquire_feed)


def test_server_error_for_one_member_blocks_no_other_caltopo_report(monkeypatch):
    network = MemberNetwork(3)
    base, *members = network.endpoints
    monkeypatch.setattr(time, "time", network.get_utc_s)
    for member in members:
        member.send_message(base, Location(46.5, 7.8))
        network.advance_time(10)
    feed = CalTopoFeed("http://127.0.0.1:1", "KEY", base.messenger, FeedArbiter())
    feed._send_request = lambda query: 500 if "member-1" in query else 200
    for _ in range(2):
        with suppress(OSError):
            asyncio.run(feed._report_positions())
    assert feed.get_status()["sent_count"] == 1


def test_caltopo_feed_with_a_fast_clock_reports_it_and_stops_claiming_its_lease(monkeypatch):
    network, claims = MemberNetwork(), []
    base, member = network.endpoints
    monkeypatch.setattr(time, "time", lambda: network.get_utc_s() + 240)
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.POLL_INTERVAL_S", 0)

    def acquire_feed(server_name, is_working):
        claims.append(is_working)
        if len(claims) == 2:
            member.send_message(base, Location(46.5, 7.8))
            network.advance_time(10)
        elif len(claims) == 3:
            raise ConnectionResetError
        return True

    feed = CalTopoFeed("http://127.0.0.1:1", "KEY", base.messenger, create_arbiter(acquire_feed))
    with suppress(ConnectionResetError):
        asyncio.run(feed._report_positions())
    assert claims == [True, True, False] and "clock" in feed.get_status()["error"]


def encode_current_events(node):
    feed = CotFeed(
        NodeConfig(Role.COORDINATOR, cot="udp://127.0.0.1:1"), Path(), node.node.messenger, FeedArbiter()
    )
    feed._is_log_forwarded = True
    return [encode_event() for encode_event in feed._list_events().values()]


def list_repeated_events(node, relayed_events=(), duration_s=1800, lease_start_s=0):
    """Return the time and type of each event that `node` sends after its server relays `relayed_events`."""
    events, clock = [], Mock(time=node.host.get_utc_s, monotonic=Mock(return_value=0))
    stream = b"<event uid=</event>" + b"".join(b'<?xml version="1.0"?>\n' + event for event in relayed_events)
    parts = [stream[offset : offset + 7] for offset in range(0, len(stream), 7)]

    async def read_part(size_bytes):
        return parts.pop(0) if parts else await asyncio.Future()

    async def skip_poll_interval(interval_s):
        while parts and interval_s:
            await asyncio.sleep(0)
        if interval_s >= 1:
            clock.monotonic.return_value += lease_start_s or 60
        if clock.monotonic() > duration_s:
            raise ConnectionResetError

    def record_event(event):
        if clock.monotonic():
            events.append((clock.monotonic(), fromstring(event).get("type")))

    writer = Mock(write=record_event, drain=AsyncMock())
    writer.get_extra_info().getpeername.return_value = "127.0.0.1", 1
    writer.get_extra_info().getsockopt.return_value = bytes(3)
    arbiter = FeedArbiter(node.node.replica)
    arbiter.acquire_feed = lambda *_: clock.monotonic() >= lease_start_s
    feed = CotFeed(
        NodeConfig(Role.COORDINATOR, cot="tcp://127.0.0.1:1"), Path(), node.node.messenger, arbiter
    )
    with (
        suppress(ConnectionResetError),
        patch.multiple(
            "ridgemesh.daemon.feeds.cot_feed",
            time=clock,
            asyncio=Mock(sleep=skip_poll_interval),
            open_tcp_streams=AsyncMock(return_value=(Mock(read=read_part), writer)),
        ),
    ):
        asyncio.run(feed._serve_tcp())
    return events


def create_district_with_alert(monkeypatch, has_position=True):
    """The second coordinator has the alert, and then loses its hub."""
    simulation = create_command_district()
    (base, spare), handheld = simulation.coordinators, simulation.handhelds[0]
    monkeypatch.setattr(time, "time", base.host.get_utc_s)
    if has_position:
        submit_message(handheld, COMMAND_RECIPIENT, Location(46.5, 7.8))
    notice_id = raise_alert(simulation, handheld)
    submit_message(handheld, COMMAND_RECIPIENT, Marker(MarkerKind.CLUE, Location(46.5, 7.5)))
    simulation.advance_time(30)
    spare.host.close_connection()
    spare.host.open_connection = Mock()
    spare.node.handle_uplink_closed(spare.host.now_s)
    return simulation, notice_id


def cancel_alert(simulation, notice_id):
    """Return the events of the coordinator that has a hub."""
    handheld = simulation.handhelds[0]
    call_node(handheld, SosService(handheld.node.messenger).cancel_alert, notice_id)
    simulation.advance_time(90)
    return encode_current_events(simulation.coordinators[0])


def test_coordinator_without_a_hub_repeats_each_event_every_minute(monkeypatch):
    simulation, _ = create_district_with_alert(monkeypatch)
    base, spare = simulation.coordinators
    events = list_repeated_events(spare, encode_current_events(base))
    assert events == list(product(range(60, 1801, 60), ["b-a-o-tbl", "a-f-G-U-C", "b-m-p-s-m"]))


@pytest.mark.parametrize("has_position", [True, False])
def test_coordinator_without_a_hub_does_not_repeat_an_sos_that_a_peer_has_cancelled(
    monkeypatch, has_position
):
    simulation, notice_id = create_district_with_alert(monkeypatch, has_position)
    events = list_repeated_events(simulation.coordinators[1], cancel_alert(simulation, notice_id))
    assert {event_type for _, event_type in events} - {"a-f-G-U-C"} == {"b-m-p-s-m"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells it of the cancellation")
def test_feed_without_any_input_does_not_repeat_an_sos_that_a_peer_may_have_cancelled(monkeypatch):
    simulation, notice_id = create_district_with_alert(monkeypatch)
    cancel_alert(simulation, notice_id)
    assert "b-a-o-tbl" not in {
        event_type for _, event_type in list_repeated_events(simulation.coordinators[1])
    }


def test_tak_client_cannot_end_an_sos_at_a_coordinator_with_a_hub(monkeypatch):
    simulation, notice_id = create_district_with_alert(monkeypatch)
    monkeypatch.setattr(FeedArbiter, "is_isolated", False)
    events = list_repeated_events(simulation.coordinators[1], cancel_alert(simulation, notice_id))
    assert (60, "b-a-o-tbl") in events


def test_coordinator_that_has_not_yet_noticed_its_isolation_does_not_raise_a_cancelled_sos(monkeypatch):
    simulation, notice_id = create_district_with_alert(monkeypatch)
    monkeypatch.setattr(FeedArbiter, "is_isolated", False)
    relayed_events = cancel_alert(simulation, notice_id)
    events = list_repeated_events(simulation.coordinators[1], relayed_events, duration_s=12, lease_start_s=12)
    assert events == [(12, "a-f-G-U-C"), (12, "b-m-p-s-m")]


def test_coordinator_without_a_hub_undoes_no_newer_position_or_removal(monkeypatch):
    simulation, _ = create_district_with_alert(monkeypatch)
    (base, spare), handheld = simulation.coordinators, simulation.handhelds[0]
    submit_message(handheld, COMMAND_RECIPIENT, Location(46.6, 7.8))
    (marker,) = list_markers(base.node.messenger.store, base.address, 0)
    call_node(base, remove_marker, base.node.messenger, marker.marker_id)
    simulation.advance_time(90)
    events = list_repeated_events(spare, encode_current_events(base), duration_s=180)
    assert events == [(120, "b-a-o-tbl"), (180, "b-a-o-tbl")]  # The peer has stopped repeating the live SOS.


@pytest.mark.parametrize(
    ("clock_error_s", "delay_s", "expected_count"), [(240, 10, 1), (1100, 10, 1), (240, 200, 0), (0, 200, 0)]
)
def test_lone_coordinator_with_a_fast_clock_reports_only_a_fresh_fix_to_caltopo(
    monkeypatch, clock_error_s, delay_s, expected_count
):
    network = MemberNetwork()
    base, member = network.endpoints
    base.clock_error_s = clock_error_s
    member.clock_error_s = 10 - delay_s  # Its fix is dated `delay_s` before the feed reads it.
    monkeypatch.setattr(time, "time", base.get_utc_s)
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.POLL_INTERVAL_S", 0)
    connection = Mock()
    connection.getresponse().status = 200
    connection.getresponse().getheader = lambda *_: formatdate(network.get_utc_s(), usegmt=True)
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.HTTPConnection", Mock(return_value=connection))
    member.send_message(base, Location(46.5, 7.8))
    network.advance_time(10)
    arbiter = create_arbiter(Mock(side_effect=[True, ConnectionResetError]))
    feed = CalTopoFeed("http://127.0.0.1:1", "KEY", base.messenger, arbiter)
    with suppress(ConnectionResetError):
        asyncio.run(feed._report_positions())
    assert feed.get_status()["sent_count"] == expected_count


def test_caltopo_feed_claims_its_lease_before_it_reports_a_fresh_fix_after_an_old_one(monkeypatch):
    network, claims, report_claims = MemberNetwork(), [], []
    base, member = network.endpoints
    monkeypatch.setattr(time, "time", network.get_utc_s)
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.POLL_INTERVAL_S", 0)

    async def send_fixes():
        task = asyncio.create_task(feed._report_positions())
        for age_s in 300, 10:
            await asyncio.sleep(0.01)
            member.send_message(base, Location(46.5, 7.8))
            network.advance_time(age_s)
        while not (report_claims or task.done()):
            await asyncio.sleep(0.01)

    arbiter = create_arbiter(lambda server_name, is_working: claims.append(is_working) or True)
    feed = CalTopoFeed("http://127.0.0.1:1", "KEY", base.messenger, arbiter)
    feed._send_request = lambda query: report_claims.append(claims[-1]) or 200
    asyncio.run(asyncio.wait_for(send_fixes(), 60))
    assert report_claims == [True]


def test_delayed_fix_does_not_keep_a_standby_caltopo_feed_from_taking_over_a_fresh_one(monkeypatch):
    network = MemberNetwork(3)
    base, *members = network.endpoints
    members[1].clock_error_s = -300
    monkeypatch.setattr(time, "time", network.get_utc_s)
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.POLL_INTERVAL_S", 0)
    take_lease = Mock(side_effect=[True, ConnectionResetError])

    def acquire_feed(server_name, is_working):
        if not members:
            return take_lease()
        members.pop(0).send_message(base, Location(46.5, 7.8))
        network.advance_time(10)
        return False

    feed = CalTopoFeed("http://127.0.0.1:1", "KEY", base.messenger, create_arbiter(acquire_feed))
    feed._exchange_request = Mock(return_value=200)
    with suppress(ConnectionResetError):
        asyncio.run(feed._report_positions())
    assert feed.get_status()["sent_count"] == 1


def test_delayed_fix_does_not_make_a_standby_caltopo_feed_forward(monkeypatch):
    network = MemberNetwork()
    base, member = network.endpoints
    monkeypatch.setattr(time, "time", network.get_utc_s)
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.POLL_INTERVAL_S", 0)
    arbiter = create_arbiter(Mock(side_effect=[True, ConnectionResetError]))  # The holder has withdrawn.
    feed = CalTopoFeed("http://127.0.0.1:1", "KEY", base.messenger, arbiter)
    feed._read_positions()
    member.send_message(base, Location(46.5, 7.8))
    network.advance_time(300)
    with suppress(ConnectionResetError):
        asyncio.run(feed._report_positions())
    assert not feed.get_status()["is_log_forwarded"]


def test_restarted_feed_without_a_hub_does_not_raise_an_sos_that_a_peer_has_cancelled(monkeypatch):
    simulation, notice_id = create_district_with_alert(monkeypatch)
    spare = simulation.coordinators[1]
    list_repeated_events(spare, cancel_alert(simulation, notice_id))
    assert (60, "b-a-o-tbl") not in list_repeated_events(spare)
    monkeypatch.setattr(FeedArbiter, "is_isolated", False)
    assert (60, "b-a-o-tbl") in list_repeated_events(spare)


def test_failed_request_for_the_time_of_caltopo_is_retried(monkeypatch):
    network = MemberNetwork()
    base, member = network.endpoints
    base.clock_error_s = 600
    monkeypatch.setattr(time, "time", base.get_utc_s)
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.POLL_INTERVAL_S", 0)
    response = Mock(status=200, getheader=lambda *_: formatdate(network.get_utc_s(), usegmt=True))
    connection = Mock(getresponse=Mock(side_effect=[ConnectionRefusedError, response, response]))
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.HTTPConnection", Mock(return_value=connection))
    take_lease = Mock(side_effect=[True, True, True, ConnectionResetError])

    def acquire_feed(server_name, is_working):
        if not take_lease.called:
            member.send_message(base, Location(46.5, 7.8))
        network.advance_time(10)
        return take_lease()

    feed = CalTopoFeed("http://127.0.0.1:1", "KEY", base.messenger, create_arbiter(acquire_feed))
    with suppress(ConnectionResetError):
        asyncio.run(feed._report_positions())
    assert feed.get_status()["sent_count"] == 1 and not feed.get_status()["error"]


def create_feed(node):
    arbiter = FeedArbiter(node.node.replica, lambda: node.host.now_s)
    return CalTopoFeed("http://127.0.0.1:1", "KEY", node.node.messenger, arbiter)


def list_reported_latitudes(feed, is_log_forwarded):
    feed._arbiter.acquire_feed = Mock(side_effect=[is_log_forwarded, ConnectionResetError])
    feed._send_request = Mock(return_value=200)
    with suppress(ConnectionResetError):
        asyncio.run(feed._report_positions())
    return [float(parse_qs(request.args[0])["lat"][0]) for request in feed._send_request.mock_calls]


def test_standby_gives_caltopo_only_the_newest_fix_after_a_takeover(monkeypatch):
    simulation = create_command_district()
    (base, spare), handheld = simulation.coordinators, simulation.handhelds[0]
    monkeypatch.setattr(time, "time", base.host.get_utc_s)
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.POLL_INTERVAL_S", 0)
    active_feed, standby_feed = create_feed(base), create_feed(spare)
    for lat in 46.5, 46.6:
        submit_message(handheld, COMMAND_RECIPIENT, Location(lat, 7.8))
        simulation.advance_time(10)
        assert list_reported_latitudes(active_feed, True) == [lat]
        assert list_reported_latitudes(standby_feed, False) == []
    assert list_reported_latitudes(standby_feed, True) == [46.6]


@pytest.mark.parametrize(
    ("clock_error_s", "sender_error_s", "delay_s", "expected_count"),
    [(-3600, 0, 1200, 0), (-3600, 0, 10, 1), (0, 3600, 10, 1), (-3600, -3600, 10, 1)],
    ids=["old_fix", "fresh_fix", "fast_sender", "both_slow"],
)
def test_coordinator_whose_clock_is_behind_the_senders_reports_only_a_fresh_fix_to_caltopo(
    monkeypatch, clock_error_s, sender_error_s, delay_s, expected_count
):
    network = MemberNetwork()
    base, member = network.endpoints
    base.clock_error_s, member.clock_error_s = clock_error_s, sender_error_s + 10 - delay_s
    monkeypatch.setattr(time, "time", base.get_utc_s)
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.POLL_INTERVAL_S", 0)
    response = Mock(status=200, getheader=lambda *_: formatdate(network.get_utc_s(), usegmt=True))
    connection = Mock(getresponse=Mock(return_value=response))
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.HTTPConnection", Mock(return_value=connection))
    member.send_message(base, Location(46.5, 7.8))
    network.advance_time(10)
    arbiter = create_arbiter(Mock(side_effect=[True, ConnectionResetError]))
    feed = CalTopoFeed("http://127.0.0.1:1", "KEY", base.messenger, arbiter)
    with suppress(ConnectionResetError):
        asyncio.run(feed._report_positions())
    assert feed.get_status()["sent_count"] == expected_count


WRONG_CLOCK_XFAIL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the feed trusts its clock")


@pytest.mark.parametrize(
    "clock_error_s", [0, *(pytest.param(value, marks=WRONG_CLOCK_XFAIL) for value in (-3600, 3600))]
)
def test_tak_feed_with_a_wrong_clock_sends_a_current_position_or_releases_its_lease(
    monkeypatch, clock_error_s
):
    network, arbiter = MemberNetwork(), FeedArbiter()
    base, member = network.endpoints
    base.clock_error_s = clock_error_s
    monkeypatch.setattr(time, "time", base.get_utc_s)
    member.send_message(base, Location(46.5, 7.8))
    network.advance_time(10)
    events = list_events(base.messenger, arbiter)
    stale_times_s = [datetime.fromisoformat(event.get("stale")).timestamp() for event in events]
    _, is_working = arbiter.acquire_feed.call_args.args
    assert max(stale_times_s, default=0) > network.get_utc_s() or not is_working


@pytest.mark.parametrize(("is_private", "expected_lat"), [(False, 46.6), (True, 46.5)])
def test_tak_alert_is_at_the_newest_position_in_the_log(monkeypatch, is_private, expected_lat):
    simulation = create_command_district()
    (base, spare), handheld = simulation.coordinators, simulation.handhelds[0]
    monkeypatch.setattr(time, "time", base.host.get_utc_s)
    submit_message(handheld, COMMAND_RECIPIENT, Location(46.5, 7.8))
    raise_alert(simulation, handheld)
    submit_message(handheld, spare.address if is_private else COMMAND_RECIPIENT, Location(46.6, 7.8))
    simulation.advance_time(30)
    events = []
    for node in spare, base:
        arbiter = FeedArbiter(node.node.replica, lambda node=node: node.host.now_s)
        events += list_events(node.node.messenger, arbiter, node is base)
        simulation.advance_time(1)
    alerts = (event for event in events if event.get("type") == "b-a-o-tbl")
    assert {float(alert.find("point").get("lat")) for alert in alerts} == {expected_lat}


def mark_known_issue(*values, reason):
    return pytest.param(*values, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def mock_caltopo_server(monkeypatch, get_utc_s, failure_count=0):
    """The server refuses the first `failure_count` requests."""
    response = Mock(status=200, getheader=lambda *_: formatdate(get_utc_s(), usegmt=True))
    connection = Mock(getresponse=Mock(side_effect=[OSError] * failure_count + [response] * 10))
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.HTTPConnection", Mock(return_value=connection))
    monkeypatch.setattr("ridgemesh.daemon.feeds.caltopo_feed.POLL_INTERVAL_S", 0)


def list_tak_latitudes(node, is_log_forwarded):
    arbiter = FeedArbiter(node.node.replica, lambda: node.host.now_s)
    events = list_events(node.node.messenger, arbiter, is_log_forwarded)
    return [float(event.find("point").get("lat")) for event in events]


@pytest.mark.parametrize("server", ["caltopo", "tak"])
@pytest.mark.parametrize("clock_error_s", [0, -120])
@pytest.mark.parametrize("is_private_newer", [False, True])
def test_only_the_lease_holder_forwards_and_only_the_log(
    monkeypatch, server, clock_error_s, is_private_newer
):
    """No private fix reaches the map, so no takeover, restart or clock moves a member back from one."""
    simulation = create_command_district()
    (base, spare), handheld = simulation.coordinators, simulation.handhelds[0]
    base.host.utc_error_s += clock_error_s
    mock_caltopo_server(monkeypatch, spare.host.get_utc_s)
    reports = [(base.address, 46.3), (spare.address, 46.4), (COMMAND_RECIPIENT, 46.6)]
    for recipient, lat in reversed(reports) if is_private_newer else reports:
        submit_message(handheld, recipient, Location(lat, 7.8))
        simulation.advance_time(10)
    simulation.stop_node(spare.name)
    simulation.start_node(spare.name)
    for node, has_lease in product((spare, base), (False, True)):
        monkeypatch.setattr(time, "time", node.host.get_utc_s)
        if server == "tak":
            latitudes = list_tak_latitudes(node, has_lease)
        else:
            latitudes = list_reported_latitudes(create_feed(node), has_lease)
        assert latitudes == [46.6] * has_lease
        assert create_feed(node).get_status()["private_sender_count"] == is_private_newer


def test_private_sos_is_forwarded_without_a_lease_and_follows_private_reports(monkeypatch):
    simulation = create_command_district()
    base, handheld = simulation.coordinators[0], simulation.handhelds[0]
    monkeypatch.setattr(time, "time", base.host.get_utc_s)
    submit_message(handheld, COMMAND_RECIPIENT, Location(46.5, 7.8))
    call_node(handheld, SosService(handheld.node.messenger).send_alert, None, recipients=[base.address])
    simulation.advance_time(10)
    submit_message(handheld, base.address, Location(46.6, 7.8))
    simulation.advance_time(20)
    assert list_tak_latitudes(base, False) == [46.6]


def test_private_sos_that_two_coordinators_have_is_forwarded_by_one_at_a_time(monkeypatch):
    simulation = create_command_district(3)
    (_, *recipients), handheld = simulation.coordinators, simulation.handhelds[0]
    monkeypatch.setattr(time, "time", recipients[0].host.get_utc_s)
    position, addresses = Position(b"", Location(46.6, 7.8), time.time()), [n.address for n in recipients]
    call_node(handheld, SosService(handheld.node.messenger).send_alert, position, recipients=addresses)

    def list_forwarders(nodes, duration_s):
        for _ in range(duration_s):
            simulation.advance_time(1)
            forwarders = [node for node in nodes if list_tak_latitudes(node, False)]
        return forwarders

    (holder,) = list_forwarders(recipients, 20)
    simulation.crash_node(holder)
    recipients.remove(holder)
    assert list_forwarders(recipients, 12) == recipients


def count_reports(feed, attempt_count=1):
    for _ in range(attempt_count):
        feed._arbiter = create_arbiter(Mock(side_effect=[True, ConnectionResetError]))
        with suppress(OSError):
            asyncio.run(feed._report_positions())
    return feed.get_status()["sent_count"]


@pytest.mark.parametrize(
    ("delay_s", "downtime_s", "expected_count"), [(1200, 10, 0), (0, 1200, 0), (0, 10, 1)]
)
def test_coordinator_that_starts_with_a_slow_clock_reports_only_a_fresh_stored_fix(
    monkeypatch, delay_s, downtime_s, expected_count
):
    network = MemberNetwork()
    base, member = network.endpoints
    monkeypatch.setattr(time, "time", base.get_utc_s)
    mock_caltopo_server(monkeypatch, network.get_utc_s)
    member.clock_error_s = -delay_s
    member.send_message(base, Location(46.5, 7.8))
    network.advance_time(downtime_s)
    base.clock_error_s = -3600
    feed = CalTopoFeed("http://127.0.0.1:1", "KEY", base.messenger, FeedArbiter())
    assert count_reports(feed) == expected_count
    network.advance_time(3600 - delay_s - downtime_s)  # The slow clock reaches the time of the fix.
    assert count_reports(feed) == expected_count


@pytest.mark.parametrize(
    ("clock_error_s", "delay_s", "failure_count", "expected_count"),
    [
        (-3600, 1200, 2, 0),
        (-3600, 10, 2, 1),
        mark_known_issue(-3600, 1200, 1, 0, reason="a failed HEAD request does not delay the report"),
        mark_known_issue(-600, 660, 0, 0, reason="the delay cancels the error of the clock"),
    ],
)
def test_slow_clock_hides_no_delay_from_the_caltopo_feed(
    monkeypatch, clock_error_s, delay_s, failure_count, expected_count
):
    network = MemberNetwork()
    base, member = network.endpoints
    base.clock_error_s, member.clock_error_s = clock_error_s, 10 - delay_s
    monkeypatch.setattr(time, "time", base.get_utc_s)
    mock_caltopo_server(monkeypatch, network.get_utc_s, failure_count)
    member.send_message(base, Location(46.5, 7.8))
    network.advance_time(10)
    feed = CalTopoFeed("http://127.0.0.1:1", "KEY", base.messenger, FeedArbiter())
    assert count_reports(feed, attempt_count=2) == expected_count
