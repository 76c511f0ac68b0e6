"""Numbers the entries of a coordinator's log, and merges those of other streams.

A *stream* has the entries that one coordinator has logged in one *incarnation*, which lasts for one boot.
A disk that is restored or rolled back can therefore never reuse a sequence number.

A row is *settled* once another stream or a gateway has it. The next incarnation renumbers all unsettled rows,
including those from an earlier release, a recovery, or a crash before their numbering.
"""

import struct
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from hashlib import blake2s
from typing import NamedTuple
from zlib import crc32

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.ranges import RangeSet
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.gateway.log_store.messages import Count, Run
from ridgemesh.incident.log import IncidentLog
from ridgemesh.incident.log_entries import ArchivedEntry, compute_entry_key
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.store import log_rows, stream_rows
from ridgemesh.messaging.store.deferred_sync import DeferredSync
from ridgemesh.messaging.store.log_rows import LogRow

BUCKET_COUNT = 64
BUCKET_DIGEST_BYTES = 4

_BUCKET_DIGESTS = struct.Struct(f">{BUCKET_COUNT}I")
_SETTLED_NUMBER, _SETTLED_ID = 0, b"settled rows"  # Saved like a stream, with row ids for sequence numbers.
_ADOPTED_ROW_COUNT_MAX = 1000  # Per transaction.
_READ_ENTRY_COUNT = 64
_RECENT_KEY_COUNT_MAX = 8192


class StreamEntry(NamedTuple):
    stream_id: bytes
    sequence: Count  # Starts at 1.
    body: bytes  # An encoded log entry, which is opaque here.


def get_bucket_index(stream_id: bytes) -> int:
    return crc32(stream_id) % BUCKET_COUNT


