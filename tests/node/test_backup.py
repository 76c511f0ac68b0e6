"""`ridgemesh backup` and `ridgemesh restore`."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.commands import ROSTER, read_tree, run_directory, run_hub, run_line
from support.inboxes import add_inbox_messages
from support.processes import provision_member, wait_until

from ridgemesh.messaging.model import Location
from ridgemesh.node.layout import NodeLayout


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def base():
    directory = provision_member(Path("base"), "Base", 1)
    add_inbox_messages(directory, [("Team 1", time.time(), Location(46.25, 7))])
    run_line("backup copy --node base")
    return directory


@pytest.mark.slow
def test_backup_of_a_busy_node_restores_its_pending_messages_which_are_shown_once():
    Path("roster.csv").write_text(f"{ROSTER}Night,coordinator,\n")
    with run_hub() as hub_address, ThreadPoolExecutor(1) as executor:
        run_line(f"provision roster.csv d --hub {hub_address}")
        with run_directory("base") as base:
            texts = [f"Order {index}" for index in range(300)]
            sending = executor.submit(lambda: [base.send_message({"to": "Night", "text": t}) for t in texts])
            saved_count = len(wait_until(base.list_outbox))
            run_line("backup copy --node d/nodes/base")
            sending.result()
            assert "already running" in run_line("restore copy d/nodes/base", 2)
            with run_directory("night") as night:
                wait_until(lambda: len(night.list_inbox(limit=1000)) == len(texts), 300)
        shutil.rmtree("d/nodes/base")
        run_line("restore copy d/nodes/base")
        with run_directory("night") as night, run_directory("base") as base:
            wait_until(lambda: not base.list_outbox(status="pending"), 300)
            restored = [message["text"] for message in base.list_outbox(limit=1000, status="delivered")]
            assert len(restored) >= saved_count and sorted(restored) == sorted(texts[: len(restored)])
            assert len(night.list_inbox(limit=1000)) == len(texts)


def test_restore_over_the_same_node_keeps_its_settings_and_renames_its_old_state(base):
    add_inbox_messages(base, [("Team 1", time.time(), Location(47.25, 7))])
    config = NodeLayout(base).config
    config.write_text(f"{config.read_text()}# Edited.\n")
    assert "base/state.replaced-1" in run_line("restore copy base")
    export = run_line("export --node base")
    assert "46.25" in export and "47.25" in export and config.read_text().endswith("# Edited.\n")
    assert Path("base/state.replaced-1/messages.sqlite").exists()


def test_backup_from_a_file_system_without_modes_is_restored_with_private_files(base):
    for path in Path("copy").rglob("*"):
        path.chmod(0o755)
    run_line("restore copy new")
    assert [path for path in (Path("new"), *Path("new").rglob("*")) if path.stat().st_mode & 0o077] == []
    assert "46.25" in run_line("export --node new")


@pytest.mark.parametrize(
    ("command_line", "expected_error"),
    [
        ("backup copy --node base", "not an empty directory"),
        ("backup base/copy --node base", "is inside base"),
        ("backup new --node absent", "not a readable node directory"),
        ("restore absent new", "not a readable node directory"),
        ("restore copy other", "another node"),
        ("restore copy copy", "is inside copy"),
        ("restore damaged base", "is damaged"),
    ],
)
def test_invalid_backup_or_restore_is_refused_and_changes_nothing(base, command_line, expected_error):
    provision_member(Path("other"), "Air Desk", 1)
    database = NodeLayout(shutil.copytree("copy", Path("damaged"))).database
    database.write_bytes(database.read_bytes()[:8192].ljust(database.stat().st_size, b"\0"))
    files = read_tree()
    assert expected_error in run_line(command_line, 2)
    assert read_tree() == files
