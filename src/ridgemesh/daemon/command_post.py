"""A hub in this process, and a gateway and a coordinator in supervised child processes.

The nodes have processes of their own, so that each keeps its watchdog and the gateway its memory limit.
"""

import asyncio
import logging
import os
import signal
import sys
import threading
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from ridgemesh.core.errors import ERROR_EXIT_CODE, InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.hub_server import HubServer
from ridgemesh.daemon.main import run_daemon
from ridgemesh.daemon.tasks import wait_for_first
from ridgemesh.node.config import TcpAddress, parse_tcp_address
from ridgemesh.node.directory import load_node

_RESTART_DELAY_S = 2.0
_STOP_TIMEOUT_S = 10.0
_LOOPBACK_HOSTS = {"0.0.0.0": "127.0.0.1", "::": "::1"}  # By the wildcard that includes them.

_logger = logging.getLogger(__name__)


async def serve_command_post(gateway: Path, coordinator: Path, address: TcpAddress) -> None:
    """Run until cancelled. Raise `InputError` if a directory or `address` is unusable."""
    _check_directories([gateway, coordinator])
    hub = HubServer()
    host, port = await hub.start_listening(address)
    _logger.info("hub is listening on %s", TcpAddress(host, port))
    hub_address = TcpAddress(_LOOPBACK_HOSTS.get(host, host), port)
    nodes = (_supervise_node(directory, hub_address) for directory in (gateway, coordinator))
    await wait_for_first([hub.serve_forever(), *nodes])


def _check_directories(directories: Sequence[Path]) -> None:
    nodes = list(map(load_node, directories))
    if {node.config.role for node in nodes} != {Role.GATEWAY, Role.COORDINATOR}:
        roles = " and ".join(
            f"{node.layout.directory} is a {node.config.role.name.lower()}" for node in nodes
        )
        raise InputError(f"{roles}; expected a gateway and a coordinator")
    if len({node.membership.roster.authority_public_key for node in nodes if node.membership}) > 1:
        raise InputError(f"{' and '.join(map(str, directories))} belong to different districts")


async def _supervise_node(directory: Path, hub_address: TcpAddress) -> None:
    """Restart the node whenever it exits, unless it refuses its first start."""
    is_first_start = True
    while True:
        status = await _run_node_process(directory, hub_address)
        if is_first_start and status == ERROR_EXIT_CODE:
            raise InputError(f"the node in {directory} cannot start")
        is_first_start = False
        _logger.error("the node in %s exited with status %d; restarting it", directory, status)
        await asyncio.sleep(_RESTART_DELAY_S)


async def _run_node_process(directory: Path, hub_address: TcpAddress) -> int:
    # In a session of its own, it gets no Ctrl-C, whose exit would look like a failure.
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", __name__, directory, str(hub_address)),
        stdin=asyncio.subprocess.PIPE,
        start_new_session=True,
    )
    try:
        return await process.wait()
    finally:
        with suppress(ProcessLookupError):
            process.terminate()
            timer = asyncio.get_running_loop().call_later(_STOP_TIMEOUT_S, process.kill)
            await process.wait()
            timer.cancel()


def _stop_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)  # The pipe closes when the parent ends, by any cause.
    os.kill(os.getpid(), signal.SIGTERM)


if __name__ == "__main__":
    threading.Thread(target=_stop_with_parent, daemon=True).start()
    run_daemon(Path(sys.argv[1]), parse_tcp_address(sys.argv[2]))
