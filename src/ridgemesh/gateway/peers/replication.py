"""Replication of whitelist records to the next gateways in roster order, and catch-up from them at boot."""

import math
import struct
from collections.abc import Sequence
from dataclasses import dataclass

from ridgemesh.backbone.member_channel import MessageType
from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.gateway.peers.channel import PeerChannel
from ridgemesh.gateway.whitelist.entries import LOCAL_LIFETIME_TICKS, EntryKind, Record
from ridgemesh.gateway.whitelist.hash_table import BUCKET_COUNT
from ridgemesh.gateway.whitelist.journal import REPLICA_BUCKET_COUNT, Journal
from ridgemesh.gateway.whitelist.tables import Whitelist

REPLICA_COUNT = 2
SUCCESSOR_COUNT = 4  # The first `REPLICA_COUNT` of these that answer hold the replicas.
CATCH_UP_TIMEOUT_S = 2.5  # Without progress.

_SUSPICION_TIMEOUT_S = 5.0
_RETRY_MIN_S = 1.2
_RETRY_MAX_S = 60.0
_RECORDS_PER_MESSAGE = 16  # Keeps a challenged message within the backbone's MTU.
_RECORDS_PER_PAGE = 768
_RESYNC_BUCKETS_PER_STEP = 32
_RESYNC_STEP_S = 0.1

_RECORD = struct.Struct(">B16sBH")
_SEQUENCE_BYTES = 4
_PAGE_HEADER = struct.Struct(">HBH")  # first bucket, message index, next bucket (0 unless the last message)
_SUCCESSOR = struct.Struct(">HId?HB")


@dataclass
class _Successor:
    short_address: int
    acknowledged_sequence: int = 0
    suspicion_time_s: float = math.inf
    is_suspected: bool = False
    catch_up_bucket: int = 0
    catch_up_message_index: int = 0


def _encode_batches(records: Sequence[Record]) -> list[bytes]:
    return [
        b"".join(_RECORD.pack(*record) for record in records[start : start + _RECORDS_PER_MESSAGE])
        for start in range(0, len(records), _RECORDS_PER_MESSAGE)
    ]


def _parse_records(data: bytes) -> list[Record]:
    records = list(map(Record._make, _RECORD.iter_unpack(data)))
    if (kind := max((record.kind for record in records), default=0)) > EntryKind.LINK:
        raise MalformedPacketError(f"peer record has the invalid {kind=}")
    # A damaged flash header sets a peer's tick count back, which lengthens its lifetimes.
    return [r._replace(lifetime_ticks=min(r.lifetime_ticks, LOCAL_LIFETIME_TICKS)) for r in records]


