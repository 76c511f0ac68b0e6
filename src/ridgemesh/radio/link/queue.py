"""Packets of varying size, packed in order of arrival into one arena buffer."""

import struct
from collections.abc import Callable, Iterable
from enum import IntEnum
from functools import cache, partial
from hashlib import blake2s
from typing import NamedTuple

from ridgemesh.core.arena import Region
from ridgemesh.core.radio_packet import Packet, PacketKind, is_for_outsider
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.radio.wire.frame import ACK_BYTES, Hop

FRAME_IDS_BYTES = 3 * ACK_BYTES

_HEADER = struct.Struct(f">4sBdHHHB{FRAME_IDS_BYTES + 1}pBBHHHB")
_UPWARD_FLAG = 0x01
_EMERGENCY_FLAG = 0x02
AWAITS_PROOF_FLAG = 0x04
# The packet has been accepted before. It now asks its relay for a retained proof, or goes to a second hub.
REPEATED_FLAG = 0x08
SECONDARY_FLAG = 0x10  # The parent has taken this packet for a handheld. It now takes the secondary route.
BULK_FLAG = 0x20
_ATTEMPT_ID_SHIFT = 6
_STAMPS_PER_S = 8
_STAMP_MODULUS = 2**16
_get_kind = cache(PacketKind)


def _create_flags(packet: Packet, is_upward: bool) -> int:
    return _UPWARD_FLAG * is_upward | _EMERGENCY_FLAG * packet.is_emergency | BULK_FLAG * packet.is_bulk


@cache_in_simulation(256)
def compute_digest(packet: Packet, is_upward: bool) -> bytes:
    """Identify a packet by its content and direction. One that turns at the root passes a relay both ways.

    The class is included, so that an emergency is not merged into a routine copy that is still queued.
    """
    header = struct.pack(
        ">BBHH", packet.kind, _create_flags(packet, is_upward), packet.source, packet.destination
    )
    return blake2s(header + packet.payload, digest_size=4).digest()


def create_stamp(now_s: float) -> int:
    """Return a 16-bit time, which measures ages of up to two hours."""
    return int(now_s * _STAMPS_PER_S) % _STAMP_MODULUS


def compute_age_s(stamp: int, now_s: float) -> float:
    return (now_s * _STAMPS_PER_S - stamp) % _STAMP_MODULUS / _STAMPS_PER_S


class EntryState(IntEnum):
    WAITING = 0  # May be sent from `due_s` on.
    IN_MODEM = 1
    SENT = 2  # Awaits an acknowledgement until `due_s`.
    RETAINED = 3  # A proof that gets no acknowledgement, kept until `due_s` in case it was lost.
    ACCEPTED = 4  # A handheld's acknowledged message, sent again at `due_s` unless its proof comes.


class QueueEntry(NamedTuple):
    """A packet's header. `offset` is valid until the next removal."""

    offset: int
    digest: bytes
    state: int
    due_s: float
    queued_stamp: int
    sent_stamp: int
    next_hop: int  # Of the last attempt.
    attempt_count: int
    frame_ids: bytes  # Of the last frames that carried the packet, to or from this node.
    kind: int
    flags: int
    source: int
    destination: int
    relay: int
    payload_bytes: int

    @property
    def is_upward(self) -> bool:
        return bool(self.flags & _UPWARD_FLAG)

    @property
    def is_unsent_downward(self) -> bool:
        """Whether the packet was admitted for the way down and has not been transmitted since."""
        return not (self.attempt_count or self.is_upward)

    @property
    def is_retained_message(self) -> bool:
        """Whether a root has forwarded the message, and keeps it in case its handheld moves."""
        return self.state == EntryState.RETAINED and self.kind == PacketKind.MESSAGE

    @property
    def is_first_outsider_copy(self) -> bool:
        return is_for_outsider(self.kind, self.destination) and not self.flags & REPEATED_FLAG

    @property
    def prefers_secondary_route(self) -> bool:
        return self.is_first_outsider_copy or bool(self.flags & SECONDARY_FLAG)

    @property
    def attempt_id(self) -> int:
        return self.flags >> _ATTEMPT_ID_SHIFT

    @property
    def is_emergency(self) -> bool:
        return bool(self.flags & _EMERGENCY_FLAG)

    @property
    def is_bulk(self) -> bool:
        return bool(self.flags & BULK_FLAG)

    @property
    def is_backlog(self) -> bool:
        """Whether the packet is unacknowledged and not bulk. Any new packet may evict the others."""
        return self.state < EntryState.RETAINED and not self.flags & BULK_FLAG


