"""A loopback proxy with a slow link for each connection: LISTEN_PORT HUB_PORT KBIT_PER_S ROUND_TRIP_S.

It reads no faster than the link sends, so a backlog stays in the sender's socket.
"""

import asyncio
import socket
import sys
from contextlib import suppress

SEGMENT_BYTES, HEADER_BYTES = 1400, 52  # The headers of IP and TCP count against the rate.
BUFFER_BYTES = 4096


def create_socket():
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setblocking(False)
    return connection


async def copy_stream(source, target, bytes_per_s, delay_s):
    loop, idle_at_s = asyncio.get_running_loop(), 0.0
    _, writer = await asyncio.open_connection(sock=target.dup())
    writer.transport.pause_reading()
    with suppress(OSError):
        while data := await loop.sock_recv(source, SEGMENT_BYTES):
            idle_at_s = max(idle_at_s, loop.time()) + (len(data) + HEADER_BYTES) / bytes_per_s
            loop.call_at(idle_at_s + delay_s, lambda data=data: writer.is_closing() or writer.write(data))
            await asyncio.sleep(idle_at_s - loop.time() - 0.02)
    await asyncio.sleep(delay_s)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)
    writer.close()


async def serve_client(client, hub_port, *link):
    with client, create_socket() as hub, suppress(OSError):
        await asyncio.get_running_loop().sock_connect(hub, ("127.0.0.1", hub_port))
        await asyncio.gather(copy_stream(client, hub, *link), copy_stream(hub, client, *link))


async def main(listen_port, hub_port, kbit_per_s, round_trip_s):
    listener = create_socket()
    listener.bind(("127.0.0.1", int(listen_port)))
    listener.listen()
    async with asyncio.TaskGroup() as tasks:
        while True:
            client, _ = await asyncio.get_running_loop().sock_accept(listener)
            tasks.create_task(serve_client(client, int(hub_port), 125 * kbit_per_s, round_trip_s / 2))


if __name__ == "__main__":
    asyncio.run(main(*map(float, sys.argv[1:])))
