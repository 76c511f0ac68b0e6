"""A hub in this process, and a gateway and a coordinator in supervised child processes.

The nodes have processes of their own, so that each keeps its watchdog and the gateway its memory limit.
"""

import asyncio
import logging
import sys
from collections.abc import Sequence
from pathlib import Path

from ridgemesh.core.errors import ERROR_EXIT_CODE, InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.child_process import run_child_module, stop_with_parent
from ridgemesh.daemon.hub_server import HubServer
from ridgemesh.daemon.main import run_daemon
from ridgemesh.daemon.tasks import wait_for_first
from ridgemesh.node.config import TcpAddress, parse_tcp_address
from ridgemesh.node.directory import load_node

_RESTART_DELAY_S = 2.0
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
        status = await run_child_module(__name__, directory, str(hub_address))
        if is_first_start and status == ERROR_EXIT_CODE:
            raise InputError(f"the node in {directory} cannot start")
        is_first_start = False
        _logger.error("the node in %s exited with status %d; restarting it", directory, status)
        await asyncio.sleep(_RESTART_DELAY_S)


if __name__ == "__main__":
    stop_with_parent()
    run_daemon(Path(sys.argv[1]), parse_tcp_address(sys.argv[2]))
