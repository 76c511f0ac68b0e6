"""Real processes that start on a damaged database or a full disk."""

import gzip
import resource
import shlex
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest
from support.inboxes import add_inbox_messages
from support.processes import RIDGEMESH, provision_member, start_command, start_process, wait_until

from ridgemesh.daemon.client import NodeClient, NodeUnavailableError
from ridgemesh.node.layout import NodeLayout

pytestmark = pytest.mark.slow

PAGE_BYTES = 4096
MESSAGE_COUNT = 800
SCHEMA_2_PATH = Path(__file__).parents[1] / "messaging" / "store" / "data" / "schema2_recipient.sqlite.gz"


@pytest.fixture
def layout(tmp_path):
    directory = provision_member(tmp_path / "node", "Base", 1)
    add_inbox_messages(directory, [("Team 1", time.time(), f"marker{i:04}") for i in range(MESSAGE_COUNT)])
    return NodeLayout(directory)


def erase_page(data, text):
    offset = data.index(text) // PAGE_BYTES * PAGE_BYTES
    return data[:offset] + bytes(PAGE_BYTES) + data[offset + PAGE_BYTES :]


def wait_for_start(directory, process):
    client = NodeClient(directory)
    wait_until(lambda: client.is_running() or process.poll() is not None)
    assert process.poll() is None, "the node has exited"
    return client


@pytest.mark.parametrize(
    ("damage_file", "message_count_min"),
    [
        (lambda data: data[:-PAGE_BYTES], MESSAGE_COUNT - 50),
        (lambda data: data.replace(b"marker0799", b"\xedarker0799"), MESSAGE_COUNT),
        (lambda _: gzip.decompress(SCHEMA_2_PATH.read_bytes())[:-PAGE_BYTES] + bytes(PAGE_BYTES), 8),
    ],
    ids=["truncated", "flipped bit", "schema 2"],
)
def test_node_starts_on_a_damaged_database(layout, damage_file, message_count_min):
    layout.database.write_bytes(damage_file(layout.database.read_bytes()))
    with start_command("run", layout.directory) as process:
        client = wait_for_start(layout.directory, process)
        assert len(client.list_inbox(limit=1000)) >= message_count_min
        assert client.get_status()["messages"]["database_recoveries"] == 1
        assert client.send_message({"to": "Air Desk", "text": "Radio check"})["status"] == "pending"


def test_altered_text_that_is_valid_utf8_is_shown_with_a_warning(layout):
    layout.database.write_bytes(layout.database.read_bytes().replace(b"marker0799", b"marker0798"))
    with start_command("run", layout.directory) as process:
        intact, altered = wait_for_start(layout.directory, process).list_inbox(limit=2)
        assert intact["text"] == "marker0798"
        assert altered["text"] == "[Damaged on disk: the text or position may be wrong.] marker0798"


@pytest.fixture
def large_layout(layout):
    """Its database is large enough to be checked in the background."""
    add_inbox_messages(layout.directory, [("Team 1", time.time(), "x" * 1500)] * 3000)
    return layout


def wait_for_database_check(client):
    """Return the status. The API is unavailable during a recovery."""

    def get_final_status():
        with suppress(NodeUnavailableError):
            status = client.get_status()
            return not status["daemon"]["is_checking_database"] and status

    return wait_until(get_final_status, timeout_s=120)


@pytest.mark.parametrize(
    ("damage_file", "recovery_count"),
    [
        (lambda data: data, 0),
        (lambda data: data.replace(b"marker0400", b"marker0401"), 1),
        (lambda data: erase_page(data, b"marker0400"), 1),
    ],
    ids=["intact", "altered text", "erased page"],
)
def test_large_database_is_checked_after_the_start(large_layout, damage_file, recovery_count):
    directory, path = large_layout.directory, large_layout.database
    path.write_bytes(damage_file(path.read_bytes()))
    with start_command("run", directory, stderr=subprocess.PIPE) as process:
        client = NodeClient(directory)
        assert wait_for_database_check(client)["messages"]["database_recoveries"] == recovery_count
        assert client.send_message({"to": "Air Desk", "text": "Radio check"})["status"] == "pending"
        process.terminate()
        _, _, later_log = process.communicate()[1].partition("is running")
    assert ("was damaged" if recovery_count else "is intact") in later_log


def test_node_starts_on_a_full_disk_and_sends_once_there_is_space(layout):
    def limit_file_size():
        resource.setrlimit(resource.RLIMIT_FSIZE, (16, resource.RLIM_INFINITY))

    with start_command(
        "run", layout.directory, preexec_fn=limit_file_size, stderr=subprocess.PIPE
    ) as process:
        client = wait_for_start(layout.directory, process)
        assert len(client.list_inbox(limit=1000)) == MESSAGE_COUNT
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        assert client.send_message({"to": "Air Desk", "text": "Radio check"})["status"] == "pending"


@pytest.mark.parametrize("free_share", [0.5, 1.25, 1.5, 1.75, 2, 2.25])
def test_recovery_on_a_nearly_full_disk_loses_nothing_more(tmp_path, layout, free_share):
    """The first start is on a small file system of its own. The second is on a copy of what that left."""
    mount_command = ["unshare", "--map-root-user", "--mount"]
    if not shutil.which("unshare") or subprocess.run([*mount_command, "true"]).returncode:
        pytest.skip("this system has no private mounts")
    data = erase_page(layout.database.read_bytes(), b"marker0400")
    (tmp_path / "damaged").write_bytes(data)
    state, size_bytes = shlex.quote(str(layout.state_directory)), int(len(data) * (1 + free_share))
    script = (
        f"mount -t tmpfs -o size={size_bytes} none {state} && cp damaged {state}/messages.sqlite || exit;"
        f" timeout 8 {shlex.join([*RIDGEMESH, 'run', str(layout.directory)])}; cp -r {state} result"
    )
    with start_process([*mount_command, "sh", "-c", script], cwd=tmp_path) as process:
        assert process.wait() == 0
    shutil.rmtree(layout.state_directory)
    (tmp_path / "result").rename(layout.state_directory)
    with start_command("run", layout.directory) as process:
        client = wait_for_start(layout.directory, process)
        assert len(client.list_inbox(limit=1000)) >= MESSAGE_COUNT - 50
        assert client.get_status()["messages"]["database_recoveries"] == 1
