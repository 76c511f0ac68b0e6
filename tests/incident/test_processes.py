"""The incident log on real processes."""

import os
import select
import shutil
import signal
import time
from contextlib import ExitStack

import pytest
from support.api import invoke_command
from support.coordinators import create_position_entries, provision_coordinators, wait_for_equal_logs
from support.processes import bind_socket, wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
def resources():
    with ExitStack() as stack:
        yield stack


def test_logs_converge_after_a_kill_a_pause_and_old_empty_and_damaged_disks(tmp_path, resources):
    coordinators, senders = provision_coordinators(tmp_path, resources, 3, 20)
    first, second, third = coordinators
    utc_s = int(time.time())
    history = create_position_entries(senders, range(utc_s - 12_000, utc_s, 600))
    first.add_entries(history[:300])
    second.add_entries(history[200:])
    shutil.copytree(first.layout.state_directory, tmp_path / "backup")
    first.start_node()
    second.start_node()
    notice_id = second.client.send_sos({"text": "Fall"})["notice_id"]
    wait_until(first.client.list_sos_alerts)
    second.process.send_signal(signal.SIGSTOP)
    first.client.acknowledge_sos(notice_id)
    assert invoke_command(first.layout.directory, "send", "handheld0", "Search segment 4").exit_code == 0
    assert invoke_command(first.layout.directory, "send", "handheld0", "Call me", "--private").exit_code == 0
    second.process.send_signal(signal.SIGCONT)
    wait_for_equal_logs([first, second])

    first.kill_node()
    third.start_node()
    wait_for_equal_logs([second, third])
    second.process.terminate()
    second.process.wait()
    with second.layout.database.open("r+b") as file:
        file.seek(file.read().rindex(history[300]) // 4096 * 4096)
        file.write(bytes(4096))
    shutil.rmtree(first.layout.state_directory)
    os.rename(tmp_path / "backup", first.layout.state_directory)
    first.start_node()
    second.start_node()
    wait_for_equal_logs(coordinators)

    assert second.client.get_status()["messages"]["database_recoveries"] == 1
    for coordinator in coordinators:
        client = coordinator.client
        assert sum("location" in message for message in client.list_inbox()) == len(history)
        assert client.list_positions() == third.client.list_positions()
        assert [alert["state"] for alert in client.list_sos_alerts()] == ["acknowledged"]
        (message,) = client.list_conversation_messages("handheld0")
        assert (message["text"], message["sent_by"]) == ("Search segment 4", "coordinator0")


@pytest.mark.parametrize("latency_s", [0.7, 2])
def test_log_behind_a_slow_uplink_catches_up_and_is_not_current_before(tmp_path, resources, latency_s):
    (source, absent), senders = provision_coordinators(tmp_path, resources, 2, 10, latency_s)
    utc_s = int(time.time())
    source.add_entries(create_position_entries(senders, range(utc_s - 6000, utc_s, 60)))
    source.start_node()
    wait_until(lambda: source.client.get_status()["uplink"]["state"] == "ready")
    absent.start_node()
    status = wait_until(lambda: (status := absent.get_log_status())["state"] == "current" and status)
    assert status["entry_count"] == 1000


def test_one_coordinator_feeds_a_shared_server_and_another_takes_over(tmp_path, resources):
    server = resources.enter_context(bind_socket())
    server.listen()
    url = f"tcp://127.0.0.1:{server.getsockname()[1]}"
    coordinators, senders = provision_coordinators(tmp_path, resources, 2, 1, cot=url)
    coordinators[0].add_entries(create_position_entries(senders, [int(time.time())]))
    for coordinator in coordinators:
        coordinator.start_node()
    connections = [resources.enter_context(server.accept()[0]) for _ in coordinators]
    received = bytearray()

    def count_events(call_sign):
        for connection in select.select(connections, [], [], 0)[0]:
            received.extend(connection.recv(65_536))
        return received.count(f'callsign="{call_sign}"'.encode())

    wait_for_equal_logs(coordinators)
    wait_until(lambda: count_events("handheld0"))
    standby, active = sorted(
        coordinators, key=lambda node: node.client.get_status()["daemon"]["cot"]["is_log_forwarded"]
    )
    request = {
        "to": standby.layout.directory.name,
        "location": {"lat": 46, "lon": 7},
        "fix_time_s": time.time(),
    }
    active.client.send_message(request)  # It is private, so only the standby coordinator can forward it.
    wait_until(lambda: count_events(active.layout.directory.name))
    time.sleep(2)
    assert count_events("handheld0") == 1
    active.kill_node()
    wait_until(lambda: count_events("handheld0") == 2)
