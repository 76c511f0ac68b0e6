"""Simulates districts in which one gateway dies for good, and reports on the handhelds that it served."""

import math
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click

from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.report import compute_time_to_proof_s
from ridgemesh.testbed.scenario import parse_scenario
from ridgemesh.testbed.simulator import Simulator

CRASH_AT_S = 1800
INTERVAL_ENDS_S = (60, 120, 300, 600, 900)
USABLE_MARGIN_DB = 3


def find_connected_nodes(data, dead_gateway):
    """Return the nodes that have a path of usable links to another gateway."""
    roles = {node["name"]: node["role"] for node in data["nodes"]}
    neighbors = defaultdict(set)
    for a, b, margin_db, _ in data["links"]:
        if margin_db >= USABLE_MARGIN_DB and dead_gateway not in (a, b):
            neighbors[a].add(b)
            neighbors[b].add(a)
    frontier = {name for name, role in roles.items() if role == "gateway"}
    connected = set()
    while frontier:
        connected |= frontier
        frontier = {n for name in frontier if roles[name] != "handheld" for n in neighbors[name]} - connected
    return connected


def simulate_failover(load, seed):
    """Return the direction, interval and time to proof of each message from or to an affected handheld."""
    options = GeneratorOptions(
        seed=seed, load=load, warmup=CRASH_AT_S, duration=INTERVAL_ENDS_S[-1], drain=300
    )
    data = generate_scenario(options)
    gateway = next(node["name"] for node in data["nodes"] if node["role"] == "gateway")
    crash = {"at_s": CRASH_AT_S, "type": "crash", "node": gateway, "duration_s": 86_400, "disk": "keep"}
    data["events"] = sorted([*data["events"], crash], key=lambda event: event["at_s"])
    data["backbone"]["announces_per_s"] = 1
    simulator = Simulator(parse_scenario(data))
    simulator.scheduler.run_until(CRASH_AT_S - 1)
    root = simulator.hosts[gateway].node.context.membership.short_address
    candidates = find_connected_nodes(data, gateway) & set(simulator.scenario.get_names(Role.HANDHELD))
    affected = {
        name
        for name, host in simulator.hosts.items()
        if name in candidates and root in host.node.get_status(host.now_s)["radio"]["path"]
    }
    simulator.scheduler.run_until(simulator.scenario.end_s)
    if violations := simulator.create_report()["violations"]:
        raise click.ClickException(f"{seed=} has {violations=}")
    return [
        (
            "from" if record.event.sender in affected else "to",
            next(end_s for end_s in INTERVAL_ENDS_S if record.event.at_s <= CRASH_AT_S + end_s),
            compute_time_to_proof_s(record),
        )
        for record in simulator.runner.recorder.messages.records.values()
        if record.event.at_s >= CRASH_AT_S
        and len({record.event.sender, record.event.recipient} & affected) == 1
    ]


@click.command(help=__doc__)
@click.argument("seeds", type=int, nargs=-1, required=True)
@click.option("--load", default=1000, show_default=True, help="Messages per hour.")
def main(seeds, load):
    times_s = defaultdict(list)
    with ProcessPoolExecutor() as pool:
        for samples in pool.map(partial(simulate_failover, load), seeds):
            for direction, end_s, time_s in samples:
                times_s[direction, end_s].append(time_s)
    for (direction, end_s), values in sorted(times_s.items()):
        median_s, p90_s = (sorted(values)[math.ceil(share * len(values)) - 1] for share in (0.5, 0.9))
        click.echo(
            f"{direction:4} the handhelds, sent by {end_s:3} s: {sum(value <= 120 for value in values)} of "
            f"{len(values)} on time, median {median_s:.0f} s, p90 {p90_s:.0f} s"
        )


if __name__ == "__main__":
    main()
