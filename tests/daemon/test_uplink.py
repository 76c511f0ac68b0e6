import asyncio

from support.processes import TIMEOUT_S, bind_socket

from ridgemesh.daemon.uplink import TcpUplink
from ridgemesh.node.config import TcpAddress


def test_hub_is_reported_once_it_accepts_connections():
    async def poll_hub(hub_socket):
        uplink = TcpUplink([TcpAddress(*hub_socket.getsockname())], driver=None)
        for _ in range(3):
            assert not uplink.poll_hub(0)
            await asyncio.sleep(0.05)
        hub_socket.listen()
        async with asyncio.timeout(TIMEOUT_S):
            while not uplink.poll_hub(0):
                await asyncio.sleep(0.05)
        uplink.close_connection()

    with bind_socket() as hub_socket:
        asyncio.run(poll_hub(hub_socket))
