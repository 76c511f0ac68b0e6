"""Time and size of an incident's timeline and archive: `incident_record.py [DAY_COUNT]`.

The incident has a position from each of 600 members every 10 minutes.
"""

import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.coordinators import create_position_entries, provision_coordinators
from support.processes import run_command


def main(day_count=1):
    with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
        (node,), senders = provision_coordinators(Path(directory), resources, 1, 600)
        start_s = int(time.time()) - day_count * 86_400
        for day_start_s in range(start_s, start_s + day_count * 86_400, 86_400):
            node.add_entries(create_position_entries(senders, range(day_start_s, day_start_s + 86_400, 600)))
        size_bytes, time_s = node.layout.database.stat().st_size, time.monotonic()
        node.start_node()
        print(f"start: {time.monotonic() - time_s:.1f} s")
        node.client.close_incident(node.client.open_incident("Search", start_s)["incident_id"])
        node.process.terminate()
        node.process.wait()
        for arguments in ("timeline", "--search", "glove"), ("archive", "Search", Path(directory, "archive")):
            time_s = time.monotonic()
            run_command(
                "incident", *arguments, "--node", node.layout.directory, timeout_s=3600
            ).check_returncode()
            print(f"{arguments[0]}: {time.monotonic() - time_s:.1f} s")
        print(f"database: {size_bytes / 1e6:.1f} MB, then {node.layout.database.stat().st_size / 1e6:.1f} MB")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
