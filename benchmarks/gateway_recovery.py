"""Simulates a gateway's boot with an empty disk, the takeover of a dead gateway's paths, and flash wear.

Run: PYTHONPATH=tests uv run python benchmarks/gateway_recovery.py
"""

from itertools import cycle, islice

from support.gateway_rig import LATENCY_S, Rig

from ridgemesh.core import payloads
from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.flash import SimulatedFlash
from ridgemesh.testbed.sim.simulator import Simulator

GATEWAY_COUNT = 12
TIMEOUT_S = 1200
PATH_CULL_DURATION_S = 10
OUTSIDER_PACKET_INTERVAL_S = 20  # Keeps the checks within the gateway's airtime limit for outsiders.


def advance_until(rig, is_done):
    """Advance `rig` until `is_done()`, and return the simulated seconds that passed."""
    start_s = rig.now_s
    while not is_done():
        assert rig.now_s - start_s < TIMEOUT_S, f"condition is still false after {TIMEOUT_S=}"
        rig.advance_time(LATENCY_S)
    return rig.now_s - start_s


def get_handheld_status(gateway):
    return gateway.boundary.get_status()["handhelds"]


def attach_handhelds(rig, gateway):
    """Attach every handheld to `gateway`, and return the seconds until all their hub paths are confirmed."""
    for handheld in rig.handhelds:
        gateway.attach_handheld(handheld)
    return advance_until(rig, lambda: not get_handheld_status(gateway)["unconfirmed_paths"])


def measure_empty_boot(handheld_count, remote_count):
    rig = Rig(GATEWAY_COUNT, handheld_count)
    gateway = rig.gateways[0]
    attach_handhelds(rig, gateway)
    for handheld in islice(cycle(rig.handhelds), remote_count):
        gateway.deliver_payload(handheld, payloads.PathRequest(rig.random.randbytes(16)))
        rig.advance_time(LATENCY_S)
    rig.advance_time(5)
    gateway.crash_node()
    gateway.flash = SimulatedFlash()
    gateway.start_node()
    duration_s = advance_until(rig, lambda: gateway.boundary.get_status()["uplink"]["phase"] == "online")
    assert gateway.get_entry_counts() == [handheld_count, remote_count, 0, 0]
    print(f"empty disk, {handheld_count + remote_count} entries: online after {duration_s:.1f} s")


def measure_path_takeover(handheld_count):
    rig = Rig(GATEWAY_COUNT, handheld_count)
    dead_gateway, gateway = rig.gateways[0], rig.gateways[GATEWAY_COUNT // 2]
    attach_handhelds(rig, dead_gateway)
    dead_gateway.crash_node()
    rig.advance_time(PATH_CULL_DURATION_S)
    duration_s = attach_handhelds(rig, gateway)
    request_count = get_handheld_status(gateway)["announces_requested"]
    for handheld in rig.handhelds:
        rig.assert_reachable_by_outsider(handheld)
        rig.advance_time(OUTSIDER_PACKET_INTERVAL_S)
    print(f"{handheld_count} paths restored in {duration_s:.0f} s, with {request_count} announces by radio")


def measure_flash_writes():
    options = GeneratorOptions(load=1000, duration=3600, drain=0)
    scenario = parse_scenario(generate_scenario(options))
    simulator, snapshots = Simulator(scenario), []
    for end_s in options.warmup, scenario.end_s:
        simulator.scheduler.run_until(end_s)
        nodes = [simulator.hosts[name].node for name in scenario.get_names(Role.GATEWAY)]
        snapshots.append([node.boundary.get_status()["flash"] for node in nodes])
    for counter in "written_bytes", "syncs":
        maximum = max(end[counter] - start[counter] for start, end in zip(*snapshots, strict=True))
        print(f"busiest gateway's flash, {counter} in an hour: {maximum}")


if __name__ == "__main__":
    measure_empty_boot(120, 0)
    measure_empty_boot(600, 2000)
    measure_path_takeover(120)
    measure_flash_writes()
