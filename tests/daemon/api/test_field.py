"""The routes and commands for markers, answers and teams, against two coordinators as real processes."""

import json
import re
import socket
import time
from contextlib import closing
from xml.etree.ElementTree import fromstring

import gpxpy
import pytest
from support.api import invoke_command, send_request
from support.inboxes import add_inbox_messages
from support.processes import (
    TIMEOUT_S,
    create_identity,
    provision_member,
    reserve_port,
    start_command,
    wait_until,
)

from ridgemesh.daemon.client import NodeClient
from ridgemesh.messaging.model import Location, Marker, MarkerKind, Notice, NoticeKind
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.versioned import merge_record
from ridgemesh.messaging.versioned.core import WRITER_BYTES, VersionedRecord
from ridgemesh.messaging.versioned.kinds import MemberField, RecordKind, TeamField
from ridgemesh.node.layout import NodeLayout

SUMMIT = {"lat": 46.55832, "lon": 7.83521}


@pytest.mark.slow
def test_marker_reaches_the_list_the_conversation_and_the_export_of_both_ends(directories):
    base, air_desk = directories["Base"], directories["Air Desk"]
    assert "no fix from the last 60 s" in invoke_command(air_desk, "marker", "send", "clue").output
    invoke_command(
        air_desk, "marker", "send", "HAZARD", "Loose", "<cornice>", "--location", "32T MS 10719 56742"
    )
    (marker,) = wait_until(NodeClient(base).list_markers)
    assert (
        f"hazard {marker['marker_id']} from Air Desk  46.5583"
        in invoke_command(air_desk, "marker", "list").stdout
    )
    assert "altitude" not in invoke_command(air_desk, "marker", "list").stdout  # 0 means unknown.
    assert "[hazard]  Loose <cornice>" in invoke_command(base, "conversations", "Air Desk").stdout
    for directory in base, air_desk:
        assert NodeClient(directory).list_positions() == []
        (waypoint,) = gpxpy.parse(invoke_command(directory, "export").stdout).waypoints
        assert (waypoint.name, waypoint.type, waypoint.description) == (
            "HAZARD Air Desk",
            "hazard",
            "Loose <cornice>",
        )
    assert "[marker removed]" in invoke_command(base, "marker", "remove", marker["marker_id"]).stdout
    wait_until(lambda: not NodeClient(air_desk).list_markers())


def test_repeated_marker_at_the_own_position_stays_where_it_was(directories):
    client, messages = NodeClient(directories["Air Desk"]), []
    for lat in 46.5, 46.6:
        client.send_message({"to": "Base", "location": {"lat": lat, "lon": 7}, "fix_time_s": time.time()})
        messages.append(client.send_marker({"kind": "clue", "idempotency_key": "glove"}))
    assert len({message["message_id"] for message in messages}) == 1
    assert messages[1]["location"]["lat"] == 46.5


def test_outsider_gets_a_marker_as_a_text(directories):
    request = {"to": "ab" * 16, "kind": "waypoint", "location": SUMMIT, "text": "Landing site"}
    message = NodeClient(directories["Base"]).send_marker(request)
    assert message["text"] == "Waypoint: 46.55832, 7.83521\nLanding site"


@pytest.mark.slow
def test_callout_is_answered_and_counted_by_commands(directories):
    base, air_desk = directories["Base"], directories["Air Desk"]
    request = {"is_to_everyone": True, "is_callout": True, "text": "Muster"}
    notice_id = NodeClient(base).send_group_message(request)["notice_id"]
    wait_until(lambda: notice_id in invoke_command(air_desk, "group", "received").stdout)
    for option, expected_text in (
        (["--coming", "30"], "1 coming, 0 not available"),
        (["--unavailable"], "0 coming, 1 not available"),
    ):
        assert "your answer" in invoke_command(air_desk, "group", "answer", notice_id, *option).stdout
        wait_until(lambda text=expected_text: text in invoke_command(base, "group", "list").stdout)
    assert "Air Desk: not available" in invoke_command(base, "group", "show", notice_id).stdout
    wait_until(
        lambda: "Air Desk: not available" in invoke_command(air_desk, "group", "show", notice_id).stdout
    )
    assert "[call-out answer]  Coming in 30 min" in invoke_command(base, "inbox").stdout
    assert send_request(air_desk, "GET", "/urgent")[1] == {"messages": []}


@pytest.mark.slow
def test_team_is_formed_changed_and_disbanded_by_commands(directories):
    base, air_desk = directories["Base"], directories["Air Desk"]
    output = invoke_command(base, "team", "set", " Hasty  A ", "team-1", "--assignment", "Sweep").stdout
    assert re.search("assignment: Sweep\n  Team 1: .*, never heard, assignment pending", output)
    wait_until(lambda: "Hasty A" in invoke_command(air_desk, "team", "list").stdout)
    invoke_command(air_desk, "team", "set", "hasty-a", "--add", "Team 1", "--assignment", "Return")
    wait_until(lambda: "Return" in invoke_command(base, "team", "list", "HASTY A").stdout)
    assert NodeClient(base).send_group_message({"team": "hasty a", "text": "Check"})["member_count"] == 1
    invoke_command(base, "team", "disband", "hasty a")
    assert [(team["name"], team["assignment"]) for team in NodeClient(base).list_teams()] == [
        ("Team 1", None)
    ]


