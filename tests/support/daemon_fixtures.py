"""Fixtures that run hubs and nodes as real processes."""

from contextlib import ExitStack

import pytest
from support.commands import run_hub
from support.processes import bind_socket, provision_member, reserve_port, start_command, wait_until

from ridgemesh.daemon.client import NodeClient


@pytest.fixture(scope="module")
def start_node():
    """Yield a function that runs a directory's node and returns its process and client."""
    with ExitStack() as processes:

        def start_process(directory):
            process = processes.enter_context(start_command("run", directory))
            client = NodeClient(directory)
            wait_until(lambda: client.is_running() or process.poll() is not None)
            assert process.poll() is None
            return process, client

        yield start_process


@pytest.fixture
def reserved_port():
    with reserve_port() as port:
        yield port


@pytest.fixture(scope="module")
def hub_port():
    with run_hub() as address:
        yield int(address.rpartition(":")[2])


@pytest.fixture(scope="module")
def create_listener():
    """Yield a function that binds a socket. Its port stays reserved while the module's nodes run."""
    with ExitStack() as sockets:
        yield lambda: sockets.enter_context(bind_socket())


@pytest.fixture(scope="module")
def directories(tmp_path_factory, hub_port, start_node):
    parent = tmp_path_factory.mktemp("nodes")
    directories = {name: provision_member(parent / name, name, hub_port) for name in ("Base", "Air Desk")}
    for directory in directories.values():
        start_node(directory)
    return directories
