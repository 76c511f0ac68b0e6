"""Simulates a revocation on the default district: `key_replacement.py SEED LOAD revoke|baseline`."""

import argparse
import io
import json
from collections import Counter

from ridgemesh.core.result_cache import enable_result_caches
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, encode_revocation
from ridgemesh.node.updates.messages import UpdateType
from ridgemesh.radio.wire.frame import parse_frame
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.authority import publish_changes
from ridgemesh.testbed.sim.simulator import Simulator


def run_benchmark(seed: int, load: int, is_baseline: bool) -> None:
    document = generate_scenario(GeneratorOptions(seed, load, warmup=1200, duration=2400, drain=125))
    document["nodes"].append({"name": "lost", "role": "handheld", "lat": 0, "lon": 0})
    document["backbone"]["announces_per_s"] = 1
    scenario, trace_file = parse_scenario(document), io.StringIO()
    simulator = Simulator(scenario, trace_file)
    simulator.scheduler.run_until(scenario.warmup_s)
    if not is_baseline:
        publisher = simulator.hosts[scenario.get_names(Role.COORDINATOR)[0]]
        revocation = encode_revocation(simulator.district.short_addresses["lost"])
        publish_changes(simulator.district, publisher, revocation, KEY_REPLACEMENT)
        for age_s in 15, 120, 300, 600, 900, 1200, 1500, 1800, 2400:
            simulator.scheduler.run_until(scenario.warmup_s + age_s)
            hosts = [
                host for host in simulator.hosts.values() if host.membership and host.membership.key_epoch
            ]
            print(
                f"have the key after {age_s} s:", dict(Counter(host.role.name for host in hosts)), flush=True
            )
    report = simulator.run_scenario()
    airtimes_s: Counter[str] = Counter()
    for line in map(json.loads, trace_file.getvalue().splitlines()):
        frame = bytes.fromhex(line.get("frame", ""))
        if frame and (body := parse_frame(frame).update):
            airtimes_s[UpdateType(body[2]).name] += scenario.radio.get_airtime_s(len(frame))
    print("update airtime, s:", {name: round(airtime_s) for name, airtime_s in airtimes_s.items()})
    print({key: report[key] for key in ("messages", "on_time_share", "time_to_proof_s", "violations")})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("load", type=int)
    parser.add_argument("mode", choices=["revoke", "baseline"])
    arguments = parser.parse_args()
    with enable_result_caches():
        run_benchmark(arguments.seed, arguments.load, arguments.mode == "baseline")
