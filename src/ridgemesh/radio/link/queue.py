"""Packets of varying size, packed in order of arrival into one arena buffer."""

import struct
from collections.abc import Iterable
from enum import IntEnum
from hashlib import blake2s
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.packet import Packet, PacketKind

NO_FRAME_ID = bytes(2)

_HEADER = struct.Struct(">4sBdHHHB2sBHHB")
_UPWARD_FLAG = 0x10
_EMERGENCY_FLAG = 0x20
_STAMPS_PER_S = 8
_STAMP_MODULUS = 2**16


def compute_digest(packet: Packet, is_upward: bool) -> bytes:
    """Name a packet by its content. One that turns at the root passes a relay once in each direction."""
    header = struct.pack(">B?HH", packet.kind, is_upward, packet.source, packet.destination)
    return blake2s(header + packet.payload, digest_size=4).digest()


def create_stamp(now_s: float) -> int:
    """Return a 16-bit time, which measures ages of up to two hours."""
    return int(now_s * _STAMPS_PER_S) % _STAMP_MODULUS


def compute_age_s(stamp: int, now_s: float) -> float:
    return (now_s * _STAMPS_PER_S - stamp) % _STAMP_MODULUS / _STAMPS_PER_S


class EntryState(IntEnum):
    WAITING = 0  # Since `due_s`.
    RESERVED = 1  # Has room in a frame that starts before `due_s`.
    IN_MODEM = 2
    SENT = 3  # Awaits the acknowledgement of `frame_id` until `due_s`.
    RETAINED = 4  # A proof that gets no acknowledgement, kept until `due_s` in case its handheld asks for it.
    ACCEPTED = 5  # A handheld's acknowledged message, kept until `due_s` in case that relay fades.


class QueueEntry(NamedTuple):
    """A packet's header. `offset` is valid until the next removal."""

    offset: int
    digest: bytes
    state: int
    due_s: float
    queued_stamp: int
    sent_stamp: int
    next_hop: int
    attempt_count: int
    frame_id: bytes  # Of the last frame that carried the packet, to or from this node.
    flags: int
    source: int
    destination: int
    payload_bytes: int

    @property
    def kind(self) -> int:
        return self.flags & 0x0F

    @property
    def is_upward(self) -> bool:
        return bool(self.flags & _UPWARD_FLAG)

    @property
    def is_emergency(self) -> bool:
        return bool(self.flags & _EMERGENCY_FLAG)


class PacketQueue:
    def __init__(self, arena: Arena, name: str, capacity_bytes: int) -> None:
        self._buffer = arena.allocate_buffer(name, capacity_bytes)
        self.capacity_bytes = capacity_bytes
        self.used_bytes = 0

    def has_room(self, packets: list[Packet], capacity_share: float = 1.0) -> bool:
        size_bytes = sum(_HEADER.size + len(packet.payload) for packet in packets)
        return self.used_bytes + size_bytes <= self.capacity_bytes * capacity_share

    def measure_backlog_bytes(self) -> int:
        """Return the bytes in use, less the retained proofs, which give way to any new packet."""
        entries = (entry for entry in self.list_entries() if entry.state < EntryState.RETAINED)
        return sum(_HEADER.size + entry.payload_bytes for entry in entries)

    def append_packet(
        self,
        packet: Packet,
        is_upward: bool,
        now_s: float,
        frame_id: bytes = NO_FRAME_ID,
        attempt_count: int = 0,
    ) -> None:
        """Append `packet`, for which there must be room."""
        entry = QueueEntry(
            offset=self.used_bytes,
            digest=compute_digest(packet, is_upward),
            state=EntryState.WAITING,
            due_s=now_s,
            queued_stamp=create_stamp(now_s),
            sent_stamp=0,
            next_hop=0,
            attempt_count=attempt_count,
            frame_id=frame_id,
            flags=packet.kind | _UPWARD_FLAG * is_upward | _EMERGENCY_FLAG * packet.is_emergency,
            source=packet.source,
            destination=packet.destination,
            payload_bytes=len(packet.payload),
        )
        self.store_entry(entry)
        self.used_bytes += _HEADER.size + entry.payload_bytes
        self._buffer[entry.offset + _HEADER.size : self.used_bytes] = packet.payload

    def list_entries(self) -> list[QueueEntry]:
        entries = []
        offset = 0
        while offset < self.used_bytes:
            entry = QueueEntry(offset, *_HEADER.unpack_from(self._buffer, offset))
            entries.append(entry)
            offset += _HEADER.size + entry.payload_bytes
        return entries

    def find_entries(self, digest: bytes) -> list[QueueEntry]:
        if self._buffer.find(digest, 0, self.used_bytes) < 0:
            return []
        return [entry for entry in self.list_entries() if entry.digest == digest]

    def read_packet(self, entry: QueueEntry) -> Packet:
        start = entry.offset + _HEADER.size
        payload = bytes(self._buffer[start : start + entry.payload_bytes])
        return Packet(PacketKind(entry.kind), entry.source, entry.destination, payload, entry.is_emergency)

    def store_entry(self, entry: QueueEntry) -> None:
        _HEADER.pack_into(self._buffer, *entry)

    def remove_entries(self, entries: Iterable[QueueEntry]) -> None:
        for entry in sorted(entries, reverse=True):
            tail = self._buffer[entry.offset + _HEADER.size + entry.payload_bytes : self.used_bytes]
            self.used_bytes = entry.offset + len(tail)
            self._buffer[entry.offset : self.used_bytes] = tail