class Replicator:
    """Sends this gateway's records, stores those of its predecessors, and returns them on request."""

    STATE_BYTES = SUCCESSOR_COUNT * _SUCCESSOR.size

    def __init__(self, arena: Arena, channel: PeerChannel, journal: Journal, whitelist: Whitelist) -> None:
        self.sequence = 0  # Of the last REPLICATE message.
        self.is_caught_up = False
        self._channel = channel
        self._journal = journal
        self._whitelist = whitelist
        successors = channel.list_ring_neighbors(SUCCESSOR_COUNT, 1)
        self._buffer = arena.allocate_buffer("replica_peers", self.STATE_BYTES)
        self._suspicion_time_s = self._catch_up_deadline_s = self._retry_time_s = math.inf
        self._retry_interval_s = _RETRY_MIN_S
        self._resync_time_s = math.inf
        self._resync_sequence = 0  # The next step waits for its acknowledgements.
        self._resync_bucket = self._resync_step_count = 0  # The next bucket, and the steps that remain.
        self._store_successors([_Successor(short_address) for short_address in successors])

    def handle_uplink_ready(self, now_s: float) -> None:
        """Start catch-up, and have replicas in both directions repaired: they missed the offline period."""
        self._retry_interval_s = _RETRY_MIN_S
        self._request_missing_pages(now_s)
        for predecessor in self._channel.list_ring_neighbors(SUCCESSOR_COUNT, -1):
            self._channel.send_message(predecessor, MessageType.RESTARTED, b"", now_s)
        if self.is_caught_up or not self._load_successors():
            self._finish_catch_up(now_s)
        else:
            self._catch_up_deadline_s = now_s + CATCH_UP_TIMEOUT_S

    def handle_membership_change(self, now_s: float) -> None:
        """Follow a change of the gateway ring, and repeat a catch-up that a retired key made fail."""
        previous = {successor.short_address: successor for successor in self._load_successors()}
        addresses = self._channel.list_ring_neighbors(SUCCESSOR_COUNT, 1)
        self._store_successors([previous.get(address) or _Successor(address) for address in addresses])
        if self._channel.session.is_ready and (addresses != list(previous) or not self.is_caught_up):
            self.handle_uplink_ready(now_s)

    def replicate_records(self, records: Sequence[Record], now_s: float) -> None:
        if not self._channel.session.is_ready:
            return
        successors = self._load_successors()
        for batch in _encode_batches(records):
            self.sequence += 1
            content = self.sequence.to_bytes(_SEQUENCE_BYTES) + batch
            for successor in _select_recipients(successors):
                self._channel.send_message(successor.short_address, MessageType.REPLICATE, content, now_s)
                if not successor.is_suspected:
                    successor.suspicion_time_s = min(successor.suspicion_time_s, now_s + _SUSPICION_TIMEOUT_S)
        self._store_successors(successors)

    def is_replicated(self, sequence: int) -> bool:
        """Return whether every replica that is not suspected has acknowledged `sequence`."""
        recipients = _select_recipients(self._load_successors())
        return all(peer.is_suspected or peer.acknowledged_sequence >= sequence for peer in recipients)

    def has_replica(self, sequence: int) -> bool:
        """Return whether any successor has acknowledged `sequence`."""
        return any(peer.acknowledged_sequence >= sequence for peer in self._load_successors())

    def receive_message(self, peer: int, message_type: int, content: bytes, now_s: float) -> None:
        """Handle a replication message. Raises `StorageError`, with no reply, if the flash fails."""
        if message_type == MessageType.REPLICATE:
            self._journal.write_records(peer, _parse_records(content[_SEQUENCE_BYTES:]))
            self._channel.send_message(peer, MessageType.REPLICATE_ACK, content[:_SEQUENCE_BYTES], now_s)
        elif message_type == MessageType.CATCH_UP_REQUEST:
            self._send_page(peer, int.from_bytes(content[:2]), now_s)
        else:
            self._receive_successor_message(peer, message_type, content, now_s)

    def get_timer(self) -> float:
        return min(self._suspicion_time_s, self._catch_up_deadline_s, self._retry_time_s, self._resync_time_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._suspicion_time_s:
            successors = self._load_successors()
            for successor in successors:
                if now_s >= successor.suspicion_time_s:
                    successor.is_suspected, successor.suspicion_time_s = True, math.inf
            self._store_successors(successors)
            self._start_resync(now_s)  # A later successor takes over and has none of the records.
        if now_s >= self._retry_time_s:
            if self.is_caught_up:
                self._retry_interval_s = min(2 * self._retry_interval_s, _RETRY_MAX_S)
            self._request_missing_pages(now_s)
        if now_s >= self._catch_up_deadline_s:
            self._finish_catch_up(now_s)
        if now_s >= self._resync_time_s:
            if self.is_replicated(self._resync_sequence):  # More would overflow the uplink's buffer.
                self._send_resync_step(now_s)
            self._resync_time_s = now_s + _RESYNC_STEP_S if self._resync_step_count else math.inf

    def _send_resync_step(self, now_s: float) -> None:
        buckets = range(self._resync_bucket, self._resync_bucket + _RESYNC_BUCKETS_PER_STEP)
        if records := [record for bucket in buckets for record in self._whitelist.list_records(bucket)]:
            self.replicate_records(records, now_s)
            self._resync_sequence = self.sequence if self._channel.session.is_ready else 0
        self._resync_bucket = buckets.stop % BUCKET_COUNT
        self._resync_step_count -= 1

    def _receive_successor_message(self, peer: int, message_type: int, content: bytes, now_s: float) -> None:
        successors = self._load_successors()
        successor = next((s for s in successors if s.short_address == peer), None)
        if successor is None:
            return
        has_missed_records = successor.is_suspected or message_type == MessageType.RESTARTED
        if has_missed_records and successor in _select_recipients(successors):
            self._start_resync(now_s)
        successor.is_suspected = False
        if message_type == MessageType.REPLICATE_ACK:
            sequence = int.from_bytes(content[:_SEQUENCE_BYTES])
            if successor.acknowledged_sequence < sequence <= self.sequence:
                if sequence > successor.acknowledged_sequence + 1:  # An earlier message was lost.
                    self._start_resync(now_s)
                successor.acknowledged_sequence = sequence
            is_behind = successor.acknowledged_sequence < self.sequence
            is_awaited = is_behind and successor in _select_recipients(successors)
            successor.suspicion_time_s = now_s + _SUSPICION_TIMEOUT_S if is_awaited else math.inf
        elif message_type == MessageType.CATCH_UP_RECORDS:
            self._receive_page_message(successor, content, now_s)
        else:
            self._request_page(successor, now_s)
        self._store_successors(successors)
        if not self.is_caught_up and all(s.catch_up_bucket >= REPLICA_BUCKET_COUNT for s in successors):
            self._finish_catch_up(now_s)

    def _receive_page_message(self, successor: _Successor, content: bytes, now_s: float) -> None:
        first_bucket, message_index, next_bucket = _PAGE_HEADER.unpack_from(content)
        self._whitelist.merge_records(_parse_records(content[_PAGE_HEADER.size :]))
        if first_bucket != successor.catch_up_bucket or message_index not in (
            0,
            successor.catch_up_message_index,
        ):
            return  # A duplicate, or a message was lost and the retry timer asks for the page again.
        successor.catch_up_message_index = (message_index + 1) % 256
        if next_bucket > first_bucket:
            successor.catch_up_bucket, successor.catch_up_message_index = next_bucket, 0
            if self._request_page(successor, now_s) and not self.is_caught_up:
                self._catch_up_deadline_s = now_s + CATCH_UP_TIMEOUT_S

    def _request_missing_pages(self, now_s: float) -> None:
        request_count = sum(self._request_page(successor, now_s) for successor in self._load_successors())
        self._retry_time_s = now_s + self._retry_interval_s if request_count else math.inf

    def _request_page(self, successor: _Successor, now_s: float) -> bool:
        return successor.catch_up_bucket < REPLICA_BUCKET_COUNT and self._channel.send_message(
            successor.short_address,
            MessageType.CATCH_UP_REQUEST,
            successor.catch_up_bucket.to_bytes(2),
            now_s,
        )

    def _send_page(self, peer: int, first_bucket: int, now_s: float) -> None:
        records: list[Record] = []
        next_bucket = first_bucket
        while next_bucket < REPLICA_BUCKET_COUNT and len(records) < _RECORDS_PER_PAGE:
            records += self._journal.read_replica_records(peer, next_bucket)
            next_bucket += 1
        batches = _encode_batches(records) or [b""]
        for index, batch in enumerate(batches):
            header = _PAGE_HEADER.pack(first_bucket, index, next_bucket if index == len(batches) - 1 else 0)
            self._channel.send_message(peer, MessageType.CATCH_UP_RECORDS, header + batch, now_s)

    def _finish_catch_up(self, now_s: float) -> None:
        """Stop waiting. Silent successors are still asked, and their records merged when they answer."""
        self.is_caught_up = True
        self._catch_up_deadline_s = math.inf
        self._start_resync(now_s)

    def _start_resync(self, now_s: float) -> None:
        if self.is_caught_up:  # Before that, a stale disk would overwrite newer replicas.
            self._resync_step_count, self._resync_sequence = BUCKET_COUNT // _RESYNC_BUCKETS_PER_STEP, 0
            self._resync_time_s = min(self._resync_time_s, now_s + _RETRY_MIN_S)

    def _load_successors(self) -> list[_Successor]:
        return [_Successor(*fields) for fields in _SUCCESSOR.iter_unpack(self._buffer) if fields[0]]

    def _store_successors(self, successors: list[_Successor]) -> None:
        self._buffer[:] = bytes(self.STATE_BYTES)
        for index, successor in enumerate(successors):
            _SUCCESSOR.pack_into(self._buffer, index * _SUCCESSOR.size, *vars(successor).values())
        self._suspicion_time_s = min((s.suspicion_time_s for s in successors), default=math.inf)


def _select_recipients(successors: list[_Successor]) -> list[_Successor]:
    """Return the shortest prefix with `REPLICA_COUNT` unsuspected peers. Suspected ones can thus recover."""
    indexes = [index for index, successor in enumerate(successors) if not successor.is_suspected]
    return successors[: indexes[REPLICA_COUNT - 1] + 1] if len(indexes) >= REPLICA_COUNT else successors
