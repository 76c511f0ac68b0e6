"""Structured use of asyncio tasks."""

import asyncio
import signal
from collections.abc import Coroutine, Iterable
from typing import Any

from ridgemesh.daemon.resolver import ResolverEventLoop


async def wait_for_first(awaitables: Iterable[Coroutine[Any, Any, Any] | asyncio.Future[Any]]) -> None:
    """Wait until one of `awaitables` ends, cancel the others, and raise its exception if it has one."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for task in finished:
        task.result()


async def wait_for_stop_signal() -> None:
    stop_requested = asyncio.Event()
    for signal_number in signal.SIGINT, signal.SIGTERM:
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    await stop_requested.wait()


def run_coroutine(coroutine: Coroutine[Any, Any, None]) -> None:
    """Run `coroutine` in a new event loop that tolerates slow name servers."""
    with asyncio.Runner(loop_factory=ResolverEventLoop) as runner:
        runner.run(coroutine)


def run_until_stop_signal(coroutine: Coroutine[Any, Any, None]) -> None:
    """Run `coroutine` in a new event loop, and cancel it at SIGINT or SIGTERM."""
    run_coroutine(wait_for_first([wait_for_stop_signal(), coroutine]))
