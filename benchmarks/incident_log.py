"""Catch-up time and propagation delay of the incident log, on real processes.

Usage: incident_log.py [COORDINATOR_COUNT [LATENCY_S]]
LATENCY_S delays each direction of each coordinator's connection to the hub.
"""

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


def measure_delay_s(coordinators, index, text):
    """Send `text` to a handheld, so that only the log can take it to the other coordinators."""
    recipient, start_s = f"handheld{index}", time.monotonic()
    coordinators[index % len(coordinators)].client.send_message({"to": recipient, "text": text})
    for coordinator in coordinators:
        wait_until(lambda client=coordinator.client: client.list_conversation_messages(recipient))
    return time.monotonic() - start_s


def main(coordinator_count=20, latency_s=None):
    with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
        coordinators, senders = provision_coordinators(
            Path(directory), resources, coordinator_count, HANDHELD_COUNT, latency_s
        )
        utc_s = int(time.time())
        history = create_position_entries(senders, range(utc_s - 12 * 3600, utc_s, 600))
        online, absent = coordinators[:-3], coordinators[-3:]
        online[0].add_entries(history)
        for coordinator in online[1:]:
            shutil.copytree(
                online[0].layout.state_directory, coordinator.layout.state_directory, dirs_exist_ok=True
            )
        for coordinator in online:
            coordinator.start_node()
        wait_for_equal_logs(online)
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
        start_s = time.monotonic()
        online[0].client.send_group_message(
            {"text": "Meet at base", "is_to_everyone": True, "is_callout": True}
        )
        for coordinator in coordinators:
            wait_until(coordinator.client.list_group_messages)
        print(f"call-out: {time.monotonic() - start_s:.2f} s")
        for coordinator in coordinators:
            wait_until(
                lambda client=coordinator.client: any(
                    group["member_count"] == HANDHELD_COUNT + coordinator_count - 1
                    for group in client.list_group_messages()
                )
            )
        print(f"call-out with all its members: {time.monotonic() - start_s:.2f} s")
        wait_for_equal_logs(coordinators)
        print(
            "dropped writes:",
            sum(node.client.get_status()["daemon"]["dropped_uplink_write_count"] for node in coordinators),
        )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:2]), *map(float, sys.argv[2:]))
