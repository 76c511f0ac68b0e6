"""Simulates a burst of SOS alerts two relays from the gateway, and their repetitions.

Usage: python benchmarks/sos.py SEED [ALERT_COUNT] [--restart-gateway]

All senders share one cell and are in teams of five. Nobody acknowledges an alert for the first 50 minutes.
With --restart-gateway, the gateway loses its disk when the coordinator loses its log.
"""

import argparse
import json
import statistics
import sys
from itertools import combinations
from pathlib import Path
from random import Random
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.simulation import call_node, create_chain, create_simulation

from ridgemesh.crypto.roster import create_member
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, get_notice
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.positions import Position

PHASE_S = 1800
TEAM_SIZE = 5
FADING = {
    "relay_shadowing_db": 1.5,
    "handheld_shadowing_db": 3,
    "shadowing_period_s": 120,
    "frame_fading_db": 2,
    "transmit_jitter_s": 0.02,
}


def create_team_member(*arguments, call_sign):
    index = call_sign.removeprefix("handheld")
    return create_member(*arguments, call_sign, str(int(index) // TEAM_SIZE) if index.isdigit() else "")


def create_district(seed, handheld_count):
    names = [f"handheld{index}" for index in range(handheld_count)]
    links = create_chain("gateway0", "relay0", "relay1", loss=0.03)
    links += [["relay1", name, 18, 0.03] for name in names]
    links += [[first, second, 25, 0.03] for first, second in combinations(names, 2)]
    with patch("ridgemesh.testbed.scenario.district.create_member", create_team_member):
        return create_simulation(
            seed, links=links, startup_s=1200, fading=FADING, backbone={"announces_per_s": 0.1}
        )


def list_alerts(node):
    return SosService(node.node.messenger).list_alerts()


def measure_wait_s(simulation, predicate, start_s):
    """Return the time from `start_s` until `predicate` holds, or None after `PHASE_S`."""
    while not predicate():
        if simulation.scheduler.now_s > start_s + PHASE_S:
            return None
        simulation.advance_time(1)
    return round(simulation.scheduler.now_s - start_s)


def measure_load(simulation, sender):
    """Return the airtime of all radios per second, and the times to proof of a text each minute."""
    airtimes_s = simulation.runner.recorder.node_airtimes_s
    start_airtime_s, messages = sum(airtimes_s.values()), []
    for _ in range(PHASE_S // 60):
        messages.append(
            call_node(sender, sender.node.messenger.send_message, COMMAND_RECIPIENT, "Segment clear")
        )
        simulation.advance_time(60)
    messages = [sender.store.get_outbox_message(message.message_id) for message in messages]
    times_s = [(message.proven_at_s or float("inf")) - message.created_at_s for message in messages]
    return {
        "airtime_share": round((sum(airtimes_s.values()) - start_airtime_s) / PHASE_S, 2),
        "text_proof_s": [round(statistics.median(times_s), 1), round(max(times_s), 1)],
    }


def measure_alerts(seed, alert_count, restarts_gateway):
    simulation, random = create_district(seed, alert_count + 1), Random(seed)
    (base,), (*casualties, idle_handheld) = simulation.coordinators, simulation.handhelds
    result = {"idle": measure_load(simulation, idle_handheld)}
    start_s, sent = simulation.scheduler.now_s, []
    for node, delay_s in zip(casualties, sorted(random.uniform(0, 60) for _ in casualties), strict=True):
        simulation.scheduler.run_until(start_s + delay_s)
        position = Position(node.address, Location(46.5, 7.5, 2000, 5), node.host.get_utc_s())
        sent.append((node, call_node(node, SosService(node.node.messenger).send_alert, position).message))
    result["all_shown_s"] = measure_wait_s(simulation, lambda: len(list_alerts(base)) == alert_count, start_s)
    result["all_proven_s"] = measure_wait_s(
        simulation, lambda: all(node.get_status(m.message_id) == "delivered" for node, m in sent), start_s
    )
    simulation.scheduler.run_until(start_s + 1200)
    result["open"] = measure_load(simulation, idle_handheld)
    stopped_nodes = [*simulation.gateways, base] if restarts_gateway else [base]
    for node in stopped_nodes:
        simulation.crash_node(node, "keep" if node is base else "empty")
    base.host.database = open_database(":memory:")
    for node in stopped_nodes:
        simulation.restart_node(node)
    result["all_shown_to_empty_log_s"] = measure_wait_s(
        simulation, lambda: len(list_alerts(base)) == alert_count, simulation.scheduler.now_s
    )
    if restarts_gateway:
        result["open_after_restart"] = measure_load(simulation, idle_handheld)
    for alert in list_alerts(base):
        call_node(
            base, SosService(base.node.messenger).acknowledge_alert, get_notice(alert.message).notice_id
        )
        simulation.advance_time(15)
    simulation.advance_time(600)
    return result | {"acknowledged": measure_load(simulation, idle_handheld)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("seed", type=int)
    parser.add_argument("alert_count", type=int, nargs="?", default=30)
    parser.add_argument("--restart-gateway", dest="restarts_gateway", action="store_true")
    print(json.dumps(measure_alerts(**vars(parser.parse_args()))))
