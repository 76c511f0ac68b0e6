"""Runs a district of real processes through four coordinator shifts with faults, and records its clients.

    python benchmarks/client_check/record.py OUTPUT_DIRECTORY --seed 1
    python benchmarks/client_check/check.py OUTPUT_DIRECTORY

The testbed supplies only the processes, the radio model and the backbone load. A run takes 20 minutes.
"""

import argparse
import asyncio
import json
import shutil
import socket
import sqlite3
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from random import Random

from clients import REQUEST_ERRORS, Clients
from signatures import derive_public_keys

from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.run import open_cluster
from ridgemesh.testbed.scenario.model import parse_scenario

RIDGEMESH = [sys.executable, "-m", "ridgemesh"]
WARMUP_S, SHIFT_COUNT, DRAIN_S = 90, 4, 270
PLANNING_S = 270  # With several frequencies, this precedes time 0, so that cells start before the faults.


def get_lead_time_s(options):
    return PLANNING_S * (options.frequencies > 1)


class Hubs:
    """Federated hub processes on loopback."""

    def __init__(self, count, resources):
        with ExitStack() as stack:
            sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
            self.addresses = [TcpAddress(*listener.getsockname()) for listener in sockets]
        self._processes = {}
        for index in range(count):
            self.start_hub(index)
            resources.callback(self.kill_hub, index)

    def start_hub(self, index):
        peers = [f"--peer={address}" for address in self.addresses if len(self.addresses) > 1]
        command = [*RIDGEMESH, "hub", f"--listen={self.addresses[index]}", *peers]
        self._processes[index] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def kill_hub(self, index):
        self._processes[index].kill()
        self._processes[index].wait()


