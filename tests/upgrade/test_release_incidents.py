"""An incident that a release left behind. scripts/record_release_incident.py made it, with `views.json`."""

import json
import re
import shutil
import sqlite3
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from support.api import send_request
from support.commands import run_hub
from support.process_district import extract_archive
from support.processes import RUN_WITH_CLOCK_ERROR, bind_socket, start_process, wait_until

from ridgemesh.daemon.client import NodeClient

ARCHIVES = sorted((Path(__file__).parent / "incidents").iterdir())
# These follow the node's clock, uptime, connections and retries, and are not stored.
VOLATILE_FIELDS = {"pending_reason", "search_start_s"}


@pytest.fixture
def resources():
    with ExitStack() as stack:
        yield stack


def list_differences(recorded, current, path):
    """Return the recorded values that `current` lacks. It may have further fields."""
    if isinstance(recorded, dict) and isinstance(current, dict):
        pairs = [(key, recorded[key], current.get(key)) for key in recorded.keys() - VOLATILE_FIELDS]
    elif isinstance(recorded, list) and isinstance(current, list) and len(recorded) == len(current):
        pairs = [(index, *pair) for index, pair in enumerate(zip(recorded, current, strict=True))]
    else:
        return [] if recorded == current else [(path, recorded, current)]
    return [item for key, old, new in pairs for item in list_differences(old, new, f"{path} {key}")]


def start_recorded_node(resources, district, name, hub_address):
    """Return its process, whose clock is that of the recording."""
    directory = district / "nodes" / name
    clock_error_s = float((district / "recorded_at_s").read_text()) - time.time()
    # On the boot that made the recording, the uptime since then would expire the pending messages.
    for path in directory.glob("state/messages.sqlite"):
        with closing(sqlite3.connect(path)) as database, database:
            database.execute("UPDATE clock SET boot_id = 'previous'")
    closed_address = f"127.0.0.1:{resources.enter_context(bind_socket()).getsockname()[1]}"
    config = re.sub(r"127\.0\.0\.1:\d{5}", closed_address, (directory / "config.toml").read_text())
    (directory / "config.toml").write_text(
        config.replace(f'["{closed_address}', f'["{hub_address or closed_address}')
    )
    command = [sys.executable, "-c", RUN_WITH_CLOCK_ERROR, clock_error_s, "run", directory]
    process = resources.enter_context(start_process(command))
    wait_until(NodeClient(directory).is_running)
    return process


@pytest.mark.slow
@pytest.mark.parametrize("name", ["day", "night", "alpha1", "alpha2", "bravo1"])
@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name[:7])
def test_node_without_a_network_shows_what_the_release_showed(tmp_path, resources, archive, name):
    extract_archive(archive.read_bytes(), tmp_path)
    district = tmp_path / "district"
    views = json.loads((district / "views.json").read_text())[name]
    start_recorded_node(resources, district, name, None)
    current_views = {path: send_request(district / "nodes" / name, "GET", path)[1] for path in views}
    assert list_differences(views, current_views, name) == []


def read_shared_state(directory):
    client = NodeClient(directory)
    return {
        "digest": client.get_status()["incident_log"]["digest"],
        "alerts": sorted(alert["state"] for alert in client.list_sos_alerts()),
        "pending": sorted(m["message_id"] for m in client.list_outbox(limit=200) if m["status"] == "pending"),
        "incidents": send_request(directory, "GET", "/incidents")[1],
    }


@pytest.mark.slow
@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name[:7])
def test_history_of_the_release_reaches_an_empty_coordinator_through_the_gateway(
    tmp_path, resources, archive
):
    extract_archive(archive.read_bytes(), tmp_path)
    district, hub_address = tmp_path / "district", resources.enter_context(run_hub())
    day, night = (district / "nodes" / name for name in ("day", "night"))
    start_recorded_node(resources, district, "north", hub_address)
    process = start_recorded_node(resources, district, "day", hub_address)

    def is_log_stored():
        status = NodeClient(day).get_status()["incident_log"]
        return (status["state"], status["single_copy_entry_count"]) == ("alone", 0)

    wait_until(is_log_stored)
    expected = read_shared_state(day)
    assert expected["pending"] and {"open", "acknowledged"} & set(expected["alerts"])
    process.kill()
    shutil.rmtree(night / "state")
    start_recorded_node(resources, district, "night", hub_address)
    wait_until(lambda: read_shared_state(night) == expected)
