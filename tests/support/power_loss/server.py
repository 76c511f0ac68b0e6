"""The radio medium and the loaded hub, on the machine that keeps its power. Checks P3 to P5."""

import asyncio
import json
from collections import Counter
from contextlib import closing, suppress
from functools import partial
from typing import Any, cast

from support.power_loss.settings import DISTRICT, MODEM_PORTS, STATUS_PORT, UPLINK_PORTS

from ridgemesh.daemon.connection import open_listener
from ridgemesh.daemon.tasks import wait_for_stop_signal
from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.backbone_server import UplinkConnection
from ridgemesh.testbed.cluster.modem_server import ModemServer
from ridgemesh.testbed.cluster.scheduler import RealTimeScheduler
from ridgemesh.testbed.driver import ScenarioDriver
from ridgemesh.testbed.runner import ScenarioRunner
from ridgemesh.testbed.scenario.model import Scenario

RESIDENT_GROWTH_BYTES_MAX = 2**20  # 18 s of the backbone's announces.
UPLINK_READ_DELAY_S = 1.0


class DelayedUplinkConnection(UplinkConnection):
    """A gateway's first tunnel can precede the modem connection that tells the checker of its boot."""

    def connection_made(self, transport: Any) -> None:
        super().connection_made(transport)
        loop = asyncio.get_running_loop()
        loop.call_soon(transport.pause_reading)
        loop.call_later(UPLINK_READ_DELAY_S, transport.resume_reading)


class RemoteDriver:
    """The part of `ScenarioDriver` that backbone load alone uses. A modem connection reveals each boot."""

    def __init__(self, scenario: Scenario) -> None:
        self.scheduler = RealTimeScheduler(scenario.end_s)
        self.runner = ScenarioRunner(scenario, DISTRICT, self.scheduler, cast(ScenarioDriver, self))
        self.boot_counts: Counter[str] = Counter()
        self.peak_resident_bytes = self.peak_resident_growth_bytes = 0
        self._initial_resident_bytes: dict[tuple[str, int], int] = {}  # By name and process id.

    def start_node(self, name: str) -> None:
        """Each machine starts its own nodes."""

    def request_status(self, name: str) -> None:
        """A router's API is on loopback only, so `run_nodes` sends its status."""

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

    def create_modem_connection(self, name: str, server: ModemServer) -> asyncio.BaseProtocol:
        self.scheduler.advance_clock()
        self.boot_counts[name] += 1
        for is_active in True, False:  # The start of the outage is unknown, so it has no duration.
            self.runner.recorder.record_fault(name, "crash", is_active=is_active)
        server.modem.power_off()
        server.power_on()
        return server.create_connection()


async def serve_district(scenario: Scenario, listen_host: str) -> dict[str, Any]:
    """Serve the nodes until SIGINT or SIGTERM, then return the report."""
    driver = RemoteDriver(scenario)
    for name, port in MODEM_PORTS.items():
        server = ModemServer(driver.runner.modems[name], driver.scheduler)
        create_modem_connection = partial(driver.create_modem_connection, name, server)
        await open_listener(create_modem_connection, TcpAddress(listen_host, port))
    for name, port in UPLINK_PORTS.items():
        create_uplink = partial(DelayedUplinkConnection, name, driver.runner.backbone, driver.scheduler)
        await open_listener(create_uplink, TcpAddress(listen_host, port))
    await asyncio.start_server(driver.receive_status, listen_host, STATUS_PORT)
    driver.runner.start_run()
    driver.scheduler.start_clock()
    await wait_for_stop_signal()
    report = driver.runner.finish_run()
    return {
        "boots": driver.boot_counts,
        "peak_resident_bytes": driver.peak_resident_bytes,
        "peak_resident_growth_bytes": driver.peak_resident_growth_bytes,
        "socket_dropped_packets_by_node": driver.runner.backbone.dropped_packet_counts,
        "socket_dropped_load_bytes": driver.runner.backbone.dropped_load_bytes,
        **{key: report[key] for key in ("peak_state_bytes", "backbone", "replies", "violations")},
    }
