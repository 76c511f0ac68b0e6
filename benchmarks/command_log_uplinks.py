"""Simulated time from a gateway's forwarding of a message for `command` to its acceptance of the proof.

Usage: command_log_uplinks.py [COORDINATOR_COUNT [HISTORY_COUNT [SEED]]]
Every gateway and coordinator has 64 kbit/s and a round trip of 0.6 s, at 12,000 messages an hour. With a
HISTORY_COUNT, one coordinator joins with an empty log meanwhile.
"""

import math
import sys
from pathlib import Path
from random import Random

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.command import submit_message
from support.coordinators import create_position_entries
from support.simulation import Simulation, create_scenario_document

from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.core.result_cache import enable_result_caches
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.scenario.texts import FIELD_TEXTS, generate_text

MESSAGES_PER_S, DURATION_S = 12_000 / 3600, 180


def record_delays(simulation, gateway, forwarded_at_s, delays_s):
    router, scheduler = gateway.node.boundary._router, simulation.scheduler
    send_packet, send_result = router.dispatcher.send_packet, router.send_result

    def record_envelope(packet, *arguments):
        if packet.destination == COMMAND_ADDRESS:
            forwarded_at_s.setdefault(packet.source, scheduler.now_s)
        send_packet(packet, *arguments)

    def record_proof(delivery, *arguments):
        if delivery.packet.kind is PacketKind.PROOF and delivery.packet.destination in forwarded_at_s:
            delays_s.append(scheduler.now_s - forwarded_at_s.pop(delivery.packet.destination))
        send_result(delivery, *arguments)

    router.dispatcher.send_packet, router.send_result = record_envelope, record_proof


def main(coordinator_count=20, history_count=0, seed=3001):
    document = create_scenario_document(
        seed,
        gateway_count=12,
        handheld_count=120,
        coordinator_count=coordinator_count,
        backbone={"announces_per_s": 0},
    )
    simulation_nodes = [node for node in document["nodes"] if node["role"] in ("gateway", "coordinator")]
    for node in simulation_nodes:
        node["uplink"] = {"bitrate_bps": 64_000, "round_trip_s": 0.6}
    simulation, random = Simulation(parse_scenario(document)), Random(seed)
    simulation.advance_time(200)
    *others, newcomer = simulation.coordinators
    if history_count:
        simulation.crash_node(newcomer)
        bodies = create_position_entries([bytes(16)], range(1, history_count + 1))
        others[0].node.messenger.merge_entries(bodies)
        others[0].host.schedule_timer()
        simulation.advance_time(history_count * len(others) / 20)
        simulation.restart_node(newcomer)
    forwarded_at_s, delays_s, end_s = {}, [], simulation.scheduler.now_s + DURATION_S
    for gateway in simulation.gateways:
        record_delays(simulation, gateway, forwarded_at_s, delays_s)
    index = 0
    while simulation.scheduler.now_s < end_s:
        position = Location(46 + random.random() / 10, 7 + random.random() / 10, 1500, 5)
        content = position if random.random() < 0.6 else generate_text(random, FIELD_TEXTS)
        submit_message(simulation.handhelds[index % len(simulation.handhelds)], COMMAND_RECIPIENT, content)
        index += 1
        simulation.advance_time(random.expovariate(MESSAGES_PER_S))
    simulation.advance_time(60)
    delays_s = sorted(delays_s) + [math.inf] * len(forwarded_at_s)
    percentiles = (f"p{rank} {delays_s[len(delays_s) * rank // 100]:.1f} s" for rank in (50, 90, 99))
    entry_counts = [node.get_node_status()["incident_log"]["entry_count"] for node in simulation.coordinators]
    print(f"{len(delays_s)} sent: {', '.join(percentiles)}; {min(entry_counts)}-{max(entry_counts)} entries")


if __name__ == "__main__":
    with enable_result_caches():
        main(*map(int, sys.argv[1:]))
