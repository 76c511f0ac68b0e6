"""Simulated time in which a new coordinator with no peer gets the picture and the history from the gateways.

Usage: command_log_catch_up.py [HOURS [KBIT_PER_S [SEED]]]
The history has 12,000 messages an hour from 600 handhelds, 60% of them positions, after one open SOS. Each
record is put in a gateway's store as a proof would put it.
"""

import sys
import time
from pathlib import Path
from random import Random

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.command import raise_alert
from support.simulation import Simulation, create_scenario_document
from support.stream_log import get_log_status, stop_nodes

from ridgemesh.gateway.log_store.parts import PART_BYTES_MAX
from ridgemesh.incident.log_entries import MessageEntry
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.store.positions import list_newest_positions
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.scenario.texts import FIELD_TEXTS, generate_text

MESSAGES_PER_HOUR = 12_000
HANDHELD_COUNT, GATEWAY_COUNT = 600, 12
BATCH_SIZE = 100  # One is added in every 30 s, which is also the interval of the checks for a checkpoint.


def add_batch(simulation, senders, random, times_s):
    owner, gateways, bodies = simulation.coordinators[0], [], []
    for time_s in times_s:
        index = random.randrange(len(senders))
        is_position = random.random() < 0.6
        content = Location(46 + random.random(), 7 + random.random(), 1500, 5)
        record = MessageRecord(
            int(time_s), 0, False, content if is_position else generate_text(random, FIELD_TEXTS)
        )
        copies = [(random.randbytes(32), COMMAND_RECIPIENT)]
        bodies.append(MessageEntry(senders[index], copies, encode_record(record), time_s).encode())
        gateways.append(simulation.gateways[index % GATEWAY_COUNT])
    replica, now_s = owner.node.replica, owner.host.now_s
    first_sequence = replica.streams.own_end
    owner.node.messenger.log.merge_entries(bodies, owner.host.get_utc_s(), 0)
    replica.streams.number_rows()
    for sequence, gateway in enumerate(gateways, first_sequence):
        if part := replica.writer.reserve_record(sequence, PART_BYTES_MAX, now_s):
            is_stored = gateway.node.boundary._log.store.store_part(part)
            replica.writer.end_reservation(
                gateway.host.membership.short_address, sequence, is_stored, False, now_s
            )
    replica.publish_rows(False, now_s)
    owner.host.schedule_timer()


def main(hours=24, kbit_per_s=2000, seed=3001):
    document = create_scenario_document(
        int(seed), gateway_count=GATEWAY_COUNT, coordinator_count=2, backbone={"announces_per_s": 0.1}
    )
    document["nodes"][-1]["uplink"] = {"bitrate_bps": 1000 * kbit_per_s, "round_trip_s": 0.1}
    simulation, random = Simulation(parse_scenario(document)), Random(seed)
    simulation.advance_time(120)
    day, night = simulation.coordinators
    simulation.crash_node(night)
    raise_alert(simulation, simulation.handhelds[0])
    stop_nodes(simulation, *simulation.handhelds)
    senders, count = [random.randbytes(16) for _ in range(HANDHELD_COUNT)], int(hours * MESSAGES_PER_HOUR)
    start_s = day.host.get_utc_s() - 3600 * hours
    for index in range(0, count, BATCH_SIZE):
        add_batch(simulation, senders, random, [start_s + 0.3 * i for i in range(index, index + BATCH_SIZE)])
        simulation.advance_time(30 if index > count - 10_000 else 0.1)
    expected_count, expected_positions = get_log_status(day)["entry_count"], list_newest_positions(day.store)
    checkpoint = max(node.node.boundary._log.store._slots.label for node in simulation.gateways)
    print(f"{expected_count} entries; {checkpoint}")
    simulation.crash_node(day)
    simulation.restart_node(night)
    start_s, start_cpu_s = simulation.scheduler.now_s, time.process_time()

    def has_picture():
        locations = {position.location for position in list_newest_positions(night.store)}
        is_complete = locations == {position.location for position in expected_positions}
        return is_complete and SosService(night.node.messenger).list_active_alerts()

    for name, predicate in (
        ("picture", has_picture),
        ("history", lambda: get_log_status(night)["entry_count"] == expected_count),
    ):
        while not predicate():
            assert simulation.scheduler.now_s < start_s + 3600, f"no {name} after an hour"
            simulation.advance_time(0.5)
        elapsed_s, cpu_s = simulation.scheduler.now_s - start_s, time.process_time() - start_cpu_s
        print(f"{name} after {elapsed_s:.1f} s, in which all nodes used {cpu_s:.0f} s of CPU", flush=True)


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
