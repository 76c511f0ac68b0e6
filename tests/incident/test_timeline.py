"""Incidents, their timelines and their archives."""

import csv
import json
import time
from contextlib import ExitStack, closing
from http.client import HTTPConnection

import gpxpy
import pytest
from support.api import invoke_command, send_request
from support.coordinators import create_position_entries, provision_coordinators, wait_for_equal_logs
from support.processes import wait_until
from support.simulation import create_simulation

from ridgemesh.core.errors import InputError
from ridgemesh.incident.archive import remove_positions
from ridgemesh.incident.callouts import answer_callout
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.incidents import close_incident, open_incident, resolve_incident
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.timeline import Timeline
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, Marker, MarkerKind, get_notice
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.incidents import list_incidents
from ridgemesh.messaging.store.positions import list_track
from ridgemesh.node.layout import read_api_token
from ridgemesh.testbed.sim.host import create_memory_database

TEXT = '=cmd() Süd <b>"ridge"</b>,\nsecond line'


@pytest.fixture
def simulation():
    return create_simulation(coordinator_count=2, backbone={"announces_per_s": 0.1})


def get_context(node):
    return node.node.messenger.context


def run_step(simulation, node, method, *arguments, **options):
    result = method(*arguments, node.host.now_s, **options)
    node.host.schedule_timer()
    simulation.advance_time(40)
    return result


def send_message(simulation, node, recipient, content, **options):
    return run_step(simulation, node, node.node.messenger.send_message, recipient, content, **options)


def list_events(node, **filters):
    timeline = Timeline(
        node.host.database,
        resolve_incident(node.store, None),
        get_context(node).roster,
        node.address,
        **filters,
    )
    return [(e.kind, e.sender, e.recipient, e.text, e.delivery) for e in timeline.generate_events()]


def test_resent_text_for_command_stays_in_the_incident_of_its_original(simulation):
    day, night = simulation.coordinators
    simulation.crash_node(night)
    message = send_message(simulation, day, COMMAND_RECIPIENT, "Handover", expiry_s=2)
    simulation.restart_node(night)
    simulation.advance_time(120)
    open_incident(day.node.messenger, "Lost hiker")
    run_step(
        simulation, day, resend_message, day.node.messenger, day.store.get_outbox_message(message.message_id)
    )
    assert list_events(day) == list_events(night)


def test_every_coordinator_has_the_same_timeline_with_each_event_once(simulation):
    (day, night), handheld = simulation.coordinators, simulation.handhelds[0]
    send_message(simulation, handheld, COMMAND_RECIPIENT, "before")
    incident = open_incident(day.node.messenger, " Lost  hiker ")
    assert open_incident(day.node.messenger, "LOST HIKER") == incident
    run_step(
        simulation, day, GroupService(day.node.messenger).send_group_message, None, "Muster", is_callout=True
    )
    send_message(simulation, handheld, COMMAND_RECIPIENT, Location(46, 7))
    send_message(
        simulation, handheld, COMMAND_RECIPIENT, Marker(MarkerKind.CLUE, Location(46, 8), "Glove, Süd")
    )
    send_message(simulation, handheld, day.address, "confidential")
    alert = run_step(simulation, handheld, SosService(handheld.node.messenger).send_alert, None, text="Fall")
    run_step(
        simulation,
        night,
        SosService(night.node.messenger).acknowledge_alert,
        get_notice(alert.message).notice_id,
    )
    send_message(simulation, night, handheld.address, "Stay", is_private=False)
    close_incident(night.node.messenger, resolve_incident(night.store, "lost hiker"))
    night.host.schedule_timer()
    simulation.advance_time(5)
    send_message(simulation, handheld, COMMAND_RECIPIENT, "after")

    expected = [
        ("opened", "coordinator0", "", "Lost hiker", ""),
        ("callout", "coordinator0", "everyone", "Muster", "3 of 3 delivered"),
        ("clue", "handheld0", "command", "Glove, Süd", ""),
        ("sos", "handheld0", "command", "Fall", ""),
        ("sos_ack", "coordinator1", "handheld0", "", "delivered"),
        ("message", "coordinator1", "handheld0", "Stay", "delivered"),
        ("closed", "coordinator1", "", "Lost hiker", ""),
    ]
    assert list_events(day) == list_events(night) == list_events(night, has_private=True) == expected
    assert list_events(day, search="sud HANDHELD0") == [expected[2]]
    extra_events = set(list_events(day, has_positions=True, has_private=True)) - set(expected)
    assert {(kind, text) for kind, _, _, text, _ in extra_events} == {
        ("position", ""),
        ("message", "confidential"),
    }
    with pytest.raises(InputError, match="only a coordinator"):
        open_incident(handheld.node.messenger, "Mine")


