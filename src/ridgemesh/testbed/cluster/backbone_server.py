"""Joins real TCP connections to the scenario's backbone model."""

import asyncio
import math
from collections.abc import Callable
from random import SystemRandom

from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.session import CONNECT_TIMEOUT_S, PROBE_TIMEOUT_S
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.daemon.connection import READ_SIZE_BYTES, BoundedConnection
from ridgemesh.daemon.uplink import probe_hub
from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.connect import connect_with_retries
from ridgemesh.testbed.cluster.scheduler import RealTimeScheduler
from ridgemesh.testbed.sim.backbone_network import SOCKET_BUFFER_BYTES, BackboneNetwork, Connection

HUB_CHECK_INTERVAL_S = 2


async def check_hub(address: TcpAddress) -> None:
    _, writer = await connect_with_retries("hub", address, CONNECT_TIMEOUT_S)
    writer.close()


async def monitor_hub(
    address: TcpAddress, backbone: BackboneNetwork, record_outage: Callable[[str, float], None]
) -> None:
    """Stop the load of `backbone` while the hub at `address` answers no probe, since it would hide that.

    Each such probe calls `record_outage(name, duration_s)` for every gateway whose uplink uses the hub.
    """
    identity, loop = generate_identity(SystemRandom()), asyncio.get_running_loop()
    while True:
        probed_at_s = loop.time()
        try:
            backbone.is_hub_reachable = await asyncio.wait_for(probe_hub(address, identity), PROBE_TIMEOUT_S)
        except TimeoutError:
            backbone.is_hub_reachable = False
        if not backbone.is_hub_reachable:
            for name in {c.name for c in backbone.connections.values() if c.is_gateway_uplink}:
                record_outage(name, loop.time() - probed_at_s)
        await asyncio.sleep(HUB_CHECK_INTERVAL_S)


class UplinkConnection(BoundedConnection):
    """The accepted socket of node `name`."""

    def __init__(self, name: str, backbone: BackboneNetwork, scheduler: RealTimeScheduler) -> None:
        super().__init__(SOCKET_BUFFER_BYTES)
        self._name = name
        self._backbone = backbone
        self._scheduler = scheduler
        self._connection: Connection | None = None

    def handle_connected(self, transport: asyncio.Transport) -> None:
        self._scheduler.advance_clock()
        if self._backbone.is_silent(self._name):
            transport.abort()
        else:
            self._connection = self._backbone.open_connection(self._name, _SocketClient(self))

    def receive_bytes(self, data: bytes) -> None:
        self._scheduler.advance_clock()
        if self._connection is not None:
            self._connection.send_bytes(data)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._connection is not None:
            self._connection.close()


class _SocketClient:
    """An `UplinkClient` that cannot receive while the node's socket is full or closing."""

    def __init__(self, socket: BoundedConnection) -> None:
        self._socket = socket

    def handle_connected(self) -> None:
        """The real handshake has already completed."""

    def can_receive(self) -> bool:
        return self._socket.send_bytes(b"")  # The result does not depend on the size of the data.

    def receive_bytes(self, data: bytes) -> None:
        self._socket.send_bytes(data)

    def handle_closed(self) -> None:
        if self._socket.transport is not None:
            self._socket.transport.close()


class ExternalHub:
    """A `HubLike` that opens one TCP connection to `address` for each node's connection."""

    def __init__(
        self,
        address: TcpAddress,
        scheduler: RealTimeScheduler,
        send_bytes: Callable[[int, bytes], None],
        close_connection: Callable[[int], None],
    ) -> None:
        self.address = address
        self._send_bytes = send_bytes
        self._close_connection = close_connection
        self._scheduler = scheduler
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._writers: dict[int, asyncio.StreamWriter] = {}
        self._early_bytes: dict[int, bytes] = {}  # Written before the hub accepted the connection.

    def add_connection(self, connection_id: int, now_s: float) -> None:
        self._early_bytes[connection_id] = b""
        self._tasks[connection_id] = asyncio.create_task(self._forward_frames(connection_id))

    def remove_connection(self, connection_id: int, now_s: float) -> None:
        self._early_bytes.pop(connection_id, None)
        self._tasks.pop(connection_id).cancel()

    def receive_bytes(self, connection_id: int, data: bytes, now_s: float) -> None:
        if writer := self._writers.get(connection_id):
            writer.write(data)
        elif connection_id in self._early_bytes:
            self._early_bytes[connection_id] += data

    def get_timer(self) -> float:
        return math.inf

    def handle_timer(self, now_s: float) -> None:
        """The external hub runs its own timers."""

    def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    async def _forward_frames(self, connection_id: int) -> None:
        # The model inserts load between deliveries, so each delivery must hold whole frames.
        splitter = FrameSplitter(SOCKET_BUFFER_BYTES)
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(*self.address)
            self._writers[connection_id] = writer
            writer.write(self._early_bytes.pop(connection_id))
            while data := await reader.read(READ_SIZE_BYTES):
                self._scheduler.advance_clock()
                if connection_id not in self._tasks:
                    return
                for packet in splitter.split_packets(data):
                    self._send_bytes(connection_id, encode_frame(packet))
        except OSError:
            pass  # The node sees its connection close, and reconnects.
        finally:
            if connection_id in self._writers:
                self._writers.pop(connection_id).close()
        self._close_connection(connection_id)
