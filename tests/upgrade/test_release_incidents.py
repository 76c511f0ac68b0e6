"""An incident that a release left behind. scripts/record_release_incident.py made it, with `views.json`."""

import json
import re
import sqlite3
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from support.api import send_request
from support.process_district import extract_archive
from support.processes import RUN_WITH_CLOCK_ERROR, bind_socket, start_process, wait_until

from ridgemesh.daemon.client import NodeClient

ARCHIVES = sorted((Path(__file__).parent / "incidents").iterdir())
# These follow the node's uptime, connections and retries, and are not stored.
VOLATILE_FIELDS = {"pending_reason"}


def list_differences(recorded, current, path):
    """Return the recorded values that `current` lacks. It may have further fields."""
    if isinstance(recorded, dict) and isinstance(current, dict):
        pairs = [(key, recorded[key], current.get(key)) for key in recorded.keys() - VOLATILE_FIELDS]
    elif isinstance(recorded, list) and isinstance(current, list) and len(recorded) == len(current):
        pairs = [(index, *pair) for index, pair in enumerate(zip(recorded, current, strict=True))]
    else:
        return [] if recorded == current else [(path, recorded, current)]
    return [item for key, old, new in pairs for item in list_differences(old, new, f"{path} {key}")]


@pytest.mark.slow
@pytest.mark.parametrize("name", ["day", "night", "alpha1", "alpha2", "bravo1"])
@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name[:7])
def test_node_without_a_network_shows_what_the_release_showed(tmp_path, archive, name):
    extract_archive(archive.read_bytes(), tmp_path)
    views = json.loads((tmp_path / "district/views.json").read_text())[name]
    clock_error_s = float((tmp_path / "district/recorded_at_s").read_text()) - time.time()
    directory = tmp_path / "district/nodes" / name
    # On the boot that made the recording, the uptime since then would expire the pending messages.
    with closing(sqlite3.connect(directory / "state/messages.sqlite")) as database, database:
        database.execute("UPDATE clock SET boot_id = 'previous'")
    with ExitStack() as resources:
        closed_port = resources.enter_context(bind_socket()).getsockname()[1]
        config = directory / "config.toml"
        config.write_text(re.sub(r"127\.0\.0\.1:\d{5}", f"127.0.0.1:{closed_port}", config.read_text()))
        resources.enter_context(
            start_process([sys.executable, "-c", RUN_WITH_CLOCK_ERROR, clock_error_s, "run", directory])
        )
        wait_until(NodeClient(directory).is_running)
        current_views = {path: send_request(directory, "GET", path)[1] for path in views}
    assert list_differences(views, current_views, name) == []
