"""Packets that wait for replication, and copies of the deliveries that no gateway has accepted yet."""

import math
import struct
from collections.abc import Callable
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet
from ridgemesh.gateway.peers.dispatch import PendingDelivery
from ridgemesh.gateway.peers.messages import RADIO_PACKET_BYTES_MAX, encode_radio_packet, parse_radio_packet

REPLICATION_TIMEOUT_S = 1.0

_COPY_SEQUENCE = 0  # Replication sequences start at 1.
_COPY_HEADER = struct.Struct(">IBB")  # delivery id, attempt count, flags
_HEADER = struct.Struct(">dIH")  # deadline, replication sequence, size of the encoded packet


class _Item(NamedTuple):
    deadline_s: float
    sequence: int
    data: bytes

    @property
    def awaits_replication(self) -> bool:
        return self.sequence != _COPY_SEQUENCE


def _get_priority(pending: PendingDelivery) -> tuple[bool, bool, bool, bool]:
    """A copy that awaits a result has low priority, whereas a deferred one has no attempt in flight."""
    packet = pending.packet
    return not packet.is_bulk, packet.source != UPLINK_ADDRESS, packet.is_emergency, not pending.attempt_count


def _encode_copy(pending: PendingDelivery) -> _Item:
    header = _COPY_HEADER.pack(pending.delivery_id, pending.attempt_count, pending.flags)
    return _Item(pending.due_s, _COPY_SEQUENCE, header + encode_radio_packet(pending.packet))


def _parse_copy(item: _Item) -> PendingDelivery:
    delivery_id, attempt_count, flags = _COPY_HEADER.unpack_from(item.data)
    packet = parse_radio_packet(item.data[_COPY_HEADER.size :])
    return PendingDelivery(item.deadline_s, delivery_id, attempt_count, flags, packet)


class HoldQueue:
    """A FIFO queue. The radio delivers 125 bytes a second, so one maximum-size packet is enough capacity.

    Copies use the space that held packets leave free. Bulk packets are evicted first, then outsiders'
    packets, and emergencies last.
    """

    STATE_BYTES = _HEADER.size + _COPY_HEADER.size + RADIO_PACKET_BYTES_MAX

    def __init__(self, arena: Arena) -> None:
        self._buffer = arena.allocate_buffer("hold_queue", self.STATE_BYTES)
        self._used_bytes = 0
        self._deadline_s = math.inf

    def get_timer(self) -> float:
        return self._deadline_s

    def append_packet(self, packet: Packet, sequence: int, now_s: float) -> list[PendingDelivery] | None:
        """Hold `packet` until `sequence` is replicated. Return the evicted copies, or None if full."""
        item = _Item(now_s + REPLICATION_TIMEOUT_S, sequence, encode_radio_packet(packet))
        held_items = [*self._list_held_items(), item]
        if sum(_HEADER.size + len(held.data) for held in held_items) > len(self._buffer):
            return None
        return self._store_with_copies(held_items, self.load_deliveries())

    def pop_packet(self, is_replicated: Callable[[int], bool], now_s: float) -> tuple[Packet, int] | None:
        """Remove and return the oldest packet and its sequence, once that is replicated or has timed out."""
        if self._deadline_s == math.inf:
            return None
        items = self._load_items()
        item = next(item for item in items if item.awaits_replication)
        if now_s < item.deadline_s and not is_replicated(item.sequence):
            return None
        items.remove(item)
        self._store_items(items)
        return parse_radio_packet(item.data), item.sequence

    def load_deliveries(self) -> list[PendingDelivery]:
        return [_parse_copy(item) for item in self._load_items() if not item.awaits_replication]

    def store_deliveries(self, deliveries: list[PendingDelivery]) -> list[PendingDelivery]:
        """Replace the copies, and return those of `deliveries` that do not fit."""
        return self._store_with_copies(self._list_held_items(), deliveries)

    def _list_held_items(self) -> list[_Item]:
        return [item for item in self._load_items() if item.awaits_replication]

    def _store_with_copies(
        self, held_items: list[_Item], deliveries: list[PendingDelivery]
    ) -> list[PendingDelivery]:
        remaining, evicted = list(deliveries), []
        while not self._store_items([*held_items, *map(_encode_copy, remaining)]):
            evicted.append(min(remaining, key=_get_priority))
            remaining.remove(evicted[-1])
        return evicted

    def _load_items(self) -> list[_Item]:
        items, offset = [], 0
        while offset < self._used_bytes:
            deadline_s, sequence, size_bytes = _HEADER.unpack_from(self._buffer, offset)
            offset += _HEADER.size + size_bytes
            items.append(_Item(deadline_s, sequence, bytes(self._buffer[offset - size_bytes : offset])))
        return items

    def _store_items(self, items: list[_Item]) -> bool:
        """Replace the contents by `items`. Return False, changing nothing, if they do not fit."""
        data = b"".join(_HEADER.pack(*item[:2], len(item.data)) + item.data for item in items)
        if len(data) > len(self._buffer):
            return False
        self._buffer[: len(data)] = data
        self._used_bytes = len(data)
        self._deadline_s = next((i.deadline_s for i in items if i.awaits_replication), math.inf)
        return True
