import asyncio
import socket

import pytest
from support.processes import bind_socket

from ridgemesh.core.errors import InputError
from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.connect import connect_with_retries


def test_refused_connection_to_a_host_with_two_addresses_is_retried(monkeypatch):
    lookup_count = 0

    def resolve_host(*arguments):
        nonlocal lookup_count
        lookup_count += 1
        if lookup_count == 2:
            server.listen()
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", s.getsockname()) for s in (closed_port, server)]

    async def connect_to_server():
        _, writer = await connect_with_retries("hub", TcpAddress("localhost", 1), timeout_s=60)
        writer.close()
        return writer.get_extra_info("peername")

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
    with bind_socket() as closed_port, bind_socket() as server:
        assert asyncio.run(connect_to_server()) == server.getsockname()


def test_unknown_host_is_reported_without_retries(monkeypatch):
    errors = [socket.gaierror(socket.EAI_NONAME, "unknown name")]

    def resolve_host(*arguments):
        raise errors.pop()

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
    with pytest.raises(InputError, match="cannot connect to hub at localhost:1: unknown name"):
        asyncio.run(connect_with_retries("hub", TcpAddress("localhost", 1), timeout_s=60))
