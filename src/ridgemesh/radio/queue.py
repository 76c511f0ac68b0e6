"""Packets of varying size, packed in order of arrival into one arena buffer."""

import struct
from enum import IntEnum
from hashlib import blake2s
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.packet import Packet, PacketKind

_HEADER = struct.Struct(">4sBdHBBHHB")
_SCHEDULE = struct.Struct(">BdHBB")
_DIGEST_BYTES = 4
_SUFFIX_BYTES = 8
_UPWARD_FLAG = 0x10
_EMERGENCY_FLAG = 0x20
_FRAME_NUMBER_SHIFT = 6


def compute_digest(packet: Packet, is_upward: bool) -> bytes:
    """Name a packet by its content. One that turns at the root passes a relay once in each direction."""
    header = struct.pack(">B?HH", packet.kind, is_upward, packet.source, packet.destination)
    return blake2s(header + packet.payload, digest_size=_DIGEST_BYTES).digest()


class EntryState(IntEnum):
    """Each state but the first two ends at the entry's `due_s`."""

    WAITING = 0  # May be sent from `due_s` on.
    IN_MODEM = 1
    SENT = 2  # By contention; awaits its own acknowledgement.
    SENT_IN_SLOT = 3  # Awaits the acknowledgement of its frame.
    RETAINED = 4  # Sent unacknowledged, and kept in case the handheld asks for it.
    PLANNED = 5  # Has a slot.
    SENT_WITH_GRANT = 6  # A proof that its handheld acknowledges by using the granted slot.


class QueueEntry(NamedTuple):
    """A packet's header. `offset` is valid until the next removal."""

    offset: int
    digest: bytes
    state: int
    due_s: float
    next_hop: int
    attempt_count: int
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
    def frame_number(self) -> int:
        """For a retained proof, 2 bits that number the frame in which it was sent."""
        return self.flags >> _FRAME_NUMBER_SHIFT

    def replace_frame_number(self, frame_number: int) -> "QueueEntry":
        return self._replace(flags=self.flags ^ (self.frame_number ^ frame_number) << _FRAME_NUMBER_SHIFT)

    @property
    def needs_slot(self) -> bool:
        """An emergency does not wait to learn that its attempt by contention has failed."""
        return self.state == EntryState.WAITING or (self.state == EntryState.SENT and self.is_emergency)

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

    def append_packet(self, packet: Packet, is_upward: bool, due_s: float) -> None:
        """Append `packet`, for which there must be room."""
        flags = packet.kind | _UPWARD_FLAG * is_upward | _EMERGENCY_FLAG * packet.is_emergency
        digest = compute_digest(packet, is_upward)
        header = _HEADER.pack(
            digest,
            EntryState.WAITING,
            due_s,
            0,
            0,
            flags,
            packet.source,
            packet.destination,
            len(packet.payload),
        )
        end = self.used_bytes + _HEADER.size + len(packet.payload)
        self._buffer[self.used_bytes : end] = header + packet.payload
        self.used_bytes = end

    def list_entries(self) -> list[QueueEntry]:
        entries = []
        offset = 0
        while offset < self.used_bytes:
            entry = QueueEntry(offset, *_HEADER.unpack_from(self._buffer, offset))
            entries.append(entry)
            offset += _HEADER.size + entry.payload_bytes
        return entries

    def find_entries(self, digest_prefix: bytes) -> list[QueueEntry]:
        if self._buffer.find(digest_prefix, 0, self.used_bytes) < 0:
            return []
        return [entry for entry in self.list_entries() if entry.digest.startswith(digest_prefix)]

    def read_packet(self, entry: QueueEntry) -> Packet:
        start = entry.offset + _HEADER.size
        payload = bytes(self._buffer[start : start + entry.payload_bytes])
        return Packet(PacketKind(entry.kind), entry.source, entry.destination, payload, entry.is_emergency)

    def list_payload_suffixes(self) -> list[bytes]:
        """Return the end of each payload, by which an observer of the uplink can identify the packet."""
        entries = (entry for entry in self.list_entries() if entry.payload_bytes >= _SUFFIX_BYTES)
        return [self.read_packet(entry).payload[-_SUFFIX_BYTES:] for entry in entries]

    def set_state(self, entry: QueueEntry, state: EntryState, due_s: float) -> None:
        """Store `state` and `due_s`, and the next hop, attempt count and flags of `entry`."""
        values = (state, due_s, entry.next_hop, min(entry.attempt_count, 255), entry.flags)
        _SCHEDULE.pack_into(self._buffer, entry.offset + _DIGEST_BYTES, *values)

    def remove_entries(self, entries: list[QueueEntry]) -> None:
        for entry in sorted(entries, reverse=True):
            tail = self._buffer[entry.offset + _HEADER.size + entry.payload_bytes : self.used_bytes]
            self.used_bytes = entry.offset + len(tail)
            self._buffer[entry.offset : self.used_bytes] = tail