def test_closures_on_both_sides_of_a_partition_converge_on_the_later(simulation):
    day, night = simulation.coordinators
    incident = open_incident(day.node.messenger, "Search")
    for node, absent in (night, day), (day, night):
        simulation.crash_node(absent)
        simulation.advance_time(10)
        if node.node is None:
            simulation.restart_node(node)
        closed = close_incident(node.node.messenger, incident)
    simulation.restart_node(night)
    simulation.advance_time(30)
    assert list_incidents(day.store) == list_incidents(night.store) == [closed]


def test_archived_position_is_proven_and_not_shown_again_and_other_incidents_keep_theirs(simulation):
    (day, night), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(night)
    incident = open_incident(day.node.messenger, "First")
    simulation.advance_time(5)
    message = handheld.node.messenger.send_message(COMMAND_RECIPIENT, Location(1, 1), handheld.host.now_s)
    old_database = create_memory_database()
    handheld.host.database.backup(old_database)
    handheld.host.schedule_timer()
    simulation.advance_time(40)
    open_incident(day.node.messenger, "Second")
    for lat in 2, 3:
        send_message(simulation, handheld, COMMAND_RECIPIENT, Location(lat, 1))
    incident = close_incident(day.node.messenger, incident)
    assert remove_positions(day.host.database, incident, day.host.get_utc_s()) == 1

    simulation.crash_node(handheld)
    handheld.host.database = old_database
    simulation.restart_node(handheld)
    assert handheld.get_status(message.message_id) == "pending"
    simulation.wait_until(lambda: handheld.get_status(message.message_id) == "delivered", 600)
    assert [position.location.lat for position in list_track(day.store, handheld.address)] == [2, 3]


def download_file(node, path):
    with closing(HTTPConnection("127.0.0.1", int(node.layout.api_port.read_text()))) as connection:
        connection.request(
            "GET", f"/api/v1{path}", headers={"Authorization": f"Bearer {read_api_token(node.layout)}"}
        )
        return connection.getresponse().read()


