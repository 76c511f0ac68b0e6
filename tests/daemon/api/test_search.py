"""The commands for a search, against a coordinator as a real process."""

import json
import re
import time
from contextlib import closing
from datetime import datetime
from itertools import product
from pathlib import Path
from random import Random

import pytest
from support.api import invoke_command, send_request
from support.inboxes import add_inbox_messages
from support.processes import create_identity, provision_member, wait_until
from support.search import create_photo, create_segment

from ridgemesh.backbone.serialization import pack_value
from ridgemesh.daemon.schema import REQUEST_BODY_BYTES_MAX
from ridgemesh.daemon.search_client import SearchClient
from ridgemesh.incident.search.geometry import encode_geometry
from ridgemesh.messaging.model import Location, Marker, MarkerKind, PayloadType, TypedPayload
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.versioned import merge_record
from ridgemesh.messaging.track_report import TrackFix, create_track_report
from ridgemesh.messaging.versioned.codec import encode_records
from ridgemesh.messaging.versioned.core import Value, VersionedRecord
from ridgemesh.messaging.versioned.kinds import PersonField, RecordKind
from ridgemesh.node.layout import NodeLayout

pytestmark = pytest.mark.slow

MARKUP = "<script>&"


@pytest.fixture
def base(tmp_path, start_node, create_listener):
    directory = provision_member(tmp_path / "base", "Base", create_listener().getsockname()[1])
    start_node(directory)
    return directory


def run_command(directory, *arguments):
    result = invoke_command(directory, *map(str, arguments))
    assert result.exit_code == 0, result.output
    return result.output


def test_large_file_is_imported_assigned_and_exported(base, tmp_path):
    path = tmp_path / "segments.kml"
    path.write_bytes(
        (Path(__file__).parents[1] / "feeds/shape_files/earth.kml").read_bytes()
        + b" " * 3 * REQUEST_BODY_BYTES_MAX
    )
    assert "Tracks left out: 1" in run_command(base, "segment", "import", path)
    assert "not in the roster" in invoke_command(base, "segment", "set", "aa 101", "--team", "Team 2").output
    assert "team Team 1, 1 pending" in run_command(
        base, "segment", "set", "aa 101", "--team", "team-1", "--width", 30
    )
    run_command(base, "segment", "import", path)
    run_command(base, "segment", "remove", "lkp")
    assert re.search(
        r"AA 101  segment .* ha, 0% swept at 30 m since .*Team 1", run_command(base, "segment", "list")
    )
    run_command(base, "segment", "export", "-o", tmp_path / "out.json")
    features = json.loads((tmp_path / "out.json").read_text())["features"]
    assert [feature["properties"]["team"] for feature in features] == ["Team 1", None]


def test_cursor_returns_only_the_tracks_and_positions_that_have_changed(base):
    def add_report(time_s):
        report = create_track_report(Location(46.501, 7.8), time_s, [TrackFix(time_s - 30, 46.5, 7.8)])
        add_inbox_messages(base, [("Team 1", time_s, report)], is_to_command=True)

    hour_s = int(time.time()) // 3600 * 3600 - 7200
    add_report(hour_s + 1000)
    first, row_id = (
        send_request(base, "GET", "/tracks")[1],
        send_request(base, "GET", "/positions?after_row_id=0")[1]["last_row_id"],
    )
    assert [(track["start_s"], track["lines"]) for track in first["tracks"]] == [
        (hour_s, [[[4650000, 100], [780001, -1]]])
    ]
    assert send_request(base, "GET", f"/tracks?cursor={first['cursor']}")[1]["tracks"] == []
    assert send_request(base, "GET", f"/positions?after_row_id={row_id}")[1]["positions"] == []
    add_report(hour_s + 4600)
    assert [
        t["start_s"] for t in send_request(base, "GET", f"/tracks?cursor={first['cursor']}")[1]["tracks"]
    ] == [hour_s + 3600]
    assert len(send_request(base, "GET", f"/positions?after_row_id={row_id}")[1]["positions"]) == 1
    track = send_request(base, "GET", "/positions/Team%201")[1]["positions"]
    assert [position.get("is_after_gap") for position in track] == [None, None, True, None]


