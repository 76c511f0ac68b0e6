"""Simulate a call-out 10 s after a revocation, on the default district at 1,000 messages an hour.

Usage: python benchmarks/callout_after_revocation.py SEED
"""

import sys

from ridgemesh.core.result_cache import enable_result_caches
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, encode_revocation
from ridgemesh.incident.groups import GroupService
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.authority import publish_changes
from ridgemesh.testbed.sim.simulator import Simulator

CALLOUT_DELAY_S = 10


def run_benchmark(seed: int) -> None:
    document = generate_scenario(GeneratorOptions(seed, 1000, duration=900, drain=125))
    document["nodes"].append({"name": "lost", "role": "handheld", "lat": 0, "lon": 0})
    document["backbone"]["announces_per_s"] = 1
    scenario = parse_scenario(document)
    simulator = Simulator(scenario)
    simulator.scheduler.run_until(scenario.warmup_s)
    sender = simulator.hosts[scenario.get_names(Role.COORDINATOR)[0]]
    revocation = encode_revocation(simulator.district.short_addresses["lost"])
    publish_changes(simulator.district, sender, revocation, KEY_REPLACEMENT)
    simulator.scheduler.run_until(scenario.warmup_s + CALLOUT_DELAY_S)
    GroupService(sender.node.messenger).send_group_message(None, "Muster", sender.now_s, is_callout=True)
    sender.schedule_timer()
    databases = [simulator.hosts[name].database for name in scenario.get_names(Role.HANDHELD)]
    query = "SELECT count(*) FROM inbox WHERE notice_kind = 'callout'"
    for age_s in 60, 120, 180, 300, 450, 600:
        simulator.scheduler.run_until(scenario.warmup_s + CALLOUT_DELAY_S + age_s)
        shown_count = sum(database.execute(query).fetchone()[0] for database in databases)
        print(f"shown after {age_s} s: {shown_count}", flush=True)
    print("other messages on time:", simulator.run_scenario()["on_time_share"])


if __name__ == "__main__":
    with enable_result_caches():
        run_benchmark(int(sys.argv[1]))
