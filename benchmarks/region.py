"""Simulates multiples of the default district and prints the figures that must not grow with its size.

Run: uv run python benchmarks/region.py --scales 1,3,10
"""

import json
import resource
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click

from ridgemesh.backbone.member_channel import MessageType
from ridgemesh.backbone.packet import PacketType
from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.checker.member_channel import MemberChannelDecoder
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

PROGRESS_INTERVAL_S = 100


class UplinkMeter:
    """An `UplinkObserver` that counts the bytes which gateways write in the measured phase."""

    def __init__(self, simulator):
        self.bytes_by_class = Counter()
        self.peer_bytes_by_gateway = Counter()  # Sent to and by other gateways.
        self._simulator = simulator
        self._observer = simulator.runner.backbone.observer
        district = simulator.district
        self._decoder = MemberChannelDecoder(district)
        gateways = simulator.scenario.get_names(Role.GATEWAY)
        self._gateway_names = {district.identities[name].address: name for name in gateways}

    def record_uplink_packet(self, name, packet, is_outbound):
        self._observer.record_uplink_packet(name, packet, is_outbound)
        if is_outbound and self._simulator.scenario.is_measured(self._simulator.scheduler.now_s):
            size_bytes = len(packet.encode())
            peer = self._gateway_names.get(packet.destination, name)
            self.bytes_by_class[self._classify_packet(packet)] += size_bytes
            if peer != name:
                self.peer_bytes_by_gateway.update({name: size_bytes, peer: size_bytes})

    def _classify_packet(self, packet):
        if packet.packet_type is PacketType.ANNOUNCE:
            return "announce"
        decoded = self._decoder.decode_packet(packet)
        if not decoded.is_tagged:
            return "other"
        return MessageType(decoded.plaintext[0]).name.lower() if decoded.plaintext else "probe"


def simulate_until(simulator, end_s):
    """Advance to `end_s`, with progress on standard error, and return the CPU seconds taken."""
    scheduler, start_cpu_s = simulator.scheduler, time.process_time()
    while scheduler.now_s < end_s:
        scheduler.run_until(min(scheduler.now_s + PROGRESS_INTERVAL_S, end_s))
        progress = f"{scheduler.now_s:.0f} of {simulator.scenario.end_s:.0f} s"
        click.echo(f"{len(simulator.hosts)} nodes: {progress}, {time.process_time():.0f} CPU s", err=True)
    return time.process_time() - start_cpu_s


def measure_region(seed, load, warmup_s, duration_s, is_static, scale):
    district = GeneratorOptions()
    counts = {
        key: scale * getattr(district, key) for key in ("relays", "gateways", "handhelds", "coordinators")
    }
    phases = {"warmup": warmup_s, "duration": duration_s, "drain": 130}
    options = GeneratorOptions(seed=seed, load=scale * load, field=not is_static, **phases, **counts)
    scenario = parse_scenario(generate_scenario(options))
    start_cpu_s = time.process_time()
    simulator = Simulator(scenario)
    meter = simulator.runner.backbone.observer = UplinkMeter(simulator)
    simulate_until(simulator, warmup_s)
    measured_cpu_s = simulate_until(simulator, warmup_s + duration_s)
    report = simulator.run_scenario()
    peer_rates = [size_bytes / duration_s for size_bytes in meter.peer_bytes_by_gateway.values()]
    return {
        "scale": scale,
        "seed": seed,
        "load": options.load,
        "measured_messages": report["messages"]["measured"],
        "on_time_share": round(report["on_time_share"], 4),
        "time_to_proof_s": report["time_to_proof_s"],
        "groups": report["groups"],
        "neighborhoods": report["neighborhoods"],
        "control_airtime_share_per_relay": round(
            report["airtime_s"]["control"] / options.relays / duration_s, 4
        ),
        "peer_bytes_per_s_mean": round(sum(peer_rates) / options.gateways),
        "peer_bytes_per_s_max": round(max(peer_rates)),
        "written_bytes_per_s_per_gateway": {
            name: round(size_bytes / options.gateways / duration_s, 1)
            for name, size_bytes in meter.bytes_by_class.most_common()
        },
        "peak_state_bytes": report["peak_state_bytes"],
        "violations": report["violations"],
        "simulation_cpu_s": round(time.process_time() - start_cpu_s),
        "simulation_cpu_min_per_measured_hour": round(60 * measured_cpu_s / duration_s, 1),
        "simulation_memory_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024,
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--scales", default="1,3,10", help="Multiples of the default district, one process each.")
@click.option("--seed", default=101)
@click.option("--load", default=4000, help="Messages per hour and district.")
@click.option("--warmup", "warmup_s", default=1800, help="Seconds before the measurement.")
@click.option("--duration", "duration_s", default=600, help="Measured seconds.")
@click.option("--static", "is_static", is_flag=True, help="Omit fading and walking teams.")
def run_benchmark(scales, seed, load, warmup_s, duration_s, is_static):
    measure_scale = partial(measure_region, seed, load, warmup_s, duration_s, is_static)
    factors = [int(scale) for scale in scales.split(",")]
    with ProcessPoolExecutor(len(factors)) as executor:
        for result in executor.map(measure_scale, factors):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    run_benchmark()
