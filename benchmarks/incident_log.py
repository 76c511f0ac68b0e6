"""Catch-up time and propagation delay of the incident log, on real processes.

Usage: incident_log.py [COORDINATOR_COUNT [LATENCY_S]]
LATENCY_S delays each direction of each coordinator's connection to the hub.
"""

import operator
import os
import shutil
import statistics
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.coordinators import create_position_entries, provision_coordinators, wait_for_equal_logs
from support.processes import wait_until

HANDHELD_COUNT = 600
ITEM_COUNT = 10
ABSENT_COUNT = 3


def measure_delay_s(coordinators, index, text):
    """Send `text` to a handheld, so that only the log can take it to the other coordinators."""
    recipient, start_s = f"handheld{index}", time.monotonic()
    coordinators[index % len(coordinators)].client.send_message({"to": recipient, "text": text})
    for coordinator in coordinators:
        wait_until(lambda client=coordinator.client: client.list_conversation_messages(recipient))
    return time.monotonic() - start_s


def read_cpu_times_s(coordinators):
    return [
        int(Path(f"/proc/{node.process.pid}/schedstat").read_text().split()[0]) / 1e9 for node in coordinators
    ]


def measure_callout(coordinators):
    """Print the time until every coordinator has the row of each member."""
    member_count = HANDHELD_COUNT + len(coordinators) - 1
    start_s, start_cpu_times_s = time.monotonic(), read_cpu_times_s(coordinators)
    request = {"text": "Meet at base", "is_to_everyone": True, "is_callout": True}
    notice_id = coordinators[0].client.send_group_message(request)["notice_id"]
    for coordinator in coordinators:
        wait_until(
            lambda client=coordinator.client: any(
                (group["notice_id"], group["member_count"]) == (notice_id, member_count)
                for group in client.list_group_messages()
            )
        )
    elapsed_s = time.monotonic() - start_s
    author_s, *peers_s = map(operator.sub, read_cpu_times_s(coordinators), start_cpu_times_s)
    print(
        f"call-out with all its members: {elapsed_s:.2f} s;"
        f" CPU {author_s:.2f} s at the author, {statistics.median(peers_s):.2f} s at the median peer"
    )


def main(coordinator_count=20, latency_s=None):
    with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
        coordinators, senders = provision_coordinators(
            Path(directory), resources, coordinator_count, HANDHELD_COUNT, latency_s
        )
        utc_s = int(time.time())
        history = create_position_entries(senders, range(utc_s - 12 * 3600, utc_s, 600))
        online_count = max(1, coordinator_count - ABSENT_COUNT)
        online, absent = coordinators[:online_count], coordinators[online_count:]
        online[0].add_entries(history)
        for coordinator in online[1:]:
            shutil.copytree(
                online[0].layout.state_directory, coordinator.layout.state_directory, dirs_exist_ok=True
            )
        for coordinator in online:
            coordinator.start_node()
        if online_count > 1:
            wait_for_equal_logs(online)
        else:
            wait_until(lambda: online[0].get_log_status()["state"] == "alone")
        for coordinator in absent:
            start_s = time.monotonic()
            coordinator.start_node()
            wait_for_equal_logs([online[0], coordinator], timeout_s=900)
            print(f"{len(history)} entries: current {time.monotonic() - start_s:.1f} s after the start")
            assert coordinator.client.list_positions() == online[0].client.list_positions()
        for first_index, text in (0, "Search segment 4"), (ITEM_COUNT, os.urandom(1000).hex()):
            indexes = range(first_index, first_index + ITEM_COUNT)
            delays_s = [measure_delay_s(coordinators, index, text) for index in indexes]
            print(f"{len(text)} bytes: median {statistics.median(delays_s):.2f} s, max {max(delays_s):.2f} s")
        for _ in range(3):
            measure_callout(coordinators)
            wait_for_equal_logs(coordinators)
        print(
            "dropped writes:",
            sum(node.client.get_status()["daemon"]["dropped_uplink_write_count"] for node in coordinators),
        )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:2]), *map(float, sys.argv[2:]))