class Workload:
    EMERGENCY_SHARE = 0.04

    @classmethod
    def adapt_scenario(cls, document):
        return document

    def __init__(self, cluster, hubs, document, options, record_file, tasks):
        self.cluster, self.hubs, self.options, self.tasks = cluster, hubs, options, tasks
        self.clients = Clients(cluster, record_file)
        self.roles = {node["name"]: node["role"] for node in document["nodes"]}
        self.identities = dict(cluster.district.identities)
        self.random = Random(f"{options.seed}/workload")
        self.origin_s = time.time() + get_lead_time_s(options)
        self.load_end_s = WARMUP_S + SHIFT_COUNT * options.shift_s
        self.faulty_names, self.off_duty_names = set(), set()
        self.sos_senders, self.snapshot_names = set(), set()
        self.background_tasks = []
        self.request_count = 0
        self.header_fields = {}
        self.silent_name = self.list_names("handheld")[-1]  # It never runs, so the radio never mentions it.

    def list_names(self, *roles):
        return [name for name, role in self.roles.items() if role in roles]

    def list_running_names(self, *roles):
        return [
            name for name in self.list_names(*roles) if name not in self.faulty_names | self.off_duty_names
        ]

    def select_idle_handheld(self):
        return self.random.choice(
            [n for n in self.list_running_names("handheld") if n not in self.sos_senders]
        )

    def get_time_s(self):
        return time.time() - self.origin_s

    def get_address(self, name):
        return self.identities[name].address.hex()

    def start_task(self, coroutine):
        self.background_tasks.append(self.tasks.create_task(coroutine))

    async def sleep_until(self, time_s):
        await asyncio.sleep(time_s - self.get_time_s())

    async def start_fault(self, fault_type, name):
        self.cluster.scheduler.advance_clock()
        self.clients.write_entry("fault_started", name, type=fault_type)
        self.cluster.runner.start_fault(fault_type, name)
        await self.wait_for_operations(name)

    def end_fault(self, fault_type, name):
        self.cluster.scheduler.advance_clock()
        self.clients.write_entry("fault_ended", name, type=fault_type)
        self.cluster.runner.end_fault(fault_type, name)

    async def wait_for_operations(self, name):
        await asyncio.sleep(0.01)
        async with self.cluster.processes[name].operation_lock:
            pass

    async def kill_node(self, name, disk="keep"):
        """Kill the node and record its stored inbox. A "stale" disk is the one of its first kill."""
        await self.start_fault("crash", name)
        with tempfile.TemporaryDirectory() as directory:
            for path in (self.cluster.directories[name] / "state").glob("messages.sqlite*"):
                shutil.copy(path, directory)
            with (
                closing(sqlite3.connect(f"{directory}/messages.sqlite")) as database,
                suppress(sqlite3.Error),
            ):
                rows = database.execute("SELECT lower(hex(message_id)) FROM inbox").fetchall()
                self.clients.write_entry("stored_inbox", name, message_ids=[row[0] for row in rows])
        if disk == "stale" and name not in self.snapshot_names:
            disk = "keep"
        if name not in self.snapshot_names:
            self.snapshot_names.add(name)
            self.cluster.save_disk(name, 0)
        if disk != "keep":
            self.cluster.runner.recorder.record_disk_loss(name, disk)
            self.cluster.replace_disk(name, disk, 0)
            self.clients.disk_numbers[name] += 1
            self.clients.write_entry("disk_replaced", name, content=disk)
        await self.wait_for_operations(name)
        return disk

    async def read_admissions(self, gateway):
        paths = {
            n: f"/admission?address={self.get_address(n)}" for n in self.list_names("handheld", "outsider")
        }
        while True:
            with suppress(*REQUEST_ERRORS):
                return {name: await self.clients.get_object(gateway, path) for name, path in paths.items()}
            await asyncio.sleep(0.05)

    async def restart_gateway(self, name, duration_s, disk):
        before = await self.read_admissions(name)
        disk = await self.kill_node(name, disk)
        await asyncio.sleep(duration_s)
        self.end_fault("crash", name)
        started_at_s, missing_names = (
            time.time(),
            {key for key, value in before.items() if value["is_admitted"]},
        )
        while True:
            after = await self.read_admissions(name)
            missing_names = {key for key in missing_names if not after[key]["is_admitted"]}
            if not missing_names or disk == "keep" or time.time() - started_at_s > 60:
                break
            await asyncio.sleep(0.5)
        fields = {
            "content": disk,
            "delay_s": time.time() - started_at_s,
            "missing_names": sorted(missing_names),
        }
        self.clients.write_entry("admissions", name, before=before, after=after, **fields)

    async def inject_fault(self, name, fault_type, duration_s, disk="keep"):
        self.faulty_names.add(name)
        if fault_type == "crash" and self.roles[name] == "gateway":
            await self.restart_gateway(name, duration_s, disk)
        else:
            await (
                self.kill_node(name, disk) if fault_type == "crash" else self.start_fault(fault_type, name)
            )
            await asyncio.sleep(duration_s)
            self.end_fault(fault_type, name)
        self.faulty_names.remove(name)

    async def inject_random_faults(self):
        random = Random(f"{self.options.seed}/faults")
        await self.sleep_until(WARMUP_S)
        while self.get_time_s() < self.load_end_s - 30:
            role = random.choice(["gateway", "gateway", "relay", "handheld", "coordinator", "outsider"])
            types = ["crash", "crash", "crash", "pause"] + ["uplink_outage"] * (
                role not in ("relay", "handheld")
            )
            if names := self.list_running_names(role):
                name = random.choice(names)
                can_lose_disk = role != "coordinator" and name not in self.sos_senders
                disk = random.choice(["keep", "empty", "stale"]) if can_lose_disk else "keep"
                self.start_task(self.inject_fault(name, random.choice(types), random.uniform(1, 25), disk))
            await asyncio.sleep(random.uniform(0.5, 1.5) * self.options.fault_interval_s)

    async def inject_hub_faults(self):
        for index in range(3):
            await self.sleep_until(WARMUP_S + (index + self.random.uniform(0.3, 1.2)) * self.options.shift_s)
            hub_index = index % len(self.hubs.addresses)
            self.clients.write_entry("fault_started", f"hub{hub_index}", type="crash")
            self.hubs.kill_hub(hub_index)
            await asyncio.sleep(self.random.uniform(2, 25) * len(self.hubs.addresses))
            self.hubs.start_hub(hub_index)
            self.clients.write_entry("fault_ended", f"hub{hub_index}", type="crash")

    def create_key(self):
        self.request_count += 1
        return f"request {self.request_count}"

    async def send_message(self, sender, recipient, expiry_s=900, **fields):
        """The message expires before the run ends, so that it must have an outcome."""
        expiry_s = min(expiry_s, int(self.load_end_s + DRAIN_S - 40 - self.get_time_s()))
        address = recipient if recipient == "command" else self.get_address(recipient)
        fields |= {"to": address, "expiry_s": expiry_s, "idempotency_key": self.create_key()}
        return await self.clients.post_request(sender, "/outbox", **fields)

    async def exchange_outsider_messages(self, handheld, outsider, text):
        """The outsider replies when the handheld's message has its proof."""
        message = await self.send_message(handheld, outsider, text=text)
        while message and self.get_time_s() < self.load_end_s + 30:
            await asyncio.sleep(3)
            with suppress(*REQUEST_ERRORS, KeyError):
                _, row = await self.clients.send_request(handheld, f"/outbox/{message['message_id']}")
                if row["status"] == "received":
                    await self.send_message(outsider, handheld, text=f"Reply to {text}"[:60])
                    return

    async def send_load(self, texts):
        random = Random(f"{self.options.seed}/load")
        await asyncio.sleep(WARMUP_S / 2)
        while self.get_time_s() < self.load_end_s:
            handheld, other = random.sample(self.list_running_names("handheld"), 2)
            coordinator = random.choice(self.list_running_names("coordinator") or [None])
            text, draw = random.choice(texts), random.random()
            fields = {
                "expiry_s": 25 if random.random() < 0.08 else 900,
                "is_emergency": random.random() < self.EMERGENCY_SHARE,
            }
            if draw < 0.08:
                request = self.exchange_outsider_messages(
                    handheld, random.choice(self.list_names("outsider")), text
                )
            elif draw < 0.2:
                request = self.send_message(handheld, other, text=text, **fields)
            elif draw < 0.4 and coordinator:
                request = self.send_message(
                    coordinator, handheld, text=text, is_private=draw < 0.25, **fields
                )
            elif draw < 0.45 and coordinator:
                request = self.send_message(handheld, coordinator, text=text, **fields)
            elif draw < 0.7:
                request = self.send_message(handheld, "command", text=text, **fields)
            else:
                location = {"lat": round(random.uniform(46, 47), 5), "lon": round(random.uniform(7, 8), 5)}
                request = self.send_message(handheld, "command", location=location, fix_time_s=time.time())
            self.start_task(request)
            await asyncio.sleep(random.expovariate(self.options.load / 3600))

    async def end_duty(self, name, disk="keep"):
        self.off_duty_names.add(name)
        while name in self.faulty_names:
            await asyncio.sleep(0.1)
        self.clients.write_entry("duty_ended", name)
        await self.kill_node(name, disk)

    def start_duty(self, name):
        self.off_duty_names.remove(name)
        self.end_fault("crash", name)

    async def run_shift(self, index, author):
        """Raise alerts, and leave orders pending for a handheld that returns in the next shift."""
        start_s, shift_s = WARMUP_S + index * self.options.shift_s, self.options.shift_s
        alerts = []
        for share in sorted(
            self.random.uniform(0.1, 0.85) for _ in range(self.options.sos_count * (index < 3))
        ):
            await self.sleep_until(start_s + share * shift_s)
            name = self.select_idle_handheld()
            self.sos_senders.add(name)
            request = self.clients.post_request(
                name, "/sos", text=f"Injury {name}", idempotency_key=self.create_key()
            )
            alerts.append((name, f"/sos/{(await request)['notice_id']}"))
        if index == 1:
            self.start_task(self.clients.post_request(author, f"{alerts[0][1]}/acknowledge"))
        if index == 2:
            self.start_task(self.clients.post_request(alerts[0][0], f"{alerts[0][1]}/cancel"))
        await self.sleep_until(start_s + shift_s - 25)
        absent = self.select_idle_handheld()
        self.start_task(self.inject_fault(absent, "crash", 70))
        await asyncio.sleep(1)
        for recipient, expiry_s in (absent, 40), (absent, 900), (absent, 900), (self.silent_name, 100):
            text = f"Shift {index}: leave the slope"
            self.start_task(self.send_message(author, recipient, expiry_s, text=text, is_private=False))
        if index == 0:
            callout = {"text": "Muster", "is_to_everyone": True, "is_callout": True, "expiry_s": 4 * shift_s}
            self.start_task(
                self.clients.post_request(author, "/groups", idempotency_key="callout", **callout)
            )
        await self.sleep_until(start_s + shift_s)

    async def run_shifts(self):
        first, second, third, fourth = self.list_names("coordinator")
        for name in third, fourth, self.silent_name:
            await self.end_duty(name, "empty")
        await self.sleep_until(WARMUP_S - 20)
        await self.inject_fault(first, "crash", 1)  # This takes the snapshot for its stale disk.
        await self.run_shift(0, first)
        await self.end_duty(first, "stale")
        await self.end_duty(second)
        self.start_duty(third)  # It is alone, with an empty log.
        await self.run_shift(1, third)
        self.start_duty(second)
        self.start_duty(fourth)
        await asyncio.sleep(20)
        await self.end_duty(third, "empty")
        if fourth not in self.faulty_names:
            self.start_task(self.inject_fault(fourth, "uplink_outage", 70))
        await self.run_shift(2, second)
        await self.end_duty(second)
        await self.end_duty(fourth)
        self.start_duty(first)  # It is alone, with a stale log.
        await self.run_shift(3, first)
        for name in second, third, fourth:
            self.start_duty(name)

    async def sample_coordinators(self):
        """Messages still arrive, so repeat until no log has changed in 3 s, for at most 30 s."""
        digests = None
        for _ in range(10):
            names, previous_digests = self.list_running_names("coordinator"), digests
            statuses = [await self.clients.sample_node(name, "coordinator") for name in names]
            if (digests := [status["incident_log"]["digest"] for status in statuses]) == previous_digests:
                return
            await asyncio.sleep(3)

    async def run_workload(self, texts):
        self.clients.write_entry(
            "header",
            roles=self.roles,
            addresses={name: self.get_address(name) for name in self.roles},
            public_keys={name: derive_public_keys(self.identities[name].private_key) for name in self.roles},
            silent_name=self.silent_name,
            options=vars(self.options) | {"output_directory": None},
            **self.header_fields,
        )
        for name, role in self.roles.items():
            self.start_task(self.clients.poll_node(name, role))
        for name in self.list_names("handheld", "coordinator", "outsider"):
            self.start_task(self.clients.follow_events(name))
        self.start_task(self.send_load(texts))
        if self.options.fault_interval_s:
            self.start_task(self.inject_random_faults())
            self.start_task(self.inject_hub_faults())
        await self.run_shifts()
        await self.sleep_until(self.load_end_s + DRAIN_S)
        for task in self.background_tasks:
            task.cancel()
        for name in self.list_running_names(*self.roles.values()):
            await self.clients.sample_node(name, self.roles[name])
        await self.sample_coordinators()
        for name in self.list_running_names("handheld"):  # Each may have signed a proof meanwhile.
            await self.clients.sample_node(name, "handheld")
        for name in self.list_names("gateway"):
            self.clients.write_entry("final_admissions", name, after=await self.read_admissions(name))
        self.clients.write_entry("end")


