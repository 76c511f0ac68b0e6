import asyncio
import io
import json
import os
import signal
import subprocess
from collections import Counter

import pytest
from support.cluster_scenarios import ROLES, create_document, create_fault, create_send, write_scenario
from support.processes import TIMEOUT_S, run_command, start_command, wait_until

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.hub_server import HubServer
from ridgemesh.daemon.watchdog import WATCHDOG_SIGNAL
from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.run import open_cluster
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.fading import FIELD_FADING


def replay_scenario(directory, duration_s, events):
    """Return the report, and the number of trace lines of each event name."""
    scenario_path, trace_path = write_scenario(directory, duration_s, events), directory / "trace.jsonl"
    result = run_command(
        "cluster", scenario_path, "--json", "--trace", trace_path, timeout_s=duration_s + TIMEOUT_S
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert "submitted" in result.stderr
    return json.loads(result.stdout), Counter(
        json.loads(line)["event"] for line in trace_path.read_text().splitlines()
    )


async def wait_for_deliveries(cluster, expected_count):
    records = cluster.runner.recorder.messages.records.values()
    async with asyncio.timeout(TIMEOUT_S):
        while sum(record.delivered_at_s is not None for record in records) < expected_count:
            await asyncio.sleep(0.1)


@pytest.mark.slow
def test_command_reports_skipped_failed_and_pending_messages(tmp_path):
    events = [
        create_fault("crash", 0, "desk", 99),
        create_send(0.1, "desk", "base"),
        create_send(0.1, "base", "desk", text="x" * 5000),
        create_send(2, "base", "desk", expiry_s=1),
        create_send(2, "base", "desk"),
    ]
    report, _ = replay_scenario(tmp_path, 6, events)
    assert report["messages"] == {"measured": 2, "delivered": 0, "failed": 1, "pending": 1, "skipped": 2}
    assert report["process_count"] == len(ROLES) - 1


@pytest.mark.slow
def test_messages_to_and_from_command_and_an_sos_are_delivered():
    events = [
        create_send(1, "team", "command"),
        create_send(2, "base", "team", shared=True),
        {"type": "sos", "at_s": 3, "from": "team", "text": "Leg injury"},
    ]

    async def replay_events():
        async with open_cluster(parse_scenario(create_document(999, events))) as cluster:
            await wait_for_deliveries(cluster, len(events))
            return await cluster.finish_cluster()

    report = asyncio.run(replay_events())
    assert report["violations"] == []
    assert report["groups"]["sos"]["delivered"] == 1


@pytest.mark.slow
def test_trace_has_faded_signal_reports():
    fading = FIELD_FADING._asdict() | {"handheld_shadowing_db": 0}
    document = create_document(
        999, [create_send(1, "team", "base")], links=[["team", "gate", 12, 0, 60, 0]], fading=fading
    )
    document["radio"] = document["radio"] | {"bitrate_bps": 100_000, "preamble_s": 0.005, "latency_s": 0.01}
    trace_file = io.StringIO()

    async def deliver_message():
        async with open_cluster(parse_scenario(document), trace_file) as cluster:
            await wait_for_deliveries(cluster, 1)

    asyncio.run(deliver_message())
    reports = [json.loads(line).get("margins_db", {}) for line in trace_file.getvalue().splitlines()]
    assert {report["team"] for report in reports if "team" in report} == {31}
    assert {report["gate"] for report in reports if "gate" in report} - {12, 31}


@pytest.mark.slow
def test_events_are_recorded_once_across_kills_through_an_external_hub():
    sends = [create_send(2 + index / 20, "base", "desk") for index in range(10)]
    sends.append(create_send(2, "../press", "../Press"))
    kills = [create_fault("crash", 2.4, "desk", 0.2), create_fault("crash", 2.5, "base", 0.2)]

    async def replay_with_hub():
        hub = HubServer()
        address = await hub.start_listening(TcpAddress("127.0.0.1", 0))
        task = asyncio.create_task(hub.serve_forever())
        async with open_cluster(
            parse_scenario(create_document(999, sends + kills)), hub_addresses=[address]
        ) as cluster:
            await wait_for_deliveries(cluster, len(sends))
            assert len(hub.connections) >= 4
            report = await cluster.finish_cluster()
        task.cancel()
        return report

    report = asyncio.run(replay_with_hub())
    assert (report["violations"], report["messages"]["delivered"]) == ([], len(sends))


def test_disks_are_replaced_and_watchdog_exits_are_restarted():
    async def apply_faults():
        async with open_cluster(parse_scenario(create_document(999))) as cluster:

            async def get_process_id():
                await asyncio.sleep(0)
                async with cluster.processes["gate"].operation_lock:
                    return (await cluster.call_api("gate", NodeClient.get_status))["daemon"]["process_id"]

            await get_process_id()
            marker = cluster.directories["gate"] / "state" / "marker"
            marker.write_text("old")
            cluster.save_disk("gate", 7)
            await get_process_id()
            marker.write_text("new")
            for disk, expected_content in ("keep", "new"), ("stale", "old"), ("empty", False):
                cluster.runner.start_fault("crash", "gate", disk, 7)
                cluster.runner.end_fault("crash", "gate")
                process_id = await get_process_id()
                assert (marker.exists() and marker.read_text()) == expected_content

            os.kill(process_id, WATCHDOG_SIGNAL)
            assert await get_process_id() != process_id
            return await cluster.finish_cluster()

    assert asyncio.run(apply_faults())["watchdog_resets"] == 1


def test_node_that_cannot_boot_ends_the_run_with_its_error(tmp_path):
    result = run_command("cluster", write_scenario(tmp_path, 60, state_budget_bytes=100))
    assert result.returncode == 2
    assert "state_budget_bytes=100" in result.stderr.splitlines()[-1]


def test_node_that_keeps_exiting_ends_the_run(monkeypatch):
    monkeypatch.setattr("ridgemesh.testbed.cluster.processes.RESTART_DELAY_S", 0)

    async def kill_repeatedly():
        async with open_cluster(parse_scenario(create_document(999))) as cluster, asyncio.timeout(TIMEOUT_S):
            while status := await cluster.call_api("team", NodeClient.get_status):
                os.kill(status["daemon"]["process_id"], signal.SIGKILL)

    with pytest.raises(InputError, match="'team' exited 6 times"):
        asyncio.run(kill_repeatedly())


def is_alive(process_id):
    state = subprocess.run(
        ["ps", "-o", "stat=", "-p", str(process_id)], capture_output=True, text=True
    ).stdout
    return state.strip()[:1] not in ("", "Z")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_or_file_outlives_the_orchestrator(tmp_path, signal_number):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    # A shell starts background jobs with SIGINT ignored, which the orchestrator would inherit.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with start_command("cluster", write_scenario(tmp_path, 999), env=environment) as orchestrator:
        wait_until(lambda: len(list(tmp_path.glob("ridgemesh-*/[!.]*/api.port"))) == len(ROLES))
        clients = map(NodeClient, tmp_path.glob("ridgemesh-*/*"))
        process_ids = [client.get_status()["daemon"]["process_id"] for client in clients]
        os.kill(process_ids[0], signal.SIGSTOP)
        orchestrator.send_signal(signal_number)
        assert orchestrator.wait(TIMEOUT_S) != 0
    wait_until(lambda: not any(map(is_alive, process_ids)) and not any(tmp_path.glob("ridgemesh-*")))


@pytest.mark.slow
def test_every_event_type_keeps_the_promises(tmp_path):
    pairs = ("team", "base"), ("base", "team"), ("team", "../press"), ("../press", "team")
    sends = [create_send(20 + 8 * index, *pair) for index, pair in enumerate(pairs * 3)]
    faults = [
        {"type": "announce_burst", "at_s": 15, "count": 5000, "duration_s": 2},
        {"type": "backbone_flood", "at_s": 30, "kind": "data", "rate_per_s": 2000, "duration_s": 60},
        {"type": "set_links", "at_s": 35, "node": "team", "links": [["team", "gate", 9, 0.05]]},
        create_fault("crash", 45, "gate", 3, disk="keep"),
        create_fault("crash", 53, "team", 3),
        create_fault("pause", 58, "base", 40),
        create_fault("uplink_outage", 70, "gate", 30),
        create_fault("crash", 110, "gate", 3, disk="empty"),
    ]
    report, line_counts = replay_scenario(tmp_path, 420, sends + faults)
    assert line_counts["shown"] == line_counts["delivered"] == len(sends)
    assert report["backbone"]["dropped"] > 100_000
    cpu = report["cpu_by_role"]["gateway"]
    assert 0 < cpu["running_share_max"] <= cpu["core_count"] < 1


@pytest.mark.slow
@pytest.mark.parametrize("modem", ["meshcore", "rnode", "plain", "sx126x"])
def test_nodes_use_the_serial_driver_of_the_modem_through_a_crash(modem):
    events = [
        create_send(1, "team", "base"),
        create_fault("crash", 8, "gate", 2),
        create_send(9, "base", "team"),
    ]

    async def run_scenario():
        async with open_cluster(parse_scenario(create_document(999, events), modem)) as cluster:
            await wait_for_deliveries(cluster, 2)
            status = await cluster.call_api("gate", NodeClient.get_status)
            return status["daemon"]["modem"], await cluster.finish_cluster()

    url, report = asyncio.run(run_scenario())
    assert url.startswith({"plain": "kiss+serial"}.get(modem, modem))
    assert (report["messages"]["delivered"], report["violations"]) == (2, [])
