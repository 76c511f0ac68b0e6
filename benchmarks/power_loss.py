"""A district on several machines whose power is cut from outside, judged by what its clients saw.

    power_loss.py serve                        radio medium and loaded hub; judges P3-P5 at SIGTERM
    power_loss.py provision HOST DIRECTORY NAME...    once on each machine
    power_loss.py boot HOST DIRECTORY          runs the nodes and reports the routers' memory (Linux)
    power_loss.py load RECORD SECONDS NAME=HOST...    sends from every endpoint, drains, then runs `check`
    power_loss.py check RECORD                 prints the P1 and P2 results

`serve` and `load` run on HOST, which keeps its power. Keys and API tokens come from a public seed, so use an
isolated network. journal/independent-check.md has the results.
"""

import asyncio
import json
import re
import socket
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from http.client import HTTPConnection, HTTPException
from itertools import combinations, count
from pathlib import Path
from typing import Any, TextIO, cast

import click

from ridgemesh.crypto.identity import verify_signature
from ridgemesh.crypto.proof import get_signed_bytes
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.client import NodeClient, NodeUnavailableError
from ridgemesh.daemon.schema import API_PREFIX, PAGE_SIZE_MAX
from ridgemesh.daemon.tasks import wait_for_stop_signal
from ridgemesh.node.config import (
    ENDPOINT_ROLES,
    RADIO_ROLES,
    ROUTER_ROLES,
    UPLINK_ROLES,
    ModemAddress,
    NodeConfig,
    TcpAddress,
)
from ridgemesh.node.directory import provision_node
from ridgemesh.node.files import write_private_file
from ridgemesh.node.layout import NodeLayout
from ridgemesh.testbed.cluster.backbone_server import UplinkConnection
from ridgemesh.testbed.cluster.modem_server import ModemServer
from ridgemesh.testbed.cluster.scheduler import RealTimeScheduler
from ridgemesh.testbed.district import create_district, create_random
from ridgemesh.testbed.driver import Driver
from ridgemesh.testbed.generator import DEFAULT_SETTINGS
from ridgemesh.testbed.runner import ScenarioRunner
from ridgemesh.testbed.scenario import FORMAT_VERSION, Scenario, parse_scenario

SEED = 1
MODEM_BASE_PORT, UPLINK_BASE_PORT, API_BASE_PORT = 7000, 7100, 7200
STATUS_PORT = 7300
LISTEN_HOST = "0.0.0.0"
POLL_INTERVAL_S = 0.5
POLL_PAGE_SIZE = 40
STATUS_INTERVAL_S = 5
# A short expiry exercises the report of a failure. Every other message must be proven.
EXPIRY_S, SHORT_EXPIRY_S, SHORT_EXPIRY_SHARE = 1800, 3, 0.1
RESIDENT_GROWTH_BYTES_MAX = 2**20  # 18 s of the backbone's announces.
CLOCK_TOLERANCE_S = 1
PROVEN_STATUSES = "delivered", "received"
RECORD_LOCK = threading.Lock()

_HANDHELDS = [f"handheld{index}" for index in range(24)]
_ROUTERS = ["gateway0", "gateway1", "relay0", "relay1", "relay2"]
NAMES = [*_ROUTERS, "coordinator0", "outsider0", *_HANDHELDS]
# gateway0 has enough handhelds for the schedule, up to three hops out. relay2 can fail over to its tree.
_ROUTER_LINKS = [("gateway0", "relay0"), ("relay0", "relay1"), ("gateway1", "relay2"), ("relay2", "relay0")]
_TEAMS = {
    parent: _HANDHELDS[index::4] for index, parent in enumerate(["gateway0", "relay0", "relay1", "relay2"])
}
_TEAM_LINKS = [pair for parent, team in _TEAMS.items() for pair in combinations([parent, *team], 2)]
TRAFFIC_WEIGHTS = {"coordinator0": 12, "outsider0": 2} | dict.fromkeys(_HANDHELDS, 1)
SCENARIO = parse_scenario(
    {
        **DEFAULT_SETTINGS,
        "format": FORMAT_VERSION,
        "seed": SEED,
        "warmup_s": 0,
        "duration_s": 10**9,
        "drain_s": 0,
        "nodes": [{"name": name, "role": name.rstrip("0123456789")} for name in NAMES],
        "links": [[*pair, 20, 0.02] for pair in _ROUTER_LINKS + _TEAM_LINKS],
        "events": [
            {"at_s": at_s, "type": "announce_burst", "count": 5000, "duration_s": 5}
            for at_s in range(120, 7200, 120)
        ],
    }
)
FAST_SCENARIO = replace(
    SCENARIO, radio=replace(SCENARIO.radio, bitrate_bps=100_000, preamble_s=0.002, sense_delay_s=0.001)
)
DISTRICT = create_district(SCENARIO)
API_TOKEN = create_random(SEED, "token").randbytes(32).hex()


