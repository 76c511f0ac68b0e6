"""Position reports from gpsd."""

import asyncio
import json
import time
from unittest.mock import AsyncMock, Mock

import pytest
from support.processes import provision_member, wait_until

from ridgemesh.core.errors import StorageError
from ridgemesh.daemon.devices.gpsd import Fix, PositionTracker, parse_fix
from ridgemesh.daemon.position_reports import PositionReporter
from ridgemesh.messaging.model import Location
from ridgemesh.node.config import TcpAddress

REPORT = {"class": "TPV", "mode": 3, "time": "2020-09-13T12:26:40.000Z", "lat": 46.5, "lon": 7.25}
REPORT_TIME_S = 1_600_000_000


def create_tracker(*arguments):
    return PositionTracker(TcpAddress("127.0.0.1", 1), PositionReporter(*arguments))


def encode_report(**fields):
    return (
        json.dumps({name: value for name, value in (REPORT | fields).items() if value is not None}).encode()
        + b"\n"
    )


def test_altitude_requires_a_3d_fix():
    assert parse_fix(encode_report(altMSL=2140, eph=4.2)) == Fix(Location(46.5, 7.25, 2140, 5), REPORT_TIME_S)
    assert parse_fix(encode_report(mode=2, alt=2140, epx=3, epy=4)).location == Location(46.5, 7.25, 0, 5)


@pytest.mark.parametrize(
    "line",
    [
        encode_report(mode=1),
        encode_report(lat=0, lon=0),
        encode_report(lat=None),
        encode_report(lat=float("nan")),
        encode_report(time="12:26"),
        *(encode_report(status=status) for status in (5, 7, 8)),
        encode_report(datum="Tokyo"),
        encode_report(**{"class": "SKY"}),
        b"[]",
        b"\xff",
    ],
)
def test_report_without_a_position_and_time_is_no_fix(line):
    assert parse_fix(line) is None


@pytest.mark.parametrize(
    "fields",
    [*({"status": status} for status in (0, 1, 2, 3, 4, 6, 9)), {"datum": "W84"}, {"datum": "WGS 84"}],
)
def test_measured_position_is_a_fix(fields):
    assert parse_fix(encode_report(**fields)) == Fix(Location(46.5, 7.25), REPORT_TIME_S)


def replay_reports(monkeypatch, reports):
    """Return the tracker and its requests. Each of `reports` is its second and its other fields."""
    requests, now_s = [], 0
    tracker = create_tracker("base", 1, requests.append, lambda: 0, 1800)

    async def read_line():
        nonlocal now_s
        now_s, fields = reports.pop(0)
        return encode_report(time=f"2020-09-13T12:27:{now_s:02}Z", **fields)

    streams = Mock(at_eof=lambda: not reports, readline=read_line), Mock()
    monkeypatch.setattr("ridgemesh.daemon.devices.gpsd.get_uptime_s", lambda: now_s)
    monkeypatch.setattr("ridgemesh.daemon.devices.gpsd.open_tcp_streams", AsyncMock(return_value=streams))
    asyncio.run(tracker._serve_connection())
    return tracker, requests


def test_estimate_leaves_the_last_measured_fix_with_its_age(monkeypatch):
    tracker, requests = replay_reports(monkeypatch, [(0, {}), (30, {"status": 5, "lat": 47})])
    assert (tracker.get_fix().location.lat, len(requests), tracker.get_status()["fix_age_s"]) == (46.5, 1, 30)
    assert tracker.get_status()["position_error"] == "the position is dead reckoning (status 5)"


def test_second_receiver_is_used_only_after_the_first_has_lost_its_fix(monkeypatch):
    reports = []
    for second in range(20):
        reports += (
            (second, {"device": "/dev/a", "mode": 1 if 5 <= second < 18 else 3}),
            (second, {"device": "/dev/b", "lat": 47}),
        )
    _, requests = replay_reports(monkeypatch, reports)
    assert [request["location"]["lat"] for request in requests] == [46.5] * 5 + [47] * 6


