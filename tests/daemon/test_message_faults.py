"""Wrong clocks, a damaged database, late arrivals and points of interest, on real processes."""

import json
import re
import resource
import signal
import sys
import time
from contextlib import ExitStack, closing

import pytest
from support.api import invoke_command
from support.commands import run_hub
from support.inboxes import add_inbox_messages
from support.processes import (
    RUN_WITH_CLOCK_ERROR,
    create_identity,
    provision_member,
    run_command,
    start_process,
    wait_until,
)

from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.client import NodeClient
from ridgemesh.messaging.model import Location
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.quota import MEMBER_RESERVE_BYTES
from ridgemesh.node.config import NodeConfig, TcpAddress
from ridgemesh.node.directory import provision_node
from ridgemesh.node.layout import NodeLayout


class Coordinator:
    def __init__(self, directory, resources):
        self.directory, self.client, self._resources = directory, NodeClient(directory), resources

    def start_node(self, clock_error_s=0):
        command = [sys.executable, "-c", RUN_WITH_CLOCK_ERROR, clock_error_s, "run", self.directory]
        self._process = self._resources.enter_context(start_process(command))
        wait_until(self.client.is_running)
        wait_until(lambda: self.client.get_status()["daemon"]["is_hub_connected"])

    def kill_node(self):
        self._process.send_signal(signal.SIGKILL)
        self._process.wait()

    def run_command(self, *arguments):
        result = invoke_command(self.directory, *arguments)
        assert result.exit_code == 0, result.output
        return result.stdout

    def list_markers(self):
        return {
            position["call_sign"]: position["location"]["lat"] for position in self.client.list_positions()
        }


@pytest.fixture
def nodes(tmp_path, hub_port):
    with ExitStack() as resources:
        names = "Air Desk", "Base"
        yield [Coordinator(provision_member(tmp_path / name, name, hub_port), resources) for name in names]


@pytest.fixture
def hub_port():
    """A hub for each test, because a hub remembers the announce times of an earlier test's wrong clock."""
    with run_hub() as address:
        yield int(address.rpartition(":")[2])


@pytest.mark.slow
def test_sos_survives_a_restart_with_the_clock_a_day_ahead_and_a_short_expiry_still_ends(nodes):
    sender, recipient = nodes
    sender.start_node()
    notice_id = sender.client.send_sos({"to": ["Base"]})["notice_id"]
    message_id = sender.client.send_message({"to": "Base", "text": "Now", "expiry_s": 1})["message_id"]
    sender.kill_node()
    sender.start_node(86_400)
    wait_until(lambda: sender.client.get_outbox_message(message_id)["status"] == "failed")
    assert sender.client.get_sos(notice_id)["deliveries"][0]["status"] == "pending"
    sender.kill_node()
    recipient.start_node()
    sender.start_node(86_400)
    wait_until(lambda: sender.client.get_sos(notice_id)["deliveries"][0]["proven_by"] == "Base")


@pytest.mark.slow
def test_recipient_with_a_slow_clock_shows_the_newest_fix_of_a_backlog(nodes):
    sender, recipient = nodes
    recipient.start_node(-3600)
    sender.start_node()
    for lat in 5, 0, 1, 2, 3, 4:
        fix = {"location": {"lat": lat, "lon": 7}, "fix_time_s": time.time() - (5 - lat) * 600}
        sender.client.send_message({"to": "Base", **fix})
    wait_until(lambda: len(recipient.client.list_inbox()) == 6)
    assert recipient.list_markers() == {"Air Desk": 5}
    track = json.loads(recipient.run_command("positions", "Air Desk", "--json"))
    assert [position["location"]["lat"] for position in track] == list(range(6))


@pytest.mark.slow
def test_text_for_a_stopped_recipient_is_listed_before_the_one_that_overtook_it(nodes):
    sender, recipient = nodes
    sender.start_node()
    sender.run_command("send", "Base", "Send the helicopter")
    sender.run_command("send", "Base", "Cancel the helicopter", "--emergency")
    sender.kill_node()  # After a restart, both are sent at once, the emergency first.
    recipient.start_node()
    wait_until(lambda: recipient.client.get_status()["uplink"]["state"] == "ready")
    sender.start_node()
    wait_until(lambda: len(recipient.client.list_inbox()) == 2)
    for arguments in ("conversations", "Air Desk"), ("inbox",):
        assert re.findall("LATE|Send|Cancel", recipient.run_command(*arguments)) == ["LATE", "Send", "Cancel"]