@pytest.mark.parametrize(
    ("path", "body", "expected_text"),
    [
        ("/markers", {"kind": "cairn", "location": SUMMIT}, "expected one of clue"),
        ("/markers", {"kind": "clue", "location": SUMMIT, "text": "x" * 5000}, "exceeding"),
        ("/received-groups/00/answer", {"is_coming": True}, "arrival_delay_s"),
        ("/received-groups/00/answer", {"is_coming": False}, "no received group message"),
        ("/teams", {"name": " ", "members": ["Team 1"]}, "blank"),
        ("/teams", {"name": "x" * 49, "members": ["Team 1"]}, "48 bytes"),
        ("/teams", {"name": "New"}, "0 members"),
        ("/teams", {"name": "New", "members": ["Air Desk"]}, "not a handheld"),
        ("/teams", {"name": "New", "members": ["Team 1"], "assignment": "x" * 1001}, "exceeding 1000"),
        ("/teams/disband", {"name": "New"}, "not a team of the day"),
    ],
)
def test_invalid_request_is_refused(directories, path, body, expected_text):
    status, response = send_request(directories["Base"], "POST", path, json.dumps(body))
    assert status in (400, 404) and expected_text in response["error"]


def test_cot_feed_carries_a_marker_and_no_position(tmp_path):
    with socket.socket(type=socket.SOCK_DGRAM) as server, reserve_port() as hub_port:
        server.bind(("127.0.0.1", 0))
        server.settimeout(TIMEOUT_S)
        url = f"udp://127.0.0.1:{server.getsockname()[1]}"
        directory = provision_member(tmp_path / "base", "Base", hub_port, cot=url)
        add_inbox_messages(
            directory, [("Team 1", time.time(), Marker(MarkerKind.CLUE, Location(3, 4), "Glove"))]
        )
        with start_command("run", directory):
            event = fromstring(server.recv(65_536))
    assert (event.get("type"), event.find("point").get("lon")) == ("b-m-p-s-m", "4.000000")
    assert event.get("how") == "h-e"  # Its coordinates were typed.
    assert event.find("detail/contact").get("callsign") == "Clue (Team 1)"
    assert event.findtext("detail/remarks").startswith("Glove")


def test_removed_marker_cannot_be_resent(directories):
    client = NodeClient(directories["Base"])
    request = {"to": "Team 1", "kind": "hazard", "location": SUMMIT, "text": "Withdrawn", "expiry_s": 1}
    message = client.wait_for_outcome(client.send_marker(request))
    (marker,) = (marker for marker in client.list_markers() if marker["text"] == "Withdrawn")
    invoke_command(directories["Base"], "marker", "remove", marker["marker_id"])
    status, body = send_request(directories["Base"], "POST", f"/outbox/{message['message_id']}/resend", "{}")
    assert (message["status"], status) == ("failed", 400) and "was removed" in body["error"]


@pytest.fixture
def unused_port():
    with reserve_port() as port:
        yield port


@pytest.mark.slow
def test_commands_show_conflicting_orders_and_what_is_open_when_an_incident_closes(tmp_path, unused_port):
    directory, member = (
        provision_member(tmp_path / "base", "Base", unused_port),
        create_identity("Team 1").address,
    )
    add_inbox_messages(directory, [(member, time.time() - 7200, Notice(NoticeKind.SOS, b"notice"))])
    with closing(open_database(NodeLayout(directory).database)) as database:
        for sequence, author, name, text in (1, "Air Desk", "Dogs", "Stop"), (2, "Base", "Hasty", "Descend"):
            writer = create_identity(author).address[:WRITER_BYTES]
            for record in (
                VersionedRecord(RecordKind.MEMBER, member).write(MemberField.TEAM, name, writer, sequence),
                VersionedRecord(RecordKind.TEAM, b"Hasty").write(
                    TeamField.ASSIGNMENT, text, writer, sequence
                ),
            ):
                merge_record(MessageStore(database), record)
    with start_command("run", directory):
        wait_until(NodeClient(directory).is_running)
        output = invoke_command(directory, "team", "list").stdout
        assert "assignment: Descend\n  CONFLICT, Air Desk concurrently assigned: Stop" in output
        assert "assignment outdated, CONFLICT with Dogs" in output
        invoke_command(directory, "incident", "open", "Search")
        warnings = invoke_command(directory, "incident", "close").stderr.splitlines()
    assert warnings == ["Warning: the SOS of Team 1 is still open.", "Warning: Hasty is overdue."]