@pytest.mark.parametrize(
    ("modes_by_second", "expected_flags"),
    [
        ("2 2 2 2", [False] * 4),
        ("3 3 3 3", [False, False, True, True]),
        ("333 2 3 3 3", [False] * 4 + [True]),
        ("3 3 1 3 3", [False] * 4),
        ("23 23 23 23 23", [False] * 3 + [True] * 2),
    ],
)
def test_time_is_trusted_after_three_consecutive_3d_fixes(monkeypatch, modes_by_second, expected_flags):
    epochs = enumerate(modes_by_second.split())
    reports = [(second, {"mode": int(mode)}) for second, modes in epochs for mode in modes]
    assert [request["is_gps_time"] for request in replay_reports(monkeypatch, reports)[1]] == expected_flags


def test_fix_of_a_receiver_that_sends_no_date_has_the_system_time(monkeypatch):
    monkeypatch.setattr(time, "time", lambda: 1000)
    assert parse_fix(encode_report(time=None)) == Fix(Location(46.5, 7.25), 1000)


def test_one_fix_is_sent_per_interval_and_an_old_fix_does_not_expire(
    tmp_path, hub_port, create_listener, start_node
):
    gpsd = create_listener()
    settings = {"gpsd": TcpAddress(*gpsd.getsockname()), "report_to": "base"}
    _, base = start_node(provision_member(tmp_path / "base", "Base", hub_port))
    _, sender = start_node(provision_member(tmp_path / "sender", "Air Desk", hub_port, **settings))
    wait_until(lambda: sender.get_status()["daemon"]["gpsd"]["error"])
    gpsd.listen()
    for reports in encode_report(mode=1) + encode_report(), encode_report(time="2020-09-13T12:26:41Z"), b"":
        with gpsd.accept()[0] as connection:
            assert connection.recv(100).startswith(b"?WATCH=")
            connection.sendall(reports)

    (message,) = wait_until(base.list_inbox)
    assert (message["location"]["lat"], message["created_at_s"]) == (46.5, REPORT_TIME_S)
    wait_until(lambda: [message["status"] for message in sender.list_outbox()] == ["delivered"])


def test_report_for_an_unknown_recipient_goes_to_nobody_else(tmp_path, create_listener, start_node):
    gpsd = create_listener()
    gpsd.listen()
    settings = {"gpsd": TcpAddress(*gpsd.getsockname()), "report_to": "bsae"}
    _, client = start_node(
        provision_member(tmp_path / "node", "Air Desk", create_listener().getsockname()[1], **settings)
    )
    with gpsd.accept()[0] as connection:
        connection.sendall(encode_report())
        error = wait_until(lambda: client.get_status()["daemon"]["gpsd"]["report_error"])
    assert "'bsae' is not a known call sign" in error
    assert client.list_outbox() == []


def test_report_that_was_not_saved_is_soon_sent_to_the_same_recipient():
    send_message = Mock(side_effect=[StorageError("disk I/O error"), None])
    tracker = create_tracker("bravo", 600, send_message, lambda: 0, 1800)
    for now_s in range(60):
        tracker._handle_fix(Fix(Location(46.5, 7.25), now_s), now_s)
    requests = [call.args[0] for call in send_message.call_args_list]
    assert [(request["to"], request["fix_time_s"]) for request in requests] == [("bravo", 0), ("bravo", 10)]


@pytest.mark.parametrize("age_s", [0, 600, 25 * 3600])
@pytest.mark.parametrize("clock_offset_s", [0, 600, -3600, 10**8, -(10**9)])
def test_fix_for_an_sos_is_comparable_with_the_system_clock(monkeypatch, clock_offset_s, age_s):
    monkeypatch.setattr(time, "time", lambda: REPORT_TIME_S + clock_offset_s + age_s)
    monkeypatch.setattr(time, "monotonic", lambda: 50)  # It stops during a suspension.
    monkeypatch.setattr(time, "clock_gettime", lambda clock_id: 50 + age_s)
    tracker = create_tracker(None, 600, [].append, lambda: 0, 1800)
    tracker._handle_fix(parse_fix(encode_report()), 50)
    assert time.time() - tracker.get_fix().time_s == age_s


@pytest.mark.parametrize(
    ("interval_s", "get_level", "expected_times_s"),
    [
        (600, lambda now_s: 1, [0, 600, 1200, 1800, 2400, 3000]),
        (600, lambda now_s: 2, [0, 1200, 2400]),
        (600, lambda now_s: 7, [0, 1500, 3000]),
        (600, lambda now_s: 7 * (now_s < 700), [0, 1500, 2100, 2700]),
        (2000, lambda now_s: 7, [0, 2000]),
    ],
)
def test_congestion_slows_reports_but_makes_nobody_overdue(interval_s, get_level, expected_times_s):
    requests = []
    tracker = create_tracker("base", interval_s, requests.append, lambda: get_level(now_s), 1800)
    for now_s in range(3001):
        tracker._handle_fix(Fix(Location(46.5, 7.25), now_s), now_s)
    assert [request["fix_time_s"] for request in requests] == expected_times_s


