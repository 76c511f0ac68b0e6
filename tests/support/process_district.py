"""A provisioned district as real processes on loopback, driven only by commands and the HTTP API."""

import io
import json
import os
import re
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest
from support.api import send_request
from support.processes import RIDGEMESH, TIMEOUT_S, start_process, wait_until

from ridgemesh.daemon.client import NodeClient

ROSTER = """call sign,role,team
alpha1,handheld,Alpha
alpha2,handheld,Alpha
bravo1,handheld,Bravo
north,gateway,
day,coordinator,
night,coordinator,
"""


def extract_archive(content, directory):
    """Extract the tar archive `content`, which comes from this repository, into `directory`."""
    with tarfile.open(fileobj=io.BytesIO(content)) as archive:
        # Python has extraction filters from 3.11.4 on. Earlier versions ignore the attribute.
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)
        archive.extractall(directory)


def extract_release(commit, directory):
    """Return an environment in which `RIDGEMESH` runs the source of `commit` from this repository."""
    command = ["git", "-C", Path(__file__).parents[2], "archive", commit, "src"]
    result = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S)
    if result.returncode:
        pytest.skip(f"the repository's history lacks {commit=}")
    extract_archive(result.stdout, directory)
    return os.environ | {"PYTHONPATH": str(directory / "src")}


class ProcessDistrict:
    """All radios share one simulated channel. Nodes and commands run in `environment`, which may change."""

    def __init__(self, directory, resources, roster=ROSTER, settings=(), environment=None):
        self.directory, self.environment = directory / "district", environment
        self._resources, self._processes = resources, {}
        hub, channel = map(self._start_server, ("hub", "channel"))
        (directory / "roster.csv").write_text(roster)
        options = ["--hub", hub, "--modem", f"kiss+tcp://{channel}", *(f"--set={item}" for item in settings)]
        self.run_command("provision", directory / "roster.csv", self.directory, *options)

    def _start_server(self, name):
        command = [*RIDGEMESH, name, "--listen", "127.0.0.1:0"]
        process = self._resources.enter_context(start_process(command, stderr=subprocess.PIPE))
        return re.search(r"127\.0\.0\.1:\d+", process.stderr.readline())[0]

    def get_directory(self, name):
        return self.directory / "nodes" / name

    def run_command(self, *arguments, node=None, expected_status=0):
        command = [*RIDGEMESH, *arguments, *(("--node", self.get_directory(node)) if node else ())]
        result = subprocess.run(
            list(map(str, command)), capture_output=True, text=True, timeout=TIMEOUT_S, env=self.environment
        )
        assert result.returncode == expected_status, result.stdout + result.stderr
        return result.stdout + result.stderr

    def start_nodes(self, *names):
        for name in names:
            command = [*RIDGEMESH, "run", self.get_directory(name)]
            process = start_process(command, stderr=subprocess.DEVNULL, env=self.environment)
            self._processes[name] = self._resources.enter_context(process)
        for name in names:
            wait_until(NodeClient(self.get_directory(name)).is_running)

    def kill_nodes(self, *names):
        for name in names:
            process = self._processes.pop(name)
            process.kill()
            process.wait()

    def signal_node(self, name, signal_number):
        self._processes[name].send_signal(signal_number)

    def erase_disk(self, name):
        shutil.rmtree(self.get_directory(name) / "state")

    def get(self, name, path):
        return self._request(name, "GET", path, None, 200)

    def post(self, name, path, /, expected_status=200, **body):
        return self._request(name, "POST", path, json.dumps(body), expected_status)

    def _request(self, name, method, path, body, expected_status):
        status, response = send_request(self.get_directory(name), method, path, body)
        assert status == expected_status, response
        return response

    def send_text(self, name, recipient, text, **fields):
        """Return the outbox message once it is delivered."""
        message = self.post(name, "/outbox", to=recipient, text=text, **fields)
        return self.wait_for_status(name, message, "delivered")

    def wait_for_status(self, name, message, status, timeout_s=TIMEOUT_S):
        def get_message():
            _, current = send_request(self.get_directory(name), "GET", f"/outbox/{message['message_id']}")
            return current.get("status") == status and current

        return wait_until(get_message, timeout_s)

    def wait_for_equal_logs(self, *names):
        def are_logs_equal():
            statuses = [self.get(name, "/status")["incident_log"] for name in names]
            return {(s["state"], s["digest"]) for s in statuses} == {("current", statuses[0]["digest"])}

        wait_until(are_logs_equal)

    def list_texts(self, name):
        return [message.get("text") for message in self.get(name, "/inbox")["messages"]][::-1]

    def list_alert_states(self, name):
        return [alert["state"] for alert in self.get(name, "/sos")["alerts"]]

    def get_team_state(self, name, team):
        return next(record["state"] for record in self.get(name, "/teams")["teams"] if record["name"] == team)
