"""`ridgemesh export`."""

import json

import gpxpy
import pytest
from click.testing import CliRunner
from support.inboxes import add_inbox_messages
from support.processes import create_identity, provision_member

from ridgemesh.cli.main import main
from ridgemesh.daemon.feeds import geojson
from ridgemesh.messaging.model import Location, Notice, NoticeKind
from ridgemesh.messaging.track_report import TrackFix, create_track_report

START_S = 1_600_000_020  # 2020-09-13 12:27 UTC
SOS_TEXT = 'Süd </desc> & "ridge"\x01'
STRANGER = create_identity("stranger").address.hex()
BOTH_SENDERS = ("--member", "Team 1", "--member", STRANGER)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = provision_member(tmp_path_factory.mktemp("export") / "base", "Base", 1)
    add_inbox_messages(
        directory,
        [
            ("Team 1", START_S + 120, Location(46.3, 7.3, 2140, 5)),
            ("Team 1", START_S, Location(46.1, 7.1)),
            ("Team 1", START_S + 90, Notice(NoticeKind.SOS, bytes(6), SOS_TEXT, Location(46.2, 7.2), 30)),
            ("Team 1", START_S + 200, "no position"),
            ("stranger", START_S, Location(0.00001, 180)),
        ],
    )
    return directory


def run_export(directory, *arguments):
    return CliRunner().invoke(
        main, ["export", "--node", str(directory), *map(str, arguments)], catch_exceptions=False
    )


def test_gpx_has_tracks_in_fix_order_and_escaped_waypoints(directory, tmp_path):
    assert run_export(directory, *BOTH_SENDERS, "-o", tmp_path / "search.GPX").exit_code == 0
    document = gpxpy.parse((tmp_path / "search.GPX").read_text(encoding="utf-8"))
    tracks = {track.name: track.segments[0].points for track in document.tracks}

    assert document.version == "1.1"
    assert [
        (p.latitude, p.longitude, p.elevation, p.time.timestamp() - START_S) for p in tracks["Team 1"]
    ] == [
        (46.1, 7.1, None, 0),
        (46.2, 7.2, None, 60),
        (46.3, 7.3, 2140, 120),
    ]
    assert tracks[STRANGER][0].longitude == -180
    assert {waypoint.name: (waypoint.latitude, waypoint.description) for waypoint in document.waypoints} == {
        "Team 1": (46.3, None),
        "SOS Team 1": (46.2, SOS_TEXT.replace("\x01", "\ufffd")),
        STRANGER: (0.00001, None),
    }


def test_stranger_is_omitted_by_default(directory):
    document = gpxpy.parse(run_export(directory).stdout)
    assert {item.name for item in document.tracks + document.waypoints} == {"Team 1", "SOS Team 1"}


def test_geojson_splits_a_long_track_and_has_no_line_of_one_point(directory, monkeypatch):
    monkeypatch.setattr(geojson, "LINE_POINT_COUNT_MAX", 2)
    features = json.loads(run_export(directory, *BOTH_SENDERS, "--format", "GeoJSON").stdout)["features"]
    assert [feature["properties"]["kind"] for feature in features] == [
        "newest",
        "newest",
        "sos",
        "track",
        "track",
    ]
    assert features[2]["properties"]["description"] == SOS_TEXT
    assert all(feature["properties"]["title"] == feature["properties"]["name"] for feature in features)
    assert features[3]["geometry"] == {"type": "LineString", "coordinates": [[7.1, 46.1], [7.2, 46.2]]}
    assert features[4]["properties"]["times"] == ["2020-09-13T12:28:00Z", "2020-09-13T12:29:00Z"]


def test_filters_select_by_member_and_fix_time(directory):
    interval = "--since", "2020-09-13 14:27+02:00", "--until", "2020-09-13t12:28z"
    document = gpxpy.parse(run_export(directory, "--member", "team-1", *interval).stdout)
    assert [point.latitude for point in (*document.waypoints, *document.walk(only_points=True))] == [
        46.1,
        46.1,
    ]
    assert (
        json.loads(run_export(directory, "--member", "Air Desk", "--format", "geojson").stdout)["features"]
        == []
    )


@pytest.mark.parametrize(
    ("arguments", "expected_error"),
    [
        (["-o", "search.kml"], "pass --format"),
        (["-o", "absent/search.gpx"], "cannot write"),
        (["--since", "8/1/27"], "--since is '8/1/27'"),
        (["--since", "2027-01-02", "--until", "2027-01-01"], "is not before"),
        (["--member", "Team 11"], "Team 1"),
    ],
)
def test_invalid_argument_is_named_and_writes_nothing(
    directory, tmp_path, monkeypatch, arguments, expected_error
):
    monkeypatch.chdir(tmp_path)
    result = run_export(directory, *arguments)
    assert result.exit_code == 2 and expected_error in result.output
    assert not list(tmp_path.iterdir())


def test_track_breaks_at_a_gap_and_has_each_logged_fix_once(tmp_path):
    directory = provision_member(tmp_path / "base", "Base", 1)
    fixes = [TrackFix(START_S + 30 * index, 46.5 + index / 1000, 7.8) for index in (0, 1, 2, 3, 20, 21, 22)]
    reports = [
        ("Team 1", last.time_s, create_track_report(Location(last.lat, last.lon), last.time_s, trail))
        for *trail, last in (fixes[:3], fixes[4:6], fixes)
    ]
    add_inbox_messages(directory, [*reports, ("Team 1", START_S + 7200, Location(46.6, 7.8))])

    (track,) = gpxpy.parse(run_export(directory).stdout).tracks
    times_s = [[point.time.timestamp() - START_S for point in part.points] for part in track.segments]
    assert times_s == [[0, 30, 60, 90], [600, 630, 660], [7200]]
    document = json.loads(run_export(directory, "--format", "geojson", "--until", "2020-09-13T12:38Z").stdout)
    assert [len(feature["geometry"]["coordinates"]) for feature in document["features"][1:]] == [4, 2]
