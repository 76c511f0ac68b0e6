"""A coordinator's `TrackIndex` on disk, so that a start decodes only the newer reports.

The cache is discarded if it is damaged, or if it does not match the inbox.
"""

import sqlite3
import zlib
from array import array
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.track_lines import HOUR_S, TrackChunk

_FORMAT = 1
_SCHEMA = """
CREATE TABLE IF NOT EXISTS chunks (
    start_s, address, fixes, lines_json, checksum, PRIMARY KEY (start_s, address)
);
CREATE TABLE IF NOT EXISTS mark (row_id, fingerprint);
"""


class InboxMark(NamedTuple):
    """The cache has the reports of all rows up to `row_id`."""

    row_id: int
    fingerprint: str


def read_inbox_mark(store: MessageStore, row_id: int) -> InboxMark:
    """A restore, recovery or archive changes the message in row `row_id`, or the count of earlier rows."""
    query = (
        "SELECT (SELECT hex(message_id) FROM inbox WHERE row_id = ?1),"
        " (SELECT count(*) FROM inbox) - (SELECT count(*) FROM inbox WHERE row_id > ?1)"
    )
    message_id, row_count = store.execute_statement(query, row_id)[0]
    return InboxMark(row_id, f"{_FORMAT} {message_id} {row_count}")


class TrackCache:
    """Each method has its own connection, so it may run in a thread."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def load_chunks(self) -> tuple[InboxMark, list[TrackChunk]] | None:
        """Return the chunks from oldest to newest and with versions from 1, or None without a valid cache."""
        with suppress(sqlite3.Error, OSError, TypeError, ValueError), self._open_transaction() as database:
            ((row_id, fingerprint),) = database.execute("SELECT * FROM mark")
            chunks: list[TrackChunk] = []
            for start_s, address, fixes, lines_json, checksum in database.execute(
                "SELECT * FROM chunks ORDER BY 1"
            ):
                chunks.append(TrackChunk(address, start_s, len(chunks) + 1, array("i", fixes), lines_json))
                if _compute_checksum(chunks[-1]) != checksum:
                    return None
            return InboxMark(int(row_id), fingerprint), chunks
        return None

    def save_chunks(
        self, mark: InboxMark, chunks: Sequence[TrackChunk], since_s: float, is_whole: bool
    ) -> bool:
        """Add `chunks`, or with `is_whole` replace all, and drop any before `since_s`. Return success."""
        rows = ((c.start_s, c.address, c.values, c.lines_json, _compute_checksum(c)) for c in chunks)
        with suppress(sqlite3.Error, OSError):
            if is_whole:
                self._path.unlink(missing_ok=True)
            with self._open_transaction() as database:
                database.execute("DELETE FROM chunks WHERE start_s <= ?", [since_s - HOUR_S])
                database.executemany("REPLACE INTO chunks VALUES (?, ?, ?, ?, ?)", rows)
                if not (database.execute("DELETE FROM mark").rowcount or is_whole):
                    raise sqlite3.DatabaseError(f"{self._path} has lost its earlier chunks")
                database.execute("INSERT INTO mark VALUES (?, ?)", mark)
            return True
        return False

    @contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        self._path.touch(0o600)
        with closing(sqlite3.connect(self._path)) as database, database:
            database.executescript(_SCHEMA)
            yield database


def _compute_checksum(chunk: TrackChunk) -> int:
    key = chunk.address + chunk.start_s.to_bytes(8, signed=True)
    return zlib.crc32(chunk.values, zlib.crc32(key + chunk.lines_json))
