"""The TCP connection to a backbone hub."""

import asyncio
import logging
import socket
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from random import SystemRandom

from aiohappyeyeballs import start_connection

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.framing import encode_frame
from ridgemesh.backbone.packet import create_path_request
from ridgemesh.crypto.identity import Identity, generate_identity
from ridgemesh.daemon.connection import BoundedConnection, count_unsent_bytes
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.read_coalescer import ReadCoalescer
from ridgemesh.daemon.receive_window import ReceiveWindow
from ridgemesh.node.config import TcpAddress

# A fixed size disables the kernel's autotuning, which would otherwise queue megabytes.
SEND_BUFFER_BYTES = 32_768
WRITE_BUFFER_BYTES_MAX = 4096
READ_SIZE_BYTES = 16_384

_NEXT_ADDRESS_DELAY_S = 0.25  # An address that does not answer must not use up the connect timeout.

_logger = logging.getLogger(__name__)


async def _connect_socket(address: TcpAddress) -> socket.socket:
    """In Python 3.11, asyncio's own `happy_eyeballs_delay` leaves a socket open when it is cancelled."""
    candidates = await asyncio.get_running_loop().getaddrinfo(*address, type=socket.SOCK_STREAM)
    return await start_connection(candidates, happy_eyeballs_delay=_NEXT_ADDRESS_DELAY_S)


class _HubConnection(BoundedConnection):
    """One connection attempt. After `close_connection` it reports nothing to the node."""

    def __init__(self, address: TcpAddress, driver: NodeDriver, report_error: Callable[[str], None]) -> None:
        super().__init__(WRITE_BUFFER_BYTES_MAX, READ_SIZE_BYTES)
        self.address = address
        self.is_closed = False
        self._report_error = report_error
        self._driver = driver
        self._connect_task = asyncio.create_task(self._open_transport())

    async def _open_transport(self) -> None:
        try:
            connection = await _connect_socket(self.address)
            await asyncio.get_running_loop().create_connection(lambda: self, sock=connection)
        except OSError as error:
            self.connection_lost(error)

    def close_connection(self) -> None:
        self.is_closed = True
        self._connect_task.cancel()
        self.abort_connection()

    def handle_connected(self, transport: asyncio.Transport) -> None:
        if self.is_closed:
            transport.abort()
            return
        connection = transport.get_extra_info("socket")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
        self._window = ReceiveWindow(connection, asyncio.get_running_loop().time())
        self._coalescer = ReadCoalescer(transport, asyncio.get_running_loop())
        _logger.info("hub %s connected", self.address)
        self._driver.call_handler(self._driver.node.handle_uplink_connected)

    def receive_bytes(self, data: bytes) -> None:
        if not self.is_closed:
            self._window.record_read(len(data), asyncio.get_running_loop().time())
            self._coalescer.record_read(len(data), len(data) == READ_SIZE_BYTES)
            self._driver.call_handler(self._driver.node.receive_uplink_bytes, data)

    def _read_remaining_bytes(self, transport: asyncio.Transport) -> None:
        """Empty the socket's receive buffer, which asyncio discards after a failed write."""
        with suppress(OSError), transport.get_extra_info("socket").dup() as connection:
            while not self.is_closed and (data := connection.recv(READ_SIZE_BYTES)):
                self._driver.call_handler(self._driver.node.receive_uplink_bytes, data)

    def connection_lost(self, exc: Exception | None) -> None:
        if exc and self.transport:
            self._read_remaining_bytes(self.transport)
        if not self.is_closed:
            self.is_closed = True
            self._report_error(f"hub {self.address} is unavailable: {exc or 'closed by the hub'}")
            self._driver.call_handler(self._driver.node.handle_uplink_closed)


async def probe_hub(address: TcpAddress, identity: Identity) -> bool:
    """Return whether the hub sends anything after a path request for `identity`. The caller times out.

    A frozen hub still accepts connections. `identity` must be no node's, because its path moves to the probe.
    """
    announce = create_announce(identity, int(time.time()), b"").to_packet(is_path_response=True)
    packets = announce, create_path_request(identity.address, SystemRandom())
    try:
        reader, writer = await asyncio.open_connection(sock=await _connect_socket(address))
        with closing(writer):
            writer.writelines(encode_frame(packet.encode()) for packet in packets)
            return bool(await reader.read(1))
    except OSError:
        return False


class TcpUplink:
    """An `UplinkPort`. The node decides when to connect, time out and fail over."""

    def __init__(self, hubs: Sequence[TcpAddress], driver: NodeDriver) -> None:
        self.dropped_write_count = 0
        self._hubs = hubs
        self._error = "no hub has answered"
        self._driver = driver
        self._connection: _HubConnection | None = None
        self._connection_tests: dict[int, asyncio.Task[bool]] = {}  # By hub index.
        self._probe_identities = [generate_identity(SystemRandom()) for _ in hubs]

    @property
    def hub_count(self) -> int:
        return len(self._hubs)

    def is_congested(self) -> bool:
        transport = self._connection and self._connection.transport
        return bool(transport and transport.get_write_buffer_size())

    def count_unsent_bytes(self) -> int:
        transport = self._connection and self._connection.transport
        return count_unsent_bytes(transport) if transport else 0

    def get_connected_hub(self) -> str | None:
        connection = self._connection
        if connection is None or connection.transport is None or connection.is_closed:
            return None
        return str(connection.address)

    def get_error(self) -> str | None:
        """Return the latest failure while no hub is connected."""
        return None if self.get_connected_hub() else self._error

    def _record_error(self, error: str) -> None:
        self._error = error
        _logger.warning("%s", error)

    def open_connection(self, hub_index: int) -> None:
        self.close_connection()
        self._connection = _HubConnection(self._hubs[hub_index], self._driver, self._record_error)

    def poll_hub(self, hub_index: int) -> bool:
        previous = self._connection_tests.get(hub_index)
        probe = probe_hub(self._hubs[hub_index], self._probe_identities[hub_index])
        self._connection_tests[hub_index] = asyncio.create_task(probe)
        return previous is not None and not previous.cancel() and previous.result()

    def close_connection(self) -> None:
        while self._connection_tests:
            self._connection_tests.popitem()[1].cancel()
        if self._connection is not None:
            self._connection.close_connection()
            self._connection = None

    def send_bytes(self, data: bytes) -> None:
        if self._connection is None or not self._connection.send_bytes(data):
            self.dropped_write_count += 1
