import asyncio
import socket
import struct
import time
from unittest.mock import Mock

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
