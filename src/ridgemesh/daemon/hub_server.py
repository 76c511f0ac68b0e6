"""Serves the backbone hub on a TCP port, and keeps it connected to its peers and its upstream hub."""

import asyncio
import itertools
import socket
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path
from random import SystemRandom

from ridgemesh.backbone.framing import FLAG
from ridgemesh.backbone.hub.federation import PeerState
from ridgemesh.backbone.hub.transport import Hub
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.daemon.connection import BoundedConnection, enable_keepalive, get_socket, open_listener
from ridgemesh.daemon.driver import Driver
from ridgemesh.daemon.reconnect import CONNECT_TIMEOUT_S, Reconnector
from ridgemesh.daemon.tasks import wait_for_first
from ridgemesh.node.config import TcpAddress

MACHINE_ID_PATH = Path("/etc/machine-id")
CONNECTION_COUNT_MAX = 900  # Below the common default limit of 1,024 file descriptors.
WRITE_BUFFER_BYTES_MAX = 262_144
PEER_WRITE_BUFFER_BYTES_MAX = 4_194_304  # The paths of 16,000 announces. Losing one ends the connection.
ANNOUNCE_QUEUE_BYTES_MAX = 262_144

_ANNOUNCE_CHUNK_BYTES = 16_384  # Also the limit on unsent bytes in the kernel.
# A small buffer propagates overload to the senders, which drop by priority. With autotuning, it queues 15 s.
_CLIENT_RECEIVE_BUFFER_BYTES = 32_768
_PEER_POLL_INTERVAL_S = 0.2
_PEER_ERRORS = {
    PeerState.CONNECTING: "it does not answer as a ridgemesh hub with federation",
    PeerState.REFUSED: "it does not list this hub with --peer, or cannot connect to it",
}


def _read_machine_id() -> bytes:
    """It distinguishes machines that have the default host name of their system."""
    with suppress(OSError):
        return MACHINE_ID_PATH.read_bytes()
    return b""


class HubServer:
    """Frames for a client whose write buffer is full are dropped, so that it cannot delay the others.

    Rebroadcast announces wait in a separate queue, so they never fill that buffer.
    """

    def __init__(self, peers: Sequence[TcpAddress] = (), upstream: TcpAddress | None = None) -> None:
        random = SystemRandom()
        self._peers = peers
        self._upstream = upstream
        self._connection_ids = itertools.count(1)
        self.connections: dict[int, _ClientConnection] = {}
        self.hub = Hub(
            random.randbytes(ADDRESS_BYTES),
            random,
            self._send_bytes,
            self._close_connection,
            len(peers),
            self._send_announces,
        )
        self.driver: Driver[Hub] = Driver(random)
        self.driver.start_node(self.hub)

    async def start_listening(self, address: TcpAddress) -> TcpAddress:
        """Return the bound address. Call `serve_forever` next."""
        if address.port:
            # Downstream hubs keep addressing the transport id of an announce, so a restart must keep it.
            name = f"ridgemesh hub {socket.gethostname()} {address}"
            self.hub.transport_id = sha256(name.encode() + _read_machine_id()).digest()[:ADDRESS_BYTES]
        self._listener, bound_address = await open_listener(
            lambda: _ClientConnection(self, next(self._connection_ids)), address
        )
        return bound_address

    async def serve_forever(self) -> None:
        try:
            tasks = [self._keep_connected("peer", address, self._serve_peer) for address in self._peers]
            if self._upstream:
                tasks.append(self._keep_connected("upstream hub", self._upstream, self._serve_upstream))
            await wait_for_first([self.driver.stopped, *tasks])
        finally:
            self.driver.stop_node()
            self._listener.close()
            for connection in self.connections.values():
                connection.abort_connection()

    async def _keep_connected(
        self, name: str, address: TcpAddress, serve: Callable[[TcpAddress, Reconnector], Awaitable[None]]
    ) -> None:
        reconnector = Reconnector(f"{name} {address}")
        await reconnector.run_forever(partial(serve, address, reconnector))

    async def _open_connection(self, address: TcpAddress, add_to_hub: Callable[[int, float], None]) -> int:
        connection_id = next(self._connection_ids)
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            await asyncio.get_running_loop().create_connection(
                lambda: _ClientConnection(self, connection_id, add_to_hub), *address
            )
        return connection_id

    async def _serve_upstream(self, address: TcpAddress, reconnector: Reconnector) -> None:
        connection_id = await self._open_connection(address, self.hub.add_upstream_connection)
        reconnector.mark_connected()
        while connection_id in self.connections:
            await asyncio.sleep(_PEER_POLL_INTERVAL_S)

    async def _serve_peer(self, address: TcpAddress, reconnector: Reconnector) -> None:
        connection_id = await self._open_connection(address, self.hub.add_peer_connection)
        last_state = PeerState.CONNECTING
        while state := self.hub.federation.get_peer_state(connection_id):
            if (last_state := state) is PeerState.ACCEPTED:
                reconnector.mark_connected()
            await asyncio.sleep(_PEER_POLL_INTERVAL_S)
        raise ConnectionError(_PEER_ERRORS.get(last_state, "the connection was lost"))

    def _send_bytes(self, connection_id: int, data: bytes) -> None:
        if connection := self.connections.get(connection_id):
            connection.queue_frame(data)

    def _send_announces(self, connection_id: int, data: bytes) -> None:
        if connection := self.connections.get(connection_id):
            connection.send_announces(data)

    def _close_connection(self, connection_id: int) -> None:
        if connection := self.connections.get(connection_id):
            connection.write_frames()
            connection.abort_connection()


