"""Replays one district on real processes, with or without a burst and a flood at every gateway.

Run both, and compare: uv run python benchmarks/flood_delivery.py [--flood] [--seed N]
"""

import asyncio
import json

import click

from ridgemesh.testbed.cluster.run import open_cluster
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario

WARMUP_S = 180
DURATION_S = 600
DISTRICT = {"relays": 5, "gateways": 4, "handhelds": 24, "coordinators": 2, "outsiders": 2, "load": 650}
FLOOD_EVENTS = [
    {"type": "announce_burst", "at_s": WARMUP_S - 1, "count": 5000, "duration_s": 1},
    {
        "type": "backbone_flood",
        "at_s": WARMUP_S,
        "kind": "data",
        "rate_per_s": 30_000,
        "duration_s": DURATION_S,
    },
]


async def replay_scenario(scenario):
    async with open_cluster(scenario) as cluster:
        await cluster.scheduler.finished.wait()
        return await cluster.finish_cluster()


@click.command()
@click.option("--flood", "has_flood", is_flag=True)
@click.option("--seed", default=1)
def run_benchmark(has_flood, seed):
    options = GeneratorOptions(seed=seed, warmup=WARMUP_S, duration=DURATION_S, drain=125, **DISTRICT)
    document = generate_scenario(options)
    events = [event for event in document["events"] if event["type"] != "announce_burst"]
    document["events"] = sorted(events + FLOOD_EVENTS * has_flood, key=lambda event: event["at_s"])
    print(json.dumps(asyncio.run(replay_scenario(parse_scenario(document))), indent=2))


if __name__ == "__main__":
    run_benchmark()
