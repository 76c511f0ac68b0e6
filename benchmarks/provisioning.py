"""Times the provisioning commands and a node's start-up, for a multiple of the default district.

Run: PYTHONPATH=tests uv run python benchmarks/provisioning.py SCALE
"""

import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

from support.processes import bind_socket, run_command, start_command

from ridgemesh.daemon.client import NodeClient

ROLE_COUNTS = {"handheld": 600, "relay": 28, "gateway": 12, "coordinator": 20}
ADDED_HANDHELD_COUNT = 60
REPEAT_COUNT = 3


def write_roster(path: Path, prefix: str, role_counts: dict[str, int], scale: int) -> Path:
    rows = (
        f"{prefix}{role}{index},{role}\n"
        for role, count in role_counts.items()
        for index in range(count * scale)
    )
    path.write_text("call sign,role\n" + "".join(rows))
    return path


def time_command_s(*arguments: object) -> float:
    start_s = time.perf_counter()
    result = run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return time.perf_counter() - start_s


def time_startup_s(directory: Path) -> float:
    client, start_s = NodeClient(directory), time.perf_counter()
    with start_command("run", directory, stderr=subprocess.DEVNULL) as process:
        while not client.is_running():
            assert process.poll() is None
            time.sleep(0.002)
        client.get_status()
        return time.perf_counter() - start_s


def measure_district(parent: Path, port: int, scale: int) -> Iterator[tuple[str, float]]:
    district = parent / "district"
    roster = write_roster(parent / "roster.csv", "", ROLE_COUNTS, scale)
    additions = write_roster(parent / "additions.csv", "new", {"handheld": ADDED_HANDHELD_COUNT}, scale)
    options = f"--hub=127.0.0.1:{port}", f"--modem=kiss+tcp://127.0.0.1:{port}"
    yield "provision", time_command_s("provision", roster, district, *options)
    for role in ROLE_COUNTS:
        yield f"run, until a {role} answers", time_startup_s(district / "nodes" / f"{role}0")
    yield "district list", time_command_s("district", "list", district)
    yield "district add, 10% more handhelds", time_command_s("district", "add", district, additions)
    yield "district revoke", time_command_s("district", "revoke", district, "handheld1")


def run_benchmark(scale: int) -> None:
    durations_s = defaultdict(list)
    for _ in range(REPEAT_COUNT):
        with TemporaryDirectory() as parent, bind_socket() as closed_socket:
            for name, duration_s in measure_district(Path(parent), closed_socket.getsockname()[1], scale):
                durations_s[name].append(duration_s)
    print(f"Median (maximum) of {REPEAT_COUNT} runs, in s:")
    for name, samples_s in durations_s.items():
        print(f"| {name} | {statistics.median(samples_s):.2f} ({max(samples_s):.2f}) |")


if __name__ == "__main__":
    run_benchmark(int(sys.argv[1]))