_create_entry = partial(tuple.__new__, QueueEntry)


class PacketQueue:
    def __init__(self, region: Region) -> None:
        self._region = region
        self._buffer = region.buffer

    @property
    def used_bytes(self) -> int:
        return self._region.used_bytes

    @property
    def capacity_bytes(self) -> int:
        return max(self._region.limit_bytes, self.used_bytes)

    def has_capacity(self, packets: Iterable[Packet], capacity_share: float = 1.0) -> bool:
        size_bytes = sum(_HEADER.size + len(packet.payload) for packet in packets)
        return self.used_bytes + size_bytes <= self._region.limit_bytes * capacity_share

    def measure_backlog_bytes(self, is_excluded: Callable[[QueueEntry], bool]) -> int:
        entries = (entry for entry in self.list_entries() if entry.is_backlog)
        return sum(_HEADER.size + entry.payload_bytes for entry in entries if not is_excluded(entry))

    def append_hop(self, hop: Hop, now_s: float, delay_s: float = 0.0, frame_id: bytes = b"") -> None:
        """Append the packet of `hop`, which must fit."""
        packet = hop.packet
        entry = QueueEntry(
            offset=self.used_bytes,
            digest=compute_digest(packet, hop.is_upward),
            state=EntryState.WAITING,
            due_s=now_s + delay_s,
            queued_stamp=create_stamp(now_s),
            sent_stamp=0,
            next_hop=0,
            attempt_count=0,
            frame_ids=frame_id,
            kind=packet.kind,
            flags=_create_flags(packet, hop.is_upward) | hop.attempt_id << _ATTEMPT_ID_SHIFT,
            source=packet.source,
            destination=packet.destination,
            relay=hop.relay,
            payload_bytes=len(packet.payload),
        )
        self.store_entry(entry)
        self._region.used_bytes += _HEADER.size + entry.payload_bytes
        self._buffer[entry.offset + _HEADER.size : self.used_bytes] = packet.payload

    def list_entries(self) -> list[QueueEntry]:
        entries = []
        offset, end, buffer = 0, self.used_bytes, self._buffer
        while offset < end:
            entry = _create_entry((offset, *_HEADER.unpack_from(buffer, offset)))
            entries.append(entry)
            offset += _HEADER.size + entry[-1]
        return entries

    def contains_bytes(self, key: bytes) -> bool:
        """Return False if no entry has the digest or frame id `key`. It is quicker than a listing."""
        return self._buffer.find(key, 0, self.used_bytes) >= 0

    def find_entry(self, digest: bytes) -> QueueEntry | None:
        entries = self.list_entries() if self.contains_bytes(digest) else ()
        return next((entry for entry in entries if entry.digest == digest), None)

    def read_packet(self, entry: QueueEntry) -> Packet:
        start = entry.offset + _HEADER.size
        payload = bytes(self._buffer[start : start + entry.payload_bytes])
        kind = _get_kind(entry.kind)
        return Packet(kind, entry.source, entry.destination, payload, entry.is_emergency, entry.is_bulk)

    def read_hop(self, entry: QueueEntry) -> Hop:
        return Hop(self.read_packet(entry), entry.next_hop, entry.is_upward, entry.relay, entry.attempt_id)

    def store_entry(self, entry: QueueEntry) -> None:
        _HEADER.pack_into(self._buffer, *entry)

    def remove_entries(self, entries: Iterable[QueueEntry]) -> None:
        for entry in sorted(entries, reverse=True):
            tail = self._buffer[entry.offset + _HEADER.size + entry.payload_bytes : self.used_bytes]
            self._region.used_bytes = entry.offset + len(tail)
            self._buffer[entry.offset : self.used_bytes] = tail