@pytest.mark.slow
def test_commands_export_and_archive_an_incident_and_the_logs_still_converge(tmp_path):
    def run_incident(node, *arguments, expected_status=0):
        result = invoke_command(node.layout.directory, "incident", *map(str, arguments))
        assert result.exit_code == expected_status, result.output
        return result.output

    with ExitStack() as resources:
        (first, second, added), senders = provision_coordinators(tmp_path, resources, 3, 20)
        utc_s = int(time.time())
        first.add_entries(create_position_entries(senders, range(utc_s - 60_000, utc_s, 600)))
        first.start_node()
        second.start_node()
        assert "not between" in run_incident(first, "open", "Search", "--at", "2200-01-01", expected_status=2)
        incident_id = run_incident(first, "open", "Lost", "<hiker>", "--at", "2020-01-01").split()[0]
        first.client.send_message({"to": "handheld0", "text": TEXT, "is_private": False})
        wait_for_equal_logs([first, second])
        wait_until(lambda: second.client.list_timeline_events(incident_id, search="sud"))
        path = f"/incidents/{incident_id}/timeline?has_positions=1&offset=1&limit=1"
        _, page = send_request(second.layout.directory, "GET", path)
        assert (page["event_count"], [event["kind"] for event in page["events"]]) == (2002, ["position"])
        for format_name in "csv", "html":
            run_incident(second, "timeline", "-o", path := tmp_path / f"record.{format_name}")
            assert (
                download_file(second, f"/incidents/{incident_id}/timeline/{format_name}") == path.read_bytes()
            )
        run_incident(second, "close")
        wait_until(lambda: first.client.list_incidents()[0]["closed_by"] == "coordinator1")
        archive_arguments = "archive", incident_id, tmp_path / "archive"
        assert "already running" in run_incident(first, *archive_arguments, expected_status=2)
        positions = first.client.list_positions()
        first.process.terminate()
        first.process.wait()

        assert "Lost &lt;hiker&gt;" in (html := run_incident(first, "timeline", "--format", "html"))
        assert "<b>" not in html and "pending" in html
        assert [e["text"] for e in json.loads(run_incident(first, "timeline", "--search=cmd", "--json"))] == [
            TEXT
        ]
        size_bytes = first.layout.database.stat().st_size
        assert run_incident(first, *archive_arguments).endswith(": 1980\n")
        assert first.layout.database.stat().st_size < size_bytes / 2
        output = run_incident(first, "archive", incident_id, tmp_path / "second")
        assert "without the position reports" in output and (tmp_path / "second/timeline.csv").exists()
        with (tmp_path / "archive/timeline.csv").open(encoding="utf-8-sig", newline="") as file:
            rows = list(csv.DictReader(file))
        assert len(rows) == 2003 and rows[-2]["text"] == f"'{TEXT}"
        assert gpxpy.parse((tmp_path / "archive/tracks.gpx").read_text()).get_track_points_no() == 2000

        second.kill_node()
        first.start_node()
        added.start_node()
        wait_for_equal_logs([first, added])
        second.start_node()
        wait_for_equal_logs([first, second, added])
        for node, track_length in (first, 1), (second, 100), (added, 1):
            assert len(node.client.list_track("handheld0")) == track_length
            assert node.client.list_positions() == positions
            assert node.get_log_status()["rejected_entry_count"] == 0


def test_answer_names_its_callout_and_the_search_finds_a_callout_and_a_coordinate(simulation):
    day, handheld = simulation.coordinators[0], simulation.handhelds[0]
    open_incident(day.node.messenger, "Lost hiker")
    run_step(
        simulation, day, GroupService(day.node.messenger).send_group_message, None, "Muster", is_callout=True
    )
    run_step(
        simulation, handheld, answer_callout, handheld.node.messenger, handheld.store.list_inbox()[0], 900
    )
    send_message(
        simulation, handheld, COMMAND_RECIPIENT, Marker(MarkerKind.CLUE, Location(46.55832, 7.83521), "Hat")
    )
    for search, expected_text in (
        ("call-out", "Muster"),
        ("coming muster", "Coming in 15 minutes"),
        ("32T MS 10719 56742", "Hat"),
        ("46.55832, 7.83521", "Hat"),
    ):
        assert [event[3] for event in list_events(day, search=search)] == [expected_text]


def test_start_of_an_incident_is_neither_dropped_nor_in_the_future(simulation):
    messenger, utc_s = simulation.coordinators[0].node.messenger, simulation.coordinators[0].host.get_utc_s()
    assert open_incident(messenger, "Hiker", utc_s - 60) == open_incident(messenger, "Hiker", utc_s - 60)
    with pytest.raises(InputError, match="already open"):
        open_incident(messenger, "Hiker", utc_s - 600)
    with pytest.raises(InputError, match=r"^that time is in the future"):
        open_incident(messenger, "Climber", utc_s + 600)
