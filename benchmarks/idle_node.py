"""Measures the nodes of a district without traffic: forked by `cluster`, then each by `ridgemesh run`.

Run: PYTHONPATH=tests uv run python benchmarks/idle_node.py
"""

import asyncio
import compileall
import subprocess
from contextlib import ExitStack

from support.gateway_process import read_cpu_s, read_memory_bytes
from support.processes import start_command

import ridgemesh
from ridgemesh.testbed.cluster.run import open_cluster
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario

WARMUP_S = 60
DURATION_S = 60
OPTIONS = GeneratorOptions(relays=4, gateways=2, handhelds=12, coordinators=2, outsiders=0)


async def measure_nodes(label, cluster):
    await asyncio.sleep(WARMUP_S)
    process_ids = {
        name: client.get_status()["daemon"]["process_id"] for name, client in cluster.clients.items()
    }
    start_cpu_s = {process_id: read_cpu_s(process_id) for process_id in process_ids.values()}
    await asyncio.sleep(DURATION_S)
    print(f"{label}: {len(process_ids)} processes, maximum of each role")
    for role in sorted(set(cluster.scenario.roles.values())):
        role_ids = [process_ids[name] for name in cluster.scenario.get_names(role)]
        cpu_s = max(read_cpu_s(process_id) - start_cpu_s[process_id] for process_id in role_ids)
        sizes = (
            f"{field} {max(read_memory_bytes(process_id, field) for process_id in role_ids) / 1e6:4.1f} MB"
            for field in ("Pss", "Rss")
        )
        print(f"  {role.name.lower():12} {cpu_s / DURATION_S:.2%} of a core", *sizes, sep=", ", flush=True)


async def run_benchmark():
    document = generate_scenario(OPTIONS) | {"events": []}
    document["backbone"] = document["backbone"] | {"announces_per_s": 0}
    async with open_cluster(parse_scenario(document)) as cluster:
        await measure_nodes("forked", cluster)
        with ExitStack() as processes:
            for name, directory in cluster.directories.items():
                await cluster.processes[name].kill_process()
                processes.enter_context(start_command("run", directory, stderr=subprocess.DEVNULL))
            await measure_nodes("ridgemesh run", cluster)


if __name__ == "__main__":
    compileall.compile_dir(ridgemesh.__path__[0], quiet=1)  # As in an installed package.
    asyncio.run(run_benchmark())
