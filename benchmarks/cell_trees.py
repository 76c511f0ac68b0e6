"""Simulate the busiest tree of each generated district alone, in cells with a given plan.

Nearly all late messages of a district are in one tree, which costs a sixth of the district's CPU time.
Its handhelds neither walk nor have another tree to move to, and no other tree shares its frequencies, so
confirm a gain with `--trees 0`, which runs whole districts with a learned plan.
journal/cell-scheduler.md has the results. Exits 1 if a promise is broken.
"""

import math
import os
import statistics
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product, repeat
from random import Random

import click
from field import parse_seeds
from field_cases.extremes import add_alerts

from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.scenario.uplinks import list_names
from ridgemesh.testbed.sim.given_plan import create_given_plan
from ridgemesh.testbed.sim.simulator import Simulator

HARD_SEEDS = "3001,3402,5001,5004,5006,5008,5012,5013"
ON_TIME_S = 120
USEFUL_MARGIN_DB = 4
START_DELAY_S = 35  # From the first message until cells start, as with a learned plan.


def find_busiest_trees(document, tree_count):
    """Return the radios of the planned tree with most messages, and of those that its handhelds hear most."""
    radios = [name for role in ("gateway", "relay", "handheld") for name in list_names(document, role)]
    names = dict(enumerate(radios, 1))
    plan = create_given_plan(parse_scenario(document), {name: key for key, name in names.items()}, 0)
    roots = {names[relay]: share.root for relay, share in plan.shares.items()}
    roots |= {names[handheld]: plan.shares[relay].root for handheld, relay in plan.cells.items()}
    counts = Counter(roots.get(event.get(key)) for event in document["events"] for key in ("from", "to"))
    busiest_root = max(filter(None, counts), key=counts.get)
    links = [(a, b) for a, b, margin_db, *_ in document["links"] if margin_db >= USEFUL_MARGIN_DB]
    relays = {names[relay] for relay in plan.shares}
    counts = Counter(roots.get(a) for a, b in links if a in relays and roots.get(b) == busiest_root)
    kept_roots = [busiest_root, *(root for root, _ in counts.most_common() if root != busiest_root)]
    return {name for name, root in roots.items() if root in kept_roots[:tree_count]}


def extract_trees(document, radios):
    """Return `document` without the other radios. A teammate among those is replaced by one of `radios`."""
    is_removed = {node["name"]: "lat" in node and node["name"] not in radios for node in document["nodes"]}
    handhelds = [name for name in list_names(document, "handheld") if name in radios]
    random, events = Random(document["seed"]), []
    for event in document["events"]:
        if event["type"] != "send" or radios.isdisjoint((event["from"], event["to"])):
            continue
        ends = {key: event[key] for key in ("from", "to")}
        if absent_key := next((key for key, name in ends.items() if is_removed.get(name)), None):
            if random.random() < 0.5:  # The replacement adds as much work as this removes.
                continue
            ends[absent_key] = random.choice([name for name in handhelds if name not in ends.values()])
        events.append(event | ends)
    return document | {
        "nodes": [node for node in document["nodes"] if not is_removed[node["name"]]],
        "links": [link for link in document["links"] if radios.issuperset(link[:2])],
        "events": events,
    }


def create_simulator(seed, load, repeat_index, tree_count, has_alerts=False, **options):
    """`repeat_index` changes the run's random draws, but neither the district nor its traffic."""
    defaults = {"coordinators": 2, "drain": ON_TIME_S + 5, "field": True, "command": True}
    options = GeneratorOptions(seed, load, **(defaults | options | {"given_plan": bool(tree_count)}))
    document = generate_scenario(options)
    if tree_count:  # An overload would change the plan, and so select another tree.
        radios = find_busiest_trees(generate_scenario(replace(options, overload=1)), tree_count)
        document = extract_trees(document, radios)
    if has_alerts:
        document = add_alerts(document, options)
    if tree_count:
        document["warmup_s"] += 2 * START_DELAY_S  # A given plan starts halfway through the warm-up.
        document["duration_s"] -= 2 * START_DELAY_S
    document["backbone"] |= {"destinations": 200, "announces_per_s": 1}
    document["events"] = [event for event in document["events"] if event["type"] != "announce_burst"]
    return Simulator(parse_scenario(document | {"seed": seed + 10_000 * repeat_index}))


