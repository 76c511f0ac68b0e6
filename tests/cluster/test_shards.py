"""`ridgemesh cluster` as several shards and hubs on loopback."""

import json
import signal
import socket
import subprocess
import time
from contextlib import ExitStack

import pytest
from support.cluster_scenarios import create_document, create_fault, create_send, write_scenario
from support.processes import TIMEOUT_S, reserve_port, run_command, start_command

from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.shard_protocol import ShardPlan
from ridgemesh.testbed.scenario.model import parse_scenario


class Machines:
    """Two hubs, and the shards of one run. Shard 1 hosts `team` and `base`, and shard 2 `gate` and `desk`."""

    def __init__(self, resources):
        self._resources = resources
        self.port = resources.enter_context(reserve_port())
        self.hubs = [self._start_command("hub", "--listen", "127.0.0.1:0") for _ in range(2)]
        self._options = [f"--hub={hub.stderr.readline().split()[-1]}" for hub in self.hubs]
        self._options += ["--json", "--shards=3", f"--controller=127.0.0.1:{self.port}"]

    def start_shard(self, scenario_path, index):
        return self._start_command("cluster", scenario_path, *self._options, "--shard", index)

    def start_shards(self, scenario_path):
        return [self.start_shard(scenario_path, index) for index in range(3)]

    def _start_command(self, *arguments):
        return self._resources.enter_context(
            start_command(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        )


@pytest.fixture
def machines():
    with ExitStack() as resources:
        yield Machines(resources)


def wait_for_line(process, text):
    output = ""
    while text not in output:
        line = process.stderr.readline()
        assert line, f"the process ended without printing {text!r}:\n{output}"
        output += line


def read_report(controller, duration_s):
    output, errors = controller.communicate(timeout=duration_s + TIMEOUT_S)
    assert controller.returncode == 0, output + errors
    return json.loads(output)


def test_each_node_belongs_to_one_shard():
    plan = ShardPlan(parse_scenario(create_document(1)), 3, TcpAddress("127.0.0.1", 1))
    assert plan.list_names(1) == ["team", "base", "../Press"]
    assert plan.list_names(2) == ["gate", "desk", "../press"]


@pytest.mark.slow
def test_nodes_of_a_lost_shard_count_as_crashed(tmp_path, machines):
    events = [create_send(at_s, *pair) for at_s in (1, 25) for pair in (("base", "desk"), ("desk", "base"))]
    events.append(create_fault("crash", 3, "team", 1))
    controller, surviving_shard, killed_shard = machines.start_shards(write_scenario(tmp_path, 27, events))
    wait_for_line(controller, "2 delivered")
    killed_shard.kill()
    report = read_report(controller, 27)
    assert report["messages"] == {"measured": 3, "delivered": 2, "failed": 0, "pending": 1, "skipped": 1}
    assert [shard["lost_at_s"] is None for shard in report["shards"]] == [True, False]
    assert report["frames"]["received"] > 0
    assert (report["socket_dropped_packets_by_node"], report["socket_dropped_load_bytes"]) == ({}, 0)
    assert surviving_shard.wait(TIMEOUT_S) == 0


@pytest.mark.slow
@pytest.mark.parametrize("is_lost", [False, True])
def test_paused_shard_makes_the_timing_invalid_or_is_lost(tmp_path, machines, is_lost):
    events = [create_send(1, *pair) for pair in (("base", "desk"), ("desk", "base"))]
    controller, _, paused_shard = machines.start_shards(write_scenario(tmp_path, 60, events))
    wait_for_line(controller, "2 delivered")
    paused_shard.send_signal(signal.SIGSTOP)
    if is_lost:
        wait_for_line(controller, "shard 2 was lost")
    else:
        time.sleep(3)
    paused_shard.send_signal(signal.SIGCONT)
    report = read_report(controller, 60)
    assert [shard["lost_at_s"] is not None for shard in report["shards"]] == [False, is_lost]
    assert is_lost or not report["is_timing_valid"]


def test_controller_refuses_other_scenarios_and_shards_end_with_it(tmp_path, machines):
    (tmp_path / "other").mkdir()
    scenario_path = write_scenario(tmp_path, 999)
    controller, shard = (machines.start_shard(scenario_path, index) for index in range(2))
    wait_for_line(controller, "shard 1 joined")
    with socket.create_connection(("127.0.0.1", machines.port)) as browser:
        browser.sendall(b"GET / HTTP/1.1\r\n\r\n")
    for path, expected_error in (
        (scenario_path, "already joined"),
        (write_scenario(tmp_path / "other", 5), "differs"),
    ):
        refused = machines.start_shard(path, 1)
        wait_for_line(refused, expected_error)
        assert refused.wait(TIMEOUT_S) == 2
    controller.kill()
    wait_for_line(shard, "lost the connection to shard 0")


@pytest.mark.parametrize(
    ("options", "expected_error"),
    [
        ("--shard 1", "must be given together"),
        ("--shard 2 --shards 2 --controller 127.0.0.1:1", "is not below --shards 2"),
        ("--shard 1 --shards 2 --controller 127.0.0.1:1", "requires --hub"),
    ],
)
def test_inconsistent_options_are_refused(tmp_path, options, expected_error):
    result = run_command("cluster", write_scenario(tmp_path, 1), *options.split())
    assert result.returncode == 2 and expected_error in result.stderr


@pytest.mark.slow
def test_messages_cross_shards_through_faults_and_a_silent_hub(tmp_path, machines):
    pairs = ("team", "desk"), ("desk", "team"), ("team", "../press"), ("../press", "team")
    sends = [create_send(20 + 12 * index, *pair) for index, pair in enumerate(pairs * 2)]
    faults = [
        {"type": "backbone_flood", "at_s": 20, "kind": "data", "rate_per_s": 1000, "duration_s": 20},
        {"type": "set_links", "at_s": 35, "node": "team", "links": [["team", "gate", 9, 0.05]]},
        create_fault("crash", 45, "gate", 3, disk="keep"),
        create_fault("crash", 50, "team", 3),
    ]
    controller, *_ = machines.start_shards(write_scenario(tmp_path, 420, sends + faults))
    wait_for_line(controller, "6 submitted")
    machines.hubs[0].send_signal(signal.SIGSTOP)
    report = read_report(controller, 420)
    assert report["messages"]["delivered"] == report["groups"]["surviving_shards"]["delivered"] == len(sends)
    assert report["replies"]["forwarded"] > 0
    assert report["backbone"]["dropped"] > 100_000
