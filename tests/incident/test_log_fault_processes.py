"""Keys, the incident log and the outbox under faults, on real processes and a simulated channel."""

import re
import signal
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from support.process_district import ROSTER, ProcessDistrict
from support.processes import wait_until

from ridgemesh.backbone.serialization import pack_value
from ridgemesh.incident.log_entries import OpaqueEntry
from ridgemesh.node.layout import NodeLayout

pytestmark = pytest.mark.slow

UPGRADE_PATHS = [Path(__file__).parents[2] / name for name in ("CHANGELOG.md", "docs/guide/upgrading.md")]
PAGE_BYTES = 4096


@pytest.fixture
def district(tmp_path, resources):
    return ProcessDistrict(tmp_path, resources)


def get_database_path(district, name):
    return NodeLayout(district.get_directory(name)).database


def test_first_sos_is_readable_without_its_sender_and_survives_a_restart(tmp_path, resources):
    """The first packet of 8669a8f had a key for only six coordinators, and the others had to ask for it."""
    district = ProcessDistrict(
        tmp_path, resources, ROSTER + "".join(f"c{i},coordinator,\n" for i in range(6))
    )
    district.start_nodes("north", "alpha1", "c5")
    district.send_text("alpha1", "c5", "Radio check")
    district.signal_node("c5", signal.SIGSTOP)
    forwarded_count = district.get("north", "/status")["outbound"]["forwarded"]
    district.post("alpha1", "/sos", text="Buried")
    wait_until(lambda: district.get("alpha1", "/outbox")["messages"][0]["pending_reason"] == "awaiting_proof")
    wait_until(lambda: district.get("north", "/status")["outbound"]["forwarded"] > forwarded_count)
    district.kill_nodes("alpha1")
    district.signal_node("c5", signal.SIGCONT)
    wait_until(lambda: district.list_alert_states("c5") == ["open"], timeout_s=60)
    district.kill_nodes("north", "c5")
    district.start_nodes("c5")
    assert [alert["text"] for alert in district.get("c5", "/sos")["alerts"]] == ["Buried"]


def test_entry_that_cannot_be_applied_blocks_no_later_one(district):
    district.start_nodes("day")
    district.kill_nodes("day")
    entry = OpaqueEntry(pack_value([99, "from a later release"]))
    with closing(sqlite3.connect(get_database_path(district, "day"))) as database, database:
        values = entry.compute_key(), int.from_bytes(entry.compute_key()) % 2**63, entry.body
        database.execute("INSERT INTO incident_log (key, digest, body) VALUES (?, ?, ?)", values)
    district.start_nodes("day")
    order = district.post("day", "/outbox", to="alpha1", text="Leave the slope")
    district.start_nodes("night")
    district.wait_for_equal_logs("day", "night")
    district.wait_for_status("night", order, "pending")
    assert district.get("night", "/status")["incident_log"]["rejected_entry_count"] == 1


def test_late_merge_keeps_the_written_order_of_orders(district):
    texts = ["climb to the summit", "do NOT climb"]
    for name, text in zip(("day", "night"), texts, strict=True):
        district.start_nodes(name)
        district.post(name, "/outbox", to="alpha1", text=text)
        district.kill_nodes(name)
    district.start_nodes("day", "night")
    district.wait_for_equal_logs("day", "night")
    for name in "day", "night":
        messages = district.get(name, "/conversations/alpha1")["messages"]
        assert [message["text"] for message in messages] == texts[::-1]


def test_pending_text_on_a_lost_page_is_reported_as_failed(district):
    district.start_nodes("alpha1")
    message = district.post("alpha1", "/outbox", to="command", text="Glove found")
    district.kill_nodes("alpha1")
    path = get_database_path(district, "alpha1")
    with closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA wal_checkpoint")
    data = path.read_bytes()
    offset = data.index(b"Glove found") // PAGE_BYTES * PAGE_BYTES
    path.write_bytes(data[:offset] + bytes(PAGE_BYTES) + data[offset + PAGE_BYTES :])
    district.start_nodes("alpha1")
    failures = district.get("alpha1", "/outbox?status=failed")["messages"]
    assert [failure["message_id"] for failure in failures] == [message["message_id"]]
    assert district.get("alpha1", "/status")["messages"]["lost_outbox_messages"] == 1


def test_callout_after_a_revocation_among_600_handhelds_is_shown_within_three_minutes(tmp_path, resources):
    roster = "call sign,role,team\nnorth,gateway,\nday,coordinator,\n"
    district = ProcessDistrict(tmp_path, resources, roster + "".join(f"h{i},handheld,\n" for i in range(600)))
    lost, *running = (f"h{index}" for index in range(11))
    district.start_nodes("north", "day", lost, *running)
    for name in lost, *running:
        district.post(name, "/outbox", to="day", text="Radio check")
    wait_until(lambda: len(district.list_texts("day")) == 11, timeout_s=300)
    district.run_command("district", "revoke", district.directory, lost)
    district.run_command("publish", district.directory / "district.update", node="day")
    wait_until(lambda: district.get("day", "/status")["membership"]["key_epoch"])
    district.post("day", "/groups", text="Muster", is_callout=True, is_to_everyone=True)
    wait_until(lambda: all(district.list_texts(name) == ["Muster"] for name in running), timeout_s=180)
    assert district.list_texts(lost) == []


def test_changelog_names_the_changes_that_programs_and_old_settings_meet(district):
    changelog = " ".join(word for path in UPGRADE_PATHS for word in path.read_text().split())
    district.start_nodes("north", "alpha1", "day", "night")
    assert len(district.post("alpha1", "/sos")["deliveries"]) == 1
    assert re.search(r"`deliveries`[^.]*one row", changelog)

    location = {"lat": 46.5, "lon": 7.5}
    point = district.post("alpha1", "/outbox", to="command", location=location)
    district.wait_for_status("alpha1", point, "delivered")
    assert "text" not in district.get("day", "/conversations/alpha1")["messages"][0]
    assert re.search(r"conversation[^.]*no `text`", changelog)

    report = district.post("alpha1", "/outbox", to="day", location=location, fix_time_s=point["created_at_s"])
    district.wait_for_status("alpha1", report, "delivered")
    district.wait_for_equal_logs("day", "night")
    assert [len(district.get(name, "/positions")["positions"]) for name in ("day", "night")] == [1, 0]
    assert re.search(r"If `report_to` names one coordinator[^.]*other coordinators", changelog)