@pytest.mark.parametrize(
    ("interval_s", "busy_share", "level", "expected_interval_s"),
    [
        (180, 0.1, 0, 180),
        (180, 0.12, 0, 390),
        (180, None, 4, 180),
        (180, None, 5, 360),
        (180, 0.3, 0, 600),
        (180, 0.3, 2, 1200),
        (30, 0.3, 0, 100),
        (600, 0.3, 0, 600),
        (900, 0.3, 0, 900),
    ],
)
def test_busy_channel_lengthens_a_short_interval(interval_s, busy_share, level, expected_interval_s):
    reporter = PositionReporter("base", interval_s, Mock(), lambda: level, 1800, Mock(), lambda: busy_share)
    assert reporter.get_status()["report_interval_s"] == expected_interval_s


def test_fix_that_waited_in_the_socket_keeps_its_age(monkeypatch):
    monkeypatch.setattr(time, "clock_gettime", lambda clock_id: now_s)
    tracker, ages_s = create_tracker(None, 600, [].append, lambda: 0, 1800), []
    for fix_time_s, now_s in (0, 0), (1, 90), (2, 90), (3, 91):  # The last two intervals agree again.
        tracker._handle_fix(Fix(Location(46.5, 7.25), fix_time_s), now_s)
        ages_s.append(tracker.get_status()["fix_age_s"])
    assert ages_s == [0, 89, 88, 0]


@pytest.mark.parametrize("fields", [{}, {"time": None}], ids=["first", "undated"])
@pytest.mark.parametrize(("is_paused", "expected_age_s"), [(True, 120), (False, 0)])
def test_fix_without_a_measurable_delay_is_as_old_as_the_pause(
    monkeypatch, fields, is_paused, expected_age_s
):
    requests, now_s = [], 0
    tracker = create_tracker("base", 600, requests.append, lambda: 0, 1800)
    monkeypatch.setattr("ridgemesh.daemon.devices.gpsd.get_uptime_s", lambda: now_s)
    monkeypatch.setattr("ridgemesh.daemon.devices.gpsd._PAUSE_CHECK_INTERVAL_S", 0)

    async def read_fixes():
        reader = asyncio.StreamReader()
        monkeypatch.setattr(
            "ridgemesh.daemon.devices.gpsd.open_tcp_streams", AsyncMock(return_value=(reader, Mock()))
        )

        async def advance_time(*steps_s, report=b""):
            nonlocal now_s
            for step_s in steps_s:
                for _ in range(10):
                    await asyncio.sleep(0)
                now_s += step_s
            reader.feed_data(report)
            for _ in range(10):
                await asyncio.sleep(0)

        task = asyncio.create_task(tracker.maintain_connection())
        await advance_time(*([120] if is_paused else [1] * 120), report=encode_report(**fields))
        assert (tracker.get_status()["fix_age_s"], len(requests)) == (expected_age_s, int(not is_paused))
        await advance_time(*[1] * 5, report=encode_report(**{"time": "2020-09-13T12:26:45Z"} | fields))
        assert (tracker.get_status()["fix_age_s"], len(requests)) == (0, 1)
        task.cancel()

    asyncio.run(read_fixes())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an undated fix does not show its delay")
def test_undated_fix_from_the_end_of_a_pause_is_current(monkeypatch):
    tracker = create_tracker(None, 600, Mock(), lambda: 0, 1800)
    monkeypatch.setattr("ridgemesh.daemon.devices.gpsd.get_uptime_s", lambda: 60)
    reader = Mock(at_eof=Mock(side_effect=[False] * 60 + [True]))
    reports = [encode_report(time=None, lat=46.5 + index / 1e4) for index in range(60)]  # One a second.
    reader.readline = AsyncMock(side_effect=reports)
    monkeypatch.setattr(
        "ridgemesh.daemon.devices.gpsd.open_tcp_streams", AsyncMock(return_value=(reader, Mock()))
    )
    tracker._detect_pause(0)
    asyncio.run(tracker._serve_connection())
    assert tracker.get_status()["fix_age_s"] <= 1
