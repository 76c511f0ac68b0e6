"""Simulates a revocation on the default district: `handover_after_revocation.py SEED LOAD COUNT`.

The revoked coordinator alone has proven COUNT texts of each handheld.
"""

import argparse

from ridgemesh.core.result_cache import enable_result_caches
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, encode_revocation
from ridgemesh.crypto.stored_proof import StoredProof
from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.authority import publish_changes
from ridgemesh.testbed.sim.simulator import Simulator


def run_benchmark(seed: int, load: int, text_count: int) -> None:
    document = generate_scenario(
        GeneratorOptions(seed, load, coordinators=3, warmup=1200, duration=3600, drain=125)
    )
    document["nodes"].append({"name": "lost", "role": "coordinator"})
    document["backbone"]["announces_per_s"] = 1
    scenario = parse_scenario(document)
    simulator = Simulator(scenario)
    simulator.scheduler.run_until(scenario.warmup_s)
    proof = StoredProof(b"-", b"-", b"-", simulator.hosts["lost"].address)
    for host in map(simulator.hosts.__getitem__, scenario.get_names(Role.HANDHELD)):
        messenger = host.node.messenger
        for index in range(text_count):
            message = messenger.send_message(COMMAND_RECIPIENT, f"Segment {index} is clear", host.now_s)
            messenger._outbox.complete_message(message.message_id, proof, host.now_s)
    publisher = simulator.hosts[scenario.get_names(Role.COORDINATOR)[0]]
    revocation = encode_revocation(simulator.district.short_addresses["lost"])
    publish_changes(simulator.district, publisher, revocation, KEY_REPLACEMENT)
    for age_s in 1200, 2400, 3600:
        simulator.scheduler.run_until(scenario.warmup_s + age_s)
        ((count,),) = publisher.database.execute("SELECT count(*) FROM inbox WHERE is_to_command")
        print(f"texts at command after {age_s} s: {count}", flush=True)
    report = simulator.run_scenario()
    print({key: report[key] for key in ("messages", "on_time_share", "time_to_proof_s")})
    # The checker does not know the texts that were submitted above.
    print([item for item in report["violations"] if "nobody submitted" not in item["detail"]][:10])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "seed", "load", "text_count":
        parser.add_argument(name, type=int)
    with enable_result_caches():
        run_benchmark(**vars(parser.parse_args()))
