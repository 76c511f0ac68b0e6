"""A TCP proxy on loopback that delays each direction, as a satellite uplink does, and can be redirected."""

import asyncio
import threading
from contextlib import contextmanager, suppress

from ridgemesh.node.config import TcpAddress


class DelayProxy:
    """`traffic` has every byte that the clients sent."""

    def __init__(self, target_address, latency_s):
        self.loop, self.traffic = asyncio.new_event_loop(), bytearray()
        self._target_address, self._latency_s, self._tasks = target_address, latency_s, set()
        self._server = self.loop.run_until_complete(asyncio.start_server(self._serve_client, "127.0.0.1", 0))
        self.address = TcpAddress(*self._server.sockets[0].getsockname())

    def set_target(self, address):
        """End the present connections if `address` is new."""
        if address != self._target_address:
            self._target_address = address
            asyncio.run_coroutine_threadsafe(self._close_connections(), self.loop).result()

    async def stop_serving(self):
        self._server.close()
        await self._close_connections()

    async def _close_connections(self):
        tasks, self._tasks = self._tasks, set()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _serve_client(self, reader, writer):
        self._tasks.add(asyncio.current_task())
        with suppress(asyncio.CancelledError, OSError):
            target_reader, target_writer = await asyncio.open_connection(*self._target_address)
            try:
                await asyncio.gather(
                    self._copy_stream(reader, target_writer, self.traffic),
                    self._copy_stream(target_reader, writer, bytearray()),
                )
            finally:
                target_writer.close()
        writer.close()

    async def _copy_stream(self, reader, writer, traffic):
        with suppress(OSError):
            while data := await reader.read(65_536):
                traffic += data
                self.loop.call_later(
                    self._latency_s, lambda data=data: writer.is_closing() or writer.write(data)
                )
        await asyncio.sleep(self._latency_s)
        writer.close()


@contextmanager
def run_delay_proxy(target_address, latency_s=0):
    proxy = DelayProxy(target_address, latency_s)
    thread = threading.Thread(target=proxy.loop.run_forever)
    thread.start()
    try:
        yield proxy
    finally:
        asyncio.run_coroutine_threadsafe(proxy.stop_serving(), proxy.loop).result()
        proxy.loop.call_soon_threadsafe(proxy.loop.stop)
        thread.join()
        proxy.loop.close()
