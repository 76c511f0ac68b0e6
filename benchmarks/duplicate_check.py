"""Simulates restarts, then a clone, on the default district: `duplicate_check.py SEED COUNT [LOAD]`."""

import argparse
from dataclasses import replace
from random import Random
from unittest.mock import patch

from ridgemesh.core.result_cache import enable_result_caches
from ridgemesh.crypto.roster import Role
from ridgemesh.node.factory import create_node
from ridgemesh.node.updates.radio_distributor import RadioDistributor
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

PHASE_S = 900


def run_benchmark(seed: int, restart_count: int, load: int) -> None:
    document = generate_scenario(GeneratorOptions(seed, load, warmup=1200, duration=2 * PHASE_S, drain=125))
    document["backbone"]["announces_per_s"] = 1
    scenario = parse_scenario(document)
    simulator, take_frame, airtimes_s = Simulator(scenario), RadioDistributor.take_frame, []
    original, computer, *names = Random(seed).sample(scenario.get_names(Role.HANDHELD), 2 + restart_count)

    def record_frame(exchange: RadioDistributor, now_s: float) -> bytes | None:
        if frame := take_frame(exchange, now_s):
            airtimes_s.append(scenario.radio.get_airtime_s(len(frame)))
        return frame

    with patch.object(RadioDistributor, "take_frame", record_frame):
        simulator.scheduler.run_until(scenario.warmup_s)
        print(f"cold start: {len(airtimes_s)} frames, {sum(airtimes_s):.0f} s of airtime")
        airtimes_s.clear()
        for name in names:
            simulator.runner.start_fault("crash", name)
            simulator.runner.end_fault("crash", name)
        simulator.scheduler.run_until(scenario.warmup_s + PHASE_S)
        print(f"{restart_count} restarts: {len(airtimes_s)} frames, {sum(airtimes_s):.0f} s of airtime")

    host, identity = simulator.hosts[computer], simulator.district.identities[original]
    host.power_off()
    host.membership = simulator.district.get_membership(original)
    host.power_on(lambda context, now_s: create_node(replace(context, identity=identity), now_s))
    coordinator = simulator.hosts[scenario.get_names(Role.COORDINATOR)[0]].node
    assert coordinator and coordinator.updater and not coordinator.updater.alerts.list_alerts()
    for elapsed_s in range(PHASE_S):
        simulator.scheduler.run_until(scenario.warmup_s + PHASE_S + elapsed_s)
        if coordinator.updater.alerts.list_alerts():
            print(f"clone: reported after {elapsed_s} s")
            return
    print(f"clone: not reported within {PHASE_S} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("restart_count", type=int)
    parser.add_argument("load", type=int, nargs="?", default=1000)
    arguments = parser.parse_args()
    with enable_result_caches():
        run_benchmark(arguments.seed, arguments.restart_count, arguments.load)
