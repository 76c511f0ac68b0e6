"""Connections to servers that may still be starting."""

import asyncio
import os
import socket
from contextlib import suppress

from ridgemesh.core.errors import InputError
from ridgemesh.node.config import TcpAddress

_RETRY_INTERVAL_S = 0.5


async def connect_with_retries(
    server_name: str, address: TcpAddress, timeout_s: float
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    """Retry every failure but that of the name lookup for `timeout_s`, then raise `InputError`."""
    reason: str | None = "timed out"
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while True:
                try:
                    return await asyncio.open_connection(*address)
                except socket.gaierror as error:
                    reason = error.strerror
                    break
                except OSError as error:  # It has no `errno` if several addresses of the host failed.
                    reason = os.strerror(error.errno).lower() if error.errno else str(error)
                await asyncio.sleep(_RETRY_INTERVAL_S)
    raise InputError(f"cannot connect to {server_name} at {address}: {reason}")
