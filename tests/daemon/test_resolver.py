"""Connections by host name while name servers are slow or silent."""

import asyncio
import socket
import threading
from contextlib import suppress
from unittest.mock import Mock

import pytest
from support.processes import bind_socket

from ridgemesh.daemon.tasks import run_until_stop_signal
from ridgemesh.daemon.uplink import TcpUplink
from ridgemesh.node.config import TcpAddress

TIMEOUT_S = 20


@pytest.fixture
def answer_semaphore(monkeypatch):
    """Make each look-up wait for one release of the semaphore, and then resolve to loopback."""

    def resolve_name(host, *arguments):
        semaphore.acquire(timeout=2 * TIMEOUT_S)
        return getaddrinfo("127.0.0.1", *arguments)

    semaphore, getaddrinfo = threading.Semaphore(0), socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    yield semaphore
    semaphore.release(100)


def create_uplink(hub_socket):
    hub_socket.listen()
    return TcpUplink([TcpAddress("hub.ridge.test", hub_socket.getsockname()[1])], Mock())


@pytest.mark.parametrize("backoff_s", [0, 0.2])
def test_uplink_uses_the_lookup_of_an_abandoned_attempt(answer_semaphore, backoff_s):
    async def connect_uplink(uplink):
        uplink.open_connection(0)
        await asyncio.sleep(0.1)
        uplink.close_connection()
        asyncio.get_running_loop().call_later(0.1, answer_semaphore.release)
        await asyncio.sleep(backoff_s)
        uplink.open_connection(0)
        with suppress(TimeoutError):
            async with asyncio.timeout(TIMEOUT_S):
                while not uplink.get_connected_hub():
                    await asyncio.sleep(0.02)
        assert uplink.get_connected_hub()
        uplink.close_connection()

    with bind_socket() as hub_socket:
        run_until_stop_signal(connect_uplink(create_uplink(hub_socket)))


def test_unanswered_lookups_leave_the_default_executor_free(answer_semaphore):
    """The serial driver opens its port in that executor."""

    async def attempt_connections(uplink):
        for _ in range(40):
            uplink.open_connection(0)
            await asyncio.sleep(0.001)
        uplink.close_connection()
        finished, _ = await asyncio.wait([asyncio.create_task(asyncio.to_thread(int))], timeout=TIMEOUT_S)
        assert finished

    with bind_socket() as hub_socket:
        run_until_stop_signal(attempt_connections(create_uplink(hub_socket)))