def generate_scenario(options):
    """Return a scenario with moves, fading and floods but no sends, and the generator's texts."""
    warmup_s, duration_s = WARMUP_S + get_lead_time_s(options), SHIFT_COUNT * options.shift_s
    arguments = f"""--seed={options.seed} --relays=7 --gateways=3 --handhelds=30 --coordinators=4
        --outsiders=3 --field --warmup={warmup_s} --duration={duration_s} --drain={DRAIN_S + 60}
        --modem={options.modem} --frequencies={options.frequencies}"""
    document = json.loads(subprocess.check_output([*RIDGEMESH, "scenario", *arguments.split()]))
    texts = [event["text"] for event in document["events"] if "text" in event]
    events = [event for event in document["events"] if event["type"] == "set_links"]
    for index, kind in enumerate(["data", "path_request", "link_request", "proof"]):
        at_s = warmup_s + (index + 0.2) * options.shift_s
        events.append({"type": "announce_burst", "at_s": at_s, "count": 5000, "duration_s": 1})
        events.append(
            {"type": "backbone_flood", "at_s": at_s, "kind": kind, "rate_per_s": 200, "duration_s": 60}
        )
    return document | {"events": sorted(events, key=lambda event: event["at_s"])}, texts


async def record_run(options, workload_class):
    directory = options.output_directory
    directory.mkdir(parents=True)
    document, texts = generate_scenario(options)
    document = workload_class.adapt_scenario(document)
    (directory / "scenario.json").write_text(json.dumps(document))
    with ExitStack() as resources:
        trace_file, record_file = (
            resources.enter_context((directory / f"{name}.jsonl").open("w")) for name in ("trace", "record")
        )
        hubs = Hubs(options.hubs, resources)
        async with open_cluster(parse_scenario(document), trace_file, False, hubs.addresses) as cluster:
            async with asyncio.TaskGroup() as tasks:
                await workload_class(cluster, hubs, document, options, record_file, tasks).run_workload(texts)
            (directory / "report.json").write_text(json.dumps(await cluster.finish_cluster()))
            shutil.copytree(cluster.directory, directory / "nodes", symlinks=True)


def main(workload_class=Workload, description=__doc__):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--load", type=int, default=600, help="messages per hour")
    parser.add_argument("--modem", default="", help="plain, meshcore, rnode or sx126x")
    parser.add_argument("--frequencies", type=int, default=1)
    parser.add_argument("--hubs", type=int, default=1)
    parser.add_argument("--sos-count", type=int, default=2, help="alerts in each of the first three shifts")
    parser.add_argument("--shift-s", type=int, default=210)
    parser.add_argument("--fault-interval-s", type=int, default=20, help="0 for no random or hub faults")
    asyncio.run(record_run(parser.parse_args(), workload_class))


if __name__ == "__main__":
    main()
