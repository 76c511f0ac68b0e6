"""The production daemon with a command stream: `python instrumented_gateway.py DIRECTORY`.

Each command is a pickled list of radio packets, which the gateway handles as if its link layer had delivered
them. The reply is the traced heap size and a digest of each whitelist table.
"""

import asyncio
import gc
import os
import pickle
import sys
import tracemalloc
from hashlib import sha256
from pathlib import Path

from ridgemesh.daemon.driver import Driver
from ridgemesh.daemon.service import serve_nodes
from ridgemesh.node.directory import load_node


def remove_cancelled_timers():
    """asyncio keeps up to 100 of them, which varies the heap by 20 KB."""
    loop = asyncio.get_running_loop()
    loop._scheduled[:] = sorted(timer for timer in loop._scheduled if not timer.cancelled())
    loop._timer_cancelled_count = 0


def execute_command():
    if not sys.stdin.buffer.peek():
        os._exit(0)
    driver = next(value for value in gc.get_objects() if isinstance(value, Driver))
    node = driver.node
    for packet in pickle.load(sys.stdin.buffer):
        driver.call_handler(node.boundary.receive_radio_packet, packet)
    # Values are omitted, because their lifetimes age with or without backbone traffic.
    key_digests = [
        sha256(b"".join(key for key, _ in table.iterate_items())).hexdigest()
        for table in node.boundary.whitelist.tables
    ]
    # Each class pattern of a `match` leaves a string in the interpreter's fixed-size attribute cache.
    sys._clear_type_cache()
    remove_cancelled_timers()
    gc.collect()
    pickle.dump((tracemalloc.get_traced_memory()[0], key_digests), sys.stdout.buffer)
    sys.stdout.flush()


async def serve_gateway():
    asyncio.get_running_loop().add_reader(sys.stdin, execute_command)
    await serve_nodes([load_node(Path(sys.argv[1]))])


if __name__ == "__main__":
    asyncio.run(serve_gateway())
