"""Districts that each release left behind. scripts/record_release_directories.py made them.

Base and Alpha 1 have exchanged a text, and each has another pending. The SOS of Alpha 1 is open, and its
last position is 46.2, 7.2. Every node was killed, so its last commits are in a write-ahead log.
"""

import json
import re
import sqlite3
import subprocess
import sys
import tarfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from support.commands import run_hub, run_line
from support.processes import RUN_WITH_CLOCK_ERROR, start_command, start_process, wait_until

from ridgemesh.daemon.client import NodeClient
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.node.directory import load_node
from ridgemesh.node.recovery import prepare_database

NODES_DIRECTORY = Path("district/nodes")


@pytest.fixture(params=sorted((Path(__file__).parent / "data").iterdir()), ids=lambda path: path.name[:7])
def district(request, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with tarfile.open(request.param) as archive:
        archive.extractall(filter="tar")


def query_database(name, query):
    with closing(sqlite3.connect(NODES_DIRECTORY / name / "state/messages.sqlite")) as database, database:
        return database.execute(query).fetchall()


def test_every_directory_loads_and_keeps_its_messages(district):
    nodes = {directory.name: load_node(directory) for directory in NODES_DIRECTORY.iterdir()}
    assert len(nodes) == 5
    for name, pending_text in ("alpha-1", "Pending report"), ("base", "Pending order"):
        assert prepare_database(nodes[name].layout.database) is None
        with closing(open_database(nodes[name].layout.database)) as database:
            store = MessageStore(database)
            assert pending_text in [message.content for message in store.list_outbox(status="pending")]
            assert all(message.proof.verify_signature() for message in store.list_outbox(status="delivered"))
            assert len(store.list_inbox()) == {"alpha-1": 1, "base": 3}[name]


def test_export_reads_a_backup_without_upgrading_it(district):
    version = query_database("base", "PRAGMA user_version")
    run_line("backup district/nodes/backup --node district/nodes/base")
    features = json.loads(run_line("export --node district/nodes/backup --format geojson"))["features"]
    assert features[0]["geometry"]["coordinates"] == [7.2, 46.2]
    assert [query_database(name, "PRAGMA user_version") for name in ("base", "backup")] == [version] * 2


def test_export_of_a_call_sign_includes_its_replaced_radio(district):
    Path("replacement.csv").write_text("call sign,role,team\nAlpha 1,handheld,Alpha\n")
    run_line("district revoke district 'Alpha 1'")
    run_line("district add district replacement.csv")
    (NODES_DIRECTORY / "base/roster.bin").write_bytes(Path("district/roster.bin").read_bytes())
    output = run_line("export --node district/nodes/base --member 'Alpha 1' --member Night")
    assert "<name>Alpha 1 (revoked)</name>" in output and "no position of Night" in output


def test_version_is_that_of_the_newest_changelog_section():
    changelog = (Path(__file__).parents[2] / "CHANGELOG.md").read_text()
    assert run_line("--version").split()[-1] == re.search(r"^## (.+)", changelog, re.MULTILINE)[1]


def test_card_of_a_coordinator_with_a_team_is_accepted_without_the_team(district):
    card = run_line("card district/nodes/base/identity.key Base --role coordinator").split()[0]
    run_line(f"district add district --card {card}")
    card = run_line("card district/nodes/base/identity.key Base --role coordinator --team Air").split()[0]
    assert "revoke" not in run_line(f"district add district --card {card}", expected_status=2)


@pytest.mark.slow
def test_nodes_deliver_their_pending_messages_and_keep_the_open_sos_and_the_last_fix(district):
    clock_error_s = float(Path("district/recorded_at_s").read_text()) - time.time()
    # On the boot that made the recording, the uptime since then would expire the pending messages.
    for name in "alpha-1", "base":
        if query_database(name, "SELECT 1 FROM sqlite_master WHERE name = 'clock'"):
            query_database(name, "UPDATE clock SET boot_id = 'previous'")
    with ExitStack() as resources:
        hub_address = resources.enter_context(run_hub())
        channel = resources.enter_context(
            start_command("channel", "--listen", "127.0.0.1:0", stderr=subprocess.PIPE)
        )
        modem_url = re.search(r"kiss\S+", channel.stderr.readline())[0]
        for directory in NODES_DIRECTORY.iterdir():
            config = re.sub(r'(?<=")127\.0\.0\.1:\d{5}', hub_address, (directory / "config.toml").read_text())
            (directory / "config.toml").write_text(re.sub(r"kiss\+tcp://[\d.:]+", modem_url, config))
            command = [sys.executable, "-c", RUN_WITH_CLOCK_ERROR, clock_error_s, "run", directory]
            resources.enter_context(start_process(command))
            wait_until(NodeClient(directory).is_running)
        base, handheld = (NodeClient(NODES_DIRECTORY / name) for name in ("base", "alpha-1"))

        assert [(alert["text"], alert["state"]) for alert in base.list_sos_alerts()] == [("Fall", "open")]
        assert handheld.send_sos({"text": "Second fall"})["location"]["lat"] == 46.2
        for sender, recipient, text in (handheld, base, "Pending report"), (base, handheld, "Pending order"):
            wait_until(
                lambda sender=sender, text=text: (
                    text in [message.get("text") for message in sender.list_outbox(status="delivered")]
                ),
                timeout_s=300,
            )
            assert [message.get("text") for message in recipient.list_inbox()].count(text) == 1
        wait_until(lambda: "Second fall" in [alert["text"] for alert in base.list_sos_alerts()], 300)
