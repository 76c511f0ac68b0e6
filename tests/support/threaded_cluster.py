"""A cluster of node processes whose event loop has its own thread, for synchronous tests."""

import asyncio
import queue
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from support.processes import TIMEOUT_S, wait_until

from ridgemesh.testbed.cluster.run import open_cluster
from ridgemesh.testbed.scenario.generator import DEFAULT_SETTINGS
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.scenario.schema import FORMAT_VERSION


@contextmanager
def open_threaded_cluster(roles, links):
    """Yield the running cluster and its event loop."""
    times = {"warmup_s": 0, "duration_s": 10**6, "drain_s": 0}
    nodes = [{"name": name, "role": role} for name, role in roles.items()]
    fields = {"format": FORMAT_VERSION, "seed": 1, "events": [], "nodes": nodes, "links": links}
    scenario = parse_scenario(DEFAULT_SETTINGS | times | fields)
    started_clusters, stop_requested = queue.Queue(), threading.Event()

    async def run_cluster():
        async with open_cluster(scenario) as cluster:
            started_clusters.put((cluster, asyncio.get_running_loop()))
            await asyncio.to_thread(stop_requested.wait)

    with ThreadPoolExecutor(1) as executor, ExitStack() as cleanup:
        cleanup.callback(executor.submit(asyncio.run, run_cluster()).result)
        cleanup.callback(stop_requested.set)
        cluster, loop = started_clusters.get(timeout=TIMEOUT_S)
        for client in cluster.clients.values():
            wait_until(client.is_running)
        yield cluster, loop
