"""Syncs the message database's write-ahead log in a thread, for `DeferredSync`."""

import asyncio
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ridgemesh.daemon.driver import NodeDriver


class WalSyncer:
    """Keeps the file open, because a new descriptor would miss an error that SQLite has already consumed."""

    def __init__(self, database_path: Path, driver: NodeDriver) -> None:
        self._driver = driver
        self._descriptor = os.open(f"{database_path.resolve()}-wal", os.O_RDONLY)
        self._executor = ThreadPoolExecutor(1)

    def start_sync(self, callback: Callable[[bool, float], None]) -> None:
        sync_file = getattr(os, "fdatasync", os.fsync)
        future = asyncio.get_running_loop().run_in_executor(self._executor, sync_file, self._descriptor)
        future.add_done_callback(lambda _: self._driver.call_handler(callback, future.exception() is None))

    def close(self) -> None:
        self._executor.shutdown()
        os.close(self._descriptor)
