"""A message database on a file system without a free block or inode."""

import shutil
import subprocess
import sys

import pytest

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


def run_on_full_disk(directory, filler_bytes, deleted_pattern="none"):
    command = ["unshare", "--map-root-user", "--mount"]
    if not shutil.which("unshare") or subprocess.run([*command, "true"]).returncode:
        pytest.skip("this system has no private mounts")
    mount = f'mount -t tmpfs -o size=1m,nr_inodes={200 if filler_bytes else 16} none "$4" && exec "$@"'
    command += ["sh", "-c", mount, "sh", sys.executable, "-c", SCRIPT]
    assert subprocess.run([*command, directory, str(filler_bytes), deleted_pattern]).returncode == 0


@pytest.mark.parametrize("filler_bytes", [0, 2**20], ids=["inodes", "blocks"])
def test_stopped_and_running_node_can_be_read(tmp_path, filler_bytes):
    run_on_full_disk(tmp_path, filler_bytes)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite needs two files to share a database")
@pytest.mark.parametrize("filler_bytes", [0, 2**20], ids=["inodes", "blocks"])
def test_node_without_its_reserved_files_can_be_read(tmp_path, filler_bytes):
    run_on_full_disk(tmp_path, filler_bytes, "*.reserved-*")