def test_swept_share_counts_the_whole_open_incident(base):
    start_s = int(time.time()) - 4 * 86_400
    *trail, last = (TrackFix(start_s + 30 * index, 46.5, 7.8 + 4e-4 * index) for index in range(11))
    report = create_track_report(Location(*last[1:]), last.time_s, trail)
    add_inbox_messages(base, [("Team 1", last.time_s, report)], is_to_command=True)
    geometry = {"type": "LineString", "coordinates": [[7.8, 46.5], [7.808, 46.5]]}
    SearchClient(base).post_resource("/shapes", name="Trail", geometry=geometry)
    assert " 0% swept" in run_command(base, "segment", "list")
    run_command(base, "incident", "open", "Hiker", "--at", datetime.fromtimestamp(start_s - 60))
    assert re.search(" 5[012]% swept", run_command(base, "segment", "list"))


def test_roll_call_does_not_count_for_a_later_user_of_the_radio(base):
    run_command(base, "person", "sign-in", "Team 1", "Person1")
    run_command(base, "person", "roll-call")
    assert "roll call: not reached" in run_command(base, "person", "set", "deployed", "Team 1")
    run_command(base, "person", "set", "signed-out", "Team 1")
    assert "roll call" not in run_command(base, "person", "sign-in", "Team 1", "Person2")
    run_command(base, "person", "roll-call")
    assert "roll call: not reached" in run_command(base, "person", "list")
    output = run_command(base, "person", "sign-in", "Team 1", "Person3")
    assert "roll call" not in output and "replaces 'Person2'" in output


def test_forms_of_an_earlier_period_have_its_segments_and_self_reported_statuses(base):
    client, geometry = SearchClient(base), create_segment("", Random(1)).geometry.format_geojson()
    run_command(base, "incident", "open", "Hiker", "--at", "2020-01-01")
    run_command(base, "person", "sign-in", "Team 1", "Person1")
    client.post_resource("/shapes", name="AA 101", geometry=geometry, team="Team 1", note="Cliff", width_m=15)
    deployment = Value(((bytes(6), 1),), 8 * int(time.time()) + 2)
    records = encode_records([VersionedRecord(RecordKind.PERSON, b"", {PersonField.STATUS: (deployment,)})])
    add_inbox_messages(
        base, [("Team 1", time.time(), TypedPayload(PayloadType.RECORDS, records))], is_to_command=True
    )
    boundary_s = int(time.time()) + 1
    wait_until(lambda: time.time() > boundary_s)
    run_command(base, "segment", "remove", "AA 101")
    client.post_resource("/shapes", name="AB 102", geometry=geometry, team="Team 1")

    sheets, _, log = client.get_document("/forms/204", until_s=boundary_s).partition("given in this period")
    assert "AA 101 (sweep width 15 m): Cliff" in sheets and "Person1" in sheets
    assert "Team 1 gets AA 101" in log and "AB 102" not in sheets + log
    assert "Person1 (Team 1): deployed" in client.get_document("/forms/214")
    assert "Not signed out (deployed)" in client.get_document("/forms/211")


def test_forms_have_the_people_orders_clues_and_voice_traffic_of_their_period_as_text(base, tmp_path):
    run_command(base, "incident", "open", "Hiker", "--at", "2020-01-01")
    run_command(base, "person", "sign-in", "team 1", f"Person1 {MARKUP}", "--contact", "555 0100")
    run_command(base, "team", "set", "Hasty", "Team 1", "--assignment", f"Sweep {MARKUP}")
    assert "deployed since" in run_command(base, "person", "set", "deployed", "--team", "hasty")
    run_command(base, "record", "voice", "Helicopter", f"Lifting {MARKUP}")
    run_command(base, "record", "voice", "Helicopter", "Earlier", "--at", "2020-01-02 08:00")
    clue = Marker(MarkerKind.CLUE, Location(46.5, 7.8), f"Glove {MARKUP}")
    add_inbox_messages(base, [("Team 1", time.time(), clue)], is_to_command=True)
    (photo_path := tmp_path / "photo.jpg").write_bytes(create_photo())
    assert "Clue 1, ruled out" in run_command(
        base, "clue", "set", 1, "--status", "ruled-out", "--photo", photo_path
    )
    run_command(base, "clue", "photo", 1, tmp_path / "clue.webp")
    assert 0 < (tmp_path / "clue.webp").stat().st_size <= 3000

    expected_words = {"204": "Sweep", "211": "Person1", "214": "Glove", "309": "Lifting", "clues": "Glove"}
    for name, word in expected_words.items():
        page = run_command(base, "record", "form", name, "--since", "2020-01-03")
        assert f"{word} &lt;script&gt;&amp;" in page and MARKUP not in page and "Earlier" not in page
        assert word not in run_command(base, "record", "form", name, "--until", "2020-01-03")
    assert "Earlier" in run_command(base, "record", "form", "309")
    assert f"not signed out: Person1 {MARKUP}" in run_command(base, "incident", "close")


