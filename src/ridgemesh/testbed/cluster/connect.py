"""Connections to servers that may still be starting."""

import asyncio

from ridgemesh.core.errors import InputError
from ridgemesh.node.config import TcpAddress

_RETRY_INTERVAL_S = 0.5


async def connect_with_retries(
    server_name: str, address: TcpAddress, timeout_s: float
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    reason = "timed out"
    try:
        async with asyncio.timeout(timeout_s):
            while True:
                try:
                    return await asyncio.open_connection(*address)
                except ConnectionRefusedError:
                    reason = "connection refused"
                    await asyncio.sleep(_RETRY_INTERVAL_S)
    except OSError as error:
        raise InputError(
            f"cannot connect to {server_name} at {address}: {error.strerror or reason}"
        ) from error
