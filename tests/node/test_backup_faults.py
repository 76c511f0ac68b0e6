"""`backup`, `export` and `restore` on damaged files, after a kill, and on copies that have diverged."""

import os
import shutil
import signal
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from support.commands import run_line
from support.processes import provision_member, start_command, wait_until

from ridgemesh.daemon.client import NodeClient
from ridgemesh.messaging.model import CALLOUT_PREFIX_BYTES, Answer, InboxMessage, Notice, NoticeKind
from ridgemesh.messaging.store.checkpoints import ClockCheckpoint, read_checkpoint, write_checkpoint
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.node.files import write_private_file

DATABASE_NAME = "state/messages.sqlite"


def add_message(database, index, content, **fields):
    message = InboxMessage(0, bytes([index]) * 32, bytes(16), content, index, index, False, **fields)
    MessageStore(database).add_inbox_message(message, assigned_order_key=index * 2048)


@pytest.fixture(autouse=True)
def base(tmp_path, monkeypatch):
    """A node with one message and the backup `copy`. In `killed`, that message is in the write-ahead log."""
    monkeypatch.chdir(tmp_path)
    directory = provision_member(Path("base"), "Base", 1)
    (directory / "state").mkdir(exist_ok=True)
    with closing(open_database(directory / DATABASE_NAME)) as database:
        add_message(database, 1, "Segment clear")
        shutil.copytree(directory, "killed")
    run_line("backup copy --node base")
    return directory


@pytest.mark.parametrize("command", ["backup other --node killed", "export --node killed"])
def test_log_of_an_empty_database_is_left_for_the_recovery(command):
    Path("killed", DATABASE_NAME).write_bytes(b"")
    assert "is damaged" in run_line(command, 2)
    assert b"Segment clear" in Path("killed", f"{DATABASE_NAME}-wal").read_bytes()


def test_backup_refuses_a_log_without_its_database():
    Path("killed", DATABASE_NAME).unlink()
    assert "is damaged" in run_line("backup other --node killed", 2)


def test_restore_refuses_an_empty_database():
    Path("copy", DATABASE_NAME).write_bytes(b"")
    assert "is damaged" in run_line("restore copy other", 2)


def test_merge_keeps_two_answers_that_have_the_same_row_id(base):
    answers = [Answer(bytes(CALLOUT_PREFIX_BYTES), delay_s) for delay_s in (600, None)]
    for index, name in enumerate(("base", "copy")):
        with closing(open_database(Path(name, DATABASE_NAME))) as database:
            add_message(database, 2 + index, answers[index])
    run_line("restore copy base")
    with closing(open_database(base / DATABASE_NAME)) as database:
        contents = [message.content for message in MessageStore(database).list_inbox()]
    assert [contents.count(answer) for answer in answers] == [1, 1]


def test_merge_keeps_two_team_reports_that_have_the_same_row_id(base):
    report = Notice(NoticeKind.TEAM, b"team-1", "Segment 4", team="Alpha")
    for index, name in enumerate(("base", "copy")):
        with closing(open_database(Path(name, DATABASE_NAME))) as database:
            add_message(database, 2 + index, report, is_to_command=True)
    run_line("restore copy base")
    with closing(open_database(base / DATABASE_NAME)) as database:
        assert sorted(message.message_id[0] for message in MessageStore(database).list_inbox()) == [1, 2, 3]


SECRETS_ARE_STAGED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a directory that appears atomically has another name before"
)


@pytest.mark.parametrize(
    ("target", "function"),
    [
        ("base", "copy_database"),
        ("other", "copy_database"),
        ("base", "merge_backup"),
        pytest.param("other", "_assign_owner", marks=SECRETS_ARE_STAGED, id="before_its_last_rename"),
    ],
)
def test_restore_that_is_killed_leaves_no_key(base, target, function):
    script = (
        "import os, pathlib, ridgemesh.node.backup as backup;"
        f" backup.{function} = lambda *arguments: os.kill(os.getpid(), 9);"
        f" backup.restore_node(pathlib.Path('copy'), pathlib.Path({target!r}))"
    )
    key_paths = set(Path().rglob("*.key"))
    assert subprocess.run([sys.executable, "-c", script]).returncode == -signal.SIGKILL
    assert set(Path().rglob("*.key")) == key_paths


def test_start_removes_the_temporary_files_of_a_killed_process(base):
    shutil.copytree("copy", base / ".restore")
    shutil.copy(base / "district.key", base / ".district.key.a1b2c3d4")
    (base / ".config.toml.swp").touch()
    with start_command("run", base):
        wait_until(NodeClient(base).is_running)
    assert [path.name for path in base.glob(".*")] == [".config.toml.swp"]


def test_file_that_root_replaces_keeps_its_owner(base, monkeypatch):
    owners, status = [], (base / "district.key").stat()
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    monkeypatch.setattr(os, "fchown", lambda descriptor, *owner: owners.append(owner))
    write_private_file(base / "district.key", b"")
    assert owners == [(status.st_uid, status.st_gid)]


def test_merge_of_a_newer_backup_keeps_its_clock_checkpoint(base):
    checkpoint = ClockCheckpoint("boot", 0, 1, 600)
    with closing(open_database(Path("copy", DATABASE_NAME))) as database:
        add_message(database, 200, "Subject found")
        write_checkpoint(MessageStore(database), checkpoint)
    run_line("restore copy base")
    with closing(open_database(base / DATABASE_NAME)) as database:
        assert read_checkpoint(MessageStore(database)) == checkpoint


def test_merge_restores_missing_presigned_announces(base):
    Path("copy/announces.bin").write_bytes(b"announces")
    run_line("restore copy base")
    assert (base / "announces.bin").read_bytes() == b"announces"


@pytest.mark.parametrize("name", ["sites.csv", "state", DATABASE_NAME])
@pytest.mark.parametrize(
    ("source", "command"), [("base", "backup other --node base"), ("copy", "restore copy other")]
)
def test_dangling_symbolic_link_is_refused_by_its_name(source, command, name):
    path = Path(source, name)
    if path.exists():
        path.rename("unmounted")
    path.symlink_to("/absent/disk")
    assert f"{path} is a symbolic link to /absent/disk, which does not exist" in run_line(command, 2)
    assert not Path("other").exists()


def test_backup_follows_a_symbolic_link_to_the_state_directory(base):
    (base / "state").symlink_to((base / "state").rename("disk").resolve())
    run_line("backup other --node base")
    assert b"Segment clear" in Path("other", DATABASE_NAME).read_bytes()


@pytest.mark.parametrize("command", ["backup loop --node base", "restore copy loop"])
def test_destination_that_is_a_symbolic_link_loop_is_refused(command):
    Path("loop").symlink_to("loop")
    assert "to loop: " in run_line(command, 2)


def test_backup_refuses_a_symbolic_link_to_an_empty_mount_point(base):
    (base / "state").rename("unmounted")
    Path("disk").mkdir()
    (base / "state").symlink_to(Path("disk").resolve())
    assert "disk, which is empty" in run_line("backup other --node base", 2)
    assert not Path("other").exists()


@pytest.mark.parametrize("has_database", [False, True])
def test_backup_reports_messages_only_if_it_copied_a_database(base, has_database):
    if not has_database:
        (base / "state").rename("unmounted")
        (base / "state").mkdir()
    output = run_line("backup other --node base")
    assert Path("other", DATABASE_NAME).exists() == has_database
    assert ("keys and messages" in output, "no messages" in output) == (has_database, not has_database)
