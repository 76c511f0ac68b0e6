"""Simulate a district in which every handheld walks and reports its track to `command`, beside texts.

Usage: PYTHONPATH=tests python benchmarks/tracks.py [--frequencies 8] [--interval 270] SEED...

A position's age is that of the newest fix at the first coordinator, sampled every 10 s for every handheld.
With --check, the walks then end, and every coordinator must get every fix within 5 m.
With --photos, that many handhelds fetch a photo of 3,000 bytes at the start of the measured period.
With --segments, that many teams of six are assigned a segment of 30 vertices, one every 30 s.
"""

import math
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from random import Random
from statistics import median, quantiles
from unittest.mock import patch

import click
from support.search import assign_shape, create_segment, create_team_member
from support.tracks import Walker

from ridgemesh.crypto.roster import Role
from ridgemesh.incident.search import photos, shapes
from ridgemesh.messaging.model import COMMAND_RECIPIENT, InboxMessage, Location, PayloadType
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.payloads import list_received_payloads
from ridgemesh.messaging.store.tracks import list_received_points
from ridgemesh.messaging.track_report import TrackReport
from ridgemesh.node.config import NodeConfig
from ridgemesh.testbed.scenario.generator import GeneratorOptions, apply_conditions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.scheduler import SIMULATED_UTC_ORIGIN_S
from ridgemesh.testbed.sim.simulator import Simulator

TEXT_SHARE = 1 - 0.58 / 1.12  # Of the generator's load.
FRESH_AGE_S = 300
SAMPLE_INTERVAL_S = 10
START_SPREAD_S = 900
CHECK_DRAIN_S = 3600
CREATE_MEMBER_PATH = "ridgemesh.testbed.scenario.district.create_member"


def create_walk(random, lat, lon):
    """Return a function that gives the next fix: 30 s on, at up to 1.2 m/s, with 3 m of noise."""
    heading, speed = random.uniform(0, math.tau), 0.0

    def locate(time_s):
        nonlocal lat, lon, heading, speed
        if random.random() < 0.1:
            speed = random.uniform(0.4, 1.2) * (random.random() < 0.8)
        heading += random.gauss(0, 0.5)
        east_scale = 1 / math.cos(math.radians(lat))
        lat += 30 * speed * math.cos(heading) / 111_200
        lon += 30 * speed * math.sin(heading) / 111_200 * east_scale
        noise = [random.gauss(0, 3) / 111_200 for _ in range(2)]
        return Location(lat + noise[0], lon + noise[1] * east_scale, 1500, random.randint(3, 15))

    return locate


def request_photos(coordinators, hosts, photo_id, photo):
    for coordinator in coordinators:
        photos.save_photo(coordinator.node.messenger.context, photo)
        coordinator.schedule_timer()
    for host in hosts:
        photos.request_photo(host.node.messenger, photo_id, COMMAND_RECIPIENT, host.now_s)
        host.schedule_timer()


def assign_segment(host, shape):
    shapes.add_shapes(host.node.messenger.context, [shape], False)
    assign_shape(host.node.messenger, shape.name, shape.name, host.now_s)
    host.schedule_timer()


def describe_segments(simulator, starts_s):
    """`starts_s` has the scenario time of each team's assignment."""
    names, durations_s = simulator.scenario.get_names(Role.HANDHELD), []
    for team, start_s in starts_s.items():
        stores = (MessageStore(simulator.hosts[name].database) for name in names[6 * team : 6 * team + 6])
        inboxes = (list_received_payloads(store, PayloadType.RECORDS) for store in stores)
        end_s = max(inbox[0].received_at_s if inbox else math.inf for inbox in inboxes)
        durations_s.append(end_s - SIMULATED_UTC_ORIGIN_S - start_s)
    on_time_count = sum(duration_s <= 120 for duration_s in durations_s)
    times = f"median {median(durations_s):.0f} s, maximum {max(durations_s):.0f} s"
    return f"{on_time_count} of {len(durations_s)} segments within 120 s, {times}"