@pytest.mark.slow
def test_point_of_interest_and_strangers_position_move_no_marker(nodes):
    sender, recipient = nodes
    add_inbox_messages(recipient.directory, [("stranger", time.time(), Location(1, 2))])
    recipient.start_node()
    sender.start_node()
    sender.run_command("send", "Base", "--location", "45,6", "--wait")
    assert sender.client.send_sos({"to": ["Team 1"]})["location"] is None
    sender.run_command("send", "Base", "--location", "46,7", "--own-position", "--wait")
    sender.run_command("send", "Base", "--location", "47,8", "--wait")
    assert sender.list_markers() == recipient.list_markers() == {"Air Desk": 46}
    assert sender.client.send_sos({"to": ["Team 1"]})["location"]["lat"] == 46
    assert "[point of interest]  location 47.00000" in recipient.run_command("conversations", "Air Desk")
    assert recipient.client.list_track(create_identity("stranger").address.hex()) == []


def test_node_with_a_zeroed_page_keeps_its_inbox_and_sends_an_sos(nodes):
    sender, recipient = nodes
    add_inbox_messages(sender.directory, [("Base", time.time(), "Radio check")])
    path = NodeLayout(sender.directory).database
    with closing(open_database(path)) as database:
        (page_number,) = database.execute(
            "SELECT rootpage FROM sqlite_master WHERE name = 'contacts'"
        ).fetchone()
    with path.open("r+b") as file:
        file.seek((page_number - 1) * 4096)
        file.write(bytes(4096))
    recipient.start_node()
    sender.start_node()
    sender.run_command("sos", "send", "--to", "Base")
    wait_until(recipient.client.list_sos_alerts)
    assert sender.client.get_status()["messages"]["database_recoveries"] == 1
    assert "Radio check" in sender.run_command("inbox") and path.with_suffix(".sqlite.damaged-1").exists()


@pytest.mark.slow
def test_nearly_full_disk_refuses_a_stranger_and_still_shows_an_sos(nodes, tmp_path, hub_port, start_node):
    sender, recipient = nodes
    sender.start_node()
    recipient.start_node()
    process_id = recipient.client.get_status()["daemon"]["process_id"]
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (MEMBER_RESERVE_BYTES, MEMBER_RESERVE_BYTES))
    config = NodeConfig(Role.OUTSIDER, hubs=(TcpAddress("127.0.0.1", hub_port),))
    provision_node(tmp_path / "stranger", config, create_identity("stranger"), None)
    _, stranger = start_node(tmp_path / "stranger")
    stranger.send_message({"to": create_identity("Base").address.hex(), "text": "Buy now"})
    wait_until(lambda: recipient.client.get_status()["messages"]["refused_outsider_messages"])
    sender.run_command("sos", "send")
    assert [message["call_sign"] for message in wait_until(recipient.client.list_inbox)] == ["Air Desk"]


def test_group_message_goes_to_every_named_team_or_to_none(tmp_path, hub_port, start_node):
    roster = tmp_path / "roster.csv"
    roster.write_text("call sign,role,team\nbase,coordinator,\na,handheld,Alpha\nb,handheld,Bravo\n")
    run_command(
        "provision", roster, tmp_path / "district", "--hub", f"127.0.0.1:{hub_port}"
    ).check_returncode()
    directory = tmp_path / "district" / "nodes" / "base"
    _, client = start_node(directory)
    arguments = directory, "group", "send", "Muster", "--team", "alpha", "--team", "ALPHA", "--team"
    assert "similar teams: Bravo" in invoke_command(*arguments, "Brawo").output
    assert client.list_outbox() == []
    invoke_command(*arguments, "bravo")
    assert [message["call_sign"] for message in client.list_outbox()] == ["a", "b"]
