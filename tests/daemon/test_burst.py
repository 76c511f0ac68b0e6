"""A real gateway process under a backbone flood. benchmarks/gateway_burst.py measures the timing."""

import sys

import pytest
from support.gateway_process import create_flood, open_gateway, read_memory_bytes

from ridgemesh.testbed.sim.load import generate_announces

# The 2,832 keys of full tables would take over 270,000 bytes in a dict.
HEAP_GROWTH_BYTES_MAX = 16_384
RESIDENT_GROWTH_BYTES_MAX = 2**20


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")
@pytest.mark.parametrize("is_traced", [False, True])
def test_full_tables_and_flood_grow_no_memory_and_change_no_entry(tmp_path, is_traced):
    frames = [*generate_announces(0, 5000), *create_flood(20_000)]
    with (
        open_gateway(tmp_path / "gateway") as gateway,
        gateway.run_process(is_instrumented=True, is_traced=is_traced),
    ):
        empty = gateway.take_snapshot()
        empty_resident_bytes = read_memory_bytes(gateway.process.pid, "Rss")
        gateway.fill_whitelist()
        full = gateway.take_snapshot()
        assert set(full.key_digests).isdisjoint(empty.key_digests)

        gateway.send_bytes(b"".join(frames))
        gateway.wait_for_drops(len(frames))

        flooded = gateway.take_snapshot()  # Fails if the watchdog ended the process.
        assert flooded.key_digests == full.key_digests
        assert gateway.client.get_status()["uplink"]["connection_count"] == 1
        if is_traced:
            assert flooded.heap_bytes > 0
            assert max(full.heap_bytes, flooded.heap_bytes) - empty.heap_bytes < HEAP_GROWTH_BYTES_MAX
        else:
            resident_bytes = read_memory_bytes(gateway.process.pid, "Rss")
            assert resident_bytes - empty_resident_bytes < RESIDENT_GROWTH_BYTES_MAX
