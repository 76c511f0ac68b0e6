"""Writes each entry of this node's stream to two gateways, unless a proof has carried its record."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from ridgemesh.core.ranges import RangeSet
from ridgemesh.gateway.log_store.messages import Run, Write, Written
from ridgemesh.gateway.peers.owners import compute_rank
from ridgemesh.incident.streams.links import SendMessage, create_request_id
from ridgemesh.incident.streams.publisher import ROUTINE_DELAY_S
from ridgemesh.incident.streams.sealing import BODY_BYTES_MAX, Sealer
from ridgemesh.incident.streams.store_reader import StoreReader
from ridgemesh.incident.streams.stream_log import StreamLog

COPY_COUNT = 2

_PART_COUNT_MAX = 8  # Per batch, unless a single record has more. A gateway syncs its flash for each part.
_BATCH_ENTRY_COUNT_MAX = 48
_TIMEOUT_COUNT_MAX = 4  # About 20 s on a fast uplink. Applies to a gateway that has responded before.
_RESERVATION_S = 10.0  # If the proof is delayed for longer, its record is written separately.


@dataclass(slots=True)
class _Copy:
    """One of the `COPY_COUNT` copies of the stream. It fails over to another gateway."""

    written: RangeSet = field(default_factory=RangeSet)
    gateway: int = 0
    deadline_s: float = math.inf  # The timeout of the outstanding batch.
    request_id: int = 0
    unanswered_count: int = 0
    batch: list[tuple[int, int]] = field(default_factory=list)


class StoreWriter:
    """`handle_timer` and the methods that record a result may raise `StorageError`."""

    def __init__(
        self,
        streams: StreamLog,
        sealer: Sealer,
        reader: StoreReader,
        send_message: SendMessage,
        short_address: int,
    ) -> None:
        self.stored = RangeSet()  # The sequence numbers that at least one gateway has.
        self._streams, self._sealer, self._reader = streams, sealer, reader
        self._send_message, self._short_address = send_message, short_address
        self._copies = [_Copy() for _ in range(COPY_COUNT)]
        self._reservations_s: dict[int, float] = {}  # The expiry time, by sequence number.
        self._write_due_s = math.inf

    @property
    def timer_s(self) -> float:
        return min(self._write_due_s, *(copy.deadline_s for copy in self._copies))

    @property
    def may_store(self) -> bool:
        """Whether any gateway has neither refused a write nor exceeded its limit of timeouts."""
        return self._sealer.has_key and any(
            store.can_store and store.link.timeout_count < (_TIMEOUT_COUNT_MAX if store.summary else 1)
            for store in self._reader.stores.values()
        )

    @property
    def is_refused(self) -> bool:
        """Whether writes are impossible because of a refusal or a missing key, and not only of timeouts."""
        has_refusal = any(not store.can_store for store in self._reader.stores.values())
        return not self._sealer.has_key or (has_refusal and not self.may_store)

    def list_usable_gateways(self) -> list[int]:
        stores = self._reader.stores.items() if self._sealer.has_key else ()
        return [gateway for gateway, store in stores if store.is_responsive and store.can_store]

    def schedule_write(self, is_urgent: bool, now_s: float) -> None:
        self._write_due_s = min(self._write_due_s, now_s + (0 if is_urgent else ROUTINE_DELAY_S))

    def reserve_entry(self, sequence: int, now_s: float) -> None:
        """Exclude `sequence` from batches, because a proof will carry its record."""
        if sequence not in self.stored:
            self._reservations_s[sequence] = now_s + _RESERVATION_S

    def seal_entry(self, sequence: int, size_bytes_max: int) -> bytes:
        """Return the record of one entry for a proof to carry, or no bytes if it exceeds `size_bytes_max`."""
        bodies = self._streams.read_bodies(Run(self._streams.own_id, sequence, sequence + 1))
        has_record = bodies and self._sealer.has_key
        parts = self._sealer.seal_record(self._streams.own_id, sequence, bodies) if has_record else []
        if len(parts) == 1 and len(parts[0]) <= size_bytes_max:
            return parts[0]
        self._reservations_s.pop(sequence, None)
        return b""

    def end_reservation(
        self, gateway: int, sequence: int, is_stored: bool, is_state: bool, now_s: float
    ) -> None:
        """Record the result of a proof's write. With `is_state`, the entry still gets `COPY_COUNT` copies."""
        self._reservations_s.pop(sequence, None)
        if store := self._reader.stores.get(gateway):
            store.can_store &= is_stored
        if is_state or not is_stored:
            self.schedule_write(True, now_s)
        else:
            for copy in self._copies:
                copy.written.add_range(sequence, sequence + 1)
        if is_stored:
            self._record_stored_entries(sequence, sequence + 1)

    def receive_result(self, gateway: int, result: Written, now_s: float) -> None:
        store = self._reader.stores[gateway]
        store.link.record_response(result.request_id, 0, now_s)
        store.can_store &= result.is_stored
        for copy in self._copies:
            if (copy.gateway, copy.request_id) != (gateway, result.request_id):
                continue
            copy.unanswered_count -= 1
            if not (result.is_stored and copy.unanswered_count):
                copy.deadline_s, copy.request_id, self._write_due_s = math.inf, 0, now_s
                for first, end in copy.batch if result.is_stored else ():
                    copy.written.add_range(first, end)
                    self._record_stored_entries(first, end)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self._reservations_s = {key: end_s for key, end_s in self._reservations_s.items() if now_s < end_s}
        self._write_due_s = min(self._reservations_s.values(), default=math.inf)
        for copy in self._copies:
            if now_s >= copy.deadline_s:
                copy.deadline_s, copy.request_id = math.inf, 0
                if store := self._reader.stores.get(copy.gateway):
                    store.link.record_timeout()
                    self._reader.request_poll(copy.gateway, now_s)
        usable = self.list_usable_gateways()
        for copy in self._copies:
            if copy.request_id:
                continue
            if copy.gateway not in usable:
                others = set(usable).difference(other.gateway for other in self._copies)
                copy.gateway = min(others, key=lambda g: compute_rank(self._short_address, g), default=0)
            if copy.gateway:
                self._send_batch(copy, now_s)

    def _record_stored_entries(self, first: int, end: int) -> None:
        self.stored.add_range(first, end)
        self._streams.settle_entries(first, end)

    def _send_batch(self, copy: _Copy, now_s: float) -> None:
        parts: list[bytes] = []
        copy.batch = []
        for first, bodies in self._iterate_records(copy):
            parts += self._sealer.seal_record(self._streams.own_id, first, bodies)
            copy.batch.append((first, first + len(bodies)))
            if len(parts) >= _PART_COUNT_MAX:
                break
        if parts:
            timeout_s = self._reader.stores[copy.gateway].link.get_timeout_s(self._reader.initial_timeout_s)
            copy.request_id, copy.unanswered_count = create_request_id(now_s), len(parts)
            copy.deadline_s = now_s + timeout_s * (1 + len(parts) / _PART_COUNT_MAX)
            for part in reversed(parts):
                self._send_message(copy.gateway, Write(copy.request_id, part), now_s)

    def _iterate_records(self, copy: _Copy) -> Iterator[tuple[int, list[bytes]]]:
        """Yield the first sequence number and the entries of each unwritten record, newest first."""
        streams, excluded = self._streams, RangeSet(copy.written.bounds)
        for sequence in self._reservations_s:
            excluded.add_range(sequence, sequence + 1)
        for start, end in reversed(excluded.list_gaps(1, streams.own_end)):
            bodies = streams.read_bodies(Run(streams.own_id, max(start, end - _BATCH_ENTRY_COUNT_MAX), end))
            while bodies:
                record = [bodies.pop()]
                while bodies and sum(len(body) + 2 for body in (bodies[-1], *record)) <= BODY_BYTES_MAX:
                    record.insert(0, bodies.pop())
                end -= len(record)
                yield end, record
