"""Measure what a district's messages lose to handhelds that upload without pause, as bulk or as routine.

The uploads are 120-byte packets that the gateways count and discard. journal/traffic-classes.md has results.
"""

import math
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product
from random import Random

import click
from field import parse_seeds

from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.node.gateway import GatewayNode
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

MARKER = b"upload"
ON_TIME_S = 120
UPLOAD_INTERVAL_S = 10


def run_case(seed, upload_class, uploader_count, load, frequency_count):
    """Return the sorted times to proof, and the uploaded bytes a second."""
    options = GeneratorOptions(
        seed, load, relays=6, gateways=2, handhelds=90, coordinators=2, warmup=700, duration=1200, drain=125
    )
    options = replace(options, field=True, frequencies=frequency_count, given_plan=frequency_count > 1)
    document = generate_scenario(options)
    document["backbone"] |= {"destinations": 200, "announces_per_s": 1}
    scenario, uploads, receive_packet = parse_scenario(document), set(), GatewayNode._receive_packet

    def count_upload(node, packet, now_s):
        if not packet.payload.startswith(MARKER):
            return receive_packet(node, packet, now_s)
        uploads.update([packet.payload] * scenario.is_measured(simulator.scheduler.now_s))
        return True

    GatewayNode._receive_packet = count_upload
    simulator, random = Simulator(scenario), Random(seed)
    names = random.sample(scenario.get_names(Role.HANDHELD), uploader_count * (upload_class != "none"))
    for time_s in range(options.warmup - 200, math.ceil(scenario.end_s), UPLOAD_INTERVAL_S):
        for index, name in enumerate(names):
            simulator.scheduler.run_until(time_s + UPLOAD_INTERVAL_S * index / len(names))
            host, source = simulator.hosts[name], simulator.district.short_addresses[name]
            packet = Packet(PacketKind.MESSAGE, source, COMMAND_ADDRESS, MARKER + random.randbytes(114))
            host.node.radio.send_packet(packet._replace(is_bulk=upload_class == "bulk"), host.now_s)
            host.schedule_timer()
    simulator.scheduler.run_until(scenario.end_s)
    times_s = sorted(
        (record.delivered_at_s or math.inf) - record.event.at_s
        for record in simulator.runner.recorder.messages.records.values()
        if scenario.is_measured(record.event.at_s)
    )
    return times_s, sum(map(len, uploads)) / scenario.duration_s


@click.command(help=__doc__)
@click.option("--seeds", default="3001-3003", show_default=True, callback=parse_seeds)
@click.option("--uploaders", "uploader_count", type=click.IntRange(1, 90), default=5, show_default=True)
@click.option("--load", type=click.IntRange(1), default=500, show_default=True, help="Messages an hour.")
@click.option("--frequencies", "frequency_count", type=click.IntRange(1, 16), default=1, show_default=True)
@click.option("--jobs", "job_count", type=click.IntRange(1), help="Processes. Default: one per core.")
def main(seeds, job_count, **options):
    cases = list(product(seeds, ["none", "bulk", "routine"]))
    with ProcessPoolExecutor(job_count, max_tasks_per_child=1) as executor:
        futures = [executor.submit(run_case, *case, **options) for case in cases]
        for (seed, upload_class), future in zip(cases, futures, strict=True):
            times_s, upload_rate = future.result()
            click.echo(
                f"{seed} {upload_class:7}: {sum(time_s > ON_TIME_S for time_s in times_s)} of {len(times_s)} "
                f"late, p50 {times_s[len(times_s) // 2]:.1f} s, p90 {times_s[len(times_s) * 9 // 10]:.0f} s, "
                f"{upload_rate:.1f} bytes/s uploaded"
            )


if __name__ == "__main__":
    main()
