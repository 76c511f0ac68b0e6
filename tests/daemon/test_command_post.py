"""`ridgemesh post` on real processes."""

import os
import re
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from support.commands import ROSTER, run_directory, run_line
from support.processes import assert_text_is_delivered, reserve_port, run_command, start_command, wait_until

from ridgemesh.daemon.client import NodeClient

POST = "post", "d/nodes/north", "d/nodes/base", "--listen", "127.0.0.1:0"


@pytest.fixture
def resources(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("roster.csv").write_text(ROSTER)
    with ExitStack() as stack:
        yield stack


@pytest.mark.slow
def test_post_works_without_its_hub_restarts_a_node_and_returns_to_the_hub(resources):
    hub_address = f"127.0.0.1:{resources.enter_context(reserve_port())}"
    channel = resources.enter_context(
        start_command("channel", "--listen", "127.0.0.1:0", stderr=subprocess.PIPE)
    )
    modem_url = re.search(r"kiss\S+", channel.stderr.readline())[0]
    run_line(f"provision roster.csv d --hub {hub_address} --modem {modem_url}")
    post = resources.enter_context(start_command(*POST))
    handheld = resources.enter_context(run_directory("alpha-1"))
    nodes = gateway, base = [NodeClient(Path(directory)) for directory in POST[1:3]]
    wait_until(lambda: gateway.is_running() and base.is_running())

    handheld.send_sos({"text": "Fall"})
    assert wait_until(base.list_sos_alerts)[0]["text"] == "Fall"
    os.kill(gateway.get_status()["daemon"]["process_id"], signal.SIGKILL)
    assert_text_is_delivered(base, handheld, "Stay where you are")

    resources.enter_context(start_command("hub", "--listen", hub_address))
    wait_until(lambda: all(node.get_status()["daemon"]["connected_hub"] == hub_address for node in nodes))
    post.terminate()
    assert post.wait() == 0 and not any(node.is_running() for node in nodes)


@pytest.mark.slow
def test_nodes_end_with_a_killed_post_and_a_second_post_is_refused(resources):
    run_line("provision roster.csv d --hub 127.0.0.1:1 --modem kiss+tcp://127.0.0.1:1")
    post = resources.enter_context(start_command(*POST))
    nodes = [NodeClient(Path(directory)) for directory in POST[1:3]]
    wait_until(lambda: all(node.is_running() for node in nodes))
    result = run_command(*POST)
    assert result.returncode == 2 and "already running" in result.stderr
    post.kill()
    wait_until(lambda: not any(node.is_running() for node in nodes))


def test_directories_of_other_roles_or_districts_are_refused(resources):
    for name in "de":
        run_line(f"provision roster.csv {name} --hub 127.0.0.1:1")
    for directory, expected_error in (
        ("d/nodes/lost", "lost is a handheld"),
        ("e/nodes/base", "different districts"),
    ):
        assert expected_error in run_line(f"post d/nodes/north {directory} --listen 127.0.0.1:0", 2)
