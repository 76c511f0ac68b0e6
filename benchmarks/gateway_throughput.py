"""Feeds the same announces over TCP to a gateway with a full whitelist and to an rns 0.9.3 transport node.

Run: PYTHONPATH=tests uv run python benchmarks/gateway_throughput.py
"""

import socket
import tempfile
import time
from contextlib import closing, contextmanager
from pathlib import Path
from random import Random

from support.gateway_process import open_gateway, read_cpu_s, read_memory_bytes
from support.stock import LOOPBACK_HOST, StockNetwork

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.testbed.sim.load import generate_announces

ANNOUNCE_COUNT = 50_000
GATEWAY_REPEAT_COUNT = 40
ROUND_COUNT = 3
PACED_RATE_PER_S = 300
PACED_DURATION_S = 20
PATH_CHECK_DURATION_S = 20  # After a restart, the gateway probes the hub path of every handheld.
STOCK_DEFAULT_LOG_LEVEL = 4


@contextmanager
def measure_process(label, process_id, packet_count):
    start_s, start_cpu_s = time.monotonic(), read_cpu_s(process_id)
    yield
    elapsed_s, cpu_s = time.monotonic() - start_s, read_cpu_s(process_id) - start_cpu_s
    print(
        f"{label:22} {packet_count / elapsed_s:9,.0f} packets/s {cpu_s / packet_count * 1e6:7.2f} CPU µs each"
        f" {cpu_s / elapsed_s:7.2%} of a core {read_memory_bytes(process_id, 'Rss') / 1e6:5.1f} MB resident",
        flush=True,
    )


def measure_gateway(gateway, announces):
    stream, packet_count = b"".join(announces), len(announces) * GATEWAY_REPEAT_COUNT
    expected_count = gateway.get_drop_count() + packet_count
    with measure_process("gateway, saturated", gateway.process.pid, packet_count):
        for _ in range(GATEWAY_REPEAT_COUNT):
            gateway.send_bytes(stream)
        gateway.wait_for_drops(expected_count)
    packet_count = PACED_RATE_PER_S * PACED_DURATION_S
    with measure_process(f"gateway at {PACED_RATE_PER_S}/s", gateway.process.pid, packet_count):
        # One segment for each announce is the worst case.
        gateway.send_frames(announces, PACED_RATE_PER_S, PACED_DURATION_S, frames_per_write=1)
    gateway.wait_for_drops(expected_count + packet_count)


def measure_stock_node(hub, announces):
    """The node handles a connection in order, so the echo of a final packet marks the end of its work."""
    identity, splitter = generate_identity(Random(1)), FrameSplitter()
    sentinel = BackbonePacket(PacketType.DATA, identity.address, b"end of load", transport_id=hub.address)
    with socket.create_connection((LOOPBACK_HOST, hub.port), timeout=300) as connection:
        connection.sendall(encode_frame(create_announce(identity, 1).to_packet().encode()))
        connection.recv(4096)  # The rebroadcast shows that the path exists.
        with measure_process("rns 0.9.3, saturated", hub.process_id, len(announces)):
            connection.sendall(b"".join(announces) + encode_frame(sentinel.encode()))
            packets = []
            while not any(packet.endswith(sentinel.body) for packet in packets):
                data = connection.recv(65_536)
                assert data, "the stock node closed the connection before it echoed the sentinel"
                packets = splitter.split_packets(data)


def run_benchmark(directory):
    announces = list(generate_announces(0, ANNOUNCE_COUNT))
    with open_gateway(directory / "gateway") as gateway:
        with gateway.run_process(is_instrumented=True):
            gateway.fill_whitelist()
        with gateway.run_process():
            time.sleep(PATH_CHECK_DURATION_S)
            gateway.wait_until_full()
            for round_index in range(ROUND_COUNT):
                measure_gateway(gateway, announces)
                with closing(StockNetwork(directory / str(round_index))) as stock:
                    measure_stock_node(stock.start_hub(log_level=STOCK_DEFAULT_LOG_LEVEL), announces)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(Path(temporary_directory))
