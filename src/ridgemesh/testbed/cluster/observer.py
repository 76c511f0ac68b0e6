"""Passes each of an endpoint's message events to the recorder once, even if the node is killed.

A node commits before it emits, so a kill, or the time between its boot and our subscription, can hide an
event. The observer finds those by listing the messages after every subscription and every exit.
"""

import asyncio
import shutil
import sqlite3
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.daemon.api.mailbox import create_inbox_record, create_outbox_record
from ridgemesh.daemon.client import POLL_INTERVAL_S, NodeClient
from ridgemesh.daemon.schema import EventRecord, InboxRecord, OutboxRecord
from ridgemesh.messaging.model import EventKind, MessageStatus
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.node.layout import NodeLayout
from ridgemesh.testbed.checker.messages import Mailboxes, list_mailboxes, summarize_mailboxes


def _get_event_key(event: EventRecord) -> tuple[str, int, str]:
    return event["kind"], event["message"]["row_id"], event["message"]["message_id"]


class EventMerger:
    """Merges streamed and listed events without hiding a node's own duplicates.

    An event that is streamed twice, or a message that is stored in two rows, is recorded twice.
    """

    def __init__(self, record_event: Callable[[EventRecord], None]) -> None:
        self._record_event = record_event
        self._was_streamed: dict[tuple[str, int, str], bool] = {}

    def merge_streamed_event(self, event: EventRecord) -> None:
        key = _get_event_key(event)
        if self._was_streamed.get(key, True):
            self._record_event(event)
        self._was_streamed[key] = True

    def merge_listing(self, inbox: Iterable[InboxRecord], outbox: Iterable[OutboxRecord]) -> None:
        events = [EventRecord(kind=EventKind.SHOWN, message=message) for message in inbox]
        events += (EventRecord(kind=message["status"], message=message) for message in outbox)
        for event in events:
            key = _get_event_key(event)
            if event["kind"] != MessageStatus.PENDING and key not in self._was_streamed:
                self._was_streamed[key] = False
                self._record_event(event)


class EndpointObserver:
    """Follows the node's event stream in a thread, and calls `record_event` in the event loop."""

    def __init__(self, directory: Path, record_event: Callable[[EventRecord], None]) -> None:
        self._layout = NodeLayout(directory)
        self._client = NodeClient(directory, timeout_s=None)
        self._merger = EventMerger(record_event)
        self._loop = asyncio.get_running_loop()
        self._stop_requested = threading.Event()

    async def observe_events(self) -> None:
        # A thread lives only as long as its stream. Hundreds of threads polling for stopped nodes would
        # starve the event loop of the interpreter lock.
        while not self._stop_requested.is_set():
            if self._client.is_running():
                stream_ended = asyncio.Event()
                threading.Thread(target=self._read_stream, args=[stream_ended], daemon=True).start()
                await stream_ended.wait()
            await asyncio.sleep(POLL_INTERVAL_S)

    def stop_observing(self) -> None:
        """Ignore further events. The thread ends with the node's current stream."""
        self._stop_requested.set()

    def _read_stream(self, stream_ended: asyncio.Event) -> None:
        with suppress(InputError, StorageError), self._client.open_event_stream() as events:
            self._call_in_loop(
                self._merger.merge_listing, self._client.list_inbox(), self._client.list_outbox()
            )
            for event in events:
                self._call_in_loop(self._merger.merge_streamed_event, event)
        self._call_in_loop(stream_ended.set)

    def _call_in_loop(self, callback: Callable[..., None], *arguments: object) -> None:
        if not self._stop_requested.is_set():
            self._loop.call_soon_threadsafe(callback, *arguments)

    def merge_stored_events(self) -> Mailboxes:
        """Record what the stopped node committed but did not emit, and return what its disk holds."""
        with self._open_database_copy() as database:
            inbox, outbox = list_mailboxes(MessageStore(database))
        self._merger.merge_listing(map(create_inbox_record, inbox), map(create_outbox_record, outbox))
        return summarize_mailboxes(inbox, outbox)

    @contextmanager
    def _open_database_copy(self) -> Iterator[sqlite3.Connection]:
        # Opening the original would perform the crash recovery that the node is meant to be tested on.
        with tempfile.TemporaryDirectory(dir=self._layout.directory.parent) as directory:
            copy = NodeLayout(Path(directory))
            copy.state_directory.mkdir()
            for path in self._layout.state_directory.glob(f"{copy.database.name}*"):
                shutil.copy(path, copy.state_directory)
            with closing(open_database(copy.database)) as database:
                yield database
