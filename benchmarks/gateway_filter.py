"""Measures the CPU time for which the boundary filter drops one packet, and that of simpler designs.

Run: uv run python benchmarks/gateway_filter.py
"""

import time
from functools import partial
from random import Random
from statistics import median

from ridgemesh.backbone.framing import FLAG, FrameSplitter, encode_frame
from ridgemesh.backbone.packet import BackbonePacket, PacketType, parse_packet
from ridgemesh.core.arena import Arena
from ridgemesh.gateway.whitelist.filter import BoundaryFilter, Verdict
from ridgemesh.gateway.whitelist.hash_table import HashTable

PACKET_COUNT = 100_000
CHUNK_BYTES = 16_384
ROUND_COUNT = 7


def create_variants(random, entry_count):
    arena = Arena(65_536)
    table = HashTable(arena, "remote", 2000, 3)
    for _ in range(entry_count):
        table.set_value(random.randbytes(16), 7)
    boundary_filter = BoundaryFilter(arena, (table,) * 4, bytes(16), lambda *_: Verdict.ADMITTED)
    split_packets = FrameSplitter().split_packets
    return {
        "split only": lambda data: data.split(FLAG),
        "BoundaryFilter": partial(boundary_filter.receive_bytes, now_s=0),
        "unescape, look up": lambda data: [table.get_value(p[18:34]) for p in split_packets(data)],
        "parse, look up": lambda data: [
            table.get_value(parse_packet(p).destination) for p in split_packets(data)
        ],
    }


def run_benchmark():
    random = Random(1)
    packets = (
        BackbonePacket(
            PacketType.ANNOUNCE, random.randbytes(16), random.randbytes(160), transport_id=bytes(16)
        )
        for _ in range(PACKET_COUNT)
    )
    stream = b"".join(encode_frame(packet.encode()) for packet in packets)
    chunks = [stream[start : start + CHUNK_BYTES] for start in range(0, len(stream), CHUNK_BYTES)]
    for entry_count in 20, 2000:
        variants = create_variants(random, entry_count)
        times_us = {name: [] for name in variants}
        for _ in range(ROUND_COUNT):
            for name, receive_bytes in variants.items():
                start_s = time.process_time()
                for chunk in chunks:
                    receive_bytes(chunk)
                times_us[name].append((time.process_time() - start_s) / PACKET_COUNT * 1e6)
        for name, values in times_us.items():
            value_range = f"{min(values):.2f}-{max(values):.2f}"
            print(f"{entry_count:5} entries  {name:18} {median(values):.2f} µs ({value_range})")


if __name__ == "__main__":
    run_benchmark()
