"""The nodes of a machine that loses its power. Unlike those of a shard, their directories persist."""

import json
import re
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from support.power_loss.settings import (
    API_PORTS,
    API_TOKEN,
    DISTRICT,
    MODEM_PORTS,
    NAMES,
    SCENARIO,
    STATUS_PORT,
    UPLINK_PORTS,
)

from ridgemesh.daemon.client import NodeClient, NodeUnavailableError
from ridgemesh.node.config import ROUTER_ROLES, ModemAddress, TcpAddress
from ridgemesh.node.files import write_private_file
from ridgemesh.node.layout import NodeLayout
from ridgemesh.testbed.cluster.node_setup import provision_scenario_node
from ridgemesh.testbed.scenario.model import Scenario

STATUS_INTERVAL_S = 5


def provision_durable_node(
    scenario: Scenario, name: str, directory: Path, server_host: str, listen_host: str
) -> None:
    provision_scenario_node(
        scenario,
        DISTRICT,
        name,
        directory,
        ModemAddress("kiss+tcp", str(TcpAddress(server_host, MODEM_PORTS[name])))
        if name in MODEM_PORTS
        else None,
        [TcpAddress(server_host, UPLINK_PORTS[name])] if name in UPLINK_PORTS else [],
        is_durable=True,
        listen_address=TcpAddress(listen_host, API_PORTS[name]) if name in API_PORTS else None,
    )
    write_private_file(NodeLayout(directory).api_token, API_TOKEN.encode())


def run_nodes(server_host: str, directory: Path) -> None:
    """Run each node under `directory`, and report the routers' statuses until all have exited."""
    processes = {
        name: subprocess.Popen([sys.executable, "-m", "ridgemesh", "run", directory / name])
        for name in NAMES
        if (directory / name).exists()
    }
    while any(process.poll() is None for process in processes.values()):
        time.sleep(STATUS_INTERVAL_S)
        for name in processes.keys() & SCENARIO.get_names(*ROUTER_ROLES):
            with suppress(NodeUnavailableError, OSError):  # The node is starting, or the run has ended.
                _send_status(server_host, directory / name)


def _send_status(server_host: str, directory: Path) -> None:
    """Send the status of the router in `directory`, with the kernel's count of its private memory."""
    status = NodeClient(directory).get_status()
    process_status = Path(f"/proc/{status['daemon']['process_id']}/status").read_text()
    if match := re.search(r"RssAnon:\s*(\d+) kB", process_status):
        with socket.create_connection((server_host, STATUS_PORT), timeout=3) as connection:
            connection.sendall(json.dumps([directory.name, status, 1024 * int(match[1])]).encode() + b"\n")
