"""The incident log on real processes."""

import os
import select
import shutil
import signal
import time
from collections import Counter
from copy import copy
from random import Random

import pytest
from support.api import invoke_command
from support.commands import run_hub
from support.coordinators import create_position_entries, provision_coordinators, wait_for_equal_logs
from support.processes import bind_socket, create_identity, wait_until

from ridgemesh.crypto.roster_changes import encode_revocation, get_update, sign_change
from ridgemesh.messaging.store.snapshot import open_snapshot
from ridgemesh.node.backup import back_up_node, restore_node
from ridgemesh.node.config import parse_tcp_address
from ridgemesh.node.directory import load_node

pytestmark = pytest.mark.slow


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


def list_shared_texts(coordinator):
    """Return what it has received for `command`, and what any coordinator has written to a handheld."""
    client = coordinator.client
    messages = client.list_inbox() + client.list_conversation_messages("handheld0", limit=200)
    messages += [message for message in client.list_outbox() if message["call_sign"] == "command"]
    return Counter(message["text"] for message in messages)


@pytest.mark.parametrize("seed", [1, 2])
def test_logs_converge_through_random_kills_pauses_partitions_and_disk_losses(tmp_path, resources, seed):
    """A disk is lost only while the first coordinator, which keeps its own, has a copy of the same log."""
    coordinators, _ = provision_coordinators(tmp_path, resources, 4, 1, latency_s=0.02)
    hub_addresses = [parse_tcp_address(resources.enter_context(run_hub())) for _ in range(2)]
    random, texts = Random(seed), []

    def set_sides(sides):
        for coordinator, side in zip(coordinators, sides, strict=True):
            coordinator.proxy.set_target(hub_addresses[side])

    def write_texts(authors):
        for author in random.choices(authors, k=8):
            texts.append(f"Confidential text {len(texts)}")
            recipient = random.choice(["command", "handheld0"])
            author.client.send_message({"to": recipient, "text": texts[-1], "is_private": False})
            time.sleep(random.uniform(0, 0.5))

    set_sides([0] * 4)
    for coordinator in coordinators:
        coordinator.start_node()
    for fault in random.sample(["kill", "pause", "partition", "empty", "old"] * 2, k=10):
        faulty_coordinator, backup_directory = (
            random.choice(coordinators[1:]),
            tmp_path / f"backup{len(texts)}",
        )
        others = [coordinator for coordinator in coordinators if coordinator is not faulty_coordinator]
        back_up_node(faulty_coordinator.layout.directory, backup_directory)
        if fault == "partition":
            set_sides(random.sample([0, 0, 1, 1], k=4))
        write_texts(coordinators)
        if fault == "pause":
            faulty_coordinator.process.send_signal(signal.SIGSTOP)
            write_texts(others)
            faulty_coordinator.process.send_signal(signal.SIGCONT)
            continue
        if fault in ("empty", "old"):
            set_sides([0] * 4)
            wait_for_equal_logs([coordinators[0], faulty_coordinator])
        faulty_coordinator.kill_node()
        write_texts(others)
        if fault == "empty":
            shutil.rmtree(faulty_coordinator.layout.state_directory)
        elif fault == "old":
            restore_node(backup_directory, faulty_coordinator.layout.directory)
        faulty_coordinator.start_node()
    set_sides([0] * 4)
    wait_for_equal_logs(coordinators)
    assert [list_shared_texts(coordinator) for coordinator in coordinators] == [Counter(texts)] * 4

    base, peer, _, revoked = coordinators
    node = load_node(base.layout.directory)
    roster = copy(node.membership.roster.founding)
    sign_change(roster, create_identity("authority"), encode_revocation(4))
    base.client.apply_membership_item("update", get_update(roster, roster.number))
    wait_until(
        lambda: all(c.client.get_status()["membership"]["roster_number"] == 2 for c in coordinators[:3])
    )
    base.client.send_message({"to": "handheld0", "text": "After the revocation", "is_private": False})
    wait_until(lambda: list_shared_texts(peer)["After the revocation"])
    revoked.kill_node()
    revoked.start_node()
    wait_until(lambda: revoked.get_log_status()["state"] == "alone")
    assert list_shared_texts(revoked) == Counter(texts)
    traffic = b"".join(coordinator.proxy.traffic for coordinator in coordinators)
    with open_snapshot(node.layout.database) as database:
        bodies = [body for (body,) in database.execute("SELECT body FROM incident_log")]
    assert b"Confidential" not in traffic and not any(
        body[-28:-16] in traffic for body in bodies if len(body) > 60
    )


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
    _, active = sorted(
        coordinators, key=lambda node: node.client.get_status()["daemon"]["cot"]["is_log_forwarded"]
    )
    request = {
        "to": "command",
        "location": {"lat": 46, "lon": 7},
        "fix_time_s": time.time(),
    }
    active.client.send_message(request)
    wait_until(lambda: count_events(active.layout.directory.name))
    time.sleep(2)
    assert count_events("handheld0") == count_events(active.layout.directory.name) == 1
    active.kill_node()
    wait_until(lambda: count_events("handheld0") == 2)
