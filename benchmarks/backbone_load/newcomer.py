"""The time in which a new coordinator with no peer gets the picture and the history from the gateways.

Usage: newcomer.py [HOURS [KBIT_PER_S [SEED]]]
The history has 12,000 messages an hour from 600 handhelds, 60% of them positions. Each has its own record at
its sender's gateway, as a proof would leave it. A first coordinator reads them, writes a checkpoint and is
killed. The second then starts behind a slow link with a round trip of 0.1 s.
"""

import json
import pickle
import signal
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from random import Random

from run import Run, parse_options

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Roster
from ridgemesh.daemon.client import NodeClient
from ridgemesh.incident.log_entries import MessageEntry
from ridgemesh.incident.streams.sealing import Sealer
from ridgemesh.messaging.delivery.records import MessageRecord, encode_compressed_text, encode_record
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.text.compression import compress_text
from ridgemesh.testbed.scenario.texts import FIELD_TEXTS, generate_text

MESSAGES_PER_HOUR, POSITION_SHARE = 12_000, 0.6
CHECKPOINT_TIME_S = 45  # A coordinator that has caught up writes one within 30 s.


def create_history(run, count, random):
    """Return the parts for each gateway. Their authors are the coordinators that never start."""
    district, options = run.district, run.options
    roster = Roster(district.roster_bytes, district.authority.public_key)
    names = [f"coordinator{index}" for index in range(options.online, options.coordinators)]
    sealers = {n: Sealer(district.identities[n], district.short_addresses[n], roster) for n in names}
    texts = list(filter(None, (compress_text(generate_text(random, FIELD_TEXTS)) for _ in range(2000))))
    sequences, parts, end_s = dict.fromkeys(names, 0), [[] for _ in range(options.gateways)], time.time()
    for index in range(count):
        time_s, sender = (
            end_s - 3600 * (count - index) / MESSAGES_PER_HOUR,
            random.randrange(options.handhelds),
        )
        if random.random() < POSITION_SHARE:
            location = Location(46 + random.random(), 7 + random.random(), 1500, 5)
            plaintext = encode_record(MessageRecord(int(time_s), index % 2048, False, location))
        else:
            plaintext = encode_compressed_text(int(time_s), index % 2048, random.choice(texts))
        address, owner = district.identities[f"handheld{sender}"].address, Random(sender).choice(names)
        body = MessageEntry(address, [(random.randbytes(32), COMMAND_RECIPIENT)], plaintext, time_s).encode()
        sequences[owner] += 1
        stream_id = district.identities[owner].address + bytes(8)
        parts[sender % options.gateways] += sealers[owner].seal_record(stream_id, sequences[owner], [body])
    return parts


def wait_until(predicate, timeout_s=900):
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        with suppress(InputError):
            if predicate():
                return
        time.sleep(0.5)
    raise TimeoutError(f"{predicate.__name__} is false after {timeout_s=}")


def list_locations(client):
    return {position["address"]: position["location"] for position in client.list_positions()}


def measure_catch_up(run, name, conditions):
    start_s, client = time.monotonic(), NodeClient(run.directory / name)
    run.start_node(name)
    for label, predicate in conditions.items():
        wait_until(lambda predicate=predicate: predicate(client))
        cpu_ns, wait_ns, _ = map(int, Path(f"/proc/{run.processes[name].pid}/schedstat").read_text().split())
        times_s = {
            "elapsed_s": time.monotonic() - start_s,
            "cpu_s": cpu_ns / 1e9,
            "run_queue_s": wait_ns / 1e9,
        }
        print(name, label, json.dumps({key: round(value, 1) for key, value in times_s.items()}), flush=True)
    return client


def main(hours="24", kbit_per_s="2000", seed="1"):
    signal.signal(signal.SIGTERM, lambda *arguments: sys.exit(1))
    arguments = f"--phase command:0:3600 --coordinators 10 --online 2 --seed {seed} --uplink {kbit_per_s}:0.1"
    count = int(float(hours) * MESSAGES_PER_HOUR)
    with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
        run = Run(parse_options(arguments.split()), Path(directory), resources)
        history = create_history(run, count, Random(seed))
        (run.directory / "history.pickle").write_bytes(pickle.dumps(history))
        run.start_run(starts_coordinators=False)
        wait_until((run.directory / "field0.ready").exists)

        def has_history(client):
            return client.get_status()["incident_log"]["entry_count"] == count

        first = measure_catch_up(run, "coordinator0", {"history": has_history})
        time.sleep(CHECKPOINT_TIME_S)
        locations, digest = list_locations(first), first.get_status()["incident_log"]["digest"]
        run.processes["coordinator0"].kill()
        conditions = {"picture": lambda client: list_locations(client) == locations, "history": has_history}
        second = measure_catch_up(run, "coordinator1", conditions)
        assert (list_locations(second), second.get_status()["incident_log"]["digest"]) == (locations, digest)


if __name__ == "__main__":
    main(*sys.argv[1:])
