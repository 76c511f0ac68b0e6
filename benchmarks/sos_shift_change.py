"""Simulates how soon a coordinator with an empty log and no peer shows three open SOS alerts.

Usage: python benchmarks/sos_shift_change.py SEED TEXTS_PER_HOUR [--restart-gateway]

Three relays form a chain from one gateway, and each has one casualty. No two of the 20 handhelds have a link.
With --restart-gateway, the gateway also loses its disk while no coordinator runs.
"""

import json
import statistics
import sys
from pathlib import Path
from random import Random

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from sos import FADING, list_alerts
from support.simulation import call_node, create_chain, create_simulation

from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.positions import Position

RELAY_COUNT, HANDHELD_COUNT, SHIFT_COUNT = 3, 20, 20
DEADLINE_S = 180


def measure_shifts(seed, texts_per_hour, restarts_gateway):
    relays = [f"relay{index}" for index in range(RELAY_COUNT)]
    links = create_chain("gateway0", *relays, loss=0.03)
    links += [[relays[index % RELAY_COUNT], f"handheld{index}", 18, 0.03] for index in range(HANDHELD_COUNT)]
    simulation = create_simulation(
        seed, links=links, startup_s=600, fading=FADING, backbone={"announces_per_s": 0.1}
    )
    (base,), (gateway,), random = simulation.coordinators, simulation.gateways, Random(seed)

    def advance_under_load(duration_s):
        for _ in range(duration_s):
            if random.random() < texts_per_hour / 3600:
                sender = random.choice(simulation.handhelds)
                send_message = sender.node.messenger.send_message
                call_node(sender, send_message, COMMAND_RECIPIENT, "Segment clear", expiry_s=600)
            simulation.advance_time(1)

    for node in simulation.handhelds[:RELAY_COUNT]:
        position = Position(node.address, Location(46.5, 7.5, 2000, 5), node.host.get_utc_s())
        call_node(node, SosService(node.node.messenger).send_alert, position)
    delays_s = []
    for _ in range(SHIFT_COUNT):
        advance_under_load(random.randrange(200, 400))
        stopped_nodes = [gateway, base] if restarts_gateway else [base]
        for node in stopped_nodes:
            simulation.crash_node(node, "keep" if node is base else "empty")
        base.host.database = open_database(":memory:")
        for node in stopped_nodes:
            simulation.restart_node(node)
        shift_delays_s = []
        for delay_s in range(1, DEADLINE_S + 1):
            advance_under_load(1)
            shift_delays_s += [delay_s] * (len(list_alerts(base)) - len(shift_delays_s))
        delays_s += shift_delays_s
    return {
        "shown_in_time": f"{len(delays_s)} of {SHIFT_COUNT * RELAY_COUNT}",
        "median_s": statistics.median(delays_s),
        "longest_s": max(delays_s),
    }


if __name__ == "__main__":
    print(json.dumps(measure_shifts(int(sys.argv[1]), int(sys.argv[2]), "--restart-gateway" in sys.argv)))
