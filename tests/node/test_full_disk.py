"""A message database on a file system without a free block or inode."""

import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from ridgemesh.core.errors import StorageError
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore

SCRIPT = """
import sys
from contextlib import suppress
from pathlib import Path
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.snapshot import open_current_snapshot
from ridgemesh.node.recovery import prepare_database

def read_snapshot():
    with open_current_snapshot(path) as snapshot:
        assert snapshot.execute("SELECT count(*) FROM inbox").fetchone() == (0,)

path = Path(sys.argv[1], "messages")
open_database(path).close()
for reserve in path.parent.glob(sys.argv[3]):
    reserve.unlink()
for start_index in range(2):
    with suppress(OSError):
        for index in range(32):
            path.with_name(f"filler{start_index}-{index}").write_bytes(bytes(int(sys.argv[2])))
    read_snapshot()
    prepare_database(path)
    database = open_database(path)
    read_snapshot()
    database.close()
"""
NODE_SCRIPT = f"""
import sys
sys.path.append({str(Path(__file__).parents[1])!r})
from contextlib import suppress
from pathlib import Path
from tempfile import NamedTemporaryFile
from support.commands import run_line
from support.processes import provision_member, start_command, wait_until
from ridgemesh.daemon.client import NodeClient

directory = provision_member(Path(sys.argv[1], "base"), "Base", 1)
client = NodeClient(directory)
with start_command("run", directory) as process:
    wait_until(client.is_running)
    process.terminate()
    process.wait()
for reserve in directory.rglob(sys.argv[3]):
    reserve.unlink()
with suppress(OSError):
    for index in range(32):
        Path(sys.argv[1], f"filler{{index}}").write_bytes(bytes(int(sys.argv[2])))
with NamedTemporaryFile() as log, start_command("run", directory, stderr=log):
    wait_until(client.is_running)
    assert client.list_inbox() == []
    run_line(f"export --node {{directory}}")
    for filler in Path(sys.argv[1]).glob("filler*"):
        filler.unlink()
    wait_until(lambda: Path(log.name).read_text().count("is running") == 2)
    client.send_message({{"to": "Team 1", "text": "Radio check"}})
    run_line(f"export --node {{directory}}")
"""


def run_on_full_disk(directory, filler_bytes, deleted_pattern="none", script=SCRIPT):
    command = ["unshare", "--map-root-user", "--mount"]
    if not shutil.which("unshare") or subprocess.run([*command, "true"]).returncode:
        pytest.skip("this system has no private mounts")
    mount = f'mount -t tmpfs -o size=1m,nr_inodes={200 if filler_bytes else 16} none "$4" && exec "$@"'
    command += ["sh", "-c", mount, "sh", sys.executable, "-c", script]
    assert subprocess.run([*command, directory, str(filler_bytes), deleted_pattern]).returncode == 0


@pytest.mark.parametrize("filler_bytes", [0, 2**20], ids=["inodes", "blocks"])
def test_stopped_and_running_node_can_be_read(tmp_path, filler_bytes):
    run_on_full_disk(tmp_path, filler_bytes)


@pytest.mark.parametrize("filler_bytes", [0, 2**20], ids=["inodes", "blocks"])
def test_node_without_its_reserved_files_can_be_read(tmp_path, filler_bytes):
    run_on_full_disk(tmp_path, filler_bytes, "*.reserved-*")


@pytest.mark.slow
@pytest.mark.parametrize("filler_bytes", [0, 2**20], ids=["inodes", "blocks"])
def test_node_that_started_on_a_full_disk_uses_freed_space(tmp_path, filler_bytes):
    run_on_full_disk(tmp_path, filler_bytes, "*.reserved-*", NODE_SCRIPT)


def test_closing_a_connection_after_a_failed_statement_releases_its_lock(tmp_path):
    database = open_database(tmp_path / "messages")
    store = MessageStore(database)
    store.execute_statement("PRAGMA locking_mode=EXCLUSIVE")
    store.advance_counter("first", 1)
    store.execute_statement("PRAGMA query_only=ON")
    with pytest.raises(StorageError):
        store.advance_counter("second", 1)
    database.close()
    with closing(sqlite3.connect(tmp_path / "messages", timeout=0)) as successor:
        assert successor.execute("SELECT name FROM counters").fetchall() == [("first",)]
