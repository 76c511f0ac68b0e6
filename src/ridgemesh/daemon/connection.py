"""A TCP connection with bounded buffers and bounded work per event loop turn."""

import asyncio
import fcntl
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from typing import cast

from ridgemesh.core.errors import InputError
from ridgemesh.node.config import TcpAddress

READ_SIZE_BYTES = 4096

_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 10, "TCP_KEEPINTVL": 5, "TCP_KEEPCNT": 3, "TCP_USER_TIMEOUT": 25_000}
_SIOCOUTQNSD = 0x894B
_STALL_RETRANSMISSION_COUNT = 3  # 1.4 s with the shortest timeout.


async def open_listener(
    create_connection: Callable[[], asyncio.BaseProtocol], address: TcpAddress
) -> tuple[asyncio.Server, TcpAddress]:
    """Return the listener and its bound address."""
    try:
        listener = await asyncio.get_running_loop().create_server(create_connection, *address)
    except OSError as error:
        raise InputError(f"cannot listen on {address}: {error.strerror or error}") from error
    return listener, TcpAddress(*listener.sockets[0].getsockname()[:2])


def get_socket(transport: asyncio.BaseTransport | asyncio.StreamWriter) -> socket.socket:
    """Raise `ConnectionError` for a TLS transport that has closed, which has no socket."""
    if (connection := transport.get_extra_info("socket")) is None:
        raise ConnectionError("closed by the peer")
    return cast(socket.socket, connection)


def enable_keepalive(transport: asyncio.BaseTransport) -> None:
    """Close the connection about 25 s after its peer loses power, which sends no reset."""
    connection = get_socket(transport)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in _KEEPALIVE_OPTIONS.items():
        if hasattr(socket, name):
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


def is_connection_stalled(connection: socket.socket) -> bool:
    """Return whether sent data has timed out repeatedly. The kernel scales that timeout to the round trip."""
    if not hasattr(socket, "TCP_INFO"):
        return False
    _, _, retransmission_count = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)
    return retransmission_count >= _STALL_RETRANSMISSION_COUNT


def count_unsent_bytes(transport: asyncio.Transport) -> int:
    """Only Linux reports the part that is in the socket's buffer."""
    size_bytes = transport.get_write_buffer_size()
    with suppress(OSError, ValueError):
        size_bytes += struct.unpack("i", fcntl.ioctl(get_socket(transport).fileno(), _SIOCOUTQNSD, bytes(4)))[
            0
        ]
    return size_bytes


def disable_linger(connection: socket.socket) -> None:
    """Make closing `connection` discard the data that the kernel has not delivered."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


class BoundedConnection(asyncio.BufferedProtocol):
    """Reads at most `read_size_bytes` per loop turn, so that one peer cannot starve timers or the radio."""

    def __init__(self, write_buffer_bytes_max: int, read_size_bytes: int = READ_SIZE_BYTES) -> None:
        self.transport: asyncio.Transport | None = None
        self._write_buffer_bytes_max = write_buffer_bytes_max
        self._read_buffer = memoryview(bytearray(read_size_bytes))

    def handle_connected(self, transport: asyncio.Transport) -> None:
        raise NotImplementedError

    def receive_bytes(self, data: bytes) -> None:
        raise NotImplementedError

    def send_bytes(self, data: bytes) -> bool:
        """Write all of `data`, or none of it if the connection is closed or its buffer is full."""
        if self.transport is None or self.transport.is_closing():
            return False
        if self.transport.get_write_buffer_size() >= self._write_buffer_bytes_max:
            return False
        self.transport.write(data)
        return True

    def abort_connection(self) -> None:
        if self.transport is not None:
            self.transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.handle_connected(self.transport)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._read_buffer

    def buffer_updated(self, nbytes: int) -> None:
        self.receive_bytes(bytes(self._read_buffer[:nbytes]))