def simulate_district(seed, interval_s, text_load, photo_count, segment_count, should_check, **settings):
    options = GeneratorOptions(
        seed=seed, load=round(text_load / TEXT_SHARE), field=True, command=True, drain=150, **settings
    )
    document = generate_scenario(options)
    document["events"] = [event for event in document["events"] if "location" not in event]
    document["backbone"] = document["backbone"] | {"announces_per_s": 1}
    with patch(CREATE_MEMBER_PATH, create_team_member) if segment_count else nullcontext():
        simulator, random = Simulator(parse_scenario(apply_conditions(document, options))), Random(seed)
    scheduler, walkers = simulator.scheduler, []
    coordinators = [simulator.hosts[name] for name in simulator.scenario.get_names(Role.COORDINATOR)]
    for node in document["nodes"]:
        if node["role"] == "handheld" and interval_s:
            locate = create_walk(Random(random.random()), node["lat"], node["lon"])
            delay_s = options.warmup - 1500 + random.uniform(0, START_SPREAD_S)
            walkers.append(
                Walker(simulator, simulator.hosts[node["name"]], interval_s, locate, delay_s=delay_s)
            )
    fix_times_s, ages_s = dict.fromkeys((walker.address for walker in walkers), 0), []
    causes, photo = Counter(), random.randbytes(photos.PHOTO_BYTES_MAX)
    photo_id, names = photos.compute_photo_id(photo), simulator.scenario.get_names(Role.HANDHELD)
    requesters = [simulator.hosts[name] for name in random.sample(names, photo_count)]
    if requesters:
        scheduler.call_at(options.warmup, request_photos, coordinators, requesters, photo_id, photo)
    teams = random.sample(range(len(names) // 6), segment_count)
    starts_s = {team: options.warmup + 30 * index for index, team in enumerate(teams)}
    for team, start_s in starts_s.items():
        scheduler.call_at(start_s, assign_segment, coordinators[0], create_segment(f"Team {team}", random))

    def record_event(name, event, check_event=simulator.runner.recorder.record_message_event):
        check_event(name, event)
        message = event.message
        if (
            name == coordinators[0].name
            and isinstance(message, InboxMessage)
            and isinstance(message.content, TrackReport)
        ):
            fix_times_s[message.sender] = max(fix_times_s[message.sender], message.created_at_s)

    simulator.runner.recorder.allow_unscripted_messages()
    simulator.runner.recorder.record_message_event = record_event
    for at_s in range(options.warmup, options.warmup + options.duration, SAMPLE_INTERVAL_S):
        scheduler.run_until(at_s)
        ages_s += (coordinators[0].get_utc_s() - time_s for time_s in fix_times_s.values())
        old_walkers = (
            w for w, age_s in zip(walkers, ages_s[-len(walkers) :], strict=True) if age_s >= FRESH_AGE_S
        )
        causes.update(walker.explain_old_position(FRESH_AGE_S) for walker in old_walkers)
    report = simulator.run_scenario()
    text_count = report["messages"]["measured"]
    line = f"seed {seed}: {text_count} texts, {report['on_time_share']:.2%} on time"
    if ages_s:
        percentiles_s = quantiles(ages_s, n=100)
        fresh_share = sum(age_s < FRESH_AGE_S for age_s in ages_s) / len(ages_s)
        line += f"; positions under {FRESH_AGE_S} s {fresh_share:.2%}"
        line += ", age p50/p90/p99 " + "/".join(
            f"{min(percentiles_s[n - 1], 9999):.0f}" for n in (50, 90, 99)
        )
        line += "".join(f", {cause} {count / len(ages_s):.2%}" for cause, count in causes.most_common())
    if requesters:
        progress = [
            photos.read_photo(MessageStore(h.database), photo_id, COMMAND_RECIPIENT) for h in requesters
        ]
        line += f"; {sum(p.data == photo for p in progress)} of {photo_count} photos complete"
        line += f", {sum(len(p.parts) for p in progress)} parts"
    if starts_s:
        line += f"; {describe_segments(simulator, starts_s)}"
    if should_check:
        for walker in walkers:
            walker.has_fix = False
        scheduler.run_until(scheduler.now_s + CHECK_DRAIN_S)
        missing_count = sum(
            len(
                walker.list_missing_fixes(
                    list_received_points(MessageStore(host.database), walker.address, 0)
                )
            )
            for host in coordinators
            for walker in walkers
        )
        line += (
            f"; {missing_count} of {len(coordinators)} x {sum(len(w.fixes) for w in walkers)} fixes missing"
        )
    violations = (simulator.create_report() if should_check else report)["violations"]
    line += f"; {len(violations)} violations" + "".join(f", first {first}" for first in violations[:1])
    return f"{line}; {time.process_time():.0f} CPU s"


@click.command(help=__doc__)
@click.argument("seeds", type=int, nargs=-1, required=True)
@click.option("--interval", "interval_s", type=float, default=NodeConfig(Role.HANDHELD).report_interval_s)
@click.option("--texts", "text_load", default=1500, help="Per hour.")
@click.option("--photos", "photo_count", default=0)
@click.option("--segments", "segment_count", default=0)
@click.option("--check", "should_check", is_flag=True)
@click.option("--jobs", "job_count", default=2)
@click.option("--frequencies", default=1)
@click.option("--given-plan", is_flag=True)
@click.option("--handhelds", default=600)
@click.option("--relays", default=40)
@click.option("--gateways", default=12)
@click.option("--coordinators", default=2)
@click.option("--warmup", type=click.IntRange(1500), default=1800)
@click.option("--duration", default=1800)
def main(seeds, job_count, **settings):
    with ProcessPoolExecutor(job_count, max_tasks_per_child=1) as pool:
        for line in pool.map(partial(simulate_district, **settings), seeds):
            click.echo(line)


if __name__ == "__main__":
    main()
