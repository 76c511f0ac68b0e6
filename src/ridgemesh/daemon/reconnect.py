"""Endless reconnection to a device or service, with its state for `status`."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from typing import Any

from ridgemesh.daemon.connection import enable_keepalive
from ridgemesh.node.config import TcpAddress

CONNECT_TIMEOUT_S = 10
RECONNECT_DELAY_MIN_S = 0.1
RECONNECT_DELAY_MAX_S = 5

Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]

_logger = logging.getLogger(__name__)


async def open_tcp_streams(address: TcpAddress, buffer_bytes: int, **tls_options: Any) -> Streams:
    async with asyncio.timeout(CONNECT_TIMEOUT_S):
        reader, writer = await asyncio.open_connection(*address, limit=buffer_bytes, **tls_options)
    enable_keepalive(writer.transport)
    return reader, writer


class Reconnector:
    """`error` is why the connection called `name` is down. Each change of it is logged once."""

    def __init__(self, name: str) -> None:
        self.is_connected = False
        self.error: str | None = None
        self._name = name

    def mark_connected(self) -> None:
        if not self.is_connected:
            _logger.info("%s connected", self._name)
        self.is_connected, self.error = True, None

    def get_status(self) -> dict[str, object]:
        return {"is_connected": self.is_connected, "error": self.error}

    async def run_forever(self, serve_connection: Callable[[], Awaitable[None]]) -> None:
        """Call `serve_connection` again whenever its stream ends or it raises `OSError`."""
        delay_s = RECONNECT_DELAY_MIN_S
        while True:
            start_s = time.monotonic()
            try:
                await serve_connection()
                reason = "closed by the peer"
            except OSError as error:
                reason = str(error) or type(error).__name__
            if reason != self.error:
                _logger.warning("%s is unavailable: %s; retrying", self._name, reason)
            if self.is_connected and time.monotonic() - start_s > RECONNECT_DELAY_MAX_S:
                delay_s = RECONNECT_DELAY_MIN_S
            self.is_connected, self.error = False, reason
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, RECONNECT_DELAY_MAX_S)
