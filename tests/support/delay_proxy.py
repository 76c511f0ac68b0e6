"""A TCP proxy on loopback that delays each direction, as a satellite uplink does."""

import asyncio
import threading
from contextlib import contextmanager, suppress

from ridgemesh.node.config import TcpAddress


@contextmanager
def run_delay_proxy(target_address, latency_s):
    """Yield the proxy's address."""
    loop, tasks = asyncio.new_event_loop(), set()

    async def copy_stream(reader, writer):
        with suppress(OSError):
            while data := await reader.read(65_536):
                loop.call_later(latency_s, lambda data=data: writer.is_closing() or writer.write(data))
            await asyncio.sleep(latency_s)

    async def handle_connection(reader, writer):
        tasks.add(asyncio.current_task())
        target_reader, target_writer = await asyncio.open_connection(*target_address)
        with suppress(asyncio.CancelledError):
            await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))
        writer.close()
        target_writer.close()

    async def stop_server():
        server.close()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks)

    server = loop.run_until_complete(asyncio.start_server(handle_connection, "127.0.0.1", 0))
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield TcpAddress(*server.sockets[0].getsockname())
    finally:
        asyncio.run_coroutine_threadsafe(stop_server(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
