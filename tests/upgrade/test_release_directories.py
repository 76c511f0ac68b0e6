"""Districts that each release left behind. scripts/record_release_directories.py made them.

Base and Alpha 1 have exchanged a text, and each has another pending. The SOS of Alpha 1 is open, and its
last position is 46.2, 7.2. Every node was killed, so its last commits are in a write-ahead log.
"""

import json
import re
import shutil
import sqlite3
import subprocess
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from support.commands import run_hub, run_line
from support.process_district import extract_archive
from support.processes import RUN_WITH_CLOCK_ERROR, start_command, start_process, wait_until

from ridgemesh.backbone.announce import parse_announce
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.roster_format import ROSTER_MAGIC
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.flash import FileFlash
from ridgemesh.gateway.paths.announce_store import AnnounceStore
from ridgemesh.gateway.whitelist.entries import EntryKind
from ridgemesh.gateway.whitelist.journal import Journal
from ridgemesh.messaging.delivery.records import parse_message_record
from ridgemesh.messaging.store.conversations import list_conversations
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.positions import find_last_sent_fix
from ridgemesh.node.directory import load_node
from ridgemesh.node.recovery import prepare_database
from ridgemesh.provisioning.cards import CARD_PREFIX, parse_card
from ridgemesh.provisioning.update_file import read_update_file
from ridgemesh.testbed.scenario.model import load_scenario

NODES_DIRECTORY = Path("district/nodes")


@pytest.fixture(params=sorted((Path(__file__).parent / "data").iterdir()), ids=lambda path: path.name[:7])
def district(request, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    extract_archive(request.param.read_bytes(), tmp_path)
    return request.param.name[:7]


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
        assert (
            prepare_database(nodes[name].layout.database) is None
        )  # The upgraded schema is the expected one.


def test_recordings_cover_the_released_format_versions(district):
    roster = Path("district/roster.bin").read_bytes()
    card = Path("district/base.card").read_text()
    versions = (
        query_database("base", "PRAGMA user_version")[0][0],
        roster[len(ROSTER_MAGIC)],
        int(card[len(CARD_PREFIX)]),
    )
    expected = {
        "9cc69d4": (1, 1, 1),
        "8c54041": (2, 1, 1),
        "8669a8f": (3, 2, 2),
        "f8f1a7b": (5, 3, 2),
        "5c3f3af": (6, 3, 2),
        "eb9421f": (7, 3, 2),
        "b299ed3": (7, 3, 2),
        "d6b62f8": (7, 3, 2),
        "cdafe74": (8, 3, 2),
        "1be9042": (9, 3, 2),
        "0966855": (10, 3, 2),
    }
    assert versions == expected[district]


def test_compressed_text_of_a_pending_message_is_readable(district):
    ((plaintext,),) = query_database("base", "SELECT plaintext FROM outbox WHERE status = 'pending'")
    assert b"Pending" not in plaintext and parse_message_record(plaintext).content == "Pending order"


def test_gateway_flash_keeps_its_whitelist_and_announces(district):
    gateway, handheld, base = (load_node(NODES_DIRECTORY / name) for name in ("north", "alpha-1", "base"))
    with closing(FileFlash(gateway.layout.flash)) as flash:
        journal = Journal(flash, gateway.membership.short_address, gateway.identity.private_key)
        assert {(record.kind, record.key) for record in journal.read_own_records()} >= {
            (EntryKind.LOCAL, handheld.identity.address),
            (EntryKind.REMOTE, base.identity.address),
        }
        member = gateway.membership.roster.find_member(handheld.identity.address)
        announce = AnnounceStore(flash).load_announce(member).to_announce(member)
        assert parse_announce(announce.to_packet()).address == handheld.identity.address


def test_contact_cards_and_the_update_file_are_readable(district):
    update_file = read_update_file(Path("district/district.update"))
    for name in "base", "saddle":
        node = load_node(NODES_DIRECTORY / name)
        assert parse_card(Path(f"district/{name}.card").read_text()).public_key == node.identity.public_key
        credentials = update_file.unwrap_credentials(node.identity, node.membership.short_address)
        assert credentials.district_key == node.membership.district_key


def test_scenario_file_is_readable(district):
    scenario = load_scenario(Path("district/scenario.json"))
    assert len(scenario.get_names(Role.HANDHELD)) == 6 and scenario.events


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
    shutil.copy("district/certificates.bin", NODES_DIRECTORY / "base")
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


def test_recovery_and_restore_read_the_same_messages_as_the_migration(district):
    def read_messages(directory):
        node = load_node(directory)
        prepare_database(node.layout.database, node.identity.address, node.membership.roster)
        with closing(open_database(node.layout.database)) as database:
            store = MessageStore(database)
            return (
                store.list_inbox(),
                store.list_outbox(),
                list_conversations(store),
                find_last_sent_fix(store),
            )

    for name in "alpha-1", "base":
        damaged, restored = (shutil.copytree(NODES_DIRECTORY / name, Path(kind, name)) for kind in "ab")
        with (damaged / "state/messages.sqlite").open("r+b") as file:
            file.write(bytes(100))
        run_line(f"backup backup-{name} --node {restored}")
        run_line(f"restore backup-{name} {restored}")
        assert read_messages(damaged) == read_messages(NODES_DIRECTORY / name) == read_messages(restored)