@pytest.mark.parametrize(
    ("path", "body", "expected_error"),
    [
        ("/people", {"members": ["Team 1"], "status": "deployed"}, "give the person's name"),
        ("/people", {"members": ["Air Desk"], "name": "Person1"}, "not a handheld"),
        ("/shapes", {"name": "A", "geometry": {"type": "Polygon", "coordinates": 3}}, "cannot be saved"),
        ("/shapes", {"name": "\n", "geometry": {"type": "Point", "coordinates": [7, 46]}}, "printable"),
        ("/shapes/import", {"upload_id": "absent"}, "no upload"),
        ("/uploads/a/5", {}, "has 0 bytes"),
        ("/uploads/a/16777216", {}, "16 MiB"),
        ("/briefing", {"text": "x" * 1001}, "1001 bytes"),
        ("/voice-log", {"sender": "A", "text": "B", "time_s": 1e12}, "in the past"),
    ],
)
def test_invalid_request_is_refused_with_its_cause(directories, path, body, expected_error):
    status, response = send_request(directories["Base"], "POST", path, json.dumps(body))
    assert status in (400, 404) and expected_error in response["error"]


def draw_data(random):
    """Return the data of a field, of any type. Bytes are often a list or an outline."""
    numbers = -1, 0, 3, 2**40, 2**63 - 1
    texts = "", "Team 1", "segment", "hazard", "ruled_out", "\0" + "x" * 300
    items = [random.choice([*numbers, *texts, None, 1e300, [], b"\xff"]) for _ in range(random.randint(0, 7))]
    outline = encode_geometry(create_segment("", random).geometry)
    blobs = pack_value(items), outline, outline[: random.randint(0, 40)], random.randbytes(12)
    return random.choice(random.choice([numbers, texts, blobs, blobs, [None]]))


@pytest.mark.parametrize("call_sign", ["Base", "Team 1"])
def test_records_with_unexpected_values_break_no_screen(tmp_path, start_node, create_listener, call_sign):
    directory = provision_member(tmp_path / "node", call_sign, create_listener().getsockname()[1])
    start_node(directory)
    paths = ["/shapes", "/briefing", "/clues", "/teams", "/shapes/export/kml"]
    if call_sign == "Base":
        run_command(directory, "incident", "open", "Hiker", "--at", "2020-01-01")
        clue = Marker(MarkerKind.CLUE, Location(46.5, 7.8), "Glove")
        add_inbox_messages(directory, [("Team 1", time.time(), clue)], is_to_command=True)
        paths += "/coverage", "/people", "/voice-log"
        paths += (f"/forms/{name}" for name in (204, 211, 214, 309, "clues"))
    else:
        paths += "/own-status", "/team-view"
    clues = send_request(directory, "GET", "/clues")[1]["clues"]
    keys = [b"", b"A", b"\xff", create_identity("Team 1").address]
    keys += (bytes.fromhex(clue["marker_id"]) for clue in clues)
    keys += (short_address.to_bytes(2) for short_address in range(1, 8))
    random, kinds = Random(1), range(RecordKind.SHAPE, RecordKind.PHOTO + 1)
    with closing(open_database(NodeLayout(directory).database)) as database:
        store = MessageStore(database)
        for sequence in range(1, 40):
            with store.open_transaction():
                for kind, key in product(kinds, keys):
                    fields = {i: (Value(((bytes(6), sequence),), draw_data(random)),) for i in range(5)}
                    merge_record(store, VersionedRecord(kind, key, fields))
            client = SearchClient(directory)
            for path in paths:
                client.get_document(path)
