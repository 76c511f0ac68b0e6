"""Simulate a field district, stop four relays, and measure the alerts and the airtime of health packets.

Usage: python benchmarks/health.py SEED [--load 2000]

False alerts and airtime are counted in 30 minutes without a fault.
"""

import argparse
import json
from io import StringIO
from random import Random

from callout import sum_airtimes_s

from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

QUIET_DURATION_S = 1800
FAULT_COUNT = 4
FAULT_INTERVAL_S = 240
FAULT_DURATION_S = 720
POLL_INTERVAL_S = 5


def measure_alerts(seed: int, load: int) -> dict[str, object]:
    duration_s = QUIET_DURATION_S + (FAULT_COUNT - 1) * FAULT_INTERVAL_S + FAULT_DURATION_S
    options = GeneratorOptions(seed=seed, load=load, field=True, warmup=1200, duration=duration_s, drain=0)
    scenario, trace_file = parse_scenario(generate_scenario(options)), StringIO()
    simulator, quiet_end_s = Simulator(scenario, trace_file), options.warmup + QUIET_DURATION_S
    host = simulator.hosts[scenario.get_names(Role.COORDINATOR)[0]]
    relays = Random(seed).sample(scenario.get_names(Role.RELAY), FAULT_COUNT)
    stop_times_s = {name: quiet_end_s + index * FAULT_INTERVAL_S for index, name in enumerate(relays)}
    for name, at_s in stop_times_s.items():
        simulator.scheduler.call_at(at_s, simulator.runner.start_fault, "crash", name)
    delays_s, false_alerts = dict.fromkeys(relays), set()
    for now_s in range(options.warmup, int(scenario.end_s), POLL_INTERVAL_S):
        simulator.scheduler.run_until(now_s)
        if now_s == quiet_end_s:
            airtimes_s = sum_airtimes_s(scenario, trace_file.getvalue())
        for record in host.node.list_health_records(host.now_s):
            name = record["call_sign"]
            if record["state"] in ("silent", "no_uplink") and now_s < quiet_end_s:
                false_alerts.add(name)
            elif record["state"] == "silent" and now_s >= stop_times_s.get(name, now_s + 1):
                delays_s[name] = delays_s[name] or now_s - stop_times_s[name]
    return {
        "seed": seed,
        "alert_delays_s": list(delays_s.values()),
        "false_alerts": sorted(false_alerts),
        "health_airtime_share": round(airtimes_s["health"] / airtimes_s["all"], 4),
        "violations": simulator.create_report()["violations"],
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--load", type=int, default=2000)
    arguments = parser.parse_args()
    print(json.dumps(measure_alerts(arguments.seed, arguments.load)))
