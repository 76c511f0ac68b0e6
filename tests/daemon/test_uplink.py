import asyncio
import gc
import socket
import struct
import time
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import pytest
from support.processes import TIMEOUT_S, bind_socket, reserve_port

from ridgemesh.backbone.session import PROBE_TIMEOUT_S
from ridgemesh.daemon.hub_server import HubServer
from ridgemesh.daemon.uplink import READ_SIZE_BYTES, TcpUplink
from ridgemesh.node.config import TcpAddress


def test_hub_is_reported_once_it_answers():
    async def poll_hub(address):
        uplink = TcpUplink([address], driver=None)
        for poll_index in range(6):
            if poll_index == 3:
                frozen_hub = socket.create_server(address)  # The kernel accepts its connections.
            assert not uplink.poll_hub(0)
            await asyncio.sleep(0.05)
        frozen_hub.close()
        server = HubServer()
        await server.start_listening(address)
        task = asyncio.create_task(server.serve_forever())
        async with asyncio.timeout(TIMEOUT_S):
            while not uplink.poll_hub(0):
                await asyncio.sleep(PROBE_TIMEOUT_S)  # The next poll cancels the probe.
        uplink.close_connection()
        task.cancel()

    with reserve_port() as port:
        asyncio.run(poll_hub(TcpAddress("127.0.0.1", port)))


@pytest.mark.parametrize("turn_count", range(12))
def test_connection_that_is_closed_while_it_opens_leaves_no_socket(turn_count):
    async def cancel_connection(hub_socket):
        loop = asyncio.get_running_loop()
        addresses = socket.getaddrinfo(*hub_socket.getsockname(), type=socket.SOCK_STREAM)
        loop.getaddrinfo = AsyncMock(return_value=addresses)  # A thread would vary the number of turns.
        uplink = TcpUplink([TcpAddress(*hub_socket.getsockname())], Mock())
        uplink.open_connection(0)
        for _ in range(turn_count):
            await asyncio.sleep(0)
        uplink.close_connection()
        for _ in range(20):
            await asyncio.sleep(0)
        with suppress(BlockingIOError, ConnectionResetError), hub_socket.accept()[0] as connection:
            connection.settimeout(1)
            assert connection.recv(1) == b""

    gc.disable()  # A collection would close the socket eventually.
    try:
        with socket.create_server(("127.0.0.1", 0)) as hub_socket:
            hub_socket.setblocking(False)
            asyncio.run(cancel_connection(hub_socket))
    finally:
        gc.enable()


def test_unread_bytes_reach_the_node_when_a_write_finds_the_connection_reset():
    sent_data, received_data = bytes(READ_SIZE_BYTES) + b"reply", bytearray()

    async def reset_connection(hub_socket):
        connected, closed = asyncio.Event(), asyncio.Event()
        node = Mock(
            handle_uplink_connected=connected.set,
            handle_uplink_closed=closed.set,
            receive_uplink_bytes=received_data.extend,
        )
        driver = Mock(node=node, call_handler=lambda handler, *arguments: handler(*arguments))
        uplink = TcpUplink([TcpAddress(*hub_socket.getsockname())], driver)
        async with asyncio.timeout(TIMEOUT_S):
            uplink.open_connection(0)
            await connected.wait()
            with hub_socket.accept()[0] as connection:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.sendall(sent_data)
                time.sleep(0.2)  # The event loop is blocked, as in a paused process.
            uplink.send_bytes(b"probe")
            await closed.wait()

    with bind_socket() as hub_socket:
        hub_socket.listen()
        asyncio.run(reset_connection(hub_socket))
    assert received_data == sent_data