class StreamLog:
    """In-memory state changes only after a commit. Any method may raise `StorageError`.

    `merge_bodies` is `SharedOutbox.merge_entries`.
    """

    def __init__(
        self,
        context: MessagingContext,
        log: IncidentLog,
        sync: DeferredSync,
        merge_bodies: Callable[[list[bytes], dict[bytes, bytes]], None],
    ) -> None:
        # The timestamp serves only to let a follower fetch newer streams first.
        incarnation = (int(context.get_utc_s()) % 2**32).to_bytes(4) + context.random.randbytes(4)
        self.own_id = context.identity.address + incarnation
        self.own_end = 1  # The next sequence number.
        self.held: dict[bytes, RangeSet] = {}  # By stream id.
        self.change_count = 0  # Incremented by each change of `held`.
        self._store, self._log, self._merge_bodies = context.store, log, merge_bodies
        self._sync, self._is_revoked = sync, context.is_revoked
        self._numbers: dict[bytes, int] = {}  # By stream id.
        self._last_number = _SETTLED_NUMBER
        self._bucket_digests = [0] * BUCKET_COUNT
        self._settled_rows = RangeSet()
        self._has_unsaved_rows = False
        for number, stream_id, bounds in stream_rows.list_streams(self._store):
            self._last_number = max(self._last_number, number)
            if number == _SETTLED_NUMBER:
                self._settled_rows = RangeSet(bounds)
            elif stream_id:
                self._set_stream(stream_id, number, RangeSet(bounds))
        self._numbered_rows = RangeSet(self._settled_rows.bounds)  # Settled, or numbered in this incarnation.
        self._first_new_row_id = log.read_head().row_id + 1
        self._recent_sequences: OrderedDict[bytes, int] = OrderedDict()  # In this node's stream, by key.

    @property
    def has_new_rows(self) -> bool:
        return self._numbered_rows.find_first_gap(self._first_new_row_id) <= self._log.read_head().row_id

    def count_old_rows(self) -> int:
        """Return how many rows from before this incarnation still need a number."""
        return sum(end - start for start, end in self._numbered_rows.list_gaps(1, self._first_new_row_id))

    def get_own_sequence(self, key: bytes) -> int | None:
        return self._recent_sequences.get(key)

    def get_bucket_digests(self) -> bytes:
        """Return a digest for each bucket. Equal digests imply equal ranges of the bucket's streams."""
        return _BUCKET_DIGESTS.pack(*self._bucket_digests)

    def list_missing_runs(self, runs: Iterable[Run]) -> list[Run]:
        return [
            Run(stream_id, *gap)
            for stream_id, first, end in runs
            for gap in self.held.get(stream_id, RangeSet()).list_gaps(first, end)
        ]

    def number_rows(self, repeated_keys: Iterable[bytes] = (), includes_old_rows: bool = False) -> None:
        """Append the new rows, and any missing entries with `repeated_keys`, to this node's stream.

        Call it at most once per transaction.
        """
        head_row_id = self._log.read_head().row_id
        repeated_keys, provisional_rows = dict.fromkeys(repeated_keys), self._log.provisional_rows
        for key in repeated_keys.keys() & provisional_rows.keys():
            del provisional_rows[key]
        excluded = RangeSet(self._numbered_rows.bounds) if provisional_rows else self._numbered_rows
        for row_id, _ in provisional_rows.values():
            excluded.add_range(row_id, row_id + 1)
        gaps = excluded.list_gaps(self._first_new_row_id, head_row_id + 1)
        if includes_old_rows:
            old_gaps = self._numbered_rows.list_gaps(1, self._first_new_row_id)
            free_count = _ADOPTED_ROW_COUNT_MAX
            for index, (start, end) in enumerate(old_gaps):
                if free_count > 0:
                    gaps.insert(index, (start, min(end, start + free_count)))
                    free_count -= end - start
        rows = [row for start, end in gaps for row in log_rows.list_rows(self._store, start - 1, end - 1)]
        new_keys = {row.key for row in rows}
        keys = [key for key in repeated_keys if key not in new_keys]
        rows += log_rows.find_rows(self._store, [key for key in keys if key not in self._recent_sequences])
        if not (rows or gaps):
            return
        with self._sync.open_transaction():
            entries = [(self.own_id, self.own_end + i, row, row.body) for i, row in enumerate(rows)]
            self._save_entries(entries, ())
            self._store.call_after_commit(partial(self._record_own_rows, rows, gaps))

    def merge_entries(
        self, entries: Sequence[StreamEntry], state: Sequence[tuple[bytes, bytes]] = ()
    ) -> None:
        """Save the new `entries` and `state`, a list of (checkpoint author, body), in one commit."""
        entries = [
            entry
            for entry in entries
            if entry.stream_id != self.own_id and entry.sequence not in self.held.get(entry.stream_id, ())
        ]
        sources = [*state, *((entry.stream_id[:ADDRESS_BYTES], entry.body) for entry in entries)]
        if not (bodies := [body for _, body in sources]):
            return
        revoked = set(filter(self._is_revoked, {author for author, _ in sources}))
        authors = {body: author for author, body in sorted(sources, key=lambda item: item[0] not in revoked)}
        with self._sync.open_transaction():
            last_row_id = self._log.read_head().row_id
            self._merge_bodies(bodies, authors)
            new_rows = log_rows.list_rows(self._store, last_row_id, self._log.read_head().row_id)
            # Excludes rows that the merge derived.
            rows = {row.body: row for row in new_rows if row.body in authors}
            keys = {body: compute_entry_key(body) for body in bodies if body not in rows}
            rows_by_key = {row.key: row for row in log_rows.find_rows(self._store, list(keys.values()))}
            rows |= {body: rows_by_key[key] for body, key in keys.items()}
            # If the body differs from the stored row, this node must still publish its own version.
            settled_ids = [row.row_id for body, row in rows.items() if body == row.body or row in new_rows]
            self._save_entries([(*entry[:2], rows[entry.body], entry.body) for entry in entries], settled_ids)

    def settle_entries(self, first: int, end: int) -> None:
        """Mark the sequence numbers from `first` to `end` as stored at a gateway.

        A later commit saves that.
        """
        for _, row in stream_rows.list_entries(self._store, self._numbers[self.own_id], first, end):
            self._settled_rows.add_range(row.row_id, row.row_id + 1)
        self._has_unsaved_rows = True

    def save_settled_rows(self) -> None:
        if self._has_unsaved_rows:
            with self._sync.open_transaction():
                self._save_entries([], ())

    def read_bodies(self, run: Run) -> list[bytes]:
        """Return all entries of `run`, or none if one is damaged."""
        entries = stream_rows.list_entries(self._store, self._numbers.get(run.stream_id, -1), *run[1:])
        is_complete = len(entries) == run.end_sequence - run.first_sequence
        return [_get_body(row) for _, row in entries] if is_complete else []

    def read_newest_entries(self, runs: Sequence[Run], size_bytes_max: int) -> list[StreamEntry]:
        """Return about `size_bytes_max` of the last entries of `runs`, in the order of this log."""
        candidates: list[tuple[int, StreamEntry]] = []
        for stream_id, first, end in runs:
            number, free_bytes = self._numbers.get(stream_id, -1), size_bytes_max // len(runs) + 1
            while free_bytes > 0 and end > first:
                start = max(first, end - _READ_ENTRY_COUNT)
                entries = stream_rows.list_entries(self._store, number, start, end)
                for sequence, row in reversed(entries):
                    if free_bytes > 0:
                        candidates.append((row.row_id, StreamEntry(stream_id, sequence, _get_body(row))))
                        free_bytes -= len(candidates[-1][1].body)
                end = start if entries else first
        return [entry for _, entry in sorted(candidates)]

    def _save_entries(
        self, entries: Sequence[tuple[bytes, int, LogRow, bytes]], settled_ids: Iterable[int]
    ) -> None:
        store, settled_ids = self._store, list(settled_ids)
        streams: dict[bytes, tuple[int, RangeSet]] = {}
        for stream_id, sequence, row, body in entries:
            if stream_id not in streams:
                self._last_number += stream_id not in self._numbers
                held = RangeSet(self.held.get(stream_id, RangeSet()).bounds)
                streams[stream_id] = self._numbers.get(stream_id, self._last_number), held
            number, held = streams[stream_id]
            held.add_range(sequence, sequence + 1)
            stream_rows.add_entry(store, number, sequence, row, body)
        for stream_id, (number, held) in streams.items():
            stream_rows.save_stream(store, number, stream_id, held.bounds)
        settled_rows = RangeSet(self._settled_rows.bounds)
        for row_id in settled_ids:
            settled_rows.add_range(row_id, row_id + 1)
        stream_rows.save_stream(store, _SETTLED_NUMBER, _SETTLED_ID, settled_rows.bounds)

        def apply_changes() -> None:
            self._settled_rows, self._has_unsaved_rows = settled_rows, False
            for row_id in settled_ids:
                self._numbered_rows.add_range(row_id, row_id + 1)
            for stream_id, (number, held) in streams.items():
                self._set_stream(stream_id, number, held)

        store.call_after_commit(apply_changes)

    def _record_own_rows(self, rows: list[LogRow], gaps: list[tuple[int, int]]) -> None:
        for sequence, row in enumerate(rows, self.own_end):
            insert_bounded(self._recent_sequences, row.key, sequence, _RECENT_KEY_COUNT_MAX)
        self.own_end += len(rows)
        for gap in gaps:
            self._numbered_rows.add_range(*gap)

    def _set_stream(self, stream_id: bytes, number: int, held: RangeSet) -> None:
        for ranges in filter(None, (self.held.get(stream_id), held)):
            digest = blake2s(stream_id + repr(ranges.bounds).encode(), digest_size=BUCKET_DIGEST_BYTES)
            self._bucket_digests[get_bucket_index(stream_id)] ^= int.from_bytes(digest.digest())
        self._numbers[stream_id], self.held[stream_id] = number, held
        self.change_count += 1


def _get_body(row: LogRow) -> bytes:
    return row.body or ArchivedEntry(row.key).encode()
