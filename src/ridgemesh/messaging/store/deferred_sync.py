"""Commits without an fsync. Any acknowledgement of their durability waits for a later sync."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from ridgemesh.core.errors import StorageError
from ridgemesh.messaging.store.messages import MessageStore

# Syncs the write-ahead log off the event loop, and then calls its argument with the success and the time.
StartSync = Callable[[Callable[[bool, float], None]], None]


class DeferredSync:
    """Without `start_sync`, each commit syncs as usual. One sync runs at a time, for all earlier commits."""

    def __init__(self, store: MessageStore, start_sync: StartSync | None) -> None:
        self._store, self._start_sync = store, start_sync
        self._is_open = self._is_syncing = self._has_failed = False
        self._commit_count = self._synced_count = 0
        self._callbacks: list[
            tuple[int, Callable[[float], None]]
        ] = []  # Each with the commit count that it awaits.

    @contextmanager
    def open_transaction(self) -> Iterator[None]:
        """Open a transaction without an fsync. It may be nested only in another of its kind."""
        store, is_outermost = self._store, self._start_sync is not None and not self._is_open
        if is_outermost:
            store.execute_statement("PRAGMA synchronous=NORMAL")
            self._is_open, self._commit_count = True, self._commit_count + 1
        try:
            with store.open_transaction():
                if is_outermost:  # The later callbacks may write too.
                    store.call_after_commit(self._restore_mode)
                yield
        finally:
            if is_outermost:
                self._restore_mode()

    def call_after_sync(self, callback: Callable[[float], None], now_s: float) -> None:
        """Call `callback` with the time once every commit so far is durable. A failed sync drops it."""
        if self._synced_count == self._commit_count:
            callback(now_s)
        else:
            self._callbacks.append((self._commit_count, callback))
            self._request_sync()

    def _restore_mode(self) -> None:
        if self._is_open:
            self._store.execute_statement("PRAGMA synchronous=FULL")
            self._is_open = False

    def _request_sync(self) -> None:
        if self._start_sync and self._callbacks and not self._is_syncing:
            self._is_syncing = True
            self._start_sync(partial(self._finish_sync, self._commit_count))

    def _finish_sync(self, commit_count: int, has_succeeded: bool, now_s: float) -> None:
        """After a failed sync, the next can succeed without the dirty pages, so a checkpoint is required."""
        self._has_failed |= not has_succeeded
        if self._has_failed:
            self._store.failure_count += 1
            with suppress(StorageError):
                self._has_failed = bool(
                    self._store.execute_statement("PRAGMA wal_checkpoint(TRUNCATE)")[0][0]
                )
        callbacks, self._is_syncing = self._callbacks, False
        self._callbacks = [item for item in callbacks if item[0] > commit_count]
        if not self._has_failed:
            self._synced_count = commit_count
            for count, callback in callbacks:
                if count <= commit_count:
                    callback(now_s)
        self._request_sync()