def measure_run(simulator, skipped_s):
    """Return proof times, those of emergencies, proofs an hour, broken promises and times to show an SOS."""
    promises = [violation["promise"] for violation in simulator.run_scenario()["violations"]]
    scenario = simulator.scenario
    records = simulator.runner.recorder.messages.records.values()
    results = sorted(
        ((record.delivered_at_s or math.inf) - record.event.at_s, record.event.is_emergency)
        for record in records
        if scenario.is_measured(record.event.at_s) and record.event.at_s >= scenario.warmup_s + skipped_s
    )
    proof_count = sum(scenario.is_measured(record.delivered_at_s or 0) for record in records)
    emergencies_s = [time_s for time_s, is_emergency in results if is_emergency]
    return (
        [time_s for time_s, _ in results],
        emergencies_s,
        3600 * proof_count / scenario.duration_s,
        promises,
        [(record.shown_at_s or math.inf) - record.event.at_s for record in records if record.event.is_sos],
    )


def run_case(arguments, options, skipped_s):
    return measure_run(create_simulator(*arguments, **options), skipped_s)


@click.command(help=__doc__)
@click.option("--seeds", default=HARD_SEEDS, show_default=True, callback=parse_seeds, help="Seeds, ranges.")
@click.option("--load", "loads", type=int, multiple=True, default=[12_000], help="Of the district, an hour.")
@click.option("--repeats", "repeat_count", type=click.IntRange(1), default=1, help="Runs of each case.")
@click.option("--trees", "tree_count", type=click.IntRange(0), default=1, help="With neighbors; 0 for all.")
@click.option("--overload", type=float, default=1.0, help="As for `ridgemesh scenario`.")
@click.option("--overload-duration", type=int, default=900, help="As for `ridgemesh scenario`.")
@click.option("--alerts", "has_alerts", is_flag=True, help="Add an SOS every two minutes.")
@click.option("--skip", "skipped_s", type=int, default=0, help="Seconds whose messages have no late share.")
@click.option("--crowd", default="", help="As for `ridgemesh scenario`.")
@click.option("--frequencies", type=int, default=8, show_default=True, help="As for `ridgemesh scenario`.")
@click.option("--warmup", type=click.IntRange(600), default=1200, show_default=True, help="Half has traffic.")
@click.option("--duration", type=click.IntRange(1), default=1200, show_default=True, help="Measured seconds.")
@click.option("--jobs", "job_count", type=click.IntRange(1), help="Processes. Default: one per core.")
def main(seeds, loads, repeat_count, tree_count, job_count, skipped_s, **options):
    cases = list(product(seeds, loads, range(repeat_count), [tree_count]))
    late_shares, emergencies_s, has_violation = {load: [] for load in loads}, [], False
    with ProcessPoolExecutor(job_count or os.cpu_count()) as executor:
        results = executor.map(run_case, cases, repeat(options), repeat(skipped_s))
        for (seed, load, *_), result in zip(cases, results, strict=True):
            times_s, urgent_s, goodput, promises, alerts_s = result
            offered = (
                3600 * len(times_s) / (options["duration"] - skipped_s - 2 * START_DELAY_S * bool(tree_count))
            )
            emergencies_s += urgent_s
            late_shares[load].append(sum(time_s > ON_TIME_S for time_s in times_s) / len(times_s))
            p50_s, p90_s, p99_s = (times_s[len(times_s) * percent // 100] for percent in (50, 90, 99))
            click.echo(
                f"{seed} {load}/h: {late_shares[load][-1]:.2%} late, "
                f"{p50_s:.0f}/{p90_s:.0f}/{p99_s:.0f} s, {goodput:.0f} of {offered:.0f}/h, "
                f"{sum(time_s <= ON_TIME_S for time_s in alerts_s)} of {len(alerts_s)} SOS shown on time "
                f"{' '.join(sorted(set(promises)))}"
            )
            has_violation |= bool(promises)
    for load, shares in late_shares.items():
        click.echo(
            f"{load}/h: {statistics.mean(shares):.2%} late, median {statistics.median(shares):.2%}, "
            f"{sum(share <= 0.01 for share in shares)} of {len(shares)} pass"
        )
    counts = [sum(time_s > limit_s for time_s in emergencies_s) for limit_s in (60, ON_TIME_S)]
    click.echo(f"{len(emergencies_s)} emergencies: {counts[0]} over 60 s, {counts[1]} late")
    sys.exit(has_violation)


if __name__ == "__main__":
    main()
