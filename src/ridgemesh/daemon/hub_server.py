"""Serves the backbone hub on a TCP port."""

import asyncio
import itertools
from random import SystemRandom

from ridgemesh.backbone.hub import Hub
from ridgemesh.crypto.identity import ADDRESS_BYTES
from ridgemesh.daemon.connection import BoundedConnection, enable_keepalive, open_listener
from ridgemesh.daemon.driver import Driver
from ridgemesh.node.config import TcpAddress

CONNECTION_COUNT_MAX = 900  # Below the common default limit of 1,024 file descriptors.
WRITE_BUFFER_BYTES_MAX = 262_144


class HubServer:
    """Frames for a client whose write buffer is full are dropped, so that it cannot delay the others."""

    def __init__(self) -> None:
        random = SystemRandom()
        self.connections: dict[int, _ClientConnection] = {}
        self.hub = Hub(random.randbytes(ADDRESS_BYTES), random, self._send_bytes, self._close_connection)
        self.driver: Driver[Hub] = Driver(random)
        self.driver.start_node(self.hub)

    async def start_listening(self, address: TcpAddress) -> TcpAddress:
        """Return the bound address. Call `serve_forever` next."""
        connection_ids = itertools.count(1)
        self._listener, bound_address = await open_listener(
            lambda: _ClientConnection(self, next(connection_ids)), address
        )
        return bound_address

    async def serve_forever(self) -> None:
        try:
            await self.driver.stopped
        finally:
            self.driver.stop_node()
            self._listener.close()
            for connection in self.connections.values():
                connection.abort_connection()

    def _send_bytes(self, connection_id: int, data: bytes) -> None:
        if connection := self.connections.get(connection_id):
            connection.send_bytes(data)

    def _close_connection(self, connection_id: int) -> None:
        if connection := self.connections.get(connection_id):
            connection.abort_connection()


class _ClientConnection(BoundedConnection):
    def __init__(self, server: HubServer, connection_id: int) -> None:
        super().__init__(WRITE_BUFFER_BYTES_MAX)
        self._server = server
        self._id = connection_id

    def handle_connected(self, transport: asyncio.Transport) -> None:
        if len(self._server.connections) >= CONNECTION_COUNT_MAX:
            transport.abort()
            return
        enable_keepalive(transport)
        self._server.connections[self._id] = self
        self._server.driver.call_handler(self._server.hub.add_connection, self._id)

    def receive_bytes(self, data: bytes) -> None:
        self._server.driver.call_handler(self._server.hub.receive_bytes, self._id, data)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._server.connections.pop(self._id, None):
            self._server.driver.call_handler(self._server.hub.remove_connection, self._id)