class _ClientConnection(BoundedConnection):
    def __init__(
        self, server: HubServer, connection_id: int, add_outgoing: Callable[[int, float], None] | None = None
    ) -> None:
        """`add_outgoing` is the hub's method for a connection that the hub itself has opened."""
        super().__init__(WRITE_BUFFER_BYTES_MAX)
        self._server = server
        self._id = connection_id
        self._add_outgoing = add_outgoing
        self._announces = bytearray()  # Whole frames.
        self._frames = bytearray()  # Queued in this iteration of the event loop.

    def queue_frame(self, frame: bytes) -> None:
        """Batch the frames of one event loop iteration, because a write costs more than routing a packet."""
        if not self._frames:
            asyncio.get_running_loop().call_soon(self.write_frames)
        self._frames += frame
        if len(self._frames) >= _ANNOUNCE_CHUNK_BYTES:
            self.write_frames()

    def write_frames(self) -> None:
        if self._frames:
            self.send_bytes(bytes(self._frames))
            self._frames.clear()

    def send_announces(self, data: bytes) -> None:
        if len(self._announces) < ANNOUNCE_QUEUE_BYTES_MAX:
            self._announces += data
        self._write_announces()

    def resume_writing(self) -> None:
        asyncio.get_running_loop().call_soon(self._write_announces)

    def _write_announces(self) -> None:
        self.write_frames()
        queue = self._announces
        while queue and self.transport and not self.transport.get_write_buffer_size():
            end_offset = queue.find(2 * FLAG, _ANNOUNCE_CHUNK_BYTES) + 1 or len(queue)
            self.send_bytes(bytes(queue[:end_offset]))
            del queue[:end_offset]

    def handle_connected(self, transport: asyncio.Transport) -> None:
        if len(self._server.connections) >= CONNECTION_COUNT_MAX and not self._add_outgoing:
            transport.abort()
            return
        enable_keepalive(transport)
        if not self._add_outgoing:
            self._set_receive_buffer(_CLIENT_RECEIVE_BUFFER_BYTES)
        transport.set_write_buffer_limits(0)  # `resume_writing` then reports an empty buffer.
        if hasattr(socket, "TCP_NOTSENT_LOWAT"):
            transport.get_extra_info("socket").setsockopt(
                socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _ANNOUNCE_CHUNK_BYTES
            )
        self._server.connections[self._id] = self
        self._server.driver.call_handler(self._add_outgoing or self._server.hub.add_connection, self._id)

    def receive_bytes(self, data: bytes) -> None:
        self._server.driver.call_handler(self._server.hub.receive_bytes, self._id, data)
        is_peer = self._server.hub.federation.has_connection(self._id)
        if is_peer and self._write_buffer_bytes_max != PEER_WRITE_BUFFER_BYTES_MAX:
            self._write_buffer_bytes_max = PEER_WRITE_BUFFER_BYTES_MAX
            self._set_receive_buffer(PEER_WRITE_BUFFER_BYTES_MAX)

    def _set_receive_buffer(self, size_bytes: int) -> None:
        if self.transport and not self.transport.is_closing():
            get_socket(self.transport).setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size_bytes)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._server.connections.pop(self._id, None):
            self._server.driver.call_handler(self._server.hub.remove_connection, self._id)