class RemoteDriver:
    """The part of `Driver` that backbone load alone uses. A modem connection reveals each boot."""

    def __init__(self, scenario: Scenario) -> None:
        self.scheduler = RealTimeScheduler(scenario.end_s)
        self.runner = ScenarioRunner(scenario, DISTRICT, self.scheduler, cast(Driver, self))
        self.boot_counts: Counter[str] = Counter()
        self.access_counts: Counter[str] = Counter()  # Of the gateways' statuses.
        self.peak_resident_bytes = self.peak_resident_growth_bytes = 0
        self._initial_resident_bytes: dict[tuple[str, int], int] = {}  # By name and process id.

    def start_node(self, name: str) -> None:
        """Each machine starts its own nodes."""

    def request_status(self, name: str) -> None:
        """A router's API is on loopback only, so `boot` sends its status."""

    async def receive_status(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(ConnectionError, asyncio.IncompleteReadError):
            self._record_status(*json.loads(await reader.readuntil()))

    def _record_status(self, name: str, status: dict[str, Any], resident_bytes: int) -> None:
        self.scheduler.advance_clock()
        self.runner.recorder.record_status(name, status)
        process = name, status["daemon"]["process_id"]
        growth_bytes = resident_bytes - self._initial_resident_bytes.setdefault(process, resident_bytes)
        self.peak_resident_bytes = max(self.peak_resident_bytes, resident_bytes)
        self.peak_resident_growth_bytes = max(self.peak_resident_growth_bytes, growth_bytes)
        if growth_bytes > RESIDENT_GROWTH_BYTES_MAX:
            detail = f"resident size grew by over {RESIDENT_GROWTH_BYTES_MAX} bytes after boot"
            self.runner.recorder.record_violation("P3", name, detail)
        if SCENARIO.roles[name] is Role.GATEWAY:
            self.access_counts["schedule" if status["radio"]["is_scheduled"] else "contention"] += 1

    def create_modem_connection(self, name: str, server: ModemServer) -> asyncio.BaseProtocol:
        self.scheduler.advance_clock()
        self.boot_counts[name] += 1
        self.runner.recorder.record_fault(name, "crash", is_active=False)
        server.modem.power_off()
        server.modem.power_on(server)
        return server.create_connection()


async def serve_district(scenario: Scenario) -> dict[str, Any]:
    driver, loop = RemoteDriver(scenario), asyncio.get_running_loop()
    for index, name in enumerate(NAMES):
        if SCENARIO.roles[name] in RADIO_ROLES:
            server = ModemServer(driver.runner.medium.modems[name], driver.scheduler)
            create_modem_connection = partial(driver.create_modem_connection, name, server)
            await loop.create_server(create_modem_connection, LISTEN_HOST, MODEM_BASE_PORT + index)
        if SCENARIO.roles[name] in UPLINK_ROLES:
            create_uplink = partial(UplinkConnection, name, driver.runner.backbone, driver.scheduler)
            await loop.create_server(create_uplink, LISTEN_HOST, UPLINK_BASE_PORT + index)
    await asyncio.start_server(driver.receive_status, LISTEN_HOST, STATUS_PORT)
    driver.runner.start_run()
    driver.scheduler.start_clock()
    await wait_for_stop_signal()
    report = driver.runner.finish_run()
    return {
        "boots": driver.boot_counts,
        "gateway_statuses": driver.access_counts,
        "peak_resident_bytes": driver.peak_resident_bytes,
        "peak_resident_growth_bytes": driver.peak_resident_growth_bytes,
        **{key: report[key] for key in ("peak_state_bytes", "backbone", "replies", "violations")},
    }


def send_status(host: str, directory: Path) -> None:
    """Send `serve` the status of the router in `directory`, with the kernel's count of its private memory."""
    status = NodeClient(directory).get_status()
    process_status = Path(f"/proc/{status['daemon']['process_id']}/status").read_text()
    if match := re.search(r"RssAnon:\s*(\d+) kB", process_status):
        with socket.create_connection((host, STATUS_PORT), timeout=3) as connection:
            connection.sendall(json.dumps([directory.name, status, 1024 * int(match[1])]).encode() + b"\n")


class RecordingClient:
    """One endpoint's user. It records each request, each response and each change that a poll shows."""

    def __init__(self, name: str, host: str, record_file: TextIO) -> None:
        self._name, self._host, self._record_file = name, host, record_file
        self._random = create_random(SEED, name)
        self.is_drained = False
        self._observations: set[tuple[str, int, str | None]] = set()

    def send_messages(
        self, duration_s: float, messages_per_hour: float, clients: list["RecordingClient"]
    ) -> None:
        """Send for `duration_s`, then poll until none of `clients` has a pending message."""
        share = TRAFFIC_WEIGHTS[self._name] / sum(TRAFFIC_WEIGHTS.values())
        send_probability = share * messages_per_hour * POLL_INTERVAL_S / 3600
        end_s = time.monotonic() + duration_s
        indexes, request = count(), None
        while request or (time.monotonic() < end_s + EXPIRY_S + 5 and not all(c.is_drained for c in clients)):
            time.sleep(POLL_INTERVAL_S)
            if not request and time.monotonic() < end_s and self._random.random() < send_probability:
                request = self._create_request(next(indexes))
                self._write_event("request", request)
            with suppress(OSError, HTTPException):  # The next iteration repeats `request` with its key.
                if request:
                    response = self._request_json("POST", "/outbox", json.dumps(request))
                    self._write_event("accepted", response | {"request": request})
                    request, end_s = None, max(end_s, time.monotonic())
                self._poll_messages()
                if time.monotonic() > end_s:
                    self.is_drained = not self._request_json("GET", "/outbox?status=pending")["messages"]

    def record_final_messages(self, box: str) -> None:
        cursor = ""
        while page := self._request_json("GET", f"/{box}?limit={PAGE_SIZE_MAX}{cursor}")["messages"]:
            for message in page:
                self._write_event(f"final_{box}", message)
            cursor = f"&before_row_id={page[-1]['row_id']}"

    def _create_request(self, index: int) -> dict[str, Any]:
        random = self._random
        recipients = [name for name in SCENARIO.get_names(*ENDPOINT_ROLES) if name != self._name]
        (recipient,) = random.choices(recipients, [TRAFFIC_WEIGHTS[name] for name in recipients])
        text = f"{index} {random.randbytes(random.choice([5, 10, 20, 200])).hex()}"
        location = {"lat": 46, "lon": 7, "altitude_m": index, "accuracy_m": 5}
        return {
            "to": DISTRICT.identities[recipient].address.hex(),
            "expiry_s": SHORT_EXPIRY_S if random.random() < SHORT_EXPIRY_SHARE else EXPIRY_S,
            "is_emergency": random.random() < 0.1,
            "is_direct": random.random() < 0.3,
            "idempotency_key": str(index),
            **({"text": text} if random.random() < 0.7 else {"location": location}),
        }

    def _poll_messages(self) -> None:
        for box in "inbox", "outbox":
            for message in self._request_json("GET", f"/{box}?limit={POLL_PAGE_SIZE}")["messages"]:
                observation = message["message_id"], message["row_id"], message.get("status")
                if observation not in self._observations:
                    self._observations.add(observation)
                    self._write_event(box, message)

    def _request_json(self, method: str, path: str, body: str | None = None) -> Any:
        headers = {"Authorization": f"Bearer {API_TOKEN}", "Content-Type": "application/json"}
        port = API_BASE_PORT + NAMES.index(self._name)
        with closing(HTTPConnection(self._host, port, timeout=3)) as connection:
            connection.request(method, API_PREFIX + path, body, headers)
            response = connection.getresponse()
            assert response.status == 200, f"{self._name} answered {path} with {response.read()!r}"
            return json.load(response)

    def _write_event(self, event: str, message: dict[str, Any]) -> None:
        line = json.dumps({"at_s": time.time(), "node": self._name, "event": event, **message})
        with RECORD_LOCK:
            self._record_file.write(line + "\n")


def get_content(message: dict[str, Any]) -> object:
    return message["text"] if "text" in message else tuple(sorted(message["location"].items()))


def find_violations(events: list[dict[str, Any]]) -> Iterator[str]:
    names = {identity.address.hex(): name for name, identity in DISTRICT.identities.items()}
    inbox, outbox, accepted = (
        {event["message_id"]: event for event in events if event["event"] == kind}
        for kind in ("final_inbox", "final_outbox", "accepted")
    )
    for event in events:
        message_id = event.get("message_id", "")
        shown, stored = inbox.get(message_id), outbox.get(message_id)
        conditions: dict[str, object] = {}
        if event["event"] == "accepted":
            conditions["P2: accepted message is stored unchanged"] = stored and (
                stored["recipient"],
                get_content(stored),
            ) == (event["request"]["to"], get_content(event["request"]))
            conditions["liveness: message with the long expiry is proven"] = event["request"][
                "expiry_s"
            ] == SHORT_EXPIRY_S or (stored and stored["status"] in PROVEN_STATUSES)
        if event["event"] == "final_outbox":
            conditions["P2: a repeated request creates no second message"] = message_id in accepted
            conditions["P2: message has ended"] = event["status"] != "pending"
        if "sender" in event:
            conditions["P1: shown message is kept, in one row"] = shown and shown["row_id"] == event["row_id"]
            conditions["P1: shown message is what its sender submitted"] = stored and (
                stored["node"],
                names[stored["recipient"]],
                get_content(stored),
            ) == (names[event["sender"]], event["node"], get_content(event))
        if event.get("status", "pending") != "pending":
            conditions["P2: final status is kept"] = stored and stored["status"] == event["status"]
        if event.get("status") == "failed":
            conditions["P2: failure follows expiry"] = (
                event["at_s"] > event["expires_at_s"] - CLOCK_TOLERANCE_S
            )
        if event.get("status") in PROVEN_STATUSES or event.get("proof"):
            signature, signed_bytes = (
                bytes.fromhex(event["proof"][key]) for key in ("signature", "signed_bytes")
            )
            recipient = names[event["recipient"]]
            conditions["P1: proven message is in the inbox"] = shown
            conditions["P1: recipient signed the proof"] = verify_signature(
                DISTRICT.identities[recipient].public_key, signature, signed_bytes
            )
            if Role.OUTSIDER not in (SCENARIO.roles[recipient], SCENARIO.roles[event["node"]]):
                conditions["P1: proof names the message"] = signed_bytes == get_signed_bytes(
                    bytes.fromhex(message_id)
                )
        yield from (
            f"{name} is false for {message_id}" for name, is_true in conditions.items() if not is_true
        )


def print_report(report: dict[str, Any]) -> None:
    print(json.dumps(report))
    sys.exit(bool(report["violations"]))


def check_record(record: Path) -> dict[str, Any]:
    events = list(map(json.loads, record.read_text().splitlines()))
    accepted = {event["message_id"]: event for event in events if event["event"] == "accepted"}
    expiries_s = {message_id: event["request"]["expiry_s"] for message_id, event in accepted.items()}
    proven = {e["message_id"]: e for e in reversed(events) if e.get("status") in PROVEN_STATUSES}
    times_s = [round(proven[key]["at_s"] - accepted[key]["at_s"]) for key in proven.keys() & accepted]
    return {
        "events": Counter(event["event"] for event in events),
        "statuses_by_expiry": Counter(
            f"{expiries_s.get(event['message_id'])} s: {event['status']}"
            for event in events
            if event["event"] == "final_outbox"
        ),
        "time_to_proof_s": times_s and {"median": statistics.median(times_s), "max": max(times_s)},
        "violations": sorted(set(find_violations(events))),
    }


main = click.Group(help="Check the promises on machines that lose power.")
fast_radio_option = click.option(
    "--fast-radio", is_flag=True, help="Use 100 kbit/s, which puts many commits next to each power loss."
)


@main.command("serve")
@fast_radio_option
def run_server(fast_radio: bool) -> None:
    print_report(asyncio.run(serve_district(FAST_SCENARIO if fast_radio else SCENARIO)))


@main.command("provision")
@click.argument("host")
@click.argument("directory", type=Path)
@click.argument("names", nargs=-1, type=click.Choice(NAMES))
@fast_radio_option
def provision_nodes(host: str, directory: Path, names: tuple[str, ...], fast_radio: bool) -> None:
    for name in names:
        role, index = SCENARIO.roles[name], NAMES.index(name)
        config = NodeConfig(
            role,
            ModemAddress("kiss+tcp", f"{host}:{MODEM_BASE_PORT + index}"),
            (FAST_SCENARIO if fast_radio else SCENARIO).radio,
            (TcpAddress(host, UPLINK_BASE_PORT + index),),
            listen=TcpAddress(LISTEN_HOST, API_BASE_PORT + index),
        )
        provision_node(directory / name, config, DISTRICT.identities[name], DISTRICT.get_credentials(name))
        write_private_file(NodeLayout(directory / name).api_token, API_TOKEN.encode())


@main.command("boot")
@click.argument("host")
@click.argument("directory", type=Path)
def boot_nodes(host: str, directory: Path) -> None:
    processes = {
        name: subprocess.Popen([sys.executable, "-m", "ridgemesh", "run", directory / name])
        for name in NAMES
        if (directory / name).exists()
    }
    while any(process.poll() is None for process in processes.values()):
        time.sleep(STATUS_INTERVAL_S)
        for name in processes.keys() & SCENARIO.get_names(*ROUTER_ROLES):
            with suppress(NodeUnavailableError, OSError):  # The node is starting, or the run has ended.
                send_status(host, directory / name)


@main.command("load")
@click.argument("record", type=Path)
@click.argument("duration_s", type=float)
@click.argument("endpoints", nargs=len(SCENARIO.get_names(*ENDPOINT_ROLES)))
@click.option("--messages-per-hour", type=click.FloatRange(min=0), default=600, help="Over all endpoints.")
def run_load(record: Path, duration_s: float, endpoints: tuple[str, ...], messages_per_hour: float) -> None:
    hosts = dict(endpoint.split("=") for endpoint in endpoints)
    with record.open("w") as record_file, ThreadPoolExecutor(len(hosts)) as executor:
        clients = [RecordingClient(name, host, record_file) for name, host in hosts.items()]
        list(
            executor.map(lambda client: client.send_messages(duration_s, messages_per_hour, clients), clients)
        )
        for box in "outbox", "inbox":  # In this order, a late proof's message is in the recorded inbox.
            for client in clients:
                client.record_final_messages(box)
    print_report(check_record(record))


@main.command("check")
@click.argument("record", type=Path)
def run_check(record: Path) -> None:
    print_report(check_record(record))


if __name__ == "__main__":
    main()
