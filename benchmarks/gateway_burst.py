"""Sends a real gateway 5,000 announces in a second, then 30,000 packets/s, and watches its state and memory.

Run: PYTHONPATH=tests uv run python benchmarks/gateway_burst.py [--trace-heap] [--duration SECONDS]
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

import click
from support.gateway_process import create_flood, open_gateway, read_cpu_s, read_memory_bytes

from ridgemesh.testbed.sim.load import generate_announces

BURST_COUNT = 5000
FLOOD_RATE_PER_S = 30_000
STATUS_INTERVAL_S = 0.5


def report_memory(label, gateway):
    snapshot = gateway.take_snapshot()
    resident_bytes = read_memory_bytes(gateway.process.pid, "Rss")
    print(f"{label:16} resident {resident_bytes:,} B, traced heap {snapshot.heap_bytes:,} B", flush=True)
    return snapshot


def measure_flood(gateway, duration_s):
    announces, flood = list(generate_announces(0, BURST_COUNT)), create_flood(20_000)
    expected_count = gateway.get_drop_count() + BURST_COUNT + FLOOD_RATE_PER_S * duration_s
    latencies_s, resident_sizes = [], []
    start_s, start_cpu_s = time.monotonic(), read_cpu_s(gateway.process.pid)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(gateway.send_frames, announces, BURST_COUNT, 1, frames_per_write=50)
        sender = executor.submit(
            gateway.send_frames, flood, FLOOD_RATE_PER_S, duration_s, frames_per_write=100
        )
        while not sender.done():
            requested_s = time.monotonic()
            gateway.client.get_status()
            latencies_s.append(time.monotonic() - requested_s)
            resident_sizes.append(read_memory_bytes(gateway.process.pid, "Rss"))
            time.sleep(STATUS_INTERVAL_S)
        sender.result()
    gateway.wait_for_drops(expected_count)
    elapsed_s, cpu_s = time.monotonic() - start_s, read_cpu_s(gateway.process.pid) - start_cpu_s
    print(f"dropped {expected_count:,} packets in {elapsed_s:.1f} s with {cpu_s / elapsed_s:.1%} of a core")
    print(f"{len(latencies_s)} statuses: median {median(latencies_s):.3f} s, max {max(latencies_s):.3f} s")
    print(f"resident during the flood: {min(resident_sizes):,} to {max(resident_sizes):,} B")


@click.command()
@click.option("--duration", "duration_s", default=600, help="Seconds of flood.")
@click.option(
    "--trace-heap", is_flag=True, help="Run tracemalloc, which inflates CPU time and resident size."
)
def run_benchmark(duration_s, trace_heap):
    with (
        tempfile.TemporaryDirectory() as directory,
        open_gateway(Path(directory) / "gateway") as gateway,
        gateway.run_process(is_instrumented=True, is_traced=trace_heap),
    ):
        report_memory("empty tables", gateway)
        gateway.fill_whitelist()
        expected_digests = report_memory("full tables", gateway).key_digests
        measure_flood(gateway, duration_s)
        # The watchdog ends the process, so an answer also shows that it did not fire.
        assert report_memory("after the flood", gateway).key_digests == expected_digests
        print(f"whitelist unchanged; uplink {gateway.client.get_status()['uplink']}")


if __name__ == "__main__":
    run_benchmark()
